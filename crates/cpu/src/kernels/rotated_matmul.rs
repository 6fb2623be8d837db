//! The matrix multiplication kernel for rotated weights: one strip (32 rows) times any number of
//! tokens.
//!
//! Each output is an exact integer dot product for each block of 256 columns, and then a fused
//! multiply-add for each block, from the first to the last. The integer sums of several tokens stay
//! in registers for a whole block, so nearly every instruction is a dot product.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u64x8};

use super::checksum::Fletcher;
use super::codebook::{self, levels};
use super::rotation::{BLOCK_GROUPS, Rounded};
use super::{Floats, Instructions, Line};
use crate::matrix::rotated::{BLOCK_LINES, Block};

/// The most tokens whose sums fit in AVX-512's registers. With several tiles, smaller ones are a little faster.
#[cfg(target_arch = "x86_64")]
pub(super) const LONE_TOKENS: usize = 12;

/// The instance of `$kernel` for this many tokens, which are at most `$most`, and for whether it verifies.
macro_rules! instance {
    ($kernel:ident, $most:expr, $tokens:expr, $verifies:expr) => {
        instance!($kernel, $most, $tokens, $verifies, 1 2 3 4 5 6 7 8 9 10 11 12)
    };
    ($kernel:ident, $most:expr, $tokens:expr, $verifies:expr, $($count:literal)*) => {
        match $tokens {
            $($count if const { $count <= $most } => match $verifies {
                true => $kernel::<S, BITS, $count, true>,
                false => $kernel::<S, BITS, $count, false>,
            },)*
            _ => unreachable!(),
        }
    };
}

/// Does what [`multiply_rotated`](super::rotated_product::multiply_rotated) does, for at most
/// [`LONE_TOKENS`]. The weights have 8 `BITS`, or 4.
///
/// So few tokens wait for memory, and most of a mixture's experts have no more. Memory is busiest when it is
/// asked for one line at a time, at an even pace, so nothing comes between the blocks.
#[cfg(target_arch = "x86_64")]
pub(super) fn multiply_lone_tile<S: Instructions, const BITS: usize>(
    simd: S,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    instance!(stream_strip, LONE_TOKENS, outputs.len(), verifies)(simd, strip, inputs, outputs)
}

#[cfg(target_arch = "x86_64")]
fn stream_strip<S: Instructions, const BITS: usize, const TOKENS: usize, const VERIFIES: bool>(
    simd: S,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
) -> Option<u64> {
    vectorize!(simd, {
        let (mut checksum, mut sums) = (Fletcher::default(), [Floats::default(); TOKENS]);
        let mut running = checksum.load(simd);
        let blocks = strip.chunks(crate::matrix::rotated::strip_lines(BITS, BLOCK_GROUPS));
        for (lines, inputs) in blocks.zip(inputs.as_chunks().0) {
            let sweep = &mut Sweep::new(Block::new(lines, lines), false, 1);
            sweep.add_tile::<S, BITS, TOKENS, true, VERIFIES>(
                simd,
                inputs,
                &mut sums,
                &mut running,
            );
        }
        for (output, sums) in outputs.iter_mut().zip(sums) {
            output.store(sums.load(simd));
        }
        checksum.store(running);
        VERIFIES.then(|| checksum.finish())
    })
}

/// Adds a block's products to `outputs`, or overwrites them if it `is_first`, and adds its lines to the
/// `checksum`.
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
    let tiles = inputs.len().div_ceil(S::TILE_TOKENS);
    let (sweep, each) = (&mut Sweep::new(block, is_first, tiles), inputs.len().div_ceil(tiles));
    let last = (tiles - 1) * each;
    if last > 0 {
        let add_first_tiles = instance!(add_tiles, S::TILE_TOKENS, each, false);
        add_first_tiles(simd, sweep, &inputs[..last], &mut outputs[..last], None);
    }
    let add_last_tile =
        instance!(add_tiles, S::TILE_TOKENS, inputs.len() - last, checksum.is_some());
    add_last_tile(simd, sweep, &inputs[last..], &mut outputs[last..], checksum);
}

/// Adds a block's products to `outputs`, which are a whole number of tiles.
fn add_tiles<S: Instructions, const BITS: usize, const TOKENS: usize, const VERIFIES: bool>(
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
        for (inputs, outputs) in inputs.as_chunks().0.iter().zip(outputs.as_chunks_mut().0) {
            sweep.add_tile::<S, BITS, TOKENS, false, VERIFIES>(simd, inputs, outputs, &mut running);
        }
        shared.next_prefetch = sweep.next_prefetch;
        if let Some(checksum) = checksum {
            checksum.store(running);
        }
    });
}

/// Loads a line of weights. A lone tile prefetches one line for each that it loads.
#[inline(always)]
fn read<S: Instructions, const IS_LONE: bool, const VERIFIES: bool>(
    simd: S,
    line: &Line,
    checksum: &mut Fletcher<u64x8<S>>,
) -> i32x16<S> {
    if IS_LONE {
        simd.prefetch(std::ptr::from_ref(line).wrapping_add(BLOCK_LINES));
    }
    if VERIFIES {
        checksum.add(line.words(simd));
    }
    line.words(simd)
}

/// One block's turn with all the tokens.
///
/// Weights are fetched from memory into the L2 cache, and only later from there into the L1. On a Zen 4, fetching
/// straight into the L1 stalls the arithmetic (journal/streaming-weights.md).
#[derive(Clone, Copy)]
pub(super) struct Sweep<'a> {
    pub(super) block: Block<'a>,
    /// The first block overwrites the outputs. Clearing them beforehand would wait for the cores that
    /// last read them.
    is_first: bool,
    next_prefetch: *const Line,
    prefetch_end: *const Line,
    lines_per_prefetch: usize,
    /// How far [`Self::prefetch_lines`] moves on for each line.
    #[cfg(target_arch = "x86_64")]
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
            #[cfg(target_arch = "x86_64")]
            bytes_per_line: size_of_val(block.stored).div_ceil(block.lines.len() * tiles),
        }
    }

    /// Adds the block's products with one tile to its `outputs`. The tile `IS_LONE` if the block has no other.
    #[inline(always)]
    fn add_tile<
        S: Instructions,
        const BITS: usize,
        const TOKENS: usize,
        const IS_LONE: bool,
        const VERIFIES: bool,
    >(
        &mut self,
        simd: S,
        inputs: &[Rounded; TOKENS],
        outputs: &mut [Floats; TOKENS],
        checksum: &mut Fletcher<u64x8<S>>,
    ) {
        for line in self.block.header {
            read::<S, IS_LONE, VERIFIES>(simd, line, checksum);
        }
        let mut dots = [self.offsets(simd); TOKENS];
        for (group, words) in self.block.groups::<BITS>().iter().enumerate() {
            // If the compiler knew the loop's length, it would unroll it and run out of registers.
            let group = group % BLOCK_GROUPS;
            if !IS_LONE {
                self.prefetch(simd);
            }
            if !IS_LONE && S::IS_WIDE {
                // Another core may have the inputs. Each group fetches a token's, two tiles ahead.
                let ahead = inputs.as_ptr().wrapping_add(2 * TOKENS + group).cast::<Line>();
                for line in 0..size_of::<Rounded>() / size_of::<Line>() {
                    simd.prefetch_near(ahead.wrapping_add(line));
                }
            }
            for (word, [low, high]) in words.iter().enumerate() {
                let low = read::<S, IS_LONE, VERIFIES>(simd, low, checksum);
                let high = read::<S, IS_LONE, VERIFIES>(simd, high, checksum);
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
            self.add_scaled(dots[token], &inputs[token], &mut outputs[token]);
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

    /// Serves in place of that for AVX2, if each tile calls it for as many `lines` as the block has. With several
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
