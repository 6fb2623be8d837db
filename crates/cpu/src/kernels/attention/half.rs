//! Keys and values in half precision, and attention over them.
//!
//! A page's keys have a line for each dimension, which holds it for all 32 tokens. Its values have,
//! for each group of dimensions, a line for each token.
//!
//! Every sum over keys runs through them one at a time, in the order of the text. A masked key adds
//! an exact zero.

use bytemuck::{cast_mut, cast_ref, cast_slice};
use fearless_simd::f32x16;
use fearless_simd::prelude::*;
use half::f16;
use half::slice::HalfFloatSliceExt;

use super::{MaskedPage, hide, keys_and_values, keys_and_values_mut};
use crate::kernels::elementwise::{EXP_LIMIT, exp};
use crate::kernels::{Floats, GROUP, Instructions, Line, even_ranges};

type Halves = [f16; GROUP];

pub(super) fn store(key: &[Floats], value: &[Floats], page: &mut [Line], offset: usize) {
    let (keys, values) = keys_and_values_mut(page);
    for (lines, group) in keys.chunks_mut(GROUP).zip(key) {
        for (line, half) in lines.iter_mut().zip(to_halves(group)) {
            halves_mut(line)[offset] = half;
        }
    }
    for (lines, group) in values.chunks_mut(GROUP).zip(value) {
        *halves_mut(&mut lines[offset]) = to_halves(group);
    }
    let has_nan = |head| cast_slice::<_, f32>(head).iter().fold(false, |any, it| any | it.is_nan());
    if has_nan(key) || has_nan(value) {
        halves_mut(&mut keys[0])[offset] = f16::NAN;
    }
}

pub(super) fn copy(source: &[Line], from: usize, target: &mut [Line], to: usize) {
    let (keys, values) = keys_and_values(source);
    let (target_keys, target_values) = keys_and_values_mut(target);
    for (source, target) in keys.iter().zip(target_keys) {
        halves_mut(target)[to] = cast_ref::<_, Halves>(source)[from];
    }
    for (source, target) in values.chunks(GROUP).zip(target_values.chunks_mut(GROUP)) {
        target[to] = source[from];
    }
}

fn halves_mut(line: &mut Line) -> &mut Halves {
    cast_mut(line)
}

/// Converts to half precision. The results are always finite, because attention multiplies masked
/// values by zero, and zero times infinity would be NaN.
#[expect(clippy::manual_clamp, reason = "`clamp` lets NaN through")]
fn to_halves(group: &Floats) -> Halves {
    const LARGEST: f32 = f16::MAX.to_f32_const();
    let mut halves = [f16::ZERO; GROUP];
    halves.convert_from_f32_slice(&group.0.map(|value| value.max(-LARGEST).min(LARGEST)));
    halves
}

pub(super) fn attend<S: Instructions>(simd: S, heads: &mut [Floats], pages: &mut [MaskedPage]) {
    let count = pages[0].masks.len();
    let groups = heads.len() / count;
    for tile in even_ranges(count, S::TILE_QUERIES) {
        let heads = &mut heads[tile.start * groups..tile.end * groups];
        macro_rules! by_size {
            ($($size:literal)*) => {
                match tile.len() {
                    $($size if const { $size <= S::TILE_QUERIES } => vectorize!(simd, {
                        let mut weights = score::<S, $size>(simd, heads, tile.start, pages);
                        let totals = softmax(simd, &mut weights);
                        mix(simd, &weights, totals, tile.start, pages, heads);
                    }),)*
                    _ => unreachable!(),
                }
            };
        }
        by_size!(1 2 3 4 5 6);
    }
}

/// For each page and query, the dot product with each key, or minus infinity where it is masked.
/// `first` is the index of the first query in each page's masks.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "constant indices keep the sums in registers")]
fn score<S: Instructions, const QUERIES: usize>(
    simd: S,
    queries: &[Floats],
    first: usize,
    pages: &mut [MaskedPage],
) -> Vec<[Floats; QUERIES]> {
    let queries: &[f32] = cast_slice(queries);
    let width = queries.len() / QUERIES;
    let by_dimension: Vec<[f32; QUERIES]> = (0..width)
        .map(|dimension| std::array::from_fn(|query| queries[query * width + dimension]))
        .collect();
    let mut scores = vec![[Floats::default(); QUERIES]; pages.len()];
    for (page, scores) in pages.iter_mut().zip(&mut scores) {
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
        let keys = keys_and_values(page.lines).0;
        for (keys, &factors) in keys.iter().zip(&by_dimension) {
            add_scaled(simd, keys, factors, &mut sums);
        }
        page.was_read(simd, first..first + QUERIES, 0..keys.len());
        for query in 0..QUERIES {
            scores[query].store(sums[query]);
            hide(simd, &mut scores[query], page.masks[first + query]);
        }
    }
    scores
}

/// Turns scores into weights of at most 1, and returns each query's total.
#[inline(always)]
fn softmax<S: Simd, const QUERIES: usize>(
    simd: S,
    scores: &mut [[Floats; QUERIES]],
) -> [f32; QUERIES] {
    for query in 0..QUERIES {
        let mut highest = f32x16::splat(simd, f32::NEG_INFINITY);
        for page in &*scores {
            let [low, high] = page[query].load(simd);
            highest = highest.max(low.max(high));
        }
        let highest = highest.reduce_max();
        for page in &mut *scores {
            let mut halves = page[query].load(simd);
            for half in &mut halves {
                let below = *half - highest;
                // `exp` would turn a NaN into a number. Adding zero times the score keeps the NaN,
                // and changes no other result.
                let weight = below.mul_add_precise(0.0, exp(below));
                *half = below.simd_lt(-EXP_LIMIT).select(f32x16::splat(simd, 0.0), weight);
            }
            page[query].store(halves);
        }
    }
    // Add up the weights key by key and not lane by lane, since which lane a draft token is in
    // depends on the shape of its tree.
    let mut totals = [0.0; QUERIES];
    for page in &*scores {
        for token in 0..GROUP {
            for query in 0..QUERIES {
                totals[query] += page[query].0[token];
            }
        }
    }
    totals
}

/// The weighted mean of the values.
#[inline(always)]
fn mix<S: Instructions, const QUERIES: usize>(
    simd: S,
    weights: &[[Floats; QUERIES]],
    totals: [f32; QUERIES],
    first: usize,
    pages: &mut [MaskedPage],
    outputs: &mut [Floats],
) {
    let groups = outputs.len() / QUERIES;
    for group in 0..groups {
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
        for (page, weights) in pages.iter_mut().zip(weights) {
            let seen = page.masks[first..][..QUERIES].iter().fold(0, |seen, mask| seen | mask);
            let start = page.lines.len() / 2 + group * GROUP;
            let values = &page.lines[start..][..GROUP - seen.leading_zeros() as usize];
            for (token, values) in values.iter().enumerate() {
                let factors = std::array::from_fn(|query| weights[query].0[token]);
                add_scaled(simd, values, factors, &mut sums);
            }
            page.was_read(simd, first..first + QUERIES, start..start + GROUP);
        }
        for query in 0..QUERIES {
            let ([low, high], total) = (sums[query], totals[query]);
            outputs[query * groups + group].store([low / total, high / total]);
        }
    }
}

#[inline(always)]
fn add_scaled<S: Instructions, const QUERIES: usize>(
    simd: S,
    line: &Line,
    factors: [f32; QUERIES],
    sums: &mut [[f32x16<S>; 2]; QUERIES],
) {
    let (low, high) = (line.widen(simd, 0), line.widen(simd, 1));
    for query in 0..QUERIES {
        sums[query][0] = low.mul_add_precise(factors[query], sums[query][0]);
        sums[query][1] = high.mul_add_precise(factors[query], sums[query][1]);
    }
}
