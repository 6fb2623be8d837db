//! Loops over a whole vocabulary's logits, written to use SIMD instructions.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f32x16, i32x16};

use crate::Token;

/// Compiles `work`, and all that is inlined into it, for the widest SIMD instructions that the
/// machine has. That changes no result, since the compiler never reorders float operations.
#[inline(always)]
pub(crate) fn vectorized<T>(work: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _ => work())
}

/// What one sweep over a row of logits finds.
#[derive(Clone)]
pub(crate) struct Survey {
    /// Whether no logit is NaN or infinite.
    pub(crate) is_finite: bool,
    /// The highest logit in each chunk of the row.
    pub(crate) peaks: Vec<f32>,
}

impl Survey {
    /// Sweeps the first `groups` of every `stride`th entry of `row`, in chunks of `each`.
    pub(crate) fn of(row: &[[f32; 32]], stride: usize, groups: usize, each: usize) -> Self {
        let mut peaks = Vec::with_capacity(groups.div_ceil(each));
        // Compared by their bits, NaN and infinity have a greater magnitude than any number.
        let largest = dispatch!(Level::new(), simd => {
            let mut largest = i32x16::splat(simd, 0);
            for first in (0..groups).step_by(each) {
                let mut most = i32x16::splat(simd, rank(f32::NEG_INFINITY));
                for group in first..groups.min(first + each) {
                    for bits in halves(simd, &row[group * stride]) {
                        largest = largest.max(bits & i32::MAX);
                        most = most.max(ranks(bits));
                    }
                }
                peaks.push(of_rank(most.reduce_max()));
            }
            largest.reduce_max()
        });
        Self { is_finite: f32::from_bits(largest.cast_unsigned()).is_finite(), peaks }
    }
}

/// The highest logit, or minus infinity if there is none.
#[inline(always)]
pub(crate) fn highest(logits: &[(Token, f32)]) -> f32 {
    let mut most = rank(f32::NEG_INFINITY);
    for &(_, logit) in logits {
        most = most.max(rank(logit));
    }
    of_rank(most)
}

/// The same for groups of logits, each with a word that has a bit for every logit that counts.
#[inline(always)]
pub(crate) fn highest_in_groups<'a>(groups: impl Iterator<Item = (&'a [f32; 32], u32)>) -> f32 {
    of_rank(dispatch!(Level::new(), simd => {
        let lowest = i32x16::splat(simd, rank(f32::NEG_INFINITY));
        let lanes = i32x16::from_slice(simd, &std::array::from_fn::<_, 16, _>(|lane| 1 << lane));
        let mut most = lowest;
        for (group, word) in groups {
            for (bits, word) in halves(simd, group).into_iter().zip([word, word >> 16]) {
                let is_out = (lanes & word.cast_signed()).simd_eq(0);
                most = most.max(is_out.select(lowest, ranks(bits)));
            }
        }
        most.reduce_max()
    }))
}

#[inline(always)]
fn halves<S: Simd>(simd: S, group: &[f32; 32]) -> [i32x16<S>; 2] {
    let (low, high) = group.split_at(16);
    [f32x16::from_slice(simd, low).bitcast(), f32x16::from_slice(simd, high).bitcast()]
}

/// Maps a float's bits to an integer of the same order, and back again.
#[inline(always)]
fn flip(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}

#[inline(always)]
fn rank(logit: f32) -> i32 {
    flip(logit.to_bits().cast_signed())
}

#[inline(always)]
fn ranks<S: Simd>(bits: i32x16<S>) -> i32x16<S> {
    bits ^ ((bits >> 31) & i32::MAX)
}

#[inline(always)]
fn of_rank(rank: i32) -> f32 {
    f32::from_bits(flip(rank).cast_unsigned())
}
