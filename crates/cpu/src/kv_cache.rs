//! Keys and values, in blocks of 32 tokens.
//!
//! A block has a page for each layer and KV head, in the layer's precision.
//!
//! In a target model each page has checksums, which are verified after the page is read and before it
//! is changed. So damage reaches no token, and no copy that is exported.

mod float_pages;
mod layout;
mod pages;
mod slabs;
mod spans;
mod states;

use std::collections::BTreeSet;
use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use model::BlockId;

use self::layout::Layout;
pub(crate) use self::pages::{PageMut, Pages, PagesMut};
use self::slabs::Slabs;
use self::states::States;
use crate::kernels::{GROUP, InstructionSet, Line};
use crate::threads::Threads;
use crate::{AttentionShape, Backend};

/// The tokens in one block.
pub const BLOCK_TOKENS: usize = GROUP;

/// Where a block is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Block {
    /// In the scheduler's pool.
    Pool(BlockId),
    /// In the scratch space, where draft tokens wait to be kept or forgotten.
    Scratch(usize),
}

impl Block {
    /// Its index in the pool, or in the scratch space.
    fn index(self) -> usize {
        match self {
            Self::Pool(id) => id.0 as usize,
            Self::Scratch(index) => index,
        }
    }

    fn is_in_pool(self) -> bool {
        matches!(self, Self::Pool(_))
    }
}

/// Where one token's keys and values are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub(crate) block: Block,
    pub(crate) offset: usize,
}

impl Slot {
    /// The place of the token at this position of a text.
    pub fn in_table(table: &[BlockId], position: usize) -> Self {
        Self { block: Block::Pool(table[position / BLOCK_TOKENS]), offset: position % BLOCK_TOKENS }
    }

    /// A place in the scratch space.
    pub fn in_scratch(index: usize) -> Self {
        Self { block: Block::Scratch(index / BLOCK_TOKENS), offset: index % BLOCK_TOKENS }
    }
}

/// The model's keys and values.
pub struct KvCache {
    pool: Slabs,
    scratch: Slabs,
    layout: Layout,
    /// The instructions for checksums, or `None` if it keeps none.
    checks: Option<InstructionSet>,
    threads: Threads,
    /// `None` unless the model has recurrent layers.
    pub(crate) states: Option<States>,
}

impl KvCache {
    /// An empty cache for these layers, which are numbered in this order.
    pub fn new(backend: &Backend, layers: impl Iterator<Item = AttentionShape>) -> Self {
        let (layout, threads) = (Layout::new(layers), backend.threads);
        let checks = backend.verifies.then_some(backend.instructions);
        // A draft model commits no memory ahead of need, since a terminal has little to spare.
        let prefault = checks.map(|_| threads);
        let [pool, scratch] =
            [(); 2].map(|()| Slabs::new(layout.block_lines, layout.block_pages, prefault));
        Self { pool, scratch, layout, checks, threads, states: None }
    }

    /// The memory that one block's keys and values take.
    fn block_bytes(&self) -> usize {
        self.layout.block_lines * size_of::<Line>()
    }

    /// Gives a block memory, unless it has some.
    pub(crate) fn allocate(&mut self, block: Block) {
        let slabs = if block.is_in_pool() { &mut self.pool } else { &mut self.scratch };
        slabs.allocate(block.index());
    }

    /// The pages that some KV `heads` of one layer have in a block that has memory. Verify them after
    /// reading them.
    pub(crate) fn pages(&self, block: Block, layer: usize, heads: Range<usize>) -> Pages<'_> {
        let slabs = if block.is_in_pool() { &self.pool } else { &self.scratch };
        Pages::new(slabs.get(block.index()), &self.layout, layer, heads, self.checks)
    }

    /// Lends out one layer's pages of `blocks`, which ascend and have memory.
    pub(crate) fn pages_mut(&mut self, blocks: &[Block], layer: usize) -> Vec<PagesMut<'_>> {
        let indices = Vec::from_iter(blocks.iter().map(|block| block.index()));
        let (in_pool, in_scratch) = indices.split_at(blocks.partition_point(|it| it.is_in_pool()));
        let memory = self.pool.get_mut(in_pool).into_iter().chain(self.scratch.get_mut(in_scratch));
        let pages = |block| PagesMut::of_layers(block, &self.layout, layer..layer + 1, self.checks);
        memory.flat_map(pages).collect()
    }

    /// Copies draft tokens from the scratch space to their places in block tables.
    pub fn keep(&mut self, mut moves: Vec<(Slot, Slot)>) {
        if let Some(states) = &mut self.states {
            moves.iter().for_each(|&(from, to)| states.keep(from, to));
        }
        if !moves.is_empty() {
            moves.sort_by_key(|(_, to)| to.block);
            self.threads.run(|| self.copy_tokens(&moves));
        }
    }

    /// `moves` are in the order of the blocks that they go to.
    fn copy_tokens(&mut self, moves: &[(Slot, Slot)]) {
        let Self { pool, scratch, layout, checks, threads, .. } = self;
        let by_target = Vec::from_iter(moves.chunk_by(|left, right| left.1.block == right.1.block));
        let targets = Vec::from_iter(by_target.iter().map(|moves| moves[0].1.block.index()));
        let sources = BTreeSet::from_iter(moves.iter().map(|(from, _)| from.block.index()));
        for layer in 0..layout.layers.len() {
            let heads = layout.layers[layer].kv_heads;
            let source = |block, head| {
                Pages::new(scratch.get(block), layout, layer, head..head + 1, *checks)
            };
            let mut pages = PageMut::all(pool.lend(&targets), layout, layer..layer + 1, *checks);
            threads.for_each_chunk(&mut pages, 1, |index, page| {
                page[0].edit(|[keys, values]| {
                    for (from, to) in by_target[index / heads] {
                        let lines = source(from.block.index(), index % heads).lines;
                        layout.layers[layer].precision.copy(
                            lines,
                            from.offset,
                            [keys, values],
                            to.offset,
                        );
                    }
                });
            });
            threads.for_each_chunk(&mut vec![(); heads], 1, |head, _| {
                sources.iter().for_each(|&block| source(block, head).verify());
            });
        }
    }

    /// Erases a block, which may be empty already.
    pub fn free(&mut self, block: BlockId) {
        self.pool.free(block.0 as usize);
        self.states.iter_mut().for_each(|states| states.free(block));
    }

    /// Erases the scratch space.
    pub fn clear_scratch(&mut self) {
        self.scratch.clear();
        self.forget_drafts([]);
    }

    /// Each page's keys and then its values. Anchors of different releases exchange these bytes.
    fn export_block(&self, block: BlockId, mut rest: &mut [u8]) {
        let mut copies = Vec::new();
        for layer in 0..self.layout.layers.len() {
            for head in 0..self.layout.layers[layer].kv_heads {
                let page = self.pages(Block::Pool(block), layer, head..head + 1);
                let copy =
                    page.lines.map(|it| rest.split_off_mut(..size_of_val(it)).expect("it fits"));
                copies.push((page, copy));
            }
        }
        self.threads.run_each(&mut copies, |_, (page, copy)| {
            for (copy, lines) in copy.iter_mut().zip(page.lines) {
                copy.copy_from_slice(cast_slice(lines));
            }
            page.verify();
        });
    }

    /// Fills a block with what [`Self::export_block`] gave.
    fn import_block(&mut self, block: BlockId, mut bytes: &[u8]) {
        let (memory, layers) = (self.pool.lend(&[block.0 as usize]), 0..self.layout.layers.len());
        let mut copies = Vec::new();
        for page in PageMut::all(memory, &self.layout, layers, self.checks) {
            let sizes = page.lines.each_ref().map(|lines| size_of_val(*lines));
            copies.push((sizes.map(|size| bytes.split_off(..size).expect("it fits")), page));
        }
        self.threads.run_each(&mut copies, |_, (copy, page)| {
            page.edit(|page| {
                for (lines, copy) in page.into_iter().zip(*copy) {
                    cast_slice_mut(lines).copy_from_slice(copy);
                }
            });
        });
    }

    /// Flips a bit in a block's last page, as faulty memory would.
    #[doc(hidden)]
    pub fn damage(&mut self, block: Block) {
        let pages = self.pages_mut(&[block], self.layout.layers.len() - 1);
        let page = pages.into_iter().flat_map(PagesMut::each).last();
        page.expect("a layer has pages").lines[0][0].0[0] ^= 1;
    }
}
