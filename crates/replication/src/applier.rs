//! Adapts a [`Machine`](crate::Machine) to openraft's interface for state machines.

mod early_replay;

use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader, RaftSnapshotBuilder};
use tokio::sync::watch;

pub(crate) use self::early_replay::EarlyReplay;
use crate::checkpoints::{Checkpoint, Checkpoints, Digested};
use crate::error::FatalError;
use crate::machine::{Decoder, Digest, ErasedMachine};
use crate::raft::{Entry, LogId, Members, Snapshot, SnapshotData, SnapshotMeta, Types, Written};
use crate::storage::{Log, Snapshots};
use crate::{Error, IoMode, lock, versions};

/// A longer command, such as the keys with which a large ledger is founded, can take seconds to apply.
const LONG_COMMAND_BYTES: usize = 1 << 20;

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// The state machine, and how far along the log it has been applied. Clones share both.
#[derive(Clone)]
pub(crate) struct Applier {
    applied: Arc<Mutex<Applied>>,
    /// How many entries have been applied.
    count: watch::Sender<u64>,
    /// The size of the commands that have been applied since the last checkpoint.
    unchecked_bytes: watch::Sender<usize>,
    pub(crate) checkpoints: Arc<Checkpoints>,
    log: Log,
    snapshots: Snapshots,
    io_mode: IoMode,
    pub(crate) fatal: FatalError,
}

struct Applied {
    machine: Box<dyn ErasedMachine>,
    versions: RangeInclusive<u32>,
    meta: SnapshotMeta,
    logged_bytes: u64,
}

impl Applied {
    fn new(machine: Box<dyn ErasedMachine>, versions: RangeInclusive<u32>) -> Self {
        Self { machine, versions, meta: SnapshotMeta::default(), logged_bytes: 0 }
    }

    fn apply(&mut self, entry: &Entry) -> Result<Bytes, Error> {
        let mut outcome = Bytes::new();
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(command) => {
                outcome = self.machine.apply(command.verified(entry.log_id.index)?)?;
                self.logged_bytes += command.bytes.len() as u64;
            }
            EntryPayload::Membership(members) => {
                versions::check(&self.versions, members)?;
                self.machine.set_version(versions::in_force(members));
                self.meta.last_membership = Members::new(Some(entry.log_id), members.clone());
            }
        }
        self.meta.last_log_id = Some(entry.log_id);
        Ok(outcome)
    }

    fn go_to(&mut self, checkpoint: Checkpoint) {
        self.machine.thaw(&checkpoint.state);
        (self.meta, self.logged_bytes) = (checkpoint.meta, checkpoint.logged_bytes);
    }

    fn checkpoint(&self) -> Checkpoint {
        let state = self.machine.freeze(versions::of_snapshot(&self.meta));
        Checkpoint { meta: self.meta.clone(), state, logged_bytes: self.logged_bytes }
    }
}

impl Applier {
    pub(crate) fn new(
        machine: Box<dyn ErasedMachine>,
        log: Log,
        snapshots: Snapshots,
        io_mode: IoMode,
        fatal: FatalError,
    ) -> Self {
        let versions = machine.versions();
        Self {
            applied: Arc::new(Mutex::new(Applied::new(machine, versions))),
            count: watch::Sender::new(0),
            unchecked_bytes: watch::Sender::new(0),
            checkpoints: Checkpoints::new(log.clone()),
            log,
            snapshots,
            io_mode,
            fatal,
        }
    }

    /// Returns once the machine has applied the entry at `index`.
    pub(crate) async fn reaches(&self, index: u64) {
        _ = self.count.subscribe().wait_for(|count| *count > index).await;
    }

    /// Watches the size of the commands that have been applied since the last checkpoint.
    pub(crate) fn unchecked_bytes(&self) -> watch::Receiver<usize> {
        self.unchecked_bytes.subscribe()
    }

    /// How many entries have been applied.
    pub(crate) fn count(&self) -> u64 {
        *self.count.borrow()
    }

    /// The latest membership that has been applied.
    pub(crate) fn members(&self) -> Members {
        self.meta().last_membership
    }

    pub(crate) fn may_vote(&self, learner: protocol::AnchorId) -> bool {
        lock(&self.applied).machine.may_vote(learner)
    }

    pub(crate) fn partners(&self) -> Vec<Vec<protocol::Address>> {
        lock(&self.applied).machine.partners()
    }

    /// For a command that was logged at `index`.
    pub(crate) fn may_repeat(&self, command: &[u8], index: u64) -> bool {
        lock(&self.applied).machine.may_repeat(command, self.count().saturating_sub(index))
    }

    pub(crate) fn has_own_model(&self) -> bool {
        lock(&self.applied).machine.has_own_model()
    }

    /// Goes on from a snapshot, which some replica has confirmed, or from a state `ahead` of it.
    async fn restore(&self, snapshot: Option<Digested>, ahead: Checkpoint) {
        let (applier, last) = (self.clone(), ahead.meta.last_log_id);
        let restore = move || lock(&applier.applied).go_to(ahead);
        self.io_mode.run(restore).await;
        if let Some(snapshot) = snapshot {
            self.checkpoints.note_storing(&snapshot.0);
            self.checkpoints.confirm(snapshot);
        }
        self.note_applied(last);
        self.count.send_replace(last.next_index());
        self.unchecked_bytes.send_replace(0);
    }

    /// The means to decode a snapshot, and its version. Fails if this release cannot run that.
    fn decoder_for(&self, meta: &SnapshotMeta) -> Result<(Decoder, u32), Error> {
        let applied = lock(&self.applied);
        versions::check(&applied.versions, meta.last_membership.membership())?;
        Ok((applied.machine.decoder(), versions::of_snapshot(meta)))
    }

    fn twin(&self) -> Applied {
        let applied = lock(&self.applied);
        Applied::new(applied.machine.twin(), applied.versions.clone())
    }

    /// Computes a checkpoint's state a second time, from the confirmed one and the log, and fails
    /// if that gives another digest. A fault in memory does not strike twice in the same way.
    pub(crate) async fn replay(&self, end: &Checkpoint, digest: Digest) -> Result<(), Error> {
        let (start, index, original) =
            (self.checkpoints.confirmed(), end.index(), end.state.clone());
        let first = start.as_ref().map_or(0, |(start, _)| start.index() + 1);
        let entries = self.log.clone().try_get_log_entries(first..=index).await?;
        let mut twin = self.twin();
        let is_repeated = move || {
            if let Some((start, digest)) = start {
                // It shares memory with the live state, so both may have gone bad together.
                if start.state.digest()? != digest {
                    return Ok(false);
                }
                twin.go_to(start);
            }
            entries.iter().try_for_each(|entry| twin.apply(entry).map(drop))?;
            Ok::<_, Error>(twin.checkpoint().state.encoded_like(&original).digest()? == digest)
        };
        if self.io_mode.run(is_repeated).await? { Ok(()) } else { Err(Error::Damaged { index }) }
    }

    fn note_applied(&self, entries: impl IntoIterator<Item = LogId>) {
        let history = lock(&self.applied).machine.history();
        self.log.note_applied(entries.into_iter(), history.unwrap_or_default());
    }

    fn meta(&self) -> SnapshotMeta {
        lock(&self.applied).meta.clone()
    }

    fn apply_one(&self, entry: &Entry) -> Result<Bytes, Error> {
        let mut applied = lock(&self.applied);
        let outcome = applied.apply(entry)?;
        match &entry.payload {
            EntryPayload::Blank => {
                self.checkpoints.reached.send_replace(Some(applied.checkpoint()));
                self.unchecked_bytes.send_replace(0);
            }
            EntryPayload::Normal(command) => {
                let size = size_of::<Entry>() + command.bytes.len();
                self.unchecked_bytes.send_modify(|bytes| *bytes += size);
            }
            EntryPayload::Membership(_) => {}
        }
        self.log.note_committed(entry.log_id);
        self.count.send_replace(entry.log_id.index + 1);
        Ok(outcome)
    }

    async fn install(
        &self,
        meta: SnapshotMeta,
        file: Written,
        digest: Digest,
    ) -> Result<(), Error> {
        let damaged = Error::Damaged { index: meta.last_log_id.index().unwrap_or_default() };
        if file.digest != digest {
            return Err(damaged);
        }
        let (applier, (decode, version)) = (self.clone(), self.decoder_for(&meta)?);
        let make_room = move || {
            applier.checkpoints.clear();
            let mut applied = lock(&applier.applied);
            applied.machine.make_room();
            applied.logged_bytes
        };
        let logged_bytes = self.io_mode.run(make_room).await;
        let state = self.snapshots.decode(file.clone(), decode, version).await?.ok_or(damaged)?;
        let checkpoint = Checkpoint { meta: meta.clone(), state, logged_bytes };
        self.restore(Some((checkpoint.clone(), digest)), checkpoint).await;
        self.snapshots.adopt(meta, digest, file).await
    }
}

fn snapshot_of((checkpoint, digest): Digested) -> Snapshot {
    Snapshot { meta: checkpoint.meta, snapshot: SnapshotData::Own(checkpoint.state, digest) }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Members)> {
        let meta = self.meta();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut applied = Vec::new();
        while let Some((entry, proposer)) = entries.try_next().await? {
            let is_long = matches!(&entry.payload, EntryPayload::Normal(it) if it.bytes.len() > LONG_COMMAND_BYTES);
            let outcome = link::without_stalling(is_long, || self.apply_one(&entry));
            let outcome = outcome.map_err(|error| self.fatal.raise(error))?;
            applied.push(entry.log_id);
            if let Some(proposer) = proposer {
                proposer.send(outcome);
            }
        }
        self.note_applied(applied);
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Builder> {
        let confirmed = self.checkpoints.confirmed()?;
        self.checkpoints.note_storing(&confirmed.0);
        let is_needed = force || !self.snapshots.covers(&confirmed.0.meta);
        is_needed.then(|| Builder { applier: self.clone(), confirmed })
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        unreachable!("Raft calls only `try_create_snapshot_builder`")
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let SnapshotData::Received(file, digest) = snapshot else {
            unreachable!("a replica's own snapshot is never ahead of its machine");
        };
        self.log.prepare_for_snapshot(meta.last_log_id);
        self.install(meta.clone(), file, digest).await.map_err(|error| self.fatal.raise(error))
    }

    /// Offers the confirmed state as the snapshot to send to a follower. It is at least as new as the
    /// stored one, and needs no disk.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.checkpoints.confirmed().map(snapshot_of))
    }
}

/// Stores a confirmed state, while later commands are applied.
pub(crate) struct Builder {
    applier: Applier,
    confirmed: Digested,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (Checkpoint { meta, state, .. }, digest) = self.confirmed.clone();
        let stored =
            self.applier.snapshots.store(meta, digest, move |sink| state.write(sink)).await;
        stored.map_err(|error| self.applier.fatal.raise(error))?;
        Ok(snapshot_of(self.confirmed.clone()))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use crate::Machine;

    pub(crate) struct Sum(pub(crate) u64);

    impl Machine for Sum {
        type Command = u64;
        type Outcome = ();
        type Snapshot = u64;

        fn apply(&mut self, term: u64) {
            self.0 += term;
        }

        fn snapshot(&self) -> u64 {
            self.0
        }

        fn restore(&mut self, sum: u64) {
            self.0 = sum;
        }

        fn twin(&self) -> impl Machine<Command = u64, Snapshot = u64> {
            Self(0)
        }
    }
}
