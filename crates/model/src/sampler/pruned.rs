//! The sampler's draw over a large vocabulary, without computing all its noise.
//!
//! A token is skipped only when a bound proves that it cannot matter, so the result has the same
//! bits as the plain definition in the parent module.

use super::{Sampling, best_first, keep_best};
use crate::{Logits, Token, noise};

/// The `count` best noisy scores among the tokens that `top_k` and `top_p` leave, best first.
pub(super) fn draw(
    sampling: &Sampling,
    logits: impl Iterator<Item = (Token, f32)> + Clone,
    index: usize,
    count: usize,
) -> Logits {
    let position = noise::hash(sampling.key, index as u64);
    let score = |token: Token, logit: f32, threshold: f32| {
        let bits = noise::hash(position, token.0.into());
        let is_out = logit + sampling.temperature * noise::gumbel_bound(bits) < threshold;
        (!is_out).then(|| logit + sampling.temperature * noise::gumbel(bits))
    };
    let mut leaders = if sampling.top_k == 0 && !sampling.has_nucleus() {
        select(logits, count, score)
    } else {
        let keep = |_, logit, threshold| if logit < threshold { None } else { Some(logit) };
        let mut narrowed = match sampling.top_k as usize {
            0 => logits.collect(),
            top_k => select(logits, top_k, keep),
        };
        sampling.narrow(&mut narrowed);
        select(narrowed.into_iter(), count, score)
    };
    leaders.sort_unstable_by(best_first);
    leaders
}

/// The `count` tokens with the highest `score`, in no order. To save work, `score` may return
/// `None` once it knows that the result is below its third argument.
fn select(
    logits: impl Iterator<Item = (Token, f32)>,
    count: usize,
    score: impl Fn(Token, f32, f32) -> Option<f32>,
) -> Logits {
    let mut best = Logits::new();
    let mut threshold = f32::NEG_INFINITY;
    for (token, logit) in logits {
        let Some(score) = score(token, logit, threshold) else { continue };
        best.push((token, score));
        if best.len() / 2 >= count {
            keep_best(&mut best, count);
            threshold = best.iter().map(|&(_, score)| score).fold(f32::INFINITY, f32::min);
        }
    }
    keep_best(&mut best, count);
    best
}
