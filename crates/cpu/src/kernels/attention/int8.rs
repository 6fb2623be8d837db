//! Attention over keys and values of 8 bits, with queries and softmax weights of 16.
//!
//! The text is taken in spans of fixed positions, as in FlashAttention. Within a span, every sum
//! over keys is a sum of integers, so its order cannot change a bit. The spans' results are then
//! added as floats, in the order of the text.

use std::f32::consts::LOG2_E;
use std::hint::black_box;

use bytemuck::{Pod, Zeroable, cast_mut, cast_slice, cast_slice_mut};
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, i32x16};

use super::int8_exp::{Tally, exponentiate, power_of_two};
use super::int8_page::{Rounding, SCALE_LINES, SQUARE_LINES, Square, parts};
use super::sweep::{Kernel, Tile, Upcoming, WEIGHED, highest, sweep};
use super::{Job, Spans, span_cells};
use crate::kernels::rotation::{hadamard, hadamard_points};
use crate::kernels::{Floats, GROUP, Instructions, eight_steps};

/// A span is short enough that its sums fit in 32 bits. Its weights are rounded with a scale of their
/// own, so a long text's many small weights are not lost beside one large one. Changing this changes
/// the last bits of the logits.
pub(super) const SPAN_TOKENS: usize = 256;
/// The largest magnitude in a rounded query. A dot product fits in 32 bits for 2,048 dimensions.
const QUERY_LIMIT: f32 = 8191.0;
const WEIGHT_LIMIT: f32 = i16::MAX as f32;

/// Thirty-two numbers of 16 bits, as [`Rounding::pairs`] packs them.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Pairs([i32; 16]);

/// One query's softmax over the spans so far. Scores are exponents of two.
#[derive(Clone, Copy)]
struct Softmax {
    /// Turns the dot product of the rounded query and a key into a score.
    query_scale: f32,
    /// The score that has a weight of one. It is a whole number, and no score is higher.
    ceiling: f32,
    total: f32,
}

/// One query's softmax over one span alone.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SpanSoftmax {
    ceiling: f32,
    total: f32,
    /// What a unit of the span's sums is worth.
    scale: f32,
    unused: [f32; GROUP - 3],
}

#[derive(Default)]
pub(super) struct Buffers {
    /// Every query's first group, then every query's second, and so on. A tile's queries are so at constant
    /// distances from each other, and need only one register for their address.
    queries: Vec<Pairs>,
    softmaxes: Vec<Softmax>,
    /// Those of each page of the current span.
    value_scales: Vec<Floats>,
    /// Every query's rounded weights for the span's first block, then for its second, and so on.
    weights: Vec<Pairs>,
    /// The span's results, laid out as `queries` is. They are the weighted sums of the values, which hold the
    /// bits of integers, and then a [`SpanSoftmax`] as if it were a further group.
    span: Vec<Floats>,
}

struct Int8<'a> {
    buffers: &'a mut Buffers,
    groups: usize,
    /// The weighted sums of the values in the spans that have ended.
    sums: &'a mut [Floats],
    /// Room for the results of the spans that are to come, if those are stored instead.
    stored: Option<&'a mut [Floats]>,
}

#[inline(always)]
pub(super) fn attend<S: Instructions>(
    simd: S,
    heads: &mut [Floats],
    mut job: Job,
    scores: &mut Vec<Floats>,
    buffers: &mut Buffers,
) {
    let (count, groups) = (job.queries(), heads.len() / job.queries());
    let points = hadamard_points(groups) as f32;
    buffers.queries.resize(heads.len(), Pairs::default());
    buffers.softmaxes.clear();
    buffers.span.resize(count * span_cells(groups), Floats::default());
    for (query, head) in heads.chunks_exact_mut(groups).enumerate() {
        hadamard(simd, head);
        let rounding = Rounding::of(simd, head, QUERY_LIMIT);
        for (group, pairs) in
            head.iter_mut().zip(buffers.queries[query..].iter_mut().step_by(count))
        {
            rounding.pairs(std::mem::take(group).load(simd)).store_array(&mut pairs.0);
        }
        // The scale must be above zero, so that a hidden key's score stays at minus infinity.
        let query_scale = rounding.scale * (LOG2_E / points) + f32::MIN_POSITIVE;
        let mut softmax = Softmax { query_scale, ceiling: f32::MIN, total: 0.0 };
        if let Some(sink) = job.sinks.get(query) {
            softmax.ceiling = (sink * LOG2_E).ceil().max(f32::MIN);
            softmax.total = libm::exp2f(sink * LOG2_E - softmax.ceiling);
        }
        buffers.softmaxes.push(softmax);
    }

    let stored = match std::mem::replace(&mut job.spans, Spans::AddedTo(&[])) {
        Spans::Stored(room) => Some(room),
        Spans::AddedTo(earlier) => {
            for span in earlier.chunks(buffers.span.len()) {
                add_span(simd, span, &mut buffers.softmaxes, heads);
            }
            None
        }
    };
    let is_stored = stored.is_some();
    sweep(simd, &mut Int8 { buffers, groups, sums: heads, stored }, job, scores);
    if is_stored {
        return;
    }

    for (head, softmax) in heads.chunks_exact_mut(groups).zip(&buffers.softmaxes) {
        hadamard(simd, head);
        let factor = (softmax.total * points).recip();
        for group in head {
            let [low, high] = group.load(simd);
            group.store([low * factor, high * factor]);
        }
    }
}

#[expect(clippy::needless_range_loop, reason = "constant indices keep the sums in registers")]
impl<S: Instructions> Kernel<S> for Int8<'_> {
    const TILE_QUERIES: usize = if S::IS_WIDE { 8 } else { 6 };

    /// The scores still lack the query's own scale.
    #[inline(always)]
    fn score<const QUERIES: usize>(&mut self, simd: S, tile: Tile) {
        let Buffers { queries, softmaxes, value_scales, .. } = &mut *self.buffers;
        let (scales, squares) = parts(tile.lines);
        for line in 0..SCALE_LINES {
            tile.upcoming.prefetch(simd, line);
        }
        // The values' scales are copied, since they must be used before their checksum is taken.
        if value_scales.len() <= tile.page {
            value_scales.resize(tile.page + 1, Floats::default());
        }
        value_scales[tile.page] = scales[1];
        for from in (0..2).step_by(halves::<S>()) {
            let mut dots = [[i32x16::splat(simd, 0); 2]; QUERIES];
            for (group, square) in squares.iter().enumerate() {
                let upcoming = tile.upcoming.skip(SCALE_LINES + group * SQUARE_LINES);
                let queries = tile_of(queries, group * softmaxes.len() + tile.first_query);
                add_dots(simd, (square, from), upcoming, queries, &mut dots);
            }
            for half in 0..halves::<S>() {
                let lanes = 16 * (from + half)..16 * (from + half + 1);
                let scales = f32x16::from_slice(simd, &scales[0].0[lanes.clone()]);
                for query in 0..QUERIES {
                    let scores = dots[query][half].to_float::<f32x16<S>>() * scales;
                    scores.store_slice(&mut tile.scores[query * tile.stride].0[lanes.clone()]);
                }
            }
        }
    }

    #[inline(always)]
    fn weigh(&mut self, simd: S, first: usize, first_page: usize, scores: &mut [&mut [Floats]]) {
        let Buffers { softmaxes, value_scales, weights, span, .. } = &mut *self.buffers;
        let (count, blocks) = (softmaxes.len(), scores[0].len());
        let (softmaxes, value_scales) =
            (&softmaxes[first..], &value_scales[first_page..][..blocks]);
        let mut highests = [f32x16::splat(simd, 0.0); WEIGHED];
        for (lanes, scores) in highests.iter_mut().zip(&*scores) {
            *lanes = highest(simd, scores);
        }
        let (mut ceilings, softmaxes) = ([0.0; WEIGHED], &softmaxes[..scores.len()]);
        for ((ceiling, highest), softmax) in ceilings.iter_mut().zip(highests).zip(softmaxes) {
            *ceiling = (highest.reduce_max() * softmax.query_scale).ceil().max(f32::MIN);
        }
        let mut tallies = [Tally::new(simd); WEIGHED];
        for (query, (scores, tally)) in scores.iter_mut().zip(&mut tallies).enumerate() {
            let scale_and_ceiling = [softmaxes[query].query_scale, ceilings[query]];
            *tally = exponentiate(simd, scale_and_ceiling, scores, value_scales);
        }
        let mut roundings = [Rounding::new(0.0, 1.0); WEIGHED];
        let results = &mut span[self.groups * count + first..][..scores.len()];
        for (query, (result, tally)) in results.iter_mut().zip(tallies).enumerate() {
            let result: &mut SpanSoftmax = cast_mut(result);
            roundings[query] = Rounding::new(tally.largest(), WEIGHT_LIMIT);
            (result.ceiling, result.scale) = (ceilings[query], roundings[query].scale);
            result.total = tally.total(blocks);
        }
        weights.resize(weights.len().max(blocks * count), Pairs::default());
        for (query, (scores, rounding)) in (first..).zip(scores.iter().zip(roundings)) {
            for (page, weights) in scores.iter().zip(weights.chunks_exact_mut(count)) {
                rounding.pairs(page.load(simd)).store_array(&mut weights[query].0);
            }
        }
    }

    #[inline(always)]
    fn mix<const QUERIES: usize>(&mut self, simd: S, tile: Tile) {
        let Buffers { softmaxes, weights, span, .. } = &mut *self.buffers;
        let weights = tile_of(weights, tile.block * softmaxes.len() + tile.first_query);
        for (group, square) in cast_slice(tile.lines).iter().enumerate() {
            let sums = &mut span[group * softmaxes.len() + tile.first_query..][..QUERIES];
            let sums: &mut [[[i32; 16]; 2]] = cast_slice_mut(sums);
            for from in (0..2).step_by(halves::<S>()) {
                let mut dots = [[i32x16::splat(simd, 0); 2]; QUERIES];
                if tile.block > 0 {
                    for query in 0..QUERIES {
                        for half in 0..halves::<S>() {
                            let sums = &sums[query][from + half];
                            dots[query][half] = i32x16::load_array_ref(simd, sums);
                        }
                    }
                }
                let upcoming = tile.upcoming.skip(group * SQUARE_LINES);
                // The compiler would otherwise copy all the weights to the stack before the first square.
                add_dots(simd, (square, from), upcoming, black_box(weights), &mut dots);
                for query in 0..QUERIES {
                    for half in 0..halves::<S>() {
                        dots[query][half].store_array(&mut sums[query][from + half]);
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn end_span(&mut self, simd: S) {
        let Buffers { span, softmaxes, .. } = &mut *self.buffers;
        match &mut self.stored {
            Some(room) => {
                room.split_off_mut(..span.len()).expect("each span has room").copy_from_slice(span);
            }
            None => add_span(simd, span, softmaxes, self.sums),
        }
    }
}

/// Adds a span's results to each query's softmax and `sums`. Nothing changes for a query that sees none of it.
#[inline(always)]
fn add_span<S: Simd>(simd: S, span: &[Floats], softmaxes: &mut [Softmax], sums: &mut [Floats]) {
    let (count, groups) = (softmaxes.len(), sums.len() / softmaxes.len());
    for (query, (sums, softmax)) in sums.chunks_exact_mut(groups).zip(softmaxes).enumerate() {
        let SpanSoftmax { ceiling, total, scale, .. } =
            *bytemuck::cast_ref(&span[groups * count + query]);
        let highest = softmax.ceiling.max(ceiling);
        let (old, new) = (power_of_two(softmax.ceiling - highest), power_of_two(ceiling - highest));
        (softmax.ceiling, softmax.total) = (highest, softmax.total * old + total * new);
        for (group, cell) in sums.iter_mut().enumerate() {
            let (mut sums, added) = (cell.load(simd), span[group * count + query].load(simd));
            for half in 0..2 {
                let added: f32x16<S> = added[half].bitcast::<i32x16<S>>().to_float();
                sums[half] = sums[half] * old + added * (new * scale);
            }
            cell.store(sums);
        }
    }
}

/// How many of a square's two halves the registers have room for.
const fn halves<S: Instructions>() -> usize {
    if S::IS_WIDE { 2 } else { 1 }
}

/// Adds the dot product of each query's `factors` with each row in that many halves of a square,
/// beginning with half number `from`. Prefetches the same halves of the `upcoming` square.
#[inline(always)]
fn add_dots<S: Instructions, const QUERIES: usize>(
    simd: S,
    (square, from): (&Square, usize),
    upcoming: Upcoming,
    factors: &[Pairs; QUERIES],
    dots: &mut [[i32x16<S>; 2]; QUERIES],
) {
    // Taking all the even bytes before the odd ones needs fewer registers, of which AVX2 is short.
    add_bytes::<S, QUERIES, 0>(simd, (square, from), upcoming, factors, dots);
    add_bytes::<S, QUERIES, 1>(simd, (square, from), upcoming, factors, dots);
}

/// Does that for the even bytes of each word, or for the odd ones.
#[inline(always)]
fn add_bytes<S: Instructions, const QUERIES: usize, const PARITY: usize>(
    simd: S,
    (square, from): (&Square, usize),
    upcoming: Upcoming,
    factors: &[Pairs; QUERIES],
    dots: &mut [[i32x16<S>; 2]; QUERIES],
) {
    let (halves, lines) = (&square[from..][..halves::<S>()], eight_steps());
    in_order!(line in lines => {
        if PARITY < halves.len() {
            upcoming.prefetch(simd, 8 * (from + PARITY) + line);
        }
        let mut columns = [i16x32::splat(simd, 0); 2];
        for (column, lines) in columns.iter_mut().zip(halves) {
            let bytes: i16x32<S> = i32x16::load_array_ref(simd, &lines[line]).bitcast();
            *column = if PARITY == 0 { (bytes << 8) >> 8 } else { bytes >> 8 };
        }
        for query in 0..QUERIES {
            for half in 0..halves.len() {
                let factors = factors[query].0[8 * PARITY + line];
                dots[query][half] = simd.add_pair(dots[query][half], columns[half], factors);
            }
        }
    });
}

#[inline(always)]
fn tile_of<const QUERIES: usize>(factors: &[Pairs], first: usize) -> &[Pairs; QUERIES] {
    factors[first..].first_chunk().expect("each query has factors")
}
