//! Chooses which anchor each request and each followed stream goes through, and moves them to
//! another when a link fails. Nothing here waits.

mod keys;
mod membership;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::cluster::{Awaited, LedgerId, MembershipId};
use protocol::report::{GatewayReport, Report};
use protocol::serving::{Delivery, FromGateway, Opened, Refusal, SealKey, ToGateway};
use protocol::{Address, AnchorId, ClusterId, Epoch, StreamId};
use secrets::Keyring;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::KnownPage;
use super::answers::{News, Outcome};
use super::backup::Backup;
use super::cancellations::Cancellations;
use super::connection::{AnchorConnection, ConnectionId, serving};
use super::transcript::{Merge, StreamError, Transcript};
use crate::Settings;
use crate::metrics::Metrics;

/// The channel on which a request hears what became of each of its attempts.
type Asker = mpsc::UnboundedSender<(ConnectionId, News)>;

pub(super) struct AnchorRouter {
    connections: Vec<AnchorConnection>,
    /// The cluster that this gateway has been told to serve, or has found first.
    cluster: Option<ClusterId>,
    /// The ledger that this gateway serves, once it has found one. Anchors of any other are ignored.
    ledger: Option<LedgerId>,
    /// The latest membership that this gateway's server has recorded, or that an anchor has served
    /// under beside others.
    membership: Option<MembershipId>,
    /// Places in `connections` that are not in use.
    vacant: Vec<ConnectionId>,
    /// The addresses in the settings, which are always dialled.
    configured_addresses: BTreeSet<Address>,
    /// For each connection in the settings, the anchor that last served on it.
    configured: Vec<Option<AnchorId>>,
    /// The cluster's anchors, as one of them last listed them.
    listed: BTreeMap<AnchorId, Address>,
    /// Where each anchor was when it was last listed, even if it has been removed since.
    last_addresses: BTreeMap<AnchorId, Address>,
    /// The addresses in this server's folder, when no anchor last served.
    recorded: Vec<Address>,
    /// The connections to those of them that no anchor has listed, by index. The folder may be an old copy.
    unlisted: BTreeMap<usize, Address>,
    /// The addresses of listed or recorded anchors that none of the configured addresses leads to. The gateway
    /// dials these too.
    discovered: watch::Sender<BTreeSet<Address>>,
    /// The streams that clients are reading and that have not ended.
    follows: BTreeMap<StreamId, Follow>,
    cancellations: Cancellations,
    /// Requests that await an answer. Each gets exactly one: from its anchor, or a `Lost` if its
    /// connection goes down.
    unanswered: BTreeMap<u64, (ConnectionId, Asker)>,
    /// Where each awaited report is to go.
    surveys: BTreeMap<u64, (ConnectionId, mpsc::Sender<Report>)>,
    next_request_id: u64,
    model: watch::Sender<Option<String>>,
    keys: Keyring,
    /// The length of the model's context, as it was last heard.
    pub(super) context_tokens: u32,
    page: Arc<KnownPage>,
    metrics: Arc<Metrics>,
}

/// One stream, followed once for all the clients who read it here.
struct Follow {
    transcript: watch::Sender<Transcript>,
    readers: usize,
    /// What the anchors need to send it, if it is sealed.
    key: Option<SealKey>,
    owner: AnchorId,
    /// The latest epoch that any anchor has reported. It is kept because an anchor that lags may
    /// report an earlier owner.
    epoch: Epoch,
    /// The connection that was last asked for its tokens, if that is still up.
    via: Option<ConnectionId>,
    backup: Backup,
    /// The last delivery began beyond the end of the transcript, so some tokens must be asked for again.
    gap: bool,
}

impl AnchorRouter {
    pub(super) fn new(settings: &Settings, metrics: Arc<Metrics>) -> Self {
        let anchors = settings.anchors.len();
        Self {
            cluster: settings.cluster,
            ledger: None,
            membership: settings.last_membership.clone(),
            last_addresses: BTreeMap::new(),
            connections: (0..anchors).map(|_| AnchorConnection::default()).collect(),
            vacant: Vec::new(),
            configured_addresses: settings.anchors.iter().cloned().collect(),
            configured: vec![None; anchors],
            listed: BTreeMap::new(),
            recorded: Vec::new(),
            unlisted: BTreeMap::new(),
            discovered: watch::Sender::default(),
            follows: BTreeMap::new(),
            cancellations: Cancellations::default(),
            unanswered: BTreeMap::new(),
            surveys: BTreeMap::new(),
            next_request_id: 0,
            model: watch::Sender::new(None),
            keys: settings.keys.clone(),
            context_tokens: 0,
            page: Arc::default(),
            metrics,
        }
    }

    pub(super) fn model(&self) -> watch::Receiver<Option<String>> {
        self.model.subscribe()
    }

    pub(super) fn page(&self) -> Arc<KnownPage> {
        self.page.clone()
    }

    pub(super) fn anchors_serving(&self) -> usize {
        self.connections.iter().filter_map(AnchorConnection::serving).collect::<BTreeSet<_>>().len()
    }

    /// Whether that run of an anchor is linked, which shows that it has not crashed.
    pub(super) fn is_linked_to(&self, boot_id: Option<u64>) -> bool {
        boot_id.is_some() && self.connections.iter().any(|it| it.boot_id() == boot_id)
    }

    pub(super) fn is_full(&self) -> bool {
        let serving = self.connections.iter().filter(|it| it.serving().is_some());
        serving.filter_map(|it| it.status.as_ref()).all(|status| status.full)
    }

    /// The size of the serving anchors' KV caches together.
    pub(super) fn cache_tokens(&self) -> u64 {
        let size = |it: &AnchorConnection| Some((it.serving()?, it.status.as_ref()?.cache_tokens));
        BTreeMap::from_iter(self.connections.iter().filter_map(size)).into_values().sum()
    }

    pub(super) fn is_awaited(&self, request_id: u64) -> bool {
        self.unanswered.get(&request_id).is_some_and(|(_, asker)| !asker.is_closed())
    }

    pub(super) fn awaited(&self) -> Option<Awaited> {
        let ours = self.connections.iter().filter(|it| it.is_ours());
        ours.filter_map(|it| it.status.as_ref()?.awaited.clone()).max()
    }

    pub(super) fn discovered(&self) -> watch::Receiver<BTreeSet<Address>> {
        let mut discovered = self.discovered.subscribe();
        discovered.mark_changed();
        discovered
    }

    pub(super) fn add_connection(&mut self, address: &Address) -> ConnectionId {
        let connection = self.vacant.pop().unwrap_or_else(|| {
            self.connections.push(AnchorConnection::default());
            ConnectionId(self.connections.len() - 1)
        });
        if !self.listed.values().any(|listed| listed == address) {
            self.unlisted.insert(connection.0, address.clone());
        }
        connection
    }

    pub(super) fn remove_connection(&mut self, connection: ConnectionId) {
        self.disconnected(connection, false);
        self.unlisted.remove(&connection.0);
        self.vacant.push(connection);
    }

    pub(super) fn connected(
        &mut self,
        connection: ConnectionId,
        outbox: mpsc::Sender<FromGateway>,
    ) {
        self.connections[connection.0].outbox = Some(outbox);
        self.connections[connection.0].linked = Some(Instant::now());
    }

    /// If the break `was_expected`, the requests that were outstanding are not suspected of causing it.
    pub(super) fn disconnected(&mut self, connection: ConnectionId, was_expected: bool) {
        let boot_id = std::mem::take(&mut self.connections[connection.0]).boot_id();
        for (_, (_, answers)) in
            self.unanswered.extract_if(.., |_, (asked, _)| *asked == connection)
        {
            let news = if was_expected {
                News::Answered(Err(Refusal::Unavailable))
            } else {
                News::Lost(boot_id)
            };
            answers.send((connection, news)).ok();
        }
        self.surveys.retain(|_, (asked, _)| *asked != connection);
        self.cancellations.take_back(connection);
        for follow in self.follows.values_mut() {
            follow.via.take_if(|via| *via == connection);
            follow.backup.lose(connection);
        }
        self.reroute();
    }

    pub(super) fn handle(&mut self, connection: ConnectionId, message: ToGateway) {
        match message {
            ToGateway::Status(status) => {
                if status.serving || self.context_tokens == 0 {
                    self.context_tokens = status.context_tokens;
                }
                self.handle_status(connection, status);
            }
            ToGateway::Opened { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Opened))
            }
            ToGateway::Answer { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Found))
            }
            ToGateway::Tokenized { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Tokenized))
            }
            ToGateway::KeysChanged { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::KeysChanged))
            }
            ToGateway::PageChanged { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::PageChanged))
            }
            // Only a serving anchor's page is used, so no other's answer shows that it is up to date.
            ToGateway::CaughtUp { request_id, outcome } => {
                match self.connections[connection.0].serving() {
                    Some(_) => self.answer(request_id, outcome.map(Outcome::CaughtUp)),
                    None => self.answer(request_id, Err(Refusal::Unavailable)),
                }
            }
            ToGateway::Grants(grants) => {
                self.connections[connection.0].keys = Some(grants.into());
                self.update_keys();
            }
            ToGateway::Page(page) => {
                self.connections[connection.0].page = Arc::new(KnownPage::new(page));
                self.update_page();
            }
            ToGateway::Working(requests) => {
                for (asked, asker) in requests.iter().filter_map(|id| self.unanswered.get(id)) {
                    asker.send((*asked, News::Working)).ok();
                }
            }
            ToGateway::Report { request_id, report } => {
                let is_ours = self.connections[connection.0].is_ours();
                if let Some((_, reports)) = self.surveys.remove(&request_id).filter(|_| is_ours) {
                    reports.try_send(*report).ok();
                }
            }
            _ if !self.connections[connection.0].is_ours() => {}
            ToGateway::Deliveries(deliveries) => {
                deliveries.into_iter().for_each(|delivery| self.deliver(delivery));
            }
            ToGateway::Anchors(listed) => self.handle_listing(listed),
            ToGateway::Migrated(migrations) => {
                migrations
                    .into_iter()
                    .for_each(|(stream, epoch, owner)| self.migrated(stream, epoch, owner));
            }
            ToGateway::Gone(stream) => {
                if self.follows.get(&stream).is_some_and(|follow| follow.via == Some(connection)) {
                    self.abort(stream, StreamError::Erased);
                }
            }
        }
    }

    fn answer(&mut self, request_id: u64, outcome: Result<Outcome, Refusal>) {
        if let Some((asked, answers)) = self.unanswered.remove(&request_id) {
            answers.send((asked, News::Answered(outcome))).ok();
        }
    }

    /// Sends `request` on the first serving connection from `first` onward that has not been `asked`.
    pub(super) fn ask(
        &mut self,
        request: impl Fn(u64) -> FromGateway,
        first: usize,
        asked: &[ConnectionId],
        answers: &Asker,
    ) -> Option<ConnectionId> {
        let connection = serving(&self.connections, first).find(|it| !asked.contains(it))?;
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        self.unanswered.insert(request_id, (connection, answers.clone()));
        self.connections[connection.0].send(request(request_id));
        Some(connection)
    }

    /// Asks on every connection that is up. The channel closes when no more reports can come.
    pub(super) fn survey(&mut self, named: &str) -> mpsc::Receiver<Report> {
        let (reports, answers) = mpsc::channel(self.connections.len().max(1));
        for (index, connection) in self.connections.iter_mut().enumerate() {
            if connection.outbox.is_some() {
                let request_id = self.next_request_id;
                self.next_request_id += 1;
                self.surveys.insert(request_id, (ConnectionId(index), reports.clone()));
                connection.send(FromGateway::GetReport { request_id, named: named.to_owned() });
            }
        }
        answers
    }

    /// Sends this gateway's report to every anchor that it has a link to.
    pub(super) fn publish(&mut self, report: &GatewayReport) {
        for connection in self.connections.iter_mut().filter(|it| it.outbox.is_some()) {
            connection.send(FromGateway::Publish(report.clone()));
        }
    }

    /// Does what is due from time to time, and forgets the requests that no one waits for any more.
    pub(super) fn sweep(&mut self) {
        self.repair_gaps();
        self.cancellations.sweep(&mut self.connections);
        self.unanswered.retain(|_, (_, answers)| !answers.is_closed());
        self.surveys.retain(|_, (_, reports)| !reports.is_closed());
    }

    /// Ends the stream of a client that `arrived` then, and has hung up.
    pub(super) fn cancel(&mut self, stream: StreamId, arrived: Instant) {
        self.cancellations.add(stream, arrived, &mut self.connections);
    }

    pub(super) fn is_cancelling(&self) -> bool {
        self.cancellations.is_sending(&self.connections)
    }

    /// Adds a reader to a stream. It must later [`leave`](Self::leave).
    pub(super) fn follow(
        &mut self,
        stream: StreamId,
        opened: &Opened,
    ) -> watch::Receiver<Transcript> {
        let follow = self.follows.entry(stream).or_insert_with(|| Follow {
            transcript: watch::Sender::default(),
            readers: 0,
            key: opened.key,
            owner: opened.owner,
            epoch: Epoch::default(),
            via: None,
            backup: Backup::default(),
            gap: false,
        });
        follow.readers += 1;
        follow.route(stream, &mut self.connections);
        follow.back_up(stream, &mut self.connections);
        let transcript = follow.transcript.subscribe();
        self.metrics.followed.set(self.follows.len() as i64);
        transcript
    }

    pub(super) fn leave(&mut self, stream: StreamId, transcript: &watch::Receiver<Transcript>) {
        // If the transcript has ended, its follow was already removed. Any follow of this stream
        // that exists now belongs to later readers.
        if transcript.borrow().end().is_some() {
            return;
        }
        let follow = self.follows.get_mut(&stream).expect("a follow lasts until it ends");
        follow.readers -= 1;
        if follow.readers == 0 {
            self.unfollow(stream);
        }
    }

    /// Asks again for the tokens that each stream has missed. This runs on a timer: asking as soon
    /// as a gap is seen would repeat the request for every delivery that was already on its way.
    /// It also replaces backups that have ended.
    fn repair_gaps(&mut self) {
        for (&stream, follow) in &mut self.follows {
            if let (true, Some(connection)) = (follow.gap, follow.via) {
                follow.ask(stream, connection, &mut self.connections);
            }
            follow.back_up(stream, &mut self.connections);
        }
    }

    fn migrated(&mut self, stream: StreamId, epoch: Epoch, owner: AnchorId) {
        let Some(follow) = self.follows.get_mut(&stream).filter(|it| it.epoch < epoch) else {
            return;
        };
        (follow.epoch, follow.owner) = (epoch, owner);
        if let Some(to) = follow.to_owner(&self.connections).filter(|&to| follow.via != Some(to)) {
            follow.switch(stream, to, &mut self.connections);
            follow.back_up(stream, &mut self.connections);
        }
    }

    fn reroute(&mut self) {
        self.metrics.anchors_serving.set(self.anchors_serving() as i64);
        for (&stream, follow) in &mut self.follows {
            if follow.route(stream, &mut self.connections) {
                self.metrics.moves.inc();
            }
            follow.back_up(stream, &mut self.connections);
        }
    }

    /// Adds delivered tokens to their stream's transcript. They may come from any connection, since
    /// committed tokens are the same on every anchor.
    fn deliver(&mut self, delivery: Delivery) {
        let stream = delivery.stream;
        let Some(follow) = self.follows.get_mut(&stream) else { return };
        let mut merge = Merge::Repeat;
        follow.transcript.send_if_modified(|transcript| {
            merge = transcript.add(delivery);
            matches!(merge, Merge::Grew | Merge::Ended)
        });
        match merge {
            Merge::Repeat => {}
            Merge::Grew => follow.gap = false,
            Merge::Gap => follow.gap = true,
            Merge::Ended => self.unfollow(stream),
            Merge::Contradiction => {
                tracing::error!(%stream, "anchors disagree about a stream's committed tokens");
                self.abort(stream, StreamError::Contradicted);
            }
        }
    }

    fn abort(&mut self, stream: StreamId, why: StreamError) {
        self.follows[&stream].transcript.send_modify(|transcript| transcript.abort(why));
        self.unfollow(stream);
    }

    fn unfollow(&mut self, stream: StreamId) {
        let Some(mut follow) = self.follows.remove(&stream) else { return };
        follow.backup.end(stream, &mut self.connections);
        if let Some(connection) = follow.via {
            self.connections[connection.0].send(FromGateway::Unfollow(stream));
        }
        self.metrics.followed.set(self.follows.len() as i64);
    }
}

impl Follow {
    /// Follows the stream through a serving anchor, unless it already is or there is none. Returns
    /// whether it changed anchors.
    fn route(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) -> bool {
        if self.via.is_some_and(|via| connections[via.0].serving().is_some()) {
            return false;
        }
        let any = serving(connections, stream.0 as usize).next();
        let Some(connection) = self.to_owner(connections).or(any) else { return false };
        self.switch(stream, connection, connections);
        true
    }

    fn back_up(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) {
        if let Some(via) = self.via {
            let from = self.transcript.borrow().length();
            self.backup.maintain((stream, from, self.key), via, connections);
        }
    }

    fn to_owner(&self, connections: &[AnchorConnection]) -> Option<ConnectionId> {
        connections.iter().position(|it| it.serving() == Some(self.owner)).map(ConnectionId)
    }

    fn switch(&mut self, stream: StreamId, to: ConnectionId, connections: &mut [AnchorConnection]) {
        if let Some(old) = self.via {
            connections[old.0].send(FromGateway::Unfollow(stream));
        }
        self.ask(stream, to, connections);
    }

    fn ask(
        &mut self,
        stream: StreamId,
        connection: ConnectionId,
        connections: &mut [AnchorConnection],
    ) {
        let from = self.transcript.borrow().length();
        connections[connection.0].send(FromGateway::Follow { stream, from, key: self.key });
        self.via = Some(connection);
        self.gap = false;
    }
}
