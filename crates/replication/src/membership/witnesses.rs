//! Whether voters that have mostly lost their disks may take up a log. No I/O.
//!
//! They may be retired machines that were erased, beside one that died before its retirement and
//! kept its disk. A cluster leaves its voters behind in only two ways. Either most of them store the
//! next membership, or an operator recovers a learner. So the log is taken up only if most voters
//! still know which membership they last served under, and every learner has answered.

use protocol::cluster::{Awaited, MembershipId};

use crate::lineage::LogSummary;
use crate::rpc::messages::Report;

/// What the members that a log lists have said in one round of a survey.
pub(super) struct Witnesses<'a> {
    pub(super) log: &'a LogSummary,
    pub(super) reports: Vec<Report>,
}

impl Witnesses<'_> {
    pub(super) fn are_most_voters_empty(&self) -> bool {
        self.are_most_voters(is_empty)
    }

    /// What keeps the voters from taking up the log, although none knows of a later membership.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        if !self.are_most_voters_empty() || self.is_just_ordered() {
            return None;
        }
        // A record that is behind another may have been restored from a copy, and proves nothing.
        let latest = self.reports.iter().filter_map(|report| self.record_of(report)).max();
        let is_current = |report: &Report| latest.is_some() && self.record_of(report) == latest;
        if self.are_most_voters(|report| is_empty(report) && !is_current(report)) {
            return Some(Awaited::Consent);
        }
        let members = self.log.members.nodes().map(|(id, _)| *id);
        let silent =
            Vec::from_iter(members.filter(|id| self.reports.iter().all(|it| it.id != *id)));
        (!silent.is_empty()).then_some(Awaited::Voters(silent))
    }

    /// Whether an operator has founded or recovered this ledger, and it has yet to take a command.
    /// Its voters are then expected to be empty.
    fn is_just_ordered(&self) -> bool {
        self.log.commands_until.is_zero()
            || self.log.lineage.as_ref().is_some_and(|lineage| lineage.is_pending())
    }

    /// The last membership of this cluster that a member has recorded, in a form that can be ordered.
    fn record_of(&self, report: &Report) -> Option<(u64, u64, u64)> {
        let MembershipId { ledger, term, index } = report.last_membership?;
        (ledger.cluster == self.log.ledger()?.cluster).then_some((ledger.generation, term, index))
    }

    fn are_most_voters(&self, are: impl Fn(&Report) -> bool) -> bool {
        let voters = || self.log.members.voter_ids();
        let is_such = |id: &_| self.reports.iter().any(|report| report.id == *id && are(report));
        2 * voters().filter(is_such).count() > voters().count()
    }
}

/// A log that was cut back for a recovery vouches for its old branch no more than an empty one does.
fn is_empty(report: &Report) -> bool {
    report.summary.last.is_none() || report.summary.is_cut_back
}
