//! When the blocks of streams that have left are given up: when a new stream needs room, when they
//! have been unused for a while, and when their stream is erased. A running stream is never evicted.

use std::time::{Duration, Instant};

use model::BlockId;
use protocol::StreamId;

use super::KvCache;

/// How long a table is retained, if nothing needs its blocks and its stream is not erased.
pub(super) const RETENTION: Duration = Duration::from_secs(300);

impl KvCache {
    /// Takes a free block, evicting one if need be. It evicts from the end of the least recently
    /// used table, since a prefix is likelier to be reused than what follows it.
    pub(super) fn allocate(&mut self) -> BlockId {
        loop {
            if let Some(block) = self.pool.allocate() {
                return block;
            }
            match self.retained.front_mut().expect("there is room").blocks.pop() {
                Some(block) => self.pool.drop_retained(block),
                None => _ = self.retained.pop_front(),
            }
        }
    }

    /// Drops the retained tables and the copies that have expired, or whose streams have been erased.
    pub fn erase(&mut self, is_erased: impl Fn(StreamId) -> bool, now: Instant) {
        self.retained.retain(|retained| {
            let is_gone = now > retained.since + RETENTION || is_erased(retained.stream);
            if is_gone {
                retained.blocks.iter().for_each(|&block| self.pool.drop_retained(block));
            }
            !is_gone
        });
        self.host.erase(is_erased, now);
    }
}
