//! Writes a GGUF file from beginning to end, without holding its tensors in memory.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use gguf_rs_lib::format::{GGUFTensorType, Metadata};

use crate::Error;
use crate::progress::Progress;

/// GGUF's default, which holds unless the key `general.alignment` gives another.
const ALIGNMENT: usize = 32;
/// The file is synced this often. A ledger may share the disk, and its own syncs would otherwise wait
/// for gigabytes.
const SYNC_BYTES: usize = 8 << 20;

/// What a file's header says of one tensor.
pub(super) struct Entry<'a> {
    pub(super) name: &'a str,
    pub(super) shape: Vec<usize>,
    pub(super) kind: GGUFTensorType,
    pub(super) bytes: usize,
}

pub(super) struct Writer<'a> {
    path: &'a Path,
    file: File,
    written: usize,
    progress: Progress,
}

impl<'a> Writer<'a> {
    /// Writes the header. The tensors must follow, in the order of their `entries`.
    pub(super) fn create(
        path: &'a Path,
        task: &str,
        metadata: &Metadata,
        entries: &[Entry],
    ) -> Result<Self, Error> {
        let long = |number: usize| (number as u64).to_le_bytes();
        let mut header =
            [&b"GGUF"[..], &3u32.to_le_bytes(), &long(entries.len()), &long(metadata.len())]
                .concat();
        metadata.write_to(&mut header).map_err(super::too_large)?;
        let mut offset = 0;
        for Entry { name, shape, kind, bytes } in entries {
            header.extend(long(name.len()).into_iter().chain(name.bytes()));
            header.extend((shape.len() as u32).to_le_bytes());
            header.extend(shape.iter().copied().flat_map(long));
            header.extend((*kind as u32).to_le_bytes().into_iter().chain(long(offset)));
            offset += bytes.next_multiple_of(ALIGNMENT);
        }
        let progress = Progress::start(task.into(), (header.len() + offset) as u64);
        let file = File::create(path).map_err(Error::at(path))?;
        let mut this = Self { path, file, written: 0, progress };
        this.put(&header)?;
        this.align()?;
        Ok(this)
    }

    pub(super) fn put(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.file.write_all(bytes).map_err(Error::at(self.path))?;
        if self.written % SYNC_BYTES + bytes.len() >= SYNC_BYTES {
            self.file.sync_data().map_err(Error::at(self.path))?;
        }
        self.written += bytes.len();
        self.progress.reach(self.written as u64);
        Ok(())
    }

    /// Call this after each tensor.
    pub(super) fn align(&mut self) -> Result<(), Error> {
        self.put(&[0; ALIGNMENT][..self.written.next_multiple_of(ALIGNMENT) - self.written])
    }
}
