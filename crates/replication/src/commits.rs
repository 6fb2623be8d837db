//! What a replica knows to be committed, and what two such records prove about each other. No I/O.
//!
//! Raft assumes that every leader has every commit, and never checks. That is false once a quorum has been
//! rolled back. Each test for that passes for any two replicas of a ledger that was never rolled back, however far
//! one lags and however old its record is, so none of them can stop a healthy replica.

#[cfg(test)]
mod tests;

use openraft::LogIdOptionExt;
use protocol::history::History;
use serde::{Deserialize, Serialize};

use crate::Extensions;
use crate::raft::{Ballot, LogId};

/// The number of a [`Commits`] among the extensions of a report, and of the log's header.
const EXTENSION: u32 = 22;
/// An outline has up to two entries of each leader.
const MAX_OUTLINED: usize = 512;

/// The first and the last known entry of each leader in a log, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outline(Vec<LogId>);

impl Outline {
    pub(crate) fn last(&self) -> Option<LogId> {
        self.0.last().copied()
    }

    /// Adds an entry if it comes after the last one, and returns whether it does.
    pub(crate) fn add(&mut self, entry: LogId) -> bool {
        if self.last().is_some_and(|last| entry <= last || entry.index <= last.index) {
            return false;
        }
        if self.0.iter().nth_back(1).is_some_and(|it| it.leader_id == entry.leader_id) {
            self.0.pop();
        } else if self.0.len() >= MAX_OUTLINED {
            self.0.remove(0);
        }
        self.0.push(entry);
        true
    }

    /// Whether this log cannot have `entry`, however it goes on. The ballots in a log never go down.
    fn excludes(&self, entry: LogId) -> bool {
        let before = self.0[..self.0.partition_point(|it| it.index <= entry.index)].last();
        let after = self.0.get(self.0.partition_point(|it| it.index < entry.index));
        before.is_some_and(|it| it.leader_id > entry.leader_id)
            || after.is_some_and(|it| it.leader_id < entry.leader_id)
    }

    /// Whether this log has `entry` or a later one of the same leader, or no longer remembers that far back.
    pub(crate) fn may_have(&self, entry: LogId) -> bool {
        let is_forgotten = self.0.len() >= MAX_OUTLINED && entry < self.0[0];
        is_forgotten
            || self.0.iter().any(|it| it.leader_id == entry.leader_id && it.index >= entry.index)
    }

    /// Whether this log reaches as far as `other`, and agrees with it.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.last().index() >= other.last().index() && !other.0.iter().any(|it| self.excludes(*it))
    }
}

/// The entries that a replica has applied, in this run or an earlier one. It outlasts their compaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Commits {
    pub(crate) entries: Outline,
    /// As of the last of those.
    pub(crate) history: History,
    /// An index by which the history had begun. Writes are counted only once the ledger has been raised.
    counted_by: Option<u64>,
    /// The last entry that release 0.2 logged, until a later one is applied. That release did not record
    /// whether it was committed.
    unrecorded_end: Option<LogId>,
}

/// The part of a [`Commits`] that changes while the leader and the timeline do not.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Progress {
    last: LogId,
    writes: u64,
}

impl Commits {
    /// `None` if release 0.2 wrote the `extensions`.
    pub(crate) fn read(extensions: &Extensions) -> Option<Self> {
        protocol::decode(extensions.0.get(&EXTENSION)?).ok()
    }

    pub(crate) fn add_to(&self, extensions: &mut Extensions) {
        extensions.0.insert(EXTENSION, protocol::encode(self));
    }

    /// The record for a log that release 0.2 wrote, which ends with `end`.
    pub(crate) fn of_old_log(committed: impl Iterator<Item = LogId>, end: Option<LogId>) -> Self {
        let mut commits = Self { unrecorded_end: end, ..Self::default() };
        commits.note(committed, History::default());
        commits
    }

    /// Notes entries that have been applied, and the history after them. Returns whether more has changed than
    /// a [`Progress`] holds. Entries that are applied again after a restart change nothing.
    pub(crate) fn note(&mut self, applied: impl Iterator<Item = LogId>, history: History) -> bool {
        let leader = |it: &Self| it.entries.last().map(|last| last.leader_id);
        let before = (leader(self), self.counted_by, self.unrecorded_end);
        if applied.filter(|entry| self.entries.add(*entry)).count() == 0 {
            return false;
        }
        let last = self.entries.last();
        self.unrecorded_end.take_if(|end| Some(*end) <= last);
        if !self.is_counted() && history != History::default() {
            self.counted_by = last.index();
        }
        let earlier = std::mem::replace(&mut self.history, history);
        !self.history.is_in_timeline_of(&earlier)
            || before != (leader(self), self.counted_by, self.unrecorded_end)
    }

    /// Notes that the log has lost its entries from `index` on, and returns whether that changes this record.
    /// Until writes are counted, a leader of release 0.2 may have been followed without a check of its log.
    pub(crate) fn note_truncation(&mut self, index: u64) -> bool {
        let is_affected = !self.is_counted() && self.entries.last().index() >= Some(index);
        if is_affected {
            self.entries.0.retain(|entry| entry.index < index);
        }
        is_affected
    }

    /// Forgets and returns the last entry that release 0.2 logged, if it is unapplied and at `index` or later.
    pub(crate) fn take_unrecorded_end(&mut self, index: u64) -> Option<LogId> {
        self.unrecorded_end.take_if(|end| end.index >= index)
    }

    /// Whether release 0.2 logged entries here under `ballot` that are missing from the `log` of the leader which
    /// now has that ballot. A leader loses none of its own entries, so the voters have been rolled back.
    pub(crate) fn shows_reuse_of(&self, ballot: Ballot, log: &Outline) -> bool {
        self.unrecorded_end.is_some_and(|end| end.leader_id == ballot && Some(end) > log.last())
    }

    pub(crate) fn progress(&self) -> Option<Progress> {
        Some(Progress { last: self.entries.last()?, writes: self.history.writes })
    }

    /// Does nothing unless `progress` is later than this record.
    pub(crate) fn advance_to(&mut self, Progress { last, writes }: Progress) {
        if self.entries.add(last) {
            self.history.writes = writes;
        }
    }

    pub(crate) fn is_counted(&self) -> bool {
        self.counted_by.is_some()
    }

    pub(crate) fn unrecorded_end(&self) -> Option<LogId> {
        self.unrecorded_end
    }

    /// Whether the log has entries from release 0.2 that have been neither applied nor replaced. If such
    /// a replica meets a ledger that has been raised, all those entries count as committed.
    pub(crate) fn has_unrecorded_end(&self) -> bool {
        self.unrecorded_end.is_some()
    }

    /// Whether the two cannot both be records of one log.
    pub(crate) fn has_parted_from(&self, other: &Self) -> bool {
        self.excludes(other) || other.excludes(self)
    }

    /// Terms and indexes are used again after a rollback, so the histories are compared too.
    fn excludes(&self, other: &Self) -> bool {
        let presumed = other.unrecorded_end.filter(|_| self.is_counted());
        let should_be_counted = |entry: &LogId| self.counted_by.is_some_and(|by| by <= entry.index);
        let is_excluded = |entry: &LogId| {
            self.entries.excludes(*entry) || (!other.is_counted() && should_be_counted(entry))
        };
        let is_as_far = self.entries.last().index() >= other.entries.last().index();
        other.entries.0.iter().chain(&presumed).any(is_excluded)
            || (is_as_far && !self.history.may_continue(&other.history))
    }
}
