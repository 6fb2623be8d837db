//! Adapts a [`Machine`](crate::Machine) to openraft's interface for state machines.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use protocol::Malformed;
use tokio::sync::{Notify, watch};

use crate::error::FatalError;
use crate::history::{Derivation, History, derive};
use crate::machine::{Encoder, ErasedMachine, digest_of};
use crate::raft::{Entry, LogId, Members, Snapshot, SnapshotData, SnapshotMeta, Types};
use crate::rpc::messages::{Digest, Manifest};
use crate::storage::{Check, Provenance, Snapshots, Source, StoredSnapshot, Taken};
use crate::{Error, IoMode, lock};

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// The state machine, and how far along the log it has been applied. Clones share both.
#[derive(Clone)]
pub(crate) struct Applier {
    applied: Arc<Mutex<Applied>>,
    /// How many entries have been applied.
    count: watch::Sender<u64>,
    checkpointed: Arc<Notify>,
    /// The size of the commands that have been applied since the last snapshot was begun.
    logged_bytes: watch::Sender<usize>,
    snapshots: Snapshots,
    io_mode: IoMode,
    fatal: FatalError,
}

struct Applied {
    machine: Box<dyn ErasedMachine>,
    meta: SnapshotMeta,
    /// The state at the latest checkpoint, until it is taken to be digested.
    checkpoint: Option<(u64, Encoder)>,
    changed_since_checkpoint: bool,
    history: History,
}

/// What is sent to a follower that needs a snapshot.
pub(crate) enum Outgoing {
    Derivation(Derivation),
    State(Encoder),
}

impl Applier {
    pub(crate) fn new(
        machine: Box<dyn ErasedMachine>,
        history: History,
        snapshots: Snapshots,
        io_mode: IoMode,
        fatal: FatalError,
    ) -> Self {
        let applied = Arc::new(Mutex::new(Applied {
            machine,
            meta: SnapshotMeta::default(),
            checkpoint: None,
            changed_since_checkpoint: false,
            history,
        }));
        Self {
            applied,
            count: watch::Sender::new(0),
            checkpointed: Arc::default(),
            logged_bytes: watch::Sender::new(0),
            snapshots,
            io_mode,
            fatal,
        }
    }

    /// Returns once the machine has applied the entry at `index`.
    pub(crate) async fn reaches(&self, index: u64) {
        _ = self.count.subscribe().wait_for(|count| *count > index).await;
    }

    /// Returns once the commands since the last snapshot come to `bytes`.
    pub(crate) async fn has_logged(&self, bytes: usize) {
        _ = self.logged_bytes.subscribe().wait_for(|&logged| logged >= bytes).await;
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

    pub(crate) fn has_own_model(&self) -> bool {
        lock(&self.applied).machine.has_own_model()
    }

    pub(crate) fn has_changed_since_checkpoint(&self) -> bool {
        lock(&self.applied).changed_since_checkpoint
    }

    /// The index of the latest checkpoint that has not been taken, and the state there.
    pub(crate) async fn next_checkpoint(&self) -> (u64, Encoder) {
        loop {
            self.checkpointed.notified().await;
            if let Some(checkpoint) = lock(&self.applied).checkpoint.take() {
                return checkpoint;
            }
        }
    }

    /// Notes that two replicas which are no copies had this replica's digest at a checkpoint.
    pub(crate) fn agree(&self, index: u64, digest: Digest) {
        let replaced = lock(&self.applied).history.agree(index, digest);
        drop(replaced);
    }

    /// `None` too while the machine is in use, since restoring a snapshot would block the caller for long.
    pub(crate) fn agreed_index(&self) -> Option<u64> {
        self.applied.try_lock().ok()?.history.agreed_index()
    }

    pub(crate) fn forget_history(&self) {
        lock(&self.applied).history.clear();
    }

    /// An operator ends a dispute by emptying a replica, which could repeat its mistake if it computed
    /// its own state. So a dissenter gets no history unless this replica has agreed to it in this run.
    pub(crate) fn snapshot(&self, is_for_dissenter: bool) -> (SnapshotMeta, Outgoing) {
        let Applied { machine, meta, history, .. } = &*lock(&self.applied);
        let may_send = |it: &Derivation| !is_for_dissenter || it.start.reached.is_some();
        let derivation = history.derivation().filter(may_send).map(Outgoing::Derivation);
        (meta.clone(), derivation.unwrap_or_else(|| Outgoing::State(machine.snapshot())))
    }

    /// Fails if the machine's state is not the one that this replica's disk leads to.
    pub(crate) async fn check_against_disk(&self) -> Result<Provenance, Error> {
        self.snapshots.check(|| self.take()).await
    }

    /// Goes on from the stored snapshot, and with the history that leads to it.
    pub(crate) async fn resume(&self, stored: StoredSnapshot) -> Result<(), Error> {
        self.restore(stored.meta, stored.data).await?;
        let Applied { machine, meta, history, .. } = &mut *lock(&self.applied);
        if let Some((recalled, last)) = stored.history.zip(meta.last_log_id) {
            history.resume(recalled, last.index, machine.shared_snapshot());
        }
        Ok(())
    }

    /// Begins the history before the first command, for a log that has never been compacted.
    pub(crate) fn begin_history(&self) {
        lock(&self.applied).history.go_on_from(Derivation::of_nothing());
    }

    async fn restore(&self, meta: SnapshotMeta, snapshot: Bytes) -> Result<(), Error> {
        self.replace_state(meta, move |machine| machine.restore(&snapshot)).await
    }

    /// Applies a leader's commands to the state that they follow, and makes the result the machine's.
    /// That is done in a twin, since the machine's readers must not see text that has been erased.
    async fn derive(
        &self,
        meta: SnapshotMeta,
        mut received: Bytes,
        commands_at: usize,
    ) -> Result<(Encoder, Source), Error> {
        let mut twin = lock(&self.applied).machine.twin();
        let last = meta.last_log_id.expect("Raft installs no snapshot that covers no entry");
        let compute = move || {
            let start = received.split_to(commands_at.min(received.len()));
            let history = derive(&mut *twin, start, &received, last)?;
            Ok::<_, Error>((history, twin.state(), twin.snapshot(), digest_of(twin.snapshot())?))
        };
        let (history, state, encode, digest) = self.io_mode.run(compute).await?;
        let set_state = move |machine: &mut dyn ErasedMachine| {
            machine.set_state(state);
            Ok(())
        };
        self.replace_state(meta, set_state).await?;
        lock(&self.applied).history.go_on_from(history);
        Ok((encode, Source::Derived(digest)))
    }

    async fn replace_state(
        &self,
        meta: SnapshotMeta,
        replace: impl FnOnce(&mut dyn ErasedMachine) -> Result<(), Malformed> + Send + 'static,
    ) -> Result<(), Error> {
        let (applied, count) = (self.applied.clone(), meta.last_log_id.next_index());
        let baseline = self.snapshots.baseline.clone();
        let restore = move || {
            baseline.clear();
            let mut applied = lock(&applied);
            applied.history.clear();
            replace(&mut *applied.machine).map(|()| {
                baseline.set_restored(&meta, applied.machine.state());
                applied.meta = meta;
            })
        };
        self.io_mode.run(restore).await?;
        self.count.send_replace(count);
        self.logged_bytes.send_replace(0);
        Ok(())
    }

    fn take(&self) -> Taken {
        let Applied { machine, meta, history, .. } = &*lock(&self.applied);
        let check = Check { twin: machine.twin(), state: machine.state() };
        Taken { meta: meta.clone(), data: machine.snapshot(), check, history: history.for_disk() }
    }

    fn meta(&self) -> SnapshotMeta {
        lock(&self.applied).meta.clone()
    }

    fn apply_one(&self, entry: Entry) -> io::Result<Bytes> {
        let mut applied = lock(&self.applied);
        let mut outcome = Bytes::new();
        match entry.payload {
            EntryPayload::Blank => {
                let (index, encode) = (entry.log_id.index, applied.machine.shared_snapshot());
                applied.history.add_checkpoint(index, encode.clone());
                applied.checkpoint = Some((index, Box::new(move |sink| encode(sink))));
                applied.changed_since_checkpoint = false;
                self.checkpointed.notify_one();
            }
            EntryPayload::Normal(command) => {
                applied.changed_since_checkpoint = true;
                self.logged_bytes.send_modify(|logged| *logged += command.bytes.len());
                let bytes = command.verified(entry.log_id).map_err(|it| self.fatal.raise(it))?;
                outcome = applied.machine.apply(bytes).map_err(|error| self.fatal.raise(error))?;
                applied.history.add_command(entry.log_id, &command);
            }
            EntryPayload::Membership(members) => {
                applied.meta.last_membership = Members::new(Some(entry.log_id), members);
            }
        }
        applied.meta.last_log_id = Some(entry.log_id);
        self.count.send_replace(entry.log_id.index + 1);
        Ok(outcome)
    }

    async fn store(
        &self,
        meta: &SnapshotMeta,
        snapshot: Encoder,
        source: Source,
    ) -> io::Result<()> {
        let stored = self.snapshots.store(meta.clone(), snapshot, source).await;
        stored.map_err(|error| self.fatal.raise(error))
    }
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
        while let Some((entry, proposer)) = entries.try_next().await? {
            let outcome = self.apply_one(entry)?;
            if let Some(proposer) = proposer {
                proposer.send(outcome);
            }
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Builder> {
        if self.snapshots.covers(&self.meta()) && !force {
            return None;
        }
        Some(self.get_snapshot_builder().await)
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        self.logged_bytes.send_replace(0);
        Builder { applier: self.clone(), taken: Mutex::new(Some(self.take())) }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let SnapshotData::Received(snapshot, Manifest { digest, commands_at }) = snapshot else {
            unreachable!("a replica's own snapshot is never ahead of its machine");
        };
        // The machine's readers act on a state as soon as it is restored, long before it is stored.
        let received = snapshot.clone();
        if self.io_mode.run(move || blake3::hash(&received) != digest).await {
            let index = meta.last_log_id.map_or(0, |last| last.index);
            return Err(self.fatal.raise(Error::Damaged { index }));
        }
        if let Some(commands_at) = commands_at {
            let derived = self.derive(meta.clone(), snapshot, commands_at).await;
            let (encode, source) = derived.map_err(|error| self.fatal.raise(error))?;
            return self.store(meta, encode, source).await;
        }
        self.restore(meta.clone(), snapshot.clone())
            .await
            .map_err(|error| self.fatal.raise(error))?;
        self.store(meta, Box::new(move |sink| sink.write_all(&snapshot)), Source::Leader(digest))
            .await
    }

    /// Offers the live state machine, or the history that leads to it, as the snapshot to send to a
    /// follower. It is newer than the stored snapshot, and needs no disk.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let meta = self.meta();
        Ok(meta.last_log_id.map(|_| Snapshot { meta, snapshot: SnapshotData::Live }))
    }
}

/// Stores a snapshot that was taken between two commands, while later ones are applied.
pub(crate) struct Builder {
    applier: Applier,
    taken: Mutex<Option<Taken>>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Taken { meta, data, check, history } =
            lock(&self.taken).take().expect("Raft uses a builder once");
        self.applier.store(&meta, data, Source::Own(check, history)).await?;
        Ok(Snapshot { meta, snapshot: SnapshotData::Live })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use openraft::storage::{IOFlushed, RaftLogStorage};
    use prometheus_client::metrics::histogram::Histogram;
    use protocol::{AnchorId, encode};
    use tokio::time::sleep;

    use super::*;
    use crate::raft::{Ballot, Command};
    use crate::storage::{Log, Recovered, recover};
    use crate::{Disk, Machine, MemoryDisk};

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

    async fn commit(log: &mut Log, applier: &Applier) {
        let log_id = LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, applier.count());
        let entry = Entry { log_id, payload: EntryPayload::Normal(Command::new(encode(&1_u64))) };
        log.append([entry.clone()], IOFlushed::noop()).await.unwrap();
        applier.apply_one(entry).unwrap();
    }

    /// A replica that has applied a command since its stored snapshot, which is damaged.
    async fn with_a_damaged_snapshot(disk: &MemoryDisk) -> (Log, Applier) {
        let Recovered { mut log, writer, snapshots, .. } =
            recover(Arc::new(disk.clone()), None).await.unwrap();
        tokio::spawn(writer.run(false, Histogram::new([1.0])));
        let inline = IoMode::Inline(Duration::ZERO);
        let mut applier = Applier::new(
            Box::new(Sum(0)),
            History::new(1_000, Duration::ZERO),
            snapshots,
            inline,
            FatalError::default(),
        );
        commit(&mut log, &applier).await;
        applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
        disk.open("snapshot-1").unwrap().write(0, b"?").unwrap();
        commit(&mut log, &applier).await;
        (log, applier)
    }

    #[tokio::test(start_paused = true)]
    async fn a_sound_state_is_still_confirmed_after_a_check_has_overtaken_a_slow_snapshot() {
        let disk = MemoryDisk::new();
        let (mut log, mut applier) = with_a_damaged_snapshot(&disk).await;
        disk.set_delay(Duration::from_secs(15));
        let mut builder = applier.get_snapshot_builder().await;
        let storing = tokio::spawn(async move { builder.build_snapshot().await.map(drop) });
        sleep(Duration::from_secs(1)).await;
        disk.set_delay(Duration::ZERO);
        commit(&mut log, &applier).await;
        assert!(applier.check_against_disk().await.unwrap() == Provenance::Replayed);
        storing.await.unwrap().unwrap();
        let found = applier.check_against_disk().await.unwrap();
        assert!(found == Provenance::Replayed, "no follower can copy this state");
    }

    #[tokio::test(start_paused = true)]
    async fn a_history_that_was_received_is_passed_on_with_the_later_commands() {
        let (mut log, applier) = with_a_damaged_snapshot(&MemoryDisk::new()).await;
        let sent = [encode(&40_u64), encode(&vec![Command::new(encode(&2_u64))])];
        drop(applier.derive(applier.meta(), sent.concat().into(), sent[0].len()).await.unwrap());
        commit(&mut log, &applier).await;
        let (meta, Outgoing::Derivation(history)) = applier.snapshot(false) else {
            panic!("the next follower would copy the state");
        };
        let (mut start, mut commands, mut next) = (Vec::new(), Vec::new(), Sum(0));
        (history.start.encode)(&mut start).unwrap();
        assert_eq!(blake3::hash(&start), history.start.digest);
        history.write_commands(&mut commands).unwrap();
        derive(&mut next, start.into(), &commands, meta.last_log_id.unwrap()).unwrap();
        assert_eq!(next.0, 43);
        assert!(applier.take().history.is_none(), "its text may have been erased long ago");
    }

    /// Bug 463. The caller's task also writes the log, and watches the replica's health.
    #[tokio::test(start_paused = true)]
    async fn asking_what_is_agreed_does_not_wait_for_a_snapshot_to_be_restored() {
        let (_log, applier) = with_a_damaged_snapshot(&MemoryDisk::new()).await;
        let (asker, (answer, answered)) = (applier.clone(), std::sync::mpsc::channel());
        let _restoring = lock(&applier.applied);
        std::thread::spawn(move || answer.send(asker.agreed_index()));
        assert_eq!(answered.recv_timeout(Duration::from_secs(60)), Ok(None));
    }

    /// Bug 373.
    #[tokio::test(start_paused = true)]
    async fn so_is_one_whose_check_came_between_the_taking_of_a_snapshot_and_its_storing() {
        let (mut log, mut applier) = with_a_damaged_snapshot(&MemoryDisk::new()).await;
        let mut builder = applier.get_snapshot_builder().await;
        commit(&mut log, &applier).await;
        assert!(applier.check_against_disk().await.unwrap() == Provenance::Replayed);
        builder.build_snapshot().await.unwrap();
        let found = applier.check_against_disk().await.unwrap();
        assert!(found == Provenance::Replayed, "no follower can copy this state");
    }

    /// Bug 373. Five steps, each of which is a command, a check, or the next half of a snapshot.
    #[tokio::test(start_paused = true)]
    async fn checks_and_snapshots_in_any_order_confirm_a_sound_state_and_find_a_damaged_one() {
        for order in 0..3_u32.pow(5) {
            let (mut log, mut applier) = with_a_damaged_snapshot(&MemoryDisk::new()).await;
            let mut taken = None;
            for step in (0..5).map(|place| order / 3_u32.pow(place) % 3) {
                match step {
                    0 => commit(&mut log, &applier).await,
                    1 => {
                        let found = applier.check_against_disk().await.unwrap();
                        assert!(found == Provenance::Replayed, "order {order}");
                    }
                    _ => match taken.take() {
                        None => taken = Some(applier.get_snapshot_builder().await),
                        Some(mut builder) => drop(builder.build_snapshot().await.unwrap()),
                    },
                }
            }
            let found = applier.check_against_disk().await.unwrap();
            assert!(found == Provenance::Replayed, "order {order}");
            lock(&applier.applied).machine.apply(&encode(&1_u64)).unwrap();
            let found = applier.check_against_disk().await;
            assert!(matches!(found, Err(Error::Damaged { .. })), "order {order}");
        }
    }
}
