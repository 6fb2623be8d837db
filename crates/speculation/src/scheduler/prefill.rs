//! Which unread texts a pass reads, and how much of each.

use std::ops::Range;
use std::time::Instant;

use crate::Policy;
use crate::stream::Stream;

/// A prompt that has waited a second counts as this much shorter, so that none waits for ever.
const AGEING_TOKENS_PER_SECOND: f64 = 2000.0;
/// Bounds a pass, even if tokens have so far seemed to cost nothing.
const MOST_TOKENS: f64 = 16_384.0;
/// However dear tokens are, a pass may read this many.
const LEAST_TOKENS: f64 = 32.0;
/// A failover that needs this many seconds of reading is close to the longest pause that is promised.
/// The usual one needs fewer, and one that needs more cannot be saved by hurrying.
const CLOSE_RUN: Range<f64> = 3.0..5.0;

/// How much of each reader's text a pass takes, given what a token costs if that is known.
///
/// The clients of streams that have been moved here are waiting in mid-sentence, and every
/// further pass adds its fixed cost to that. So those get long passes, of which new prompts keep
/// their usual part unless it is a close run.
pub(crate) fn share<'a>(
    readers: Vec<&'a Stream>,
    token_seconds: Option<f64>,
    policy: &Policy,
    now: Instant,
) -> Vec<(&'a Stream, usize)> {
    let (moved, new): (Vec<_>, Vec<_>) =
        readers.into_iter().partition(|stream| stream.is_recovering());
    let (of_outage, of_failover): (Vec<_>, Vec<_>) =
        moved.iter().partition(|stream| stream.in_outage);

    // A failover would have to wait out a pass that reads only an outage's text.
    let is_patient = of_failover.is_empty() && !of_outage.is_empty();
    let seconds = f64::from(policy.recovery_ms) / 1e3 * if is_patient { 0.5 } else { 1.0 };
    let longest = token_seconds.map_or(2 * policy.prompt_tokens, |token_seconds| {
        (seconds / token_seconds).clamp(LEAST_TOKENS, MOST_TOKENS) as usize
    });
    let spare = if moved.is_empty() {
        longest
    } else if CLOSE_RUN.contains(&seconds_to_recover(&of_failover, token_seconds, now)) {
        0
    } else {
        longest / 2
    };

    let mut shares = shortest_first(new, policy.prompt_tokens.min(spare), now);
    for readers in [of_failover, of_outage] {
        let taken: usize = shares.iter().map(|&(_, tokens)| tokens).sum();
        shares.extend(shortest_first(readers, longest - taken, now));
    }
    shares
}

/// From when the first of these streams fell silent until all could have been read.
fn seconds_to_recover(streams: &[&Stream], token_seconds: Option<f64>, now: Instant) -> f64 {
    let since = streams.iter().map(|stream| stream.arrived).min().unwrap_or(now);
    let unread: usize = streams.iter().map(|stream| stream.unread().len()).sum();
    (now - since).as_secs_f64() + unread as f64 * token_seconds.unwrap_or(0.0)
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
