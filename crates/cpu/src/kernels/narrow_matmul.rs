//! The product of [`rotated_matmul`] for AVX2, with the same bits and about half the multiplications.
//!
//! AVX2 yields products as 16-bit sums of pairs, and widening those takes a second multiplication. So this
//! kernel adds up a whole group in 16 bits, and widens once. The sums wrap around on the way, but the
//! [limits on lengths](super::rotation::INPUT_LENGTH) ensure that the final ones fit.

use fearless_simd::prelude::*;
use fearless_simd::{Avx2, i16x32, i32x16};

use super::Floats;
use super::checksum::Fletcher;
use super::instructions::pair_products;
use super::rotated_matmul::{self, Sweep};
use super::rotation::{BLOCK_GROUPS, Rounded, ZEROS};
use crate::matrix::rotated::{BITS, Block};

const TILE_TOKENS: usize = 2;
/// Finding the offsets costs as much as one more token, which fewer tokens than this do not repay.
const LEAST_TOKENS: usize = 4;

/// Two sums for each of a strip's rows: one of the even pairs of columns, and one of the odd pairs.
type PairSums = [i16x32<Avx2>; 2];

/// Does what [`rotated_matmul::add_block`] does.
pub(super) fn add_block(
    simd: Avx2,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    let tokens = outputs.len();
    if tokens < LEAST_TOKENS {
        return rotated_matmul::add_block::<_, BITS>(
            simd, block, is_first, inputs, outputs, checksum,
        );
    }
    let zero = [i16x32::splat(simd, 0); 2];
    let (mut offsets, whole) = ([zero; BLOCK_GROUPS], tokens - tokens % TILE_TOKENS);
    let sweep = &mut Sweep::new(block, is_first, 1 + 2 * tokens.div_ceil(TILE_TOKENS));
    vectorize!(simd, {
        for (offsets, weights) in offsets.iter_mut().zip(block.groups::<BITS>()) {
            sweep.prefetch(simd);
            for [low, high] in weights {
                offsets[0] -= pair_products(simd, ZEROS, low.words(simd));
                offsets[1] -= pair_products(simd, ZEROS, high.words(simd));
            }
        }
    });
    add_tiles::<TILE_TOKENS>(simd, sweep, &offsets, &inputs[..whole], &mut outputs[..whole]);
    add_tiles::<1>(simd, sweep, &offsets, &inputs[whole..], &mut outputs[whole..]);
    if let Some(checksum) = checksum {
        vectorize!(simd, checksum.add_lines(simd, block.lines));
    }
}

/// `offsets` correct each group's sums for inputs that are stored plus 128.
fn add_tiles<const TOKENS: usize>(
    simd: Avx2,
    shared: &mut Sweep,
    offsets: &[PairSums; BLOCK_GROUPS],
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    vectorize!(simd, {
        super::align_stack_frame();
        let mut sweep = *shared;
        for (inputs, outputs) in
            inputs.as_chunks::<TOKENS>().0.iter().zip(outputs.chunks_exact_mut(TOKENS))
        {
            let low = dot_products(simd, &mut sweep, offsets, inputs, 0);
            let high = dot_products(simd, &mut sweep, offsets, inputs, 1);
            for token in 0..TOKENS {
                sweep.add_scaled([low[token], high[token]], &inputs[token], &mut outputs[token]);
            }
        }
        *shared = sweep;
    });
}

/// Each token's dot products with rows 0 to 15 of a block, or with rows 16 to 31.
#[inline(always)]
fn dot_products<const TOKENS: usize>(
    simd: Avx2,
    sweep: &mut Sweep,
    offsets: &[PairSums; BLOCK_GROUPS],
    inputs: &[Rounded; TOKENS],
    half: usize,
) -> [i32x16<Avx2>; TOKENS] {
    let mut dots = [i32x16::splat(simd, 0); TOKENS];
    for (group, weights) in (0..BLOCK_GROUPS).zip(sweep.block.groups::<BITS>()) {
        sweep.prefetch(simd);
        let mut sums = [offsets[group][half]; TOKENS];
        for (quad, weights) in weights.iter().enumerate() {
            for (sums, input) in sums.iter_mut().zip(inputs) {
                *sums += pair_products(simd, input.quads[group][quad], weights[half].words(simd));
            }
        }
        for token in 0..TOKENS {
            dots[token] += sums[token].pairwise_dot_product(i16x32::splat(simd, 1));
        }
    }
    dots
}
