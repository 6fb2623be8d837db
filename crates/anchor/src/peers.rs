//! The anchor's server for peers: WebSockets in, [`PeerEvent`]s out.
//!
//! No peer is trusted, so everything that one can make an anchor spend has a bound here, and the
//! pass loop sees only well-formed drafts from peers that showed a join token.

mod connection;
mod cost_meter;
mod download;
mod handshake;
mod introduction;
mod joining;
mod ledger_view;
mod other_cells;
mod processor_share;
mod terminal_limits;
mod throttle;

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use link::{Acceptor, Io, Listener, PendingConnection, PendingConnections};
use metrics::{Labelled, add};
use model::Fingerprint;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use protocol::drafting::{Draft, Ready, Session, Ticket, ToPeer};
use protocol::terminals::Absence;
use protocol::{JoinTokenId, Privacy};
use rustix::process::Resource;
use secrets::{Grant, Keyring, Kind};
use speculation::PeerId;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::{WebSocketStream, tungstenite};

pub(crate) use self::cost_meter::CostMeter;
use self::handshake::Accepted;
pub use self::ledger_view::LedgerView;
pub use self::other_cells::OtherCells;
pub(crate) use self::other_cells::{Allowance, Giving, Standing};
use self::processor_share::Admission;
pub use self::terminal_limits::TerminalLimits;
use self::throttle::{SharedLimit, Throttled};
use crate::draft_models::DraftModels;
use crate::fair_places::FairPlaces;
use crate::terminals::Terminals;

/// The most connections that may be waiting to finish their handshake. At the rate that
/// [`ACCEPT_PRICE`] allows, a flood needs at least three quarters of a second to push out an honest
/// peer's.
const MAX_HANDSHAKES: usize = 2048;
/// The time allowed for a handshake: three round trips on a very poor network, with time to spare.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The shortest average time between two accepted connections, which bounds the work that peers can
/// cause by reconnecting. It must be short enough that a full backlog clears before the peers in it
/// time out.
const ACCEPT_PRICE: Duration = Duration::from_micros(500);
/// Accepting fails when file descriptors run out, and trying again at once would only spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// How many messages a peer may fall behind.
const OUTBOX_MESSAGES: usize = 128;

/// Why a join token is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
enum TokenError {
    #[error("the join token is wrong, or has been revoked; ask the operator for one")]
    Wrong,
    #[error("this anchor cannot check a join token until it has caught up with a quorum")]
    Stale,
    #[error(
        "this cell does not know the join token, and cannot reach the directory to ask if it is new"
    )]
    CutOff,
}

/// Who may join.
#[derive(Clone)]
pub struct JoinRules {
    /// Proves to a peer that this is its anchor.
    pub tls: Acceptor,
    /// The join tokens.
    pub keyring: Keyring,
    /// Whether those are up to date, and what else the ledger says of peers.
    pub ledger: Arc<LedgerView>,
    /// How many peers use each join token that is limited to a number of terminals.
    pub terminal_limits: Arc<TerminalLimits>,
    /// Where each peer's coming and going is noted, for the operator.
    pub terminals: Arc<Terminals>,
    /// Where else peers can be sent, if the cluster is a cell.
    pub other_cells: Arc<OtherCells>,
    /// The fingerprint of the anchor's tokenizer.
    pub vocabulary: Fingerprint,
    /// The most peers joined at once.
    pub max_peers: usize,
    /// What peers may fetch.
    pub draft_models: Option<Arc<DraftModels>>,
}

impl JoinRules {
    /// The one place where a join token is judged. It is called wrong only once a quorum has confirmed
    /// that it was not added a moment ago.
    async fn check_token(&self, secret: &str) -> Result<Arc<Grant>, TokenError> {
        let find = || self.keyring.find(Kind::JoinToken, secret);
        let is_known = match find() {
            Some(_) => self.ledger.becomes_current().await,
            None if !self.keyring.knows(secret) && self.other_cells.is_cut_off().await => {
                return Err(TokenError::CutOff);
            }
            None => self.ledger.catches_up().await,
        };
        if is_known { find().ok_or(TokenError::Wrong) } else { Err(TokenError::Stale) }
    }

    /// Resolves once a join token has been revoked, or may have been.
    async fn until_invalid(&self, grant: &Grant) -> CloseReason {
        tokio::select! {
            biased;
            () = self.keyring.until_revoked(grant) => CloseReason::Revoked,
            () = self.ledger.until_stale() => CloseReason::NoQuorum,
        }
    }
}

/// What peers do, as the pass loop sees it.
#[derive(Debug)]
pub enum PeerEvent {
    /// A peer was let in, and waits for [`ToPeer::Welcome`].
    Joined {
        /// New for each connection.
        peer: PeerId,
        /// What it calls itself: short and printable, but no more to be trusted than the rest.
        name: String,
        /// The join token that it showed.
        token: JoinTokenId,
        /// The strictest privacy level whose streams its join token lets it see.
        clearance: Privacy,
        /// What its connections have in common, if it says.
        session: Option<Session>,
        /// A ticket that it says another anchor gave it. It has not been checked yet.
        ticket: Option<Ticket>,
        /// What it can draft with.
        ready: Ready,
        /// Dropping this hangs up, once what it holds has been sent.
        outbox: mpsc::Sender<ToPeer>,
    },
    /// A draft that is within the protocol's size limits. Its job, version and tokens have not been
    /// checked yet.
    Drafted {
        /// Who sent it.
        peer: PeerId,
        /// What it sent.
        draft: Draft,
    },
    /// A peer has loaded or unloaded a drafter.
    Ready {
        /// Which peer.
        peer: PeerId,
        /// What it can draft with now.
        ready: Ready,
    },
    /// Peers take more of the processors than they may, so some must be dropped.
    TooCostly {
        /// The share of them that is too many.
        share: f64,
    },
    /// The last event of every peer that joined, whichever side hung up.
    Left {
        /// Who left.
        peer: PeerId,
    },
}

type Socket = WebSocketStream<Box<dyn Io>>;

/// Why a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CloseReason {
    Refused,
    /// It was sent on to other anchors of the service.
    Referred,
    /// Its join token was revoked.
    Revoked,
    /// Its join token has as many terminals as it may.
    OverLimit,
    /// The anchor cannot know whether its join token has been revoked.
    NoQuorum,
    /// The anchor is full, and its place has gone to a join token that had fewer.
    Displaced,
    SlowHandshake,
    Malformed,
    /// It answered no ping, or read nothing.
    Unresponsive,
    /// The peer hung up.
    Closed,
    /// The pass loop hung up.
    Dismissed,
}

impl CloseReason {
    fn label(self) -> &'static str {
        match self {
            Self::Refused => "refused",
            Self::Referred => "referred",
            Self::Revoked => "revoked",
            Self::OverLimit => "over_limit",
            Self::NoQuorum => "no_quorum",
            Self::Displaced => "displaced",
            Self::SlowHandshake => "slow_handshake",
            Self::Malformed => "malformed",
            Self::Unresponsive => "unresponsive",
            Self::Closed => "closed",
            Self::Dismissed => "dismissed",
        }
    }

    /// What the operator is told of a peer whose connection has ended for this reason.
    fn absence(self) -> Absence {
        match self {
            Self::OverLimit => Absence::OverLimit,
            Self::Malformed => Absence::Malformed,
            Self::Unresponsive => Absence::LostConnection,
            Self::Closed => Absence::HungUp,
            Self::Displaced => Absence::AnchorFull,
            Self::Dismissed | Self::Referred | Self::NoQuorum => Absence::Connecting,
            // A gateway knows for itself which tokens are revoked.
            Self::Revoked | Self::Refused | Self::SlowHandshake => Absence::Unknown,
        }
    }
}

impl From<tungstenite::Error> for CloseReason {
    fn from(error: tungstenite::Error) -> Self {
        use tungstenite::Error::{AlreadyClosed, ConnectionClosed, Io, Protocol};
        use tungstenite::error::ProtocolError::ResetWithoutClosingHandshake;
        match error {
            Io(error) if error.kind() == std::io::ErrorKind::InvalidData => Self::Malformed,
            AlreadyClosed | ConnectionClosed | Io(_) | Protocol(ResetWithoutClosingHandshake) => {
                Self::Closed
            }
            _ => Self::Malformed,
        }
    }
}

/// What all connections share.
struct PeerServer {
    rules: JoinRules,
    slots: FairPlaces,
    /// Limits the connections that download draft models. They are counted separately from
    /// joined peers, so neither kind can crowd out the other.
    downloads: FairPlaces,
    shared_limit: SharedLimit,
    admission: watch::Sender<Admission>,
    meter: CostMeter,
    events: mpsc::Sender<PeerEvent>,
    ping_counts: connection::PingCounts,
    drafts: Counter,
    closed: Labelled<Counter>,
}

/// Lets peers in and carries their messages. Dropping the future hangs up on them all.
///
/// While `events` is full, peers are not read, and they take turns when it has room again.
pub fn serve(
    listener: Box<dyn Listener>,
    rules: JoinRules,
    events: mpsc::Sender<PeerEvent>,
    registry: &mut Registry,
) -> impl Future<Output = ()> + use<> {
    start(listener, rules, events, CostMeter::default(), registry).1
}

/// The same, but all peers together are held to a share of the processors. That is measured by the time of the
/// thread that polls the future, so the future needs a thread and a runtime to itself.
pub(crate) fn serve_within_share(
    listener: Box<dyn Listener>,
    rules: JoinRules,
    events: mpsc::Sender<PeerEvent>,
    meter: CostMeter,
    registry: &mut Registry,
) -> impl Future<Output = ()> + use<> {
    let (admission, serving) = start(listener, rules, events.clone(), meter.clone(), registry);
    let serving = meter.clone().measure(serving);
    futures::future::join(processor_share::enforce(admission, events, meter), serving).map(drop)
}

fn start(
    mut listener: Box<dyn Listener>,
    rules: JoinRules,
    events: mpsc::Sender<PeerEvent>,
    meter: CostMeter,
    registry: &mut Registry,
) -> (watch::Sender<Admission>, impl Future<Output = ()> + use<>) {
    let open_files = rustix::process::getrlimit(Resource::Nofile).current;
    // The ledger stops if it cannot open a file, so peers never get the last eighth of them.
    let max_sockets = open_files.map_or(usize::MAX, |limit| limit as usize / 8 * 7);
    let max_handshakes = MAX_HANDSHAKES.min(max_sockets / 4);
    if rules.max_peers > max_sockets - max_handshakes {
        tracing::warn!("the limit on open files is too low for --max-peers; raise it");
    }
    let server =
        Arc::new(PeerServer::new(rules, max_sockets - max_handshakes, events, meter, registry));
    (server.admission.clone(), async move {
        let pending = PendingConnections::default();
        let mut allowance = server.shared_limit.allowance();
        let mut connections = JoinSet::new();
        // All handshakes run in this one task. So they take at most one core, and however many are
        // ready, the ledger's heartbeats wait behind one task and not behind thousands.
        let mut handshakes = FuturesUnordered::new();
        for peer in (0..).map(PeerId) {
            let accepting = async {
                allowance.pay(ACCEPT_PRICE).await;
                if let Admission::Paced(pause) = server.until_admitting().await {
                    sleep(pause).await;
                }
                listener.accept_from().await
            };
            let mut accepting = pin!(accepting);
            let accepted = loop {
                tokio::select! {
                    biased;
                    Some((peer, from, outcome)) = handshakes.next() => {
                        while connections.try_join_next().is_some() {}
                        if connections.len() < max_sockets - max_handshakes {
                            let attending = server.clone().attend(peer, from, outcome);
                            connections.spawn(server.meter.clone().measure(attending));
                        }
                    }
                    accepted = &mut accepting => break accepted,
                }
            };
            match accepted {
                Ok((io, from)) => {
                    let handshake = server.handshake(io, pending.enter(from));
                    handshakes.push(handshake.map(move |outcome| (peer, from, outcome)));
                    pending.trim(max_handshakes);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer");
                    sleep(ACCEPT_RETRY).await;
                }
            }
        }
    })
}

impl PeerServer {
    fn new(
        rules: JoinRules,
        max_connections: usize,
        events: mpsc::Sender<PeerEvent>,
        meter: CostMeter,
        registry: &mut Registry,
    ) -> Self {
        let slots = FairPlaces::new(rules.max_peers);
        let drafts = add(registry, "draftmesh_peer_drafts_read", "Drafts read from peers");
        let help = "Connections from peers that ended, by reason";
        let closed = add(registry, "draftmesh_peer_connections_closed", help);
        let downloads = FairPlaces::new(rules.max_peers.min(max_connections / 2));
        Self {
            rules,
            slots,
            downloads,
            shared_limit: SharedLimit::new(),
            admission: watch::Sender::default(),
            meter,
            events,
            ping_counts: Default::default(),
            drafts,
            closed,
        }
    }

    /// Waits until peers are within their share of the processors.
    async fn until_admitting(&self) -> Admission {
        let mut admission = self.admission.subscribe();
        *admission.wait_for(|&it| it != Admission::Closed).await.expect("this has a sender")
    }

    async fn handshake(
        &self,
        io: Box<dyn Io>,
        place: PendingConnection,
    ) -> Result<Accepted, CloseReason> {
        // Throttle beneath TLS, so that padding and empty TLS records count against the limit too.
        let io = Throttled::new(io, self.shared_limit.allowance());
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake::admit(io, &self.rules));
        let admitted = place.during(handshake).await.and_then(Result::ok);
        admitted.unwrap_or(Err(CloseReason::SlowHandshake))
    }

    /// Serves a connection from the end of its handshake until it closes.
    async fn attend(
        self: Arc<Self>,
        peer: PeerId,
        from: IpAddr,
        outcome: Result<Accepted, CloseReason>,
    ) {
        self.report_sockets();
        match outcome {
            Ok(Accepted::Peer(admitted)) => self.host(peer, admitted).await,
            Ok(Accepted::Download(download, first)) => {
                if let Err(reason) = download.serve(&first, from, &self).await {
                    self.count(peer, reason);
                }
            }
            Ok(Accepted::CheckIn) => {}
            Err(reason) => self.count(peer, reason),
        }
        self.report_sockets();
    }

    fn report_sockets(&self) {
        self.rules.other_cells.note_sockets(self.slots.is_full(), download::count(self));
    }

    fn count(&self, peer: PeerId, reason: CloseReason) {
        tracing::debug!(peer = peer.0, reason = reason.label(), "a peer's connection ended");
        self.closed.get_or_create(&[("reason", reason.label())]).inc();
    }
}
