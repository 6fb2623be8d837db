//! The entries that another replica lacks.

use openraft::{EntryPayload, LogIdOptionExt};

use super::{Log, Memory};
use crate::lock;
use crate::raft::{Ballot, Entry, LogId};

/// The size of one message of entries. The last entry may take it past this size.
const MESSAGE_BYTES: usize = 256 << 10;

fn command_bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(command) = &entry.payload { command.bytes.len() } else { 0 }
}

impl Memory {
    pub(super) fn message(&self, start: u64, end: u64) -> Vec<Entry> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let room = bytes < MESSAGE_BYTES;
            bytes += command_bytes(entry);
            room
        };
        self.between(start, end).take_while(fits).cloned().collect()
    }

    /// The id of the entry before `index`, or of the last that has been purged if that is later.
    fn id_before(&self, index: u64) -> Option<LogId> {
        let held = self.between(index.saturating_sub(1), index).next();
        held.map(|entry| entry.log_id).or(self.purged)
    }
}

impl Log {
    /// The memory that the entries from `start` up to `end` take.
    pub(crate) fn bytes_between(&self, start: u64, end: u64) -> usize {
        lock(&self.0.memory)
            .between(start, end)
            .map(|it| size_of::<Entry>() + command_bytes(it))
            .sum()
    }

    /// The next entries for a log that ends with `last` and matches this one before the index `from`, and the id
    /// of the entry before them. They begin later if this log has been compacted. `None` unless this log is
    /// ahead of that one, and all of it is older than `ballot`.
    pub(crate) fn continuation_of(
        &self,
        last: Option<LogId>,
        from: u64,
        ballot: Ballot,
    ) -> Option<(Option<LogId>, Vec<Entry>)> {
        let memory = lock(&self.0.memory);
        memory
            .last()
            .filter(|own| Some(*own) > last && own.index >= from && own.leader_id < ballot)?;
        let start =
            if memory.id_before(last.next_index()) == last { last.next_index() } else { from };
        Some((memory.id_before(start), memory.message(start, u64::MAX)))
    }
}
