//! The two formats of a page of the KV cache, and the attention kernel of each.
//!
//! A page holds one KV head's keys and values, for the 32 tokens of a block. With either
//! format, a result depends only on which keys a query sees and on their positions in the text. It
//! does not matter where a key is stored, or what is stored beside it.

mod half;
mod int8;
mod int8_exp;
mod int8_page;
mod sweep;

use std::cell::RefCell;

use bumpalo::Bump;

use super::{Floats, GROUP, InstructionSet, Line};

thread_local! {
    /// Room for a job's scores, and the kernels' other buffers, which are too costly to clear for
    /// each job.
    static BUFFERS: RefCell<(Vec<Floats>, int8::Buffers)> = RefCell::default();
}

/// How a layer's keys and values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Precision {
    /// As floats of 16 bits.
    Half,
    /// As bytes, with a scale for each key and for each value.
    Int8,
}

/// What the queries of one or more neighbouring KV heads attend to.
pub(crate) struct Job<'a> {
    /// In the order of the text.
    pub(crate) blocks: &'a [MaskedBlock<'a>],
    pub(crate) kv_heads: usize,
    /// For each query, the score of a key that has no value. Empty if the layer has no such sinks.
    pub(crate) sinks: &'a [f32],
    /// For each block and head, the kernel puts here the checksums of the keys and of the values,
    /// taken just after their last use. It takes none if this is empty.
    pub(crate) checksums: &'a mut [[u64; 2]],
    pub(crate) spans: Spans<'a>,
    pub(crate) memory: &'a Bump,
}

/// What a [`Job`] does with the results of its spans, of which each has [`span_cells`] for each query.
///
/// No span's results depend on another's. So several jobs can compute those of a long text, and one that adds
/// them in the text's order gets the same bits as if it had computed them all. Only [`Precision::Int8`] has
/// more than one span.
pub(crate) enum Spans<'a> {
    /// It adds them to these, which are those of the text before its blocks.
    AddedTo(&'a [Floats]),
    /// It stores them here, and gives the queries no results.
    Stored(&'a mut [Floats]),
}

/// The size of a span's result for one query that has this many groups.
pub(crate) fn span_cells(groups: usize) -> usize {
    groups + 1
}

/// One block's share of a [`Job`].
pub(crate) struct MaskedBlock<'a> {
    /// Each head's keys, and each head's values.
    pub(crate) lines: [&'a [Line]; 2],
    /// For each query of one head, a bit for each token that it may see.
    pub(crate) masks: &'a [u32],
    /// Which span of the text those tokens are in. See [`Precision::span_tokens`].
    pub(crate) span: usize,
}

impl Job<'_> {
    fn queries(&self) -> usize {
        self.kv_heads * self.blocks[0].masks.len()
    }
}

impl Precision {
    /// The size of a page's keys, and of its values.
    pub(crate) fn page_lines(self, head_width: usize) -> [usize; 2] {
        match self {
            Self::Half => [head_width; 2],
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
        page: [&mut [Line]; 2],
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
    pub(crate) fn copy(
        self,
        source: [&[Line]; 2],
        from: usize,
        target: [&mut [Line]; 2],
        to: usize,
    ) {
        match self {
            Self::Half => half::copy(source, from, target, to),
            Self::Int8 => int8_page::copy(source, from, target, to),
        }
    }

    /// Replaces each query in `heads` by its result. The queries are already scaled, and those of one
    /// KV head are together.
    pub(crate) fn attend(self, set: InstructionSet, heads: &mut [Floats], job: Job) {
        BUFFERS.with_borrow_mut(|(scores, buffers)| {
            dispatch!(set, simd => match self {
                Self::Half => vectorize!(simd, half::attend(simd, heads, job, scores)),
                Self::Int8 => vectorize!(simd, int8::attend(simd, heads, job, scores, buffers)),
            });
        });
    }
}

#[cfg(test)]
mod tests;
