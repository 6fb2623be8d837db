//! Whether voters that have mostly lost their disks may take up a log. No I/O.
//!
//! They were a quorum, so they may have committed anything that the log lacks, including their own
//! replacement. Nothing that is left can rule that out, so an operator must force a recovery.

use std::collections::BTreeSet;

use protocol::AnchorId;
use protocol::cluster::Awaited;

use crate::lineage::LogSummary;
use crate::rpc::messages::Report;

/// What the members that a log lists have said in one round of a survey.
pub(super) struct Witnesses<'a> {
    pub(super) log: &'a LogSummary,
    pub(super) reports: Vec<Report>,
}

impl Witnesses<'_> {
    /// Whether the empty members could have committed an entry by themselves. That entry may be the
    /// next membership, whose own quorum commits it: one with a member that is about to vote, or
    /// one without a voter, of which half of an even number is a majority. One of two voters is no
    /// quorum, but it makes one with a learner that may since have had its vote back.
    pub(super) fn is_quorum_empty(&self) -> bool {
        self.is_quorum(|report| self.is_empty(report))
    }

    /// Whether an empty learner would make that so.
    pub(super) fn is_one_of_two_empty(&self) -> bool {
        self.is_one_of_two(|report| self.is_empty(report))
    }

    fn is_one_of_two(&self, is_empty: impl Fn(&Report) -> bool) -> bool {
        let voters = BTreeSet::from_iter(self.log.members.voter_ids());
        // One that has set its log aside would take it back if no leader appeared, and restart for ever.
        let has_lost_log = |it: &Report| is_empty(it) && !it.has_aside;
        voters.len() == 2
            && self.reports.iter().any(|it| voters.contains(&it.id) && has_lost_log(it))
    }

    fn is_quorum(&self, is_empty: impl Fn(&Report) -> bool) -> bool {
        let empty = self.reports.iter().filter(|report| is_empty(report));
        let empty = BTreeSet::from_iter(empty.map(|report| report.id));
        let has_empty_quorum = |ids: BTreeSet<AnchorId>| {
            let count = ids.intersection(&empty).count();
            2 * count > ids.len() || (2 * count == ids.len() && count > 1)
        };
        let consulted = self.log.members.nodes().filter(|(_, member)| member.consulted);
        let voters = BTreeSet::from_iter(self.log.members.voter_ids());
        let former = self.log.members.nodes().filter(|(_, member)| member.ever_consulted);
        let mut former = former.map(|(id, _)| id).filter(|id| !voters.contains(id));
        (self.is_one_of_two(&is_empty) && former.any(|id| empty.contains(id)))
            || has_empty_quorum(voters)
            || has_empty_quorum(consulted.map(|(id, _)| *id).collect())
    }

    /// What keeps the voters from taking up the log, although none knows of a later membership. A
    /// member that is silent is named first, since it may have a later log.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        if !self.is_quorum_empty() {
            return None;
        }
        let mut order = Awaited::Consent;
        if self.may_be_just_ordered() {
            // Unless the operator saw them empty, they may have served since, and been retired.
            if !self.is_quorum(Report::is_empty_unexpectedly) {
                return None;
            }
            if self.log.lineage.as_ref().is_some_and(|lineage| lineage.forks.is_empty()) {
                order = Awaited::Founding;
            }
        }
        let members = self.log.members.nodes().map(|(id, _)| *id);
        let silent =
            Vec::from_iter(members.filter(|id| self.reports.iter().all(|it| it.id != *id)));
        Some(if silent.is_empty() { order } else { Awaited::Voters(silent) })
    }

    /// Whether an operator may just have founded or recovered this ledger, so that its voters are expected
    /// to be empty. An old disk can hold such an order too, so none counts once a member has served
    /// the ledger, and a recovery counts only until the replica that took the order restarts.
    fn may_be_just_ordered(&self) -> bool {
        let Some(lineage) = &self.log.lineage else { return false };
        let ledger = lineage.branch().ledger;
        let has_served = |it: &Report| it.last_membership.is_some_and(|its| its.ledger == ledger);
        // The low half of a recovery's generation is from the boot id of that replica.
        let took_order = |it: &Report| it.boot_id as u32 == ledger.generation as u32;
        let is_recovering = lineage.is_pending() && self.reports.iter().any(took_order);
        (self.log.commands_until.is_zero() || is_recovering) && !self.reports.iter().any(has_served)
    }

    /// A log that was cut back for a recovery, or is still being copied to an empty disk, vouches for
    /// this branch no more than an empty one does. Nor does one from before the cluster grew.
    fn is_empty(&self, Report { summary, .. }: &Report) -> bool {
        summary.last.is_none() || summary.is_cut_back || summary.is_outgrown_by(self.log)
    }
}
