//! What an anchor asks of a model: one pass over many streams, each with a tree of drafts.

use std::sync::Arc;

use crate::{Token, Tokenizer};

/// Names one stream's cache inside a model. A slot that was never used is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u32);

/// One stream's share of a pass.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The cache to read and extend.
    pub slot: Slot,
    /// How many cached tokens precede `tokens`. Any beyond these are forgotten first.
    pub cached: usize,
    /// Known text, which joins the cache: part of a prompt, or the newest verified token.
    pub tokens: Vec<Token>,
    /// A tree of draft tokens that may follow `tokens`, parents before children.
    pub drafts: Vec<DraftNode>,
    /// False for a chunk of a prompt that has more to come, which needs no logits.
    pub samples: bool,
}

/// A draft token, which attends only to the cache, the segment's `tokens` and its own ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DraftNode {
    /// The draft token.
    pub token: Token,
    /// The index of the node that it follows, or `None` if it follows the segment's `tokens`.
    pub parent: Option<usize>,
}

/// The scores of the tokens that may come next. A token that is not listed is impossible.
pub type Logits = Vec<(Token, f32)>;

/// The target model, which verifies every token.
///
/// Its logits must be a function of the text before them and of nothing else: bit for bit the same
/// in any batch, in any tree, and however that text was cut into segments.
pub trait Model: Send {
    /// The vocabulary that it speaks.
    fn tokenizer(&self) -> Arc<dyn Tokenizer>;

    /// The most tokens that one stream may hold, prompt and reply together.
    fn context_tokens(&self) -> usize;

    /// What its passes must keep within.
    fn limits(&self) -> crate::Limits {
        crate::Limits::default()
    }

    /// A digest of its weights.
    fn weights_fingerprint(&self) -> crate::Fingerprint;

    /// A draft model with an empty cache, for an anchor that drafts for itself.
    fn draft_model(&self) -> Box<dyn crate::DraftModel>;

    /// Runs one pass. No two segments share a slot, and each has at least one token.
    fn forward(&mut self, batch: &[Segment]);

    /// The last pass's logits after a draft node of its `segment`th segment, or after its `tokens`.
    fn logits(&mut self, segment: usize, after: Option<usize>) -> &Logits;

    /// Adds a path of the last pass's draft nodes to that segment's cache, and forgets the others.
    /// Called once for each segment that had drafts, after its logits have been read.
    fn keep(&mut self, segment: usize, path: &[usize]);

    /// Frees a cache.
    fn release(&mut self, slot: Slot);
}
