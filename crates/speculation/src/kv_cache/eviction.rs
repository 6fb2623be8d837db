//! When the blocks of streams that have left are given up: when a new stream needs room, when they
//! have been unused for a while, and when their stream is erased. A running stream is never evicted.

use std::time::{Duration, Instant};

use model::BlockId;
use protocol::StreamId;

use super::KvCache;

/// How long a table is retained, if nothing needs its blocks and its stream is not erased.
pub(super) const RETENTION: Duration = Duration::from_secs(300);
/// The most streams whose blocks are retained, and likewise copied to host memory. The size of the
/// cache does not limit them, since a stream whose blocks are all shared takes no room in it.
pub(super) const MAX_REMEMBERED_STREAMS: usize = 4096;
/// The most blocks that those streams may list together: 8,192 tokens each, in blocks of 16.
const MAX_REMEMBERED_BLOCKS: usize = 512 * MAX_REMEMBERED_STREAMS;

/// How many streams may be remembered, given how many blocks each lists, the most recently used first.
pub(super) fn remembered(lengths: impl Iterator<Item = usize>) -> usize {
    let mut blocks = 0;
    let fits = |length: &usize| {
        blocks += length;
        blocks <= MAX_REMEMBERED_BLOCKS
    };
    lengths.take(MAX_REMEMBERED_STREAMS).take_while(fits).count()
}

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

    /// The streams that [`Self::erase`] will ask about. Some may come twice.
    pub fn remembered_streams(&self) -> impl Iterator<Item = StreamId> {
        self.retained.iter().map(|retained| retained.stream).chain(self.host.streams())
    }

    /// Drops the retained tables and the copies that have expired, or whose streams have been erased.
    /// It also drops the least recently used, if there are too many.
    pub fn erase(&mut self, is_erased: impl Fn(StreamId) -> bool, now: Instant) {
        self.retained.retain(|retained| {
            let is_gone = now > retained.since + RETENTION || is_erased(retained.stream);
            if is_gone {
                retained.blocks.iter().for_each(|&block| self.pool.drop_retained(block));
            }
            !is_gone
        });
        let kept = remembered(self.retained.iter().rev().map(|retained| retained.blocks.len()));
        for retained in self.retained.drain(..self.retained.len() - kept) {
            retained.blocks.iter().for_each(|&block| self.pool.drop_retained(block));
        }
        self.host.erase(is_erased, now);
    }
}
