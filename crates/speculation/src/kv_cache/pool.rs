//! The block allocator, its reference counts, and the prefix cache's index.
//! [`KvCache`](super::KvCache) decides what to evict.

use std::collections::HashMap;

use model::BlockId;
use protocol::BlockDigest;
use protocol::integrity::{Checked, CheckedVec, verify};
use serde::Serialize;

use super::TableId;

/// Whether a block's contents have been computed, so that other streams can use it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub(super) enum State {
    #[default]
    Unclaimed,
    /// This table's stream will compute it, and any other that shares it waits.
    Claimed(TableId),
    /// It is full, and will not be written again.
    Computed,
}

#[derive(Default)]
struct Block {
    holders: Checked<Holders>,
    digest: Option<BlockDigest>,
    state: Checked<State>,
}

/// How many tables hold a block.
#[derive(Default, PartialEq, Serialize)]
struct Holders {
    running: u32,
    retained: u32,
}

pub(super) struct BlockPool {
    capacity: usize,
    blocks: Vec<Block>,
    by_digest: HashMap<BlockDigest, BlockId>,
    free: Vec<BlockId>,
    /// Freed blocks that the model has yet to erase.
    freed: CheckedVec<BlockId>,
    /// How many blocks running streams hold. All others are free or can be evicted.
    in_use: usize,
}

impl BlockPool {
    pub(super) fn new(capacity: usize) -> Self {
        let (blocks, by_digest, free, freed) = Default::default();
        Self { capacity, blocks, by_digest, free, freed, in_use: 0 }
    }

    pub(super) fn capacity(&self) -> usize {
        self.capacity
    }

    pub(super) fn in_use(&self) -> usize {
        self.in_use
    }

    /// Whether a stream can have these blocks and `fresh` more, if everything retained is evicted.
    pub(super) fn has_room(&self, shared: &[BlockId], fresh: usize) -> bool {
        let idle = shared.iter().filter(|id| self.blocks[id.0 as usize].holders.running == 0);
        self.in_use + idle.count() + fresh <= self.capacity
    }

    /// An empty block for a running stream, unless all are held.
    pub(super) fn allocate(&mut self) -> Option<BlockId> {
        if self.free.is_empty() && self.blocks.len() < self.capacity {
            self.free.push(BlockId(self.blocks.len() as u32));
            self.blocks.push(Block::default());
        }
        let id = self.free.pop()?;
        verify(*self.block(id).holders == Holders::default());
        self.acquire(id);
        Some(id)
    }

    /// The block must confirm its name, so that an index that has gone bad shares no other text.
    pub(super) fn find(&self, digest: &BlockDigest) -> Option<BlockId> {
        let id = *self.by_digest.get(digest)?;
        verify(self.blocks.get(id.0 as usize).is_some_and(|it| it.digest == Some(*digest)));
        Some(id)
    }

    pub(super) fn name(&mut self, id: BlockId, digest: BlockDigest) {
        self.block(id).digest = Some(digest);
        let earlier = self.by_digest.insert(digest, id);
        assert!(earlier.is_none(), "two blocks have the same digest");
    }

    pub(super) fn state(&self, id: BlockId) -> State {
        *self.blocks[id.0 as usize].state.verified()
    }

    pub(super) fn set_state(&mut self, id: BlockId, state: State) {
        self.block(id).state = Checked::new(state);
    }

    pub(super) fn acquire(&mut self, id: BlockId) {
        self.in_use += usize::from(self.block(id).holders.running == 0);
        self.block(id).holders.edit(|it| it.running += 1);
    }

    pub(super) fn release(&mut self, id: BlockId) {
        self.block(id).holders.edit(|it| it.running -= 1);
        self.in_use -= usize::from(self.block(id).holders.running == 0);
        self.free_if_unheld(id);
    }

    pub(super) fn retain(&mut self, id: BlockId) {
        self.block(id).holders.edit(|it| it.retained += 1);
    }

    pub(super) fn drop_retained(&mut self, id: BlockId) {
        self.block(id).holders.edit(|it| it.retained -= 1);
        self.free_if_unheld(id);
    }

    fn free_if_unheld(&mut self, id: BlockId) {
        let block = self.block(id);
        if *block.holders == Holders::default() {
            if let Some(digest) = std::mem::take(block).digest {
                self.by_digest.remove(&digest);
            }
            self.free.push(id);
            self.freed.extend([id]);
        }
    }

    pub(super) fn take_freed(&mut self) -> Vec<BlockId> {
        std::mem::take(&mut self.freed).all_verified().to_vec()
    }

    /// Has every name lead to a neighbouring block, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage_index(&mut self) {
        self.by_digest.values_mut().for_each(|id| id.0 ^= 1);
    }

    fn block(&mut self, id: BlockId) -> &mut Block {
        &mut self.blocks[id.0 as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::stops;

    #[test]
    fn no_block_is_shared_freed_or_given_out_again_by_a_record_that_has_gone_bad() {
        const HELD: BlockId = BlockId(0);
        let cases: [[fn(&mut BlockPool); 2]; 4] = [
            [|it| *it.blocks[0].state.damage() = State::Computed, |it| _ = it.state(HELD)],
            [|it| it.blocks[0].holders.damage().running = 1, |it| it.release(HELD)],
            [|it| it.free[0] = HELD, |it| _ = it.allocate()],
            [|it| it.freed.damage()[0] = HELD, |it| _ = it.take_freed()],
        ];
        for (case, [damage, action]) in cases.into_iter().enumerate() {
            let mut pool = BlockPool::new(2);
            let [held, freed] = [(); 2].map(|()| pool.allocate().unwrap());
            pool.acquire(held);
            pool.release(freed);
            damage(&mut pool);
            assert!(stops(|| action(&mut pool)), "{case}");
        }
    }
}
