//! The stand-in's KV blocks.
//!
//! A real transformer attends to every block, so a stale, misplaced or damaged block silently
//! changes its text. The stand-in's logits need only the latest entry. So that such bugs still
//! show, it checks all the other entries instead.

use model::{BlockId, NotABlock, noise};

use crate::weights::Entry;

pub(crate) const BLOCK_TOKENS: usize = 16;

/// The size of an exported block: the digest that precedes it, its entries, and a hash of both.
pub(crate) const EXPORTED_BYTES: usize = 8 + BLOCK_TOKENS * Entry::BYTES + 8;

#[derive(Default)]
pub(crate) struct Blocks(Vec<Block>);

#[derive(Default)]
struct Block {
    /// The digest of the entry before its first.
    follows: u64,
    entries: Vec<Entry>,
    /// It was imported from bytes that no model exported.
    damaged: bool,
}

impl Blocks {
    /// The last of the first `cached` entries in `table`, once all of them have been checked.
    pub(crate) fn attend(&self, table: &[BlockId], cached: usize, start: Entry) -> Entry {
        let starts = (0..cached).step_by(BLOCK_TOKENS);
        starts.zip(table).fold(start, |before, (position, &id)| {
            let wanted = BLOCK_TOKENS.min(cached - position);
            let block = self.0.get(id.0 as usize).filter(|block| block.entries.len() >= wanted);
            let block = block.unwrap_or_else(|| panic!("{id:?} lacks the {wanted} tokens cached"));
            assert!(block.follows == before.digest, "{id:?} was computed after another prefix");
            assert!(!block.damaged, "{id:?} was imported from damaged bytes");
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
        let block = self.get(table[position / BLOCK_TOKENS]);
        block.entries.truncate(position % BLOCK_TOKENS);
        if block.entries.is_empty() {
            (block.follows, block.damaged) = (before.digest, false);
        }
        block.entries.push(entry);
    }

    pub(crate) fn free(&mut self, id: BlockId) {
        *self.get(id) = Block::default();
    }

    pub(crate) fn export(&mut self, id: BlockId) -> Vec<u8> {
        let block = self.get(id);
        assert!(block.entries.len() == BLOCK_TOKENS, "{id:?} is exported before it is full");
        let mut bytes = block.follows.to_le_bytes().to_vec();
        block.entries.iter().for_each(|entry| entry.encode(&mut bytes));
        bytes.extend(hash(&bytes));
        bytes
    }

    /// Imports a block. Damaged bytes are accepted without an error, as a real model would accept
    /// them.
    pub(crate) fn import(&mut self, id: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        let bytes = (bytes.len() == EXPORTED_BYTES).then_some(bytes).ok_or(NotABlock)?;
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
        if index >= self.0.len() {
            self.0.resize_with(index + 1, Block::default);
        }
        &mut self.0[index]
    }
}

fn hash(bytes: &[u8]) -> [u8; 8] {
    let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    words.fold(0, noise::hash).to_le_bytes()
}
