//! The product with [weights of 4 bits](crate::matrix::four_bits) for AVX2, with the same bits as the others.
//!
//! The levels are so small that a [run](super::narrow_tile) is two groups. Here the weights are the unsigned
//! factors and the inputs the signed ones, because the correction for that then depends only on the inputs, and
//! was [made when they were rounded](Rounded::run_offsets).

use bytemuck::cast_mut;
use fearless_simd::prelude::*;
use fearless_simd::{Avx2, i16x32, i32x8, i32x16};

use super::checksum::Fletcher;
use super::codebook::{self, BITS};
use super::instructions::unsigned_pair_products;
use super::levels::PEAK;
use super::narrow_tile::{MOST_TOKENS, Room};
use super::rotated_matmul::Sweep;
use super::rotation::{BLOCK_GROUPS, RUN_GROUPS, Rounded, ZEROS};
use super::{Floats, Instructions, eight_steps, even_ranges};
use crate::matrix::rotated::{Block, HEADER_LINES};

/// The most tokens whose sums leave two registers for looking up the levels.
const LOOKING_TOKENS: usize = 4;

/// Where a tile gets its levels. A block's only tile looks them up. The first of several also keeps them,
/// for the later ones to read.
const ONLY: u8 = 0;
const FIRST: u8 = 1;
const LATER: u8 = 2;

type Kernel = fn(Avx2, &mut Room, &mut Sweep, &[Rounded], &mut [Floats]);

/// Does what [`rotated_matmul::add_block`](super::rotated_matmul::add_block) does.
pub(super) fn add_block(
    simd: Avx2,
    room: &mut Room,
    block: Block,
    is_first: bool,
    inputs: &[Rounded],
    outputs: &mut [Floats],
    checksum: Option<&mut Fletcher>,
) {
    let tokens = outputs.len();
    if tokens <= LOOKING_TOKENS {
        kernel::<ONLY>(tokens)(simd, room, &mut Sweep::new(block, is_first, 1), inputs, outputs);
    } else {
        let first = tokens.div_ceil(2).min(LOOKING_TOKENS);
        let later = even_ranges(tokens - first, MOST_TOKENS);
        let sweep = &mut Sweep::new(block, is_first, 1 + later.len());
        kernel::<FIRST>(first)(simd, room, sweep, &inputs[..first], &mut outputs[..first]);
        for tile in later.map(|tile| first + tile.start..first + tile.end) {
            let add_tile = kernel::<LATER>(tile.len());
            add_tile(simd, room, sweep, &inputs[tile.clone()], &mut outputs[tile]);
        }
    }
    if let Some(checksum) = checksum {
        vectorize!(simd, checksum.add_lines(simd, block.lines));
    }
}

/// [`add_tile`], compiled for this many tokens.
fn kernel<const PLACE: u8>(tokens: usize) -> Kernel {
    match tokens {
        1 if const { PLACE == ONLY } => add_tile::<PLACE, 1>,
        2 if const { PLACE != FIRST } => add_tile::<PLACE, 2>,
        3 => add_tile::<PLACE, 3>,
        4 => add_tile::<PLACE, 4>,
        5 if const { PLACE == LATER } => add_tile::<PLACE, 5>,
        6 if const { PLACE == LATER } => add_tile::<PLACE, 6>,
        _ => unreachable!(),
    }
}

fn add_tile<const PLACE: u8, const TOKENS: usize>(
    simd: Avx2,
    Room { sums: room, levels: kept, signed, .. }: &mut Room,
    shared: &mut Sweep,
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    vectorize!(simd, {
        let (mut sweep, inputs, quads) = (*shared, &inputs[..TOKENS], eight_steps());
        for (token, input) in inputs.iter().enumerate() {
            for (signed, stored) in signed.iter_mut().zip(&input.quads) {
                (i32x8::load_array_ref(simd, stored) ^ ZEROS).store_array(&mut signed[token]);
            }
        }
        sweep.prefetch_lines(simd, HEADER_LINES);
        let groups = sweep.block.groups::<BITS>();
        let groups = &groups[..groups.len().min(BLOCK_GROUPS)];
        let runs = groups.len().div_ceil(RUN_GROUPS);
        for run in 0..runs {
            for half in 0..2 {
                let mut sums = [i16x32::splat(simd, 0); TOKENS];
                for (sums, input) in sums.iter_mut().zip(inputs) {
                    *sums = i32x16::splat(simd, input.run_offsets[run]).bitcast();
                }
                for group in RUN_GROUPS * run..groups.len().min(RUN_GROUPS * (run + 1)) {
                    let (words, kept, signed) = (&groups[group], &mut kept[group], &signed[group]);
                    in_order!(quad in quads => {
                        sweep.prefetch_lines(simd, quad % 2);
                        let levels = match PLACE {
                            LATER => kept[quad][half].words(simd),
                            _ => simd.look_up(
                                &const { codebook::table(PEAK) },
                                words[quad / 2][half].words(simd) >> (quad % 2 * BITS) as u32,
                            ),
                        };
                        if PLACE == FIRST {
                            levels.store_array(cast_mut(&mut kept[quad][half]));
                        }
                        for (sums, inputs) in sums.iter_mut().zip(signed) {
                            *sums += unsigned_pair_products(simd, levels, inputs[quad]);
                        }
                    });
                }
                room.set(run, half, sums);
            }
        }
        room.add_to(simd, &sweep, runs, inputs, outputs);
        *shared = sweep;
    });
}
