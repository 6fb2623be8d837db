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
    /// The part of `tokens_each` that is owed to peers.
    from_peers: f32,
    /// The draft tokens that are verified for one stream in a pass, and would not be with no peers.
    verified_for_peers: f32,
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

    /// The weighted tokens that a stream can expect of a pass for which peers have `offered` it this many.
    /// The average alone would go on counting peers' tokens for dozens of passes after they had stopped.
    pub(super) fn weighted_tokens_given(&self, offered: f32) -> f32 {
        let missing = (self.from_peers - offered).max(0.0);
        self.weighted_tokens * (1.0 - missing / self.tokens_each.max(1.0))
    }

    /// The prefill that verifying one of the peers' tokens brings sooner. If the token is right, its reply
    /// ends earlier, and so does the wait for that client's next prompt.
    pub(super) fn prefill_brought_by_peers_token(&self) -> Seconds {
        let accepted = self.from_peers / self.verified_for_peers.max(f32::EPSILON);
        (self.pass - self.decoding) * (accepted / self.tokens_in_all.max(1.0))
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
        let from_peers = counts.draft_accepted - counts.unaided_accepted;
        mix(&mut self.from_peers, from_peers as f32 / counts.decode as f32);
        let verified = counts.drafts() - counts.unaided_drafts;
        mix(&mut self.verified_for_peers, verified as f32 / counts.decode as f32);
        mix(&mut self.tokens_in_all, counts.tokens_each() * counts.decode as f32);
        mix(&mut self.baseline.0, time.baseline.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, ms};
    use crate::scheduler::tests::costs;

    /// Ten streams gain two tokens each, in 40 ms plus 1 ms for each token of a prompt, after 5 ms of drafting.
    fn add(usual: &mut Averages, prompt: usize, passes: usize) {
        let counts = TokenCounts { prompt, decode: 10, draft_accepted: 10, ..Default::default() };
        let times = (ms(40.0 + prompt as f32), ms(5.0));
        let time = PassTime::new(&counts, times, &costs(ms(20.0), ms(1.0), ms(0.0)), 2.0);
        (0..passes).for_each(|_| usual.add(&counts, 2.0, &time));
    }

    #[test]
    fn the_first_passes_count_in_full() {
        let mut usual = Averages::default();
        add(&mut usual, 0, 1);
        add(&mut usual, 30, 1);
        assert_near(usual.decoding.0, 0.045);
        assert_near(usual.tpot().0, 0.060 / 2.0);
        assert_near(usual.tokens_in_all, 20.0);
    }

    #[test]
    fn peers_tokens_are_expected_only_while_they_are_on_offer() {
        let mut usual = Averages::default();
        add(&mut usual, 0, 100);
        for (offered, tokens) in [(0.0, 1.0), (0.5, 1.5), (6.0, 2.0)] {
            assert_near(usual.weighted_tokens_given(offered), tokens);
        }
    }

    #[test]
    fn a_peers_token_brings_its_share_of_the_prefill_only_if_it_is_right() {
        let mut usual = Averages::default();
        assert_eq!(usual.prefill_brought_by_peers_token(), Seconds::ZERO);
        add(&mut usual, 40, 100);
        assert_near(usual.prefill_brought_by_peers_token().0, 0.040 / 20.0);
        usual.verified_for_peers *= 4.0;
        assert_near(usual.prefill_brought_by_peers_token().0, 0.040 / 20.0 / 4.0);
    }

    #[test]
    fn one_long_prompt_hardly_changes_the_usual_pass_but_many_do() {
        let mut usual = Averages::default();
        add(&mut usual, 0, 100);
        add(&mut usual, 500, 1);
        assert!(usual.pass < ms(50.0));
        add(&mut usual, 500, 300);
        assert_near(usual.pass.0, 0.545);
    }
}
