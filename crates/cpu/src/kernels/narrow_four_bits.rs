//! The product with [weights of 4 bits](crate::matrix::four_bits) for AVX2, with the same bits as the others.
//!
//! The levels are so small that a run of two groups is added up in 16 bits. Here the weights are the unsigned
//! factors and the inputs the signed ones, because the correction for that then depends only on the inputs, and
//! was [made when they were rounded](Rounded::run_offsets).

use fearless_simd::prelude::*;
use fearless_simd::{Avx2, i16x32, i32x8, i32x16};

use super::codebook::{self, BITS, PEAK};
use super::instructions::unsigned_pair_products;
use super::rotated_matmul::Sweep;
use super::rotation::{BLOCK_GROUPS, RUN_GROUPS, Rounded, ZEROS};
use super::{Floats, GROUP, Instructions, Line};
use crate::matrix::rotated::{self, BLOCK_LINES, Block};

/// The most tokens whose sums fit in the registers.
pub(super) const TILE_TOKENS: usize = 4;

/// Adds a block's products to `outputs`, or overwrites them if it `is_first`. Each tile of tokens looks up the levels.
pub(super) fn add_packed_block(
    simd: Avx2,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    add_all::<BITS>(simd, block, is_first, inputs, outputs);
}

/// The same, but the levels are looked up only once, and kept in `room`. That pays if there is more than one tile.
pub(super) fn add_widened_block(
    simd: Avx2,
    (block, room): (Block, &mut [Line; BLOCK_LINES]),
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    let wide = Block::new(codebook::widen::<_, PEAK>(simd, block.lines, room), block.lines);
    add_all::<{ rotated::BITS }>(simd, wide, is_first, inputs, outputs);
}

#[inline(always)]
fn add_all<const BITS: usize>(
    simd: Avx2,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    let tiles = inputs.len().div_ceil(TILE_TOKENS);
    let (sweep, last) = (&mut Sweep::new(block, is_first, tiles), (tiles - 1) * TILE_TOKENS);
    if last > 0 {
        add_tiles::<BITS, TILE_TOKENS>(simd, sweep, &inputs[..last], &mut outputs[..last]);
    }
    let kernels: [_; TILE_TOKENS] =
        [add_tiles::<BITS, 1>, add_tiles::<BITS, 2>, add_tiles::<BITS, 3>, add_tiles::<BITS, 4>];
    kernels[inputs.len() - last - 1](simd, sweep, &inputs[last..], &mut outputs[last..]);
}

/// Adds a block's products to `outputs`, which are a whole number of tiles.
fn add_tiles<const BITS: usize, const TOKENS: usize>(
    simd: Avx2,
    sweep: &mut Sweep,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    vectorize!(simd, {
        super::align_stack_frame();
        let mut signed = [[[0; GROUP / 4]; TOKENS]; BLOCK_GROUPS];
        let mut dots = [[i32x16::splat(simd, 0); 2]; TOKENS];
        let outputs = outputs.as_chunks_mut::<TOKENS>().0;
        for (inputs, outputs) in inputs.as_chunks::<TOKENS>().0.iter().zip(outputs) {
            for (token, input) in inputs.iter().enumerate() {
                for (signed, stored) in signed.iter_mut().zip(&input.quads) {
                    (i32x8::load_array_ref(simd, stored) ^ ZEROS).store_array(&mut signed[token]);
                }
            }
            // The compiler would otherwise move these between the registers and the stack for nothing.
            let dots = std::hint::black_box(&mut dots);
            dots.fill([i32x16::splat(simd, 0); 2]);
            let runs = sweep.block.groups::<BITS>().chunks(RUN_GROUPS);
            for (run, (groups, signed)) in runs.zip(signed.as_chunks::<RUN_GROUPS>().0).enumerate()
            {
                for half in 0..2 {
                    sweep.prefetch(simd);
                    let mut sums = [i16x32::splat(simd, 0); TOKENS];
                    for (sums, input) in sums.iter_mut().zip(inputs) {
                        *sums = i32x16::splat(simd, input.run_offsets[run]).bitcast();
                    }
                    for (words, inputs) in groups.iter().zip(std::hint::black_box(&signed[..])) {
                        add_group(simd, (words, half), inputs, &mut sums);
                    }
                    for (dots, sums) in dots.iter_mut().zip(sums) {
                        dots[half] += sums.pairwise_dot_product(i16x32::splat(simd, 1));
                    }
                }
            }
            for token in 0..TOKENS {
                sweep.add_scaled(dots[token], &inputs[token], &mut outputs[token]);
            }
        }
    });
}

/// Adds the products of one group of each token with rows 0 to 15 of a group's `words`, or with rows 16 to 31.
#[inline(always)]
fn add_group<const BITS: usize, const TOKENS: usize>(
    simd: Avx2,
    (words, half): (&[[Line; 2]; BITS], usize),
    inputs: &[[i32; GROUP / 4]; TOKENS],
    sums: &mut [i16x32<Avx2>; TOKENS],
) {
    for (word, lines) in words.iter().enumerate() {
        for quad in 0..8 / BITS {
            let mut weights = lines[half].words(simd);
            if BITS == codebook::BITS {
                weights =
                    simd.look_up(&const { codebook::table(PEAK) }, weights >> (quad * BITS) as u32);
            }
            for (sums, inputs) in sums.iter_mut().zip(inputs) {
                *sums += unsigned_pair_products(simd, weights, inputs[word * 8 / BITS + quad]);
            }
        }
    }
}
