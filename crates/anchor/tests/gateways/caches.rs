//! How long a stream's text stays in the model's cache, on anchors that have nothing else to do.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use model::{BlockId, Fingerprint, Logits, Model, NotABlock, Segment, Tokenizer};
use protocol::StreamId;
use protocol::serving::{FromGateway, StreamAction};
use stand_in::Target;
use tokio::time::sleep;

use crate::cluster::{Cluster, RETENTION, act, opening};

/// In simulated time.
pub(crate) const PROMPTLY: Duration = Duration::from_millis(500);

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

#[test]
fn an_erased_stream_leaves_the_cache_promptly_whether_or_not_it_had_finished() {
    let mut cluster = Cluster::start();
    let caches = cluster.caches.clone();
    cluster.with_gateway(0, async move |gateway| {
        for (stream, tokens) in [(1, 10), (2, 200)] {
            gateway.open(opening(stream)).await.unwrap();
            gateway.follow(stream).await;
            gateway.until(|gateway| gateway.replies[&stream].tokens.len() >= tokens).await;
            assert!(caches.held() > 0);
            let (stream, action) = (StreamId(stream), StreamAction::Erase);
            gateway.send(FromGateway::Unfollow(stream)).await;
            gateway.send(act(stream, action)).await;
            gateway.answer().await.unwrap_err();
            sleep(PROMPTLY).await;
            assert_eq!(caches.held(), 0, "after {tokens} tokens");
        }
    });
}

#[test]
fn a_finished_stream_waits_in_the_cache_for_its_next_turn_but_not_beyond_the_retention() {
    let mut cluster = Cluster::start();
    let caches = cluster.caches.clone();
    cluster.with_gateway(0, async move |gateway| {
        gateway.open(opening(1)).await.unwrap();
        gateway.follow(1).await;
        gateway.until_all_end().await;
        sleep(RETENTION - PROMPTLY).await;
        assert!(caches.held() > 0);
        sleep(2 * PROMPTLY).await;
        assert_eq!(caches.held(), 0);
    });
}
