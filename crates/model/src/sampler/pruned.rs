//! The sampler's draw over a large vocabulary, without computing all its noise.
//!
//! A token is skipped only when a bound proves that it cannot matter, so the result has the same
//! bits as the plain definition in the parent module.

use super::{Sampling, best_first, keep_best};
use crate::scans::{highest, vectorized};
use crate::{Logits, Token, noise};

/// This many tokens share a bound, which is computed with SIMD instructions. Only the few chunks that
/// pass it are looked at token by token.
const CHUNK: usize = 128;

/// The `count` best noisy scores among the tokens that `top_k` and `top_p` leave, best first.
pub(super) fn draw(
    sampling: &Sampling,
    logits: &[(Token, f32)],
    index: usize,
    count: usize,
) -> Logits {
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
        select(&narrowed, count, noisy)
    };
    leaders.sort_unstable_by(best_first);
    leaders
}

/// A way to score tokens, which can stop early for those that are below a threshold.
trait Score: Copy {
    /// True only if all of these tokens score below `threshold`.
    fn are_below(self, chunk: &[(Token, f32)], threshold: f32) -> bool;

    /// A token's score. It may be `None` instead if that is below `threshold`.
    fn of(self, token: Token, logit: f32, threshold: f32) -> Option<f32>;
}

/// The logit itself.
#[derive(Clone, Copy)]
struct Plain;

impl Score for Plain {
    #[inline(always)]
    fn are_below(self, chunk: &[(Token, f32)], threshold: f32) -> bool {
        highest(chunk) < threshold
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
    fn are_below(self, chunk: &[(Token, f32)], threshold: f32) -> bool {
        let logit = highest(chunk);
        if self.bound(logit, u64::MAX) < threshold {
            return true;
        }
        let mut bits = 0;
        for (token, _) in chunk {
            bits = bits.max(noise::hash(self.position, token.0.into()));
        }
        self.bound(logit, bits) < threshold
    }

    #[inline(always)]
    fn of(self, token: Token, logit: f32, threshold: f32) -> Option<f32> {
        let bits = noise::hash(self.position, token.0.into());
        let is_out = self.bound(logit, bits) < threshold;
        (!is_out).then(|| logit + self.temperature * noise::gumbel(bits))
    }
}

/// The `count` tokens with the highest `score`, in no order.
fn select(logits: &[(Token, f32)], count: usize, score: impl Score) -> Logits {
    let mut best = Logits::new();
    let mut threshold = f32::NEG_INFINITY;
    for chunk in logits.chunks(CHUNK) {
        if vectorized(
            #[inline(always)]
            || score.are_below(chunk, threshold),
        ) {
            continue;
        }
        for &(token, logit) in chunk {
            let Some(score) = score.of(token, logit, threshold) else { continue };
            best.push((token, score));
            if best.len() / 2 >= count {
                keep_best(&mut best, count);
                threshold = best.iter().map(|&(_, score)| score).fold(f32::INFINITY, f32::min);
            }
        }
    }
    keep_best(&mut best, count);
    best
}
