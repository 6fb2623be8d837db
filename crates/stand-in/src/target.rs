//! The stand-in that anchors run.

use std::iter;
use std::sync::Arc;

use model::{BlockId, Fingerprint, Logits, Model, NotABlock, Scores, Segment, Tokenizer};

use crate::blocks::{BLOCK_TOKENS, Blocks, RECURRENT_BLOCK_TOKENS, exported_bytes};
use crate::weights::{Entry, Weights};

const CONTEXT_TOKENS: usize = 8192;

/// The stand-in model. It asserts the whole of [`Model`]'s contract, so that a caller's mistake
/// shows here rather than as wrong text from a real model.
pub struct Target {
    weights: Arc<Weights>,
    blocks: Blocks,
    /// One for each segment of the last pass.
    trees: Vec<Tree>,
    logits: Scores,
}

/// What a pass computed for one segment.
struct Tree {
    table: Vec<BlockId>,
    /// The tokens in the table, without the drafts.
    length: usize,
    /// The entry for the segment's last token, unless the segment needs no logits.
    root: Option<Entry>,
    /// Each draft node's parent and entry.
    drafts: Vec<(Option<usize>, Entry)>,
}

impl Target {
    /// The size of its KV cache, when that is exported.
    pub const BYTES_PER_TOKEN: usize = exported_bytes(BLOCK_TOKENS) / BLOCK_TOKENS;

    /// A model with an empty cache.
    pub fn new(weights: Arc<Weights>) -> Self {
        Self {
            weights,
            blocks: Blocks::new(BLOCK_TOKENS),
            trees: Vec::new(),
            logits: Scores::new(),
        }
    }

    /// A model with the same logits that stands in for a recurrent one. Its blocks are long, and it is
    /// [never rewound](Self::never_rewound).
    pub fn recurrent(weights: Arc<Weights>) -> Self {
        Self { blocks: Blocks::new(RECURRENT_BLOCK_TOKENS), ..Self::new(weights) }.never_rewound()
    }

    /// The same model, which panics if a block is rewound by more than a token, and not to its start.
    pub fn never_rewound(mut self) -> Self {
        self.blocks.can_rewind = false;
        self
    }

    fn run(&mut self, segment: &Segment) -> Tree {
        let mut root = self.blocks.attend(&segment.blocks, segment.cached, self.weights.start());
        for (position, &token) in (segment.cached..).zip(&segment.tokens) {
            let entry = self.weights.advance(root, token);
            self.blocks.write(&segment.blocks, position, root, entry);
            root = entry;
        }
        let mut drafts: Vec<(_, Entry)> = Vec::with_capacity(segment.drafts.len());
        for node in &segment.drafts {
            let before = node.parent.map_or(root, |parent| drafts[parent].1);
            drafts.push((node.parent, self.weights.advance(before, node.token)));
        }
        let (table, length) = (segment.blocks.clone(), segment.cached + segment.tokens.len());
        Tree { table, length, root: segment.samples.then_some(root), drafts }
    }

    fn check(&self, batch: &[Segment]) {
        let vocabulary_size = self.tokenizer().vocabulary_size();
        let (mut written, block_tokens) = (Vec::new(), self.block_tokens());
        for segment in batch {
            let drafts = segment.drafts.iter().map(|node| &node.token);
            assert!(!segment.tokens.is_empty(), "a segment has at least one token");
            assert!(
                segment.tokens.iter().chain(drafts).all(|token| token.0 < vocabulary_size),
                "a token is outside the vocabulary"
            );
            let end = segment.cached + segment.tokens.len() + depth(segment);
            assert!(end <= CONTEXT_TOKENS, "the context overflows");
            let blocks =
                segment.blocks.get(segment.cached / block_tokens..end.div_ceil(block_tokens));
            written.extend(blocks.expect("the block table covers the segment"));
        }
        written.sort_unstable();
        let mut read = batch.iter().flat_map(|it| &it.blocks[..it.cached / block_tokens]);
        assert!(
            written.array_windows().all(|[a, b]: &[BlockId; 2]| a != b)
                && read.all(|block| written.binary_search(block).is_err()),
            "a segment writes a block that is shared"
        );
    }
}

/// The length of a segment's longest path of drafts.
fn depth(segment: &Segment) -> usize {
    let mut depths: Vec<usize> = Vec::with_capacity(segment.drafts.len());
    for node in &segment.drafts {
        let above = node.parent.map_or(Some(&0), |parent| depths.get(parent));
        depths.push(1 + above.expect("parents come before their children"));
    }
    depths.into_iter().max().unwrap_or(0)
}

impl Model for Target {
    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.weights.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        CONTEXT_TOKENS
    }

    fn block_tokens(&self) -> usize {
        self.blocks.tokens
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.weights.fingerprint()
    }

    fn forward(&mut self, batch: &[Segment]) {
        self.check(batch);
        self.trees = batch.iter().map(|segment| self.run(segment)).collect();
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> Logits<'_> {
        let tree = &self.trees[segment];
        let root =
            tree.root.expect("logits are read only from a segment that samples, before keep");
        let entry = after.map_or(root, |node| tree.drafts[node].1);
        self.weights.logits(entry, &mut self.logits);
        (&self.logits).into()
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        let tree = &mut self.trees[segment];
        let mut before = tree.root.take().expect("keep is called once, for a segment that samples");
        let parents = iter::once(None).chain(path.iter().copied().map(Some));
        for ((position, &node), previous) in (tree.length..).zip(path).zip(parents) {
            let (parent, entry) = tree.drafts[node];
            assert_eq!(parent, previous, "a path leads from the root, parent to child");
            self.blocks.write(&tree.table, position, before, entry);
            before = entry;
        }
        tree.drafts.clear();
    }

    fn free(&mut self, block: BlockId) {
        self.blocks.free(block);
    }

    fn export(&mut self, block: BlockId) -> Vec<u8> {
        self.blocks.export(block, self.blocks.tokens)
    }

    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        self.blocks.import(block, self.blocks.tokens, bytes)
    }

    fn export_part(&mut self, block: BlockId, tokens: usize) -> Option<Vec<u8>> {
        Some(self.blocks.export(block, tokens))
    }

    fn import_part(
        &mut self,
        block: BlockId,
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        self.blocks.import(block, tokens, bytes)
    }
}
