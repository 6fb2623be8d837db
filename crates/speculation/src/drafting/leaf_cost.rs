//! What a further leaf adds to the time of a step, as the peer has timed it. A model that waits for
//! memory extends a second leaf almost for nothing, and so can afford a wider tree.

use std::time::Duration;

use super::StepWork;

/// The least and the most that a further leaf is taken to cost, as a share of a step with one leaf.
/// The most is assumed until both kinds of step have been timed.
const LEAST_SHARE: f32 = 0.2;
const MOST_SHARE: f32 = 0.55;
/// The share of the difference by which one step moves an average.
const SMOOTHING: f32 = 0.02;

pub(super) struct LeafCost {
    /// The seconds that a step with one leaf takes.
    one_leaf: Option<f32>,
    share: f32,
}

impl Default for LeafCost {
    fn default() -> Self {
        Self { one_leaf: None, share: MOST_SHARE }
    }
}

impl LeafCost {
    /// A further leaf is worth its time if its value is at least this share of the best leaf's.
    pub(super) fn share(&self) -> f32 {
        self.share.clamp(LEAST_SHARE, MOST_SHARE)
    }

    /// How many leaves a step can extend in this much `time`.
    pub(super) fn leaves_within(&self, time: Duration) -> usize {
        let one_leaf = self.one_leaf.unwrap_or(f32::MIN_POSITIVE);
        let further = time.as_secs_f32() / one_leaf - 1.0;
        if further < 0.0 { 0 } else { (1.0 + further / self.share.max(f32::EPSILON)) as usize }
    }

    /// Learns from a step that took `time`.
    pub(super) fn learn(&mut self, work: StepWork, time: Duration) {
        let time = time.as_secs_f32().max(f32::MIN_POSITIVE);
        match (work, self.one_leaf) {
            (StepWork { prefilled: 0, extended: 1 }, None) => self.one_leaf = Some(time),
            // A step may have been interrupted, so no single one counts for very much.
            (StepWork { prefilled: 0, extended: 1 }, Some(usual)) => {
                self.one_leaf = Some(usual + SMOOTHING * (time - usual).min(usual));
            }
            (StepWork { prefilled: 0, extended: leaves @ 2.. }, Some(usual)) => {
                let share = (time / usual - 1.0) / (leaves - 1) as f32;
                self.share += SMOOTHING * (share.min(1.0) - self.share);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::assert_near;

    #[test]
    fn the_cost_of_a_further_leaf_is_learnt_from_steps_that_prefill_nothing() {
        for (further_ms, share) in [(0, LEAST_SHARE), (3, 0.3), (10, MOST_SHARE)] {
            let mut cost = LeafCost::default();
            for extended in (1..=4).cycle().take(1_000) {
                let time = Duration::from_millis(10 + further_ms * (extended as u64 - 1));
                cost.learn(StepWork { prefilled: 0, extended }, time);
                cost.learn(StepWork { prefilled: 20, extended: 2 }, Duration::from_secs(1));
            }
            assert_near(cost.share(), share);
        }
    }
}
