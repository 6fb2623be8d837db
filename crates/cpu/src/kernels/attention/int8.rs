//! Attention over keys and values of 8 bits, with queries and softmax weights of 16.
//!
//! The text is taken in spans of fixed positions, as in FlashAttention. Within a span, every sum
//! over keys is a sum of integers, so its order cannot change a bit. The spans' results are then
//! added as floats, in the order of the text.

use std::f32::consts::LOG2_E;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16};

use super::int8_page::{ROUNDER, Rounding, Square, lines_of, magnitude_bits, parts};
use super::{MaskedPage, hide, keys_and_values};
use crate::kernels::rotation::{hadamard, hadamard_points};
use crate::kernels::{Floats, GROUP, Instructions, even_ranges};

/// A span is short enough that its sums fit in 32 bits and its pages in the L1 cache. Its weights
/// are rounded with a scale of their own, so a long text's many small weights are not lost beside
/// one large one. Changing this changes the last bits of the logits.
pub(super) const SPAN_TOKENS: usize = 256;
/// The largest magnitude in a rounded query. A dot product fits in 32 bits for 2,048 dimensions.
const QUERY_LIMIT: f32 = 8191.0;
const WEIGHT_LIMIT: f32 = i16::MAX as f32;
/// A weight of one, in the units in which a span's weights are added up.
const UNIT_WEIGHT: f32 = (1 << 22) as f32;
/// Two to any lower power counts as zero, since products would turn subnormal and slow.
const LEAST_POWER: f32 = -40.0;

/// Thirty-two numbers of 16 bits, as [`Rounding::pairs`] packs them.
type Pairs = [i32; 16];

/// One query's softmax over the spans so far. Scores are exponents of two.
#[derive(Clone, Copy)]
struct Softmax {
    /// Turns the dot product of the rounded query and a key into a score.
    query_scale: f32,
    /// The score that has a weight of one. It is a whole number, and no score is higher.
    ceiling: f32,
    total: f32,
}

/// Buffers that are kept from one call to the next, to avoid allocating them again.
#[derive(Default)]
pub(crate) struct Workspace {
    queries: Vec<Pairs>,
    softmaxes: Vec<Softmax>,
    scores: Vec<Floats>,
}

/// What a few queries need and yield. `queries` and `sums` have each query's groups in turn.
struct Tile<'a> {
    /// The index of its first query, in each page's masks.
    first: usize,
    queries: &'a [Pairs],
    softmaxes: &'a mut [Softmax],
    /// The weighted sums of the values.
    sums: &'a mut [Floats],
    /// Room for the scores of each page of a span and each query, which then become weights.
    scores: &'a mut [Floats],
}

pub(super) fn attend<S: Instructions>(
    simd: S,
    heads: &mut [Floats],
    pages: &mut [MaskedPage],
    Workspace { queries, softmaxes, scores }: &mut Workspace,
) {
    let count = pages[0].masks.len();
    let groups = heads.len() / count;
    let most = if S::IS_WIDE { 8 } else { 4 };
    vectorize!(simd, round_queries(simd, heads, groups, queries, softmaxes));
    heads.fill(Floats::default());

    for span in pages.chunk_by_mut(|left, right| left.span == right.span) {
        scores.resize(scores.len().max(span.len() * most.min(count)), Floats::default());
        for range in even_ranges(count, most) {
            let cells = range.start * groups..range.end * groups;
            let tile = Tile {
                first: range.start,
                queries: &queries[cells.clone()],
                softmaxes: &mut softmaxes[range],
                sums: &mut heads[cells],
                scores,
            };
            macro_rules! by_size {
                ($($size:literal)*) => {
                    match tile.softmaxes.len() {
                        $($size if const { S::IS_WIDE || $size <= 4 } => {
                            vectorize!(simd, tile.add_span::<S, $size>(simd, span))
                        })*
                        _ => unreachable!(),
                    }
                };
            }
            by_size!(1 2 3 4 5 6 7 8);
        }
    }

    vectorize!(simd, {
        for (head, softmax) in heads.chunks_exact_mut(groups).zip(&*softmaxes) {
            hadamard(simd, head);
            let factor = (softmax.total * hadamard_points(groups) as f32).recip();
            for group in head {
                let [low, high] = group.load(simd);
                group.store([low * factor, high * factor]);
            }
        }
    });
}

#[inline(always)]
fn round_queries<S: Simd>(
    simd: S,
    heads: &mut [Floats],
    groups: usize,
    queries: &mut Vec<Pairs>,
    softmaxes: &mut Vec<Softmax>,
) {
    queries.clear();
    softmaxes.clear();
    let factor = LOG2_E / hadamard_points(groups) as f32;
    for head in heads.chunks_exact_mut(groups) {
        hadamard(simd, head);
        let rounding = Rounding::of(simd, head, QUERY_LIMIT);
        for group in head {
            queries.push(rounding.pairs(group.load(simd)).to_array());
        }
        let query_scale = rounding.scale * factor;
        softmaxes.push(Softmax { query_scale, ceiling: f32::MIN, total: 0.0 });
    }
}

impl Tile<'_> {
    #[inline(always)]
    fn add_span<S: Instructions, const QUERIES: usize>(
        mut self,
        simd: S,
        pages: &mut [MaskedPage],
    ) {
        self.score::<S, QUERIES>(simd, pages);
        let scores = &mut self.scores.as_chunks_mut::<QUERIES>().0[..pages.len()];
        let mut factors = [[0.0; 2]; QUERIES];
        for (query, factors) in factors.iter_mut().enumerate() {
            *factors = self.softmaxes[query].add_span(simd, pages, scores, query);
        }
        self.mix(simd, pages, factors);
    }

    /// Scores each key for each query, but for the query's own scale.
    #[inline(always)]
    fn score<S: Instructions, const QUERIES: usize>(&mut self, simd: S, pages: &mut [MaskedPage]) {
        let (tile, groups) = (self.first..self.first + QUERIES, self.queries.len() / QUERIES);
        for (page, scores) in pages.iter_mut().zip(self.scores.as_chunks_mut::<QUERIES>().0) {
            let (scales, squares) = parts(keys_and_values(page.lines).0);
            for from in (0..2).step_by(halves::<S>()) {
                let mut dots = [[i32x16::splat(simd, 0); 2]; QUERIES];
                for (group, square) in squares.iter().enumerate() {
                    let queries =
                        std::array::from_fn(|query| &self.queries[query * groups + group]);
                    add_dots(simd, square, from, queries, &mut dots);
                }
                for half in 0..halves::<S>() {
                    let scales = f32x16::from_slice(simd, &scales.0[16 * (from + half)..][..16]);
                    for query in 0..QUERIES {
                        let score = dots[query][half].to_float::<f32x16<S>>() * scales;
                        score.store_slice(&mut scores[query].0[16 * (from + half)..][..16]);
                    }
                }
            }
            for (scores, &mask) in scores.iter_mut().zip(&page.masks[tile.clone()]) {
                if mask != u32::MAX {
                    hide(simd, scores, mask);
                }
            }
            page.was_read(simd, tile.clone(), 0..page.lines.len() / 2);
        }
    }

    /// Adds the weighted values to the sums. `factors` are what [`Softmax::add_span`] returned.
    #[inline(always)]
    fn mix<S: Instructions, const QUERIES: usize>(
        &mut self,
        simd: S,
        pages: &mut [MaskedPage],
        factors: [[f32; 2]; QUERIES],
    ) {
        let (tile, groups) = (self.first..self.first + QUERIES, self.queries.len() / QUERIES);
        for group in 0..groups {
            for from in (0..2).step_by(halves::<S>()) {
                let mut dots = [[i32x16::splat(simd, 0); 2]; QUERIES];
                for (page, weights) in pages.iter_mut().zip(self.scores.as_chunks::<QUERIES>().0) {
                    let (keys, values) = keys_and_values(page.lines);
                    let weights = std::array::from_fn(|query| as_pairs(&weights[query]));
                    add_dots(simd, &parts(values).1[group], from, weights, &mut dots);
                    if from + halves::<S>() == 2 {
                        let Range { start, end } = lines_of(group);
                        page.was_read(simd, tile.clone(), keys.len() + start..keys.len() + end);
                    }
                }
                for (query, [old, new]) in factors.into_iter().enumerate() {
                    let sums = self.sums[query * groups + group].0.as_chunks_mut().0;
                    for half in 0..halves::<S>() {
                        let sums = &mut sums[from + half];
                        let added = dots[query][half].to_float::<f32x16<S>>() * new;
                        (f32x16::load_array_ref(simd, sums) * old + added).store_array(sums);
                    }
                }
            }
        }
    }
}

impl Softmax {
    /// Replaces one query's scores in a span by rounded weights, which include the values' scales.
    /// Returns the factors for its sums so far, and for the sums that these weights will give.
    ///
    /// If the query sees nothing of the span, those are one and zero, and nothing else changes.
    #[inline(always)]
    fn add_span<S: Simd, const QUERIES: usize>(
        &mut self,
        simd: S,
        pages: &[MaskedPage],
        scores: &mut [[Floats; QUERIES]],
        query: usize,
    ) -> [f32; 2] {
        let mut highest = f32x16::splat(simd, f32::NEG_INFINITY);
        for page in &*scores {
            let [low, high] = page[query].load(simd);
            highest = highest.max(low.max(high));
        }
        // The scale must be above zero, so that a hidden key's score stays at minus infinity.
        let scale = if self.query_scale == 0.0 { f32::MIN_POSITIVE } else { self.query_scale };
        let ceiling = (highest.reduce_max() * scale).ceil().max(f32::MIN);

        let (mut total, mut largest) = (i32x16::splat(simd, 0), i32x16::splat(simd, 0));
        for (page, scores) in pages.iter().zip(&mut *scores) {
            let value_scales = parts(keys_and_values(page.lines).1).0.load(simd);
            let mut halves = scores[query].load(simd);
            for (half, value_scales) in halves.iter_mut().zip(value_scales) {
                let weights = exp2(*half * scale - ceiling);
                total += weights.mul_add_precise(UNIT_WEIGHT, ROUNDER).bitcast::<i32x16<S>>();
                *half = weights * value_scales;
                largest = largest.max(magnitude_bits(*half));
            }
            scores[query].store(halves);
        }
        let largest = f32::from_bits(largest.reduce_max().cast_unsigned());
        let rounding = Rounding::new(largest, WEIGHT_LIMIT);
        for page in &mut *scores {
            let weights: f32x16<S> = rounding.pairs(page[query].load(simd)).bitcast();
            weights.store_slice(&mut page[query].0[..16]);
        }

        let rounders = ROUNDER.to_bits().wrapping_mul((GROUP * pages.len()) as u32);
        let total = total.reduce_sum().cast_unsigned().wrapping_sub(rounders) as f32 / UNIT_WEIGHT;
        let highest = self.ceiling.max(ceiling);
        let (old, new) = (power_of_two(self.ceiling - highest), power_of_two(ceiling - highest));
        (self.ceiling, self.total) = (highest, self.total * old + total * new);
        [old, new * rounding.scale]
    }
}

/// How many of a square's two halves the registers have room for.
const fn halves<S: Instructions>() -> usize {
    if S::IS_WIDE { 2 } else { 1 }
}

/// Adds the dot product of each query's `factors` with each row in that many halves of a square,
/// beginning with half number `from`.
#[inline(always)]
fn add_dots<S: Instructions, const QUERIES: usize>(
    simd: S,
    square: &Square,
    from: usize,
    factors: [&Pairs; QUERIES],
    dots: &mut [[i32x16<S>; 2]; QUERIES],
) {
    let halves = &square[from..][..halves::<S>()];
    // Taking all the even bytes before the odd ones needs fewer registers, of which AVX2 is short.
    for parity in 0..2 {
        for line in 0..8 {
            let mut columns = [i16x32::splat(simd, 0); 2];
            for (column, lines) in columns.iter_mut().zip(halves) {
                let bytes: i16x32<S> = i32x16::load_array_ref(simd, &lines[line]).bitcast();
                *column = if parity == 0 { (bytes << 8) >> 8 } else { bytes >> 8 };
            }
            for query in 0..QUERIES {
                let pair: i16x32<S> =
                    i32x16::splat(simd, factors[query][8 * parity + line]).bitcast();
                for half in 0..halves.len() {
                    dots[query][half] += columns[half].pairwise_dot_product(pair);
                }
            }
        }
    }
}

/// The weights that [`Softmax::add_span`] has left in the place of a page's scores.
#[inline(always)]
fn as_pairs(weights: &Floats) -> &Pairs {
    &bytemuck::cast_ref::<Floats, [Pairs; 2]>(weights)[0]
}

/// `2^x` to five digits, for an `x` of at most zero. NaN stays NaN.
#[inline(always)]
fn exp2<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    const BIASED: f32 = ROUNDER + 127.0;
    let whole = x + BIASED;
    let rest = x - (whole - BIASED);
    let mut series = f32x16::splat(x.simd, 0.009_666_37);
    for coefficient in [0.055_921_98, 0.240_223_5, 0.693_121, 1.0] {
        series = series.mul_add_precise(rest, coefficient);
    }
    let power: f32x16<S> = (whole.bitcast::<i32x16<S>>() << 23).bitcast();
    x.simd_lt(LEAST_POWER).select(f32x16::splat(x.simd, 0.0), series * power)
}

/// Two to the power of a whole number that is at most zero.
#[inline(always)]
fn power_of_two(power: f32) -> f32 {
    if power < LEAST_POWER { 0.0 } else { f32::from_bits(((power + 127.0) as u32) << 23) }
}
