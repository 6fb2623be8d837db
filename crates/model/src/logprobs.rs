//! Log probabilities, of the model's own distribution: before penalties, grammar and temperature.

use serde::{Deserialize, Serialize};

use crate::{Logits, Request, Scores, Token, best_first, keep_best};

/// The most alternatives that a request may ask for.
pub const MAX_TOP_LOGPROBS: u8 = 20;
/// What OpenAI reports for a token that has no chance.
const IMPOSSIBLE: f32 = -9999.0;
/// Probabilities are summed as integers, so that the order of the logits cannot change a bit.
const FIXED_POINT: f32 = (1u64 << 40) as f32;

/// How likely one token of a reply was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Logprobs {
    /// The log probability of the chosen token.
    pub logprob: f32,
    /// The likeliest tokens in its place, best first.
    pub top: Box<[(Token, f32)]>,
}

/// Computes the log probabilities that one request asks for.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Scorer {
    top: u8,
    /// They are taken before the model's end tokens are merged into one, and before it suppresses any token.
    is_unmerged: bool,
}

impl Request {
    /// Its scorer, if it asks for log probabilities.
    pub fn scorer(&self) -> Option<Scorer> {
        self.logprobs.map(|top| Scorer { top, is_unmerged: self.extras.scores_unmerged })
    }
}

impl Scorer {
    /// A copy of the scores that it goes by.
    pub fn copy(self, logits: &Logits) -> Scores {
        if self.is_unmerged { logits.as_computed().to_vec() } else { logits.to_vec() }
    }

    /// Scores a `token` of the prompt, by a [copy](Self::copy) of the logits before it.
    pub fn of_prompt(self, copy: &Logits, token: Token) -> Logprobs {
        Logprobs::new(copy, token, self.top)
    }

    /// Scores a `token` that was drawn from `logits`. An end token counts as the likeliest of those it stands for.
    pub fn of_drawn(self, logits: &Logits, token: Token) -> Logprobs {
        Logprobs::among(self.copy(logits), logits.get(token), self.top)
    }
}

impl Logprobs {
    /// Computes the log probabilities of the `chosen` token and of the `top` likeliest.
    pub fn new(logits: &Logits, chosen: Token, top: u8) -> Self {
        Self::among(logits.to_vec(), logits.get(chosen), top)
    }

    fn among(mut logits: Scores, own: Option<f32>, top: u8) -> Self {
        let most = logits.iter().map(|&(_, logit)| logit).fold(f32::MIN, f32::max);
        let weights =
            logits.iter().map(|(_, logit)| (libm::expf(logit - most) * FIXED_POINT) as u64);
        let log_total = libm::log(weights.sum::<u64>() as f64 / f64::from(FIXED_POINT)) as f32;
        let logprob = |logit: f32| (logit - most - log_total).max(IMPOSSIBLE);
        keep_best(&mut logits, top.into());
        logits.sort_unstable_by(best_first);
        Self {
            logprob: own.map_or(IMPOSSIBLE, logprob),
            top: logits.into_iter().map(|(token, logit)| (token, logprob(logit))).collect(),
        }
    }
}
