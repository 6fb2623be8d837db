//! A fading average, as a ratio of two sums.

use crate::peers::constants::trust::MEMORY;

/// The ratio of what happened to what was expected, with older observations counting less.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ratio {
    pub(super) actual: f32,
    pub(super) expected: f32,
}

impl Ratio {
    pub(super) fn add(&mut self, actual: f32, expected: f32) {
        let fade = 1.0 - 1.0 / MEMORY;
        self.actual = fade * self.actual + actual;
        self.expected = fade * self.expected + expected;
    }

    pub(super) fn estimate(self, prior: f32, weight: f32) -> f32 {
        (self.actual + prior * weight) / (self.expected + weight)
    }
}
