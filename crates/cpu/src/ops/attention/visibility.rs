//! Which tokens of which blocks each query may see.

use std::ops::Range;

use crate::kv_cache::{BLOCK_TOKENS, Block};
use crate::{AttentionShape, Input};

/// The blocks that some tokens of one sequence see, in the order of the text.
#[derive(Default)]
pub(super) struct Visibility {
    /// Each with the number of its span. A scratch block is listed once for each span that has
    /// positions of its tokens.
    pub(super) blocks: Vec<(Block, usize)>,
    /// For each of those blocks and each query, a bit for each token that the query sees.
    pub(super) masks: Vec<u32>,
}

impl Visibility {
    /// The queries of one input that share a KV head all see the same.
    pub(super) fn new(inputs: &[Input], shape: &AttentionShape) -> Self {
        let (queries, span_tokens) = (shape.heads_per_kv_head(), shape.precision.span_tokens());
        let first_seen = |input: &Input| (input.position() + 1).saturating_sub(shape.window);
        let first = inputs.iter().map(first_seen).min().unwrap_or(0);
        let last = inputs.iter().map(Input::position).max().unwrap_or(0);
        let in_table = inputs.iter().map(|input| input.prefix).max().unwrap_or(0);
        let slots = inputs.iter().flat_map(|input| &input.path);
        let mut scratch = Vec::from_iter(slots.map(|slot| slot / BLOCK_TOKENS));
        scratch.sort_unstable();
        scratch.dedup();

        let mut this = Self::default();
        for span in first / span_tokens..=last / span_tokens {
            let (start, end) = (span * span_tokens, (span + 1) * span_tokens);
            let seen = |input: &Input| first_seen(input).max(start)..end;
            for index in start.max(first) / BLOCK_TOKENS..end.min(in_table).div_ceil(BLOCK_TOKENS) {
                let masks = inputs.iter().map(|input| mask_in_table(input, index, seen(input)));
                this.add(Block::Pool(inputs[0].table[index]), span, masks, queries);
            }
            for &index in &scratch {
                let masks = inputs.iter().map(|input| mask_in_scratch(input, index, seen(input)));
                this.add(Block::Scratch(index), span, masks, queries);
            }
        }
        this
    }

    /// Adds a block, unless no input sees any of it.
    fn add(
        &mut self,
        block: Block,
        span: usize,
        masks: impl Iterator<Item = u32> + Clone,
        queries: usize,
    ) {
        if masks.clone().any(|mask| mask != 0) {
            self.blocks.push((block, span));
            masks.for_each(|mask| self.masks.extend(std::iter::repeat_n(mask, queries)));
        }
    }
}

/// The tokens in the `index`th block of its table that `input` attends to, among `positions`.
fn mask_in_table(input: &Input, index: usize, positions: Range<usize>) -> u32 {
    let before = |position: usize| {
        ((1_u64 << position.saturating_sub(index * BLOCK_TOKENS).min(BLOCK_TOKENS)) - 1) as u32
    };
    before(positions.end.min(input.prefix)) & !before(positions.start)
}

/// The same for the `index`th block of the scratch space.
fn mask_in_scratch(input: &Input, index: usize, positions: Range<usize>) -> u32 {
    let path = (input.prefix..).zip(&input.path);
    let seen = path.filter(|&(at, slot)| positions.contains(&at) && slot / BLOCK_TOKENS == index);
    seen.fold(0, |mask, (_, slot)| mask | 1 << (slot % BLOCK_TOKENS))
}
