//! What the latest passes have been like.

use super::pass_time::{PassTime, PerToken};
use crate::constants::passes::{REPLIES_REMEMBERED, SMOOTHING};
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
    /// The part of those that the anchor's own drafts add.
    pub(super) own_tokens: f32,
    /// The tokens that the streams have cached.
    pub(super) context: f32,
    /// The TPOT that streams would have with no drafts.
    pub(super) baseline: Seconds,
    pub(super) replies: ReplyLengths,
}

/// How long replies have lately been. The first to end are the shortest, so tokens are counted as they are
/// made, and not as their replies end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ReplyLengths {
    tokens: f32,
    ends: f32,
}

impl ReplyLengths {
    pub(super) fn note_end(&mut self) {
        let kept = 1.0 - REPLIES_REMEMBERED.recip();
        (self.tokens, self.ends) = (self.tokens * kept, self.ends * kept + 1.0);
    }

    /// The share by which they fall short of so many `tokens`. One reply of that length is assumed.
    pub(super) fn shortfall(&self, tokens: f32) -> f32 {
        (1.0 - (self.tokens / tokens + 1.0) / (self.ends + 1.0)).max(0.0)
    }
}

impl Averages {
    /// The TPOT of the average stream.
    pub(super) fn tpot(&self) -> Seconds {
        (self.pass / self.weighted_tokens.max(1.0)).nonzero()
    }

    /// The prefill that comes with each token of a reply. An accepted draft token ends its reply sooner, so
    /// if that client asks again, it brings this much prefill sooner.
    pub(super) fn prefill_a_token(&self) -> Seconds {
        (self.pass - self.decoding) / self.tokens_in_all.max(1.0)
    }

    pub(super) fn per_token(&self) -> PerToken {
        PerToken { passes: self.tokens_each.max(1.0).recip(), prefill: self.prefill_a_token() }
    }

    /// The share of a pass that goes on prefill.
    pub(super) fn prefill_share(&self) -> f32 {
        (self.pass - self.decoding) / self.pass.nonzero()
    }

    /// Whether most of the accepted draft tokens owe nothing to peers.
    pub(super) fn are_drafts_mostly_own(&self) -> bool {
        self.own_tokens * 2.0 > self.tokens_in_all - self.streams()
    }

    /// The tokens that one stream gains in a pass, leaving out those that it owes to peers.
    pub(super) fn unaided_tokens_each(&self) -> f32 {
        1.0 + self.own_tokens / self.streams().max(1.0)
    }

    pub(super) fn streams(&self) -> f32 {
        self.tokens_in_all / self.tokens_each.max(1.0)
    }

    pub(super) fn add(&mut self, counts: &TokenCounts, weighted_tokens: f32, time: &PassTime) {
        let decoding = time.plain + time.drafts_expected + time.own_drafts;
        // Peers are valued by how much they can draft during a usual pass. One long prompt must not
        // make them look useful where most passes are too short for them.
        let pass = decoding + time.prefill.min(self.pass.max(decoding) * 2.0);
        self.replies.tokens += (counts.decode + counts.draft_accepted) as f32;
        self.passes = self.passes.saturating_add(1);
        let rate = SMOOTHING.max(1.0 / self.passes as f32);
        let mix = |mean: &mut f32, latest: f32| *mean += rate * (latest - *mean);
        mix(&mut self.pass.0, pass.0);
        mix(&mut self.decoding.0, decoding.0);
        mix(&mut self.tokens_each, counts.tokens_each());
        mix(&mut self.weighted_tokens, weighted_tokens);
        mix(&mut self.own_tokens, counts.unaided_accepted as f32);
        mix(&mut self.context, (counts.context + counts.resting_context) as f32);
        mix(&mut self.tokens_in_all, counts.tokens_each() * counts.streams() as f32);
        mix(&mut self.baseline.0, time.baseline.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, ms};
    use crate::scheduler::draft_passes::Spent;
    use crate::scheduler::tests::costs;

    /// Ten streams gain two tokens each, in 40 ms plus 1 ms for each token of a prompt, after 5 ms of drafting.
    fn add(usual: &mut Averages, prompt: usize, passes: usize) {
        let counts = TokenCounts { prompt, decode: 10, draft_accepted: 10, ..Default::default() };
        let (spent, cost) =
            (Spent { total: ms(5.0), ..Spent::default() }, costs(ms(20.0), ms(1.0), ms(0.0)));
        let time =
            PassTime::new(&counts, ms(40.0 + prompt as f32), spent, &cost, usual.per_token());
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
    fn each_token_brings_an_equal_share_of_the_prefill() {
        let mut usual = Averages::default();
        assert_eq!((usual.prefill_a_token(), usual.prefill_share()), (Seconds::ZERO, 0.0));
        add(&mut usual, 45, 100);
        assert_near(usual.prefill_a_token().0, 0.045 / 20.0);
        assert_near(usual.prefill_share(), 0.5);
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
