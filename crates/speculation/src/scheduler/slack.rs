//! The hard limit that protects each single stream, and so keeps promise 4.
//!
//! A stream's slack is how much longer its reply could take without passing `1 + tolerance` times
//! what it would take with no drafts. No pass may spend more on drafts than every stream can spare.

use crate::constants::passes::SHORT_REPLY_TOKENS;
use crate::seconds::Seconds;
use crate::stream::Timing;

/// A stream's slack. `baseline` is the present TPOT with no drafts. A young stream may borrow the slack
/// of the tokens that even a short reply still has to come.
pub(super) fn left(timing: &Timing, baseline: Seconds, tolerance: f32) -> Seconds {
    let to_go = (SHORT_REPLY_TOKENS - timing.tokens as f32).max(0.0);
    timing.baseline * (1.0 + tolerance) + baseline * (tolerance * to_go) - timing.taken
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    const BASELINE: Seconds = Seconds(0.045);

    #[test]
    fn a_stream_that_gets_no_drafts_stays_within_its_tolerance_however_much_others_want() {
        for length in [32, 500] {
            let (mut timing, now) = (Timing::default(), Instant::now());
            for _ in 0..=length {
                let pass = BASELINE + left(&timing, BASELINE, 0.14) / 10.0;
                timing.record(1, pass, BASELINE, now);
            }
            let slowdown = timing.taken / (BASELINE * length as f32);
            assert!(
                (1.1..=1.14).contains(&slowdown),
                "{length} tokens were slowed {slowdown} times"
            );
        }
    }
}
