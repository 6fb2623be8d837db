//! What a drafter's stated confidence has proved to mean.

use super::ratio::Ratio;
use crate::peers::constants::trust::{CONFIDENCE_BANDS, PRIOR_WEIGHT};

/// What a drafter said of one draft token.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    pub(crate) first_choice: bool,
    /// Its drafter had read only a window of the text.
    pub(super) from_window: bool,
    confidence: f32,
}

impl Claim {
    pub(crate) fn new(rank: usize, confidence: f32) -> Self {
        let confidence = if confidence.is_nan() { 0.0 } else { confidence };
        // Set a floor on the claimed confidence. A correction for a claim near zero would take too
        // long to learn, and a first choice is never really unlikely.
        let least = if rank == 0 { 0.25 } else { 0.01 };
        Self {
            first_choice: rank == 0,
            from_window: false,
            confidence: confidence.clamp(least, 1.0),
        }
    }

    pub(crate) fn with_window(self, from_window: bool) -> Self {
        Self { from_window, ..self }
    }

    pub(super) fn band(self) -> usize {
        CONFIDENCE_BANDS.partition_point(|&end| end < self.confidence)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Calibration {
    /// Its right first choices, as a ratio to the confidence that it claimed for them.
    honesty: Ratio,
    /// The same ratio, kept separately for whole texts and windows, for later and first choices, and
    /// for each band of claimed confidence. A model cannot tell what a window has hidden from it, so
    /// it is then as sure as ever, and right less often.
    bands: [[[Ratio; CONFIDENCE_BANDS.len() + 1]; 2]; 2],
}

impl Calibration {
    /// For a drafter whose claims are believed as if it had kept this many of them.
    pub(super) fn vouched_for(claims: f32) -> Self {
        Self { honesty: Ratio { actual: claims, expected: claims }, ..Self::default() }
    }

    /// For a peer's own model, whose claims it believes until they prove wrong.
    pub(crate) fn trusting() -> Self {
        Self::vouched_for(PRIOR_WEIGHT)
    }

    /// How likely a draft token really is to be right, judging by how similar claims turned out.
    pub(crate) fn chance(&self, claim: Claim) -> f32 {
        let honesty = self.honesty.estimate(0.0, 1.0).min(1.0);
        let bands = &self.bands[usize::from(claim.from_window)][usize::from(claim.first_choice)];
        (claim.confidence * bands[claim.band()].estimate(honesty, PRIOR_WEIGHT / 2.0)).min(1.0)
    }

    pub(crate) fn score(&mut self, claim: Claim, right: bool) {
        if claim.first_choice {
            self.honesty.add(right.into(), claim.confidence);
        }
        self.bands[usize::from(claim.from_window)][usize::from(claim.first_choice)][claim.band()]
            .add(right.into(), claim.confidence);
    }
}
