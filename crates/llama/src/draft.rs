//! The real draft model that peers run.
//!
//! Its drafts need not be exact, so it uses llama.cpp's unified cache, in which sequences share
//! what they have in common at no cost. Each branch of the draft tree is one sequence.

use std::num::NonZero;
use std::sync::Arc;

use llama_cpp_2::context::params::LlamaContextParams;
use model::{DraftModel, DraftToken, Logits, Sampler, Token, Vocabulary};

use crate::session::{Input, Session};
use crate::{Error, Weights};

const BRANCHES: usize = 16;
/// It makes no draft at the end of a longer path...
const MAX_PATH: usize = 64;
/// ...or of a longer text.
const MAX_CONTEXT: usize = 8192;
/// This few new tokens are left for the next step to prefill, which saves a pass.
const DEFERRED_PREFILL: usize = 8;

/// A GGUF model that drafts, with the anchor's own noise.
pub struct LlamaDraft {
    session: Session,
    vocabulary: Arc<dyn Vocabulary>,
    max_context: usize,
    context: Vec<Token>,
    skipped: usize,
    /// Most recently used last. Each holds a prefix of the context, or all of it and a path.
    branches: Vec<Branch>,
}

struct Branch {
    sequence: usize,
    text: Vec<Token>,
}

impl LlamaDraft {
    /// A draft model with an empty cache.
    pub fn new(weights: &Weights, threads: NonZero<u16>) -> Result<Self, Error> {
        let max_context = weights.context_tokens().min(MAX_CONTEXT);
        let layout =
            LlamaContextParams::default().with_kv_unified(true).with_n_seq_max(BRANCHES as u32);
        // Branches that grow in one step each prefill the latest tokens for themselves.
        let cache_tokens = max_context + 4 * BRANCHES * MAX_PATH;
        Ok(Self {
            session: Session::new(weights, layout, cache_tokens, threads)?,
            vocabulary: weights.vocabulary.clone(),
            max_context,
            context: Vec::new(),
            branches: (0..BRANCHES).map(|sequence| Branch { sequence, text: Vec::new() }).collect(),
            skipped: 0,
        })
    }

    /// Whether the model can run `tokens`, which came over the network.
    fn knows(&self, tokens: &[Token]) -> bool {
        tokens.iter().all(|token| token.0 < self.vocabulary.vocabulary_size())
    }

    fn can_prefill(&self) -> bool {
        self.context.len() <= self.max_context && self.knows(&self.context)
    }

    /// Cuts from every branch what the context has contradicted, and empties those that another
    /// covers, so that the cache holds the context only once.
    fn prune(&mut self) {
        let agreed = |branch: &Branch| shared_length(&branch.text, &self.context);
        let best =
            self.branches.iter().max_by_key(|branch| agreed(branch)).map(|branch| branch.sequence);
        for branch in &mut self.branches {
            let keep = match agreed(branch) {
                0 => 0,
                all if all == self.context.len() => branch.text.len().min(all + MAX_PATH),
                some if Some(branch.sequence) == best => some,
                _ => 0,
            };
            if keep < branch.text.len() {
                branch.text.truncate(keep);
                self.session.truncate(branch.sequence, keep);
            }
        }
    }

    /// Puts each text in a branch, prefilling only what no branch holds yet, in one pass.
    fn run(&mut self, texts: Vec<Vec<Token>>, wants_logits: bool) -> Vec<Logits> {
        let mut inputs = Vec::new();
        let mut growing = Vec::new();
        for text in texts {
            let branch = self.branch_for(&text[..text.len() - 1], growing.len());
            inputs.extend((branch.text.len()..text.len()).map(|position| Input {
                sequence: branch.sequence,
                position,
                token: text[position],
                wants_logits: wants_logits && position + 1 == text.len(),
            }));
            self.branches.push(branch);
            growing.push(text);
        }
        let grown = self.branches[BRANCHES - growing.len()..].iter_mut();
        grown.zip(growing).for_each(|(branch, text)| branch.text = text);
        self.session.run(&inputs)
    }

    /// Takes out a branch that holds as much of `text` as any does, and nothing else. The last `busy`
    /// branches are in use.
    fn branch_for(&mut self, text: &[Token], busy: usize) -> Branch {
        let holdings = self.branches.iter().map(|it| (shared_length(&it.text, text), it.sequence));
        let (shared, source) = holdings.max().expect("there are branches");
        let free = &self.branches[..BRANCHES - busy];
        let exact = free.iter().position(|branch| branch.text == text[..shared]);
        let empty = || free.iter().position(|branch| branch.text.is_empty());
        let mut branch = self.branches.remove(exact.or_else(empty).unwrap_or(0));
        if branch.sequence == source || exact.is_some() {
            self.session.truncate(branch.sequence, shared);
        } else {
            self.session.truncate(branch.sequence, 0);
            self.session.share(source, branch.sequence, shared);
        }
        branch.text = text[..shared].to_vec();
        branch
    }
}

impl DraftModel for LlamaDraft {
    fn vocabulary(&self) -> &dyn Vocabulary {
        &*self.vocabulary
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.skipped = if keep == 0 { 0 } else { self.skipped };
        self.context.truncate(keep);
        self.context.extend(tokens);
        self.prune();
        let held = self.branches.iter().map(|branch| branch.text.len()).max().unwrap_or(0);
        if held + DEFERRED_PREFILL < self.context.len() && self.can_prefill() {
            self.run(vec![self.context.clone()], false);
        }
    }

    fn skip(&mut self, tokens: &[Token], _: usize) {
        self.skipped = tokens.len();
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let is_fit = |path: &Vec<Token>| path.len() <= MAX_PATH && self.knows(path);
        if paths.len() > BRANCHES || !paths.iter().all(is_fit) || !self.can_prefill() {
            return vec![Vec::new(); paths.len()];
        }
        let texts = paths.iter().map(|path| [self.context.as_slice(), path].concat()).collect();
        let logits = self.run(texts, true);
        let drafts = paths.iter().zip(&logits).map(|(path, logits)| {
            DraftToken::candidates(
                logits,
                sampler,
                path,
                self.skipped + self.context.len() + path.len(),
            )
        });
        drafts.collect()
    }
}

fn shared_length(left: &[Token], right: &[Token]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}
