//! Which unread texts a pass reads, and how much of each.

use std::time::Instant;

use crate::Policy;
use crate::stream::Stream;

/// A prompt that has waited a second counts as this much shorter, so that none waits for ever.
const AGEING_TOKENS_PER_SECOND: f64 = 2000.0;
/// Bounds a pass, even if tokens have so far seemed to cost nothing.
const MOST_TOKENS: f64 = 16_384.0;
/// However dear tokens are, a pass may read this many.
const LEAST_TOKENS: f64 = 32.0;

/// How much of each reader's text a pass takes, given what a token costs if that is known.
///
/// The clients of streams that have been moved here are waiting in mid-sentence, and every
/// further pass adds its fixed cost to that. So those get long passes, of which new prompts keep
/// their usual part: neither kind ever queues behind the other.
pub(crate) fn share<'a>(
    readers: Vec<&'a Stream>,
    token_seconds: Option<f64>,
    policy: &Policy,
    now: Instant,
) -> Vec<(&'a Stream, usize)> {
    let longest = token_seconds.map_or(2 * policy.prompt_tokens, |token_seconds| {
        let tokens = f64::from(policy.recovery_ms) / 1e3 / token_seconds;
        tokens.clamp(LEAST_TOKENS, MOST_TOKENS) as usize
    });
    let (moved, new): (Vec<_>, Vec<_>) =
        readers.into_iter().partition(|stream| stream.is_recovering());
    let spare = if moved.is_empty() { longest } else { longest / 2 };
    let mut shares = shortest_first(new, policy.prompt_tokens.min(spare), now);
    let (of_outage, of_failover) = moved.into_iter().partition(|stream| stream.in_outage);
    for readers in [of_failover, of_outage] {
        let taken: usize = shares.iter().map(|&(_, tokens)| tokens).sum();
        shares.extend(shortest_first(readers, longest - taken, now));
    }
    shares
}

/// Shares `budget` tokens in the order that makes the mean wait least.
fn shortest_first(
    mut readers: Vec<&Stream>,
    mut budget: usize,
    now: Instant,
) -> Vec<(&Stream, usize)> {
    let rank = |stream: &Stream| {
        let waited = now.saturating_duration_since(stream.arrived).as_secs_f64();
        stream.unread().len() as f64 - AGEING_TOKENS_PER_SECOND * waited
    };
    readers.sort_by(|a, b| rank(a).total_cmp(&rank(b)));
    let shares = readers.into_iter().map_while(|stream| {
        let tokens = stream.unread().len().min(budget);
        budget -= tokens;
        (tokens > 0).then_some((stream, tokens))
    });
    shares.collect()
}
