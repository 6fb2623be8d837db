//! The hard limit that protects each single stream, and so keeps promise 4.
//!
//! A stream's slack is how much longer its reply could take without passing `1 + tolerance` times
//! what it would take with no drafts. No pass may spend more on drafts than every stream can spare.

use crate::constants::passes::{MAX_COST_ERROR, SHORT_REPLY_TOKENS};
use crate::seconds::Seconds;
use crate::stream::Timing;

/// The time that drafts may add to one pass, as far as this stream is concerned. `baseline` is the
/// present TPOT with no drafts.
///
/// A young stream may borrow the slack of the tokens that even a short reply still has to come. If no
/// drafts are expected for it, it gains only one token a pass, so that slack must last as many passes.
pub(super) fn to_spare(
    timing: &Timing,
    baseline: Seconds,
    tolerance: f32,
    expects_drafts: bool,
) -> Seconds {
    let to_go = (SHORT_REPLY_TOKENS - timing.tokens as f32).max(0.0);
    let allowed = timing.baseline * (1.0 + tolerance) + baseline * (tolerance * to_go);
    let passes = if expects_drafts { 0.0 } else { to_go };
    (allowed - timing.taken) / passes.max(MAX_COST_ERROR)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    const BASELINE: Seconds = Seconds(0.045);

    #[test]
    fn a_stream_that_gets_no_drafts_stays_within_its_tolerance_however_much_others_want() {
        for (expects_drafts, length) in [(true, 32), (false, 32), (true, 500), (false, 500)] {
            let (mut timing, now) = (Timing::default(), Instant::now());
            for _ in 0..=length {
                let pass = BASELINE + to_spare(&timing, BASELINE, 0.14, expects_drafts);
                timing.record(1, pass, BASELINE, now);
            }
            let slowdown = timing.taken / (BASELINE * length as f32);
            assert!((1.1..=1.14).contains(&slowdown), "{slowdown}");
        }
    }
}
