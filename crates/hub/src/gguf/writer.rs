//! Writes a GGUF file from beginning to end, without holding its tensors in memory.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use gguf::{ALIGNMENT, Entry};
use gguf_rs_lib::format::Metadata;

use crate::Error;
use crate::progress::Progress;

/// The file is synced this often. A ledger may share the disk, and its own syncs would otherwise wait
/// for gigabytes.
const SYNC_BYTES: usize = 8 << 20;

/// A file that is being written.
pub struct Writer<'a> {
    path: &'a Path,
    file: File,
    written: usize,
    progress: Progress,
}

impl<'a> Writer<'a> {
    /// Writes the header. The tensors must follow, in the order of their `entries`.
    pub fn create(
        path: &'a Path,
        task: &str,
        metadata: &Metadata,
        entries: &[Entry],
    ) -> Result<Self, Error> {
        let header = gguf::header(metadata, entries).map_err(super::too_large)?;
        let offset: usize = entries.iter().map(|it| it.bytes.next_multiple_of(ALIGNMENT)).sum();
        let progress = Progress::start(task.into(), (header.len() + offset) as u64);
        let file = File::create(path).map_err(Error::at(path))?;
        let mut this = Self { path, file, written: 0, progress };
        this.put(&header)?;
        this.align()?;
        Ok(this)
    }

    /// Appends some of a tensor's bytes.
    pub fn put(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.file.write_all(bytes).map_err(Error::at(self.path))?;
        if self.written % SYNC_BYTES + bytes.len() >= SYNC_BYTES {
            self.file.sync_data().map_err(Error::at(self.path))?;
        }
        self.written += bytes.len();
        self.progress.reach(self.written as u64);
        Ok(())
    }

    /// Call this after each tensor.
    pub fn align(&mut self) -> Result<(), Error> {
        self.put(&[0; ALIGNMENT][..self.written.next_multiple_of(ALIGNMENT) - self.written])
    }
}
