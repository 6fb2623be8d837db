//! The product of [`rotated_matmul`] for AVX2, with the same bits and about half the multiplications.
//!
//! A [run](super::narrow_tile) is one group. Its sums wrap around on the way, but the
//! [limits on lengths](super::rotation::INPUT_LENGTH) ensure that the final ones fit.

use bytemuck::cast_mut;
use fearless_simd::prelude::*;
use fearless_simd::{Avx2, i16x32};

use super::checksum::Fletcher;
use super::instructions::pair_products;
use super::narrow_tile::{MOST_TOKENS, Room};
use super::rotated_matmul::{self, Sweep};
use super::rotation::{BLOCK_GROUPS, Rounded, ZEROS};
use super::{Floats, eight_steps, even_ranges};
use crate::matrix::rotated::{BITS, Block, HEADER_LINES};

/// Finding the offsets costs as much as one more token, which fewer tokens than this do not repay.
const LEAST_TOKENS: usize = 4;

type Kernel = fn(Avx2, &mut Room, &mut Sweep, &[Rounded], &mut [Floats]);

/// Does what [`rotated_matmul::add_block`] does.
pub(super) fn add_block(
    simd: Avx2,
    room: &mut Room,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    if outputs.len() < LEAST_TOKENS {
        return rotated_matmul::add_block::<_, BITS>(
            simd, block, is_first, inputs, outputs, checksum,
        );
    }
    let tiles = even_ranges(outputs.len(), MOST_TOKENS);
    let sweep = &mut Sweep::new(block, is_first, tiles.len());
    for tile in tiles {
        let kernel = if tile.start == 0 { kernel::<true> } else { kernel::<false> }(tile.len());
        kernel(simd, room, sweep, &inputs[tile.clone()], &mut outputs[tile]);
    }
    if let Some(checksum) = checksum {
        vectorize!(simd, checksum.add_lines(simd, block.lines));
    }
}

/// [`add_tile`], compiled for this many tokens.
fn kernel<const IS_FIRST: bool>(tokens: usize) -> Kernel {
    match tokens {
        3 => add_tile::<IS_FIRST, 3>,
        4 => add_tile::<IS_FIRST, 4>,
        5 => add_tile::<IS_FIRST, 5>,
        6 => add_tile::<IS_FIRST, 6>,
        _ => unreachable!(),
    }
}

/// A block's first tile finds each group's offsets as it comes to them. So it reads the weights in their order
/// and at an even pace, at which memory can deliver them.
fn add_tile<const IS_FIRST: bool, const TOKENS: usize>(
    simd: Avx2,
    Room { sums: room, offsets, .. }: &mut Room,
    shared: &mut Sweep,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    vectorize!(simd, {
        let (mut sweep, inputs, quads) = (*shared, &inputs[..TOKENS], eight_steps());
        sweep.prefetch_lines(simd, HEADER_LINES);
        let groups = sweep.block.groups::<BITS>();
        for (group, weights) in groups.iter().enumerate() {
            // With a check of this index the compiler would know the loop's length, and unroll it into more code
            // than a processor keeps decoded.
            let group = group % BLOCK_GROUPS;
            for half in 0..2 {
                let mut offset = offsets[group][half].words(simd).bitcast();
                if IS_FIRST {
                    offset = i16x32::splat(simd, 0);
                    for weights in std::hint::black_box(weights) {
                        offset -= pair_products(simd, ZEROS, weights[half].words(simd));
                    }
                    offset.store_array(cast_mut(&mut offsets[group][half]));
                }
                let mut sums = [offset; TOKENS];
                in_order!(quad in quads => {
                    sweep.prefetch_lines(simd, 1);
                    let weights = weights[quad][half].words(simd);
                    for (sums, input) in sums.iter_mut().zip(inputs) {
                        *sums += pair_products(simd, input.quads[group][quad], weights);
                    }
                });
                room.set(group, half, sums);
            }
        }
        room.add_to(simd, &sweep, groups.len(), inputs, outputs);
        *shared = sweep;
    });
}
