//! The stand-in's KV blocks.
//!
//! A real transformer attends to every block, so a stale, misplaced or damaged block silently
//! changes its text. The stand-in's logits need only the latest entry. So that such bugs still
//! show, it checks all the other entries instead.

use model::{BlockId, NotABlock, noise};

use crate::weights::Entry;

pub(crate) const BLOCK_TOKENS: usize = 16;

/// The tokens in a block of a stand-in for a recurrent model.
pub(crate) const RECURRENT_BLOCK_TOKENS: usize = 320;

/// The size of an exported block: the digest that precedes it, its entries, and a hash of both.
pub(crate) const fn exported_bytes(tokens: usize) -> usize {
    8 + tokens * Entry::BYTES + 8
}

pub(crate) struct Blocks {
    blocks: Vec<Block>,
    /// The tokens in each.
    pub(crate) tokens: usize,
    /// Whether it may be rewound by more than one token, as no recurrent model can.
    pub(crate) can_rewind: bool,
}

#[derive(Default)]
struct Block {
    /// The digest of the entry before its first.
    follows: u64,
    entries: Vec<Entry>,
    /// It was imported from bytes that no model exported.
    damaged: bool,
}

impl Blocks {
    pub(crate) fn new(tokens: usize) -> Self {
        Self { blocks: Vec::new(), tokens, can_rewind: true }
    }

    /// Whether it still has the state after a block's first `tokens`.
    fn is_in_reach(&self, block: &Block, tokens: usize) -> bool {
        self.can_rewind || block.entries.len() <= tokens + 1
    }

    /// The last of the first `cached` entries in `table`, once all of them have been checked.
    pub(crate) fn attend(&self, table: &[BlockId], cached: usize, start: Entry) -> Entry {
        let starts = (0..cached).step_by(self.tokens);
        starts.zip(table).fold(start, |before, (position, &id)| {
            let wanted = self.tokens.min(cached - position);
            let block =
                self.blocks.get(id.0 as usize).filter(|block| block.entries.len() >= wanted);
            let block = block.unwrap_or_else(|| panic!("{id:?} lacks the {wanted} tokens cached"));
            assert!(block.follows == before.digest, "{id:?} was computed after another prefix");
            assert!(!block.damaged, "{id:?} was imported from damaged bytes");
            assert!(self.is_in_reach(block, wanted), "{id:?} is rewound");
            block.entries[wanted - 1]
        })
    }

    /// Puts `entry`, which comes after `before`, at `position`, and drops the rest of that block.
    pub(crate) fn write(
        &mut self,
        table: &[BlockId],
        position: usize,
        before: Entry,
        entry: Entry,
    ) {
        let offset = position % self.tokens;
        let block = self.get(table[position / self.tokens]);
        block.entries.truncate(offset);
        if block.entries.is_empty() {
            (block.follows, block.damaged) = (before.digest, false);
        }
        block.entries.push(entry);
    }

    pub(crate) fn free(&mut self, id: BlockId) {
        *self.get(id) = Block::default();
    }

    pub(crate) fn export(&self, id: BlockId, tokens: usize) -> Vec<u8> {
        let block = self.blocks.get(id.0 as usize).filter(|block| block.entries.len() >= tokens);
        let block = block.unwrap_or_else(|| panic!("{id:?} is exported before it is full"));
        assert!(self.is_in_reach(block, tokens), "{id:?} is rewound");
        let mut bytes = block.follows.to_le_bytes().to_vec();
        block.entries[..tokens].iter().for_each(|entry| entry.encode(&mut bytes));
        bytes.extend(hash(&bytes));
        bytes
    }

    /// Imports a block. Damaged bytes are accepted without an error, as a real model would accept
    /// them.
    pub(crate) fn import(
        &mut self,
        id: BlockId,
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        let bytes = (bytes.len() == exported_bytes(tokens)).then_some(bytes).ok_or(NotABlock)?;
        let (contents, their_hash) = bytes.split_last_chunk().ok_or(NotABlock)?;
        let (follows, entries) = contents.split_first_chunk().ok_or(NotABlock)?;
        *self.get(id) = Block {
            follows: u64::from_le_bytes(*follows),
            entries: entries.as_chunks().0.iter().map(Entry::decode).collect(),
            damaged: hash(contents) != *their_hash,
        };
        Ok(())
    }

    fn get(&mut self, id: BlockId) -> &mut Block {
        let index = id.0 as usize;
        if index >= self.blocks.len() {
            self.blocks.resize_with(index + 1, Block::default);
        }
        &mut self.blocks[index]
    }
}

fn hash(bytes: &[u8]) -> [u8; 8] {
    let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    words.fold(0, noise::hash).to_le_bytes()
}
