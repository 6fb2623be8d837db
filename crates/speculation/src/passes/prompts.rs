//! Which prompts a pass reads, and how much of each.

use std::time::Instant;

use crate::stream::Stream;

/// A prompt that has waited a second counts as this much shorter, so that none waits for ever.
const AGEING_TOKENS_PER_SECOND: f64 = 2000.0;

/// Shares `budget` tokens among `readers`, shortest first, which makes the mean wait least.
pub(crate) fn share(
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
