//! The stand-in that peers run.

use std::sync::Arc;

use super::calibration::{Errors, Handicap, margin};
use super::weights::{Entry, Weights};
use crate::sampler::best_first;
use crate::{Drafter, Guess, Logits, Sampling, Token};

const MAX_GUESSES: usize = 4;

/// The gap between two scores, in units of blur, that makes one `e` times as likely to be right.
const DOUBT: f32 = 0.9;

/// A draft model: the target's logits with errors added, put through the target's sampler.
///
/// The errors are a function of the context and the agreement, so two guessers of one agreement
/// are the same model and guess alike.
pub struct Guesser {
    weights: Arc<Weights>,
    draft_model: u32,
    handicap: Handicap,
    context: Vec<Entry>,
    logits: Logits,
}

impl Guesser {
    /// A model whose first choice is the target's `agreement` of the time, at temperature 0.7.
    /// An agreement outside 0 to 1 counts as the nearer of the two.
    pub fn new(weights: Arc<Weights>, agreement: f32) -> Self {
        let agreement = if agreement > 0.0 { agreement.min(1.0) } else { 0.0 };
        Self {
            handicap: weights.calibration().handicap(agreement),
            weights,
            draft_model: agreement.to_bits(),
            context: Vec::new(),
            logits: Logits::new(),
        }
    }

    fn guess_after(&mut self, path: &[Token], sampling: &Sampling) -> Vec<Guess> {
        let index = self.context.len() + path.len();
        let root = self.context.last().copied().unwrap_or_else(|| self.weights.start());
        let mut entry = path.iter().fold(root, |entry, &token| self.weights.advance(entry, token));
        self.weights.logits(entry, &mut self.logits);
        if self.is_lost(sampling, index) {
            entry = self.weights.elsewhere(entry);
            self.weights.logits(entry, &mut self.logits);
        }
        let errors = Errors::new(entry, self.draft_model);
        for (token, logit) in &mut self.logits {
            *logit += self.handicap.blur * errors.of(*token);
        }
        self.rank(sampling.scores(&self.logits, index))
    }

    fn is_lost(&self, sampling: &Sampling, index: usize) -> bool {
        let least_margin = self.handicap.least_margin;
        least_margin > 0.0 && margin(&sampling.scores(&self.logits, index)) < least_margin
    }

    /// The best few, with a softmax of the guesser's own scores for confidence: it knows how
    /// blurred it is, as a real drafter can learn, but nothing of the answer.
    fn rank(&self, mut scores: Logits) -> Vec<Guess> {
        if scores.len() > MAX_GUESSES {
            scores.select_nth_unstable_by(MAX_GUESSES, best_first);
        }
        let guesses = scores.len().min(MAX_GUESSES);
        scores[..guesses].sort_unstable_by(best_first);

        let scale = (DOUBT * self.handicap.blur).max(f32::MIN_POSITIVE);
        let odds = |score: f32| libm::expf((score - scores[0].1) / scale);
        let total: f32 = scores.iter().map(|&(_, score)| odds(score)).sum();
        scores[..guesses]
            .iter()
            .map(|&(token, score)| Guess { token, confidence: odds(score) / total })
            .collect()
    }
}

impl Drafter for Guesser {
    fn read(&mut self, keep: usize, tokens: &[Token]) {
        self.context.truncate(keep);
        self.weights.extend(&mut self.context, tokens);
    }

    fn guess(&mut self, paths: &[Vec<Token>], sampling: &Sampling) -> Vec<Vec<Guess>> {
        paths.iter().map(|path| self.guess_after(path, sampling)).collect()
    }
}
