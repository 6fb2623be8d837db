//! Reads a file whose keys have hyphens, as those of `gpt-oss` do.
//!
//! GGUF's specification forbids those, and `gguf_rs_lib` refuses them. So that library is shown an
//! underscore in the place of each, and a key is known by that spelling from then on.

use std::io::{Read, Result, Seek, SeekFrom};
use std::ops::Range;

use gguf_rs_lib::format::constants::{GGUF_MAX_METADATA_COUNT, GGUF_MAX_METADATA_SIZE};

use crate::header::{KEYS_START, read_entry};

/// A file, with underscores for the hyphens in its keys.
pub(crate) struct WithoutHyphens<R> {
    file: R,
    position: u64,
    /// Where the keys that have any are, in ascending order.
    keys: Vec<Range<u64>>,
}

impl<R: Read + Seek> WithoutHyphens<R> {
    /// The search ends at anything that is malformed, which the library will then report.
    pub(crate) fn new(mut file: R) -> Result<Self> {
        let mut start = [0; KEYS_START];
        let count = file.read_exact(&mut start).ok().and(start.last_chunk()).copied();
        let count = count.map_or(0, u64::from_le_bytes).min(GGUF_MAX_METADATA_COUNT);
        let (limit, mut keys) = (GGUF_MAX_METADATA_SIZE as u64, Vec::new());
        let mut rest = (&mut file).take(limit);
        for _ in 0..count {
            // A key follows its length.
            let first = (KEYS_START + size_of::<u64>()) as u64 + limit - rest.limit();
            let Some((key, _)) = read_entry(&mut rest) else { break };
            keys.extend(key.contains('-').then_some(first..first + key.len() as u64));
        }
        file.rewind()?;
        Ok(Self { file, position: 0, keys })
    }
}

impl<R: Read> Read for WithoutHyphens<R> {
    fn read(&mut self, bytes: &mut [u8]) -> Result<usize> {
        let length = self.file.read(bytes)?;
        let (start, end) = (self.position, self.position + length as u64);
        let later = &self.keys[self.keys.partition_point(|key| key.end <= start)..];
        for key in later.iter().take_while(|key| key.start < end) {
            let part = (key.start.max(start) - start) as usize..(key.end.min(end) - start) as usize;
            bytes[part].iter_mut().filter(|byte| **byte == b'-').for_each(|byte| *byte = b'_');
        }
        self.position = end;
        Ok(length)
    }
}

impl<R: Seek> Seek for WithoutHyphens<R> {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        self.position = self.file.seek(to)?;
        Ok(self.position)
    }
}
