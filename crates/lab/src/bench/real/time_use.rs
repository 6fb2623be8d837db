//! Where a trial's time went: on the anchors, and in each reply.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bench::statistics::{milliseconds, ratio};
use crate::client::Exchange;
use crate::scrape::Metrics;

/// Tokens that arrive closer together than this came from one pass. No real model's pass is as short.
const SAME_PASS: Duration = Duration::from_millis(3);

/// The shares of a trial's time that the anchors' models spent on each kind of work, as a mean over the anchors.
/// For the rest of the time, they waited for a pass to be planned.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimeShares {
    pub(super) prefill: f64,
    pub(super) decoding: f64,
    pub(super) accepted_drafts: f64,
    pub(super) rejected_drafts: f64,
    pub(super) own_drafts: f64,
}

impl TimeShares {
    /// From what the anchors `counted` in so many `seconds`, of all of them together.
    pub(super) fn of(counted: &Metrics, seconds: f64) -> Self {
        let share =
            |kind| ratio(counted.sum_where("draftmesh_pass_token_seconds_total", kind), seconds);
        Self {
            prefill: share("prompt"),
            decoding: share("decode"),
            accepted_drafts: share("draft_accepted"),
            rejected_drafts: share("draft_rejected"),
            own_drafts: ratio(counted.sum("draftmesh_self_draft_seconds_total"), seconds),
        }
    }
}

/// A reply's TPOT, as its two causes: how long it waited for each pass, and how many tokens each gave it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Pace {
    pub(super) tokens: usize,
    pub(super) pass_ms: f64,
    pub(super) tokens_a_pass: f64,
}

impl Pace {
    /// Those of the finished replies that took two passes or more, from the least TPOT to the greatest.
    pub(super) fn of_each(exchanges: &[Exchange]) -> Vec<Self> {
        let finished = exchanges.iter().filter(|each| each.is_finished());
        let mut paces = Vec::from_iter(finished.filter_map(|each| Self::of(&each.arrivals)));
        paces.sort_by(|a, b| a.tpot_ms().total_cmp(&b.tpot_ms()));
        paces
    }

    fn of(arrivals: &[Duration]) -> Option<Self> {
        let passes = arrivals.windows(2).filter(|pair| pair[1] - pair[0] >= SAME_PASS).count();
        let time = *arrivals.last()? - arrivals[0];
        (passes > 0).then(|| Self {
            tokens: arrivals.len(),
            pass_ms: milliseconds(time) / passes as f64,
            tokens_a_pass: (arrivals.len() - 1) as f64 / passes as f64,
        })
    }

    fn tpot_ms(&self) -> f64 {
        self.pass_ms / self.tokens_a_pass
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::tests::timed;

    #[test]
    fn tokens_that_arrive_together_count_as_one_pass_and_the_slowest_reply_comes_last() {
        let (plain, drafted) = (timed(0, [50, 200, 350]), timed(0, [50, 250, 251, 252, 450]));
        let paces = Pace::of_each(&[plain, timed(0, [50]), drafted]);
        let expected = [
            Pace { tokens: 5, pass_ms: 200.0, tokens_a_pass: 2.0 },
            Pace { tokens: 3, pass_ms: 150.0, tokens_a_pass: 1.0 },
        ];
        assert_eq!(paces, expected);
    }
}
