//! Whether the anchors have time for another stream, as well as room.
//!
//! Every running stream lengthens its anchor's passes. The KV cache alone limits that poorly: it has
//! room for many thousands of short streams, and it lets two anchors run as many as three did. So
//! the time of a pass is a resource too. Its capacity follows from the least speed at which streams
//! should decode, and accounts share it by max-min fairness.
//!
//! Only plain decoding is counted. Drafts shorten replies but cannot be relied on, and prefill has
//! its own limit in [`admission`](super::admission).

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::AccountId;

use super::Plan;
use super::loads::{Holding, Speeds, failures_to_survive};
use crate::state::Anchor;

/// A model may be too slow for the least speed even with few streams. Its anchors are still taken to
/// have time for this many tokens in a pass, so that an account that uses little is admitted beside one
/// that has taken all the promised streams. The figure must not grow with the cost of a pass, or anchors
/// that have been slowed would admit as much as before.
const LEAST_WORK: f64 = 50.0;
/// No stream is refused for speed until the cluster runs this many for each anchor that it has. Three
/// anchors are promised to admit 600, whatever costs a busy machine has made them measure. A model on
/// a CPU therefore takes what its KV cache can hold, which is usually fewer.
pub(super) const PROMISED_STREAMS: usize = 200;
/// An anchor that has come back is counted on only after this long. Until then, a rolling restart or
/// a recurring fault is likely to take an anchor away again, and the streams that were admitted
/// meanwhile would still be running.
const PROBATION: Duration = Duration::from_secs(30);

impl Plan<'_> {
    /// Whether `account` may add `stream`. It may if all streams would decode at the least speed,
    /// supposing that no other account had more than it has.
    ///
    /// For example, the anchors have time for 700 streams, and three accounts run 500, 200 and 100.
    /// The first is refused until it is down to 400, and the other two are admitted meanwhile.
    pub(super) fn has_time_for(&self, account: AccountId, stream: Holding) -> bool {
        // Anyone can use many addresses, so all patrons together have the share of one key.
        let mut groups = BTreeMap::from([(account.group(), stream)]);
        for (account, &sum) in &self.loads.accounts {
            groups.entry(account.group()).or_default().add(Holding::of(sum, false));
        }
        let streams: usize = groups.values().map(|holding| holding.streams as usize).sum();
        let own = self.work(groups[&account.group()], 0.0);
        let work: f64 = groups.values().map(|&holding| self.work(holding, 0.0).min(own)).sum();
        // An account that has more than all the others together must leave time for a failure, as
        // every stream leaves room for one in the KV cache. Asking that of smaller accounts would
        // refuse ordinary traffic that the anchors serve well.
        let listed = self.loads.anchors.len();
        let survivors = listed - failures_to_survive(self.state);
        // The loss of more anchors is brief or an outage, and the KV cache limits admission then.
        let anchors =
            if own > work - own { survivors } else { survivors.max(self.steady_anchors()) };
        streams <= listed * PROMISED_STREAMS || work <= self.most_work(anchors)
    }

    /// The most that streams may add to the passes of this many anchors, the fastest first, in the
    /// units of [`Plan::work`].
    fn most_work(&self, anchors: usize) -> f64 {
        let Speeds { pass_cost, token_s, .. } = self.loads.speeds;
        let mut slownesses: Vec<f64> = self.loads.anchors.values().map(|it| it.slowness).collect();
        slownesses.sort_by(f64::total_cmp);
        let work = |slowness: &f64| {
            // The time of a token is that of the median anchor.
            let token_s = token_s * slowness / slownesses[slownesses.len() / 2];
            (1.0 / self.policy.least_tokens_per_s / token_s - pass_cost).max(LEAST_WORK)
        };
        slownesses.iter().take(anchors).map(work).sum()
    }

    /// How many anchors are available, and have not just come back.
    fn steady_anchors(&self) -> usize {
        let is_steady = |anchor: &&Anchor| {
            anchor.member.is_available()
                && anchor.returned.is_none_or(|at| at + PROBATION <= self.state.now())
        };
        self.state.anchors().iter().filter(is_steady).count()
    }
}
