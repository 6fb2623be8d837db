//! The real draft model that peers run.
//!
//! Its drafts need not be exact, so it uses llama.cpp's unified cache, in which sequences share
//! what they have in common at no cost. Each branch of the tree that is being grown is a *lane*.

use std::num::NonZero;

use llama_cpp_2::context::params::LlamaContextParams;
use model::{DraftModel, DraftToken, Logits, Sampling, Token, Tokenizer};

use crate::session::{Input, Session};
use crate::{Error, Weights};

const LANES: usize = 16;
/// It makes no draft at the end of a longer path...
const MAX_PATH: usize = 64;
/// ...or of a longer text.
const MAX_CONTEXT: usize = 8192;
/// This few new tokens are left for the next step to prefill, which saves a pass.
const DEFERRED_PREFILL: usize = 8;

/// A GGUF model that drafts, with the anchor's own noise.
pub struct LlamaDraft {
    session: Session,
    vocabulary_size: u32,
    max_context: usize,
    context: Vec<Token>,
    /// Most recently used last. Each holds a prefix of the context, or all of it and a path.
    lanes: Vec<Lane>,
}

struct Lane {
    sequence: usize,
    text: Vec<Token>,
}

impl LlamaDraft {
    /// A draft model with an empty cache.
    pub fn new(weights: &Weights, threads: NonZero<u16>) -> Result<Self, Error> {
        let max_context = weights.context_tokens().min(MAX_CONTEXT);
        let layout =
            LlamaContextParams::default().with_kv_unified(true).with_n_seq_max(LANES as u32);
        // Lanes that grow in one step each read the latest tokens for themselves.
        let cache_tokens = max_context + 4 * LANES * MAX_PATH;
        Ok(Self {
            session: Session::new(weights, layout, cache_tokens, threads)?,
            vocabulary_size: weights.vocabulary.vocabulary_size(),
            max_context,
            context: Vec::new(),
            lanes: (0..LANES).map(|sequence| Lane { sequence, text: Vec::new() }).collect(),
        })
    }

    /// Whether the model can read `tokens`, which came over the network.
    fn knows(&self, tokens: &[Token]) -> bool {
        tokens.iter().all(|token| token.0 < self.vocabulary_size)
    }

    fn can_prefill(&self) -> bool {
        self.context.len() <= self.max_context && self.knows(&self.context)
    }

    /// Cuts from every lane what the context has contradicted, and empties those that another
    /// outdoes, so that the cache holds the context only once.
    fn prune(&mut self) {
        let agreed = |lane: &Lane| shared_length(&lane.text, &self.context);
        let best = self.lanes.iter().max_by_key(|lane| agreed(lane)).map(|lane| lane.sequence);
        for lane in &mut self.lanes {
            let keep = match agreed(lane) {
                0 => 0,
                all if all == self.context.len() => lane.text.len().min(all + MAX_PATH),
                some if Some(lane.sequence) == best => some,
                _ => 0,
            };
            if keep < lane.text.len() {
                lane.text.truncate(keep);
                self.session.truncate(lane.sequence, keep);
            }
        }
    }

    /// Puts each text in a lane, prefilling only what no lane holds yet, in one pass.
    fn run(&mut self, texts: Vec<Vec<Token>>, wants_logits: bool) -> Vec<Logits> {
        let mut inputs = Vec::new();
        let mut growing = Vec::new();
        for text in texts {
            let lane = self.lane_for(&text[..text.len() - 1], growing.len());
            inputs.extend((lane.text.len()..text.len()).map(|position| Input {
                sequence: lane.sequence,
                position,
                token: text[position],
                wants_logits: wants_logits && position + 1 == text.len(),
            }));
            self.lanes.push(lane);
            growing.push(text);
        }
        let grown = self.lanes[LANES - growing.len()..].iter_mut();
        grown.zip(growing).for_each(|(lane, text)| lane.text = text);
        self.session.run(&inputs)
    }

    /// Takes out a lane that holds as much of `text` as any does, and nothing else. The last `busy`
    /// lanes are spoken for.
    fn lane_for(&mut self, text: &[Token], busy: usize) -> Lane {
        let holdings = self.lanes.iter().map(|it| (shared_length(&it.text, text), it.sequence));
        let (shared, source) = holdings.max().expect("there are lanes");
        let free = &self.lanes[..LANES - busy];
        let exact = free.iter().position(|lane| lane.text == text[..shared]);
        let empty = || free.iter().position(|lane| lane.text.is_empty());
        let mut lane = self.lanes.remove(exact.or_else(empty).unwrap_or(0));
        if lane.sequence == source || exact.is_some() {
            self.session.truncate(lane.sequence, shared);
        } else {
            self.session.truncate(lane.sequence, 0);
            self.session.share(source, lane.sequence, shared);
        }
        lane.text = text[..shared].to_vec();
        lane
    }
}

impl DraftModel for LlamaDraft {
    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.context.truncate(keep);
        self.context.extend(tokens);
        self.prune();
        let held = self.lanes.iter().map(|lane| lane.text.len()).max().unwrap_or(0);
        if held + DEFERRED_PREFILL < self.context.len() && self.can_prefill() {
            self.run(vec![self.context.clone()], false);
        }
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampling: &Sampling) -> Vec<Vec<DraftToken>> {
        let is_fit = |path: &Vec<Token>| path.len() <= MAX_PATH && self.knows(path);
        if paths.len() > LANES || !paths.iter().all(is_fit) || !self.can_prefill() {
            return vec![Vec::new(); paths.len()];
        }
        let texts = paths.iter().map(|path| [self.context.as_slice(), path].concat()).collect();
        let logits = self.run(texts, true);
        let drafts = paths.iter().zip(&logits).map(|(path, logits)| {
            DraftToken::candidates(logits, sampling, self.context.len() + path.len())
        });
        drafts.collect()
    }
}

fn shared_length(left: &[Token], right: &[Token]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}
