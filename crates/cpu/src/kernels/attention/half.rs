//! Keys and values in half precision, and attention over them.
//!
//! A page's keys have a line for each dimension, which holds it for all 32 tokens. Its values have,
//! for each group of dimensions, a line for each token.
//!
//! Every sum over keys runs through them one at a time, in the order of the text. A masked key adds
//! an exact zero.

use std::array::from_fn;

use bytemuck::{cast_mut, cast_ref, cast_slice};
use fearless_simd::f32x16;
use fearless_simd::prelude::*;
use half::f16;
use half::slice::HalfFloatSliceExt;

use super::Job;
use super::sweep::{Kernel, Tile, highest, sweep};
use crate::kernels::elementwise::{EXP_LIMIT, exp};
use crate::kernels::{Floats, GROUP, Instructions, Line};

type Halves = [f16; GROUP];

pub(super) fn store(key: &[Floats], value: &[Floats], page: [&mut [Line]; 2], offset: usize) {
    let [keys, values] = page;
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

pub(super) fn copy(source: [&[Line]; 2], from: usize, target: [&mut [Line]; 2], to: usize) {
    let ([keys, values], [target_keys, target_values]) = (source, target);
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

#[inline(always)]
pub(super) fn attend<S: Instructions>(
    simd: S,
    heads: &mut [Floats],
    job: Job,
    scores: &mut Vec<Floats>,
) {
    let (groups, sums) =
        (heads.len() / job.queries(), job.memory.alloc_slice_fill_default(heads.len()));
    let totals = job.memory.alloc_slice_fill_default(job.queries());
    sweep(simd, &mut Half { queries: heads, groups, sinks: job.sinks, sums, totals }, job, scores);
    for ((head, sums), &mut total) in heads.chunks_mut(groups).zip(sums.chunks(groups)).zip(totals)
    {
        for (group, sums) in head.iter_mut().zip(sums) {
            let [low, high] = sums.load(simd);
            group.store([low / total, high / total]);
        }
    }
}

/// `queries` and `sums` have each query's groups in turn.
struct Half<'a> {
    queries: &'a [Floats],
    groups: usize,
    sinks: &'a [f32],
    /// The weighted sums of the values, and the sums of the weights.
    sums: &'a mut [Floats],
    totals: &'a mut [f32],
}

#[expect(clippy::needless_range_loop, reason = "constant indices keep the sums in registers")]
impl<S: Instructions> Kernel<S> for Half<'_> {
    const TILE_QUERIES: usize = S::TILE_QUERIES;

    #[inline(always)]
    fn score<const QUERIES: usize>(&mut self, simd: S, tile: Tile) {
        let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
        for (group, keys) in tile.lines.as_chunks::<GROUP>().0.iter().enumerate() {
            let queries: [_; QUERIES] =
                from_fn(|query| &self.queries[(tile.first_query + query) * self.groups + group]);
            for (line, keys) in keys.iter().enumerate() {
                tile.upcoming.prefetch(simd, group * GROUP + line);
                add_scaled(simd, keys, from_fn(|query| queries[query].0[line]), &mut sums);
            }
        }
        for query in 0..QUERIES {
            tile.scores[query * tile.stride].store(sums[query]);
        }
    }

    #[inline(always)]
    fn weigh(&mut self, simd: S, first_query: usize, _: usize, scores: &mut [&mut [Floats]]) {
        for (query, scores) in (first_query..).zip(scores) {
            let mut highest = highest(simd, scores).reduce_max();
            if let Some(&sink) = self.sinks.get(query) {
                highest = highest.max(sink);
                self.totals[query] = libm::expf(sink - highest);
            }
            for page in &mut **scores {
                let mut halves = page.load(simd);
                for half in &mut halves {
                    let below = *half - highest;
                    // `exp` would turn a NaN into a number. Adding zero times the score keeps the NaN,
                    // and changes no other result.
                    let weight = below.mul_add_precise(0.0, exp(below));
                    *half = below.simd_lt(-EXP_LIMIT).select(f32x16::splat(simd, 0.0), weight);
                }
                page.store(halves);
            }
        }
    }

    #[inline(always)]
    fn mix<const QUERIES: usize>(&mut self, simd: S, tile: Tile) {
        let weights: [_; QUERIES] = from_fn(|query| &tile.scores[query * tile.stride]);
        let tokens = GROUP - tile.seen.leading_zeros() as usize;
        for (group, values) in tile.lines.as_chunks::<GROUP>().0.iter().enumerate() {
            let cell = |query: usize| (tile.first_query + query) * self.groups + group;
            let mut sums = [[f32x16::splat(simd, 0.0); 2]; QUERIES];
            for query in 0..QUERIES {
                sums[query] = self.sums[cell(query)].load(simd);
            }
            for (token, values) in values[..tokens].iter().enumerate() {
                tile.upcoming.prefetch(simd, group * GROUP + token);
                add_scaled(simd, values, from_fn(|query| weights[query].0[token]), &mut sums);
            }
            for query in 0..QUERIES {
                self.sums[cell(query)].store(sums[query]);
            }
        }
        // Add up the weights key by key and not lane by lane, since which lane a draft token is in
        // depends on the shape of its tree.
        for (total, weights) in self.totals[tile.first_query..].iter_mut().zip(weights) {
            *total = weights.0.iter().fold(*total, |total, weight| total + weight);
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
