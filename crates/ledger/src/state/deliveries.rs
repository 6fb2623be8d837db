//! Which gateways may have yet to fetch the end of a finished reply.
//!
//! A reply goes on to its end while its gateway is paused or cut off, and is stored until that gateway
//! returns. A change to another vocabulary erases what is stored, so it must wait for that.
//!
//! A gateway has fetched its replies once it has been heard steadily since the last of them finished. If
//! it has [exited](super::exits), its clients have the grace period to resume through another.
//!
//! That a gateway is heard does not show that a client has the end. The gateway may have a backlog, or the
//! client may have lost its connection. So the change also waits for one grace period after the last delivery.

use std::time::Duration;

use protocol::serving::End;
use protocol::{GatewayId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use super::exits::SILENCE;
use super::holders::ANSWER_TIME;

/// Any caller can have a finished reply fetched, and new requests are refused meanwhile. So fetches keep a
/// gateway awaited only for this long after its last reply has finished.
const LONGEST_BACKLOG: Duration = Duration::from_secs(60);
/// For the same reason, they hold a change up for only this many grace periods after the last delivery.
const MOST_GRACES: u32 = 3;

/// When the latest reply that a gateway held was finished.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LastReply {
    /// By the ledger's clock. It moves on while finished replies are being fetched.
    finished: Duration,
    /// By the retention clock.
    written: Duration,
}

impl State {
    /// Notes that a stream has just finished, and that its holders have yet to fetch its end.
    pub(super) fn await_delivery(&mut self, stream: StreamId) {
        let reply = LastReply { finished: self.now, written: self.retention_now() };
        for &gateway in self.holders.get(&stream).into_iter().flatten() {
            self.undelivered.insert(gateway, reply);
        }
        self.last_delivery = Some(self.now);
    }

    /// Notes that a gateway follows this stream. If that has finished, the gateway has yet to be sent its end.
    pub(super) fn note_fetch(&mut self, stream: StreamId) {
        if self.ended.get(stream).is_some_and(|it| matches!(it.end, End::Finished(..))) {
            self.last_fetch = self.now;
            // The ledger is not told which gateway that is.
            let recent = self.retention_now().saturating_sub(LONGEST_BACKLOG);
            let awaited = self.undelivered.values_mut().filter(|it| it.written >= recent);
            awaited.for_each(|it| it.finished = self.now);
        }
    }

    /// Stops awaiting the gateways that have fetched their replies, or whose replies have expired.
    pub(super) fn forget_deliveries(&mut self) {
        let (oldest_stored, _) = self.ended.summary();
        for (gateway, reply) in self.undelivered.clone() {
            let is_fetched =
                self.final_exit(gateway).is_none() && self.has_had_its_say(gateway, reply.finished);
            if is_fetched || oldest_stored.is_none_or(|oldest| oldest > reply.written) {
                self.undelivered.remove(&gateway);
            }
            if is_fetched {
                self.last_delivery = Some(self.now);
            }
        }
        if oldest_stored.is_none() {
            self.last_delivery = None;
        }
    }

    /// Whether the client of a finished reply may still be within its grace, which an outage restarts.
    pub(crate) fn may_yet_be_resumed(&self, grace: Duration) -> bool {
        self.last_delivery.is_some_and(|delivered| {
            let age = self.now - delivered.max(self.last_outage);
            let is_fetching = self.now - self.last_fetch <= grace;
            age <= grace.saturating_mul(if is_fetching { MOST_GRACES } else { 1 })
        })
    }

    /// The gateways that have exited and may have left a reply undelivered, and when each exited.
    pub(crate) fn exits_before_delivery(&self) -> impl Iterator<Item = (GatewayId, Duration)> {
        self.undelivered.keys().filter_map(|&gateway| Some((gateway, self.final_exit(gateway)?)))
    }

    /// How many replies, at least, the ordered change would erase before their clients had them.
    pub(super) fn undelivered_before_change(&self) -> usize {
        let erases = self.target.change.is_some_and(|change| !change.same_vocabulary);
        if erases { self.undelivered.len() } else { 0 }
    }

    /// Whether the ordered change waits for a gateway that has long been silent, and has not exited.
    pub(super) fn awaits_a_late_delivery(&self) -> bool {
        let is_silent = |&gateway: &GatewayId| {
            self.final_exit(gateway).is_none() && self.now - self.last_heard(gateway) >= ANSWER_TIME
        };
        self.undelivered_before_change() > 0 && self.undelivered.keys().any(is_silent)
    }

    /// How many replies, at least, were undelivered when the anchors were stopped. An operator may stop
    /// everything as soon as the last reply has come, so only gateways that were already missing count.
    pub(super) fn undelivered_at_stop(&self) -> usize {
        let stopped = self.anchors.iter().map(|anchor| anchor.heard).max().unwrap_or_default();
        let was_missing = |&(&gateway, reply): &(_, &LastReply)| match self.final_exit(gateway) {
            Some(exit) => exit <= reply.finished,
            None if self.has_closed_since(gateway, reply.finished) => false,
            None => self.last_heard(gateway) + SILENCE < stopped,
        };
        self.undelivered.iter().filter(was_missing).count()
    }
}
