//! Which of llama.cpp's sequences holds which block. A block is a whole context here.
//!
//! Each sequence has a row of the cache to itself, which is what keeps its sums in one order. But
//! llama.cpp goes through all the weights once for every run of consecutive rows in a batch, so the
//! blocks of a pass are first gathered into the lowest rows. That takes a copy when a stream ends, and
//! none while the same streams go on.

use std::collections::BTreeMap;

use llama_cpp_2::context::session::SeqState;
use model::BlockId;

use crate::session::Session;

pub(crate) struct Rows {
    holders: Vec<Option<BlockId>>,
    /// Caches that were moved out to free a row.
    swapped_out: BTreeMap<BlockId, SeqState>,
}

impl Rows {
    pub(crate) fn new(count: usize) -> Self {
        Self { holders: vec![None; count], swapped_out: BTreeMap::new() }
    }

    /// Brings `blocks` into as many lowest rows, and says which each is in.
    pub(crate) fn gather(&mut self, blocks: &[BlockId], session: &mut Session) -> Vec<usize> {
        assert!(blocks.len() <= self.holders.len(), "a pass has more streams than there are rows");
        for row in 0..self.holders.len() {
            let is_misplaced = |block: &mut BlockId| blocks.contains(block) != (row < blocks.len());
            if let Some(block) = self.holders[row].take_if(is_misplaced) {
                self.swapped_out.insert(block, session.take(row));
            }
        }
        blocks
            .iter()
            .map(|&block| self.row(block).unwrap_or_else(|| self.place(block, session)))
            .collect()
    }

    pub(crate) fn release(&mut self, block: BlockId, session: &mut Session) {
        self.swapped_out.remove(&block);
        if let Some(row) = self.row(block) {
            self.holders[row] = None;
            session.truncate(row, 0);
        }
    }

    fn row(&self, block: BlockId) -> Option<usize> {
        self.holders.iter().position(|&holder| holder == Some(block))
    }

    fn place(&mut self, block: BlockId, session: &mut Session) -> usize {
        let row = self.holders.iter().position(Option::is_none).expect("a row was emptied");
        self.holders[row] = Some(block);
        if let Some(state) = self.swapped_out.remove(&block) {
            session.put(row, &state);
        }
        row
    }
}
