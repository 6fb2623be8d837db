//! The memory of KV blocks.
//!
//! Attention reads a little from each of thousands of blocks, which with small pages would miss
//! the TLB every 4 kB. So neighbouring blocks share a mapping, a slab, that gets huge pages.

use bytemuck::{cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::kernels::Line;
use crate::threads::Threads;

/// A slab is at least this large, so that little of it is left outside whole huge pages.
const SLAB_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4 << 10;
/// What one thread erases at a time.
const ERASED_BYTES: usize = 64 << 10;

/// The checksums of a page's keys and of its values, or `None` if it has not been written.
pub(super) type Checksums = Option<[u64; 2]>;
/// A block's lines, and the checksums of each of its pages.
pub(super) type BlockRef<'a> = (&'a [Line], &'a [Checksums]);
pub(super) type BlockMut<'a> = (&'a mut [Line], &'a mut [Checksums]);

/// Blocks by their indices. A slab is mapped when one of its blocks is written, and the system gets
/// it back when they are all free.
pub(super) struct Slabs {
    slabs: Vec<Option<Slab>>,
    block_lines: usize,
    block_pages: usize,
    /// A slab has two to the power of this many blocks.
    shift: u32,
    /// If these are given, they fault in all of a new slab side by side. Otherwise memory is committed
    /// only as it is written, and a whole step waits while the system clears one huge page.
    threads: Option<Threads>,
}

struct Slab {
    memory: MmapMut,
    /// For each block. Those of a free block are empty.
    checksums: Vec<Vec<Checksums>>,
}

impl Slabs {
    pub(super) fn new(block_lines: usize, block_pages: usize, threads: Option<Threads>) -> Self {
        let blocks = SLAB_BYTES.div_ceil(block_lines * size_of::<Line>());
        let shift = blocks.next_power_of_two().ilog2();
        Self { slabs: Vec::new(), block_lines, block_pages, shift, threads }
    }

    /// A block that has been lent out since it was last freed.
    pub(super) fn get(&self, block: usize) -> BlockRef<'_> {
        let (slab, index) = self.locate(block);
        let slab = self.slabs[slab].as_ref().expect("the block has been written");
        let lines = &cast_slice(&slab.memory)[index * self.block_lines..][..self.block_lines];
        (lines, &slab.checksums[index])
    }

    /// Lends out `blocks`, which ascend, and gives memory to any that has none.
    pub(super) fn lend(&mut self, blocks: &[usize]) -> Vec<BlockMut<'_>> {
        blocks.iter().for_each(|&block| self.allocate(block));
        self.get_mut(blocks)
    }

    /// The same, for blocks that have memory.
    pub(super) fn get_mut(&mut self, blocks: &[usize]) -> Vec<BlockMut<'_>> {
        let places = Vec::from_iter(blocks.iter().map(|&block| self.locate(block)));
        let (mut slabs, mut lent) = (self.slabs.iter_mut().enumerate(), Vec::new());
        for places in places.chunk_by(|left, right| left.0 == right.0) {
            let slab = slabs.find(|&(slab, _)| slab == places[0].0).and_then(|it| it.1.as_mut());
            let Slab { memory, checksums } = slab.expect("the blocks ascend");
            let blocks = cast_slice_mut(memory).chunks_mut(self.block_lines).zip(checksums);
            let mut blocks = blocks.enumerate();
            for &(_, wanted) in places {
                let block = blocks.find(|&(index, _)| index == wanted);
                let (_, (lines, checksums)) = block.expect("the blocks ascend");
                lent.push((lines, &mut checksums[..]));
            }
        }
        lent
    }

    /// Erases a block, which may be free already.
    pub(super) fn free(&mut self, block: usize) {
        let (slab, index) = self.locate(block);
        let Some(Some(Slab { memory, checksums })) = self.slabs.get_mut(slab) else { return };
        let was_used = !std::mem::take(&mut checksums[index]).is_empty();
        if checksums.iter().all(Vec::is_empty) {
            self.slabs[slab] = None;
        } else if was_used {
            let bytes = self.block_lines * size_of::<Line>();
            let block = &mut memory[index * bytes..][..bytes];
            match self.threads {
                Some(threads) => threads.for_each_chunk(block, ERASED_BYTES, |_, it| it.fill(0)),
                None => block.fill(0),
            }
        }
    }

    pub(super) fn clear(&mut self) {
        self.slabs.clear();
    }

    /// A block's slab, and its index there.
    fn locate(&self, block: usize) -> (usize, usize) {
        (block >> self.shift, block % (1 << self.shift))
    }

    pub(super) fn allocate(&mut self, block: usize) {
        let (slab, index) = self.locate(block);
        self.slabs.resize_with(self.slabs.len().max(slab + 1), || None);
        let new = || {
            // Linux aligns a mapping to huge pages if its size is a whole number of them.
            let lines = (self.block_lines << self.shift)
                .next_multiple_of(HUGE_PAGE_BYTES / size_of::<Line>());
            let mut memory =
                crate::matrix::map_lines(lines).expect("there is memory for the KV cache");
            if let Some(threads) = &self.threads {
                threads.for_each_chunk(&mut memory, HUGE_PAGE_BYTES, |_, bytes| {
                    bytes.iter_mut().step_by(SMALL_PAGE_BYTES).for_each(|byte| *byte = 0);
                });
            }
            Slab { memory, checksums: vec![Vec::new(); 1 << self.shift] }
        };
        self.slabs[slab].get_or_insert_with(new).checksums[index].resize(self.block_pages, None);
    }
}
