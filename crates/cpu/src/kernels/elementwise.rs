//! Norms, activation functions, and rounding to 8 bits.

use std::f32::consts::{FRAC_2_SQRT_PI, LN_2, LOG2_E, SQRT_2};

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};
use serde::Serialize;

use super::{Floats, InstructionSet, Instructions, Quants};

/// Beyond this, `exp` is as good as zero or infinity, and products would turn subnormal and slow.
pub(super) const EXP_LIMIT: f32 = 60.0;

/// What a feed-forward layer applies to its gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Activation {
    /// The input times its logistic function.
    Silu,
    /// In its usual approximation by `tanh`.
    Gelu,
    /// The input times the logistic function of 1.702 times itself. The gate is first limited to 7, and
    /// what it multiplies is limited to 7 either way and then has one added.
    ClampedSwiglu,
}

pub(crate) fn dot_product(set: InstructionSet, left: &[Floats], right: &[Floats]) -> f32 {
    dispatch!(set, simd => vectorize!(simd, {
        let mut sums = [f32x16::splat(simd, 0.0); 2];
        for (left, right) in left.iter().zip(right) {
            let ([low, high], by) = (left.load(simd), right.load(simd));
            sums = [low.mul_add_precise(by[0], sums[0]), high.mul_add_precise(by[1], sums[1])];
        }
        (sums[0] + sums[1]).reduce_sum()
    }))
}

/// Adds `terms` to `sums`.
pub(crate) fn add<'a>(
    set: InstructionSet,
    terms: impl IntoIterator<Item = &'a Floats>,
    sums: &mut [Floats],
) {
    dispatch!(set, simd => vectorize!(simd, {
        for (term, sum) in terms.into_iter().zip(sums) {
            let (term, so_far) = (term.load(simd), sum.load(simd));
            sum.store([so_far[0] + term[0], so_far[1] + term[1]]);
        }
    }));
}

/// Adds `terms`, times `weight`, to `sums`.
pub(crate) fn add_weighted<'a>(
    set: InstructionSet,
    terms: impl Iterator<Item = &'a Floats>,
    weight: f32,
    sums: &mut [Floats],
) {
    dispatch!(set, simd => vectorize!(simd, {
        for (term, sum) in terms.zip(sums) {
            let ([low, high], so_far) = (term.load(simd), sum.load(simd));
            sum.store([
                low.mul_add_precise(weight, so_far[0]),
                high.mul_add_precise(weight, so_far[1]),
            ]);
        }
    }));
}

/// The products of 32 rows of floats, given column by column, with each of the rows of `inputs`.
pub(crate) fn multiply_floats(
    set: InstructionSet,
    columns: &[Floats],
    inputs: &[Floats],
    products: &mut [Floats],
) {
    dispatch!(set, simd => multiply_in_tiles(simd, columns, bytemuck::cast_slice(inputs), products));
}

fn multiply_in_tiles<S: Instructions>(
    simd: S,
    columns: &[Floats],
    inputs: &[f32],
    products: &mut [Floats],
) {
    let tiles = inputs.chunks(S::TILE_QUERIES * columns.len());
    for (inputs, products) in tiles.zip(products.chunks_mut(S::TILE_QUERIES)) {
        macro_rules! by_tokens {
            ($($tokens:literal)*) => {
                match inputs.len() / columns.len() {
                    $($tokens if const { $tokens <= S::TILE_QUERIES } => {
                        multiply_tile::<S, $tokens>(simd, columns, inputs, products);
                    })*
                    _ => unreachable!(),
                }
            };
        }
        by_tokens!(1 2 3 4 5 6);
    }
}

fn multiply_tile<S: Instructions, const TOKENS: usize>(
    simd: S,
    columns: &[Floats],
    inputs: &[f32],
    products: &mut [Floats],
) {
    /// How many lines ahead of the arithmetic the columns are fetched into the L2 cache, and into the L1.
    const AHEAD: [usize; 2] = [144, 16];
    vectorize!(simd, {
        let inputs: [&[f32]; TOKENS] =
            std::array::from_fn(|token| &inputs[token * columns.len()..][..columns.len()]);
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; TOKENS];
        for (index, column) in columns.iter().enumerate() {
            for line in bytemuck::cast_ref::<_, [super::Line; 2]>(column) {
                simd.prefetch(std::ptr::from_ref(line).wrapping_add(AHEAD[0]));
                simd.prefetch_near(std::ptr::from_ref(line).wrapping_add(AHEAD[1]));
            }
            let [low, high] = column.load(simd);
            for token in 0..TOKENS {
                let (value, [first, second]) = (inputs[token][index], sums[token]);
                sums[token] =
                    [low.mul_add_precise(value, first), high.mul_add_precise(value, second)];
            }
        }
        for token in 0..TOKENS {
            products[token].store(sums[token]);
        }
    });
}

/// Multiplies `values` by `factor`, and then by `weights`.
pub(crate) fn scale(set: InstructionSet, values: &mut [Floats], factor: f32, weights: &[Floats]) {
    dispatch!(set, simd => vectorize!(simd, {
        for (values, weights) in values.iter_mut().zip(weights) {
            let ([low, high], weights) = (values.load(simd), weights.load(simd));
            values.store([low * factor * weights[0], high * factor * weights[1]]);
        }
    }));
}

/// Multiplies `values` by `factor`.
pub(crate) fn multiply(values: &mut [Floats], factor: f32) {
    values.iter_mut().flat_map(|group| &mut group.0).for_each(|value| *value *= factor);
}

/// Replaces each value `x` by `cap * tanh(x / cap)`.
pub(crate) fn soft_cap(set: InstructionSet, values: &mut [Floats], cap: f32) {
    dispatch!(set, simd => vectorize!(simd, {
        for group in values {
            let mut halves = group.load(simd);
            for x in &mut halves {
                let power = exp(*x * (2.0 / cap));
                // `exp` would turn a NaN into a number. Adding zero times the value keeps the NaN.
                *x = x.mul_add_precise(0.0, (power - 1.0) / (power + 1.0) * cap);
            }
            group.store(halves);
        }
    }));
}

/// Rounds each of `values` into one of `quants`.
pub(crate) fn quantize<'a>(
    set: InstructionSet,
    values: &[Floats],
    quants: impl IntoIterator<Item = &'a mut Quants>,
) {
    dispatch!(set, simd => vectorize!(simd, {
        for (values, quants) in values.iter().zip(quants) {
            *quants = round(values.load(simd));
        }
    }));
}

/// Computes `activation(gate) * up`.
pub(crate) fn gate(
    set: InstructionSet,
    activation: Activation,
    gates: &[Floats],
    ups: &[Floats],
    results: &mut [Floats],
) {
    dispatch!(set, simd => vectorize!(simd, {
        for ((gate, up), result) in gates.iter().zip(ups).zip(results) {
            let (gate, up) = (gate.load(simd), up.load(simd));
            result.store([activation.apply(gate[0], up[0]), activation.apply(gate[1], up[1])]);
        }
    }));
}

/// Multiplies each of `values` by the logistic function of one of `gates`.
pub(crate) fn sigmoid_gate<'a>(
    set: InstructionSet,
    gates: impl IntoIterator<Item = &'a Floats>,
    values: &mut [Floats],
) {
    dispatch!(set, simd => vectorize!(simd, {
        for (gate, value) in gates.into_iter().zip(values) {
            let (gate, mut halves) = (gate.load(simd), value.load(simd));
            for (half, gate) in halves.iter_mut().zip(gate) {
                // `exp` would turn a NaN into a number. Adding zero times the gate keeps the NaN.
                *half /= gate.mul_add_precise(0.0, exp(-gate) + 1.0);
            }
            value.store(halves);
        }
    }));
}

impl Activation {
    /// Every activation is `x` times a logistic function. The result multiplies `up`.
    #[inline(always)]
    pub(super) fn apply<S: Simd>(self, mut x: f32x16<S>, mut up: f32x16<S>) -> f32x16<S> {
        let logit = match self {
            Self::Silu => x,
            Self::Gelu => x * (x * x * 0.044_715 + 1.0) * (FRAC_2_SQRT_PI * SQRT_2),
            Self::ClampedSwiglu => {
                // These comparisons keep a NaN, which `min` and `max` might not.
                let limit = f32x16::splat(x.simd, 7.0);
                x = x.simd_gt(limit).select(limit, x);
                up = up.abs().simd_gt(limit).select(limit.copysign(up), up) + 1.0;
                x * 1.702
            }
        };
        x / (exp(-logit) + 1.0) * up
    }
}

/// Rounds a group to 8 bits, with its largest magnitude at 127. If any value is NaN then so is the
/// scale, so that it reaches the logits and is noticed.
#[inline(always)]
pub(super) fn round<S: Simd>([low, high]: [f32x16<S>; 2]) -> Quants {
    // Compare magnitudes by their bits. That gives the same order as comparing numbers, and makes
    // NaN the largest of all.
    let bits = low.abs().bitcast::<i32x16<S>>().max(high.abs().bitcast::<i32x16<S>>());
    let largest = f32::from_bits(bits.reduce_max().cast_unsigned());
    let inverse = if largest > 1e-30 { 127.0 / largest } else { 0.0 };
    let low: i32x16<S> = (low * inverse).round_ties_even().to_int();
    let high: i32x16<S> = (high * inverse).round_ties_even().to_int();
    let (sum, scale) = ((low + high).reduce_sum(), largest * (1.0 / 127.0));
    let (low_words, high_words) = low.saturating_narrow(high).split();
    Quants {
        quads: bytemuck::cast(low_words.saturating_narrow(high_words).to_array()),
        scale,
        scaled_sum: scale * sum as f32,
        offset: sum.wrapping_mul(-8),
        half_offset: low.reduce_sum().wrapping_mul(-8),
    }
}

/// `e^x` to six digits, as a power of two times a Taylor series.
#[inline(always)]
pub(super) fn exp<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    let x = x.max(-EXP_LIMIT).min(EXP_LIMIT);
    let power = (x * LOG2_E).round_ties_even();
    let rest = power.mul_add_precise(-LN_2, x);
    let mut series = f32x16::splat(x.simd, 1.0 / 720.0);
    for coefficient in [1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0] {
        series = series.mul_add_precise(rest, coefficient);
    }
    (series.bitcast::<i32x16<S>>() + (power.to_int::<i32x16<S>>() << 23)).bitcast()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exp_is_right_to_six_digits() {
        for x in (-6000..=6000).map(|step| step as f32 / 100.0) {
            let found = exp(f32x16::splat(crate::kernels::portable(), x))[0];
            assert!((f64::from(found) / f64::from(x).exp() - 1.0).abs() < 1e-6, "{x}: {found}");
        }
    }
}
