//! Where a log comes from, and which of two logs must give way to the other. No I/O.
//!
//! Raft orders the logs of one history. A forced recovery makes the history *fork*, and the anchors
//! that it left out may carry on with the old branch, or be recovered onto a third. Neither a term
//! nor a generation's number says which branch holds committed data, so [`LogSummary::yields_to`]
//! goes by these rules instead:
//!
//! - A fork is *pending* until its first entry has been committed, and no command is logged on it
//!   before then. A pending fork counts for no more than the log that it kept, so any newer log
//!   cancels it.
//! - A *completed* fork gives up the entries of the old branch that it did not keep, but only in a
//!   log that has had no command since the operator gave the order.
//! - A replica that was the whole cluster yields to the cluster that grew out of it, unless it has
//!   served a client in a run that the cluster did not grow from. If the cluster never had a second
//!   voter before a recovery, the rule for forks holds instead.
//!
//! Two logs of which neither yields are *rivals*. Both are kept until an operator chooses.

use protocol::cluster::LedgerId;
use protocol::{AnchorId, ClusterId};
use serde::{Deserialize, Serialize};

use crate::clock::{WallTime, is_plausible};
use crate::raft::{Ballot, LogId, Members};

/// How many runs a lineage remembers in [`Lineage::used_in`]. An image that is older than all of
/// them is taken for a rival.
const RUNS_REMEMBERED: usize = 64;

/// Identifies one branch of a cluster's history. Only replicas on one branch exchange entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub(crate) ledger: LedgerId,
    origin: Origin,
}

/// One run of a replica that started with no other to ask. It may be an old copy, from before others
/// joined, so its entries must not mix with theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// How many such runs came before it.
    pub(crate) number: u64,
    pub(crate) boot_id: u64,
}

/// One forced recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// The generation that it began.
    pub(crate) generation: u64,
    /// The last entry that it kept.
    pub(crate) kept: LogId,
    /// When it was ordered, by the slowest clock that the replica which took the order knew of.
    pub(crate) ordered: WallTime,
    /// Only one replica had voted until then, and that one may go on alone with a good disk.
    pub(crate) was_lone: bool,
}

/// The way from the founding of a cluster to one branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub(crate) cluster: ClusterId,
    /// The founding, or the last run of the first replica before the cluster grew.
    pub(crate) origin: Origin,
    /// The latest origins on the way under which a client's command was logged, oldest first. The
    /// present one may be missing, since only a leader adds to the list.
    pub(crate) used_in: Vec<Origin>,
    /// Every forced recovery on the way, oldest first.
    pub(crate) forks: Vec<Fork>,
    /// How many of the forks are known to be completed.
    pub(crate) completed: usize,
}

impl Lineage {
    pub(crate) fn branch(&self) -> Branch {
        let generation = self.forks.last().map_or(0, |fork| fork.generation);
        Branch { ledger: LedgerId { cluster: self.cluster, generation }, origin: self.origin }
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.completed < self.forks.len()
    }

    /// How many forks a log that ends with `last` has got beyond.
    pub(crate) fn forks_before(&self, last: LogId) -> usize {
        self.forks.iter().take_while(|fork| fork.kept < last).count()
    }

    /// The part of this lineage that a log has covered, if it ends with `last`.
    pub(crate) fn up_to(&self, last: LogId) -> Self {
        let count = self.forks_before(last);
        let (forks, completed) = (self.forks[..count].to_vec(), self.completed.min(count));
        Self { forks, completed, used_in: self.used_in.clone(), ..*self }
    }

    /// Whether a client's command is known to have been logged under the present origin.
    pub(crate) fn is_used(&self) -> bool {
        self.used_in.last() == Some(&self.origin)
    }

    pub(crate) fn set_used(&mut self) {
        if !self.is_used() {
            self.used_in.drain(..self.used_in.len().saturating_sub(RUNS_REMEMBERED - 1));
            self.used_in.push(self.origin);
        }
    }

    /// Whether a client's command was logged in a run that `other` does not descend from.
    fn was_used_apart_from(&self, other: &Self) -> bool {
        self.used_in.last().is_some_and(|run| *run != other.origin && !other.used_in.contains(run))
    }

    /// How many forks both went through. `None` if they have no entry in common.
    pub(crate) fn shared_forks(&self, other: &Self) -> Option<usize> {
        let shared = self.forks.iter().zip(&other.forks).take_while(|(own, its)| own == its);
        ((self.cluster, self.origin) == (other.cluster, other.origin)).then(|| shared.count())
    }

    /// Whether `other` is this branch, or has forked from it.
    pub(crate) fn leads_to(&self, other: &Self) -> bool {
        self.shared_forks(other) == Some(self.forks.len())
    }
}

/// A summary of a log, including what is not yet durable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// The lineage of the last entry. None while the log is empty: until then a replica is bound to
    /// no cluster.
    pub(crate) lineage: Option<Lineage>,
    pub(crate) ballot: Option<Ballot>,
    pub(crate) last: Option<LogId>,
    pub(crate) members: Members,
    /// No command has been added to the log after this time.
    pub(crate) commands_until: WallTime,
    /// The log has dropped or lost entries of its branch, which may have been committed there.
    pub(crate) is_cut_back: bool,
    /// When this summary was made.
    pub(crate) taken: WallTime,
}

impl LogSummary {
    pub(crate) fn branch(&self) -> Option<Branch> {
        self.lineage.as_ref().map(Lineage::branch)
    }

    pub(crate) fn ledger(&self) -> Option<LedgerId> {
        self.branch().map(|branch| branch.ledger)
    }

    /// Whether a second replica has ever been a voter, or been about to become one.
    pub(crate) fn has_grown(&self) -> bool {
        self.members.nodes().filter(|(_, member)| member.ever_consulted).count() > 1
    }

    /// Whether this is the log of replica `id`, from before it had any other to ask.
    pub(crate) fn is_of_lone(&self, id: AnchorId) -> bool {
        !self.has_grown() && self.members.voter_ids().eq([id])
    }

    /// Where this log ends or leaves the branch that follows its first `forks` forks.
    pub(crate) fn end_after(&self, forks: usize) -> Option<LogId> {
        let next = self.lineage.as_ref().and_then(|lineage| lineage.forks.get(forks));
        next.map(|fork| fork.kept).or(self.last)
    }

    /// Whether `other` is ahead of this log, so that this one may be made to follow it.
    pub(crate) fn yields_to(&self, other: &Self) -> bool {
        let (Some(own), Some(its)) = (&self.lineage, &other.lineage) else {
            return self.last < other.last;
        };
        if own.cluster != its.cluster {
            return self.last < other.last;
        }
        let Some(shared) = own.shared_forks(its) else {
            return self.is_outgrown_by(other) && !own.was_used_apart_from(its);
        };
        let (own_end, its_end) = (self.end_after(shared), other.end_after(shared));
        if own.completed > shared {
            return false;
        }
        if its.completed > shared {
            return own_end <= its_end || self.has_no_command_since(its.forks[shared], other);
        }
        let generation = |lineage: &Lineage| lineage.branch().ledger.generation;
        (own_end, generation(own), self.last) < (its_end, generation(its), other.last)
    }

    /// Whether this log never had a second voter, and `other` has gone further from another origin.
    /// Its replica must not serve from it again, even if it must keep it.
    pub(crate) fn is_outgrown_by(&self, other: &Self) -> bool {
        let (Some(own), Some(its)) = (&self.lineage, &other.lineage) else { return false };
        if own.cluster != its.cluster || own.origin == its.origin {
            return false;
        }
        let is_later = match its.forks.get(own.forks.len()) {
            Some(&fork) if fork.was_lone => {
                its.completed > own.forks.len() && self.has_no_command_since(fork, other)
            }
            _ => other.has_grown() || its.origin.number > own.origin.number,
        };
        // After a recovery, removals can leave one member of a cluster that had grown.
        let has_grown = self.has_grown() || own.forks.iter().any(|fork| !fork.was_lone);
        is_later && !has_grown && its.forks.starts_with(&own.forks)
    }

    /// Whether these logs are of one cluster, and each may hold commits that the other lacks.
    pub(crate) fn is_rival_of(&self, other: &Self) -> bool {
        let branches = self.branch().zip(other.branch());
        branches.is_some_and(|(own, its)| own != its && own.ledger.cluster == its.ledger.cluster)
            && !self.yields_to(other)
            && !other.yields_to(self)
    }

    /// Whether this log's commands are all older than the order for `fork`, which `other` has. If
    /// the two machines' clocks differ, both readings must agree on that.
    fn has_no_command_since(&self, fork: Fork, other: &Self) -> bool {
        let was_set_since = is_plausible(self.taken) && !is_plausible(self.commands_until);
        let was_source_fast = other.taken < fork.ordered;
        let behind_by = other.taken.saturating_sub(self.taken);
        self.commands_until.is_zero()
            || !was_set_since && !was_source_fast && self.commands_until + behind_by < fork.ordered
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::membership::bootstrap::founders;

    const NOON: Duration = Duration::from_secs(1_800_000_000);
    const MINUTE: Duration = Duration::from_secs(60);

    fn entry(term: u64, index: u64) -> LogId {
        LogId::new(Ballot { term, node_id: AnchorId(0) }, index)
    }

    /// A log of `length` entries that no recovery has touched, seen a minute after noon.
    fn unforked(length: u64, commands_until: WallTime) -> LogSummary {
        let lineage = Lineage {
            cluster: ClusterId(1),
            origin: Origin::default(),
            used_in: vec![],
            forks: vec![],
            completed: 0,
        };
        let (lineage, last, taken) = (Some(lineage), Some(entry(1, length - 1)), NOON + MINUTE);
        LogSummary { lineage, last, commands_until, taken, ..LogSummary::default() }
    }

    /// A log of ten entries that was recovered at noon.
    fn recovered(generation: u64, is_completed: bool) -> LogSummary {
        let mut log = LogSummary { last: Some(entry(2, 10)), ..unforked(10, NOON - MINUTE) };
        let lineage = log.lineage.as_mut().unwrap();
        lineage.forks.push(Fork { generation, kept: entry(1, 9), ordered: NOON, was_lone: false });
        lineage.completed = is_completed.into();
        log
    }

    #[test]
    fn a_pending_fork_counts_only_for_the_entries_that_it_kept() {
        assert!(unforked(10, NOON - MINUTE).yields_to(&recovered(1, false)));
        assert!(recovered(1, false).yields_to(&unforked(11, NOON - MINUTE)));
        assert!(recovered(2, false).yields_to(&recovered(1, true)));
    }

    #[test]
    fn a_completed_fork_gives_up_only_commands_from_before_its_order() {
        assert!(unforked(11, NOON - MINUTE).yields_to(&recovered(1, true)));
        assert!(unforked(11, NOON + MINUTE / 2).is_rival_of(&recovered(1, true)));
        assert!(recovered(1, true).is_rival_of(&recovered(2, true)));
    }

    #[test]
    fn the_last_member_of_a_recovered_cluster_does_not_yield_to_one_that_it_removed() {
        let members = |count| {
            let anchors = (0..count).map(|id| (AnchorId(id), format!("anchor-{id}:1"))).collect();
            Members::new(Some(entry(2, 10)), founders(&anchors))
        };
        let removed = LogSummary { members: members(2), ..recovered(1, true) };
        let mut last = LogSummary { members: members(1), ..recovered(1, true) };
        last.lineage.as_mut().unwrap().origin.number += 1;
        assert!(!last.yields_to(&removed));
    }

    #[test]
    fn a_wrong_clock_does_not_make_a_later_command_look_earlier() {
        let slow = LogSummary { taken: NOON - 9 * MINUTE, ..unforked(11, NOON - MINUTE * 19 / 2) };
        assert!(slow.is_rival_of(&recovered(1, true)));
        let set_since = unforked(11, MINUTE);
        assert!(set_since.is_rival_of(&recovered(1, true)));
    }
}
