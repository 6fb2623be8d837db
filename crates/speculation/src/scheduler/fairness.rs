//! Each stream's weight, which says how much a token is worth to it.
//!
//! Drafts lengthen a pass for every stream in it, and repay only the streams that they are for. If all
//! tokens were worth the same, the median stream would be fast and the slowest would be slower than
//! with no drafts at all. So a stream that has fallen behind gets more weight.

use std::collections::BTreeMap;
use std::time::Instant;

use protocol::AccountId;

use crate::constants::passes::{HORIZON_TOKENS, MAX_WEIGHT, TAIL_TPOT, TOKENS_BEHIND};
use crate::seconds::Seconds;
use crate::stream::{Streams, Timing};

/// How many more tokens a reply is expected to have. The longer it has run, the longer it is likely
/// to go on.
pub(super) fn horizon_tokens(timing: &Timing) -> f32 {
    timing.tokens as f32 + HORIZON_TOKENS
}

/// The TPOT that the streams are compared with: that of the median account's streams so far. Accounts
/// count alike, so one that has many very fast streams cannot make everyone else seem to be behind.
pub(super) fn typical_tpot(streams: &Streams, now: Instant) -> Option<Seconds> {
    let mut accounts = BTreeMap::<AccountId, (Seconds, usize)>::new();
    for stream in streams.values().filter(|stream| stream.timing.tokens > 0) {
        let (time, tokens) = accounts.entry(stream.account).or_default();
        *time += stream.timing.elapsed(now);
        *tokens += stream.timing.tokens;
    }
    let mut tpots: Vec<_> =
        accounts.into_values().map(|(time, tokens)| time / tokens as f32).collect();
    tpots.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    tpots.get(tpots.len() / 2).copied()
}

/// What one more token is worth to a stream. It has two parts.
///
/// The first serves the mean TPOT. One token shortens a slow stream by more than a fast one, and counts
/// for more in a short reply than in a long one. The second serves the p99. It grows exponentially with
/// the number of tokens by which the stream trails one whose TPOT is [`TAIL_TPOT`] times the typical.
pub(super) fn weight(timing: &Timing, typical_tpot: Seconds, fairness: f32, now: Instant) -> f32 {
    let typical_tokens = timing.elapsed(now) / typical_tpot.nonzero();
    let length = horizon_tokens(timing);
    let slowness = (typical_tokens + HORIZON_TOKENS) / length;
    let for_the_mean = slowness.powi(2) * (HORIZON_TOKENS / length).sqrt();
    let behind = typical_tokens / TAIL_TPOT - timing.tokens as f32;
    (for_the_mean * (1.0 + fairness * (behind / TOKENS_BEHIND).exp())).min(MAX_WEIGHT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_worth_more_to_a_stream_that_is_behind_and_to_a_short_one() {
        let weight = |tokens: usize, pace: f32| {
            let (began, usual) = (Instant::now(), Seconds(0.03));
            let timing = Timing { first_token_at: Some(began), tokens, ..Timing::default() };
            weight(&timing, usual, 2.0, began + (usual * pace * tokens as f32).duration())
        };
        assert!(weight(100, 1.2) > 1.9 * weight(100, 1.0));
        assert!(weight(10, 1.0) > 2.0 * weight(400, 1.0));
    }
}
