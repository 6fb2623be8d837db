//! Fairness between streams: each one's TPOT against the others', and against the no-peer baseline.
//!
//! Drafts lengthen a pass for every stream in it, and repay only the streams that they are for.
//! Left alone, that makes the median fast and the slowest streams slower than with no mesh.

use std::time::Instant;

use super::{PassTime, SURPRISE};

/// No one knows when a reply will end, and it is the short ones that a setback hurts. So a stream is
/// weighed as if it had this many tokens to go...
const HORIZON_TOKENS: f32 = 64.0;
/// ...and promise 4 is kept for any reply of this many.
const SHORT_REPLY_TOKENS: f32 = 32.0;
/// The most that falling behind multiplies a stream's weight by, or being ahead divides it by.
const MAX_URGENCY: f32 = 8.0;

#[derive(Debug, Default)]
pub(crate) struct Slack {
    /// When it had its first token here, and how many it has had since.
    began: Option<Instant>,
    tokens: f32,
    /// What those took, and what they would have taken with no peers.
    seconds: f32,
    baseline_seconds: f32,
}

impl Slack {
    /// A pass has given the stream `tokens`.
    pub(crate) fn record(&mut self, tokens: usize, time: PassTime, now: Instant) {
        let is_first = self.began.is_none();
        self.began.get_or_insert(now);
        let tokens = (tokens - usize::from(is_first)) as f32;
        self.tokens += tokens;
        self.baseline_seconds += tokens * time.baseline;
        self.seconds += if is_first { 0.0 } else { time.charged };
    }

    /// How many it has had here, after its first.
    pub(crate) fn tokens(&self) -> usize {
        self.tokens as usize
    }

    /// The longer a reply has run, the longer it is likely to go on.
    pub(super) fn horizon_tokens(&self) -> f32 {
        self.tokens + HORIZON_TOKENS
    }

    /// What a token is worth to it, where a new stream's is 1. It rises steeply with the TPOT that the
    /// stream would have if it went on at the usual pace and ended soon, and falls slowly with length.
    pub(super) fn weight(&self, usual_token: f32, fairness: f32, now: Instant) -> f32 {
        let elapsed = self.began.map_or(0.0, |began| (now - began).as_secs_f32());
        let length = self.horizon_tokens();
        let lag = (elapsed / usual_token + HORIZON_TOKENS) / length;
        let urgency = lag.powf(fairness).clamp(MAX_URGENCY.recip(), MAX_URGENCY);
        urgency * (HORIZON_TOKENS / length).sqrt()
    }

    /// The seconds that one pass may add, if the reply is to take at most `1 + tolerance` times what
    /// it would with no peers. With no prospect of drafts, its slack must last to a short reply's end.
    pub(super) fn to_spare(&self, baseline: f32, tolerance: f32, has_prospects: bool) -> f32 {
        let to_go = (SHORT_REPLY_TOKENS - self.tokens).max(0.0);
        let allowed = (1.0 + tolerance) * self.baseline_seconds + tolerance * to_go * baseline;
        let passes = if has_prospects { 0.0 } else { to_go };
        (allowed - self.seconds) / passes.max(SURPRISE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const BASELINE: f32 = 0.045;

    #[test]
    fn a_stream_that_gets_no_drafts_stays_within_its_tolerance_however_much_others_want() {
        for (has_prospects, length) in [(true, 32), (false, 32), (true, 500), (false, 500)] {
            let (mut slack, now) = (Slack::default(), Instant::now());
            for _ in 0..=length {
                let charged = BASELINE + slack.to_spare(BASELINE, 0.14, has_prospects);
                slack.record(1, PassTime { charged, baseline: BASELINE }, now);
            }
            let slowdown = slack.seconds / (length as f32 * BASELINE);
            assert!((1.1..=1.14).contains(&slowdown), "{slowdown}");
        }
    }

    #[test]
    fn a_token_is_worth_more_to_a_stream_that_is_behind_and_to_a_short_one() {
        let weight = |tokens: usize, pace: f32| {
            let (mut slack, began) = (Slack::default(), Instant::now());
            slack.record(1 + tokens, PassTime::default(), began);
            slack.weight(0.03, 6.0, began + Duration::from_secs_f32(0.03 * pace * tokens as f32))
        };
        assert!(weight(100, 1.2) > 1.9 * weight(100, 1.0));
        assert!(weight(10, 1.0) > 2.0 * weight(400, 1.0));
    }
}
