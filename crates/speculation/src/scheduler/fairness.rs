//! Each stream's weight, which says how much a token is worth to it.
//!
//! Drafts lengthen a pass for every stream in it, and repay only the streams that they are for. If all
//! tokens were worth the same, the median stream would be fast and the slowest would be slower than
//! with no drafts at all. So a stream that has fallen behind gets more weight.

use std::time::Instant;

use crate::constants::passes::{HORIZON_TOKENS, MAX_URGENCY};
use crate::seconds::Seconds;
use crate::stream::Timing;

/// How many more tokens a reply is expected to have. The longer it has run, the longer it is likely
/// to go on.
pub(super) fn horizon_tokens(timing: &Timing) -> f32 {
    timing.tokens as f32 + HORIZON_TOKENS
}

/// A new stream's weight is 1. The weight rises steeply with the TPOT that the stream would have if
/// it went on at the usual pace and ended soon, and falls slowly as its reply grows.
pub(super) fn weight(timing: &Timing, usual_tpot: Seconds, fairness: f32, now: Instant) -> f32 {
    let elapsed = timing.first_token_at.map_or(Seconds::ZERO, |first| (now - first).into());
    let length = horizon_tokens(timing);
    let lag = (elapsed / usual_tpot + HORIZON_TOKENS) / length;
    let urgency = lag.powf(fairness).clamp(MAX_URGENCY.recip(), MAX_URGENCY);
    urgency * (HORIZON_TOKENS / length).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_worth_more_to_a_stream_that_is_behind_and_to_a_short_one() {
        let weight = |tokens: usize, pace: f32| {
            let (began, usual) = (Instant::now(), Seconds(0.03));
            let timing = Timing { first_token_at: Some(began), tokens, ..Timing::default() };
            weight(&timing, usual, 6.0, began + (usual * pace * tokens as f32).duration())
        };
        assert!(weight(100, 1.2) > 1.9 * weight(100, 1.0));
        assert!(weight(10, 1.0) > 2.0 * weight(400, 1.0));
    }
}
