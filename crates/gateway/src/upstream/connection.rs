//! The connection to one anchor, dialled again whenever it breaks.

use std::sync::Arc;
use std::time::Duration;

use link::{Error, Link, Links, Purpose, RoundTrips};
use model::Unservable;
use protocol::cells::Layout;
use protocol::cluster::Awaited;
use protocol::history::History;
use protocol::keys::{Grant, Grants};
use protocol::report::{PeersGain, Supplement};
use protocol::serving::{FromGateway, Refusal, Status, ToGateway};
use protocol::{Address, AnchorId, Site};
use tokio::sync::{mpsc, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::key_lists::KeyList;
use super::{KnownPage, Upstream};

/// How long a gateway waits before it dials an anchor again.
pub const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// Each new link brings all the keys. So if links keep ending sooner than this, the wait doubles.
const SHORT_LINK: Duration = Duration::from_secs(2);
/// That begins only after so many, since a single fault can end a few.
const SHORT_LINKS_WITHOUT_BACK_OFF: u32 = 3;
const LONGEST_BACK_OFF: Duration = Duration::from_millis(1600);
/// A silent anchor that is linked again this soon had only stalled, and was given up too early.
const LONGEST_STALL: Duration = Duration::from_millis(500);
/// An anchor that keeps its link alive but takes no message for this long is stuck.
const SEND_TIME_LIMIT: Duration = Duration::from_secs(2);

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
    /// The version of its anchor's ledger, or 0 if that is unknown.
    pub(super) ledger_version: u32,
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

/// Keeps one connection up, for ever.
pub(super) async fn maintain(
    upstream: Arc<Upstream>,
    connection: ConnectionId,
    links: Links,
    address: Address,
) {
    let (mut last_error, mut given_up) = (String::new(), None::<Instant>);
    let mut short_links = 0_u32;
    loop {
        let mut pause = REDIAL_AFTER;
        let failure = match links.dial(&address, Purpose::Gateway).await {
            Ok(link) => {
                tracing::info!(address, "linked to an anchor");
                last_error.clear();
                if given_up.is_some_and(|at| at.elapsed() < LONGEST_STALL) {
                    upstream.shared.delays.observe(LONGEST_STALL);
                }
                let (outbox, queued) = mpsc::channel(upstream.shared.outbox_capacity);
                upstream.router().connected(connection, outbox, link.round_trips());
                let began = Instant::now();
                let failure = pump(&upstream, connection, link, queued).await;
                short_links =
                    if began.elapsed() < SHORT_LINK { short_links.saturating_add(1) } else { 0 };
                let factor =
                    2_u32.saturating_pow(short_links.saturating_sub(SHORT_LINKS_WITHOUT_BACK_OFF));
                pause = LONGEST_BACK_OFF.min(REDIAL_AFTER * factor);
                upstream.router().disconnected(connection, links.is_rotating());
                given_up = matches!(failure, Error::Silent).then(Instant::now);
                failure
            }
            Err(failure) => failure,
        };
        let error = failure.to_string();
        if error != last_error {
            tracing::warn!(address, "no link to an anchor: {error}");
            last_error = error;
        }
        sleep(pause).await;
    }
}

/// Carries messages both ways until the link fails.
async fn pump(
    upstream: &Upstream,
    connection: ConnectionId,
    link: Link,
    mut queued: mpsc::Receiver<FromGateway>,
) -> Error {
    let link_version = link.version();
    let has_details = link_version >= FromGateway::DETAILS_VERSION;
    let (mut sender, mut receiver) = link.split::<FromGateway, ToGateway>();
    let (acknowledge, mut acknowledgement) = watch::channel((0, Duration::ZERO));
    let receiving = async {
        let mut list = KeyList::default();
        loop {
            match receiver.recv().await {
                Ok(tokens @ ToGateway::Deliveries(_)) => {
                    let began = Instant::now();
                    upstream.router().handle(connection, tokens);
                    // An anchor may send tokens faster than they are taken in here. Without a break,
                    // no link would get to send anything, and the anchors would close them as silent.
                    yield_now().await;
                    acknowledge.send_modify(|last| *last = (last.0 + 1, began.elapsed()));
                }
                Ok(ToGateway::SomeGrants(part)) => list.add_part(part),
                Ok(ToGateway::Grants(end)) => {
                    let keys = list.finish(end, &upstream.shared.last_new_list).await;
                    upstream.router().handle_keys(connection, keys);
                }
                Ok(ToGateway::ChangedGrants(changes)) => {
                    upstream.router().handle_keys(connection, list.change(changes));
                }
                Ok(message) => upstream.router().handle(connection, message),
                Err(failure) => return failure,
            }
        }
    };
    let sending = async {
        loop {
            // Each anchor of a service has a link from every gateway.
            if upstream.shared.layout.borrow().is_some() {
                sender.pad_seldom();
            }
            let message = tokio::select! {
                biased;
                // These skip the queue, or one caller's large requests would hold up everyone's tokens.
                Ok(()) = acknowledgement.changed() => {
                    let (messages, took) = *acknowledgement.borrow_and_update();
                    Some(FromGateway::Acknowledge { messages, took })
                }
                message = queued.recv() => message,
            };
            let Some(message) = message else { return Error::Closed };
            // An anchor of release 0.3 runs the stream as private, without waiting for this.
            if matches!(message, FromGateway::Level { .. }) && !has_details {
                continue;
            }
            let mut message = message.for_link_version(link_version);
            // Drop requests that no client waits for any more. Their memory is no longer charged to
            // anyone, so they must not pile up on a slow link.
            if let FromGateway::Open { request_id, .. }
            | FromGateway::OpenKeyed { request_id, .. }
            | FromGateway::Tokenize { request_id, .. } = message
                && !upstream.router().is_awaited(request_id)
            {
                continue;
            }

            if let Some((request_id, chat)) = message.chat_mut().filter(|_| !has_details)
                && let Err(Unservable { field, message, .. }) = chat.check_without_details()
            {
                let outcome = Err(Refusal::Invalid { field: field.into(), message });
                upstream.router().handle(connection, ToGateway::Answer { request_id, outcome });
                continue;
            }
            if let Some(answer) = message.refusal_under(link_version) {
                upstream.router().handle(connection, answer);
                continue;
            }
            let grounding = message.grounding_mut().and_then(Option::take).filter(|_| has_details);
            let details = message.chat_mut().filter(|_| has_details).and_then(|it| it.1.details());
            let send = async {
                if let FromGateway::Publish(report) = &message
                    && let Some(process) = report.process
                {
                    sender.send(&FromGateway::Process(process)).await?;
                }
                if let Some(grounding) = grounding {
                    sender.send(&FromGateway::Grounding(grounding)).await?;
                }
                if let Some(details) = details {
                    sender.send(&FromGateway::Details(details)).await?;
                }
                sender.send(&message).await
            };
            let sent = upstream.shared.delays.timeout(SEND_TIME_LIMIT, send).await;
            if let Err(failure) = sent.unwrap_or(Err(Error::Silent)) {
                return failure;
            }
        }
    };
    tokio::select! {
        biased;
        failure = sending => failure,
        failure = receiving => failure,
    }
}
