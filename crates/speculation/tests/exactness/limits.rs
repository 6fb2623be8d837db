//! The engine in front of a model like llama.cpp on a CPU: few slots, even chains and dear tokens.

use std::collections::BTreeSet;
use std::sync::Mutex;

use model::{BlockId, DraftModel, Fingerprint, Limits, Logits, Segment, Tokenizer};

use super::*;

const SLOT_TOKENS: usize = 1024;

/// The stand-in, but it panics at whatever its limits forbid, and notes how deep each pass went.
struct Strict {
    inner: Target,
    slots: usize,
    held: BTreeSet<BlockId>,
    depths: Arc<Mutex<Vec<usize>>>,
}

impl Strict {
    /// The stand-in's blocks for one of ours.
    fn pages(&self, block: BlockId) -> Vec<BlockId> {
        model::block_table(&self.inner, block.0 as usize, SLOT_TOKENS)
    }
}

impl Model for Strict {
    fn limits(&self) -> Limits {
        Limits { even_chains: true }
    }

    fn forward(&mut self, batch: &[Segment]) {
        self.held.extend(batch.iter().map(|segment| segment.blocks[0]));
        assert!(self.held.len() <= self.slots, "too many slots are in use");
        let depth = batch.iter().map(|segment| segment.drafts.len()).max().unwrap();
        for Segment { drafts, .. } in batch.iter().filter(|it| !it.drafts.is_empty()) {
            assert_eq!(drafts.len(), depth);
            assert!(drafts.iter().enumerate().all(|(at, it)| it.parent == at.checked_sub(1)));
        }
        self.depths.lock().unwrap().push(depth);
        let paged = |it: &Segment| Segment { blocks: self.pages(it.blocks[0]), ..it.clone() };
        self.inner.forward(&batch.iter().map(paged).collect::<Vec<_>>());
    }

    fn free(&mut self, block: BlockId) {
        self.held.remove(&block);
        self.pages(block).into_iter().for_each(|page| self.inner.free(page));
    }

    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.inner.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        SLOT_TOKENS
    }

    fn block_tokens(&self) -> usize {
        SLOT_TOKENS
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.inner.weights_fingerprint()
    }

    fn draft_model(&self) -> Box<dyn DraftModel> {
        self.inner.draft_model()
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> &Logits {
        self.inner.logits(segment, after)
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        self.inner.keep(segment, path);
    }
}

/// An anchor with a strict model, and where that notes its depths.
pub(super) fn strict_anchor(slots: usize, peers: u64) -> (Anchor, Arc<Mutex<Vec<usize>>>) {
    let depths = Arc::<Mutex<Vec<usize>>>::default();
    let inner = Target::new(Weights::built_in());
    let model = Strict { inner, slots, held: BTreeSet::new(), depths: depths.clone() };
    (Anchor::of(Box::new(model), Policy::default(), slots * SLOT_TOKENS, peers), depths)
}

/// For a reply of exactly `max_tokens`.
pub(super) fn request(seed: i64, max_tokens: u32) -> Request {
    let tokenizer = Weights::built_in().tokenizer();
    let banned = Some(tokenizer.end_of_reply());
    Request {
        processors: Default::default(),
        logprobs: None,
        format: Default::default(),
        prompt: tokenizer.encode_text("How do I renew a book, and when is the library open?"),
        seed,
        sampling: Sampling { key: seed as u64, temperature: 0.7, top_k: 0, top_p: 1.0, banned },
        max_tokens,
        stop: Vec::new(),
    }
}

/// Serves `streams` long replies exactly, and returns the depth of each pass.
fn depths(streams: i64, slots: usize, lies: f64, price_ms: fn(usize) -> usize) -> Vec<usize> {
    run(streams, slots, lies, price_ms).0
}

/// Also returns the share of the time in which the peers were not told to draft.
fn run(streams: i64, slots: usize, lies: f64, price_ms: fn(usize) -> usize) -> (Vec<usize>, f64) {
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let request = |seed| request(seed, 800 / streams.min(8) as u32);
    let requests: Vec<Request> = (0..streams).map(request).collect();
    let (mut anchor, depths) = strict_anchor(slots, slots as u64);
    anchor.price = Box::new(move |plan| Duration::from_millis(price_ms(plan.tokens()) as u64));
    depths.lock().unwrap().clear();
    assert_eq!(serve(&requests, &mut anchor, runner.rng(), lies).0, oracle(&requests));
    let depths = std::mem::take(&mut *depths.lock().unwrap());
    let resting = 1.0 - anchor.renewals as f64 / (slots * depths.len()) as f64;
    (depths, resting)
}

fn share(depths: &[usize], wanted: impl Fn(usize) -> bool) -> f64 {
    depths.iter().filter(|&&depth| wanted(depth)).count() as f64 / depths.len() as f64
}

#[test]
fn streams_and_retained_chats_keep_within_the_slots() {
    let depths = depths(12, 3, 0.2, |tokens| 200 + 4 * tokens);
    assert!(share(&depths, |depth| depth > 0) > 0.2, "{depths:?}");
}

#[test]
fn drafts_are_used_however_dear_a_token_is() {
    let depths = depths(1, 1, 0.0, |tokens| 400 + 60 * tokens);
    assert!(share(&depths, |depth| depth > 1) > 0.3, "{depths:?}");
}

#[test]
fn speculation_fades_out_when_a_batch_leaves_it_nothing_to_gain() {
    let (depths, resting) = run(16, 16, 0.2, |tokens| 20 + 10 * tokens);
    assert!(resting > 0.5, "peers rested for only {resting} of the time");
    assert!(share(&depths, |depth| depth > 0) < 0.1, "{depths:?}");
}
