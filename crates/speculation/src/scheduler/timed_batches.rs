//! How large a batch the anchor has timed often enough to see what drafts cost in it.
//!
//! Drafts are charged for what a pass takes beyond the cost model's time for it with none. In a batch far larger
//! than those that it was fitted to, that time is a guess, and a guess that is too high hides costly drafts.
//! So in the first passes of such a batch, the streams' reserve pays for drafts as if they had cost the most.

use crate::constants::passes::{BATCH_GROWTH, PASSES_TO_TIME_A_BATCH};

#[derive(Debug, Default)]
pub(super) struct TimedBatches {
    /// The streams in each of the largest passes so far, least first.
    largest: [usize; PASSES_TO_TIME_A_BATCH],
}

impl TimedBatches {
    /// Notes that a pass for so many `streams` has been timed.
    pub(super) fn add(&mut self, streams: usize) {
        self.largest[0] = self.largest[0].max(streams);
        self.largest.sort_unstable();
    }

    /// Whether the time of a pass for so many `streams` is known.
    pub(super) fn cover(&self, streams: usize) -> bool {
        streams <= 1 + (self.largest[0] as f32 * BATCH_GROWTH) as usize
    }
}
