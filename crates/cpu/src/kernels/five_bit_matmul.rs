//! Products with [rotated weights of 5 bits](crate::matrix::five_bits).
//!
//! A few tokens are multiplied as the weights are unpacked. For more tokens, each block is first widened
//! to 8 bits for the other kernels. Both ways give the same integer sums.

use fearless_simd::prelude::*;
use fearless_simd::{i8x64, i32x8, i32x16};

use super::five_bit_words::{self, BITS, ZERO};
use super::rotated_matmul::Sweep;
use super::rotation::{BLOCK_GROUPS, Rounded, ZEROS};
use super::{Floats, GROUP, InstructionSet, Instructions, Line};
use crate::matrix::rotated::{BLOCK_LINES, Block, GROUP_LINES, HEADER_LINES, strip_lines};

/// The most tokens that [`multiply`] takes.
pub(super) const FEW_TOKENS: usize = 4;
pub(super) const PACKED_LINES: usize = strip_lines(BITS, BLOCK_GROUPS);

type Group = [[Line; 2]; BITS];
type Kernel<S> = fn(S, &[Line], &[Rounded], &mut [Floats]);

/// Takes what [`multiply_rotated`](super::rotated_product::multiply_rotated) takes.
pub(super) fn multiply<S: Instructions>(
    simd: S,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    let kernels: [Kernel<S>; FEW_TOKENS] = [
        multiply_tile::<S, 1>,
        multiply_tile::<S, 2>,
        multiply_tile::<S, 3>,
        multiply_tile::<S, 4>,
    ];
    kernels[outputs.len() - 1](simd, strip, inputs, outputs);
}

fn multiply_tile<S: Instructions, const TOKENS: usize>(
    simd: S,
    strip: &[Line],
    inputs: &[Rounded],
    outputs: &mut [Floats],
) {
    vectorize!(simd, {
        super::align_stack_frame();
        let blocks = strip.chunks(PACKED_LINES).zip(inputs.as_chunks::<TOKENS>().0);
        let mut signed = [[[0; GROUP / 4]; BLOCK_GROUPS]; TOKENS];
        for (index, (lines, inputs)) in blocks.enumerate() {
            let mut dots = [[i32x16::splat(simd, 0); 2]; TOKENS];
            for token in 0..TOKENS {
                let sum =
                    make_signed(simd, &inputs[token], &mut signed[token][..groups(lines).len()]);
                dots[token] = [i32x16::splat(simd, -i32::from(ZERO) * sum); 2];
            }
            prefetch_next(simd, &lines[..HEADER_LINES]);
            for (group, weights) in (0..BLOCK_GROUPS).zip(groups(lines)) {
                add_dots(simd, (weights, 0), (&signed, group), &mut dots);
                add_dots(simd, (weights, 1), (&signed, group), &mut dots);
            }
            let sweep = Sweep::new(Block::new(lines, lines), index == 0, 1);
            for token in 0..TOKENS {
                sweep.add_scaled(dots[token], &inputs[token], &mut outputs[token]);
            }
        }
    });
}

/// Adds the dot products of one group of each token with 16 of a group's rows, as they are stored.
#[inline(always)]
fn add_dots<S: Instructions, const TOKENS: usize>(
    simd: S,
    (weights, half): (&Group, usize),
    (inputs, group): (&[[[i32; GROUP / 4]; BLOCK_GROUPS]; TOKENS], usize),
    dots: &mut [[i32x16<S>; 2]; TOKENS],
) {
    prefetch_next(simd, &weights.as_flattened()[half * BITS..][..BITS]);
    // Loading the inputs again is quicker than keeping them, for which AVX2 lacks the registers.
    let (inputs, weights) = (std::hint::black_box(inputs), unpack(simd, weights, half));
    for token in 0..TOKENS {
        dots[token][half] += simd.dot(BITS, &weights, &inputs[token][group], 0);
    }
}

/// Prefetches the same lines of the next block.
#[inline(always)]
fn prefetch_next<S: Instructions>(simd: S, lines: &[Line]) {
    for line in 0..lines.len() {
        simd.prefetch_near(lines.as_ptr().wrapping_add(PACKED_LINES + line));
    }
}

/// Takes 128 off each stored input, and returns the sum of the results.
#[inline(always)]
fn make_signed<S: Simd>(simd: S, input: &Rounded, signed: &mut [[i32; GROUP / 4]]) -> i32 {
    // Each half of a word has a sum of its own, and their totals fit in 15 bits.
    let mut sums = i32x8::splat(simd, 0);
    for (signed, stored) in signed.iter_mut().zip(&input.quads) {
        let stored = i32x8::load_array_ref(simd, stored);
        (stored ^ ZEROS).store_array(signed);
        sums += (stored & 0x00ff_00ff) + ((stored >> 8) & 0x00ff_00ff);
    }
    let sums = sums.reduce_sum();
    (sums >> 16) + (sums & 0xffff) - 128 * size_of_val(signed) as i32
}

/// Turns a block into one of 8 bits with the same weights, which it returns.
pub(crate) fn widen<'a>(
    set: InstructionSet,
    block: &[Line],
    room: &'a mut [Line; BLOCK_LINES],
) -> &'a [Line] {
    let (header, wide) = room.split_at_mut(HEADER_LINES);
    header.copy_from_slice(&block[..HEADER_LINES]);
    dispatch!(set, simd => vectorize!(simd, {
        for (weights, wide) in groups(block).iter().zip(wide.as_chunks_mut::<GROUP_LINES>().0) {
            for half in 0..2 {
                for (quad, stored) in unpack(simd, weights, half).iter().enumerate() {
                    (stored.bitcast::<i8x64<_>>() - ZERO).store_array(bytemuck::cast_mut(&mut wide[2 * quad + half]));
                }
            }
        }
    }));
    &room[..HEADER_LINES + groups(block).len() * GROUP_LINES]
}

#[inline(always)]
fn groups(block: &[Line]) -> &[Group] {
    block[HEADER_LINES..].as_chunks().0.as_chunks().0
}

/// The stored quants of rows 0 to 15, or of rows 16 to 31.
#[inline(always)]
fn unpack<S: Simd>(simd: S, group: &Group, half: usize) -> [i32x16<S>; GROUP / 4] {
    let mut words = [i32x16::splat(simd, 0); BITS];
    for (words, lines) in words.iter_mut().zip(group) {
        *words = lines[half].words(simd);
    }
    five_bit_words::unpack(words)
}
