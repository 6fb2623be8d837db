//! Where a pass's time went, for the operator.

use std::time::Duration;

use protocol::report::TimeUse;

use super::TokenCounts;
use crate::scheduler::slack::Baseline;

/// Shares out a pass's real time, in the proportions that the planner has learned.
pub(crate) fn spending(
    tally: &TokenCounts,
    par: Baseline,
    token_seconds: f64,
    elapsed: Duration,
) -> TimeUse {
    let elapsed = elapsed.as_secs_f64();
    let is_learned = par.seconds > 0.0;
    let token = if is_learned { token_seconds * elapsed / f64::from(par.seconds) } else { 0.0 };
    let gain = if is_learned { par.plain_seconds * par.tokens / par.seconds } else { 1.0 };
    let extra_tokens = tally.prompt + tally.drafts();
    let waited = elapsed * tally.decode as f64;
    TimeUse {
        prompts: token * tally.prompt as f64,
        decoding: (elapsed - token * extra_tokens as f64).max(0.0),
        right_guesses: token * tally.draft_accepted as f64,
        wrong_guesses: token * tally.draft_rejected as f64,
        own_drafts: 0.0,
        tokens: (tally.decode + tally.draft_accepted) as f64,
        waited,
        waited_without_peers: waited * f64::from(gain),
    }
}

#[cfg(test)]
mod tests {
    use model::Limits;

    use super::*;
    use crate::scheduler::Scheduler;

    /// The last of many passes that cost 20 ms, and 0.1 ms a token.
    fn spending_of(tally: TokenCounts) -> TimeUse {
        let mut planner = Scheduler::new(Limits::default());
        let mut run = |tally: TokenCounts| {
            let tokens = tally.prompt + tally.decode + tally.draft_accepted + tally.draft_rejected;
            let elapsed = Duration::from_micros(20_000 + 100 * tokens as u64);
            let par = planner.settle(&tally, elapsed);
            spending(&tally, par, planner.token_seconds(), elapsed)
        };
        (1..100).for_each(|decode| _ = run(TokenCounts { decode, ..TokenCounts::default() }));
        run(tally)
    }

    #[test]
    fn right_guesses_are_a_gain_and_wrong_ones_a_loss() {
        let gain = |draft_accepted, draft_rejected| {
            let tally = TokenCounts {
                decode: 100,
                draft_accepted,
                draft_rejected,
                ..TokenCounts::default()
            };
            let spent = spending_of(tally);
            spent.waited_without_peers / spent.waited
        };
        assert!((gain(0, 0) - 1.0).abs() < 0.01);
        assert!((gain(100, 0) - 2.0 * 30.0 / 40.0).abs() < 0.01);
        assert!((gain(0, 100) - 30.0 / 40.0).abs() < 0.01);
    }

    #[test]
    fn the_parts_of_a_pass_add_up_to_its_time() {
        let (draft_accepted, draft_rejected) = (40, 60);
        let tally =
            TokenCounts { prompt: 200, decode: 50, draft_accepted, draft_rejected, context: 0 };
        let spent = spending_of(tally);
        let parts = [spent.prompts, spent.decoding, spent.right_guesses, spent.wrong_guesses];
        assert_eq!(parts.map(|seconds| (seconds * 1e3).round()), [20.0, 25.0, 4.0, 6.0]);
    }
}
