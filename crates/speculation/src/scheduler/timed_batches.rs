//! How large a batch the anchor has timed often enough to see what drafts cost in it.
//!
//! Drafts are charged for what a pass takes beyond the cost model's time for it with none. In a batch far larger
//! than those that it was fitted to, that time is a guess, and a guess that is too high hides costly drafts.
//! So in the first passes of such a batch, the streams' reserve pays for drafts as if they had cost the most.
//!
//! A burst of prompts puts much the same prefill in every pass, and the fit cannot tell its time from the batch's.
//! So only passes without prefill show what a pass without prefill takes.

use crate::constants::passes::{BATCH_GROWTH, PASSES_TO_TIME_A_BATCH};
use crate::verify::TokenCounts;

/// The streams in each of the largest passes so far, least first.
type Largest = [usize; PASSES_TO_TIME_A_BATCH];

#[derive(Debug, Default)]
pub(super) struct TimedBatches {
    all: Largest,
    without_prefill: Largest,
}

impl TimedBatches {
    /// Notes that a pass with these `counts` has been timed.
    pub(super) fn add(&mut self, counts: &TokenCounts) {
        let add_to = |largest: &mut Largest| {
            largest[0] = largest[0].max(counts.streams());
            largest.sort_unstable();
        };
        add_to(&mut self.all);
        if counts.prompt == 0 {
            add_to(&mut self.without_prefill);
        }
    }

    /// Whether the time of a pass with these `counts` is known.
    pub(super) fn cover(&self, counts: &TokenCounts) -> bool {
        let largest = if counts.prompt == 0 { &self.without_prefill } else { &self.all };
        counts.streams() <= 1 + (largest[0] as f32 * BATCH_GROWTH) as usize
    }
}
