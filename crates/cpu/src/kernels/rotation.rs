//! The randomized Hadamard rotation, and the rounding of rotated activations to 8 bits.
//!
//! A few of a model's activations are hundreds of times larger than the rest, so 256 of them cannot
//! share a scale. The rotation spreads each value evenly over its block. It changes no dot product,
//! as long as the weights are rotated too.

use bytemuck::{Pod, Zeroable};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x16, i32x16, u64x8};

use super::levels::PEAK;
use super::{Floats, GROUP, InstructionSet, prefetch};

/// The groups that are rotated together and share a scale. A row's last block may have fewer.
pub(crate) const BLOCK_GROUPS: usize = 8;
pub(crate) const BLOCK: usize = BLOCK_GROUPS * GROUP;

/// The greatest Euclidean length of 16 rounded inputs that AVX2 adds up in one 16-bit sum. Those are a
/// group's even pairs of columns, or its odd pairs.
pub(super) const INPUT_LENGTH: i16 = 203;
/// The same for weights. By the Cauchy-Schwarz inequality, such a sum then always fits.
pub(crate) const WEIGHT_LENGTH: i16 = i16::MAX / INPUT_LENGTH;
/// Rounding 16 values adds at most 2 to their length. The rest is for the errors of floats.
pub(crate) const ROUNDING_LENGTH: f32 = 2.01;

/// The groups that AVX2 adds up in one 16-bit sum, if the weights have 4 bits.
pub(super) const RUN_GROUPS: usize = 2;
// Sixteen inputs add up to at most four times their length.
const _: () = assert!(RUN_GROUPS * 4 * INPUT_LENGTH as usize * PEAK as usize <= i16::MAX as usize);

/// How far ahead of their rounding a token's values are fetched.
const TOKENS_AHEAD: usize = 2;

/// Four inputs that are zero, as they are stored.
pub(super) const ZEROS: i32 = i32::from_ne_bytes([128; 4]);

/// One block of one token's activations, rotated and rounded for a matrix product.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Rounded {
    /// The values, from -127 to 127, plus 128. They are packed four to a word.
    pub(super) quads: [[i32; GROUP / 4]; BLOCK_GROUPS],
    pub(super) scale: f32,
    /// What corrects each run's two 16-bit sums for weights that are stored plus [`PEAK`].
    pub(super) run_offsets: [i32; BLOCK_GROUPS / RUN_GROUPS],
    padding: [u8; 44],
}

impl Default for Rounded {
    fn default() -> Self {
        Self::zeroed()
    }
}

/// Each column's sign, by a bit of the fraction of pi. Without them, a block of nearly equal values
/// would become one large value.
const SIGNS: [Floats; BLOCK_GROUPS] = {
    let bits: [u128; 2] =
        [0x243f_6a88_85a3_08d3_1319_8a2e_0370_7344, 0xa409_3822_299f_31d0_082e_fa98_ec4e_6c89];
    let (mut signs, mut column) = ([Floats([1.0; GROUP]); BLOCK_GROUPS], 0);
    while column < BLOCK {
        if bits[column / 128] >> (column % 128) & 1 == 1 {
            signs[column / GROUP].0[column % GROUP] = -1.0;
        }
        column += 1;
    }
    signs
};

/// Rotates and rounds one block for each token. `values` has every token's first group, then every
/// token's second, and so on.
pub(crate) fn round(set: InstructionSet, values: &[Floats], blocks: &mut [Rounded], tokens: usize) {
    round_spaced(set, values, blocks, Spacing::of_grid(values, tokens));
}

/// Where the values of one block lie.
#[derive(Clone, Copy)]
pub(crate) struct Spacing {
    /// How many cells each token has.
    pub(crate) groups: usize,
    /// The distance from a cell to that of the same token's next group.
    pub(crate) next_group: usize,
    /// The distance to that of the next token's same group.
    pub(crate) next_token: usize,
}

impl Spacing {
    /// That of `values` which have the first group of all these `tokens`, then the second, and so on.
    pub(crate) fn of_grid(values: &[Floats], tokens: usize) -> Self {
        Self { groups: values.len().div_ceil(tokens), next_group: tokens, next_token: 1 }
    }
}

/// The same as [`round`], for values with any [`Spacing`].
pub(crate) fn round_spaced(
    set: InstructionSet,
    values: &[Floats],
    blocks: &mut [Rounded],
    Spacing { groups, next_group, next_token }: Spacing,
) {
    let count = blocks.len();
    dispatch!(set, simd => vectorize!(simd, {
        for (token, block) in blocks.iter_mut().enumerate() {
            let values = &values[token * next_token..];
            // Other cores wrote the values, and the processor cannot tell where the next ones lie.
            let upcoming = values.iter().skip(TOKENS_AHEAD * next_token).step_by(next_group);
            upcoming.take(if token + TOKENS_AHEAD < count { groups } else { 0 }).for_each(prefetch);
            // With a constant length, the compiler keeps a whole block in registers.
            match groups {
                BLOCK_GROUPS => round_token(simd, values, next_group, BLOCK_GROUPS, block),
                _ => round_token(simd, values, next_group, groups, block),
            }
        }
    }));
}

#[inline(always)]
fn round_token<S: Simd>(
    simd: S,
    values: &[Floats],
    stride: usize,
    groups: usize,
    block: &mut Rounded,
) {
    let rotated = &mut [Floats::default(); BLOCK_GROUPS][..groups];
    for (group, (rotated, signs)) in rotated.iter_mut().zip(&SIGNS).enumerate() {
        let (values, signs) = (values[group * stride].load(simd), signs.load(simd));
        rotated.store([values[0] * signs[0], values[1] * signs[1]]);
    }
    hadamard(simd, rotated);
    round_block(simd, rotated, block);
}

/// Rotates a block of weights, so that their product with rotated activations is unchanged.
pub(crate) fn rotate_weights(set: InstructionSet, block: &mut [Floats]) {
    // The transform multiplies a dot product by its number of points. The weights make up for that.
    apply_signs(block, 1.0 / hadamard_points(block.len()) as f32);
    dispatch!(set, simd => vectorize!(simd, hadamard(simd, block)));
}

/// The inverse of [`rotate_weights`].
pub(crate) fn restore_weights(set: InstructionSet, block: &mut [Floats]) {
    dispatch!(set, simd => vectorize!(simd, hadamard(simd, block)));
    apply_signs(block, 1.0);
}

fn apply_signs(block: &mut [Floats], factor: f32) {
    for (group, signs) in block.iter_mut().zip(&SIGNS) {
        group.0.iter_mut().zip(signs.0).for_each(|(value, sign)| *value *= sign * factor);
    }
}

/// How many values [`hadamard`] mixes in a block of this many groups. The transform multiplies dot
/// products by this number, and doing it twice multiplies the block by the same.
#[inline(always)]
pub(super) fn hadamard_points(groups: usize) -> usize {
    (GROUP << groups.trailing_zeros()).min(GROUP * BLOCK_GROUPS)
}

/// The fast Walsh-Hadamard transform, of as many points as the largest power of two that divides the
/// block's length, and at most 256. So a block of 192 values gets three transforms of 64 points.
#[inline(always)]
pub(super) fn hadamard<S: Simd>(simd: S, block: &mut [Floats]) {
    for group in &mut *block {
        let [low, high] = group.load(simd);
        let (low, high) = (transform_lanes(low), transform_lanes(high));
        group.store([low + high, low - high]);
    }
    butterflies(simd, block, 1);
    butterflies(simd, block, 2);
    butterflies(simd, block, 4);
}

/// The first four stages, which pair lanes of one vector. Products with 1 and -1 are exact, so it does not
/// matter whether a multiply-add is fused.
#[inline(always)]
fn transform_lanes<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    let pairs: u64x8<S> = x.bitcast();
    let x =
        x.mul_add(stage_signs(x.simd, 1), ((pairs << 32) | (pairs >> 32)).bitcast::<f32x16<S>>());
    let x = x.mul_add(stage_signs(x.simd, 2), x.slide_within_blocks::<2>(x));
    let (low, high) = x.split();
    let partners = low.rotate_elements_left::<4>().combine(high.rotate_elements_left::<4>());
    let x = x.mul_add(stage_signs(x.simd, 4), partners);
    let (low, high) = x.split();
    x.mul_add(stage_signs(x.simd, 8), high.combine(low))
}

/// Is 1 in the first lane of each pair at this `distance`, and -1 in the second.
#[inline(always)]
fn stage_signs<S: Simd>(simd: S, distance: usize) -> f32x16<S> {
    std::array::from_fn::<_, 16, _>(|lane| if lane & distance == 0 { 1.0 } else { -1.0 })
        .simd_into(simd)
}

/// The stage of the transform that pairs groups at this `distance`, if the block has that stage.
#[inline(always)]
fn butterflies<S: Simd>(simd: S, block: &mut [Floats], distance: usize) {
    if !block.len().is_multiple_of(2 * distance) {
        return;
    }
    for pair in 0..block.len() / 2 {
        let first = pair / distance * 2 * distance + pair % distance;
        let (left, right) = (block[first].load(simd), block[first + distance].load(simd));
        block[first].store([left[0] + right[0], left[1] + right[1]]);
        block[first + distance].store([left[0] - right[0], left[1] - right[1]]);
    }
}

#[inline(always)]
fn round_block<S: Simd>(simd: S, values: &[Floats], block: &mut Rounded) {
    // Magnitudes are compared by their bits, so that a NaN becomes the scale and reaches the logits.
    let mut bits = i32x16::splat(simd, 0);
    for group in values {
        for half in group.load(simd) {
            bits = bits.max(half.abs().bitcast::<i32x16<S>>());
        }
    }
    let largest = f32::from_bits(bits.reduce_max().cast_unsigned());
    let inverse = if largest > 1e-30 { 127.0 / largest } else { 0.0 };
    let excess =
        greatest_length(simd, values, inverse) / (f32::from(INPUT_LENGTH) - ROUNDING_LENGTH);
    let inverse = f32x16::splat(simd, inverse / excess.max(1.0));
    block.scale = largest * (1.0 / 127.0) * excess.max(1.0);
    let runs = values.chunks(RUN_GROUPS).zip(block.quads.chunks_mut(RUN_GROUPS));
    for ((groups, quads), offsets) in runs.zip(&mut block.run_offsets) {
        let mut sums = i16x16::splat(simd, 0);
        for (group, quads) in groups.iter().zip(quads) {
            let [low, high] = group.load(simd);
            let low: i32x16<S> = (low * inverse).round_ties_even().to_int();
            let (low, high) =
                low.saturating_narrow((high * inverse).round_ties_even().to_int()).split();
            *quads = bytemuck::cast((low.saturating_narrow(high) ^ i8::MIN).to_array());
            sums += low + high;
        }
        let (low, high) = sums.split();
        let sums = (low + high) * i16::from(-PEAK);
        let sums = sums + sums.rotate_elements_left::<4>();
        let sums = sums + sums.rotate_elements_left::<1>();
        *offsets = bytemuck::cast([sums[0], sums[2]]);
    }
}

/// What [`INPUT_LENGTH`] limits, for `values` times `factor`.
#[inline(always)]
fn greatest_length<S: Simd>(simd: S, values: &[Floats], factor: f32) -> f32 {
    let mut greatest = f32x16::splat(simd, 0.0);
    for group in values {
        let [low, high] = group.load(simd);
        let (low, high) = (low * factor, high * factor);
        let mut sums = low * low + high * high;
        sums += sums.rotate_elements_left::<8>();
        sums += sums.rotate_elements_left::<4>();
        greatest = greatest.max(sums + sums.slide_within_blocks::<1>(sums));
    }
    greatest[0].max(greatest[2]).sqrt()
}
