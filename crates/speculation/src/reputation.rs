//! A drafter's reputation: how accurate and how timely its drafts have been, and so what its next ones
//! are worth.
//!
//! Averages over hundreds of tokens make a good reputation slow to gain. Each of a peer's drafters
//! has its own. CUSUM tests of the peer's [conduct], which detect a sudden change, make them all quick
//! to lose. This module only keeps score. `peers/pool.rs` quarantines a peer that has failed.

mod calibration;
mod conduct;
mod ratio;

pub(crate) use self::calibration::{Calibration, Claim};
pub(crate) use self::conduct::{Conduct, Evidence, Failure};
use self::ratio::Ratio;
use crate::peers::constants::trust::{
    AFTER_FAILURE, GOOD_ACCURACY, MAX_ACCURACY, MEMORY, PRIOR_WEIGHT, USUAL_ACCURACY,
};

#[derive(Clone, Debug, Default)]
pub(crate) struct Reputation {
    /// Its right first choices, as a ratio to those that a perfect model would have had with the
    /// same windows.
    accuracy: Ratio,
    /// The share of its first choices that were right, when it had all of a patron's text.
    on_whole_texts: Ratio,
    calibration: Calibration,
    /// Its tokens that were right and in time, as a ratio to what its speed and accuracy predicted.
    delivery: Ratio,
}

/// The right tokens that a job should have ready for one pass.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forecast {
    /// In a usual pass, by its speed and accuracy.
    pub(crate) usual: f32,
    /// In this pass, given the time that it has had. Only a shortfall from this is evidence of failure.
    pub(crate) due: f32,
    /// The share of its accuracy that it keeps with its window.
    pub(crate) accuracy_kept: f32,
}

impl Forecast {
    /// For a usual pass, and a job with the whole text.
    pub(crate) fn usual(tokens: f32) -> Self {
        Self { usual: tokens, due: tokens, accuracy_kept: 1.0 }
    }
}

impl Reputation {
    /// The starting reputation of a drafter that is known from elsewhere to have this accuracy.
    pub(crate) fn referred(accuracy: f32) -> Self {
        let accuracy = Ratio { actual: accuracy * PRIOR_WEIGHT, expected: PRIOR_WEIGHT };
        Self { accuracy, calibration: Calibration::vouched_for(2.0), ..Self::default() }
    }

    /// How likely a draft token really is to be right, judging by how this drafter's similar claims
    /// turned out.
    pub(crate) fn chance(&self, claim: Claim) -> f32 {
        self.calibration.chance(claim)
    }

    /// Scores one draft token for a patron's text. `accuracy_kept` is the share of its accuracy that the
    /// drafter is expected to keep with its window.
    pub(crate) fn score(
        &mut self,
        claim: Claim,
        right: bool,
        in_time: bool,
        accuracy_kept: f32,
    ) -> Evidence {
        let mut odds = 1.0;
        if claim.first_choice {
            // However sure a model is, the token may depend on what its window has hidden.
            let usual = self.chance(claim).min(MAX_ACCURACY * accuracy_kept).max(0.45);
            let failed = AFTER_FAILURE * USUAL_ACCURACY;
            odds = if right { failed / usual } else { (1.0 - failed) / (1.0 - usual) };
            self.accuracy.add(right.into(), accuracy_kept);
            if !claim.from_window {
                self.on_whole_texts.add(right.into(), 1.0);
            }
        }
        self.calibration.score(claim, right);
        Evidence::Error { nats: odds.ln(), in_time }
    }

    /// Scores one answer in a probe.
    pub(crate) fn score_answer(&mut self, claim: Claim, right: bool) {
        if claim.first_choice {
            self.accuracy.add(right.into(), 1.0);
        }
        self.calibration.score(claim, right);
    }

    /// Records that the drafter delivered `tokens` in a pass. The evidence of failure is computed by
    /// assuming that runs of right tokens have geometric lengths. A run that the pass did not verify to
    /// its end might have gone on, so it is no evidence of failure. It still lowers the drafter's delivery,
    /// so that peers whose drafts no pass can afford are sent to rest.
    pub(crate) fn deliver(
        &mut self,
        tokens: usize,
        has_ended: bool,
        forecast: Forecast,
    ) -> Evidence {
        let Forecast { usual, due, accuracy_kept } = forecast;
        let (tokens, mean) = (tokens as f32, due * self.delivery());
        let spread = ((1.0 + mean) / (1.0 + AFTER_FAILURE * mean)).ln();
        // A very accurate peer hardly ever delivers nothing, so an empty run is stronger evidence
        // against it.
        let surety = ((1.0 - GOOD_ACCURACY) / (1.0 - self.accuracy() * accuracy_kept)).max(1.0);
        let empty = if tokens == 0.0 { surety.ln() * mean.min(1.0) } else { 0.0 };
        self.delivery.add(tokens, usual);
        let nats = tokens * AFTER_FAILURE.ln() + (tokens + f32::from(has_ended)) * spread + empty;
        Evidence::Shortfall { nats }
    }

    /// Forgets a little of its accuracy, as if time had passed.
    pub(crate) fn fade(&mut self) {
        self.accuracy.add(0.0, 0.0);
    }

    /// How often its first choice is right, when it has the whole text.
    pub(crate) fn accuracy(&self) -> f32 {
        self.accuracy.estimate(USUAL_ACCURACY, PRIOR_WEIGHT).min(MAX_ACCURACY)
    }

    /// Its accuracy as measured, without the prior. `None` if it has not drafted.
    pub(crate) fn measured_accuracy(&self) -> Option<f32> {
        (self.accuracy.expected > 0.0).then(|| self.accuracy.estimate(0.0, 0.0).min(1.0))
    }

    /// Its accuracy as measured on whole texts alone, once it has drafted enough for them. No belief
    /// about windows has gone into it, so it can show what a window costs.
    pub(crate) fn accuracy_on_whole_texts(&self) -> Option<f32> {
        let ratio = self.on_whole_texts;
        (ratio.expected > MEMORY / 3.0).then(|| ratio.estimate(0.0, 0.0))
    }

    /// What it delivers, as a multiple of what is predicted.
    pub(crate) fn delivery(&self) -> f32 {
        self.delivery_given(1.0)
    }

    /// The same, if `prior` is assumed of it until it has shown otherwise.
    pub(crate) fn delivery_given(&self, prior: f32) -> f32 {
        self.delivery.estimate(prior, 2.0 * PRIOR_WEIGHT)
    }
}

#[cfg(test)]
mod tests;
