//! The sampler's draw over a large vocabulary, without sorting it or computing all its noise.
//!
//! A token is skipped only when a bound proves that it cannot matter, so the result has the same
//! bits as the plain definition in the parent module.

use super::{Sampling, best_first, keep_best};
use crate::{Logits, Token, noise};

/// Far more than the relative error of any platform's `f32::exp`, and of the division before it.
const EXP_ERROR: f64 = 1e-4;
/// Far more than the relative error of adding up a vocabulary's probabilities in `f64`.
const SUM_ERROR: f64 = 1e-9;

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
    let narrowed = match sampling.top_k as usize {
        0 if !sampling.has_nucleus() => return select(logits, count, score),
        0 => {
            nucleus(sampling, logits.clone()).unwrap_or_else(|| narrow(sampling, logits.collect()))
        }
        top_k => {
            let keep = |_, logit, threshold| if logit < threshold { None } else { Some(logit) };
            narrow(sampling, select(logits, top_k, keep))
        }
    };
    select(narrowed.into_iter(), count, score)
}

fn narrow(sampling: &Sampling, mut logits: Logits) -> Logits {
    sampling.narrow(&mut logits);
    logits
}

/// The `count` tokens with the highest `score`. To save work, `score` may return `None` once it
/// knows that the result is below its third argument.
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
    best.sort_unstable_by(best_first);
    best
}

/// The tokens that `top_p` leaves. `None` if the cut-off is too close for this approximate method
/// to be sure of, in which case the caller must sort everything.
///
/// Tokens that each have under `(1 - top_p) / vocabulary` of the best one's probability cannot be
/// in the nucleus. So only the others are sorted, and the total of the unlikely ones is
/// approximated.
fn nucleus(
    sampling: &Sampling,
    logits: impl Iterator<Item = (Token, f32)> + Clone,
) -> Option<Logits> {
    let measure =
        |(size, best): (usize, f32), (_, logit): (Token, f32)| (size + 1, best.max(logit));
    let (size, best) = logits.clone().fold((0, f32::NEG_INFINITY), measure);
    let cutoff = best + sampling.temperature * ((1.0 - sampling.top_p) / size as f32).ln();
    let (mut head, mut tail) = (Logits::new(), 0.0);
    for (token, logit) in logits {
        if logit >= cutoff {
            head.push((token, logit));
        } else {
            tail += f64::from(((logit - best) / sampling.temperature).exp());
        }
    }
    head.sort_unstable_by(best_first);
    let running_totals = sampling.running_totals(&head);
    let total = running_totals.last()? + tail;
    let error = tail * EXP_ERROR + total * SUM_ERROR;
    let [least, most] =
        [total - error, total + error].map(|total| sampling.nucleus_size(&running_totals, total));
    (total.is_finite() && least == most && most <= head.len()).then(|| {
        head.truncate(most);
        head
    })
}
