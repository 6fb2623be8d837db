//! Slack, which limits what a pass may spend on drafts, and so keeps promise 4 for each single stream.
//!
//! A stream's slack is how much longer its reply could take without passing `1 + tolerance` times
//! what it would take with no drafts. Each token earns some, so it depends on how long the reply lasts.

use crate::constants::passes::{
    DRAFTING_TOLERANCE, LENT_TOKENS, MAX_COST_ERROR, PROMISED_TOLERANCE, RISKED_SHARE, SLACK_SHARE,
};
use crate::seconds::Seconds;
use crate::stream::Timing;

/// The most that the drafts of one pass may take.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Limits {
    /// For verifying all of them.
    pub(super) verifying: Seconds,
    /// For verifying those that depend on peers.
    pub(super) verifying_peers: Seconds,
    /// For that and the prefill which they bring sooner, together.
    pub(super) peers_in_all: Seconds,
    /// For running the anchor's draft model.
    pub(super) drafting: Seconds,
}

impl Limits {
    pub(super) const NONE: Self = Self {
        verifying: Seconds::FOREVER,
        verifying_peers: Seconds::FOREVER,
        peers_in_all: Seconds::FOREVER,
        drafting: Seconds::FOREVER,
    };

    /// The limits that keep within both of these.
    pub(super) fn min(self, other: Self) -> Self {
        Self {
            verifying: self.verifying.min(other.verifying),
            verifying_peers: self.verifying_peers.min(other.verifying_peers),
            peers_in_all: self.peers_in_all.min(other.peers_in_all),
            drafting: self.drafting.min(other.drafting),
        }
    }
}

/// What every stream's limits in one pass are worked out from.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// The present TPOT with no drafts.
    pub(super) baseline: Seconds,
    /// What the replies that peers have [ended early](super::relief) would add to that.
    pub(super) relief: Seconds,
    /// What the next pass would take with neither drafts nor prefill.
    pub(super) plain: Seconds,
    pub(super) tolerance: f32,
    /// The share by which a pass's time varies by chance.
    pub(super) noise: f32,
}

impl Terms {
    /// What one stream can spare.
    ///
    /// The anchor drafts no more than every stream can bear to have verified. If a stream is past its
    /// limit all the same, holding back what has been drafted for it would only make it later.
    pub(super) fn limits(self, timing: &Timing, has_own_draft: bool) -> Limits {
        let Self { baseline, relief, tolerance, .. } = self;
        let reserve = self.safe_to_verify(timing);
        let drafting = reserve * MAX_COST_ERROR - self.slack_beyond(DRAFTING_TOLERANCE, timing);
        let is_catching_up = has_own_draft && reserve < Seconds::ZERO;
        let timing = &timing.without_own_drafts();
        Limits {
            verifying: if is_catching_up { Seconds::FOREVER } else { reserve },
            verifying_peers: (earned(timing, baseline) + relief * (1.0 + PROMISED_TOLERANCE))
                .min(self.safe_to_verify(timing)),
            peers_in_all: left(timing, baseline, tolerance) * SLACK_SHARE,
            drafting,
        }
    }

    /// What a stream can spare even if verifying turns out to cost far more than was expected.
    ///
    /// Slack is worked out from timed passes, so noise can make a stream seem to have earned more or lost less
    /// than it has. That share of all that it has earned is never risked.
    fn safe_to_verify(self, timing: &Timing) -> Seconds {
        let slack = left(timing, self.plain, PROMISED_TOLERANCE) - timing.withheld_slack;
        let uncertain = self.slack_beyond(PROMISED_TOLERANCE / (1.0 + self.noise), timing);
        (slack - uncertain) * RISKED_SHARE / MAX_COST_ERROR
    }

    /// How much more slack promise 4 gives a stream than this `tolerance` would, leaving out prefill.
    fn slack_beyond(self, tolerance: f32, timing: &Timing) -> Seconds {
        let slack = |tolerance| left(timing, self.plain, tolerance);
        (slack(PROMISED_TOLERANCE) - slack(tolerance)) * (self.plain / self.baseline.nonzero())
    }
}

/// A stream's slack, if its reply lasts for at least [`LENT_TOKENS`].
pub(super) fn left(timing: &Timing, baseline: Seconds, tolerance: f32) -> Seconds {
    with_loan(timing, baseline, tolerance, LENT_TOKENS)
}

/// What a stream can spare even if its reply ends with the next pass: the slack of that pass's token, and
/// whatever is left of its earlier tokens'. Nothing is lent. A debt is not counted, since [`left`] has it.
fn earned(timing: &Timing, baseline: Seconds) -> Seconds {
    with_loan(timing, baseline, PROMISED_TOLERANCE, 0).max(baseline * PROMISED_TOLERANCE)
}

/// The slack that a stream's tokens so far have left for peers. The next token's is kept for verifying drafts.
pub(super) fn saved(timing: &Timing) -> Seconds {
    let Timing { baseline, taken, .. } = timing.without_own_drafts();
    (baseline * (1.0 + PROMISED_TOLERANCE) - taken).max(Seconds::ZERO)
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
