//! A short queue for requests that only just miss the room in the KV cache.
//!
//! Reservations swing by a few percent from second to second. A cluster that is nearly full would
//! refuse a request at the top of each swing, although a stream ends a moment later. So the leader
//! leaves such a request undecided, and keeps the next free room for it. The queue is short, so
//! under real overload nearly every refusal still comes at once and is never logged.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::StreamId;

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
        self.0.retain(|&stream, _| state.is_pending(stream));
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
    pub(super) fn is_worth_queueing(&self, request: &StreamRequest) -> bool {
        let capacity = self.loads.capacity;
        self.state.running().len() as u64 >= QUEUE_DIVISOR
            && self.state.last_end().is_some_and(|at| self.state.now() < at + RECENT)
            && self.loads.reserved_by_group(request.account) < capacity / 2
            && self.consider(request, capacity / QUEUE_DIVISOR).is_ok()
    }
}
