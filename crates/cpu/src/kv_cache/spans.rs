//! Spans: the shortest runs of blocks that can be shared or moved. A span is one block, unless the model has
//! [recurrent states](super::states).

use std::sync::Arc;

use model::{BlockId, NotABlock};

use super::states::States;
use super::{BLOCK_TOKENS, KvCache, Slot};
use crate::{Backend, DeltaNet};

impl KvCache {
    /// The same cache, with states for these layers too, which are numbered in this order.
    pub fn with_states(self, backend: &Backend, nets: Vec<Arc<DeltaNet>>) -> Self {
        let states = (!nets.is_empty()).then(|| States::new(backend, nets, self.block_bytes()));
        Self { states, ..self }
    }

    /// Whether it has recurrent states. If so, a draft token must never be written straight into a table.
    pub fn is_recurrent(&self) -> bool {
        self.states.is_some()
    }

    /// The tokens in one span.
    pub fn span_tokens(&self) -> usize {
        self.states.as_ref().map_or(BLOCK_TOKENS, |states| states.span_tokens)
    }

    /// The memory that one span takes.
    pub fn span_bytes(&self) -> usize {
        let state_bytes = self.states.as_ref().map_or(0, States::state_bytes);
        self.span_tokens() / BLOCK_TOKENS * self.block_bytes() + state_bytes
    }

    /// The last position, up to `length`, from which a table's text can be run again.
    pub fn resumable(&self, table: &[BlockId], length: usize) -> usize {
        self.states.as_ref().map_or(length, |states| states.resumable(table, length))
    }

    /// Says that each table holds a text of this length, of which only the last token may be run again. A
    /// state is brought up to date if it lacks `least` tokens, or if its text has reached a new span.
    pub fn settle<'a>(
        &mut self,
        texts: impl Iterator<Item = (&'a [BlockId], usize)>,
        least: usize,
    ) {
        if let Some(states) = &mut self.states {
            self.threads
                .run(|| texts.for_each(|(it, length)| states.settle(it, length - 1, least)));
        }
    }

    /// Erases what the states keep for draft tokens, except for those in the `kept` slots.
    pub fn forget_drafts(&mut self, kept: impl IntoIterator<Item = Slot>) {
        if let Some(states) = &mut self.states {
            self.threads.run(|| states.forget_drafts(&kept.into_iter().collect()));
        }
    }

    /// Whether a span that holds this many tokens can give the state after them.
    pub fn can_export(&self, span: &[BlockId], tokens: usize) -> bool {
        self.states.as_ref().is_none_or(|it| it.of_span(span, 0).is_some_and(|it| it.1 <= tokens))
    }

    /// A copy of the first `tokens` of a settled span: its blocks, and then its state. The size is always
    /// that of a full span. Anchors of different releases exchange these bytes.
    pub fn export(&mut self, span: &[BlockId], tokens: usize) -> Vec<u8> {
        let mut bytes = vec![0; self.span_bytes()];
        let (blocks, state) = bytes.split_at_mut(span.len() * self.block_bytes());
        let blocks = span.iter().zip(blocks.chunks_mut(self.block_bytes()));
        for (&block, copy) in blocks.take(tokens.div_ceil(BLOCK_TOKENS)) {
            self.export_block(block, copy);
        }
        if let Some(states) = &mut self.states {
            self.threads.run(|| states.export(span, tokens, state));
        }
        bytes
    }

    /// Fills a span with what [`Self::export`] gave for the same number of `tokens`.
    pub fn import(
        &mut self,
        span: &[BlockId],
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        if bytes.len() != self.span_bytes() {
            return Err(NotABlock);
        }
        let (blocks, state) = bytes.split_at(span.len() * self.block_bytes());
        let blocks = span.iter().zip(blocks.chunks(self.block_bytes()));
        for (&block, copy) in blocks.take(tokens.div_ceil(BLOCK_TOKENS)) {
            self.import_block(block, copy);
        }
        if let Some(states) = &mut self.states {
            span.iter().for_each(|&block| states.free(block));
            self.threads.run(|| states.import(span, tokens, state));
        }
        Ok(())
    }

    /// How many recurrent states and unfolded tokens it holds.
    #[doc(hidden)]
    pub fn recurrent_entries(&self) -> usize {
        self.states.as_ref().map_or(0, States::count)
    }

    /// Flips a bit in every recurrent state, or else in every unfolded token, as faulty memory would.
    #[doc(hidden)]
    pub fn damage_recurrent(&mut self, in_states: bool) {
        self.states.iter_mut().for_each(|states| states.damage(in_states));
    }
}
