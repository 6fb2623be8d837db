//! Measures how much peers' work lengthens the anchor's passes, as it does where they share its memory bus.
//!
//! The latest passes beside working peers are compared with the latest beside none. The latter may be old, or
//! of another size, so a difference can have other causes. But a difference that matters makes the anchor
//! rest its peers, which soon gives it new passes to compare. That verdict then stands until the peers are tried
//! again, so it must lie beyond both the machine's noise and its usual drift.

use std::collections::VecDeque;
use std::time::Duration;

use super::cost::{CostModel, PassShape};
use crate::seconds::Seconds;

/// So many passes of each kind are compared.
const PASSES: usize = 24;
/// With fewer of either, nothing is concluded.
const LEAST_PASSES: usize = 6;
/// The standard error of a median, times the root of the count, for each unit of the interquartile range.
const ERROR_A_RANGE: f32 = 0.93;
/// A difference is clear if it is this many standard errors. It is tested ten times a second.
const CLEAR_ERRORS: f32 = 3.0;

#[derive(Debug, Default)]
pub(super) struct Interference {
    quiet: VecDeque<(PassShape, Seconds)>,
    busy: VecDeque<(PassShape, Seconds)>,
    /// How many quiet passes there have been since the last busy one.
    quiet_for: usize,
    /// How many passes have run since the last of those in `quiet`, up to the last busy one.
    gap: usize,
}

impl Interference {
    /// Takes in the passes that were run at start-up.
    pub(super) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        let shape = |tokens| PassShape { tokens, ..PassShape::ONE_TOKEN };
        self.quiet = passes.iter().map(|&(tokens, time)| (shape(tokens), time.into())).collect();
    }

    /// Takes in a pass during which no peer had a job.
    pub(super) fn add_quiet(&mut self, shape: PassShape, time: Seconds) {
        self.quiet_for += 1;
        // The machine's speed drifts, so only the passes that closely follow the busy ones can be compared with them.
        if self.busy.is_empty() || self.quiet_for <= PASSES {
            self.gap = 0;
            keep_latest(&mut self.quiet, (shape, time));
        }
    }

    /// Takes in a pass during which the peers worked.
    pub(super) fn add_busy(&mut self, shape: PassShape, time: Seconds) {
        self.gap =
            self.gap.saturating_add(1 + std::mem::take(&mut self.quiet_for).saturating_sub(PASSES));
        keep_latest(&mut self.busy, (shape, time));
    }

    /// The peers that were measured have gone.
    pub(super) fn forget(&mut self) {
        self.busy.clear();
    }

    /// How many times as long passes take beside working peers. It is 1 unless they are clearly longer.
    /// The `cost` model makes passes of different sizes comparable.
    pub(super) fn slowdown(&self, cost: &CostModel) -> f32 {
        let (Some(busy), Some(quiet)) = (level(&self.busy, cost), level(&self.quiet, cost)) else {
            return 1.0;
        };
        let drift = cost.drift_over(self.gap.max(PASSES));
        let (excess, chance) =
            (busy.0 - quiet.0, CLEAR_ERRORS * busy.1.hypot(quiet.1).hypot(drift));
        // A difference that is only just clear is mostly chance, since it was looked for so often.
        if excess > chance { (excess - chance * chance / excess).exp() } else { 1.0 }
    }
}

/// The median of the logarithms of these passes' times over their prices, and its standard error.
fn level(passes: &VecDeque<(PassShape, Seconds)>, cost: &CostModel) -> Option<(f32, f32)> {
    if passes.len() < LEAST_PASSES {
        return None;
    }
    let level = |&(shape, time): &(_, Seconds)| (time.nonzero() / cost.time(shape).nonzero()).ln();
    let mut levels = Vec::from_iter(passes.iter().map(level));
    levels.sort_by(f32::total_cmp);
    let [low, median, high] = [1, 2, 3].map(|quarters| levels[levels.len() * quarters / 4]);
    Some((median, ERROR_A_RANGE * (high - low) / (levels.len() as f32).sqrt()))
}

fn keep_latest<T>(passes: &mut VecDeque<T>, pass: T) {
    passes.truncate(PASSES - 1);
    passes.push_front(pass);
}
