//! Keys and values in half precision, in blocks of 32 tokens.
//!
//! A block has a page for each layer and KV head. A page has its keys and then its values, laid out
//! as [`MaskedPage`](crate::kernels::attention::MaskedPage) describes.
//!
//! In a target model each page has a checksum, which is verified after the page is read and before it
//! is changed. So damage reaches no token, and no copy that is exported.

use bytemuck::{Zeroable, cast_mut, cast_ref, cast_slice, cast_slice_mut};
use half::f16;
use half::slice::HalfFloatSliceExt;
use model::{BlockId, NotABlock};
use protocol::integrity::verify;

use crate::architecture::Architecture;
use crate::kernels::{GROUP, InstructionSet, Line, checksum};

pub(crate) const BLOCK_TOKENS: usize = GROUP;

/// Where a block is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Block {
    /// In the scheduler's pool.
    Pool(BlockId),
    /// In the scratch space, where draft tokens wait to be kept or forgotten.
    Scratch(usize),
}

/// Where one token's keys and values are.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub(crate) block: Block,
    pub(crate) offset: usize,
}

impl Slot {
    pub(crate) fn in_table(table: &[BlockId], position: usize) -> Self {
        Self { block: Block::Pool(table[position / BLOCK_TOKENS]), offset: position % BLOCK_TOKENS }
    }

    pub(crate) fn in_scratch(index: usize) -> Self {
        Self { block: Block::Scratch(index / BLOCK_TOKENS), offset: index % BLOCK_TOKENS }
    }
}

/// The model's keys and values. A block takes no memory until it is written.
pub(crate) struct KvCache {
    pool: Vec<Pages>,
    scratch: Vec<Pages>,
    /// The instructions for checksums, or `None` if it keeps none.
    checks: Option<InstructionSet>,
    page_lines: usize,
    kv_heads: usize,
    block_lines: usize,
}

/// What one block holds.
#[derive(Default)]
struct Pages {
    lines: Vec<Line>,
    checksums: Vec<u64>,
}

/// A page that is lent out to be changed.
pub(crate) struct PageMut<'a> {
    lines: &'a mut [Line],
    checksum: &'a mut u64,
    checks: Option<InstructionSet>,
}

impl PageMut<'_> {
    /// Verifies the page first, so that damage never gets a checksum of its own.
    pub(crate) fn edit(&mut self, edit: impl FnOnce(&mut [Line])) {
        let Some(set) = self.checks else { return edit(self.lines) };
        verify(checksum(set, self.lines) == *self.checksum);
        edit(self.lines);
        *self.checksum = checksum(set, self.lines);
    }
}

impl KvCache {
    pub(crate) fn new(sizes: &Architecture, checks: Option<InstructionSet>) -> Self {
        let (page_lines, kv_heads) = (2 * sizes.head_width, sizes.kv_heads);
        let block_lines = sizes.layers * kv_heads * page_lines;
        Self { pool: Vec::new(), scratch: Vec::new(), checks, page_lines, kv_heads, block_lines }
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.block_lines * size_of::<Line>()
    }

    /// One head's keys and values.
    pub(crate) fn page(&self, block: Block, layer: usize, head: usize) -> (&[Line], &[Line]) {
        let (lines, _) = self.page_at(block, layer * self.kv_heads + head);
        lines.split_at(self.page_lines / 2)
    }

    /// Stops this node if a page has gone bad.
    pub(crate) fn verify_page(&self, block: Block, layer: usize, head: usize) {
        self.verify_page_at(block, layer * self.kv_heads + head);
    }

    fn verify_page_at(&self, block: Block, index: usize) {
        let (lines, expected) = self.page_at(block, index);
        verify(self.checks.is_none_or(|set| checksum(set, lines) == expected));
    }

    fn page_at(&self, block: Block, index: usize) -> (&[Line], u64) {
        let Pages { lines, checksums } = match block {
            Block::Pool(id) => &self.pool[id.0 as usize],
            Block::Scratch(index) => &self.scratch[index],
        };
        (&lines[index * self.page_lines..][..self.page_lines], checksums[index])
    }

    fn lend<'a>(&self, pages: &'a mut Pages) -> impl Iterator<Item = PageMut<'a>> + use<'a> {
        let checks = self.checks;
        let pages = pages.lines.chunks_mut(self.page_lines).zip(&mut pages.checksums);
        pages.map(move |(lines, checksum)| PageMut { lines, checksum, checks })
    }

    /// Lends out one layer's pages of `blocks`, which are distinct: each block's heads in turn.
    pub(crate) fn write_pages(
        &mut self,
        blocks: &[Block],
        layer: usize,
        write: impl FnOnce(&mut [PageMut]),
    ) {
        let mut taken: Vec<Pages> = blocks.iter().map(|&block| self.take(block)).collect();
        let pages = taken
            .iter_mut()
            .flat_map(|pages| self.lend(pages).skip(layer * self.kv_heads).take(self.kv_heads));
        write(&mut pages.collect::<Vec<_>>());
        blocks.iter().zip(taken).for_each(|(&block, pages)| *self.entry(block) = pages);
    }

    /// Copies a draft token from the scratch space to its place in a block table.
    pub(crate) fn keep(&mut self, from: Slot, to: Slot) {
        let (source, mut target) = (self.take(from.block), self.take(to.block));
        for (source, mut target) in source.lines.chunks(self.page_lines).zip(self.lend(&mut target))
        {
            target.edit(|target| {
                let (keys, values) = source.split_at(self.page_lines / 2);
                let (target_keys, target_values) = target.split_at_mut(self.page_lines / 2);
                for (source, target) in keys.iter().zip(target_keys) {
                    halves_mut(target)[to.offset] = cast_ref::<_, Halves>(source)[from.offset];
                }
                let groups =
                    values.chunks(BLOCK_TOKENS).zip(target_values.chunks_mut(BLOCK_TOKENS));
                groups.for_each(|(source, target)| target[to.offset] = source[from.offset]);
            });
        }
        let pages = source.checksums.len();
        *self.entry(from.block) = source;
        *self.entry(to.block) = target;
        (0..pages).for_each(|index| self.verify_page_at(from.block, index));
    }

    pub(crate) fn free(&mut self, block: BlockId) {
        *self.entry(Block::Pool(block)) = Pages::default();
    }

    pub(crate) fn clear_scratch(&mut self) {
        self.scratch.clear();
    }

    pub(crate) fn export(&self, block: BlockId) -> Vec<u8> {
        let lines = &self.pool[block.0 as usize].lines;
        let mut bytes = Vec::with_capacity(self.block_bytes());
        for (index, page) in lines.chunks(self.page_lines).enumerate() {
            bytes.extend_from_slice(cast_slice(page));
            self.verify_page_at(Block::Pool(block), index);
        }
        bytes
    }

    pub(crate) fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        if bytes.len() != self.block_bytes() {
            return Err(NotABlock);
        }
        let mut pages = self.take(Block::Pool(block));
        let page_bytes = self.page_lines * size_of::<Line>();
        for (mut page, bytes) in self.lend(&mut pages).zip(bytes.chunks(page_bytes)) {
            page.edit(|lines| cast_slice_mut(lines).copy_from_slice(bytes));
        }
        *self.entry(Block::Pool(block)) = pages;
        Ok(())
    }

    /// Flips a bit in a block's last page, as faulty memory would.
    #[cfg(test)]
    pub(crate) fn damage(&mut self, block: Block) {
        let line = self.block_lines - self.page_lines;
        self.entry(block).lines[line].0[0] ^= 1;
    }

    /// Takes a block's memory out of the cache, allocating it first if the block has none.
    fn take(&mut self, block: Block) -> Pages {
        let mut pages = std::mem::take(self.entry(block));
        pages.lines.resize(self.block_lines, Line::zeroed());
        pages.checksums.resize(self.block_lines / self.page_lines, 0);
        pages
    }

    fn entry(&mut self, block: Block) -> &mut Pages {
        let (blocks, index) = match block {
            Block::Pool(id) => (&mut self.pool, id.0 as usize),
            Block::Scratch(index) => (&mut self.scratch, index),
        };
        blocks.resize_with(blocks.len().max(index + 1), Pages::default);
        &mut blocks[index]
    }
}

type Halves = [f16; GROUP];

fn halves_mut(line: &mut Line) -> &mut Halves {
    cast_mut(line)
}

/// Stores one head of one token in its page.
pub(crate) fn store(page: &mut [Line], offset: usize, key: &[f32], value: &[f32]) {
    let (keys, values) = page.split_at_mut(key.len());
    for (line, half) in keys.iter_mut().zip(key.as_chunks().0.iter().flat_map(to_halves)) {
        halves_mut(line)[offset] = half;
    }
    for (lines, group) in values.chunks_mut(BLOCK_TOKENS).zip(value.as_chunks().0) {
        *halves_mut(&mut lines[offset]) = to_halves(group);
    }
    // A NaN must reach the logits of the tokens that attend to this one, and of no others. So it is
    // stored in the key and never in the value, because a masked key's score is discarded.
    if key.iter().chain(value).fold(false, |so_far, number| so_far | number.is_nan()) {
        halves_mut(&mut keys[0])[offset] = f16::NAN;
    }
}

/// Converts to half precision. The results are always finite, because attention multiplies masked
/// values by zero, and zero times infinity would be NaN.
#[expect(clippy::manual_clamp, reason = "`clamp` lets NaN through")]
fn to_halves(group: &[f32; GROUP]) -> Halves {
    const LARGEST: f32 = f16::MAX.to_f32_const();
    let mut halves = [f16::ZERO; GROUP];
    halves.convert_from_f32_slice(&group.map(|value| value.max(-LARGEST).min(LARGEST)));
    halves
}
