//! A llama.cpp context: numbered sequences in a cache, and batches that extend them.

use std::num::NonZero;
use std::sync::Arc;

use llama_cpp_2::context::LlamaContext;
use llama_cpp_2::context::params::LlamaContextParams;
use llama_cpp_2::context::session::{LlamaStateSeqFlags, SeqState};
use llama_cpp_2::llama_batch::LlamaBatch;
use llama_cpp_2::token::LlamaToken;
use model::{Logits, Token, Vocabulary as _, keep_best};

use crate::vocabulary::Vocabulary;
use crate::weights::BACKEND;
use crate::{Error, Weights};

/// Only this many of the likeliest tokens are possible. That is part of the model's definition here,
/// as if every request had this `top_k`: drawing noise for a whole vocabulary would cost as much as a
/// small model's pass.
const CANDIDATES: usize = 256;
/// The most tokens that llama.cpp is given at once.
const BATCH_TOKENS: usize = 512;
/// llama.cpp's `LLAMA_FLASH_ATTN_TYPE_ENABLED`. Its other attention rounds by the size of the batch.
const FLASH_ATTENTION: i32 = 1;

/// One token of a batch.
pub(crate) struct Input {
    pub(crate) sequence: usize,
    pub(crate) position: usize,
    pub(crate) token: Token,
    pub(crate) wants_logits: bool,
}

pub(crate) struct Session {
    context: LlamaContext<'static>,
    batch: LlamaBatch<'static>,
    vocabulary: Arc<Vocabulary>,
}

impl Session {
    /// `layout` says how the cache's `cache_tokens` are kept and shared.
    pub(crate) fn new(
        weights: &Weights,
        layout: LlamaContextParams,
        cache_tokens: usize,
        threads: NonZero<u16>,
    ) -> Result<Self, Error> {
        let cache_tokens = u32::try_from(cache_tokens).map_err(|_| Error::NoCache)?;
        let parameters = layout
            .with_n_ctx(NonZero::new(cache_tokens))
            .with_n_batch(BATCH_TOKENS as u32)
            .with_n_ubatch(BATCH_TOKENS as u32)
            .with_n_threads(threads.get().into())
            .with_n_threads_batch(threads.get().into())
            .with_flash_attention_policy(FLASH_ATTENTION);
        Ok(Self {
            context: weights.model.new_context(&BACKEND, parameters).map_err(|_| Error::NoCache)?,
            batch: LlamaBatch::new(BATCH_TOKENS, 1),
            vocabulary: weights.vocabulary.clone(),
        })
    }

    /// Adds the inputs to the cache, and returns the logits of those that want them, in order.
    pub(crate) fn run(&mut self, inputs: &[Input]) -> Vec<Logits> {
        let mut logits = Vec::new();
        for piece in inputs.chunks(BATCH_TOKENS) {
            self.batch.clear();
            for &Input { sequence, position, token, wants_logits } in piece {
                let token = LlamaToken(token.0.cast_signed());
                let added =
                    self.batch.add(token, position as i32, &[sequence as i32], wants_logits);
                added.expect("a piece fits the batch");
            }
            self.context.decode(&mut self.batch).expect("the inputs follow the cache, and fit it");
            let wanted = (0..).zip(piece).filter(|(_, input)| input.wants_logits);
            logits.extend(wanted.map(|(at, _)| self.candidates(self.context.get_logits_ith(at))));
        }
        logits
    }

    fn candidates(&self, scores: &[f32]) -> Logits {
        let mut best = likeliest(scores);
        // A model may have several ways to end a reply. The likeliest stands for them all.
        let endings = best.extract_if(.., |(token, _)| self.vocabulary.is_ending(*token));
        let ending = endings.map(|(_, score)| score).reduce(f32::max);
        best.extend(ending.map(|score| (self.vocabulary.end_of_reply(), score)));
        best
    }

    /// Forgets all but the first `keep` tokens of a sequence.
    pub(crate) fn truncate(&mut self, sequence: usize, keep: usize) {
        let cut = self.context.clear_kv_cache_seq(Some(sequence as u32), Some(keep as u32), None);
        assert_eq!(cut, Ok(true), "a transformer's cache can be cut anywhere");
    }

    /// Gives an empty sequence the first `tokens` of another. Only for a unified cache.
    pub(crate) fn share(&mut self, from: usize, to: usize, tokens: usize) {
        let end = Some(tokens as u32);
        self.context.copy_kv_cache_seq(from as i32, to as i32, None, end).expect("positions fit");
    }

    /// Moves a sequence out of the cache.
    pub(crate) fn take(&mut self, sequence: usize) -> SeqState {
        let state = self.context.state_seq_get(sequence as i32, LlamaStateSeqFlags::empty());
        self.truncate(sequence, 0);
        state.expect("a sequence can be copied")
    }

    /// Moves a sequence back in, under any number that is free.
    pub(crate) fn put(&mut self, sequence: usize, state: &SeqState) {
        self.context
            .state_seq_set(state, sequence as i32)
            .expect("a sequence fits where another did");
    }
}

/// The best [`CANDIDATES`] of a whole vocabulary's scores. A tie goes to the lower token.
fn likeliest(scores: &[f32]) -> Logits {
    let mut best = Logits::with_capacity(2 * CANDIDATES);
    let mut bar = f32::NEG_INFINITY;
    for (token, &score) in (0..).zip(scores) {
        if score > bar {
            best.push((Token(token), score));
            if best.len() == 2 * CANDIDATES {
                keep_best(&mut best, CANDIDATES);
                bar = best.iter().map(|&(_, score)| score).fold(f32::INFINITY, f32::min);
            }
        }
    }
    keep_best(&mut best, CANDIDATES);
    best
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_candidates_are_those_that_a_full_sort_would_put_first() {
        let scores: Vec<f32> = (0..50_000u32).map(|token| (token * 7919 % 1009) as f32).collect();
        let mut sorted: Vec<u32> = (0..50_000).collect();
        sorted.sort_by(|&a, &b| scores[b as usize].total_cmp(&scores[a as usize]));
        sorted.truncate(CANDIDATES);
        sorted.sort();
        let mut found: Vec<u32> = likeliest(&scores).iter().map(|(token, _)| token.0).collect();
        found.sort();
        assert_eq!(found, sorted);
    }
}
