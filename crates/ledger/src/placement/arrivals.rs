//! The prefill that each anchor has lately been given, in total and for each account.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::{AccountId, AnchorId, LoadReport};

/// How long an arrival is counted for.
pub(super) const ARRIVAL_WINDOW: Duration = Duration::from_secs(5);

/// A new stream's prefill.
pub(super) struct Arrival {
    pub at: Duration,
    pub anchor: AnchorId,
    pub account: AccountId,
    pub tokens: u64,
    /// The part that its account is charged for, which leaves out the operator's system prompt.
    pub own_tokens: u64,
}

/// The arrivals within the window, with their sums kept up to date.
#[derive(Default)]
pub(super) struct Arrivals {
    now: Duration,
    recent: VecDeque<Arrival>,
    /// Each anchor's prompt tokens as of `now`, with older ones counting less.
    fresh: BTreeMap<AnchorId, f64>,
    by_account: BTreeMap<(AnchorId, AccountId), u64>,
    /// How many streams have arrived in all, and how many had when each anchor last got one.
    streams: u64,
    latest: BTreeMap<AnchorId, u64>,
}

impl Arrivals {
    /// How many new streams in a row have gone to other anchors.
    pub(super) fn streams_missed(&self, anchor: AnchorId) -> u64 {
        self.streams - self.latest.get(&anchor).unwrap_or(&0)
    }

    pub(super) fn fresh(&self) -> impl Iterator<Item = (AnchorId, f64)> {
        self.fresh.iter().map(|(&anchor, &tokens)| (anchor, tokens))
    }

    /// The prompt tokens that each account has brought to each anchor within the window.
    pub(super) fn by_account(&self) -> impl Iterator<Item = (AnchorId, AccountId, u64)> {
        self.by_account.iter().map(|(&(anchor, account), &tokens)| (anchor, account, tokens))
    }

    pub(super) fn add(&mut self, arrival: Arrival) {
        let Arrival { at, anchor, account, tokens, own_tokens } = arrival;
        self.streams += 1;
        self.latest.insert(anchor, self.streams);
        if tokens > 0 && at + ARRIVAL_WINDOW >= self.now {
            *self.fresh.entry(anchor).or_default() += tokens as f64 * decay(at, self.now);
            *self.by_account.entry((anchor, account)).or_default() += own_tokens;
            self.recent.push_back(arrival);
        }
    }

    /// Moves the window on to `now`.
    pub(super) fn advance(&mut self, now: Duration) {
        let factor = decay(std::mem::replace(&mut self.now, now), now);
        self.fresh.values_mut().for_each(|tokens| *tokens *= factor);
        while let Some(Arrival { at, anchor, account, tokens, own_tokens }) =
            self.recent.pop_front_if(|arrival| arrival.at + ARRIVAL_WINDOW < now)
        {
            let fresh = self.fresh.entry(anchor).or_default();
            *fresh = (*fresh - tokens as f64 * decay(at, now)).max(0.0);
            let left = self.by_account.remove(&(anchor, account)).unwrap_or(0) - own_tokens;
            self.by_account.extend((left > 0).then_some(((anchor, account), left)));
        }
        if self.recent.is_empty() {
            // Leave no rounding error behind to decide between anchors that are equally idle.
            self.fresh.clear();
        }
    }
}

/// How much tokens that arrived at `then` count for at `now`.
fn decay(then: Duration, now: Duration) -> f64 {
    (-now.saturating_sub(then).div_duration_f64(LoadReport::MEMORY)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_fade_and_then_leave_the_window() {
        let (mut arrivals, anchor, account) =
            (Arrivals::default(), AnchorId(1), AccountId::default());
        let [first, second, later] = [0, 3, 6].map(Duration::from_secs);
        arrivals.add(Arrival { at: first, anchor, account, tokens: 100, own_tokens: 100 });
        arrivals.advance(second);
        arrivals.add(Arrival { at: second, anchor, account, tokens: 30, own_tokens: 30 });
        assert_eq!(Vec::from_iter(arrivals.by_account()), [(anchor, account, 130)]);
        arrivals.advance(later);
        assert_eq!(Vec::from_iter(arrivals.by_account()), [(anchor, account, 30)]);
        assert!((arrivals.fresh[&anchor] - 30.0 * decay(second, later)).abs() < 1e-9);
    }
}
