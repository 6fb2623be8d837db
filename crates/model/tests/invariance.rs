//! The invariance test passes a sound model, and names each way in which another is not.

use std::sync::Arc;

use draftmesh_model::{
    BlockId, Fingerprint, Logits, Model, NotABlock, Segment, Tokenizer, Variance, test_invariance,
};
use stand_in::{Target, Weights};

/// The stand-in, with the last bit of one logit flipped from the first pass that `upsets` it.
struct Touchy {
    inner: Target,
    upsets: fn(&[Segment]) -> bool,
    upset: bool,
    logits: Logits,
}

impl Model for Touchy {
    fn forward(&mut self, batch: &[Segment]) {
        self.upset |= (self.upsets)(batch);
        self.inner.forward(batch);
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> &Logits {
        self.logits = self.inner.logits(segment, after).clone();
        self.logits[0].1 = f32::from_bits(self.logits[0].1.to_bits() ^ u32::from(self.upset));
        &self.logits
    }

    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.inner.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        self.inner.context_tokens()
    }

    fn block_tokens(&self) -> usize {
        self.inner.block_tokens()
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.inner.weights_fingerprint()
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        self.inner.keep(segment, path);
    }

    fn free(&mut self, block: BlockId) {
        self.inner.free(block);
    }

    fn export(&mut self, block: BlockId) -> Vec<u8> {
        self.inner.export(block)
    }

    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        self.inner.import(block, bytes)
    }
}

fn verdict(upsets: fn(&[Segment]) -> bool) -> Result<Fingerprint, Variance> {
    let inner = Target::new(Weights::built_in());
    test_invariance(&mut Touchy { inner, upsets, upset: false, logits: Logits::new() })
}

#[test]
fn one_flipped_bit_fails_the_test_and_its_cause_is_named() {
    let batched = verdict(|batch| batch.len() > 1 && batch[0].cached > 256);
    assert_eq!(batched, Err(Variance::Changed("batched with another")));
    let drafted = verdict(|batch| !batch[0].drafts.is_empty());
    assert_eq!(drafted, Err(Variance::Changed("run with drafts")));
    let cut = verdict(|batch| batch.iter().any(|it| it.cached > 0 && it.tokens.len() > 32));
    assert_eq!(cut, Err(Variance::Changed("prefilled again")));
    let moved = verdict(|batch| batch[0].cached == 272);
    assert_eq!(moved, Err(Variance::Changed("exported and imported")));
}

#[test]
fn models_that_are_each_invariant_but_differ_have_different_results() {
    assert_ne!(verdict(|_| false).unwrap(), verdict(|_| true).unwrap());
}
