//! Whether voters that have mostly lost their disks may take up a log. No I/O.
//!
//! They were a quorum, so they may have committed anything that the log lacks, including their own
//! replacement. Nothing that is left can rule that out, so an operator must force a recovery.

use std::collections::BTreeSet;

use protocol::AnchorId;
use protocol::cluster::Awaited;

use crate::ancestry::LogSummary;
use crate::membership::policy::is_locked;
use crate::rpc::messages::Report;

/// What the members that a log lists have said in one round of a survey.
pub(crate) struct LostDisks<'a> {
    pub(crate) log: &'a LogSummary,
    pub(crate) reports: Vec<Report>,
}

impl LostDisks<'_> {
    /// Whether the empty members could have committed an entry by themselves. That entry may be the
    /// next membership, whose own quorum commits it: one with a member that is about to vote, or
    /// one without a voter, of which half of an even number is a majority. One of two voters is no
    /// quorum, but it makes one with a learner that may since have had its vote back. Locked voters change
    /// only after a quorum of their own has unlocked them.
    pub(super) fn is_quorum_empty(&self) -> bool {
        let empty = self.reports.iter().filter(|report| self.is_empty(report));
        let empty = BTreeSet::from_iter(empty.map(|report| report.id));
        let may_shrink = !is_locked(self.log.members.membership());
        let has_empty_quorum = |ids: BTreeSet<AnchorId>| {
            let count = ids.intersection(&empty).count();
            2 * count > ids.len() || (2 * count == ids.len() && count > 1 && may_shrink)
        };
        let consulted = self.log.members.nodes().filter(|(_, member)| member.consulted);
        let voters = BTreeSet::from_iter(self.log.members.voter_ids());
        let former = self.log.members.nodes().filter(|(_, member)| member.ever_consulted);
        let mut former = former.map(|(id, _)| id).filter(|id| !voters.contains(id));
        (self.is_one_of_two_empty() && former.any(|id| empty.contains(id)))
            || has_empty_quorum(voters)
            || has_empty_quorum(consulted.map(|(id, _)| *id).collect())
    }

    /// Whether an empty learner would make that so.
    pub(super) fn is_one_of_two_empty(&self) -> bool {
        self.log.members.voter_ids().count() == 2 && self.empty_voters() > 0
    }

    pub(super) fn empty_voters(&self) -> usize {
        let voters = BTreeSet::from_iter(self.log.members.voter_ids());
        self.reports.iter().filter(|it| voters.contains(&it.id) && self.is_empty(it)).count()
    }

    /// What keeps the voters from taking up the log, although none knows of a later membership. A
    /// member that is silent is named first, since it may have a later log.
    pub(crate) fn awaited(&self) -> Option<Awaited> {
        if !self.is_quorum_empty() {
            return None;
        }
        let members = self.log.members.nodes().map(|(id, _)| *id);
        let silent =
            Vec::from_iter(members.filter(|id| self.reports.iter().all(|it| it.id != *id)));
        Some(if silent.is_empty() { Awaited::Consent } else { Awaited::Voters(silent) })
    }

    /// Whether a member may have lost what it had of this ledger. One that an operator has ordered to copy
    /// it is expected to be empty, and one with a log of an ancestor is like any other with an old disk.
    pub(super) fn is_empty(&self, report: &Report) -> bool {
        let held = report.held();
        if report.summary.ledger() == self.log.ledger() && report.summary.last.is_some() {
            return report.summary.is_cut_back;
        }
        let is_old_copy = held.is_whole() && held.has_grown() && held.follows(self.log);
        !is_old_copy && !report.is_pledged_to(self.log) && !report.has_chosen(self.log)
    }
}
