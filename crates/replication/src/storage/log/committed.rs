//! How much of the log is known to be committed, so that the next start can apply that much unasked.

use openraft::LogIdOptionExt;

use super::Log;
use crate::lock;
use crate::raft::{Entry, LogId};

/// The header is rewritten for only one in this many entries. The rest take a few milliseconds to apply.
const NOTE_EVERY: u64 = 256;

impl Log {
    /// This causes no commit of its own, but is written with the next one.
    pub(crate) fn note_committed(&self, entry: LogId) {
        if entry.index.is_multiple_of(NOTE_EVERY) {
            let mut memory = lock(&self.0.memory);
            (memory.header.committed, memory.unwritten.header) = (Some(entry), true);
        }
    }

    /// The entries that follow the snapshot: those that are known to be committed, and the rest.
    pub(crate) fn split_at_committed(&self) -> (Vec<Entry>, Vec<Entry>) {
        let memory = lock(&self.0.memory);
        let mut entries = Vec::from_iter(
            memory.between(memory.header.snapshot_end().next_index(), u64::MAX).cloned(),
        );
        let last = entries.iter().position(|entry| Some(entry.log_id) == memory.header.committed);
        let rest = entries.split_off(last.map_or(0, |last| last + 1));
        (entries, rest)
    }
}
