//! What a reply waited for between its first token and its last.

use std::ops::{AddAssign, Sub};

use speculation::Progress;

/// The passes of one anchor during some stretch of time, and the milliseconds that their parts took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// How many passes there were.
    pub passes: f64,
    /// Prefilling other streams' prompts.
    pub prefill_ms: f64,
    /// What the passes would have taken with neither prefill nor drafts.
    pub decoding_ms: f64,
    /// Verifying every stream's drafts.
    pub verifying_ms: f64,
    /// Running the anchor's draft model.
    pub drafting_ms: f64,
}

impl Waits {
    pub(super) fn of_pass(progress: &Progress) -> Self {
        let time = progress.time_use;
        Self {
            passes: 1.0,
            prefill_ms: 1e3 * time.prompts,
            decoding_ms: 1e3 * time.decoding,
            verifying_ms: 1e3 * (time.accepted_drafts + time.rejected_drafts),
            drafting_ms: 1e3 * time.own_drafts,
        }
    }

    fn combine(self, other: Self, operation: fn(f64, f64) -> f64) -> Self {
        Self {
            passes: operation(self.passes, other.passes),
            prefill_ms: operation(self.prefill_ms, other.prefill_ms),
            decoding_ms: operation(self.decoding_ms, other.decoding_ms),
            verifying_ms: operation(self.verifying_ms, other.verifying_ms),
            drafting_ms: operation(self.drafting_ms, other.drafting_ms),
        }
    }
}

impl AddAssign for Waits {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, |a, b| a + b);
    }
}

impl Sub for Waits {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, |a, b| a - b)
    }
}
