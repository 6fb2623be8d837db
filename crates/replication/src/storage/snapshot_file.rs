//! A snapshot's file on disk. The log's file holds its digest.

use std::io::{self, Read, Write};

use openraft::LogIdOptionExt;
use redb::StorageBackend;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::secure::secure;
use super::unread::Unread;
use crate::Error;
use crate::machine::{Decoder, Digest, Encoded, FrozenState};
use crate::raft::{SnapshotMeta, Written};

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
        let mut sink = Sink::create(disk, name(&meta))?;
        encode(&mut sink).map_err(|error| sink.error.take().unwrap_or(error))?;
        let Written { length, digest, .. } = sink.finish()?;
        Ok(Self { meta, length, digest })
    }

    /// Gives a snapshot's name to a file that was written under another.
    pub(super) fn rename(disk: &dyn Disk, meta: SnapshotMeta, file: Written) -> io::Result<Self> {
        disk.rename(&file.name, &name(&meta))?;
        Ok(Self { meta, length: file.length, digest: file.digest })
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

impl Written {
    /// `None` if the file no longer has its digest.
    pub(super) fn decode(
        &self,
        disk: &dyn Disk,
        decode: Decoder,
        version: u32,
    ) -> Result<Option<FrozenState>, Error> {
        let (file, hasher) = (disk.open(&self.name)?, blake3::Hasher::new());
        let mut source = Source { file, length: self.length, hasher };
        let state = decode(Encoded::Streamed(&mut source, self.length as usize), version);
        // If decoding has stopped early, the rest shows whether the disk is to blame.
        io::copy(&mut source, &mut io::sink())?;
        Ok((source.hasher.finalize() == self.digest).then_some(state).transpose()?)
    }
}

/// Reads a file from its start, and digests what it has read.
struct Source {
    file: Box<dyn StorageBackend>,
    length: u64,
    hasher: blake3::Hasher,
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start = self.hasher.count();
        let length = buffer.len().min((self.length - start) as usize);
        self.file.read(start, &mut buffer[..length])?;
        self.hasher.update(&buffer[..length]);
        Ok(length)
    }
}

pub(super) struct Sink {
    name: String,
    file: Box<dyn StorageBackend>,
    hasher: blake3::Hasher,
    synced: u64,
    /// The first I/O error. It is kept here because the encoder replaces it with an error that does
    /// not give the cause.
    error: Option<io::Error>,
}

impl Sink {
    pub(super) fn create(disk: &dyn Disk, name: String) -> io::Result<Self> {
        let (file, hasher) = (disk.open(&name)?, blake3::Hasher::new());
        Ok(Self { name, file, hasher, synced: 0, error: None })
    }

    pub(super) fn finish(&mut self) -> io::Result<Written> {
        self.file.sync_data()?;
        let (length, digest) = (self.hasher.count(), self.hasher.finalize().into());
        Ok(Written { name: self.name.clone(), length, digest })
    }

    pub(super) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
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
