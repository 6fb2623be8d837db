//! A peer's reputation: how accurate and how timely its drafts have been, and so what its next ones
//! are worth.
//!
//! Averages over hundreds of tokens make a good reputation slow to gain. CUSUM tests, which detect
//! a sudden change, make it quick to lose. This module only keeps score. `peers/pool.rs` quarantines
//! a peer that has failed.

use crate::peers::constants::trust::{
    AFTER_FAILURE, CONCLUSIVE_EVIDENCE, CONFIDENCE_BANDS, DOUBTFUL_EVIDENCE, GOOD_ACCURACY, MEMORY,
    PRIOR_WEIGHT, USUAL_ACCURACY,
};

/// What a peer said of one draft token.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    first_choice: bool,
    confidence: f32,
}

impl Claim {
    pub(crate) fn new(rank: usize, confidence: f32) -> Self {
        let confidence = if confidence.is_nan() { 0.0 } else { confidence };
        // Set a floor on the claimed confidence. A correction for a claim near zero would take too
        // long to learn, and a first choice is never really unlikely.
        let least = if rank == 0 { 0.25 } else { 0.01 };
        Self { first_choice: rank == 0, confidence: confidence.clamp(least, 1.0) }
    }

    fn band(self) -> usize {
        CONFIDENCE_BANDS.partition_point(|&end| end < self.confidence)
    }
}

/// The ratio of what happened to what was expected, with older observations counting less.
#[derive(Clone, Copy, Debug, Default)]
struct Ratio {
    actual: f32,
    expected: f32,
}

impl Ratio {
    fn add(&mut self, actual: f32, expected: f32) {
        let fade = 1.0 - 1.0 / MEMORY;
        self.actual = fade * self.actual + actual;
        self.expected = fade * self.expected + expected;
    }

    fn estimate(self, prior: f32, weight: f32) -> f32 {
        (self.actual + prior * weight) / (self.expected + weight)
    }
}

/// Page's cumulative sum: the evidence, in nats, that something has lately changed.
#[derive(Clone, Copy, Debug, Default)]
struct Cusum(f32);

impl Cusum {
    fn add(&mut self, evidence: f32) {
        self.0 = (self.0 + evidence).max(0.0);
    }
}

/// How a peer failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Its draft tokens were wrong.
    Inaccurate,
    /// They were late, or never came.
    Unresponsive,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Reputation {
    /// Its right first choices, as a ratio to those that a perfect model would have had with the
    /// same windows.
    accuracy: Ratio,
    /// Its right first choices, as a ratio to the confidence that it claimed for them.
    honesty: Ratio,
    /// The same ratio, kept separately for first and later choices, and for each band of claimed
    /// confidence.
    bands: [[Ratio; CONFIDENCE_BANDS.len() + 1]; 2],
    /// Its tokens that were right and in time, as a ratio to what its speed and accuracy predicted.
    delivery: Ratio,
    /// Tests for a sudden rise in errors. Tokens that were in time for a pass have a test of their
    /// own, so that right tokens which come too late cannot hide wrong ones that cost time.
    errors: [Cusum; 2],
    shortfall: Cusum,
    /// How many right tokens it has drafted for real streams, not counting those that the running
    /// pass was already making.
    pub(crate) served: u32,
}

impl Reputation {
    /// The starting reputation of a peer that another anchor has found to have this accuracy, over
    /// `served` right tokens.
    pub(crate) fn referred(accuracy: f32, served: u32) -> Self {
        let accuracy = Ratio { actual: accuracy * PRIOR_WEIGHT, expected: PRIOR_WEIGHT };
        Self { accuracy, honesty: Ratio { actual: 2.0, expected: 2.0 }, served, ..Self::default() }
    }

    /// How likely a draft token really is to be right, judging by how this peer's similar claims
    /// turned out.
    pub(crate) fn chance(&self, claim: Claim) -> f32 {
        let honesty = self.honesty.estimate(0.0, 1.0).min(1.0);
        let band = self.bands[usize::from(claim.first_choice)][claim.band()];
        (claim.confidence * band.estimate(honesty, PRIOR_WEIGHT / 2.0)).min(1.0)
    }

    /// Scores one draft token. `accuracy_kept` is the share of its accuracy that the peer is
    /// expected to keep with its window.
    pub(crate) fn score(&mut self, claim: Claim, right: bool, in_time: bool, accuracy_kept: f32) {
        if claim.first_choice {
            let usual = self.chance(claim).clamp(0.45, 0.95);
            let failed = AFTER_FAILURE * USUAL_ACCURACY;
            let odds = if right { failed / usual } else { (1.0 - failed) / (1.0 - usual) };
            self.errors[usize::from(in_time)].add(odds.ln());
            self.accuracy.add(right.into(), accuracy_kept);
            self.honesty.add(right.into(), claim.confidence);
        }
        self.bands[usize::from(claim.first_choice)][claim.band()]
            .add(right.into(), claim.confidence);
    }

    /// Records that the peer delivered `tokens` in a pass for which its speed and accuracy
    /// predicted `predicted`. The evidence of failure is computed by assuming that runs of right
    /// tokens have geometric lengths. A run that the pass did not verify to its end might have gone
    /// on, so it is no evidence of failure.
    pub(crate) fn deliver(&mut self, tokens: usize, has_ended: bool, predicted: f32) {
        let (tokens, mean) = (tokens as f32, predicted * self.delivery());
        let spread = ((1.0 + mean) / (1.0 + AFTER_FAILURE * mean)).ln();
        // A very accurate peer hardly ever delivers nothing, so an empty run is stronger evidence
        // against it.
        let surety = ((1.0 - GOOD_ACCURACY) / (1.0 - self.accuracy())).max(1.0);
        let empty = if tokens == 0.0 { surety.ln() * mean.min(1.0) } else { 0.0 };
        self.shortfall
            .add(tokens * AFTER_FAILURE.ln() + (tokens + f32::from(has_ended)) * spread + empty);
        self.delivery.add(tokens, predicted);
    }

    /// Forgets a little of its accuracy, as if time had passed.
    pub(crate) fn fade(&mut self) {
        self.accuracy.add(0.0, 0.0);
    }

    /// How often its first choice is right, when it has the whole text.
    pub(crate) fn accuracy(&self) -> f32 {
        self.accuracy.estimate(USUAL_ACCURACY, PRIOR_WEIGHT).min(0.95)
    }

    /// Its accuracy as measured, without the prior. `None` if it has not drafted.
    pub(crate) fn measured_accuracy(&self) -> Option<f32> {
        (self.accuracy.expected > 0.0).then(|| self.accuracy.estimate(0.0, 0.0).min(1.0))
    }

    /// What it delivers, as a multiple of what is predicted.
    pub(crate) fn delivery(&self) -> f32 {
        self.delivery.estimate(1.0, 2.0 * PRIOR_WEIGHT)
    }

    /// The chance that the peer is still working properly, and has not just begun to fail.
    pub(crate) fn soundness(&self) -> f32 {
        let evidence = self.errors[0].0.max(self.errors[1].0).max(self.shortfall.0);
        1.0 / (1.0 + (evidence - DOUBTFUL_EVIDENCE).exp())
    }

    pub(crate) fn failure(&self) -> Option<Failure> {
        if self.errors.iter().any(|errors| errors.0 > CONCLUSIVE_EVIDENCE) {
            Some(Failure::Inaccurate)
        } else {
            (self.shortfall.0 > CONCLUSIVE_EVIDENCE).then_some(Failure::Unresponsive)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(tokens: usize, confidence: f32, right_in_ten: usize) -> Reputation {
        let mut reputation = Reputation::default();
        for token in 0..tokens {
            reputation.score(Claim::new(0, confidence), token * 3 % 10 < right_in_ten, true, 1.0);
        }
        reputation
    }

    #[test]
    fn a_strangers_certainty_is_worth_nothing() {
        assert_eq!(Reputation::default().chance(Claim::new(0, 1.0)), 0.0);
    }

    #[test]
    fn confidence_is_replaced_by_what_it_has_proved_to_mean() {
        let boastful = after(500, 1.0, 6).chance(Claim::new(0, 1.0));
        let modest = after(500, 0.3, 8).chance(Claim::new(0, 0.3));
        assert!((boastful - 0.6).abs() < 0.03, "{boastful}");
        assert!((modest - 0.8).abs() < 0.08, "{modest}");
        assert!(after(500, 0.0, 10).chance(Claim::new(0, 0.0)) > 0.85);
    }

    #[test]
    fn a_long_good_record_is_lost_in_four_confident_lies_among_right_tokens_that_are_of_no_use() {
        let mut reputation = after(10_000, 0.99, 10);
        for _ in 0..4 {
            assert_eq!(reputation.failure(), None);
            reputation.score(Claim::new(0, 0.99), true, false, 1.0);
            reputation.score(Claim::new(0, 0.99), false, true, 1.0);
        }
        assert_eq!(reputation.failure(), Some(Failure::Inaccurate));
    }

    #[test]
    fn lying_timidly_only_delays_the_quarantine() {
        let mut reputation = after(10_000, 0.8, 8);
        (0..21).for_each(|_| reputation.score(Claim::new(0, 0.0), false, true, 1.0));
        assert_eq!(reputation.failure(), Some(Failure::Inaccurate));
    }

    #[test]
    fn a_peer_is_not_blamed_for_passes_that_have_no_room_for_its_drafts() {
        let mut reputation = after(10_000, 0.99, 10);
        (0..1000).for_each(|_| reputation.deliver(1, false, 8.0));
        assert!(reputation.soundness() > 0.99);
    }

    #[test]
    fn a_peer_that_is_always_right_and_delivers_nothing_fails() {
        let mut reputation = after(10_000, 0.99, 10);
        (0..1000).for_each(|pass| reputation.deliver(pass % 4, true, 1.5));
        assert!(reputation.soundness() > 0.99);
        (0..15).for_each(|_| reputation.deliver(0, true, 1.5));
        assert_eq!(reputation.failure(), Some(Failure::Unresponsive));
    }

    #[test]
    fn each_degree_of_confidence_is_judged_by_its_own_record() {
        let (mut reputation, [sure, unsure]) =
            (Reputation::default(), [0.9, 0.5].map(|it| Claim::new(0, it)));
        for token in 0..1_000 {
            reputation.score(sure, token % 2 == 0, true, 1.0);
            reputation.score(unsure, token % 2 == 1, true, 1.0);
        }
        assert!([sure, unsure].iter().all(|&it| (reputation.chance(it) - 0.5).abs() < 0.03));
    }

    #[test]
    fn a_peer_fails_if_it_is_right_a_tenth_of_the_time_but_not_if_a_quarter() {
        let fails = |one_in| {
            let mut reputation = Reputation::default();
            (0..1_000).any(|token| {
                reputation.score(Claim::new(0, 0.3), token % one_in == 0, true, 1.0);
                reputation.failure().is_some()
            })
        };
        assert_eq!([10, 4].map(fails), [true, false]);
    }

    #[test]
    fn the_more_was_expected_of_a_peer_the_sooner_it_fails_for_delivering_nothing() {
        let empty_passes = |right_in_ten, predicted| {
            let mut reputation = after(1_000, 0.8, right_in_ten);
            let fails = |_: &usize| {
                reputation.deliver(0, true, predicted);
                reputation.failure().is_some()
            };
            (1..1_000).find(fails).unwrap()
        };
        let passes = [(7, 0.5), (7, 2.0), (10, 2.0)].map(|(right, it)| empty_passes(right, it));
        assert!(matches!(passes, [32..=44, 12..=16, 4..=6]), "{passes:?}");
    }

    #[test]
    fn a_bad_record_fades_so_that_an_idle_draft_model_is_tried_again() {
        let mut reputation = after(1_000, 0.5, 1);
        assert!(reputation.accuracy() < 0.2);
        (0..2_000).for_each(|_| reputation.fade());
        assert!(reputation.accuracy() > 0.6);
    }

    #[test]
    fn claims_fall_into_bands_in_the_order_of_their_confidence() {
        let bands = [0.05, 0.2, 0.3, 0.5, 0.7, 0.9, 1.0].map(|it| Claim::new(1, it).band());
        assert_eq!(bands, [0, 1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn a_right_token_cancels_as_much_evidence_as_it_is_likelier_from_a_sound_peer() {
        let (mut reputation, claim) = (after(1_000, 0.8, 8), Claim::new(0, 0.8));
        (0..4).for_each(|_| reputation.score(claim, false, true, 1.0));
        let (before, usual) = (reputation.errors[1].0, reputation.chance(claim));
        reputation.score(claim, true, true, 1.0);
        let odds = (before - reputation.errors[1].0).exp();
        crate::fixtures::assert_near(odds, usual / (AFTER_FAILURE * USUAL_ACCURACY));
    }

    #[test]
    fn an_accurate_peer_is_hardly_blamed_for_an_empty_pass_if_it_had_no_time_to_draft() {
        let mut reputation = after(1_000, 0.99, 10);
        (0..10).for_each(|_| reputation.deliver(0, true, 0.05));
        assert!(reputation.soundness() > 0.95);
    }
}
