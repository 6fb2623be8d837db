//! The matrix multiplication kernel for rotated weights: one strip (32 rows) times any number of
//! tokens.
//!
//! Each output is an exact integer dot product for each block of 256 columns, and then a fused
//! multiply-add for each block, from the first to the last. The integer sums of several tokens stay
//! in registers for a whole block, so nearly every instruction is a dot product.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use super::checksum::Fletcher;
use super::codebook::{self, levels};
use super::rotation::{BLOCK_GROUPS, Rounded};
use super::{Floats, Instructions, Line};
use crate::matrix::rotated::{BLOCK_LINES, Block};

/// How many lines ahead of its arithmetic a block's only tile moves weights from the L2 cache to the L1.
const NEAR_LINES: usize = 16;

/// Adds a block's products to `outputs`, or overwrites them if it `is_first`, and adds its lines to the
/// `checksum`. Its weights have 8 `BITS`, or 4.
///
/// The block stays in the L1 cache while the tiles of tokens take their turns. Each tile prefetches its
/// share of the next block, so a pass takes the greater of its memory time and its arithmetic time.
#[inline(always)]
pub(super) fn add_block<S: Instructions, const BITS: usize>(
    simd: S,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    let (tokens, verifies) = (inputs.len(), checksum.is_some());
    if tokens <= S::TILE_TOKENS {
        let add_tile = kernel::<S, BITS, true>(tokens, verifies);
        return add_tile(simd, &mut Sweep::new(block, is_first, 1), inputs, outputs, checksum);
    }
    let tiles = tokens.div_ceil(S::TILE_TOKENS);
    let (sweep, each) = (&mut Sweep::new(block, is_first, tiles), tokens.div_ceil(tiles));
    let last = (tiles - 1) * each;
    let add_first_tiles = kernel::<S, BITS, false>(each, false);
    add_first_tiles(simd, sweep, &inputs[..last], &mut outputs[..last], None);
    let add_last_tile = kernel::<S, BITS, false>(tokens - last, verifies);
    add_last_tile(simd, sweep, &inputs[last..], &mut outputs[last..], checksum);
}

type Kernel<S> = fn(S, &mut Sweep, &[Rounded], &mut [Floats], Option<&mut Fletcher>);

/// [`add_tiles`], compiled for tiles of this many tokens.
fn kernel<S: Instructions, const BITS: usize, const IS_ALONE: bool>(
    tokens: usize,
    verifies: bool,
) -> Kernel<S> {
    macro_rules! by_tokens {
        ($($tokens:literal)*) => {
            match tokens {
                $($tokens if const { $tokens <= S::TILE_TOKENS } => match verifies {
                    true => add_tiles::<S, BITS, $tokens, IS_ALONE, true>,
                    false => add_tiles::<S, BITS, $tokens, IS_ALONE, false>,
                },)*
                _ => unreachable!(),
            }
        };
    }
    by_tokens!(1 2 3 4 5 6 7 8 9 10 11 12)
}

/// Adds a block's products to `outputs`, which are a whole number of tiles. A tile `IS_ALONE` if the block has
/// no other.
fn add_tiles<
    S: Instructions,
    const BITS: usize,
    const TOKENS: usize,
    const IS_ALONE: bool,
    const VERIFIES: bool,
>(
    simd: S,
    shared: &mut Sweep,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    vectorize!(simd, {
        // The compiler keeps these copies in registers.
        let (mut sweep, checksum) = (*shared, checksum.filter(|_| VERIFIES));
        let mut running = checksum.as_deref().copied().unwrap_or_default().load(simd);
        for line in sweep.block.header {
            if IS_ALONE {
                sweep.prefetch_beyond(simd, line);
            }
            running.add(line.words(simd));
        }
        let outputs = outputs.as_chunks_mut::<TOKENS>().0;
        for (inputs, outputs) in inputs.as_chunks::<TOKENS>().0.iter().zip(outputs) {
            let mut dots = [sweep.offsets(simd); TOKENS];
            // Another core may have the inputs. After a block's last tile come those of the next block.
            let tiles_ahead = if IS_ALONE { 1 } else { 2 };
            let mut ahead = inputs.as_ptr().wrapping_add(tiles_ahead * TOKENS).cast::<Line>();
            for (group, words) in sweep.block.groups::<BITS>().iter().enumerate() {
                // If the compiler knew the loop's length, it would unroll it and run out of registers.
                let group = group % BLOCK_GROUPS;
                if !IS_ALONE {
                    sweep.prefetch(simd);
                }
                for _ in 0..size_of_val(inputs).div_ceil(BLOCK_GROUPS * size_of::<Line>()) {
                    simd.prefetch_near(ahead);
                    ahead = ahead.wrapping_add(1);
                }
                for (word, [low, high]) in words.iter().enumerate() {
                    if IS_ALONE {
                        sweep.prefetch_beyond(simd, low);
                        sweep.prefetch_beyond(simd, high);
                    }
                    let (low, high) = (low.words(simd), high.words(simd));
                    if VERIFIES {
                        running.add(low);
                        running.add(high);
                    }
                    for quad in 0..8 / BITS {
                        let (low, high) = match BITS {
                            codebook::BITS => (levels(simd, low, quad), levels(simd, high, quad)),
                            _ => (low, high),
                        };
                        for (dots, input) in dots.iter_mut().zip(inputs) {
                            let input = input.quads[group][word * 8 / BITS + quad];
                            *dots = [
                                simd.add_quad(dots[0], input, low),
                                simd.add_quad(dots[1], input, high),
                            ];
                        }
                    }
                }
            }
            for token in 0..TOKENS {
                sweep.add_scaled(dots[token], &inputs[token], &mut outputs[token]);
            }
        }
        shared.next_prefetch = sweep.next_prefetch;
        if let Some(checksum) = checksum {
            checksum.store(running);
        }
    });
}

/// One block's turn with all the tokens.
///
/// Weights come from memory into the L2 cache, and only later from there into the L1. The L1 cache can wait for
/// few lines at a time, so fetching straight into it stalls the arithmetic (journal/streaming-weights.md).
#[derive(Clone, Copy)]
pub(super) struct Sweep<'a> {
    pub(super) block: Block<'a>,
    /// The first block overwrites the outputs. Clearing them beforehand would wait for the cores that
    /// last read them.
    is_first: bool,
    next_prefetch: *const Line,
    prefetch_end: *const Line,
    lines_per_prefetch: usize,
    /// How far the prefetches move on for each line that a tile reads.
    bytes_per_line: usize,
}

impl<'a> Sweep<'a> {
    #[inline(always)]
    pub(super) fn new(block: Block<'a>, is_first: bool, tiles: usize) -> Self {
        // The distance is that of a block of 8 bits, however many lines this one has.
        let next_prefetch = block.stored.as_ptr().wrapping_add(BLOCK_LINES);
        Self {
            block,
            is_first,
            next_prefetch,
            prefetch_end: next_prefetch.wrapping_add(block.stored.len()),
            lines_per_prefetch: block.stored.len().div_ceil(BLOCK_GROUPS * tiles),
            bytes_per_line: size_of_val(block.stored).div_ceil(block.lines.len() * tiles),
        }
    }

    /// Each tile is to call this once for each group.
    #[inline(always)]
    pub(super) fn prefetch<S: Instructions>(&mut self, simd: S) {
        let end = self.next_prefetch.wrapping_add(self.lines_per_prefetch).min(self.prefetch_end);
        while self.next_prefetch < end {
            simd.prefetch(self.next_prefetch.wrapping_add(BLOCK_LINES));
            simd.prefetch_near(self.next_prefetch);
            self.next_prefetch = self.next_prefetch.wrapping_add(1);
        }
    }

    /// Serves in place of that, if the block's only tile calls it with each `line` that it reads. Such a tile
    /// waits for memory, which it keeps busiest by asking at an even pace.
    #[inline(always)]
    fn prefetch_beyond<S: Instructions>(&mut self, simd: S, line: &Line) {
        simd.prefetch(self.next_prefetch);
        simd.prefetch_near(std::ptr::from_ref(line).wrapping_add(NEAR_LINES));
        self.next_prefetch = self.next_prefetch.wrapping_byte_add(self.bytes_per_line);
    }

    /// Serves in place of both for AVX2, if each tile calls it for as many `lines` as the block has. With several
    /// tiles it prefetches lines more than once, but it needs no loop.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub(super) fn prefetch_lines<S: Instructions>(&mut self, simd: S, lines: usize) {
        for _ in 0..lines {
            simd.prefetch_near(self.next_prefetch);
            self.next_prefetch = self.next_prefetch.wrapping_byte_add(self.bytes_per_line);
        }
    }

    /// What corrects each row's dot product for inputs that are stored plus 128.
    #[inline(always)]
    pub(super) fn offsets<S: Simd>(&self, simd: S) -> [i32x16<S>; 2] {
        let [low, high] = self.block.header;
        [(low.words(simd) << 16) >> (16 - 7), (high.words(simd) << 16) >> (16 - 7)]
    }

    /// Adds one token's dot products to its outputs.
    #[inline(always)]
    pub(super) fn add_scaled<S: Simd>(
        &self,
        dots: [i32x16<S>; 2],
        input: &Rounded,
        output: &mut Floats,
    ) {
        let simd = dots[0].simd;
        let mut sums =
            if self.is_first { [f32x16::splat(simd, 0.0); 2] } else { output.load(simd) };
        for half in 0..2 {
            let scales: f32x16<S> = (self.block.header[half].words(simd) & !0xffff).bitcast();
            let dots: f32x16<S> = dots[half].to_float();
            sums[half] = dots.mul_add_precise(scales * input.scale, sums[half]);
        }
        output.store(sums);
    }
}
