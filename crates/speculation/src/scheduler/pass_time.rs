//! Divides the measured time of one pass between decoding, prefill and drafts, by the cost model.

use protocol::report::TimeUse;

use super::cost::{CostModel, PassShape};
use crate::constants::passes::MAX_COST_ERROR;
use crate::seconds::Seconds;
use crate::verify::TokenCounts;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PassTime {
    /// What the clock showed.
    elapsed: Seconds,
    /// What the pass would have taken with neither prefill nor drafts.
    pub(super) plain: Seconds,
    /// What its prefill added.
    pub(super) prefill: Seconds,
    /// What its draft tokens were expected to add.
    pub(super) drafts_expected: Seconds,
    /// What they are blamed for: all the rest of the time, up to a limit.
    pub(super) drafts: Seconds,
    /// What the anchor's own draft model took beforehand.
    pub(super) own_drafts: Seconds,
    /// What one token would have taken with no drafts at all.
    pub(crate) baseline: Seconds,
}

impl PassTime {
    /// `tokens_a_pass` is what a stream has lately gained from each pass.
    pub(super) fn new(
        counts: &TokenCounts,
        (elapsed, own_drafts): (Seconds, Seconds),
        cost: &CostModel,
        tokens_a_pass: f32,
    ) -> Self {
        let shape = PassShape::counted(counts);
        let undrafted = PassShape { tokens: shape.tokens - counts.drafts(), ..shape };
        let plain = cost.time(PassShape { tokens: counts.decode, prefill: 0, ..shape });
        let prefill = (cost.time(undrafted) - plain).max(Seconds::ZERO);
        let drafts_expected = (cost.time(shape) - plain - prefill).max(Seconds::ZERO);
        let drafts =
            (elapsed - plain - prefill).max(Seconds::ZERO).min(drafts_expected * MAX_COST_ERROR);
        // Without drafts, replies would finish more slowly and fewer new prompts would arrive in
        // each pass, so the baseline is charged less prefill.
        let baseline = plain + prefill / tokens_a_pass.max(1.0);
        Self { elapsed, plain, prefill, drafts_expected, drafts, own_drafts, baseline }
    }

    /// What each stream in the pass is charged. It leaves out delays that the machine is blamed for.
    pub(crate) fn charged(&self) -> Seconds {
        self.plain + self.prefill + self.drafts + self.own_drafts
    }

    /// The prefill that the baseline is not charged. Earlier drafts brought it, by ending replies sooner.
    pub(crate) fn extra_prefill(&self) -> Seconds {
        self.plain + self.prefill - self.baseline
    }

    /// The same division for the operator, scaled so that its parts add up to the measured time.
    pub(crate) fn report(&self, counts: &TokenCounts) -> TimeUse {
        let scale = self.elapsed / (self.plain + self.prefill + self.drafts_expected).nonzero();
        let draft_token = f64::from(self.drafts_expected * scale) / counts.drafts().max(1) as f64;
        let tokens = (counts.decode + counts.draft_accepted) as f64;
        TimeUse {
            prompts: (self.prefill * scale).into(),
            decoding: (self.plain * scale).into(),
            accepted_drafts: draft_token * counts.draft_accepted as f64,
            rejected_drafts: draft_token * counts.draft_rejected as f64,
            own_drafts: self.own_drafts.into(),
            tokens,
            tokens_drafted_by_peers: (counts.draft_accepted - counts.own_accepted) as f64,
            tokens_drafted_by_anchor: counts.own_accepted as f64,
            waited: f64::from(self.elapsed + self.own_drafts) * counts.decode as f64,
            waited_without_drafts: f64::from(self.baseline * scale) * tokens,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, ms};
    use crate::scheduler::tests::costs;

    /// It should take 100 ms: 30 for ten streams' tokens, 40 for a prompt and 30 for drafts.
    const COUNTS: TokenCounts = TokenCounts {
        prompt: 40,
        decode: 10,
        draft_accepted: 20,
        own_accepted: 5,
        draft_rejected: 10,
        unaided_drafts: 0,
        unaided_accepted: 0,
        let_down: 0,
        context: 0,
    };

    /// The anchor's draft model took 8 ms before it, and streams usually gain 4 tokens a pass.
    fn took(elapsed: Seconds) -> PassTime {
        PassTime::new(&COUNTS, (elapsed, ms(8.0)), &costs(ms(20.0), ms(1.0), ms(0.0)), 4.0)
    }

    #[test]
    fn drafts_are_blamed_for_an_overrun_but_not_for_a_machine_that_stopped() {
        assert_near(took(ms(100.0)).charged().0, 0.108);
        assert_near(took(ms(200.0)).drafts.0, 0.130);
        assert_near(took(Seconds(60.0)).drafts.0, 0.030 * MAX_COST_ERROR);
    }

    #[test]
    fn the_baseline_bears_the_same_prefill_for_each_token_as_the_real_passes_do() {
        assert_near(took(ms(100.0)).baseline.0, 0.030 + 0.040 / 4.0);
    }

    #[test]
    fn the_operators_report_shares_out_the_time_that_was_measured() {
        let it = took(ms(200.0)).report(&COUNTS);
        let times =
            [it.prompts, it.decoding, it.accepted_drafts, it.rejected_drafts, it.own_drafts];
        let waits = [it.waited, it.waited_without_drafts];
        let expected = [0.08, 0.06, 0.04, 0.02, 0.008, 10.0 * 0.208, 30.0 * 0.08];
        times.into_iter().chain(waits).zip(expected).for_each(|(a, b)| assert_near(a as f32, b));
        assert_eq!(
            [it.tokens, it.tokens_drafted_by_peers, it.tokens_drafted_by_anchor],
            [30.0, 15.0, 5.0]
        );
    }
}
