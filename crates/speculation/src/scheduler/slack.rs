//! The hard limit that protects each single stream, and so keeps promise 4.
//!
//! A stream's slack is how much longer its reply could take without passing `1 + tolerance` times
//! what it would take with no drafts. No pass may spend more on drafts than every stream can spare.

use crate::constants::passes::{LENT_TOKENS, LENT_TOKENS_FOR_ERRORS};
use crate::seconds::Seconds;
use crate::stream::Timing;

/// Which of a stream's delays count against its slack.
#[derive(Clone, Copy)]
pub(super) enum Debts {
    All,
    /// Only the time that drafts themselves took, and not the prompts that they brought sooner.
    ApartFromPrefill,
}

impl Debts {
    /// The part of a stream's time that does not count.
    pub(super) fn excused(self, timing: &Timing) -> Seconds {
        match self {
            Self::All => Seconds::ZERO,
            Self::ApartFromPrefill => timing.extra_prefill,
        }
    }
}

/// A stream's slack. `baseline` is the present TPOT with no drafts.
pub(super) fn left(timing: &Timing, baseline: Seconds, tolerance: f32) -> Seconds {
    with_loan(timing, baseline, tolerance, LENT_TOKENS)
}

/// What a stream can spare if a pass turns out to cost far more than was expected.
pub(super) fn left_for_errors(timing: &Timing, baseline: Seconds, tolerance: f32) -> Seconds {
    with_loan(timing, baseline, tolerance, LENT_TOKENS_FOR_ERRORS)
}

/// What a stream can spare even if its reply ends with the next pass: the slack of that pass's token, and
/// whatever is left of its earlier tokens'. Nothing is lent. A debt is not counted, since [`left`] has it.
pub(super) fn earned(timing: &Timing, baseline: Seconds, tolerance: f32) -> Seconds {
    (timing.baseline * (1.0 + tolerance) - timing.taken).max(Seconds::ZERO) + baseline * tolerance
}

/// The next pass earns the slack of one token. A young stream may also borrow that of its first
/// `lent_tokens`, but never of tokens that its `max_tokens` rules out.
fn with_loan(timing: &Timing, baseline: Seconds, tolerance: f32, lent_tokens: usize) -> Seconds {
    let horizon = timing.most_tokens.map_or(lent_tokens, |most| most.min(lent_tokens));
    let to_go = horizon.saturating_sub(timing.tokens).max(1) as f32;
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
