//! A snapshot's file on disk. The log's file holds its digest.

use std::io::{self, Write};

use openraft::LogIdOptionExt;
use redb::StorageBackend;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::secure::secure;
use super::unread::Unread;
use crate::machine::Digest;
use crate::raft::SnapshotMeta;

pub(super) const PREFIX: &str = "snapshot-";

/// A snapshot is synced in pieces of this size. One sync of the whole file would delay the log's
/// own syncs for as long as it took.
const SYNC_EVERY_BYTES: u64 = 2 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SnapshotFile {
    pub(super) meta: SnapshotMeta,
    length: u64,
    pub(super) digest: Digest,
}

impl SnapshotFile {
    pub(super) fn name(&self) -> String {
        name(&self.meta)
    }

    pub(super) fn write(
        disk: &dyn Disk,
        meta: SnapshotMeta,
        encode: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<Self> {
        let file = disk.open(&name(&meta))?;
        let mut sink = Sink { file, hasher: blake3::Hasher::new(), synced: 0, error: None };
        encode(&mut sink).map_err(|error| sink.error.take().unwrap_or(error))?;
        sink.file.sync_data()?;
        Ok(Self { meta, length: sink.hasher.count(), digest: sink.hasher.finalize().into() })
    }

    /// What [`Self::write`] would return for `data`.
    pub(super) fn of(meta: SnapshotMeta, data: &[u8]) -> Self {
        Self { meta, length: data.len() as u64, digest: blake3::hash(data).into() }
    }

    pub(super) fn read(&self, disk: &dyn Disk) -> Result<Vec<u8>, Unread> {
        let file = disk.open(&self.name())?;
        secure(disk, &self.name())?;
        let mut data = vec![0; self.length as usize];
        file.read(0, &mut data).map_err(io::Error::from)?;
        if blake3::hash(&data) != self.digest {
            return Err(Unread::Corrupt(format!("{} has the wrong digest", self.name())));
        }
        Ok(data)
    }
}

fn name(meta: &SnapshotMeta) -> String {
    format!("{PREFIX}{}", meta.last_log_id.next_index())
}

struct Sink {
    file: Box<dyn StorageBackend>,
    hasher: blake3::Hasher,
    synced: u64,
    /// The first I/O error. It is kept here because the encoder replaces it with an error that does
    /// not give the cause.
    error: Option<io::Error>,
}

impl Sink {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let start = self.hasher.count();
        let end = start + bytes.len() as u64;
        self.file.set_len(end)?;
        self.file.write(start, bytes)?;
        self.hasher.update(bytes);
        if end - self.synced >= SYNC_EVERY_BYTES {
            self.file.sync_data()?;
            self.synced = end;
        }
        Ok(())
    }
}

impl Write for Sink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(SYNC_EVERY_BYTES as usize)];
        self.append(bytes).map_err(|error| self.error.insert(error).kind())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
