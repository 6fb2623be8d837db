//! Where a ledger comes from, and when a log of one ledger gives way to another ledger. No I/O.
//!
//! Raft orders the logs of one ledger. Nothing orders two ledgers, so a log gives way only to a ledger
//! that names its own as an ancestor, and only in two cases:
//!
//! - The new ledger was founded from a log that was at least as advanced, so nothing is lost.
//! - An operator's order gave up the rest, and the voters that it left out are fewer than a quorum, so
//!   they cannot have committed anything since.
//!
//! In any other meeting of two ledgers, both are kept until an operator chooses.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::cluster::LedgerId;
use protocol::{AnchorId, ClusterId};
use serde::{Deserialize, Serialize};

use crate::raft::{Ballot, LogId, Members};

/// This is enough for a pilot that starts every day for eleven years, and takes about 70 KB of a report. A log
/// of a ledger that has dropped out of the list waits for an operator.
const MAX_ANCESTORS: usize = 4096;

/// A ledger's id, and the ledgers that it was founded from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    pub(crate) id: LedgerId,
    /// The last entry that the ledger was founded with. A shorter log is an unfinished copy.
    pub(crate) start: LogId,
    /// The oldest come first.
    pub(crate) ancestors: Arc<Vec<Ancestor>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub(crate) generation: u64,
    /// The last of its entries that was kept. `None` if no survivor had finished copying it.
    pub(crate) kept: Option<LogId>,
    /// `None` if a lone replica only restarted, which gives up nothing.
    pub(crate) order: Option<Replacement>,
}

/// What an operator's order says of a ledger that it replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replacement {
    /// The replicas that pledged to take no further part in it.
    pub(crate) survivors: BTreeSet<AnchorId>,
    /// No survivor had voted in it in this term or a later one. An entry of such a term shows that it
    /// has gone on after all, as it can if survivors are restored from copies of their disks.
    pub(crate) term: u64,
}

impl Ancestry {
    /// A ledger that is founded from `parent`, or from nothing. One run of a replica founds at most one
    /// ledger, so its random `boot_id` is enough to make the id a new one.
    pub(crate) fn new(
        cluster: ClusterId,
        parent: Option<&Self>,
        boot_id: u64,
        start: LogId,
    ) -> Self {
        let inputs = protocol::encode(&(boot_id, parent.map(|parent| parent.id), start));
        let digest = *blake3::hash(&inputs).as_bytes().first_chunk().expect("a digest is longer");
        let id = LedgerId { cluster, generation: u64::from_le_bytes(digest) };
        Self { id, start, ancestors: parent.map(|it| it.ancestors.clone()).unwrap_or_default() }
    }

    /// The ledger that a lone replica founds when it starts on a log that ends with `last`. It has no
    /// one to ask whether that log is an old copy, so it must not add to it under the same id.
    pub(crate) fn restarted(&self, boot_id: u64, last: LogId) -> Self {
        let mut next = Self::new(self.id.cluster, Some(self), boot_id, last);
        next.add(Ancestor { generation: self.id.generation, kept: Some(last), order: None });
        next
    }

    /// Does nothing if that ledger is listed already.
    pub(crate) fn add(&mut self, ancestor: Ancestor) {
        if !self.includes(ancestor.generation) {
            let ancestors = Arc::make_mut(&mut self.ancestors);
            if ancestors.len() >= MAX_ANCESTORS {
                ancestors.remove(least_needed(ancestors));
            }
            ancestors.push(ancestor);
        }
    }

    /// This ledger's generation, and those of its ancestors.
    pub(crate) fn generations(&self) -> impl Iterator<Item = u64> {
        self.ancestors.iter().map(|ancestor| ancestor.generation).chain([self.id.generation])
    }

    pub(crate) fn includes(&self, generation: u64) -> bool {
        self.generations().any(|own| own == generation)
    }

    /// Whether this is `ledger`, or only a lone replica's restarts have come between the two.
    pub(crate) fn continues(&self, ledger: LedgerId) -> bool {
        let mut restarts = self.ancestors.iter().rev().take_while(|it| it.order.is_none());
        self.id == ledger || restarts.any(|it| it.generation == ledger.generation)
    }

    /// The generations of the ancestors that an operator's order replaced.
    pub(crate) fn replaced(&self) -> impl Iterator<Item = u64> {
        self.ancestors.iter().filter(|it| it.order.is_some()).map(|it| it.generation)
    }

    fn ancestor(&self, ledger: LedgerId) -> Option<&Ancestor> {
        let found = self.ancestors.iter().find(|it| it.generation == ledger.generation);
        found.filter(|_| ledger.cluster == self.id.cluster)
    }
}

/// The place of the lone replica's run that logged fewest entries, since that is the least likely to have been
/// copied. A pilot that crashes again and again therefore forgets only those runs, and no order.
fn least_needed(ancestors: &[Ancestor]) -> usize {
    let end = |place: usize| ancestors[place].kept.map_or(0, |it| it.index);
    let runs = (1..ancestors.len()).filter(|place| ancestors[*place].order.is_none());
    runs.min_by_key(|place| end(*place).saturating_sub(end(place - 1))).unwrap_or(0)
}

/// A summary of a log, including what is not yet durable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// `None` while the log is empty: until then a replica is bound to no ledger.
    pub(crate) ancestry: Option<Ancestry>,
    pub(crate) ballot: Option<Ballot>,
    pub(crate) last: Option<LogId>,
    pub(crate) members: Members,
    /// The log has lost entries that its replica may have acknowledged.
    pub(crate) is_cut_back: bool,
    /// The log is of an earlier disk format, so Raft never runs on its ledger again.
    pub(crate) is_inherited: bool,
}

impl LogSummary {
    pub(crate) fn ledger(&self) -> Option<LedgerId> {
        self.ancestry.as_ref().map(|ancestry| ancestry.id)
    }

    /// Whether the log has all that its ledger was founded with.
    pub(crate) fn is_whole(&self) -> bool {
        self.ancestry.as_ref().is_some_and(|ancestry| self.last >= Some(ancestry.start))
    }

    /// Whether a second replica has ever been a voter, or been about to become one.
    pub(crate) fn has_grown(&self) -> bool {
        self.members.nodes().filter(|(_, member)| member.ever_consulted).count() > 1
    }

    /// Whether this is the log of replica `id`, from before it had any other to ask.
    pub(crate) fn is_of_lone(&self, id: AnchorId) -> bool {
        !self.has_grown() && self.members.voter_ids().eq([id])
    }

    /// Where this log ends, or where its ancestors left `ledger`.
    pub(crate) fn end_in(&self, ledger: LedgerId) -> Option<LogId> {
        let ancestry = self.ancestry.as_ref()?;
        if ancestry.id == ledger { self.last } else { ancestry.ancestor(ledger)?.kept }
    }

    /// Whether this log may be given up for a copy of the ledger `next`, with no further order.
    pub(crate) fn gives_way_to(&self, next: &Ancestry) -> bool {
        let Some((ledger, last)) = self.ledger().zip(self.last) else { return true };
        let Some(Ancestor { kept, order, .. }) = next.ancestor(ledger) else { return false };
        let is_given_up = |Replacement { survivors, term }: &Replacement| {
            let left_out = self.members.voter_ids().filter(|voter| !survivors.contains(voter));
            let could_commit = 2 * left_out.count() > self.members.voter_ids().count();
            !self.is_whole() || (!could_commit && last.leader_id.term < *term)
        };
        Some(last) <= *kept || order.as_ref().is_some_and(is_given_up)
    }

    /// Whether the ledger `next` is sure to begin with all of this log. One leader's entries follow one
    /// another, so it does if it kept a later entry of the leader that wrote the last one here.
    pub(crate) fn is_start_of(&self, next: &Ancestry) -> bool {
        let kept = self.ledger().and_then(|ledger| next.ancestor(ledger)?.kept);
        let is_kept =
            |(last, kept): (LogId, LogId)| last.leader_id == kept.leader_id && last <= kept;
        self.is_whole()
            && !self.is_inherited
            && !self.is_cut_back
            && self.last.zip(kept).is_some_and(is_kept)
    }

    /// Whether `other` is a whole log of a ledger that this one gives way to.
    pub(crate) fn follows(&self, other: &Self) -> bool {
        other.is_whole() && other.ancestry.as_ref().is_some_and(|its| self.gives_way_to(its))
    }

    /// Whether `other` is of another ledger of this cluster, and an operator must choose between them.
    pub(crate) fn is_rival_of(&self, other: &Self) -> bool {
        let ledgers = self.ledger().zip(other.ledger());
        ledgers.is_some_and(|(own, its)| own != its && own.cluster == its.cluster)
            && other.is_whole()
            && !self.follows(other)
            && !other.follows(self)
    }

    /// Whether `other` is of a ledger that an operator has ordered to replace this one.
    pub(crate) fn is_replaced_by(&self, other: &Self) -> bool {
        let both = self.ledger().zip(other.ancestry.as_ref());
        both.and_then(|(own, its)| its.ancestor(own)).is_some_and(|it| it.order.is_some())
    }

    /// Whether this is the log of the lone replica `id`, and `other` shows that it is an old copy: its
    /// cluster has grown since. The replica must not serve alone from it again.
    pub(crate) fn is_outgrown_by(&self, other: &Self, id: AnchorId) -> bool {
        let is_ahead = if self.ledger() == other.ledger() {
            other.last > self.last
        } else {
            self.is_rival_of(other) || self.follows(other)
        };
        self.is_of_lone(id) && other.has_grown() && is_ahead
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_short_runs_makes_a_pilot_forget_a_long_one_or_an_order() {
        let entry = |index| LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, index);
        let mut ancestry = Ancestry::new(ClusterId(1), None, 0, entry(0));
        let order = Some(Replacement { survivors: [AnchorId(0)].into(), term: 1 });
        ancestry.add(Ancestor { generation: 7, kept: None, order });
        let (mut end, mut images) = (0, Vec::new());
        for start in 1..MAX_ANCESTORS as u64 + 1_000 {
            let is_long = start % 10 == 1;
            end += if is_long { 1_000 } else { 5 };
            if is_long {
                let own = Some(Ancestry { ancestors: Arc::default(), ..ancestry });
                images.push(LogSummary { ancestry: own, last: Some(entry(end)), ..<_>::default() });
            }
            ancestry = ancestry.restarted(start, entry(end));
        }
        assert!(images.iter().all(|image| image.gives_way_to(&ancestry)));
        assert!(ancestry.replaced().eq([7]));
        assert!(protocol::encode(&ancestry).len() < 80_000);
    }
}
