//! The stand-in that anchors run.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::StandInDraft;
use crate::weights::{Entry, Weights};
use model::{DraftModel, Fingerprint, Logits, Model, Segment, Slot, Tokenizer};

const CONTEXT_TOKENS: usize = 8192;

/// The agreement of an anchor's own draft model, as the benchmark fixes it.
const OWN_AGREEMENT: f32 = 0.8;

/// The stand-in model. It asserts the whole of [`Model`]'s contract, so that a caller's mistake
/// shows here rather than as wrong text from a real model.
pub struct Target {
    weights: Arc<Weights>,
    caches: BTreeMap<Slot, Vec<Entry>>,
    /// One for each segment of the last pass.
    trees: Vec<Tree>,
    logits: Logits,
}

/// What a pass computed for one segment.
struct Tree {
    slot: Slot,
    /// The entry for the segment's last token, unless the segment needs no logits.
    root: Option<Entry>,
    /// Each draft node's parent and entry.
    drafts: Vec<(Option<usize>, Entry)>,
}

impl Target {
    /// A model with empty caches.
    pub fn new(weights: Arc<Weights>) -> Self {
        Self { weights, caches: BTreeMap::new(), trees: Vec::new(), logits: Logits::new() }
    }

    fn run(&mut self, segment: &Segment) -> Tree {
        let cache = self.caches.entry(segment.slot).or_default();
        assert!(!segment.tokens.is_empty(), "a segment has at least one token");
        assert!(
            segment.cached <= cache.len(),
            "{:?} has {} tokens cached, not {}",
            segment.slot,
            cache.len(),
            segment.cached
        );
        assert!(segment.cached + segment.tokens.len() <= CONTEXT_TOKENS, "the context overflows");
        cache.truncate(segment.cached);
        self.weights.extend(cache, &segment.tokens);

        let root = cache[cache.len() - 1];
        let mut drafts: Vec<(_, Entry)> = Vec::with_capacity(segment.drafts.len());
        for node in &segment.drafts {
            let before = node.parent.map_or(root, |parent| {
                drafts.get(parent).expect("parents come before their children").1
            });
            drafts.push((node.parent, self.weights.advance(before, node.token)));
        }
        Tree { slot: segment.slot, root: segment.samples.then_some(root), drafts }
    }

    fn check(&self, batch: &[Segment]) {
        let mut slots: Vec<Slot> = batch.iter().map(|segment| segment.slot).collect();
        slots.sort_unstable();
        assert!(slots.array_windows().all(|[a, b]| a != b), "two segments share a slot");

        let vocabulary_size = self.tokenizer().vocabulary_size();
        for segment in batch {
            let drafts = segment.drafts.iter().map(|node| &node.token);
            assert!(
                segment.tokens.iter().chain(drafts).all(|token| token.0 < vocabulary_size),
                "a token is outside the vocabulary"
            );
        }
    }
}

impl Model for Target {
    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.weights.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        CONTEXT_TOKENS
    }

    fn draft_model(&self) -> Box<dyn DraftModel> {
        Box::new(StandInDraft::new(self.weights.clone(), OWN_AGREEMENT))
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.weights.fingerprint()
    }

    fn forward(&mut self, batch: &[Segment]) {
        self.check(batch);
        self.trees = batch.iter().map(|segment| self.run(segment)).collect();
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> &Logits {
        let tree = &self.trees[segment];
        let root =
            tree.root.expect("logits are read only from a segment that samples, before keep");
        let entry = after.map_or(root, |node| tree.drafts[node].1);
        self.weights.logits(entry, &mut self.logits);
        &self.logits
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        let tree = &mut self.trees[segment];
        let mut previous = None;
        for &node in path {
            let (parent, entry) = tree.drafts[node];
            assert_eq!(parent, previous, "a path leads from the root, parent to child");
            self.caches.get_mut(&tree.slot).expect("the slot was not released").push(entry);
            previous = Some(node);
        }
        tree.root = None;
        tree.drafts.clear();
    }

    fn release(&mut self, slot: Slot) {
        self.caches.remove(&slot);
    }
}
