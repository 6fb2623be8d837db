//! The real model that anchors run.

use std::num::NonZero;
use std::sync::Arc;

use llama_cpp_2::context::params::{KvCacheType, LlamaContextParams};
use model::{
    BlockId, DraftModel, Fingerprint, INVARIANCE_TEST_TOKENS, Limits, Logits, Model, Segment,
    Tokenizer,
};

use crate::rows::Rows;
use crate::session::{Input, Session};
use crate::{Error, LlamaDraft, Weights};

/// How a target is run.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The most tokens of one stream.
    pub context_tokens: usize,
    /// The most streams at once. The invariance test needs two, and llama.cpp allows 256.
    pub slots: usize,
    /// How the cache is stored. Each way yields its own tokens.
    pub cache: CacheType,
    /// The threads that share a pass. Their number changes no token.
    pub threads: NonZero<u16>,
}

/// The precision of the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheType {
    /// Eight and a half bits a number.
    Q8_0,
    /// Sixteen.
    Bf16,
    /// llama.cpp's default. It has kernels of its own for large batches and long texts, so it passes
    /// the invariance test on no machine that we have tried.
    F16,
}

/// A GGUF model on the CPU, set up so that its logits should not depend on the batch.
pub struct LlamaTarget {
    weights: Weights,
    settings: Settings,
    session: Session,
    rows: Rows,
    /// One for each segment of the last pass.
    outputs: Vec<Output>,
    /// What the invariance test saw, if it has been run.
    invariance_digest: Option<Fingerprint>,
}

struct Output {
    row: usize,
    /// The tokens cached, without the drafts.
    known: usize,
    /// After the segment's `tokens`, and then after each draft node.
    logits: Vec<Logits>,
}

impl LlamaTarget {
    /// A model with an empty cache.
    pub fn new(weights: Weights, settings: Settings) -> Result<Self, Error> {
        weights.vocabulary.check_template()?;
        let Settings { context_tokens, slots, cache, threads } = settings;
        if !(INVARIANCE_TEST_TOKENS..=weights.context_tokens()).contains(&context_tokens) {
            return Err(Error::Context(weights.context_tokens()));
        }
        let cache = match cache {
            CacheType::Q8_0 => KvCacheType::Q8_0,
            CacheType::Bf16 => KvCacheType::BF16,
            CacheType::F16 => KvCacheType::F16,
        };
        let layout = LlamaContextParams::default()
            .with_kv_unified(false)
            .with_n_seq_max(slots as u32)
            .with_type_k(cache)
            .with_type_v(cache);
        // llama.cpp rounds a row to a multiple of this, and not always upwards.
        let row_tokens = context_tokens.next_multiple_of(256);
        let session = Session::new(&weights, layout, slots * row_tokens, threads)?;
        let rows = Rows::new(slots);
        Ok(Self { weights, settings, session, rows, outputs: Vec::new(), invariance_digest: None })
    }

    /// Tests that this file, build and machine are invariant, which llama.cpp does not promise. What
    /// the test saw becomes part of the fingerprint.
    pub fn tested(mut self) -> Result<Self, Error> {
        let cache = self.settings.cache;
        let outcome = model::test_invariance(&mut self);
        self.invariance_digest =
            Some(outcome.map_err(|variance| Error::Variant { variance, cache })?);
        Ok(self)
    }
}

impl Model for LlamaTarget {
    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.weights.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        self.settings.context_tokens
    }

    fn block_tokens(&self) -> usize {
        self.settings.context_tokens
    }

    fn limits(&self) -> Limits {
        Limits { even_chains: true }
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        let mut digest = blake3::Hasher::new();
        // A stream can move only to an anchor that has room for it.
        digest.update(&self.weights.digest.0).update(&(self.context_tokens() as u64).to_le_bytes());
        digest.update(
            self.invariance_digest.as_ref().map_or(&[], |invariance_digest| &invariance_digest.0),
        );
        digest.finalize().into()
    }

    fn draft_model(&self) -> Box<dyn DraftModel> {
        Box::new(
            LlamaDraft::new(&self.weights, self.settings.threads).expect("one more cache fits"),
        )
    }

    fn forward(&mut self, batch: &[Segment]) {
        let blocks: Vec<BlockId> = batch.iter().map(|segment| segment.blocks[0]).collect();
        let rows = self.rows.gather(&blocks, &mut self.session);
        let mut by_row: Vec<_> = rows.iter().copied().zip(batch).collect();
        by_row.sort_unstable_by_key(|&(row, _)| row);
        by_row.iter().for_each(|&(row, segment)| self.session.truncate(row, segment.cached));

        let inputs: Vec<Input> = by_row.iter().flat_map(|&(row, it)| inputs(row, it)).collect();
        let mut logits = self.session.run(&inputs).into_iter();
        let mut logits_by_row: Vec<Vec<Logits>> = by_row
            .iter()
            .map(|(_, it)| {
                logits.by_ref().take(usize::from(it.samples) + it.drafts.len()).collect()
            })
            .collect();
        let output = |(row, segment): (usize, &Segment)| Output {
            row,
            known: segment.cached + segment.tokens.len(),
            logits: std::mem::take(&mut logits_by_row[row]),
        };
        self.outputs = rows.into_iter().zip(batch).map(output).collect();
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> &Logits {
        &self.outputs[segment].logits[after.map_or(0, |node| node + 1)]
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        let Output { row, known, .. } = self.outputs[segment];
        self.session.truncate(row, known + path.len());
    }

    fn free(&mut self, block: BlockId) {
        self.rows.release(block, &mut self.session);
    }
}

fn inputs(row: usize, segment: &Segment) -> impl Iterator<Item = Input> {
    let chain = segment.drafts.iter().enumerate().map(|(index, node)| {
        assert_eq!(node.parent, index.checked_sub(1), "this model takes only chains");
        node.token
    });
    segment.tokens.iter().copied().chain(chain).enumerate().map(move |(offset, token)| Input {
        sequence: row,
        position: segment.cached + offset,
        token,
        wants_logits: segment.samples && offset + 1 >= segment.tokens.len(),
    })
}
