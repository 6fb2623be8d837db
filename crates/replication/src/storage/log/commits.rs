//! How the log keeps its [`Commits`].
//!
//! The header is large, so it is rewritten only when the leader or the timeline changes. Every other write to
//! the disk takes along just the [`Progress`](crate::commits::Progress).

use openraft::{EntryPayload, LogIdOptionExt};
use protocol::history::History;

use super::{Log, Memory};
use crate::commits::{Commits, Outline};
use crate::raft::{Entry, LogId};
use crate::storage::dropped::Dropped;
use crate::storage::log_file::Contents;
use crate::{lock, versions};

impl Contents {
    /// `None` if the log is new, or release 0.2 wrote it.
    pub(in crate::storage) fn recorded_commits(&self) -> Option<Commits> {
        let mut commits = Commits::read(&self.header.extensions)?;
        self.progress.into_iter().for_each(|progress| commits.advance_to(progress));
        Some(commits)
    }

    /// What such a log shows to be committed.
    pub(super) fn evident_commits(&self) -> Commits {
        let Self { header, entries, .. } = self;
        let ids = || header.snapshot_end().into_iter().chain(entries.iter().map(|it| it.log_id));
        let last = ids().find(|id| Some(*id) == header.committed).or(header.snapshot_end());
        let raised_at = self.raised_at();
        let end = ids().take_while(|id| Some(*id) != raised_at).last();
        Commits::of_old_log(ids().take_while(|id| Some(*id) <= last), end)
    }

    /// The first entry that changes the ledger's version. Release 0.2 stops once it applies an upgrade, but
    /// may have logged later entries by then.
    fn raised_at(&self) -> Option<LogId> {
        let mut versions = self.versions();
        let (_, first) = versions.next()?;
        versions.find(|(_, version)| *version != first)?.0
    }

    /// The version that is in force at the end of the log.
    pub(in crate::storage) fn version(&self) -> Option<u32> {
        Some(self.versions().last()?.1)
    }

    /// The version of the snapshot, and then that of each entry which holds a membership.
    fn versions(&self) -> impl Iterator<Item = (Option<LogId>, u32)> {
        let stored = self.header.snapshot.iter().map(|it| (None, versions::of_snapshot(&it.meta)));
        stored.chain(self.entries.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(it) => Some((Some(entry.log_id), versions::in_force(it))),
            _ => None,
        }))
    }
}

impl Memory {
    /// Must be called before the entries from `index` on leave the log, other than for a snapshot that was made
    /// from them. Has the writer keep those of release 0.2: see [`dropped`](crate::storage::dropped).
    pub(super) fn keep_unrecorded(&mut self, index: u64) {
        let Some(end) = self.commits.take_unrecorded_end(index) else { return };
        (self.unwritten.header, self.unwritten.dropped) = (true, Some(self.to_keep(index, end)));
    }

    /// The entries from `index` up to `end`.
    fn to_keep(&self, index: u64, end: LogId) -> Dropped {
        let held = self.between(index, end.index + 1).take_while(|entry| entry.log_id <= end);
        let entries = Vec::from_iter(held.cloned());
        let after = self.between(0, index).last().map(|entry| entry.log_id).or(self.purged);
        Dropped { ancestry: self.header.ancestry.clone(), after, entries }
    }
}

impl Log {
    /// Must be called before a leader's snapshot, which ends with `end`, takes the place of this log.
    pub(crate) fn prepare_for_snapshot(&self, end: Option<LogId>) {
        self.change(|memory| {
            if !memory.entries.iter().any(|entry| Some(entry.log_id) == end) {
                memory.keep_unrecorded(memory.commits.entries.last().next_index());
            }
        });
    }

    /// The entries that this replica has not applied, and that another, which has `applied` these, may lack.
    pub(crate) fn unapplied_and_not_in(&self, applied: &Outline) -> Vec<Entry> {
        let memory = lock(&self.0.memory);
        let unapplied = memory.between(memory.commits.entries.last().next_index(), u64::MAX);
        unapplied.filter(|entry| !applied.may_have(entry.log_id)).cloned().collect()
    }

    /// Must be called before the snapshot of a replica which has `applied` these entries takes the place of this log.
    pub(crate) fn repeat_unless_in(&self, applied: &Outline) {
        let entries = self.unapplied_and_not_in(applied);
        lock(&self.0.memory).unwritten.unapplied.extend(entries);
    }

    /// Returns once a file of commands to repeat has been written, since this last returned.
    pub(crate) async fn until_repeats_are_saved(&self) {
        self.0.saved_repeats.notified().await;
    }

    /// What to keep if this replica's state is found to differ from the others'. After a rollback, release 0.2
    /// may have given other commands the same ids, so that Raft saw no conflict.
    pub(crate) fn old_entries(&self) -> Option<Dropped> {
        let memory = lock(&self.0.memory);
        Some(memory.to_keep(memory.header.snapshot_end().next_index(), memory.old_end?))
    }

    pub(crate) fn commits(&self) -> Commits {
        lock(&self.0.memory).commits.clone()
    }

    /// Also returns an outline of the whole log, with the entries that have not been applied.
    pub(crate) fn commits_and_outline(&self) -> (Commits, Outline) {
        let memory = lock(&self.0.memory);
        let mut outline = memory.commits.entries.clone();
        let rest = memory.between(outline.last().next_index(), u64::MAX);
        rest.for_each(|entry| _ = outline.add(entry.log_id));
        (memory.commits.clone(), outline)
    }

    /// Returns once all that has been noted is durable.
    pub(crate) async fn store_commits(&self) {
        self.change_header(|_| {});
        self.flush().await;
    }

    pub(crate) fn set_commits(&self, commits: Commits) {
        self.change(|memory| (memory.commits, memory.unwritten.header) = (commits, true));
    }

    /// This causes no commit of its own, but is written with the next one.
    pub(crate) fn note_applied(&self, entries: impl Iterator<Item = LogId>, history: History) {
        let mut memory = lock(&self.0.memory);
        memory.unwritten.header |= memory.commits.note(entries, history);
    }
}
