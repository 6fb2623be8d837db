//! The attention kernel, which computes a few queries' attention to one KV head.
//!
//! Every sum over keys runs through them one at a time, in the order of the text. A masked key adds
//! an exact zero. So it does not matter where a key is stored, or what is stored between two keys.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, mask32x16};

use super::elementwise::{EXP_LIMIT, exp};
use super::{Floats, GROUP, InstructionSet, Instructions, Line};

/// The most queries in any instruction set's tile.
pub(crate) const MAX_QUERIES: usize = 6;

/// One KV head's share of a block, in half precision.
pub(crate) struct MaskedPage<'a> {
    /// A line for each dimension, which holds it for all 32 tokens.
    pub(crate) keys: &'a [Line],
    /// For each group of dimensions, a line for each token. All must be finite.
    pub(crate) values: &'a [Line],
    /// For each query, a bit for each token that it may see.
    pub(crate) masks: [u32; MAX_QUERIES],
}

/// The most queries that [`attend`] takes at once.
pub(crate) fn tile_queries(set: InstructionSet) -> usize {
    fn of<S: Instructions>(_: S) -> usize {
        S::TILE_QUERIES
    }
    dispatch!(set, simd => of(simd))
}

/// Fills `outputs` with each query's groups in turn. The queries are already scaled.
pub(crate) fn attend(
    set: InstructionSet,
    queries: &[Vec<f32>],
    pages: &[MaskedPage],
    outputs: &mut [Floats],
) {
    dispatch!(set, simd => attend_with(simd, queries, pages, outputs));
}

fn attend_with<S: Instructions>(
    simd: S,
    queries: &[Vec<f32>],
    pages: &[MaskedPage],
    outputs: &mut [Floats],
) {
    macro_rules! by_size {
        ($($size:literal)*) => {
            match queries.len() {
                $($size if const { $size <= S::TILE_QUERIES } => vectorize!(simd, {
                    let mut weights = score::<S, $size>(simd, queries, pages);
                    let totals = softmax(simd, &mut weights);
                    mix(simd, &weights, totals, pages, outputs);
                }),)*
                _ => unreachable!(),
            }
        };
    }
    by_size!(1 2 3 4 5 6);
}

/// For each page and query, the dot product with each key, or minus infinity where it is masked.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "constant indices keep the sums in registers")]
fn score<S: Instructions, const QUERIES: usize>(
    simd: S,
    queries: &[Vec<f32>],
    pages: &[MaskedPage],
) -> Vec<[Floats; QUERIES]> {
    let by_dimension: Vec<[f32; QUERIES]> = (0..queries[0].len())
        .map(|dimension| std::array::from_fn(|query| queries[query][dimension]))
        .collect();
    let mut scores = vec![[Floats::default(); QUERIES]; pages.len()];
    for (index, (page, scores)) in pages.iter().zip(&mut scores).enumerate() {
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
        let next = pages.get(index + 1).unwrap_or(page);
        for (line, (keys, &factors)) in page.keys.iter().zip(&by_dimension).enumerate() {
            // Pages lie far apart, so the processor cannot foresee which is read next.
            simd.prefetch(next.keys.as_ptr().wrapping_add(line));
            simd.prefetch(page.values.as_ptr().wrapping_add(line));
            add_scaled(simd, keys, factors, &mut sums);
        }
        for query in 0..QUERIES {
            for half in 0..2 {
                let mask = mask32x16::from_bitmask(simd, (page.masks[query] >> (16 * half)).into());
                sums[query][half] =
                    mask.select(sums[query][half], f32x16::splat(simd, f32::NEG_INFINITY));
            }
            scores[query].store(sums[query]);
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
    pages: &[MaskedPage],
    outputs: &mut [Floats],
) {
    let groups = outputs.len() / QUERIES;
    for group in 0..groups {
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
        for (page, weights) in pages.iter().zip(weights) {
            let seen = page.masks.iter().fold(0, |seen, mask| seen | mask);
            let values = &page.values[group * GROUP..][..GROUP - seen.leading_zeros() as usize];
            for (token, values) in values.iter().enumerate() {
                let factors = std::array::from_fn(|query| weights[query].0[token]);
                add_scaled(simd, values, factors, &mut sums);
            }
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
