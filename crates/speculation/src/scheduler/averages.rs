//! What the latest passes have been like.

use super::pass_time::PassTime;
use crate::constants::passes::SMOOTHING;
use crate::seconds::Seconds;
use crate::verify::TokenCounts;

/// Running averages over the passes in which some stream gained a token.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Averages {
    passes: u32,
    /// The length of a pass.
    pub(super) pass: Seconds,
    /// The length of a pass without its prefill.
    pub(super) decoding: Seconds,
    /// The tokens that one stream gains in a pass.
    pub(super) tokens_each: f32,
    /// The same, with each stream counted by its weight. Streams that are far ahead hardly affect it.
    pub(super) weighted_tokens: f32,
    /// The tokens that all streams together gain in a pass.
    pub(super) tokens_in_all: f32,
    /// The TPOT that streams would have with no drafts.
    pub(super) baseline: Seconds,
}

impl Averages {
    /// The TPOT of the average stream.
    pub(super) fn tpot(&self) -> Seconds {
        (self.pass / self.weighted_tokens.max(1.0)).nonzero()
    }

    pub(super) fn add(&mut self, counts: &TokenCounts, weighted_tokens: f32, time: &PassTime) {
        let decoding = time.plain + time.drafts_expected + time.own_drafts;
        // Peers are valued by how much they can draft during a usual pass. One long prompt must not
        // make them look useful where most passes are too short for them.
        let pass = decoding + time.prefill.min(self.pass.max(decoding) * 2.0);
        self.passes = self.passes.saturating_add(1);
        let rate = SMOOTHING.max(1.0 / self.passes as f32);
        let mix = |mean: &mut f32, latest: f32| *mean += rate * (latest - *mean);
        mix(&mut self.pass.0, pass.0);
        mix(&mut self.decoding.0, decoding.0);
        mix(&mut self.tokens_each, counts.tokens_each());
        mix(&mut self.weighted_tokens, weighted_tokens);
        mix(&mut self.tokens_in_all, counts.tokens_each() * counts.decode as f32);
        mix(&mut self.baseline.0, time.baseline.0);
    }
}
