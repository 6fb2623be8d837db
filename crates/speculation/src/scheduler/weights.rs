//! The streams' weights, which turn tokens and delays into one measure of gain.

use std::time::Instant;

use super::{Scheduler, delayed, fairness};
use crate::constants::passes::{
    FURTHEST_TAIL, HORIZON_TOKENS, LEAST_NET_SHARE, PASSES_OF_USE, SMOOTHING,
};
use crate::stream::{Stream, Streams};

impl Scheduler {
    /// Notes how fast the streams are going, for their weights.
    pub(crate) fn compare_streams(&mut self, streams: &Streams, now: Instant) {
        self.typical_tpot = fairness::typical_tpot(streams, now).unwrap_or(self.usual.tpot());
        // More weight gets a stream more of the anchor's own drafts, but cannot make its peer any quicker.
        let tail = match self.usual.are_drafts_mostly_own() {
            true => fairness::tail(streams, self.typical_tpot, now),
            false => FURTHEST_TAIL,
        };
        self.tail += SMOOTHING * (tail - self.tail);
        self.draft_passes.shortfall = self.usual.replies.shortfall(HORIZON_TOKENS * PASSES_OF_USE);
        let mean_weight = self.weight_of_all(streams, now) / delayed(streams).count().max(1) as f32;
        self.prefill_weight = mean_weight * self.usual.prefill_share();
    }

    /// What one more token is worth to a stream.
    pub(super) fn weight(&self, stream: &Stream, now: Instant) -> f32 {
        // A stream that its own sampling settings or grammar hold back cannot catch up by drafts.
        if stream.sampling.bars_drafts() || stream.sampler.has_missed() {
            return 1.0;
        }
        fairness::weight(&stream.timing, self.typical_tpot, self.tail, self.policy.fairness, now)
    }

    /// What a draft token for a stream is worth, once the prefill that it brings has been paid for. Where
    /// prefill fills the passes, this keeps drafts from rushing the streams that are already ahead.
    pub(super) fn net_weight(&self, stream: &Stream, now: Instant) -> f32 {
        let weight = self.weight(stream, now);
        (weight - self.prefill_weight).max(weight * LEAST_NET_SHARE)
    }

    /// What a delay costs all the streams together.
    pub(super) fn weight_of_all(&self, streams: &Streams, now: Instant) -> f32 {
        delayed(streams).map(|stream| self.weight(stream, now)).sum()
    }
}
