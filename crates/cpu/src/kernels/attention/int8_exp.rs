//! The exponentials of the softmax over keys of 8 bits. Scores are exponents of two.

use bytemuck::{cast_slice, cast_slice_mut};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u32x16};

use super::int8_page::ROUNDER;
use crate::kernels::{Floats, GROUP, Instructions};

/// A weight of one, in the units in which a span's weights are added up.
const UNIT_WEIGHT: f32 = (1 << 22) as f32;
/// Two to any lower power counts as zero, since products would turn subnormal and slow.
const LEAST_POWER: f32 = -40.0;

/// What is known of one query's weights in a span, lane by lane.
#[derive(Clone, Copy)]
pub(super) struct Tally<S: Simd> {
    /// The sum of the bits of [`ROUNDER`] plus each weight, in units of [`UNIT_WEIGHT`].
    total: u32x16<S>,
    /// The bits of the largest product of a weight and its value's scale. Those are never negative, so their
    /// bits have the order of their values, with NaN above all.
    largest: u32x16<S>,
}

impl<S: Simd> Tally<S> {
    #[inline(always)]
    pub(super) fn new(simd: S) -> Self {
        Self { total: u32x16::splat(simd, 0), largest: u32x16::splat(simd, 0) }
    }

    #[inline(always)]
    pub(super) fn total(self, blocks: usize) -> f32 {
        let rounders = ROUNDER.to_bits().wrapping_mul((GROUP * blocks) as u32);
        self.total.reduce_sum().wrapping_sub(rounders) as f32 / UNIT_WEIGHT
    }

    #[inline(always)]
    pub(super) fn largest(self) -> f32 {
        f32::from_bits(self.largest.reduce_max())
    }
}

/// Replaces one query's scores for a span by weights, which include the values' scales.
#[inline(always)]
pub(super) fn exponentiate<S: Instructions>(
    simd: S,
    scale_and_ceiling: [f32; 2],
    scores: &mut [Floats],
    value_scales: &[Floats],
) -> Tally<S> {
    let (mut scores, mut value_scales) = (cast_slice_mut(scores), cast_slice(value_scales));
    let mut tally = Tally::new(simd);
    if S::IS_WIDE {
        let (whole, scales);
        ((whole, scores), (scales, value_scales)) =
            (scores.as_chunks_mut(), value_scales.as_chunks());
        exponentiate_by::<S, 4>(scale_and_ceiling, whole, scales, &mut tally);
    }
    let (whole, scales) = (scores.as_chunks_mut().0, value_scales.as_chunks().0);
    exponentiate_by::<S, 2>(scale_and_ceiling, whole, scales, &mut tally);
    tally
}

/// Does that for `N` vectors at a time, whose chains of operations a processor can overlap.
#[inline(always)]
fn exponentiate_by<S: Simd, const N: usize>(
    [scale, ceiling]: [f32; 2],
    scores: &mut [[[f32; 16]; N]],
    value_scales: &[[[f32; 16]; N]],
    Tally { total, largest }: &mut Tally<S>,
) {
    let simd = total.simd;
    for (scores, value_scales) in scores.iter_mut().zip(value_scales) {
        let mut powers = [f32x16::splat(simd, 0.0); N];
        for index in 0..N {
            powers[index] = f32x16::load_array_ref(simd, &scores[index]) * scale - ceiling;
        }
        let weights = exp2(powers);
        for index in 0..N {
            *total += weights[index].mul_add_precise(UNIT_WEIGHT, ROUNDER).bitcast::<u32x16<S>>();
            let weights = weights[index] * f32x16::load_array_ref(simd, &value_scales[index]);
            *largest = largest.max(weights.bitcast::<u32x16<S>>());
            weights.store_array(&mut scores[index]);
        }
    }
}

/// `2^x` to five digits, for each `x`, which is at most zero. NaN stays NaN.
#[inline(always)]
fn exp2<S: Simd, const N: usize>(x: [f32x16<S>; N]) -> [f32x16<S>; N] {
    const BIASED: f32 = ROUNDER + 127.0;
    let simd = x[0].simd;
    let (mut rests, mut powers, mut series) = (x, x, [f32x16::splat(simd, 0.009_666_37); N]);
    for index in 0..N {
        let whole = x[index] + BIASED;
        powers[index] = (whole.bitcast::<i32x16<S>>() << 23).bitcast();
        rests[index] = x[index] - (whole - BIASED);
    }
    for coefficient in [0.055_921_98, 0.240_223_5, 0.693_121, 1.0] {
        for index in 0..N {
            series[index] = series[index].mul_add_precise(rests[index], coefficient);
        }
    }
    for index in 0..N {
        let (is_zero, zero) = (x[index].simd_lt(LEAST_POWER), f32x16::splat(simd, 0.0));
        series[index] = is_zero.select(zero, series[index] * powers[index]);
    }
    series
}

/// Two to the power of a whole number that is at most zero.
#[inline(always)]
pub(super) fn power_of_two(power: f32) -> f32 {
    if power < LEAST_POWER { 0.0 } else { f32::from_bits(((power + 127.0) as u32) << 23) }
}
