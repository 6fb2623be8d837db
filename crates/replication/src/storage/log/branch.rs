//! Which branch of the cluster's history the log follows, and how it moves to another. A log never
//! moves while Raft is running, unless it is empty.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use protocol::{Address, AnchorId};

use super::{Log, Memory};
use crate::clock::{LEAST_STEP, WallTime, is_plausible};
use crate::lineage::{Branch, Lineage, LogSummary};
use crate::lock;
use crate::raft::LogId;
use crate::storage::log_file::{Contents, Header};

/// The time of the last command is recorded this far ahead, so that few commits need to write it.
const RECORD_AHEAD: Duration = Duration::from_millis(100);

impl Memory {
    /// The date of an earlier run stands against a clock that is behind it, since that run's clock may
    /// have been right. But a clock that was never set must leave its mark: see `lineage`.
    pub(super) fn note_command(&mut self) {
        let (now, until) = (self.clock.latest(), self.header.commands_until);
        if until < now || (until > now + RECORD_AHEAD && !is_plausible(now)) {
            self.header.commands_until = now + RECORD_AHEAD;
            self.unwritten.header = true;
        }
    }

    fn set_clock_ahead_by(&mut self, mut ahead_by: BTreeMap<AnchorId, Duration>) {
        ahead_by.retain(|_, by| *by > LEAST_STEP);
        self.unwritten.header |= self.header.clock_ahead_by != ahead_by;
        self.header.clock_ahead_by = ahead_by;
    }

    /// Records that an entry has been committed beyond each fork before `entry`.
    pub(super) fn complete_forks_before(&mut self, entry: LogId) {
        let pending = self.header.lineage.as_mut().filter(|lineage| lineage.is_pending());
        if let Some(lineage) = pending.filter(|it| it.forks_before(entry) > it.completed) {
            lineage.completed = lineage.forks_before(entry);
            self.unwritten.header = true;
        }
    }

    fn set_lineage(&mut self, lineage: Lineage) {
        self.unwritten.header |= self.header.lineage.as_ref() != Some(&lineage);
        self.header.lineage = Some(lineage);
    }
}

impl Log {
    /// The time of day. If the machine's clock has jumped forward, it may have been slow at the last
    /// command, so the time of that moves with it.
    pub(crate) fn now(&self) -> WallTime {
        let mut memory = lock(&self.0.memory);
        let (before, step) = (memory.clock.now(), memory.clock.follow_system());
        let set_back_by = before.saturating_sub(memory.clock.now());
        if !set_back_by.is_zero() {
            let mut ahead_by = memory.header.clock_ahead_by.clone();
            ahead_by.values_mut().for_each(|by| *by = by.saturating_sub(set_back_by));
            memory.set_clock_ahead_by(ahead_by);
            self.0.changed.notify_one();
        }
        memory.has_clock_jumped |= !step.is_zero();
        if !step.is_zero() && !memory.header.commands_until.is_zero() {
            let latest = memory.clock.latest() + RECORD_AHEAD;
            let until = &mut memory.header.commands_until;
            *until = (*until + step).min(latest).max(*until);
            memory.unwritten.header = true;
            self.0.changed.notify_one();
        }
        memory.clock.now()
    }

    /// See [`Clock::hear`](crate::clock::Clock::hear).
    pub(crate) fn hear_time(&self, time: WallTime) {
        lock(&self.0.memory).clock.hear(time);
    }

    /// Whether the clock was ahead of another at the last comparison, or has jumped since. A jump
    /// does not itself date an order, since most only end a suspension or put a slow clock right.
    pub(crate) fn may_clock_be_ahead(&self) -> bool {
        let memory = lock(&self.0.memory);
        memory.has_clock_jumped || !memory.header.clock_ahead_by.is_empty()
    }

    /// Takes in what other replicas' clocks showed in answer to a question that was asked at `asked`.
    /// The clocks of the rest are forgotten only if `times` has that of every other voter.
    pub(crate) fn compare_clocks(
        &self,
        asked: WallTime,
        times: &BTreeMap<AnchorId, WallTime>,
        is_complete: bool,
    ) {
        self.change(|memory| {
            memory.has_clock_jumped &= !is_complete;
            let mut ahead_by = memory.header.clock_ahead_by.clone();
            ahead_by.retain(|id, _| !is_complete || times.contains_key(id));
            for (&id, &time) in times.iter().filter(|(_, time)| is_plausible(**time)) {
                let (known, measured) =
                    (ahead_by.entry(id).or_default(), asked.saturating_sub(time));
                // Rounds come often, and each measures a slightly different value.
                if measured.abs_diff(*known) > LEAST_STEP {
                    *known = measured;
                }
            }
            memory.set_clock_ahead_by(ahead_by);
        });
    }

    /// What the slowest clock that this replica knows of showed when its own showed `time`. An order
    /// is dated by it, since one that is dated too late would give up later commands.
    pub(crate) fn by_slowest_clock(&self, time: WallTime) -> WallTime {
        let ahead_by = lock(&self.0.memory).header.clock_ahead_by.values().copied().max();
        time.saturating_sub(ahead_by.unwrap_or_default())
    }

    /// The branch that this replica follows, whether or not its log has reached it.
    pub(crate) fn branch(&self) -> Option<Branch> {
        lock(&self.0.memory).header.lineage.as_ref().map(Lineage::branch)
    }

    /// The last entry that was kept by the recovery that this replica follows, if that is pending.
    pub(crate) fn pending_fork(&self) -> Option<LogId> {
        let memory = lock(&self.0.memory);
        let pending = memory.header.lineage.as_ref().filter(|lineage| lineage.is_pending())?;
        pending.forks.last().map(|fork| fork.kept)
    }

    /// Whether the branch that this replica follows has left that of `other` by a completed recovery.
    pub(crate) fn has_left(&self, other: &LogSummary) -> bool {
        let memory = lock(&self.0.memory);
        let lineages = memory.header.lineage.as_ref().zip(other.lineage.as_ref());
        lineages
            .is_some_and(|(own, its)| own.shared_forks(its).is_some_and(|it| own.completed > it))
    }

    /// Records that the recoveries which this log has in common with `other` are completed, as far
    /// as they are in `other`.
    pub(crate) fn learn_from(&self, other: &Lineage) {
        self.change(|memory| {
            let Some(own) = memory.header.lineage.clone() else { return };
            let known = own.shared_forks(other).unwrap_or(0).min(other.completed);
            memory.set_lineage(Lineage { completed: own.completed.max(known), ..own });
        });
    }

    /// Takes `lineage` as this log's own, if it is still empty.
    pub(crate) fn join(&self, lineage: Lineage) {
        if self.summary().last.is_none() {
            self.set_lineage(lineage);
        }
    }

    pub(crate) fn set_lineage(&self, lineage: Lineage) {
        self.change(|memory| memory.set_lineage(lineage));
    }

    /// Records that this run has been used, if the next command `is_from_client`. The record is
    /// durable no later than the command.
    pub(crate) fn note_use(&self, is_from_client: impl FnOnce() -> bool) {
        let is_unused =
            lock(&self.0.memory).header.lineage.as_ref().is_some_and(|it| !it.is_used());
        if is_unused && is_from_client() {
            self.change(|memory| {
                memory.header.lineage.iter_mut().for_each(Lineage::set_used);
                memory.unwritten.header = true;
            });
        }
    }

    /// Whether an entry that is newer than `kept` is a command, or may have been one.
    pub(in crate::storage) fn has_command_after(&self, kept: Option<LogId>) -> bool {
        let memory = lock(&self.0.memory);
        let mut newer = memory.entries.iter().filter(|entry| Some(entry.log_id) > kept);
        memory.header.snapshot_end() > kept
            || newer.any(|entry| matches!(entry.payload, EntryPayload::Normal(_)))
    }

    /// What this log's file would hold if it had met no ledger to yield to.
    pub(in crate::storage) fn contents(&self) -> Contents {
        let memory = lock(&self.0.memory);
        let entries = memory.between(memory.header.snapshot_end().next_index(), u64::MAX);
        Contents {
            header: Header { lead: None, ..memory.header.clone() },
            entries: entries.cloned().collect(),
        }
    }

    /// The commands that follow the snapshot.
    pub(crate) fn commands(&self) -> Vec<Bytes> {
        let commands =
            self.contents().entries.into_iter().filter_map(|entry| match entry.payload {
                EntryPayload::Normal(command) => Some(command.bytes),
                _ => None,
            });
        commands.collect()
    }

    /// Follows `lineage`, and drops the entries that are newer than `kept`. Returns false, having
    /// changed nothing, if the snapshot includes some of those.
    pub(crate) fn move_to_branch(&self, lineage: Lineage, kept: Option<LogId>) -> bool {
        if self.snapshot_end() > kept {
            return false;
        }
        self.change(|memory| {
            // What follows a fork of its own is of a recovery that was cancelled, and never committed.
            let mut forks = memory.header.lineage.iter().flat_map(|own| &own.forks);
            let is_at_own_fork = forks.any(|fork| Some(fork.kept) == kept);
            memory.set_lineage(lineage);
            if memory.last() > kept {
                memory.header.is_cut_back |= !is_at_own_fork;
                memory.entries.retain(|entry| Some(entry.log_id) <= kept);
                memory.rewrite_from(memory.last().next_index());
                memory.header.caught_up = false;
                memory.unwritten.header = true;
            }
        });
        true
    }

    /// Empties the log, to follow `lineage` from its start. The old files go when the next snapshot
    /// is stored.
    pub(crate) fn clear(&self, lineage: Lineage) {
        self.change(|memory| {
            let Header { lead, ballot, joining_since, clock_ahead_by, .. } =
                std::mem::take(&mut memory.header);
            // No operator has emptied this log, so any removal of its anchor still holds.
            let (lineage, joining_since) = (Some(lineage), joining_since.or(Some(0)));
            memory.header = Header {
                lineage,
                lead,
                ballot,
                joining_since,
                clock_ahead_by,
                ..Header::default()
            };
            memory.unwritten.header = true;
            memory.purged = None;
            memory.entries.clear();
            memory.rewrite_from(0);
        });
    }

    /// Where a ledger was found that this one yields to, unless this one has caught up since.
    pub(crate) fn lead(&self) -> Option<Address> {
        lock(&self.0.memory).header.lead.clone()
    }

    pub(crate) fn set_lead(&self, lead: Option<Address>) {
        self.change(|memory| {
            memory.header.lead = lead;
            memory.unwritten.header = true;
        });
    }
}
