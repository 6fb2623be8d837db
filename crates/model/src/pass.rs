//! What an anchor asks of a model: one pass over many streams, each with a tree of drafts.
//!
//! The KV cache is paged, as in vLLM. The scheduler owns a pool of blocks and decides what each
//! holds. The model only stores them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;

use crate::{Logits, Token, Tokenizer};

/// One block of the KV cache. Ids are dense from zero. A block that was never written is empty. A
/// model takes memory as blocks are written, at most a few at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct BlockId(pub u32);

/// One stream's share of a pass.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The block table: with blocks of B tokens, the ith holds positions `i * B..(i + 1) * B`. It
    /// covers at least `cached`, `tokens` and the deepest path of `drafts`.
    ///
    /// Several segments may read one full block. A pass writes only from `cached` on, and only in
    /// blocks that no other segment of the pass reads or writes.
    pub blocks: Vec<BlockId>,
    /// How many cached tokens precede `tokens`. Whatever the blocks hold beyond these is overwritten.
    ///
    /// A recurrent state cannot be rewound. So this is a whole number of blocks, or all the tokens that
    /// these blocks have been given and have kept, or all but the last of those.
    pub cached: usize,
    /// Known text, which joins the cache: part of a prompt, or the newest verified token.
    pub tokens: Vec<Token>,
    /// A tree of draft tokens that may follow `tokens`, parents before children.
    pub drafts: Vec<DraftNode>,
    /// Whether the pass must compute logits for this segment. False for a chunk of a prompt that
    /// has more to come.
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

/// The logits that the last pass computed for one segment.
pub trait SegmentLogits {
    /// The logits after one of the segment's draft nodes, or after its `tokens`.
    fn after(&mut self, node: Option<usize>) -> Logits<'_>;
}

/// Reads one segment's logits through [`Model::logits`].
struct SegmentOf<'a, M: ?Sized>(&'a mut M, usize);

impl<M: Model + ?Sized> SegmentLogits for SegmentOf<'_, M> {
    fn after(&mut self, node: Option<usize>) -> Logits<'_> {
        self.0.logits(self.1, node)
    }
}

/// Takes the index of a segment and its logits, and returns the path of its draft nodes that were
/// right.
pub type Verifier<'a> = dyn Fn(usize, &mut dyn SegmentLogits) -> Vec<usize> + Sync + 'a;

/// The error for importing bytes that are not the size of one of this model's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are not a KV block of this model")]
pub struct NotABlock;

/// The target model, which verifies every token.
///
/// Its logits must be a function of the text before them and of nothing else: bit for bit the same
/// in any batch, in any tree, in any blocks, and however that text was cut into segments.
pub trait Model: Send {
    /// The vocabulary that it speaks.
    fn tokenizer(&self) -> Arc<dyn Tokenizer>;

    /// The most tokens that one stream may hold, prompt and reply together.
    fn context_tokens(&self) -> usize;

    /// The tokens in one block. A recurrent model's block also holds the state at its end, and is longer.
    fn block_tokens(&self) -> usize;

    /// A digest of its weights.
    fn weights_fingerprint(&self) -> crate::Fingerprint;

    /// A digest of its weights together with its context and template, for its [`model_id`](crate::model_id).
    fn weights_and_settings(&self) -> crate::Fingerprint {
        self.weights_fingerprint()
    }

    /// Runs one pass. Each segment has at least one token.
    fn forward(&mut self, batch: &[Segment]);

    /// Like [`Self::forward`], but gives the pass up if another thread sets `cancelled` in time. It
    /// then returns false. There are no logits, and each segment's blocks still hold its first
    /// `cached` tokens.
    fn forward_unless(&mut self, batch: &[Segment], cancelled: &AtomicBool) -> bool {
        let is_wanted = !cancelled.load(Ordering::Relaxed);
        if is_wanted {
            self.forward(batch);
        }
        is_wanted
    }

    /// The last pass's logits after a draft node of its `segment`th segment, or after its `tokens`.
    fn logits(&mut self, segment: usize, after: Option<usize>) -> Logits<'_>;

    /// Copies a path of the last pass's draft nodes into that segment's blocks, and forgets the
    /// others. Called once for each segment that had drafts, after its logits have been read.
    fn keep(&mut self, segment: usize, path: &[usize]);

    /// Calls `verify` once for each segment of `batch`, which is the last pass's, and keeps the
    /// paths that it returns. A model with several threads makes the calls side by side.
    fn verify_each(&mut self, batch: &[Segment], verify: &Verifier) {
        for (index, segment) in batch.iter().enumerate() {
            let path = verify(index, &mut SegmentOf(self, index));
            if !segment.drafts.is_empty() {
                self.keep(index, &path);
            }
        }
    }

    /// Whether its passes keep every core busy, so that any other work of this process holds them up.
    fn fills_every_core(&self) -> bool {
        false
    }

    /// Calls `job` once with each number below `jobs`. A model with several threads lends them to
    /// this work, since they would otherwise wait for it.
    fn share(&self, jobs: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..jobs).for_each(job);
    }

    /// Waits until all the work that it was given has finished, as one does for a GPU. Call it before
    /// reading the clock to time that work, as [`Clock::time`](crate::Clock::time) does.
    fn synchronize(&mut self) {}

    /// Erases a block, which may be empty already.
    fn free(&mut self, block: BlockId);

    /// A copy of a full block.
    fn export(&mut self, block: BlockId) -> Vec<u8>;

    /// Fills a block with what a model of the same fingerprint exported from the same position. The
    /// caller vouches for the bytes: a model can check only their length. An error changes nothing.
    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock>;

    /// A copy of a block's first `tokens`, none of which will be run again. `None` if the model has gone too
    /// far beyond them, or if its blocks are so short that it copies only full ones.
    fn export_part(&mut self, _block: BlockId, _tokens: usize) -> Option<Vec<u8>> {
        None
    }

    /// Like [`Self::import`], for what [`Self::export_part`] gave for the same number of `tokens`.
    fn import_part(&mut self, _block: BlockId, _tokens: usize, _: &[u8]) -> Result<(), NotABlock> {
        Err(NotABlock)
    }
}

/// A block table with room for `tokens`, for running a model with no scheduler. Tables with
/// different values of `index` share no block.
pub fn block_table(model: &dyn Model, index: usize, tokens: usize) -> Vec<BlockId> {
    let length = tokens.div_ceil(model.block_tokens());
    (index * length..(index + 1) * length).map(|block| BlockId(block as u32)).collect()
}
