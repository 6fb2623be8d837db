//! Chooses the evenly spaced levels to which a group of weights is rounded.

use fearless_simd::f32x16;
use fearless_simd::prelude::*;

use super::{GROUP, InstructionSet};

/// How far inside a group's range its first or last level may lie, in steps. Clipping the extreme
/// values a little makes the steps finer for all the others.
const TRIMS: [f32; 4] = [-0.15, 0.1, 0.35, 0.6];

/// The step and the first level that give the least squared error, for quants from 0 to `top`.
///
/// Each lane rounds the values with its own pair of [`TRIMS`], and fits a line to the resulting quants
/// by least squares. The result is the same with any instruction set.
pub(crate) fn levels(set: InstructionSet, values: &[f32; GROUP], top: f32) -> (f32, f32) {
    dispatch!(set, simd => vectorize!(simd, levels_with(simd, values, top)))
}

#[inline(always)]
fn levels_with<S: Simd>(simd: S, values: &[f32; GROUP], top: f32) -> (f32, f32) {
    let (mut least, mut most, mut sum) = (0.0, 0.0, 0.0);
    for &value in values {
        least = if value < least { value } else { least };
        most = if value > most { value } else { most };
        sum += value;
    }
    let plain_step = (most - least) / top;
    if !plain_step.is_normal() || !sum.is_finite() {
        return (0.0, 0.0);
    }
    let first = f32x16::from_fn(simd, |lane| TRIMS[lane / 4]) * plain_step + least;
    let last = f32x16::from_fn(simd, |lane| -TRIMS[lane % 4]) * plain_step + most;
    let (inverse, mean) = (f32x16::splat(simd, top) / (last - first), sum / GROUP as f32);
    let [mut quants, mut squares, mut covariance] = [f32x16::splat(simd, 0.0); 3];
    for &value in values {
        let quant = ((-first + value) * inverse).max(0.0).min(top).round_ties_even();
        quants += quant;
        squares += quant * quant;
        covariance += quant * (value - mean);
    }
    let mean_quants = quants / GROUP as f32;
    let steps = covariance / (squares - quants * mean_quants);
    // A fit's error is the values' variance less this. It is NaN if all the quants are equal.
    let explained = steps * covariance;
    let (mut best, mut most_explained) = ((plain_step, least), 0.0);
    for lane in 0..16 {
        let first = mean - steps[lane] * mean_quants[lane];
        // A K-quant cannot store a first level above zero.
        if explained[lane].is_finite() && explained[lane] > most_explained && first <= 0.0 {
            (best, most_explained) = ((steps[lane], first), explained[lane]);
        }
    }
    best
}
