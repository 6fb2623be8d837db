//! Divides the measured time of one pass between decoding, prefill and drafts, by the cost model.

use protocol::report::TimeUse;

use super::cost::{CostModel, PassShape};
use super::draft_passes::Spent;
use crate::constants::passes::{MAX_COST_ERROR, PROMISED_TOLERANCE};
use crate::seconds::Seconds;
use crate::verify::TokenCounts;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PassTime {
    /// What the clock showed.
    elapsed: Seconds,
    /// What the pass would have taken with neither prefill nor drafts.
    pub(super) plain: Seconds,
    /// The same, if no stream had rested.
    pub(super) undrafted: Seconds,
    /// What its prefill added.
    pub(super) prefill: Seconds,
    /// What its draft tokens were expected to add.
    pub(super) drafts_expected: Seconds,
    /// How much more than that they are blamed for.
    overrun: Seconds,
    /// What the anchor's own draft model took beforehand.
    pub(super) own_drafts: Seconds,
    /// What one token would have taken with no drafts at all.
    pub(crate) baseline: Seconds,
    /// The part of that which is prefill.
    baseline_prefill: Seconds,
    /// The prefill that the pass's drafts bring sooner.
    hastened_prefill: Seconds,
    /// The whole price of the drafts that the anchor would have had with no peers: making them, verifying
    /// them, and the prefill that they bring sooner.
    pub(crate) for_own: Seconds,
    /// The same for all other drafts.
    pub(super) for_peers: Seconds,
}

/// What usually goes with one token of a reply.
#[derive(Clone, Copy)]
pub(super) struct PerToken {
    /// The passes that a stream needs for it, which drafts make fewer than one.
    pub(super) passes: f32,
    /// The prefill that it brings.
    pub(super) prefill: Seconds,
}

impl PassTime {
    /// The pass took `elapsed`, after the anchor's draft model had `spent` some time on it.
    pub(super) fn new(
        counts: &TokenCounts,
        elapsed: Seconds,
        spent: Spent,
        cost: &CostModel,
        usual: PerToken,
    ) -> Self {
        let shape = PassShape::counted(counts);
        let undrafted = PassShape { tokens: shape.tokens - counts.drafts(), ..shape };
        let plain = cost.time(PassShape { tokens: counts.decode, prefill: 0, ..shape });
        let prefill = (cost.time(undrafted) - plain).max(Seconds::ZERO);
        let drafts_expected = (cost.time(shape) - plain - prefill).max(Seconds::ZERO);
        // Noise can be many times what a few draft tokens cost, so it is not blamed on them. Any greater
        // surprise is, unless it is so long that the machine must be to blame.
        let most = cost.at_risk(counts.drafts(), drafts_expected) * MAX_COST_ERROR;
        let verifying = match cost.is_within_noise(shape, elapsed) {
            true => drafts_expected,
            false => (elapsed - plain - prefill).max(Seconds::ZERO).min(most),
        };
        // With no drafts, the streams that rested would have been in the pass.
        let (streams, context) = (counts.streams(), counts.context + counts.resting_context);
        let spared = cost.time(PassShape::plain(streams, context)) - plain;
        // Without drafts, replies would finish more slowly and fewer new prompts would arrive in
        // each pass, so the baseline is charged less prefill.
        let baseline_prefill = prefill * usual.passes;
        let baseline = plain + spared + baseline_prefill;
        let hastened_prefill =
            usual.prefill * (counts.draft_accepted as f32 - counts.resting as f32);
        let price = |drafting: Seconds, verified: usize, accepted: usize| {
            let share = verified as f32 / counts.drafts().max(1) as f32;
            drafting + verifying * share + usual.prefill * accepted as f32
        };
        let own_drafts = spent.total;
        let for_own =
            price(own_drafts - spent.after_peers, counts.unaided_drafts, counts.unaided_accepted);
        let from_rests = spared + usual.prefill * counts.resting as f32;
        let for_peers =
            price(own_drafts, counts.drafts(), counts.draft_accepted) - for_own - from_rests;
        Self {
            elapsed,
            plain,
            undrafted: plain + spared,
            prefill,
            drafts_expected,
            overrun: (verifying - drafts_expected).max(Seconds::ZERO),
            own_drafts,
            baseline,
            baseline_prefill,
            hastened_prefill,
            for_own,
            for_peers,
        }
    }

    /// Takes from the streams' reserve the most that the drafts may have cost, since the pass's time cannot show that.
    pub(super) fn assume_costly_drafts(&mut self, counts: &TokenCounts, cost: &CostModel) {
        let most = cost.at_risk(counts.drafts(), self.drafts_expected) * MAX_COST_ERROR;
        self.overrun = most - self.drafts_expected;
    }

    /// What each stream in the pass is charged. It leaves out delays that the machine is blamed for.
    pub(crate) fn charged(&self) -> Seconds {
        self.baseline + self.for_own + self.for_peers
    }

    /// How much of its slack under promise 4 a stream may not risk on wrong prices, if it gained `tokens` in the pass.
    ///
    /// What prefill adds is withheld, because for the same requests prefill takes the same share of any stretch
    /// of time, with drafts or without. An overrun is withheld as well as charged, so it counts twice. It shows that
    /// prices are wrong, and noise may have hidden as much again.
    pub(crate) fn withheld_slack(&self, tokens: usize) -> Seconds {
        let earned = self.baseline_prefill * (tokens as f32 * (1.0 + PROMISED_TOLERANCE));
        earned - self.baseline_prefill - self.hastened_prefill + self.overrun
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
            waited: f64::from(self.elapsed + self.own_drafts) * counts.streams() as f64,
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
        resting: 0,
        resting_context: 0,
        prompt_pairs: 0,
        draft_pairs: 0,
    };

    /// The anchor's draft model took 8 ms before it, 2 of them after peers' tokens. Streams usually gain 4
    /// tokens a pass, each of which brings 1 ms of prefill.
    fn time_of(counts: &TokenCounts, elapsed: Seconds) -> PassTime {
        let usual = PerToken { passes: 0.25, prefill: ms(1.0) };
        let spent = Spent { total: ms(8.0), after_peers: ms(2.0), ..Spent::default() };
        PassTime::new(counts, elapsed, spent, &costs(ms(20.0), ms(1.0), ms(0.0)), usual)
    }

    fn took(elapsed: Seconds) -> PassTime {
        time_of(&COUNTS, elapsed)
    }

    #[test]
    fn drafts_are_blamed_for_an_overrun_but_not_for_a_machine_that_stopped() {
        let overrun = |elapsed| (took(elapsed).charged() - took(ms(100.0)).charged()).0;
        assert_near(overrun(ms(200.0)), 0.100);
        assert_near(overrun(Seconds(60.0)), 0.030 * (MAX_COST_ERROR - 1.0));
    }

    #[test]
    fn an_overrun_is_also_withheld_from_the_reserve_against_wrong_prices() {
        let withheld = |elapsed| took(elapsed).withheld_slack(1).0;
        assert_near(withheld(ms(200.0)) - withheld(ms(100.0)), 0.100);
    }

    #[test]
    fn each_kind_of_draft_pays_for_drafting_verifying_and_the_prefill_that_it_brings() {
        let time =
            time_of(&TokenCounts { unaided_drafts: 10, unaided_accepted: 5, ..COUNTS }, ms(100.0));
        assert_near(time.for_own.0, 0.006 + 0.010 + 0.005);
        assert_near(time.for_peers.0, 0.002 + 0.020 + 0.015);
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
