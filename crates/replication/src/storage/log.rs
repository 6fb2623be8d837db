//! The log in memory.
//!
//! Raft changes the memory and goes on. The writer commits whatever has changed since its last
//! commit, so a slow disk makes larger batches and no queue.

mod commits;
mod committed;
mod compaction_wait;
mod continuation;
#[cfg(feature = "simulation")]
mod damage;
mod ledger;
mod promotion;
pub(super) mod writer;

use std::collections::VecDeque;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use protocol::cluster::LedgerId;
use tokio::sync::{Notify, oneshot, watch};

use super::dropped::Dropped;
use super::inheritance::Inherited;
use super::log_file::{Contents, Header, LogFile};
use super::snapshot_file::SnapshotFile;
use crate::ancestry::LogSummary;
use crate::commits::Commits;
use crate::raft::{Ballot, Entry, LogId, Members, Types, Vote};
use crate::{Unavailable, lock};

#[derive(Clone)]
pub(crate) struct Log(Arc<Shared>);

struct Shared {
    memory: Mutex<Memory>,
    changed: Notify,
    /// Signals each of Raft's appends.
    appended: watch::Sender<()>,
    /// Signals each file of commands to repeat.
    saved_repeats: Notify,
    /// Closed once the writer has stopped.
    durable_ballot: watch::Receiver<Option<Ballot>>,
}

struct Memory {
    header: Header,
    commits: Commits,
    /// The unrecorded end of `commits` as this run began.
    old_end: Option<LogId>,
    /// Present while the log is one of an earlier format, whose header exists only in memory.
    inherited: Option<Inherited>,
    /// The id of the last entry before `entries`. It can be earlier than the snapshot, while a
    /// follower still needs older entries.
    purged: Option<LogId>,
    entries: VecDeque<Entry>,
    unwritten: Unwritten,
    /// How long the writer's latest commit took.
    write_time: Duration,
    /// How many snapshots from a leader are being installed. See [`Log::installing`].
    installs: usize,
    /// The index from which Raft has asked for the log to be cleared during such an installation.
    truncate_from: Option<u64>,
}

#[derive(Default)]
struct Unwritten {
    header: bool,
    entries_from: Option<u64>,
    /// It is written ahead of the other changes.
    dropped: Option<Dropped>,
    /// So are the commands to be repeated among these entries, which are leaving the log.
    unapplied: Vec<Entry>,
    /// The callback that tells Raft that the latest append is durable. Reporting that one covers
    /// all earlier appends.
    flushed: Option<IOFlushed<Types>>,
    /// Those who wait for these changes to be durable.
    waiting: Vec<oneshot::Sender<()>>,
    /// A new file for the writer to switch to, and where to send the old one to be deleted.
    fresh: Option<(LogFile, oneshot::Sender<LogFile>)>,
}

impl Memory {
    fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// Where the entry with `index` is, or the nearest end if it is not held.
    fn place(&self, index: u64) -> usize {
        (index.saturating_sub(self.purged.next_index()) as usize).min(self.entries.len())
    }

    fn between(&self, start: u64, end: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.place(start)..self.place(end.max(start)))
    }

    fn rewrite_from(&mut self, index: u64) {
        let from = self.unwritten.entries_from.get_or_insert(index);
        *from = index.min(*from);
    }

    fn finish_truncation(&mut self) {
        if let Some(index) = self.truncate_from.take() {
            self.keep_unrecorded(index);
            self.entries.truncate(self.place(index));
            self.rewrite_from(index);
            self.unwritten.header |= self.commits.note_truncation(index);
        }
    }

    fn push(&mut self, entry: Entry) {
        self.finish_truncation();
        assert_eq!(entry.log_id.index, self.last().next_index(), "the log has no gaps");
        self.rewrite_from(entry.log_id.index);
        self.entries.push_back(entry);
    }

    fn members(&self) -> Members {
        let logged = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => {
                Some(Members::new(Some(entry.log_id), members.clone()))
            }
            _ => None,
        });
        let stored = self.header.snapshot.as_ref().map(|file| file.meta.last_membership.clone());
        let known = logged.into_iter().chain(stored);
        known.max_by_key(|members| *members.log_id()).unwrap_or_default()
    }
}

impl Log {
    /// Also returns the means by which the writer says which ballot is durable.
    fn new(
        contents: Contents,
        inherited: Option<Inherited>,
    ) -> (Self, watch::Sender<Option<Ballot>>) {
        let recorded = contents.recorded_commits();
        // No entry may be added under a header that looks like one of release 0.2.
        let unwritten = Unwritten { header: recorded.is_none(), ..Unwritten::default() };
        let commits = recorded.unwrap_or_else(|| contents.evident_commits());
        let Contents { header, entries, .. } = contents;
        let (written, durable_ballot) = watch::channel(header.ballot);
        let (purged, entries) = (header.snapshot_end(), entries.into());
        let memory = Mutex::new(Memory {
            old_end: commits.unrecorded_end(),
            commits,
            header,
            inherited,
            purged,
            entries,
            unwritten,
            write_time: Duration::ZERO,
            installs: 0,
            truncate_from: None,
        });
        let (changed, appended, saved_repeats) = Default::default();
        (
            Self(Arc::new(Shared { memory, changed, appended, saved_repeats, durable_ballot })),
            written,
        )
    }

    fn change(&self, change: impl FnOnce(&mut Memory)) {
        change(&mut lock(&self.0.memory));
        self.0.changed.notify_one();
    }

    fn change_header(&self, change: impl FnOnce(&mut Header)) {
        self.change(|memory| {
            change(&mut memory.header);
            memory.unwritten.header = true;
        });
    }

    pub(crate) fn summary(&self) -> LogSummary {
        let memory = lock(&self.0.memory);
        let last = memory.last().max(memory.header.snapshot_end());
        let Header { ancestry, ballot, is_cut_back, .. } = &memory.header;
        LogSummary {
            ancestry: last.and_then(|_| ancestry.clone()),
            ballot: *ballot,
            last,
            members: memory.members(),
            is_cut_back: *is_cut_back,
            is_inherited: memory.inherited.is_some(),
        }
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        lock(&self.0.memory).last()
    }

    pub(crate) fn entries_from(&self, index: u64) -> Vec<Entry> {
        lock(&self.0.memory).between(index, u64::MAX).cloned().collect()
    }

    pub(crate) fn appends(&self) -> watch::Receiver<()> {
        self.0.appended.subscribe()
    }

    pub(crate) fn snapshot_end(&self) -> Option<LogId> {
        lock(&self.0.memory).header.snapshot_end()
    }

    /// Records that this log lacks entries which its replica may have acknowledged, until it reaches
    /// its floor. The record is durable no later than the next entry.
    pub(crate) fn set_cut_back(&self) {
        self.change(|memory| {
            memory.unwritten.header |= !std::mem::replace(&mut memory.header.is_cut_back, true);
        });
    }

    /// Records that this log has reached its floor. The record becomes durable no sooner than the
    /// entries that the log now holds.
    pub(crate) fn set_caught_up(&self) {
        self.change(|memory| {
            memory.unwritten.header |= !std::mem::replace(&mut memory.header.caught_up, true);
            memory.unwritten.header |= memory.header.lead.take().is_some();
            let Header { ancestry, chosen, .. } = &mut memory.header;
            let is_held =
                |it: &mut LedgerId| ancestry.iter().any(|own| own.includes(it.generation));
            memory.unwritten.header |= chosen.take_if(is_held).is_some();
            memory.unwritten.header |= std::mem::take(&mut memory.header.is_cut_back);
        });
    }

    /// Whether this log has ever reached its floor.
    pub(crate) fn is_caught_up(&self) -> bool {
        lock(&self.0.memory).header.caught_up
    }

    pub(crate) fn disputed_at(&self) -> Option<u64> {
        lock(&self.0.memory).header.disputed_at
    }

    pub(crate) fn set_disputed_at(&self, index: Option<u64>) {
        self.change_header(|header| header.disputed_at = index);
    }

    pub(crate) fn joining_since(&self) -> Option<u64> {
        lock(&self.0.memory).header.joining_since
    }

    /// Returns once the change is durable.
    pub(crate) async fn set_joining_since(&self, index: Option<u64>) {
        self.change_header(|header| header.joining_since = index);
        self.flush().await;
    }

    pub(crate) fn ballot(&self) -> Option<Ballot> {
        lock(&self.0.memory).header.ballot
    }

    pub(crate) fn raise_ballot(&self, ballot: Option<Ballot>) {
        self.change(|memory| {
            if ballot > memory.header.ballot {
                memory.header.ballot = ballot;
                memory.unwritten.header = true;
            }
        });
    }

    /// Returns once every change so far is durable, or the writer has stopped.
    pub(crate) async fn flush(&self) {
        let ((done, flushed), mut writer) = (oneshot::channel(), self.0.durable_ballot.clone());
        self.change(|memory| memory.unwritten.waiting.push(done));
        tokio::select! {
            biased;
            _ = flushed => {}
            _ = writer.wait_for(|_| false) => {}
        }
    }

    /// Returns once the present ballot is durable, and with it every earlier change.
    ///
    /// Raft is told at once that its vote is saved, so that a slow disk cannot stall it. In
    /// return, no message that asks for a vote, grants one or acknowledges an entry may leave
    /// before this returns.
    pub(crate) async fn ballot_durable(&self) -> Result<(), Unavailable> {
        let ballot = self.ballot();
        let mut durable = self.0.durable_ballot.clone();
        durable.wait_for(|durable| *durable >= ballot).await.map(drop).map_err(|_| Unavailable)
    }

    /// Whether a new ballot is still being written to disk. Meanwhile this replica neither sends
    /// nor grants a pre-vote, since that could start another election just before the present one
    /// is won.
    pub(crate) fn is_saving_ballot(&self) -> bool {
        self.ballot() > *self.0.durable_ballot.borrow()
    }

    /// Runs the installation of a leader's snapshot, which must not be cancelled.
    ///
    /// If the log conflicts with the snapshot, Raft first clears every entry that it does not know
    /// to be committed. After a restart that includes entries that this replica has acknowledged,
    /// and a crash at that moment would lose them. So the log keeps them until the snapshot
    /// replaces them, in one commit.
    pub(crate) async fn installing<T>(self, install: impl Future<Output = T>) -> T {
        self.change(|memory| memory.installs += 1);
        let outcome = install.await;
        self.change(|memory| {
            memory.installs -= 1;
            if memory.installs == 0 {
                memory.finish_truncation();
            }
        });
        outcome
    }

    /// Has the entries dropped that are not known to be committed, unless this log leads to the snapshot that is being
    /// installed, which ends with `end`. Raft does the same while it runs.
    pub(crate) fn drop_conflict_with(&self, end: LogId) {
        self.change(|memory| {
            if !memory.entries.iter().any(|entry| entry.log_id == end) {
                memory.truncate_from = Some(memory.commits.entries.last().next_index());
            }
        });
    }

    /// Switches to the file `fresh`, keeping only the entries after `snapshot`. Returns the old
    /// file.
    pub(super) async fn move_to(
        &self,
        fresh: LogFile,
        snapshot: SnapshotFile,
    ) -> io::Result<LogFile> {
        let compact = |memory: &mut Memory| {
            if memory.truncate_from < Some(snapshot.meta.last_log_id.next_index()) {
                memory.finish_truncation();
            }
            memory.header.snapshot = Some(snapshot);
        };
        self.switch_file(fresh, compact).await
    }

    /// Makes a change, and writes the whole log to the file `fresh`. Returns the old file.
    async fn switch_file(
        &self,
        fresh: LogFile,
        change: impl FnOnce(&mut Memory),
    ) -> io::Result<LogFile> {
        let (moved, old) = oneshot::channel();
        self.change(|memory| {
            change(memory);
            memory.unwritten.header = true;
            memory.unwritten.fresh = Some((fresh, moved));
            memory.rewrite_from(0);
        });
        let mut writer = self.0.durable_ballot.clone();
        tokio::select! {
            biased;
            Ok(old) = old => Ok(old),
            _ = writer.wait_for(|_| false) => Err(io::Error::other("the log's writer has stopped")),
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let memory = lock(&self.0.memory);
        let entries = memory.between(start, u64::MAX);
        Ok(entries.take_while(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(lock(&self.0.memory).message(start, end))
    }

    /// The stored ballot, always as one that has not won. So no replica starts up believing that it
    /// has a leader.
    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.ballot().map(|ballot| Vote::new(ballot.term, ballot.node_id)))
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = lock(&self.0.memory);
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: memory.last() })
    }

    /// Tells Raft that the log is committed up to the membership before the last. That must be so,
    /// since a membership is logged only once the one before it is committed. Raft assumes it of
    /// that membership, but would not otherwise know it of the entries before it. A
    /// founding does not wait, but all that it keeps counts as committed in the new ledger.
    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        let memory = lock(&self.0.memory);
        let is_membership = |entry: &&Entry| matches!(entry.payload, EntryPayload::Membership(_));
        Ok(memory.entries.iter().rev().filter(is_membership).nth(1).map(|entry| entry.log_id))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Returns before the vote is durable: see [`Log::ballot_durable`].
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.raise_ballot(Some(vote.leader_id));
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry>,
    {
        self.change(|memory| {
            entries.into_iter().for_each(|entry| memory.push(entry));
            memory.unwritten.flushed = Some(flushed);
        });
        self.0.appended.send_replace(());
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change(|memory| {
            let from = memory.truncate_from.get_or_insert(u64::MAX);
            *from = last.next_index().min(*from);
            if memory.installs == 0 {
                let replaced = Vec::from_iter(memory.between(last.next_index(), u64::MAX).cloned());
                memory.unwritten.unapplied.extend(replaced);
                memory.finish_truncation();
            }
        });
        Ok(())
    }

    /// Frees memory only. The file lost these entries when their snapshot was stored.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut memory = lock(&self.0.memory);
        let purged = memory.place(last.index + 1);
        memory.entries.drain(..purged);
        memory.purged = memory.purged.max(Some(last));
        Ok(())
    }
}
