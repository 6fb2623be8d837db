//! The seeded sampler.
//!
//! Adding Gumbel noise to the logits and taking the highest is exactly equivalent to sampling from
//! their softmax. The noise is a hash of the key, the position and the token, so there is no random
//! generator whose state a batch, a draft or a failover could disturb.

mod pruned;

use std::cmp::Ordering;
use std::f32::consts::{LN_2, LOG2_E};

use serde::{Deserialize, Serialize};

use crate::scans::{highest, vectorized};
use crate::{Logits, Scores, Token, noise};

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
    /// If the logits have no token but the banned one.
    pub fn sample(&self, logits: &Logits, index: usize) -> Token {
        let leaders = self.leaders(logits, index, 1);
        leaders.first().expect("a model offers a token that is not banned").0
    }

    /// The `count` tokens that come nearest to being drawn, best first, with their noise added.
    ///
    /// These are exactly the best of [`Self::scores`], found without most of that work.
    pub fn leaders(&self, logits: &Logits, index: usize, count: usize) -> Scores {
        let allowed = |&(token, _): &(Token, f32)| Some(token) != self.banned;
        let mut leaders = pruned::draw(self, logits, index, count + 1);
        if leaders.first().is_some_and(|first| !allowed(first)) {
            let mut others = logits.clone();
            others.remove(leaders[0].0);
            leaders = pruned::draw(self, &others, index, count + 1);
        }
        leaders.retain(allowed);
        leaders.truncate(count);
        leaders
    }

    /// The tokens that could be drawn, in no order, with their noise added. The best is the one drawn.
    pub fn scores(&self, logits: &Logits, index: usize) -> Scores {
        let allowed = |&(token, _): &(Token, f32)| Some(token) != self.banned;
        let mut scores = self.draw(logits.to_vec(), index);
        if self.banned.is_some() && best(&scores) == self.banned {
            return self.draw(logits.iter().filter(allowed).collect(), index);
        }
        scores.retain(allowed);
        scores
    }

    fn draw(&self, mut logits: Scores, index: usize) -> Scores {
        self.narrow(&mut logits);
        let position = noise::hash(self.key, index as u64);
        for (token, score) in &mut logits {
            // This gives the same order as `logit / temperature + noise`, and needs no special case
            // for a temperature near zero.
            *score += self.temperature * noise::gumbel(noise::hash(position, token.0.into()));
        }
        logits
    }

    /// Applies `top_k`, then `top_p`, in linear time. The likeliest token always stays.
    fn narrow(&self, logits: &mut Scores) {
        if self.top_k > 0 {
            keep_best(logits, self.top_k as usize);
        }
        if self.has_nucleus() {
            self.keep_nucleus(logits);
        }
    }

    fn has_nucleus(&self) -> bool {
        self.top_p < 1.0 && self.temperature > 0.0
    }

    /// Keeps the fewest of the likeliest tokens whose weights reach `top_p` of the total. This is a
    /// weighted quickselect: each round finds which half of the undecided tokens has the cut-off.
    fn keep_nucleus(&self, logits: &mut Scores) {
        let most = vectorized(
            #[inline(always)]
            || highest(logits),
        );
        let relative = |&(_, logit): &(Token, f32)| (logit - most) / self.temperature;
        let sum = |tokens: &[(Token, f32)]| {
            vectorized(
                #[inline(always)]
                || total_weight(tokens, relative),
            )
        };
        let mut needed = (sum(logits) as f64 * f64::from(self.top_p)) as u64;
        // Tokens below this cannot add up to what `top_p` leaves out. That is usually most of them.
        let negligible = libm::logf((1.0 - self.top_p) / (2 * logits.len()) as f32);
        logits.retain(|entry| entry.1 == most || relative(entry) >= negligible);

        let (mut kept, mut undecided) = (0, &mut logits[..]);
        while undecided.len() > 1 {
            let half = undecided.len() / 2;
            undecided.select_nth_unstable_by(half, best_first);
            let (better, worse) = undecided.split_at_mut(half);
            match needed.saturating_sub(sum(better)) {
                0 => undecided = better,
                rest => (kept, needed, undecided) = (kept + half, rest, worse),
            }
        }
        logits.truncate(kept + 1);
    }
}

#[inline(always)]
fn total_weight(tokens: &[(Token, f32)], relative: impl Fn(&(Token, f32)) -> f32) -> u64 {
    let mut total = 0_u64;
    for entry in tokens {
        total = total.wrapping_add(weight(relative(entry)));
    }
    total
}

/// `exp(relative_logit)` for a logit of at most zero, in units of 2^-40. Weights are integers, so
/// the order in which they are summed cannot change a bit.
///
/// This takes the place of `libm::expf` because it has no branch, so the compiler vectorises it.
#[inline(always)]
fn weight(relative_logit: f32) -> u64 {
    // Adding one of these rounds a number to an integer, and leaves that in the lowest bits.
    const ROUND_F32: f32 = (3 << 22) as f32;
    const ROUND_F64: f64 = (1_u64 << 52) as f64;
    let exponent = (relative_logit * LOG2_E).max(-42.0);
    let whole = exponent + ROUND_F32;
    let rest = (exponent - (whole - ROUND_F32)) * LN_2;
    let power_of_two = f32::from_bits(whole.to_bits().wrapping_add(127 + 40) << 23);
    let taylor_series = (1..=6).rev().fold(1.0, |sum, n| 1.0 + sum * (rest * (n as f32).recip()));
    (f64::from(taylor_series * power_of_two) + ROUND_F64).to_bits() - ROUND_F64.to_bits()
}

/// Cuts `scores` to the best `count`, and leaves those in no order.
pub fn keep_best(scores: &mut Scores, count: usize) {
    if scores.len() > count {
        scores.select_nth_unstable_by(count, best_first);
        scores.truncate(count);
    }
}

/// Orders by score and then by token, so that a tie never depends on how the logits were listed.
pub fn best_first(left: &(Token, f32), right: &(Token, f32)) -> Ordering {
    right.1.total_cmp(&left.1).then(left.0.cmp(&right.0))
}

fn best(scores: &Scores) -> Option<Token> {
    scores.iter().copied().min_by(best_first).map(|(token, _)| token)
}
