//! The sampler's draw over a large vocabulary, without computing all its noise.
//!
//! A token is skipped only when a bound proves that it cannot matter, so the result has the same
//! bits as the plain definition in the parent module.

use super::{Sampling, best_first, keep_best};
use crate::logits::{CHUNK, tokens_of};
use crate::scans::{highest, vectorized};
use crate::{Logits, Scores, Token, noise};

/// The `count` best noisy scores among the tokens that `top_k` and `top_p` leave, best first.
pub(super) fn draw(sampling: &Sampling, logits: &Logits, index: usize, count: usize) -> Scores {
    let noisy = Noisy {
        position: noise::hash(sampling.key, index as u64),
        temperature: sampling.temperature,
    };
    let mut leaders = if sampling.top_k == 0 && !sampling.has_nucleus() {
        select(logits, count, noisy)
    } else {
        let mut narrowed = match sampling.top_k as usize {
            0 => logits.to_vec(),
            top_k => select(logits, top_k, Plain),
        };
        sampling.narrow(&mut narrowed);
        select(&narrowed.into(), count, noisy)
    };
    leaders.sort_unstable_by(best_first);
    leaders
}

/// A way to score tokens, which can stop early for those that are below a threshold.
trait Score: Copy {
    /// True only if all of these tokens, whose logits are at most `highest`, score below `threshold`.
    fn are_below(self, tokens: impl Iterator<Item = Token>, highest: f32, threshold: f32) -> bool;

    /// A token's score. It may be `None` instead if that is below `threshold`.
    fn of(self, token: Token, logit: f32, threshold: f32) -> Option<f32>;
}

/// The logit itself.
#[derive(Clone, Copy)]
struct Plain;

impl Score for Plain {
    #[inline(always)]
    fn are_below(self, _: impl Iterator<Item = Token>, highest: f32, threshold: f32) -> bool {
        highest < threshold
    }

    #[inline(always)]
    fn of(self, _: Token, logit: f32, threshold: f32) -> Option<f32> {
        if logit < threshold { None } else { Some(logit) }
    }
}

/// The logit with its noise added.
#[derive(Clone, Copy)]
struct Noisy {
    /// Keys the noise of every token at this position.
    position: u64,
    temperature: f32,
}

impl Noisy {
    /// No token scores more, if its logit and its random bits are at most these.
    #[inline(always)]
    fn bound(self, logit: f32, bits: u64) -> f32 {
        logit + self.temperature * noise::gumbel_bound(bits)
    }
}

impl Score for Noisy {
    #[inline(always)]
    fn are_below(self, tokens: impl Iterator<Item = Token>, highest: f32, threshold: f32) -> bool {
        if self.bound(highest, u64::MAX) < threshold {
            return true;
        }
        let mut bits = 0;
        for token in tokens {
            bits = bits.max(noise::hash(self.position, token.0.into()));
        }
        self.bound(highest, bits) < threshold
    }

    #[inline(always)]
    fn of(self, token: Token, logit: f32, threshold: f32) -> Option<f32> {
        let bits = noise::hash(self.position, token.0.into());
        let is_out = self.bound(logit, bits) < threshold;
        (!is_out).then(|| logit + self.temperature * noise::gumbel(bits))
    }
}

/// The `count` tokens with the highest `score`, in no order.
fn select(logits: &Logits, count: usize, score: impl Score) -> Scores {
    let mut leaders = Leaders { best: Scores::new(), count, threshold: f32::NEG_INFINITY };
    for (groups, most) in logits.chunks() {
        let tokens = tokens_of(groups.clone());
        if !vectorized(
            #[inline(always)]
            || score.are_below(tokens, most, leaders.threshold),
        ) {
            leaders.consider(logits.in_groups(groups), score);
        }
    }
    for chunk in logits.listed().chunks(CHUNK) {
        if !vectorized(
            #[inline(always)]
            || score.are_below(chunk.iter().map(|it| it.0), highest(chunk), leaders.threshold),
        ) {
            leaders.consider(chunk.iter().copied(), score);
        }
    }
    keep_best(&mut leaders.best, count);
    leaders.best
}

/// A list that has the best `count` tokens so far, and up to as many others.
struct Leaders {
    best: Scores,
    count: usize,
    /// No token that scores below this can be among the best.
    threshold: f32,
}

impl Leaders {
    fn consider(&mut self, logits: impl Iterator<Item = (Token, f32)>, score: impl Score) {
        let Self { best, count, threshold } = self;
        logits.for_each(|(token, logit)| {
            let Some(score) = score.of(token, logit, *threshold) else { return };
            best.push((token, score));
            if best.len() / 2 >= *count {
                keep_best(best, *count);
                *threshold = best.iter().map(|&(_, score)| score).fold(f32::INFINITY, f32::min);
            }
        });
    }
}
