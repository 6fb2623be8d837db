//! How far first tokens may be delayed for the sake of the replies that are running.
//!
//! A prompt's wait is compared with what it would be with no drafts, and depends on one of two things.
//!
//! - In a *burst* it depends on prefill's share of the time. Prefill then takes nearly all of it, so a short
//!   reply spends most of its life waiting for other prompts, and drafts alone hardly speed it up. Giving
//!   prefill an eighth less nearly doubles the time that is left for decoding.
//! - Otherwise it is about two passes. Drafts make passes fewer, so each has more prompts in it. Where prompts
//!   are long, that makes passes so long that they must be shortened again.

use super::pass_time::PassTime;
use crate::constants::first_tokens::{
    BURST_BACKLOG, BURST_DELAY, FULL_DELAY_TOKENS, LONGER_BY, LONGER_TIMES, LONGEST_BURST,
};
use crate::constants::passes::SMOOTHING;
use crate::seconds::Seconds;

/// The parts of a pass.
#[derive(Clone, Copy, Debug, Default)]
struct Parts {
    prefill: Seconds,
    /// All the rest, drafts included.
    decoding: Seconds,
    /// What that would have been with no drafts.
    plain: Seconds,
}

#[derive(Debug, Default)]
pub(super) struct FirstTokens {
    latest: Parts,
    /// The mean of the passes outside bursts.
    steady: Parts,
    /// What those would have taken with no drafts, and so with fewer prompts in each.
    steady_baseline: Seconds,
    /// For how long the present burst has lasted, if there is one.
    burst: Option<Seconds>,
}

impl FirstTokens {
    /// Notes a pass that has run.
    pub(super) fn add(&mut self, time: &PassTime) {
        let decoding = time.plain + time.drafts_expected + time.own_drafts;
        self.latest = Parts { prefill: time.prefill, decoding, plain: time.undrafted };
        if let Some(lasted) = &mut self.burst {
            *lasted += time.prefill + decoding;
            return;
        }
        let mix = |mean: &mut Seconds, latest: Seconds| *mean += (latest - *mean) * SMOOTHING;
        mix(&mut self.steady.prefill, time.prefill);
        mix(&mut self.steady.decoding, decoding);
        mix(&mut self.steady.plain, time.undrafted);
        mix(&mut self.steady_baseline, time.baseline);
    }

    /// Notes how long the prompts that are waiting would take by themselves.
    pub(super) fn note_backlog(&mut self, backlog: Seconds) {
        self.burst = (backlog > BURST_BACKLOG).then(|| self.burst.unwrap_or_default());
    }

    /// The most that the next pass should spend on a burst's prompts, if streams usually gain `tokens_each` in a
    /// pass. `undrafted` gives what an anchor with no drafts would spend, from the rest of its pass.
    ///
    /// There is no such limit once a burst has turned out to be a lasting overload, which needs all the
    /// prefill that it can get.
    pub(super) fn most_prefill(
        &self,
        tokens_each: f32,
        undrafted: impl FnOnce(Seconds) -> Seconds,
    ) -> Option<Seconds> {
        if self.burst.is_none_or(|lasted| lasted >= LONGEST_BURST) || tokens_each <= 1.0 {
            return None;
        }
        let Parts { decoding, plain, .. } = self.latest;
        let share_of = |prefill: Seconds, rest: Seconds| prefill / (prefill + rest).nonzero();
        let full = share_of(undrafted(plain), plain);
        // Other prompts keep coming, and only the share that they leave shortens the backlog.
        let steady = share_of(self.steady.prefill, self.steady.decoding).min(full);
        let delay = BURST_DELAY * ((tokens_each - 1.0) / (FULL_DELAY_TOKENS - 1.0)).min(1.0);
        let share = steady + (full - steady) / (1.0 + delay);
        Some(decoding * (share / (1.0 - share).max(f32::EPSILON)))
    }

    /// Whether drafts have made passes too long for the prompts that come outside bursts.
    pub(super) fn are_passes_too_long(&self) -> bool {
        let longest = (self.steady_baseline * LONGER_TIMES).max(self.steady_baseline + LONGER_BY);
        self.burst.is_none() && self.steady.prefill + self.steady.decoding > longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{assert_near, ms};
    use crate::scheduler::draft_passes::Spent;
    use crate::scheduler::pass_time::PerToken;
    use crate::scheduler::tests::costs;
    use crate::verify::TokenCounts;

    /// Runs passes in which decoding takes 40 ms, and these prompt tokens and drafts 1 ms each.
    fn run(first_tokens: &mut FirstTokens, prompt: usize, drafts: usize, passes: usize) {
        let counts =
            TokenCounts { prompt, decode: 20, draft_accepted: drafts, ..Default::default() };
        let usual = PerToken { passes: counts.tokens_each().recip(), prefill: Seconds::ZERO };
        let (elapsed, cost) =
            (ms((40 + prompt + drafts) as f32), costs(ms(20.0), ms(1.0), ms(0.0)));
        let time = PassTime::new(&counts, elapsed, Spent::default(), &cost, usual);
        (0..passes).for_each(|_| first_tokens.add(&time));
    }

    /// Prefill's share of a pass in a burst, if it would be 0.8 with no drafts.
    fn share(first_tokens: &FirstTokens, tokens_each: f32) -> Option<f32> {
        let prefill = first_tokens.most_prefill(tokens_each, |rest| rest * 4.0)?;
        Some(prefill / (prefill + first_tokens.latest.decoding))
    }

    #[test]
    fn prefill_is_paced_only_beside_drafts_and_not_in_an_overload() {
        let mut first_tokens = FirstTokens::default();
        run(&mut first_tokens, 0, 20, 100);
        first_tokens.note_backlog(Seconds(2.0));
        assert_near(share(&first_tokens, 2.0).unwrap(), 0.8 / (1.0 + BURST_DELAY));
        assert_eq!(share(&first_tokens, 1.0), None);
        run(&mut first_tokens, 140, 20, 50);
        first_tokens.note_backlog(Seconds(2.0));
        assert_eq!(share(&first_tokens, 2.0), None);
    }

    #[test]
    fn the_share_that_steady_arrivals_need_is_not_paced() {
        let mut first_tokens = FirstTokens::default();
        run(&mut first_tokens, 60, 20, 500);
        first_tokens.note_backlog(Seconds(2.0));
        assert_near(share(&first_tokens, 2.0).unwrap(), 0.5 + 0.3 / (1.0 + BURST_DELAY));
    }

    #[test]
    fn the_same_drafts_make_passes_too_long_only_beside_long_prompts() {
        let are_too_long = |prompt| {
            let mut first_tokens = FirstTokens::default();
            run(&mut first_tokens, prompt, 20, 500);
            first_tokens.are_passes_too_long()
        };
        assert_eq!([14, 90].map(are_too_long), [false, true]);
    }
}
