//! The count that keeps restarts from putting off a compaction for ever: see `crate::compaction`.
//!
//! It causes no write of its own. The header is written with the commands, ten times a second at
//! most, and with each snapshot.

use std::time::Duration;

use super::Log;
use crate::lock;

impl Log {
    /// Returns the new total.
    pub(crate) fn add_compaction_wait(&self, time: Duration) -> Duration {
        let total = &mut lock(&self.0.memory).header.compaction_awaited_for;
        *total += time;
        *total
    }

    pub(crate) fn clear_compaction_wait(&self) {
        lock(&self.0.memory).header.compaction_awaited_for = Duration::ZERO;
    }

    /// Like [`Log::flush`], and makes the count durable too.
    pub(crate) async fn flush_header(&self) {
        self.change(|memory| memory.unwritten.header = true);
        self.flush().await;
    }
}
