//! Computing a state a second time, from the stored snapshot and the commands that follow it.
//!
//! A fault in memory does not strike twice in the same way. So a replica can find out by itself
//! whether its state has gone bad, with no other replica to compare it with.
//!
//! A state that is decoded from the disk would double the replica's memory. So a replay begins at
//! the last state that was checked, which shares all that has not changed since with the live one.
//! Shared memory may have gone bad in both, so its digest must still be the same, or the replay
//! begins at the stored snapshot after all.

use std::sync::{Arc, Mutex};

use super::Provenance;
use super::disk::Disk;
use super::log::{Commands, Log};
use super::snapshot_file::SnapshotFile;
use crate::machine::{ErasedMachine, ErasedState, digest_of};
use crate::raft::{LogId, SnapshotMeta};
use crate::rpc::messages::Digest;
use crate::{Error, lock};

/// The last state that was checked for a snapshot, or restored from one. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Baseline(Arc<Mutex<Option<Kept>>>);

struct Kept {
    end: Option<LogId>,
    /// `None` if it is that of the stored snapshot.
    digest: Option<Digest>,
    state: ErasedState,
}

impl Baseline {
    /// Frees the state, which may take a while.
    pub(crate) fn clear(&self) {
        drop(self.take());
    }

    /// Keeps a state that has just been restored from the snapshot which is, or will be, stored.
    pub(crate) fn set_restored(&self, meta: &SnapshotMeta, state: ErasedState) {
        self.advance(Kept { end: meta.last_log_id, digest: None, state });
    }

    /// A baseline at the same state, which a replay can use up or advance without changing this one.
    pub(super) fn copy(&self, machine: &dyn ErasedMachine) -> Self {
        let (mut kept, mut twin, copy) = (lock(&self.0), machine.twin(), Self::default());
        if let Some(Kept { end, digest, state }) = kept.take() {
            twin.set_state(state);
            *kept = Some(Kept { end, digest, state: twin.state() });
            copy.advance(Kept { end, digest, state: twin.state() });
        }
        copy
    }

    fn take(&self) -> Option<Kept> {
        lock(&self.0).take()
    }

    fn advance(&self, next: Kept) {
        let mut kept = lock(&self.0);
        if kept.as_ref().is_none_or(|kept| kept.end <= next.end) {
            *kept = Some(next);
        }
    }
}

/// A machine to replay into, and the state that it should reach.
pub(crate) struct Check {
    pub(crate) twin: Box<dyn ErasedMachine>,
    pub(crate) state: ErasedState,
}

/// All that is needed to compute the state at one entry again.
pub(super) struct Replay {
    check: Check,
    baseline: Baseline,
    snapshot: Option<SnapshotFile>,
    commands: Commands,
    last: LogId,
}

impl Replay {
    /// `None` if the log does not lead to `end`, as while a leader's snapshot is being installed.
    pub(super) fn new(
        log: &Log,
        baseline: &Baseline,
        end: &SnapshotMeta,
        check: Check,
    ) -> Option<Self> {
        let last = end.last_log_id?;
        let (snapshot, commands) = log.leading_to(last)?;
        Some(Self { check, baseline: baseline.clone(), snapshot, commands, last })
    }

    /// Fails if the replay gives a state with another digest. A stored snapshot that cannot be read
    /// says nothing against the state in memory, which is then the only one that this replica has.
    pub(super) fn check(mut self, disk: &dyn Disk, in_memory: Digest) -> Result<Provenance, Error> {
        let index = self.last.index;
        // This also finds a command that went bad just after it was verified for its first use.
        self.commands.iter().try_for_each(|(id, command)| command.verified(*id).map(drop))?;
        let Some(replayed) = self.digest(disk) else {
            tracing::warn!(index, "the ledger could not be checked against the disk");
            return Ok(Provenance::Unchecked);
        };
        if replayed != in_memory {
            return Err(Error::Damaged { index });
        }
        let (end, digest) = (Some(self.last), Some(in_memory));
        self.baseline.advance(Kept { end, digest, state: self.check.state });
        Ok(Provenance::Replayed)
    }

    fn digest(&mut self, disk: &dyn Disk) -> Option<Digest> {
        let start = self.begin_at_baseline().or_else(|| self.begin_at_snapshot(disk))?;
        for (_, command) in self.commands.iter().filter(|(id, _)| Some(*id) > start) {
            self.check.twin.apply(&command.bytes).ok()?;
        }
        digest_of(self.check.twin.snapshot()).ok()
    }

    /// Returns the entry that the twin has reached, if the baseline is of use and still sound.
    fn begin_at_baseline(&mut self) -> Option<Option<LogId>> {
        let stored = self.snapshot.as_ref();
        let replayed = stored.and_then(|it| it.meta.last_log_id)..=Some(self.last);
        let kept = lock(&self.baseline.0).take_if(|kept| kept.end <= *replayed.end())?;
        let expected = kept.digest.or(stored.map(|it| it.digest))?;
        let mut twin = self.check.twin.twin();
        twin.set_state(kept.state);
        if !replayed.contains(&kept.end) || digest_of(twin.snapshot()).ok()? != expected {
            return None;
        }
        self.check.twin.set_state(twin.state());
        Some(kept.end)
    }

    fn begin_at_snapshot(&mut self, disk: &dyn Disk) -> Option<Option<LogId>> {
        let Some(snapshot) = &self.snapshot else { return Some(None) };
        self.check.twin.restore(&snapshot.read(disk).ok()?).ok()?;
        Some(snapshot.meta.last_log_id)
    }
}
