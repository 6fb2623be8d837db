//! The seeded sampler.
//!
//! Adding Gumbel noise to the logits and taking the highest is exactly equivalent to sampling from
//! their softmax. The noise is a hash of the key, the position and the token, so there is no random
//! generator whose state a batch, a draft or a failover could disturb.

mod pruned;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Logits, Token, noise};

/// Everything that turns logits into a token. A peer is given this, and so draws the same noise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// Keys the noise. Derived from the request's seed.
    pub key: u64,
    /// Zero always takes the likeliest token.
    pub temperature: f32,
    /// Only this many of the likeliest tokens may be drawn. Zero sets no limit.
    pub top_k: u32,
    /// Only the likeliest tokens that together reach this probability may be drawn.
    pub top_p: f32,
    /// A token that is never returned: when it is drawn, the draw is repeated without it.
    pub banned: Option<Token>,
}

impl Sampling {
    /// The token that follows `index` earlier ones, the prompt's included.
    ///
    /// # Panics
    /// If the logits list no token but the banned one.
    pub fn sample(&self, logits: &Logits, index: usize) -> Token {
        let leaders = self.leaders(logits, index, 1);
        leaders.first().expect("a model offers a token that is not banned").0
    }

    /// The `count` tokens that come nearest to being drawn, best first, with their noise added.
    ///
    /// These are exactly the best of [`Self::scores`], found without most of that work.
    pub fn leaders(&self, logits: &Logits, index: usize, count: usize) -> Logits {
        let allowed = |&(token, _): &(Token, f32)| Some(token) != self.banned;
        let mut leaders = pruned::draw(self, logits.iter().copied(), index, count + 1);
        if leaders.first().is_some_and(|first| !allowed(first)) {
            leaders = pruned::draw(self, logits.iter().copied().filter(allowed), index, count + 1);
        }
        leaders.retain(allowed);
        leaders.truncate(count);
        leaders
    }

    /// The tokens that could be drawn, in no order, with their noise added. The best is the one drawn.
    pub fn scores(&self, logits: &Logits, index: usize) -> Logits {
        let allowed = |&(token, _): &(Token, f32)| Some(token) != self.banned;
        let mut scores = self.draw(logits.clone(), index);
        if self.banned.is_some() && best(&scores) == self.banned {
            return self.draw(logits.iter().copied().filter(allowed).collect(), index);
        }
        scores.retain(allowed);
        scores
    }

    fn draw(&self, mut logits: Logits, index: usize) -> Logits {
        self.narrow(&mut logits);
        let position = noise::hash(self.key, index as u64);
        for (token, score) in &mut logits {
            // This gives the same order as `logit / temperature + noise`, and needs no special case
            // for a temperature near zero.
            *score += self.temperature * noise::gumbel(noise::hash(position, token.0.into()));
        }
        logits
    }

    /// Applies `top_k`, then `top_p`. The likeliest token always stays.
    fn narrow(&self, logits: &mut Logits) {
        if self.top_k == 0 && !self.has_nucleus() {
            return;
        }
        logits.sort_unstable_by(best_first);
        if self.top_k > 0 {
            logits.truncate(self.top_k as usize);
        }
        if self.has_nucleus() {
            let running_totals = self.running_totals(logits);
            let total = running_totals.last().copied().unwrap_or(0.0);
            logits.truncate(self.nucleus_size(&running_totals, total));
        }
    }

    fn has_nucleus(&self) -> bool {
        self.top_p < 1.0 && self.temperature > 0.0
    }

    /// The cumulative probabilities of `sorted`, in units of the first token's.
    fn running_totals(&self, sorted: &Logits) -> Vec<f64> {
        let add = |total: &mut f64, (_, logit): &(Token, f32)| {
            *total += libm::exp(f64::from(logit - sorted[0].1) / f64::from(self.temperature));
            Some(*total)
        };
        sorted.iter().scan(0.0, add).collect()
    }

    fn nucleus_size(&self, running_totals: &[f64], total: f64) -> usize {
        running_totals.partition_point(|&so_far| so_far < total * f64::from(self.top_p)) + 1
    }
}

/// Cuts `scores` to the best `count`, and leaves those in no order.
pub fn keep_best(scores: &mut Logits, count: usize) {
    if scores.len() > count {
        scores.select_nth_unstable_by(count, best_first);
        scores.truncate(count);
    }
}

/// Orders by score and then by token, so that a tie never depends on how the logits were listed.
pub fn best_first(left: &(Token, f32), right: &(Token, f32)) -> Ordering {
    right.1.total_cmp(&left.1).then(left.0.cmp(&right.0))
}

fn best(scores: &Logits) -> Option<Token> {
    scores.iter().copied().min_by(best_first).map(|(token, _)| token)
}
