//! Whether the others have gone on without what a replica knows to be committed, and what it does then. No I/O.
//!
//! Voters that are restored together from images keep their ledger's id. A later disk may then be the only copy
//! of some writes. `rpc::gate` keeps Raft from overwriting it. Its replica stays out of the ledger until the
//! other later disks are back, or an operator has accepted the loss.

use std::collections::BTreeSet;

use protocol::AnchorId;
use protocol::history::Comparison;

use crate::commits::Commits;
use crate::rpc::messages::Report;

fn commits(report: &Report) -> Commits {
    Commits::read(&report.extensions).unwrap_or_default()
}

/// Whether two replicas hold one ledger, and yet have committed different entries.
pub(super) fn have_parted(other: &Report, own: &Report) -> bool {
    other.summary.ledger() == own.summary.ledger() && commits(other).has_parted_from(&commits(own))
}

/// Whether `other` has the writes of `own`, which holds the same ledger.
fn compare(other: &Report, own: &Report) -> Comparison {
    compare_beside(other, own, other.serving)
}

/// `has_quorum` says that the replicas which count writes can go on without `own`. If release 0.2 wrote its disk,
/// they have then raised the ledger without it, and nothing shows that they have every write that it has.
fn compare_beside(other: &Report, own: &Report, has_quorum: bool) -> Comparison {
    let (have_parted, its, own) = (have_parted(other, own), commits(other), commits(own));
    let has_missed_the_raise = has_quorum && its.is_counted() && own.has_unrecorded_end();
    match its.history.compare_with(&own.history) {
        // Any entry may have been a write.
        _ if (have_parted || has_missed_the_raise) && !own.is_counted() => {
            match its.history.acceptances().next() {
                Some(_) => Comparison::Accepted,
                None => Comparison::Lost,
            }
        }
        // A history that has forgotten those timelines cannot tell, and a very old disk must still rejoin.
        _ if !its.history.lacks(own.history.last_write()) => Comparison::Complete,
        _ if own.history.has_forgotten(&its.history) => Comparison::Behind,
        Comparison::Behind if have_parted => Comparison::Lost,
        // Writes are counted only once the ledger has been raised, so this is a copy from before that.
        Comparison::Behind if other.serving && !its.is_counted() => Comparison::Lost,
        comparison => comparison,
    }
}

/// Whether those of `reports` that count writes serve, or are enough to elect a leader.
fn counts_writes_with_a_quorum(reports: &[&Report]) -> bool {
    let counting = Vec::from_iter(reports.iter().filter(|it| commits(it).is_counted()));
    counting.iter().any(|report| {
        let voters = || report.summary.members.voter_ids();
        let present = voters().filter(|id| counting.iter().any(|it| it.id == *id));
        report.serving || 2 * present.count() > voters().count()
    })
}

/// Whether `one` has gone on without writes that `other` has of the same ledger.
pub(crate) fn has_lost(one: &Report, other: &Report) -> bool {
    one.summary.ledger() == other.summary.ledger() && compare(one, other) == Comparison::Lost
}

/// What the answers to one round of a survey say of a replica's writes.
#[derive(Default)]
pub(super) enum Writes {
    /// It has none, or another replica has them too.
    #[default]
    Shared,
    /// No other has them yet. A voter's log holds up every election until then, but a learner's does not.
    Unshared,
    /// These replicas have gone on without them.
    LostBy(BTreeSet<AnchorId>),
    /// The cluster serves without them, on an operator's order.
    GivenUp,
    /// The cluster has them all, but has gone on without other entries that this replica has applied.
    Superseded,
}

impl Writes {
    pub(super) fn of(own: &Report, answers: &[&Report]) -> Self {
        let is_fellow =
            |it: &&&Report| it.id != own.id && it.summary.ledger() == own.summary.ledger();
        let fellows = Vec::from_iter(answers.iter().filter(is_fellow).copied());
        let has_quorum = counts_writes_with_a_quorum(&fellows);
        let fellows =
            Vec::from_iter(fellows.into_iter().map(|it| (it, compare_beside(it, own, has_quorum))));
        let those = |wanted| fellows.iter().filter(move |it| it.1 == wanted).map(|it| it.0);
        let losers = BTreeSet::from_iter(those(Comparison::Lost).map(|it| it.id));
        let chosen = BTreeSet::from_iter(those(Comparison::Accepted).map(|it| it.id));
        // A minority that waits with writes of its own can overwrite nothing, and must not stop the rest.
        let could_overwrite = those(Comparison::Lost).any(|it| !it.awaits_choice)
            || losers.len() > fellows.len() - losers.len();
        let (apart, alike): (Vec<_>, Vec<_>) =
            those(Comparison::Complete).partition(|it| have_parted(it, own));
        let voters = BTreeSet::from_iter(own.summary.members.voter_ids());
        let voters_apart = voters.iter().filter(|id| apart.iter().any(|it| it.id == **id)).count();
        match () {
            () if alike.iter().any(|it| it.serving) => Self::Shared,
            () if apart.iter().any(|it| it.serving) || 2 * voters_apart > voters.len() => {
                Self::Superseded
            }
            () if those(Comparison::Accepted).any(|it| it.serving) => Self::GivenUp,
            () if could_overwrite => Self::LostBy(losers),
            // Its log could win an election against those that the operator has chosen.
            () if !chosen.is_empty() => Self::LostBy(chosen),
            () if !alike.is_empty() || commits(own).history.writes == 0 => Self::Shared,
            () => Self::Unshared,
        }
    }
}
