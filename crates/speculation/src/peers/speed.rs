//! How quick a peer was seen to be, and what that makes it worth.

use std::time::Duration;

/// A peer that would add fewer tokens a pass than this is not worth showing a patron's text to.
pub(super) const MIN_WORTH: f32 = 0.1;

/// Timed by the anchor. A peer is never asked.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Speed {
    pub(crate) round_trip: Duration,
    /// One guess.
    pub(crate) step: Duration,
    /// One token of text that it has not seen.
    pub(crate) read: Duration,
}

impl Speed {
    /// From being sent `tokens` new tokens until its first guess is back.
    pub(crate) fn warm_up(&self, tokens: usize) -> Duration {
        self.round_trip + self.read * tokens as u32 + self.step
    }

    /// About how many tokens a pass such a peer adds to a stream: a run of right guesses, cut short
    /// by the steps that it has time for. About half of those go to branches that lose.
    pub(crate) fn worth(&self, accuracy: f32, pass: Duration) -> f32 {
        let steps = pass
            .saturating_sub(self.round_trip)
            .div_duration_f32(self.step.max(Duration::from_micros(100)));
        let depth = ((steps - 1.0) / 2.0).clamp(0.0, 6.0);
        let accuracy = accuracy.min(0.95);
        accuracy * accuracy * (1.0 - accuracy.powf(depth)) / (1.0 - accuracy)
    }
}
