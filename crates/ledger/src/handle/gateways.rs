//! Which gateways hold each stream, and which have exited.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use protocol::serving::{Exit, Refusal};
use protocol::{AccountId, Epoch, GatewayId, StreamId};
use tokio::time::timeout;

use super::Ledger;
use crate::LinkEnd;

/// How long it may take for a gateway's exit to be seen, reported and committed.
const EXIT_REPORTED_WITHIN: Duration = Duration::from_secs(1);
/// How many requests may wait for that at once. Each takes one of the 2,048 places that all of a
/// gateway's callers share, and keeps it although its client hangs up.
const MOST_EXIT_WAITS: usize = 1024;

/// The requests that wait for the report of an exit. Each has a clone of its account's entry.
#[derive(Default)]
pub(crate) struct ExitWaits(Mutex<BTreeMap<AccountId, Arc<()>>>);

impl ExitWaits {
    /// A place to wait, until the result is dropped. An account gets one only while it has fewer than
    /// are free, so it cannot take them all.
    fn enter(&self, account: AccountId) -> Option<Arc<()>> {
        let waiting = |entry: &Arc<()>| Arc::strong_count(entry) - 1;
        let mut accounts = self.0.lock().expect("nothing panics while it holds the waits");
        accounts.retain(|_, entry| waiting(entry) > 0);
        let free = MOST_EXIT_WAITS - accounts.values().map(waiting).sum::<usize>();
        let entry = accounts.entry(account.group()).or_default();
        (waiting(entry) < free).then(|| entry.clone())
    }
}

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
        account: AccountId,
    ) -> Result<bool, Refusal> {
        let is_open = || {
            let state = self.local.state();
            state.awaits_its_client(stream)
                || state.awaits_revival(stream)
                || state.running().contains_key(&stream)
        };
        let is_in_doubt = || {
            let may_open = self.local.state().has_a_watched_holder(stream);
            may_open && !is_open()
        };
        let mut changes = self.local.changes();
        let settled = async {
            while is_in_doubt() {
                changes.changed().await.expect("the sender is in `local`");
            }
        };
        if is_in_doubt() {
            let _place = self.local.exit_waits.enter(account).ok_or(Refusal::Unavailable)?;
            timeout(EXIT_REPORTED_WITHIN, settled).await.ok();
        }
        Ok(is_open())
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use protocol::CallerId;

    use super::*;

    /// Bug 342.
    #[test]
    fn each_account_can_take_half_of_the_free_places_and_gives_them_back() {
        let waits = ExitWaits::default();
        let fill = |key| from_fn(|| waits.enter(CallerId(key).into())).collect::<Vec<_>>();
        let mut places: Vec<_> = (1..=12).map(fill).collect();
        let taken: Vec<_> = places.iter().map(Vec::len).collect();
        assert_eq!(taken, [512, 256, 128, 64, 32, 16, 8, 4, 2, 1, 1, 0]);
        places.clear();
        assert_eq!(fill(12).len(), 512);
    }
}
