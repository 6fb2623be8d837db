//! The count that keeps restarts from putting off a compaction for ever: see `crate::compaction`.
//!
//! It causes no commit of its own, but is written with the next one.

use std::time::Duration;

use super::Log;
use crate::lock;

impl Log {
    /// Returns the new total.
    pub(crate) fn add_compaction_wait(&self, time: Duration) -> Duration {
        let mut memory = lock(&self.0.memory);
        memory.unwritten.header = true;
        let total = &mut memory.header.compaction_awaited_for;
        *total = total.saturating_add(time);
        *total
    }

    pub(crate) fn clear_compaction_wait(&self) {
        let mut memory = lock(&self.0.memory);
        memory.unwritten.header |= !memory.header.compaction_awaited_for.is_zero();
        memory.header.compaction_awaited_for = Duration::ZERO;
    }
}
