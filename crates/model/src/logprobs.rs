//! Log probabilities, of the model's own distribution: before penalties, grammar and temperature.

use serde::{Deserialize, Serialize};

use crate::{Logits, Token, best_first, keep_best};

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

impl Logprobs {
    /// Computes the log probabilities of the `chosen` token and of the `top` likeliest.
    pub fn new(logits: &Logits, chosen: Token, top: u8) -> Self {
        let mut logits = logits.to_vec();
        let most = logits.iter().map(|&(_, logit)| logit).fold(f32::MIN, f32::max);
        let weights =
            logits.iter().map(|(_, logit)| (libm::expf(logit - most) * FIXED_POINT) as u64);
        let log_total = libm::log(weights.sum::<u64>() as f64 / f64::from(FIXED_POINT)) as f32;
        let logprob = |logit: f32| (logit - most - log_total).max(IMPOSSIBLE);
        let own = logits.iter().copied().find(|&(token, _)| token == chosen);
        keep_best(&mut logits, top.into());
        logits.sort_unstable_by(best_first);
        Self {
            logprob: own.map_or(IMPOSSIBLE, |(_, logit)| logprob(logit)),
            top: logits.into_iter().map(|(token, logit)| (token, logprob(logit))).collect(),
        }
    }
}
