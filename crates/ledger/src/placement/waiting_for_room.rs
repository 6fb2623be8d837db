//! A short queue for requests that only just miss the room in the KV cache.
//!
//! Reservations swing by a few percent from second to second. A cluster that is nearly full would
//! refuse a request at the top of each swing, although a stream ends a moment later. So the leader
//! leaves such a request undecided, and keeps the next free room for it. The queue is short, so
//! under real overload nearly every refusal still comes at once and is never logged.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::{AccountId, StreamId};

use super::Plan;
use crate::StreamRequest;
use crate::state::State;

/// The waiting requests may reserve the KV cache's capacity divided by this. A busy cluster frees
/// that much in about a second.
const QUEUE_DIVISOR: u64 = 32;
/// A request is refused after this long. It must be well under the time for which an anchor waits
/// for the leader's decision.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// Requests wait only if some stream has ended within this time. With a slow model or very long
/// replies, room is unlikely to come soon.
const RECENT: Duration = Duration::from_secs(1);

/// When the leader first left each request undecided.
#[derive(Default)]
pub(super) struct Waits(BTreeMap<StreamId, Duration>);

impl Waits {
    pub(super) fn forget_decided(&mut self, state: &State) {
        self.0.retain(|&stream, _| state.streams().is_pending(stream));
    }

    /// Whether the request may wait for another round.
    pub(super) fn extend(&mut self, stream: StreamId, now: Duration) -> bool {
        now < *self.0.entry(stream).or_insert(now) + LONGEST_WAIT
    }
}

impl Plan<'_> {
    /// Whether a request that cannot be admitted now lacks only a little room. An account that holds
    /// half of the cache is the cause of the shortage, and does not wait.
    ///
    /// No request waits if so few streams run that the whole queue is smaller than an average one.
    /// Their ends are then far apart, so the wait would be long, and a prompt refusal is better.
    pub(super) fn is_worth_queueing(&mut self, request: &StreamRequest) -> bool {
        let capacity = self.loads.capacity;
        self.state.streams().running().len() as u64 >= QUEUE_DIVISOR
            && self.state.streams().last_end().is_some_and(|at| self.state.now() < at + RECENT)
            && self.loads.reserved_by_group(request.account) < capacity / 2
            && self.loads.queued.values().sum::<u64>() < capacity / QUEUE_DIVISOR
            && self.consider(request, capacity / QUEUE_DIVISOR).is_ok()
    }

    pub(super) fn keep_room_for(&mut self, request: &StreamRequest) {
        let reservation = u64::from(request.choices) * request.reservation(self.loads.block_tokens);
        *self.loads.queued.entry(request.account.group()).or_default() += reservation;
    }

    /// The room that `account` must leave for the requests that wait. A request does not count if its
    /// account holds more. It may be waiting only because it must leave room for smaller accounts, and
    /// would otherwise keep that very room from them.
    pub(super) fn room_kept_from(&self, account: AccountId) -> u64 {
        let held = |account| self.loads.reserved_by_group(account);
        let ahead = self.loads.queued.iter().filter(|&(&other, _)| held(other) <= held(account));
        ahead.map(|(_, tokens)| tokens).sum()
    }
}
