//! What the gateway knows of its connection to one anchor.

use std::sync::Arc;

use link::RoundTrips;
use protocol::cells::Layout;
use protocol::cluster::Awaited;
use protocol::history::History;
use protocol::keys::{Grant, Grants};
use protocol::report::{PeersGain, Supplement};
use protocol::serving::{FromGateway, Status, Summary};
use protocol::{AnchorId, Site, StreamId};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::page::KnownPage;

/// A connection's index in the router. Those in the gateway's settings come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConnectionId(pub(super) usize);

/// One connection to an anchor, and the status last heard on it.
#[derive(Default)]
pub(super) struct AnchorConnection {
    pub(super) outbox: Option<mpsc::Sender<FromGateway>>,
    pub(super) status: Option<Status>,
    /// When its link was made.
    pub(super) linked: Option<Instant>,
    pub(super) round_trips: Option<Arc<RoundTrips>>,
    /// The last status instead, if that was of a ledger which the gateway does not follow.
    pub(super) disowned: Option<Status>,
    /// The keys, as its anchor has them.
    pub(super) keys: Option<Grants>,
    /// For the report that comes next.
    pub(super) supplement: Supplement,
    pub(super) peers_gain: Option<PeersGain>,
    /// The chat page's settings, as its anchor has them.
    pub(super) page: Arc<KnownPage>,
    /// The service's layout, as its anchor has it.
    pub(super) layout: Option<Arc<Layout>>,
    /// Other anchors say that this one has been removed from the cluster. That holds even if it
    /// says that it is serving.
    pub(super) is_removed: bool,
    /// The ledger's history, as its anchor has it.
    pub(super) history: Option<History>,
    /// Its anchor says that it serves, but from a ledger that lacks, or may lack, writes which this gateway
    /// has seen. This is what to tell the operator.
    pub(super) loss: Option<Awaited>,
    /// The revocations that its anchor was last told that it lacks.
    pub(super) reported_revocations: Vec<Grant>,
    /// The hashes of the revocations from which that list was last worked out.
    pub(super) compared_revocations: [u128; 3],
    /// The summaries of the replies that its next deliveries end.
    pub(super) summaries: Vec<(StreamId, Summary)>,
    /// The version of its anchor's ledger, which the anchor states before it serves.
    pub(super) ledger_version: Option<u32>,
    /// The highest limit that its anchor gives a reply whose request sets none. Release 0.4 does not say.
    pub(super) default_limit: Option<u32>,
}

impl AnchorConnection {
    /// The anchor at the other end, if it serves.
    pub(super) fn serving(&self) -> Option<AnchorId> {
        self.status
            .as_ref()
            .filter(|status| status.serving && !self.is_removed && self.loss.is_none())
            .map(|status| status.anchor)
    }

    /// Why the anchor at the other end does not serve, if that is known.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        let said = || self.status.as_ref()?.awaited.clone();
        self.loss.clone().or_else(said)
    }

    pub(super) fn site(&self) -> Option<&Site> {
        self.status.as_ref().map(|status| &status.site)
    }

    pub(super) fn boot_id(&self) -> Option<u64> {
        self.status.as_ref().map(|status| status.boot_id)
    }

    /// Whether this anchor belongs to the gateway's cluster, so that its messages can be trusted.
    pub(super) fn is_ours(&self) -> bool {
        self.status.is_some() && !self.is_removed
    }

    /// Sets this anchor's status aside if it `is_foreign`, so that no request is sent to it.
    pub(super) fn disown_if(&mut self, what: &str, is_foreign: impl FnOnce(&Status) -> bool) {
        let Some(status) = self.status.take_if(|status| is_foreign(status)) else { return };
        if let Status { anchor, serving: true, .. } = status {
            tracing::warn!(%anchor, "ignoring {what}");
        }
        self.disowned = Some(status);
    }

    /// Whether its link has lasted since before `time`.
    pub(super) fn predates(&self, time: Instant) -> bool {
        self.linked.is_some_and(|linked| linked <= time)
    }

    /// Whether its queue is less than half full.
    pub(super) fn has_room(&self) -> bool {
        self.outbox.as_ref().is_some_and(|it| it.capacity() > it.max_capacity() / 2)
    }

    /// Queues a message without waiting. If the queue is full the link is closed, and its requests
    /// are sent again to another anchor.
    pub(super) fn send(&mut self, message: FromGateway) {
        self.outbox.take_if(|outbox| outbox.try_send(message).is_err());
    }
}

/// The connections whose anchors are serving, starting at index `first` and wrapping around.
pub(super) fn serving(
    connections: &[AnchorConnection],
    first: usize,
) -> impl Iterator<Item = ConnectionId> {
    let circle = (0..connections.len())
        .map(move |step| (first % connections.len() + step) % connections.len());
    circle.filter(|&index| connections[index].serving().is_some()).map(ConnectionId)
}

/// The site of the serving anchor that has the shortest round trip.
pub(super) fn nearest_site(connections: &[AnchorConnection]) -> Option<&Site> {
    let measured = serving(connections, 0).filter_map(|ConnectionId(index)| {
        Some((connections[index].round_trips.as_ref()?.shortest()?, connections[index].site()?))
    });
    measured.min().map(|(_, site)| site)
}

/// The serving connections to `site` take turns, and this is the one whose `turn` it is.
pub(super) fn on_site(
    connections: &[AnchorConnection],
    site: &Site,
    turn: usize,
) -> Option<ConnectionId> {
    let there = || serving(connections, 0).filter(|it| connections[it.0].site() == Some(site));
    there().nth(turn.checked_rem(there().count())?)
}
