//! Computing a state a second time, from the stored snapshot and the commands that follow it.
//!
//! A fault in memory does not strike twice in the same way. So a replica can find out by itself
//! whether its state has gone bad, with no other replica to compare it with.

use bytes::Bytes;

use super::disk::Disk;
use super::log::Log;
use super::snapshot_file::SnapshotFile;
use crate::Error;
use crate::machine::{ErasedMachine, digest_of};
use crate::raft::SnapshotMeta;
use crate::rpc::messages::Digest;

/// All that is needed to compute the state at one entry again.
pub(super) struct Replay {
    twin: Box<dyn ErasedMachine>,
    snapshot: Option<SnapshotFile>,
    commands: Vec<Bytes>,
    index: u64,
}

impl Replay {
    /// `None` if the log does not lead to `end`, as while a leader's snapshot is being installed.
    pub(super) fn new(log: &Log, end: &SnapshotMeta, twin: Box<dyn ErasedMachine>) -> Option<Self> {
        let last = end.last_log_id?;
        let (snapshot, commands) = log.leading_to(last)?;
        Some(Self { twin, snapshot, commands, index: last.index })
    }

    /// Fails if the replay gives a state with another digest. A stored snapshot that cannot be read
    /// says nothing against the state in memory, which is then the only one that this replica has.
    pub(super) fn check(self, disk: &dyn Disk, in_memory: Digest) -> Result<(), Error> {
        let index = self.index;
        match self.digest(disk) {
            Some(replayed) if replayed != in_memory => return Err(Error::Damaged { index }),
            Some(_) => {}
            None => tracing::warn!(index, "the ledger could not be checked against the disk"),
        }
        Ok(())
    }

    fn digest(mut self, disk: &dyn Disk) -> Option<Digest> {
        if let Some(snapshot) = &self.snapshot {
            self.twin.restore(&snapshot.read(disk).ok()?).ok()?;
        }
        for command in &self.commands {
            self.twin.apply(command).ok()?;
        }
        digest_of(self.twin.snapshot()).ok()
    }
}
