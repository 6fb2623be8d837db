//! The 16 levels of [weights of 4 bits](crate::matrix::four_bits): how a kernel looks them up, and how a
//! conversion chooses them.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};
use half::bf16;

use super::levels::{LEVELS, NEGATIVE};
use super::{Floats, GROUP, InstructionSet, Instructions, Line};
use crate::matrix::rotated::{BLOCK_LINES, Block, HEADER_LINES, LEAST_SCALE};

pub(crate) const BITS: usize = 4;

/// The root mean squares that are tried for a block's levels.
const TRIED_SIZES: [f32; 9] = [6.3, 6.55, 6.8, 7.05, 7.3, 7.55, 7.8, 8.05, 8.3];

/// A table of 16 bytes, four times over, as a byte shuffle takes it.
pub(super) const fn table(plus: i8) -> Line {
    let (mut bytes, mut index) = ([0; 64], 0);
    while index < bytes.len() {
        bytes[index] = (LEVELS[index % LEVELS.len()] + plus).cast_unsigned();
        index += 1;
    }
    Line(bytes)
}

/// The signed levels of the first quad (0) or the second (1) of each of a line's words.
#[inline(always)]
pub(super) fn levels<S: Instructions>(simd: S, words: i32x16<S>, quad: usize) -> i32x16<S> {
    simd.look_up(&const { table(0) }, words >> (BITS * quad) as u32)
}

/// Turns a block into one of 8 bits, which it returns.
#[inline(always)]
pub(super) fn widen<'a, S: Instructions>(
    simd: S,
    block: &[Line],
    room: &'a mut [Line; BLOCK_LINES],
) -> &'a [Line] {
    let (header, wide) = room.split_at_mut(HEADER_LINES);
    header.copy_from_slice(&block[..HEADER_LINES]);
    let packed = Block::new(block, block).groups::<BITS>().as_flattened();
    vectorize!(simd, {
        for (lines, wide) in packed.iter().zip(wide.as_chunks_mut::<4>().0) {
            let words = [lines[0].words(simd), lines[1].words(simd)];
            for (index, wide) in wide.iter_mut().enumerate() {
                levels(simd, words[index % 2], index / 2).store_array(bytemuck::cast_mut(wide));
            }
        }
    });
    &room[..HEADER_LINES + 4 * packed.len()]
}

/// The scale with which a block of rotated weights is rounded best.
pub(crate) fn best_scale(set: InstructionSet, block: &[Floats]) -> bf16 {
    dispatch!(set, simd => vectorize!(simd, {
        let mut squares = f32x16::splat(simd, 0.0);
        for group in block {
            let [low, high] = group.load(simd);
            squares += low * low + high * high;
        }
        let size = (total(squares) / (block.len() * GROUP) as f32).sqrt().max(LEAST_SCALE);
        // The best levels are those that make the smallest angle with the weights.
        let (mut best_product, mut best_scale) = (0.0, 0.0);
        for tried in TRIED_SIZES {
            let (product, squares) = fit(simd, block, tried / size);
            let scale = product / squares;
            if product * scale > best_product * best_scale {
                (best_product, best_scale) = (product, scale);
            }
        }
        bf16::from_f32(best_scale)
    }))
}

/// Finds the index of the level that is nearest to each weight.
pub(crate) fn round(
    set: InstructionSet,
    block: &[Floats],
    scale: f32,
    indexes: &mut [[u8; GROUP]],
) {
    let limits: [f32; NEGATIVE - 1] = std::array::from_fn(|step| midpoint(step + 1) * scale);
    dispatch!(set, simd => vectorize!(simd, {
        for (group, indexes) in block.iter().zip(indexes) {
            for (index, &value) in indexes.iter_mut().zip(&group.0) {
                *index = u8::from(value < 0.0) * NEGATIVE as u8;
                for limit in limits {
                    *index += u8::from(value.abs() > limit);
                }
            }
        }
    }));
}

/// Finds the nearest levels to `block` times `factor`. Returns their dot product with the block, and their
/// squared length.
#[inline(always)]
fn fit<S: Simd>(simd: S, block: &[Floats], factor: f32) -> (f32, f32) {
    let [mut products, mut squares] = [f32x16::splat(simd, 0.0); 2];
    for group in block {
        for values in group.load(simd) {
            let (scaled, mut levels) =
                (values.abs() * factor, f32x16::splat(simd, LEVELS[0].into()));
            for (step, &level) in LEVELS[..NEGATIVE].iter().enumerate().skip(1) {
                levels = scaled
                    .simd_gt(midpoint(step))
                    .select(f32x16::splat(simd, level.into()), levels);
            }
            products += values.abs() * levels;
            squares += levels * levels;
        }
    }
    (total(products), total(squares))
}

/// The value halfway between a positive level and the one below it.
#[inline(always)]
fn midpoint(step: usize) -> f32 {
    f32::from(LEVELS[step - 1] + LEVELS[step]) / 2.0
}

/// The sum of the lanes, in an order that is the same with any instructions.
#[inline(always)]
fn total<S: Simd>(lanes: f32x16<S>) -> f32 {
    lanes.to_array().into_iter().sum()
}
