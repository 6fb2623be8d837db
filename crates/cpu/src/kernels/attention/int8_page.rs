//! A page of keys and values in 8 bits.
//!
//! A key or a value is rotated by a Hadamard matrix, which spreads any large dimension over all the
//! others, and then rounded with a scale of its own. A page's keys and its values each have a [`Square`] for each
//! group of 32 dimensions. The softmax needs the scales of both, so they all come before the keys.

use bytemuck::{cast_mut, cast_ref, cast_slice, cast_slice_mut};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use crate::kernels::rotation::hadamard;
use crate::kernels::{Floats, Line};

/// Thirty-two rows of 32 bytes, of which a dot product takes one row. Among the keys a row is a
/// token, and among the values it is a dimension.
///
/// Column `c` of row `r` is byte `c / 8` of the word at `[r / 16][c % 8][r % 16]`. So a SIMD lane
/// holds a row, and the even or the odd bytes of a word are two columns that lie 16 apart.
pub(super) type Square = [[[i32; 16]; 8]; 2];

pub(super) const SCALE_LINES: usize = size_of::<[Floats; 2]>() / size_of::<Line>();
pub(super) const SQUARE_LINES: usize = size_of::<Square>() / size_of::<Line>();

/// The sizes of a page's keys and of its values, if a head has this many groups of dimensions.
pub(super) fn lines(groups: usize) -> [usize; 2] {
    [SCALE_LINES + groups * SQUARE_LINES, groups * SQUARE_LINES]
}

/// The scales of a page's keys and of its values, and the squares of its keys.
#[inline(always)]
pub(super) fn parts(keys: &[Line]) -> (&[Floats; 2], &[Square]) {
    let (scales, squares) = keys.split_first_chunk::<SCALE_LINES>().expect("a page has scales");
    (cast_ref(scales), cast_slice(squares))
}

#[inline(always)]
fn parts_mut(keys: &mut [Line]) -> (&mut [Floats; 2], &mut [Square]) {
    let (scales, squares) = keys.split_first_chunk_mut::<SCALE_LINES>().expect("a page has scales");
    (cast_mut(scales), cast_slice_mut(squares))
}

#[inline(always)]
pub(super) fn store<S: Simd>(
    simd: S,
    key: &mut [Floats],
    value: &mut [Floats],
    page: [&mut [Line]; 2],
    offset: usize,
) {
    let [keys, values] = page;
    let (([key_scales, value_scales], keys), values) =
        (parts_mut(keys), cast_slice_mut::<_, Square>(values));
    hadamard(simd, key);
    hadamard(simd, value);
    let (for_key, for_value) = (Rounding::of(simd, key, 127.0), Rounding::of(simd, value, 127.0));
    let is_finite = for_key.scale.is_finite() && for_value.scale.is_finite();
    (key_scales.0[offset], value_scales.0[offset]) =
        if is_finite { (for_key.scale, for_value.scale) } else { (f32::NAN, 0.0) };

    for (square, group) in keys.iter_mut().zip(&*key) {
        let (even, odd) = (for_key.pairs(group.load(simd)) & 0x00ff_00ff).split();
        for (line, word) in square[offset / 16].iter_mut().zip((even | (odd << 8)).to_array()) {
            line[offset % 16] = word;
        }
    }
    for (square, group) in values.iter_mut().zip(&*value) {
        let pairs = for_value.pairs(group.load(simd));
        set_column(&mut square[0], offset, pairs.to_array());
        set_column(&mut square[1], offset, (pairs >> 16).to_array());
    }
}

pub(super) fn copy(source: [&[Line]; 2], from: usize, target: [&mut [Line]; 2], to: usize) {
    let ([keys, values], [target_keys, target_values]) = (source, target);
    let ((scales, keys), (target_scales, target_keys)) = (parts(keys), parts_mut(target_keys));
    scales.iter().zip(target_scales).for_each(|(scales, target)| target.0[to] = scales.0[from]);
    for (square, target) in keys.iter().zip(target_keys) {
        for (line, target) in square[from / 16].iter().zip(&mut target[to / 16]) {
            target[to % 16] = line[from % 16];
        }
    }
    for (rows, target) in
        cast_slice::<_, [[i32; 16]; 8]>(values).iter().zip(cast_slice_mut(target_values))
    {
        set_column(target, to, rows[from % 8].map(|word| word >> (from / 8 * 8)));
    }
}

/// Sets one column of 16 rows to the lowest bytes of `words`.
#[inline(always)]
fn set_column(rows: &mut [[i32; 16]; 8], column: usize, words: [i32; 16]) {
    let shift = column / 8 * 8;
    for (stored, word) in rows[column % 8].iter_mut().zip(words) {
        *stored = *stored & !(0xff << shift) | (word & 0xff) << shift;
    }
}

/// The scale with which some numbers are rounded to integers.
#[derive(Clone, Copy)]
pub(super) struct Rounding {
    /// What an integer is worth. It is not finite if one of the numbers was not.
    pub(super) scale: f32,
    inverse: f32,
}

impl Rounding {
    /// Maps `largest` to `limit`.
    #[inline(always)]
    pub(super) fn new(largest: f32, limit: f32) -> Self {
        let inverse = if largest > 1e-30 { limit / largest } else { 0.0 };
        Self { scale: largest * limit.recip(), inverse }
    }

    /// Maps the largest magnitude in `head` to `limit`.
    #[inline(always)]
    pub(super) fn of<S: Simd>(simd: S, head: &[Floats], limit: f32) -> Self {
        let mut largest = i32x16::splat(simd, 0);
        for group in head {
            let [low, high] = group.load(simd);
            largest = largest.max(magnitude_bits(low).max(magnitude_bits(high)));
        }
        Self::new(f32::from_bits(largest.reduce_max().cast_unsigned()), limit)
    }

    /// Rounds 32 numbers to 16 bits. Word `i` has numbers `i` and `i + 16`.
    #[inline(always)]
    pub(super) fn pairs<S: Simd>(self, [low, high]: [f32x16<S>; 2]) -> i32x16<S> {
        let low: i32x16<S> = (low * self.inverse + ROUNDER).bitcast();
        let high: i32x16<S> = (high * self.inverse + ROUNDER).bitcast();
        (low & 0xffff) | (high << 16)
    }
}

/// Adding this to a magnitude of at most 2^22 rounds it to an integer, which is then the difference
/// between the bits of the sum and the bits of this constant.
pub(super) const ROUNDER: f32 = (3 << 22) as f32;

/// These have the same order as the magnitudes, and make NaN the largest of all.
#[inline(always)]
fn magnitude_bits<S: Simd>(numbers: f32x16<S>) -> i32x16<S> {
    numbers.abs().bitcast()
}
