//! Which gateways hold each stream, and which have exited.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::serving::{Exit, Refusal};
use protocol::{Epoch, GatewayId, StreamId};
use tokio::time::timeout;

use super::Ledger;
use crate::LinkEnd;
use crate::placement::failure_detector::LONGEST_LEASE;

/// How long it may take for a gateway's exit to be seen, reported and committed.
const EXIT_REPORTED_WITHIN: Duration = Duration::from_secs(1);
/// How many requests may wait for that at once. Each takes one of the 2,048 places that all of a
/// gateway's callers share, and keeps it although its client hangs up.
pub(crate) const MOST_EXIT_WAITS: usize = 1024;

impl Ledger {
    /// Notes that `gateway` has clients for these streams, so that none of them is given up before
    /// it has been asked.
    pub fn note_holder(&self, gateway: GatewayId, streams: impl IntoIterator<Item = StreamId>) {
        let state = self.local.state();
        for stream in streams.into_iter().filter(|&stream| state.lacks_holder(stream, gateway)) {
            self.local.outbox.hold(stream, gateway);
        }
    }

    /// Up to `most` abandoned streams for which `gateway` may have clients, with their last epochs.
    pub fn abandoned_by(&self, gateway: GatewayId, most: usize) -> Vec<(StreamId, Epoch)> {
        self.local.state().abandoned_by(gateway).take(most).collect()
    }

    /// Notes that `gateway` has no client for a stream that was abandoned in `epoch`.
    pub fn release(&self, gateway: GatewayId, stream: StreamId, epoch: Epoch) {
        self.local.outbox.release(stream, epoch, gateway);
    }

    /// The gateways whose locks are to be looked at.
    pub fn watched_gateways(&self) -> Vec<GatewayId> {
        self.local.state().watched_gateways().collect()
    }

    /// Notes that `gateway` has a link to this anchor. Call it several times a second.
    pub fn report_link(&self, gateway: GatewayId) {
        self.local.outbox.report_link(gateway);
    }

    /// Notes a count that `gateway` has said on one of its connections.
    pub fn report_ticks(&self, gateway: GatewayId, connection: usize, ticks: u64) {
        self.local.outbox.report_ticks(gateway, connection, ticks);
    }

    /// The highest count that any anchor has reported for each connection of `gateway`.
    pub fn ticks_of(&self, gateway: GatewayId) -> BTreeMap<usize, u64> {
        self.local.state().ticks_of(gateway)
    }

    /// Notes how a link of `gateway` to this anchor has ended.
    pub fn report_link_end(&self, gateway: GatewayId, end: LinkEnd) {
        self.local.outbox.report_link_end(gateway, end);
    }

    /// Replaces the list of the gateways whose exits this anchor would see.
    pub fn report_in_sight(&self, gateways: Vec<GatewayId>) {
        self.local.outbox.report_in_sight(gateways);
    }

    /// Notes that a node on its machine has found a gateway's lock free.
    pub fn report_exit(&self, exit: Exit) {
        self.local.outbox.report_exit(exit);
    }

    /// Notes that `gateway` has been copied, so that a free lock does not show its exit.
    pub fn report_copy(&self, gateway: GatewayId) {
        self.local.outbox.report_copy(gateway);
    }

    /// Whether a client may have this abandoned stream revived. Waits for a moment to find out, since
    /// a client can notice that its gateway has died before any node does. If too many wait already, the
    /// request is refused, and its gateway asks again.
    pub(super) async fn is_reopened_by_an_exit(
        &self,
        stream: StreamId,
        asker: GatewayId,
    ) -> Result<bool, Refusal> {
        let is_open = || {
            let state = self.local.state();
            state.awaits_its_client(stream, asker)
                || state.awaits_revival(stream)
                || state.running().contains_key(&stream)
        };
        let is_watched = || self.local.state().has_a_watched_holder(stream);
        let mut changes = self.local.changes();
        let mut wait_while = async |may_open: &(dyn Fn() -> bool + Sync)| {
            while may_open() && !is_open() {
                changes.changed().await.expect("the sender is in `local`");
            }
        };
        if is_watched() && !is_open() {
            let _place = self.local.exit_waits.try_acquire().or(Err(Refusal::Unavailable))?;
            timeout(EXIT_REPORTED_WITHIN, wait_while(&is_watched)).await.ok();
            // An anchor that should have made the report is soon heard, or else evicted.
            let now = self.local.state().now();
            let is_in_doubt = || self.local.state().has_a_holder_last_seen_before(stream, now);
            timeout(LONGEST_LEASE, wait_while(&is_in_doubt)).await.ok();
        }
        Ok(is_open())
    }
}
