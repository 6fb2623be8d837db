//! The draft model that peers run.
//!
//! Its context is cached in one block table, and the tree that it is growing in the scratch space.
//! When the context grows along the tree, those nodes are copied instead of computed again.

use std::path::Path;
use std::sync::Arc;

use model::{BlockId, DraftModel, DraftToken, Fingerprint, Logits, Sampler, Token};

use crate::architecture::Architecture;
use crate::gguf::Gguf;
use crate::kv_cache::{BLOCK_TOKENS, Slot};
use crate::transformer::{Input, Runtime, Transformer};
use crate::vocabulary::Vocabulary;
use crate::{Error, Hardware};

/// It drafts nothing for a longer text, which bounds the memory that an anchor can make a peer use.
const MAX_CONTEXT_TOKENS: usize = 16_384;
/// Nor for a step whose paths have more tokens than this. A tree that grows beyond it starts afresh.
const MAX_NODES: usize = 256;
/// This few new tokens are left for the next step to prefill, which saves a pass.
const DEFERRED_TOKENS: usize = 8;

/// A GGUF model that drafts, with the anchor's own noise.
pub struct CpuDraft {
    transformer: Transformer,
    vocabulary: Arc<Vocabulary>,
    table: Vec<BlockId>,
    context: Vec<Token>,
    skipped: usize,
    /// How much of the context is in the table.
    cached: usize,
    /// By scratch slot. Those below `root` follow the cached tokens, and the others are dead.
    nodes: Vec<Node>,
    root: Option<usize>,
    logits: Logits,
}

#[derive(Clone, Copy, PartialEq)]
struct Node {
    parent: Option<usize>,
    token: Token,
}

impl CpuDraft {
    /// A draft model with an empty cache. The file needs no chat template.
    pub fn load(path: &Path, hardware: Hardware) -> Result<Self, Error> {
        let mut file = Gguf::open(path)?;
        let architecture = Architecture::read(&mut file)?;
        let vocabulary = Arc::new(Vocabulary::read(&file)?);
        Ok(Self::new(hardware.load(file, architecture, &vocabulary)?, vocabulary))
    }

    pub(crate) fn new(runtime: Runtime, vocabulary: Arc<Vocabulary>) -> Self {
        let tokens = runtime.weights.architecture.context_tokens.min(MAX_CONTEXT_TOKENS);
        Self {
            transformer: Transformer::new(runtime),
            vocabulary,
            table: (0..tokens.div_ceil(BLOCK_TOKENS) as u32).map(BlockId).collect(),
            context: Vec::new(),
            skipped: 0,
            cached: 0,
            nodes: Vec::new(),
            root: None,
            logits: Logits::new(),
        }
    }

    /// Equal to that of any target that it can draft for.
    pub fn vocabulary_fingerprint(&self) -> Fingerprint {
        self.vocabulary.fingerprint()
    }

    /// Whether the model can run `tokens`, which came over the network.
    fn knows(&self, tokens: &[Token]) -> bool {
        tokens.iter().all(|token| (token.0 as usize) < self.vocabulary.size())
    }

    fn can_run_context(&self) -> bool {
        (1..=self.table.len() * BLOCK_TOKENS).contains(&self.context.len())
            && self.knows(&self.context[self.cached..])
    }

    fn child(&self, parent: Option<usize>, token: Token) -> Option<usize> {
        self.nodes.iter().rposition(|&node| node == Node { parent, token })
    }

    fn drop_tree(&mut self) {
        self.nodes.clear();
        self.root = None;
    }

    /// Runs what is not cached of the context and of `paths`, in one pass. Returns where each
    /// path's logits are.
    fn run(&mut self, paths: &[Vec<Token>]) -> Vec<usize> {
        let wants_root = paths.iter().any(Vec::is_empty);
        if self.cached < self.context.len() || self.nodes.len() > MAX_NODES {
            self.drop_tree();
        }
        // Logits are not kept, so a token whose logits are wanted again is run again.
        let cached = self.cached.min(self.context.len() - usize::from(wants_root));
        let mut inputs: Vec<Input> =
            Input::text(&self.table, cached, &self.context[cached..], wants_root).collect();
        let (mut wanted, mut places) = (usize::from(wants_root), Vec::new());
        for path in paths {
            let mut slots = Vec::new();
            for (depth, &token) in (1..).zip(path) {
                let (parent, wants_logits) =
                    (slots.last().copied().or(self.root), depth == path.len());
                let known = self.child(parent, token).filter(|_| !wants_logits);
                slots.push(known.unwrap_or(self.nodes.len()));
                if known.is_none() {
                    self.nodes.push(Node { parent, token });
                    let (table, prefix) = (&self.table[..], self.context.len());
                    inputs.push(Input { token, table, prefix, path: slots.clone(), wants_logits });
                }
            }
            places.push(if path.is_empty() { 0 } else { wanted });
            wanted += usize::from(!path.is_empty());
        }
        self.transformer.forward(&inputs);
        self.cached = self.context.len();
        places
    }
}

impl DraftModel for CpuDraft {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        &*self.vocabulary
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.skipped = if keep == 0 { 0 } else { self.skipped };
        self.context.truncate(keep);
        self.context.extend(tokens);
        if keep < self.cached {
            let unused = &self.table[keep.div_ceil(BLOCK_TOKENS)..];
            unused.iter().for_each(|&block| self.transformer.cache.free(block));
            self.cached = keep;
            self.drop_tree();
        }
        if self.context.is_empty() {
            self.transformer.forget();
        }
        if !self.can_run_context() {
            return;
        }
        while let Some(slot) =
            self.context.get(self.cached).and_then(|&next| self.child(self.root, next))
        {
            self.transformer
                .cache
                .keep(Slot::in_scratch(slot), Slot::in_table(&self.table, self.cached));
            (self.cached, self.root) = (self.cached + 1, Some(slot));
        }
        if self.cached + DEFERRED_TOKENS < self.context.len() {
            self.run(&[]);
        }
    }

    fn skip(&mut self, tokens: &[Token], _: usize) {
        self.skipped = tokens.len();
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let is_small = paths.iter().map(Vec::len).sum::<usize>() <= MAX_NODES;
        if !is_small || !paths.iter().all(|path| self.knows(path)) || !self.can_run_context() {
            return vec![Vec::new(); paths.len()];
        }
        let places = self.run(paths);
        let candidates = paths.iter().zip(places).map(|(path, place)| {
            self.vocabulary.list(self.transformer.logits(place), &mut self.logits);
            DraftToken::candidates(
                &self.logits,
                sampler,
                path,
                self.skipped + self.context.len() + path.len(),
            )
        });
        candidates.collect()
    }
}
