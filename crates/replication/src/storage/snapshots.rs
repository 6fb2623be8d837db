//! Replacing the start of the log with a snapshot.

use std::io::{self, Write};
use std::sync::Arc;

use tokio::sync::Mutex;

use super::disk::{Disk, on_disk};
use super::log::Log;
use super::log_file::{self, LogFile};
use super::snapshot_file::{self, SnapshotFile};
use crate::Error;
use crate::machine::{Decoder, Digest, FrozenState};
use crate::raft::{SnapshotMeta, Written};

/// Stores snapshots, one at a time, while the log goes on being written.
#[derive(Clone)]
pub(crate) struct Snapshots {
    disk: Arc<dyn Disk>,
    log: Log,
    turn: Arc<Mutex<()>>,
}

impl Snapshots {
    pub(super) fn new(disk: Arc<dyn Disk>, log: Log) -> Self {
        Self { disk, log, turn: Arc::default() }
    }

    /// Whether the disk has this snapshot or a later one.
    pub(crate) fn covers(&self, meta: &SnapshotMeta) -> bool {
        meta.last_log_id <= self.log.snapshot_end()
    }

    /// Returns once the snapshot is durable, and nothing older is left on the disk. It replaces
    /// nothing unless what `encode` writes has the `confirmed` digest.
    pub(crate) async fn store(
        &self,
        meta: SnapshotMeta,
        confirmed: Digest,
        encode: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        self.replace(meta, confirmed, |disk, meta| SnapshotFile::write(disk, meta, encode)).await
    }

    /// The same for a snapshot that has been received into a `file`.
    pub(crate) async fn adopt(
        &self,
        meta: SnapshotMeta,
        confirmed: Digest,
        file: Written,
    ) -> Result<(), Error> {
        self.replace(meta, confirmed, |disk, meta| SnapshotFile::rename(disk, meta, file)).await
    }

    /// The state in a file that has been received. `None` if the file has gone bad since.
    pub(crate) async fn decode(
        &self,
        file: Written,
        decode: Decoder,
        version: u32,
    ) -> Result<Option<FrozenState>, Error> {
        on_disk(&self.disk, move |disk| file.decode(disk, decode, version)).await
    }

    async fn replace(
        &self,
        meta: SnapshotMeta,
        confirmed: Digest,
        put: impl FnOnce(&dyn Disk, SnapshotMeta) -> io::Result<SnapshotFile> + Send + 'static,
    ) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        if self.covers(&meta) {
            return Ok(());
        }
        let index = meta.last_log_id.map_or(0, |last| last.index);
        let (snapshot, fresh) = on_disk(&self.disk, move |disk| {
            let snapshot = put(disk, meta)?;
            if snapshot.digest != confirmed {
                return Err(Error::Damaged { index });
            }
            Ok((snapshot, LogFile::create(disk)?))
        })
        .await?;
        let old = self.log.move_to(fresh, snapshot.clone()).await?;
        // Freeing a large file's blocks is slow, so it is done here and not by the log's writer.
        on_disk(&self.disk, move |disk| {
            drop(old);
            Ok(remove_all_but(Some(&snapshot), disk)?)
        })
        .await
    }
}

/// Deletes every other snapshot, and any log that was never finished. Files that an operator has put
/// in the folder are left alone.
pub(super) fn remove_all_but(snapshot: Option<&SnapshotFile>, disk: &dyn Disk) -> io::Result<()> {
    let kept = snapshot.map(SnapshotFile::name);
    for name in disk.list()? {
        let ours = name == log_file::NEXT_NAME || name.starts_with(snapshot_file::PREFIX);
        if ours && Some(&name) != kept.as_ref() {
            disk.remove(&name)?;
        }
    }
    Ok(())
}
