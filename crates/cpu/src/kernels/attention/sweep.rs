//! The order in which attention reads the cache, which is the same for both precisions.
//!
//! A block has the keys of a layer's KV heads side by side, and then their values. A core reads long
//! stretches of memory much faster than scattered pages. So the sweep scores several heads' keys
//! block by block, and then mixes their values block by block.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, mask32x16};

use super::{Job, MaskedBlock};
use crate::kernels::{Fletcher, Floats, Instructions, Line};

/// How far ahead of the arithmetic the cache is fetched into the L1 cache, at least. It comes into the L2 cache
/// twice as far ahead.
const PREFETCH_LINES: usize = 64;
/// The most queries that are weighed together. One query's softmax is a chain of steps that each wait for the
/// one before, so a kernel takes all of these through one step before it begins the next.
pub(super) const WEIGHED: usize = 8;

/// The arithmetic of one precision. It numbers a job's queries by KV head first.
pub(super) trait Kernel<S: Instructions> {
    /// The most queries whose sums fit in the registers.
    const TILE_QUERIES: usize;

    /// Scores a page's keys for a tile of queries.
    fn score<const QUERIES: usize>(&mut self, simd: S, tile: Tile);

    /// Turns the scores of a few neighbouring queries, for a whole span, into weights. `first_page` is the
    /// [`Tile::page`] of the span's first block.
    fn weigh(
        &mut self,
        simd: S,
        first_query: usize,
        first_page: usize,
        scores: &mut [&mut [Floats]],
    );

    /// Adds a page's weighted values to the sums of a tile of queries.
    fn mix<const QUERIES: usize>(&mut self, simd: S, tile: Tile);

    /// Called after the last values of a span have been mixed.
    #[inline(always)]
    fn end_span(&mut self, _simd: S) {}
}

/// A few queries, and the keys or the values of one page.
pub(super) struct Tile<'a> {
    pub(super) first_query: usize,
    /// Its number within the span.
    pub(super) block: usize,
    /// Numbers the pages of a span by KV head first.
    pub(super) page: usize,
    pub(super) lines: &'a [Line],
    pub(super) upcoming: Upcoming,
    /// A bit for each token that some query sees.
    pub(super) seen: u32,
    /// Each query's scores for the page, or later its weights, at intervals of `stride`.
    pub(super) scores: &'a mut [Floats],
    pub(super) stride: usize,
}

/// Keys or values that will be read soon. A kernel prefetches a line of them for each line that it reads, because a
/// processor drops prefetches that come in a burst.
///
/// They come from memory into the L2 cache, and only later into the L1, which can wait for few lines at a time.
#[derive(Clone, Copy)]
pub(super) struct Upcoming {
    near: *const Line,
    far: *const Line,
}

impl Upcoming {
    #[inline(always)]
    pub(super) fn skip(self, lines: usize) -> Self {
        Self { near: self.near.wrapping_add(lines), far: self.far.wrapping_add(lines) }
    }

    #[inline(always)]
    pub(super) fn prefetch<S: Instructions>(self, simd: S, line: usize) {
        simd.prefetch_near(self.near.wrapping_add(line));
        simd.prefetch(self.far.wrapping_add(line));
    }
}

/// Takes a kernel through all of a job's blocks.
#[inline(always)]
pub(super) fn sweep<S: Instructions, K: Kernel<S>>(
    simd: S,
    kernel: &mut K,
    Job { blocks, kv_heads, checksums, memory, .. }: Job,
    scores: &mut Vec<Floats>,
) {
    let spans = blocks.chunk_by(|left, right| left.span == right.span);
    let mut order =
        bumpalo::collections::Vec::with_capacity_in(2 * blocks.len() * kv_heads, memory);
    let page_lines = blocks[0].lines.map(|lines| lines.len() / kv_heads);
    for span in spans.clone() {
        for (part, size) in page_lines.into_iter().enumerate() {
            span.iter().for_each(|block| order.extend(block.lines[part].chunks_exact(size)));
        }
    }
    let ahead = PREFETCH_LINES.div_ceil(page_lines[1]);
    let mut sweep = Sweep { unread: &order, ahead, kv_heads, checksums, first_block: 0 };
    let queries = blocks[0].masks.len();
    for span in spans {
        // An odd stride spreads a tile's scores over the sets of the processor's cache.
        let stride = span.len() | 1;
        scores.resize(scores.len().max(kv_heads * queries * stride), Floats::default());
        vectorize!(simd, sweep.read::<S, K, KEYS>(simd, kernel, span, scores, stride));
        for (head, scores) in scores.chunks_mut(queries * stride).take(kv_heads).enumerate() {
            let tiles = scores.chunks_mut(WEIGHED * stride);
            for (first, scores) in (head * queries..).step_by(WEIGHED).zip(tiles) {
                let (mut rows, mut count) = (<[&mut [Floats]; WEIGHED]>::default(), 0);
                for (row, scores) in rows.iter_mut().zip(scores.chunks_mut(stride)) {
                    (*row, count) = (&mut scores[..span.len()], count + 1);
                }
                vectorize!(simd, kernel.weigh(simd, first, head * span.len(), &mut rows[..count]));
            }
        }
        vectorize!(simd, sweep.read::<S, K, VALUES>(simd, kernel, span, scores, stride));
        kernel.end_span(simd);
        sweep.first_block += span.len();
    }
}

const KEYS: usize = 0;
const VALUES: usize = 1;

struct Sweep<'a> {
    /// Each page's keys and each page's values, in the order in which they will be read.
    unread: &'a [&'a [Line]],
    /// How many of those lie between the one that is read and the nearer one that is prefetched.
    ahead: usize,
    kv_heads: usize,
    checksums: &'a mut [[u64; 2]],
    /// The index of the current span's first block.
    first_block: usize,
}

impl Sweep<'_> {
    /// Reads a span's keys or its values.
    #[inline(always)]
    fn read<S: Instructions, K: Kernel<S>, const PART: usize>(
        &mut self,
        simd: S,
        kernel: &mut K,
        span: &[MaskedBlock],
        scores: &mut [Floats],
        stride: usize,
    ) {
        let each = span[0].masks.len();
        let tile_queries = each.div_ceil(each.div_ceil(K::TILE_QUERIES));
        for (block, MaskedBlock { masks, .. }) in span.iter().enumerate() {
            let seen = masks.iter().fold(0, |seen, mask| seen | mask);
            for head in 0..self.kv_heads {
                let (page, lines) = (head * span.len() + block, self.unread[0]);
                let later = |pages: usize| self.unread.get(pages).unwrap_or(&lines).as_ptr();
                let upcoming = Upcoming { near: later(self.ahead), far: later(2 * self.ahead) };
                self.unread = &self.unread[1..];
                let mut queries = head * masks.len()..(head + 1) * masks.len();
                while !queries.is_empty() {
                    let first_query = queries.start;
                    let scores = &mut scores[first_query * stride + block..];
                    let tile =
                        Tile { first_query, block, page, lines, upcoming, seen, scores, stride };
                    macro_rules! by_size {
                        ($($size:literal)*) => {
                            match queries.len().min(tile_queries) {
                                $($size if const { $size <= K::TILE_QUERIES } => match PART {
                                    KEYS => kernel.score::<$size>(simd, tile),
                                    _ => kernel.mix::<$size>(simd, tile),
                                })*
                                _ => unreachable!(),
                            }
                        };
                    }
                    by_size!(1 2 3 4 5 6 7 8);
                    queries.start += tile_queries;
                }
                if PART == KEYS {
                    hide(simd, &mut scores[head * masks.len() * stride + block..], stride, masks);
                }
                // The lines are still in the L1 cache, and any damage before their use is found.
                let index = (self.first_block + block) * self.kv_heads + head;
                if let Some(checksums) = self.checksums.get_mut(index) {
                    let mut checksum: Fletcher = Fletcher::default();
                    checksum.add_lines(simd, lines);
                    checksums[PART] = checksum.finish();
                }
            }
        }
    }
}

/// Gives a score of minus infinity to each token of a page that is not in a query's mask. The queries' `scores`
/// lie at intervals of `stride`.
#[inline(always)]
fn hide<S: Simd>(simd: S, scores: &mut [Floats], stride: usize, masks: &[u32]) {
    if masks.iter().fold(u32::MAX, |seen_by_all, mask| seen_by_all & mask) == u32::MAX {
        return;
    }
    for (scores, &mask) in scores.iter_mut().step_by(stride).zip(masks) {
        let ([low, high], hidden) = (scores.load(simd), f32x16::splat(simd, f32::NEG_INFINITY));
        scores.store([
            mask32x16::from_bitmask(simd, mask.into()).select(low, hidden),
            mask32x16::from_bitmask(simd, (mask >> 16).into()).select(high, hidden),
        ]);
    }
}

/// The highest score in each lane.
#[inline(always)]
pub(super) fn highest<S: Simd>(simd: S, scores: &[Floats]) -> f32x16<S> {
    let mut highest = f32x16::splat(simd, f32::NEG_INFINITY);
    for page in scores {
        let [low, high] = page.load(simd);
        highest = highest.max(low.max(high));
    }
    highest
}
