//! The two formats of a page of the KV cache, and the attention kernel of each.
//!
//! A page holds one KV head's keys and then its values, for the 32 tokens of a block. With either
//! format, a result depends only on which keys a query sees and on their positions in the text. It
//! does not matter where a key is stored, or what is stored beside it.

mod half;
mod int8;
mod int8_page;

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, mask32x16};

pub(crate) use self::int8::Workspace;
use super::{Fletcher, Floats, GROUP, InstructionSet, Instructions, Line};

/// How a layer's keys and values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Precision {
    /// As floats of 16 bits.
    Half,
    /// As bytes, with a scale for each key and for each value.
    Int8,
}

/// A page that some queries read.
pub(crate) struct MaskedPage<'a> {
    pub(crate) lines: &'a [Line],
    /// For each query, a bit for each token that it may see.
    pub(crate) masks: &'a [u32],
    /// Which span of the text those tokens are in. See [`Precision::span_tokens`].
    pub(crate) span: usize,
    /// A page that will be read soon. Pages lie far apart, so the processor cannot foresee which,
    /// and the kernel prefetches that one while it works on this one.
    pub(crate) upcoming: &'a [Line],
    /// If this is given, the kernel adds the whole page to it.
    pub(crate) checksum: Option<Fletcher>,
}

impl MaskedPage<'_> {
    /// A kernel calls this when a tile of queries has finished with some of the page's lines, and
    /// takes the lines in order.
    ///
    /// The first tile is the one that waits for memory, so it prefetches. The last one adds the lines
    /// to the checksum, which so finds damage that came before any use of them. Doing both in small
    /// pieces keeps memory busy all the time.
    #[inline(always)]
    fn was_read<S: Instructions>(&mut self, simd: S, tile: Range<usize>, lines: Range<usize>) {
        if tile.start == 0 {
            for line in &self.upcoming[lines.clone()] {
                simd.prefetch(line);
            }
        }
        if tile.end == self.masks.len()
            && let Some(checksum) = &mut self.checksum
        {
            checksum.add_lines(simd, &self.lines[lines]);
        }
    }
}

impl Precision {
    pub(crate) fn page_lines(self, head_width: usize) -> usize {
        match self {
            Self::Half => 2 * head_width,
            Self::Int8 => int8_page::lines(head_width / GROUP),
        }
    }

    /// The kernel takes the text in spans of this many positions, and has finished with the pages
    /// of one span before it begins the next.
    pub(crate) fn span_tokens(self) -> usize {
        match self {
            Self::Half => usize::MAX,
            Self::Int8 => int8::SPAN_TOKENS,
        }
    }

    /// Stores one token in a page, and may overwrite `key` and `value`.
    ///
    /// A NaN must reach the logits of the tokens that attend to this one, and of no others. So it is
    /// stored with the key and never with the value, because a masked key's score is discarded.
    pub(crate) fn store(
        self,
        set: InstructionSet,
        [key, value]: [&mut [Floats]; 2],
        page: &mut [Line],
        offset: usize,
    ) {
        match self {
            Self::Half => half::store(key, value, page, offset),
            Self::Int8 => dispatch!(set, simd => vectorize!(simd, {
                int8_page::store(simd, key, value, page, offset);
            })),
        }
    }

    /// Copies the token at offset `from` of one page to offset `to` of another.
    pub(crate) fn copy(self, source: &[Line], from: usize, target: &mut [Line], to: usize) {
        match self {
            Self::Half => half::copy(source, from, target, to),
            Self::Int8 => int8_page::copy(source, from, target, to),
        }
    }

    /// Replaces each query in `heads`, which is already scaled, by its attention over `pages`. Those
    /// are in the order of the text.
    pub(crate) fn attend(
        self,
        set: InstructionSet,
        heads: &mut [Floats],
        pages: &mut [MaskedPage],
        workspace: &mut Workspace,
    ) {
        match self {
            Self::Half => dispatch!(set, simd => half::attend(simd, heads, pages)),
            Self::Int8 => {
                dispatch!(set, simd => int8::attend(simd, heads, pages, workspace))
            }
        }
    }
}

/// The keys of a page, and its values.
#[inline(always)]
fn keys_and_values(page: &[Line]) -> (&[Line], &[Line]) {
    page.split_at(page.len() / 2)
}

#[inline(always)]
fn keys_and_values_mut(page: &mut [Line]) -> (&mut [Line], &mut [Line]) {
    page.split_at_mut(page.len() / 2)
}

/// Gives a score of minus infinity to each token that is not in `mask`.
#[inline(always)]
fn hide<S: Simd>(simd: S, scores: &mut Floats, mask: u32) {
    let ([low, high], hidden) = (scores.load(simd), f32x16::splat(simd, f32::NEG_INFINITY));
    scores.store([
        mask32x16::from_bitmask(simd, mask.into()).select(low, hidden),
        mask32x16::from_bitmask(simd, (mask >> 16).into()).select(high, hidden),
    ]);
}

#[cfg(test)]
mod tests;
