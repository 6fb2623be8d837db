//! The matrix multiplication kernel for rotated weights: one strip (32 rows) times any number of
//! tokens.
//!
//! Each output is an exact integer dot product for each block of 256 columns, and then a fused
//! multiply-add for each block, from the first to the last. The integer sums of several tokens stay
//! in registers for a whole block, so nearly every instruction is a dot product.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use super::checksum::Fletcher;
use super::rotation::Rounded;
use super::{Floats, InstructionSet, Instructions, Line};
use crate::matrix::rotated::{BLOCK_LINES, Block, GROUP_LINES};

/// Fills `outputs`, which has an entry for each token. `inputs` has one for each token of the
/// strip's first block, then for each token of its second, and so on.
///
/// If it `verifies`, it returns the strip's [`checksum`](super::checksum), as of each line's last
/// use. The lines are in registers then, so that costs next to nothing.
pub(crate) fn multiply(
    set: InstructionSet,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
    verifies: bool,
) -> Option<u64> {
    outputs.fill(Floats::default());
    let mut checksum = verifies.then(Fletcher::default);
    for (lines, inputs) in strip.chunks(BLOCK_LINES).zip(inputs.chunks_exact(outputs.len())) {
        dispatch!(set, simd => add_block(simd, Block::new(lines), inputs, outputs, &mut checksum));
    }
    checksum.map(Fletcher::finish)
}

/// The block stays in the L1 cache while the tiles of tokens take their turns. Each tile prefetches
/// its share of the next block, so a pass takes the greater of its memory time and its arithmetic
/// time.
#[inline(always)]
fn add_block<S: Instructions>(
    simd: S,
    block: Block,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: &mut Option<Fletcher>,
) {
    let tiles = inputs.len().div_ceil(S::TILE_TOKENS);
    let mut ahead = Prefetch::after(block, tiles);
    let chunks = inputs.chunks(S::TILE_TOKENS).zip(outputs.chunks_mut(S::TILE_TOKENS));
    for (number, (inputs, outputs)) in (1..).zip(chunks) {
        let checksum = checksum.as_mut().filter(|_| number == tiles);
        macro_rules! by_tokens {
            ($($tokens:literal)*) => {
                match (inputs.len(), checksum.is_some()) {
                    $(
                        ($tokens, true) if const { $tokens <= S::TILE_TOKENS } => {
                            add_tile::<S, $tokens, true>
                        }
                        ($tokens, false) if const { $tokens <= S::TILE_TOKENS } => {
                            add_tile::<S, $tokens, false>
                        }
                    )*
                    _ => unreachable!(),
                }
            };
        }
        by_tokens!(1 2 3 4 5 6 7 8)(simd, &block, inputs, outputs, &mut ahead, checksum);
    }
}

fn add_tile<S: Instructions, const TOKENS: usize, const VERIFIES: bool>(
    simd: S,
    block: &Block,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    ahead: &mut Prefetch,
    checksum: Option<&mut Fletcher>,
) {
    vectorize!(simd, {
        let (block, inputs, outputs) = (*block, &inputs[..TOKENS], &mut outputs[..TOKENS]);
        let mut checksum = checksum.filter(|_| VERIFIES);
        let mut running = checksum.as_deref().copied().unwrap_or_default().load(simd);
        for line in block.header {
            running.add(line.words(simd));
        }
        let mut dots = [[offsets(simd, block, 0), offsets(simd, block, 1)]; TOKENS];
        for (group, quads) in block.groups.iter().enumerate() {
            ahead.fetch(simd);
            for (quad, [low, high]) in quads.iter().enumerate() {
                let (low, high) = (low.words(simd), high.words(simd));
                if VERIFIES {
                    running.add(low);
                    running.add(high);
                }
                for (dots, input) in dots.iter_mut().zip(inputs) {
                    let input = input.quads[group][quad];
                    *dots =
                        [simd.add_quad(dots[0], input, low), simd.add_quad(dots[1], input, high)];
                }
            }
        }
        for ((dots, input), output) in dots.into_iter().zip(inputs).zip(outputs) {
            add_scaled(block, dots, input, output);
        }
        if let Some(checksum) = &mut checksum {
            checksum.store(running);
        }
    });
}

/// What corrects the dot products of rows 0 to 15, or 16 to 31, for inputs that are stored plus 128.
#[inline(always)]
pub(super) fn offsets<S: Simd>(simd: S, block: Block, half: usize) -> i32x16<S> {
    (block.header[half].words(simd) << 16) >> (16 - 7)
}

/// Adds one token's dot products with a block to its outputs.
#[inline(always)]
pub(super) fn add_scaled<S: Simd>(
    block: Block,
    dots: [i32x16<S>; 2],
    input: &Rounded,
    output: &mut Floats,
) {
    let simd = dots[0].simd;
    let mut sums = output.load(simd);
    for half in 0..2 {
        let scales: f32x16<S> = (block.header[half].words(simd) & !0xffff).bitcast();
        let dots: f32x16<S> = dots[half].to_float();
        sums[half] = dots.mul_add_precise(scales * input.scale, sums[half]);
    }
    output.store(sums);
}

/// Prefetches the lines after a block, a few at a time.
pub(super) struct Prefetch {
    next: *const Line,
    lines_each: usize,
}

impl Prefetch {
    /// Spreads a block's worth of lines over the groups of this many `sweeps` of `block`.
    #[inline(always)]
    pub(super) fn after(block: Block, sweeps: usize) -> Self {
        let next = block.header.as_ptr().wrapping_add(BLOCK_LINES);
        Self { next, lines_each: (GROUP_LINES + 1).div_ceil(sweeps) }
    }

    #[inline(always)]
    pub(super) fn fetch<S: Instructions>(&mut self, simd: S) {
        for line in 0..self.lines_each {
            simd.prefetch(self.next.wrapping_add(line));
        }
        self.next = self.next.wrapping_add(self.lines_each);
    }
}
