//! A model that tells a test which of its blocks hold text, and when it runs a pass.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use model::{BlockId, Fingerprint, Logits, Model, NotABlock, Segment, Tokenizer};
use stand_in::Target;

/// The blocks that hold text, and on which anchor.
#[derive(Clone, Default)]
pub(crate) struct Caches(Arc<Mutex<BTreeSet<(u32, BlockId)>>>);

impl Caches {
    /// A model whose blocks are counted here, and which calls `on_pass` in each pass.
    pub(crate) fn model(
        &self,
        anchor: u32,
        model: Target,
        on_pass: impl Fn(&[Segment]) + Send + 'static,
    ) -> Box<dyn Model> {
        Box::new(Watched { model, anchor, caches: self.clone(), on_pass })
    }

    pub(crate) fn held(&self) -> usize {
        self.0.lock().unwrap().len()
    }
}

struct Watched<F> {
    on_pass: F,
    model: Target,
    anchor: u32,
    caches: Caches,
}

impl<F: Fn(&[Segment]) + Send> Model for Watched<F> {
    fn forward(&mut self, batch: &[Segment]) {
        let blocks = batch.iter().flat_map(|it| &it.blocks).map(|&block| (self.anchor, block));
        self.caches.0.lock().unwrap().extend(blocks);
        (self.on_pass)(batch);
        self.model.forward(batch);
    }

    fn free(&mut self, block: BlockId) {
        self.caches.0.lock().unwrap().remove(&(self.anchor, block));
        self.model.free(block);
    }

    fn export(&mut self, block: BlockId) -> Vec<u8> {
        self.model.export(block)
    }

    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        self.caches.0.lock().unwrap().insert((self.anchor, block));
        self.model.import(block, bytes)
    }

    fn export_part(&mut self, block: BlockId, tokens: usize) -> Option<Vec<u8>> {
        self.model.export_part(block, tokens)
    }

    fn import_part(
        &mut self,
        block: BlockId,
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        self.caches.0.lock().unwrap().insert((self.anchor, block));
        self.model.import_part(block, tokens, bytes)
    }

    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.model.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        self.model.context_tokens()
    }

    fn block_tokens(&self) -> usize {
        self.model.block_tokens()
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.model.weights_fingerprint()
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> Logits<'_> {
        self.model.logits(segment, after)
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        self.model.keep(segment, path);
    }
}
