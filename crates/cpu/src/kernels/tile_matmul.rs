//! The product of [`rotated_matmul`] on AMX's tile registers, with the same bits.
//!
//! Only the integer dot products move to the tiles, and those are exact. Tiles 0 to 3 hold the sums of
//! 32 tokens by 32 rows, tiles 4 and 5 hold inputs, and tiles 6 and 7 hold weights.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::checksum::Fletcher;
use super::rotated_matmul::{self, Sweep};
use super::rotation::{BLOCK, BLOCK_GROUPS, Rounded};
use super::tiles::{TILE_ROW_BYTES, TILE_ROWS, Tiles};
use super::{Floats, GROUP, Instructions, Line};
use crate::matrix::rotated::{BITS, Block};

/// A tile takes as long for one token as for 16, so fewer than this many are left to the vectors.
const LEAST_TOKENS: usize = 4;
const INPUT_STRIDE: usize = size_of::<Rounded>();
/// Both weights and sums have a line for rows 0 to 15, and then one for rows 16 to 31.
const PAIR_STRIDE: usize = 2 * size_of::<Line>();

/// Does what [`rotated_matmul::add_block`] does.
pub(super) fn add_block<S: Instructions>(
    simd: S,
    tiles: &mut impl Tiles,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    if block.groups::<BITS>().len() < BLOCK_GROUPS || inputs.len() < LEAST_TOKENS {
        return rotated_matmul::add_block::<_, BITS>(
            simd, block, is_first, inputs, outputs, checksum,
        );
    }
    vectorize!(simd, {
        let mut sweep = Sweep::new(block, is_first, inputs.len().div_ceil(2 * TILE_ROWS));
        let mut dots = [[Line::zeroed(); 2]; 2 * TILE_ROWS];
        for (inputs, outputs) in inputs.chunks(dots.len()).zip(outputs.chunks_mut(dots.len())) {
            dot_products(simd, tiles, &mut sweep, inputs, cast_slice_mut(&mut dots));
            for (([low, high], input), output) in dots.iter().zip(inputs).zip(outputs) {
                let offsets = sweep.offsets(simd);
                let dots = [low.words(simd) + offsets[0], high.words(simd) + offsets[1]];
                sweep.add_scaled(dots, input, output);
            }
        }
        if let Some(checksum) = checksum {
            checksum.add_lines(simd, block.lines);
        }
    });
}

/// The dot products of a whole block with the `inputs` of up to 32 tokens.
#[inline(always)]
fn dot_products<S: Instructions>(
    simd: S,
    tiles: &mut impl Tiles,
    sweep: &mut Sweep,
    inputs: &[Rounded],
    dots: &mut [u8],
) {
    let has_two_tiles = inputs.len() > TILE_ROWS;
    let mut padded;
    let inputs: &[u8] = if inputs.len().is_multiple_of(TILE_ROWS) {
        cast_slice(inputs)
    } else {
        padded = [Rounded::zeroed(); 2 * TILE_ROWS];
        padded[..inputs.len()].copy_from_slice(inputs);
        cast_slice(&padded)
    };
    tiles.zero::<0>();
    tiles.zero::<1>();
    tiles.zero::<2>();
    tiles.zero::<3>();
    for column in (0..BLOCK).step_by(TILE_ROW_BYTES) {
        let weights: &[u8] =
            cast_slice(&sweep.block.groups::<BITS>()[column / GROUP..BLOCK_GROUPS]);
        tiles.load::<4, INPUT_STRIDE>(&inputs[column..]);
        tiles.load::<6, PAIR_STRIDE>(weights);
        tiles.add_product::<0, 4, 6>();
        tiles.load::<7, PAIR_STRIDE>(&weights[TILE_ROW_BYTES..]);
        tiles.add_product::<1, 4, 7>();
        if has_two_tiles {
            tiles.load::<5, INPUT_STRIDE>(&inputs[TILE_ROWS * INPUT_STRIDE + column..]);
            tiles.add_product::<2, 5, 6>();
            tiles.add_product::<3, 5, 7>();
        }
        for _ in 0..TILE_ROW_BYTES / GROUP {
            sweep.prefetch(simd);
        }
    }
    tiles.store::<0, PAIR_STRIDE>(dots);
    tiles.store::<1, PAIR_STRIDE>(&mut dots[TILE_ROW_BYTES..]);
    if has_two_tiles {
        let dots = &mut dots[TILE_ROWS * PAIR_STRIDE..];
        tiles.store::<2, PAIR_STRIDE>(dots);
        tiles.store::<3, PAIR_STRIDE>(&mut dots[TILE_ROW_BYTES..]);
    }
}
