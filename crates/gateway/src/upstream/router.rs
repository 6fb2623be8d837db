//! Chooses which anchor each request goes through, and tells the requests and the followed streams
//! what each link brings, and when it fails. Nothing here waits.

mod acceptances;
mod copies;
mod losses;
mod membership;
mod seen;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use link::RoundTrips;
use protocol::cells::Routing;
use protocol::cluster::{Awaited, LedgerId, MembershipId};
use protocol::report::{GatewayReport, Report};
use protocol::serving::{CellLoad, FromGateway, HistoryNews, Opened, Refusal, ToGateway};
use protocol::{Address, AnchorId, ClusterId, Site, StreamId};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use self::seen::{Known, Seen};
use super::answers::{News, Outcome};
use super::cancellations::Cancellations;
use super::connection::{AnchorConnection, ConnectionId, nearest_site, on_site, serving};
use super::contacts::Contacts;
use super::follows::Follows;
use super::page::KnownPage;
use super::shared::Shared;
use super::transcript::Transcript;

/// The channel on which a request hears what became of each of its attempts.
pub(super) type Asker = mpsc::UnboundedSender<(ConnectionId, News)>;

pub(super) struct AnchorRouter {
    connections: Vec<AnchorConnection>,
    /// The cluster that this gateway has been told to serve, or has found first.
    pub(super) cluster: Option<ClusterId>,
    /// The ledger that this gateway serves, once it has found one. Anchors of any other are ignored.
    ledger: Option<LedgerId>,
    /// The latest membership that this gateway's server has recorded, or that an anchor has served
    /// under beside others.
    membership: Option<MembershipId>,
    seen: Seen,
    acceptances: Known,
    /// The cluster's witnesses, as an anchor last listed them.
    pub(super) witnesses: Vec<Address>,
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
    /// The addresses in this server's folder and in the layout, when no anchor last served.
    recorded: Vec<Address>,
    /// The connections to those of them that no anchor has listed, by index. The folder may be an old copy.
    unlisted: BTreeMap<usize, Address>,
    /// The addresses of listed or recorded anchors that none of the configured addresses leads to. The gateway
    /// dials these too.
    discovered: watch::Sender<BTreeSet<Address>>,
    follows: Follows,
    cancellations: Cancellations,
    /// Requests that await an answer. Each gets exactly one: from its anchor, or a `Lost` if its
    /// connection goes down.
    unanswered: BTreeMap<u64, (ConnectionId, Asker)>,
    /// Where each awaited report is to go.
    surveys: BTreeMap<u64, (ConnectionId, mpsc::Sender<Report>)>,
    next_request_id: u64,
    /// When a directory last gave a routing, even one that no request was still waiting for.
    pub(super) last_routed: Option<Instant>,
    /// The name of the model, as it was last heard. A directory has none.
    pub(super) model: Option<String>,
    /// The length of the model's context, as it was last heard.
    pub(super) context_tokens: u32,
    pub(super) load: Option<CellLoad>,
    /// The anchors have said that they would restart with another model, and none has begun to serve since.
    pub(super) is_changing_model: bool,
    /// Since when no anchor has served.
    pub(super) unserved_since: Option<Instant>,
    /// This cluster's part of the gauge of serving anchors.
    gauged: i64,
    shared: Arc<Shared>,
}

impl AnchorRouter {
    pub(super) fn new(contacts: &Contacts, shared: Arc<Shared>) -> Self {
        let anchors = contacts.anchors.len();
        let mut router = Self {
            cluster: contacts.cluster,
            ledger: None,
            membership: contacts.last_membership.clone(),
            seen: Seen::default(),
            acceptances: Known::default(),
            witnesses: Vec::new(),
            last_addresses: BTreeMap::new(),
            connections: (0..anchors).map(|_| AnchorConnection::default()).collect(),
            vacant: Vec::new(),
            configured_addresses: contacts.anchors.iter().cloned().collect(),
            configured: vec![None; anchors],
            listed: BTreeMap::new(),
            recorded: Vec::new(),
            unlisted: BTreeMap::new(),
            discovered: watch::Sender::default(),
            follows: Follows::new(shared.metrics.clone()),
            cancellations: Cancellations::default(),
            unanswered: BTreeMap::new(),
            surveys: BTreeMap::new(),
            next_request_id: 0,
            last_routed: None,
            model: None,
            context_tokens: 0,
            load: None,
            is_changing_model: false,
            unserved_since: Some(Instant::now()),
            gauged: 0,
            shared,
        };
        if anchors == 0 {
            router.set_recorded(router.shared.addresses_of(contacts.cluster));
        }
        router
    }

    pub(super) fn anchors_serving(&self) -> usize {
        self.connections.iter().filter_map(AnchorConnection::serving).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn has_a_link(&self) -> bool {
        self.connections.iter().any(AnchorConnection::is_ours)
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

    /// The highest that any of its anchors has stated.
    pub(super) fn default_limit(&self) -> Option<u32> {
        self.connections.iter().filter(|it| it.is_ours()).filter_map(|it| it.default_limit).max()
    }

    pub(super) fn is_awaited(&self, request_id: u64) -> bool {
        self.unanswered.get(&request_id).is_some_and(|(_, asker)| !asker.is_closed())
    }

    pub(super) fn awaited(&self) -> Option<Awaited> {
        let ours = self.connections.iter().filter(|it| it.is_ours());
        ours.filter_map(AnchorConnection::awaited).max().or_else(|| self.loss_among_disowned())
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
        round_trips: Arc<RoundTrips>,
    ) {
        self.connections[connection.0].round_trips = Some(round_trips);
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
        self.follows.lose(connection);
        self.share_layout();
        self.reroute();
        self.follow_missed_acceptance();
    }

    pub(super) fn handle(&mut self, connection: ConnectionId, message: ToGateway) {
        match message {
            ToGateway::Status(status) => {
                if status.serving || self.context_tokens == 0 {
                    self.context_tokens = status.context_tokens;
                }
                let was_serving = self.connections[connection.0].serving().is_some();
                self.handle_status(connection, status);
                self.is_changing_model &=
                    was_serving || self.connections[connection.0].serving().is_none();
                self.follow_missed_acceptance();
            }
            // The request was sent before the loss showed.
            ToGateway::Opened { request_id, .. } | ToGateway::Answer { request_id, .. }
                if self.connections[connection.0].loss.is_some() =>
            {
                self.answer(request_id, Err(Refusal::Unavailable))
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
            // Only a serving anchor's copies are used, so no other's answer shows that they are up to date.
            ToGateway::CaughtUp { request_id, .. }
            | ToGateway::Routed { request_id, .. }
            | ToGateway::Searched { request_id, .. }
            | ToGateway::Usage { request_id, .. }
                if self.connections[connection.0].serving().is_none() =>
            {
                self.answer(request_id, Err(Refusal::Unavailable))
            }
            ToGateway::CaughtUp { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::CaughtUp))
            }
            ToGateway::Routed { request_id, outcome } => {
                self.last_routed = outcome.is_ok().then(Instant::now).or(self.last_routed);
                self.answer(request_id, outcome.map(Outcome::Routed))
            }
            ToGateway::Searched { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Searched))
            }
            ToGateway::Usage { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Usage))
            }
            ToGateway::EmbeddingModel { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::EmbeddingModel))
            }
            ToGateway::Terminals { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::Terminals))
            }
            ToGateway::DocumentPart { request_id, outcome } => {
                self.answer(request_id, outcome.map(Outcome::DocumentPart))
            }
            ToGateway::Layout(layout) => {
                self.connections[connection.0].layout = Some(Arc::new(layout));
                self.share_copies();
            }
            ToGateway::Grants(_) | ToGateway::SomeGrants(_) | ToGateway::ChangedGrants(_) => {
                unreachable!("its link puts the keys together")
            }
            ToGateway::LedgerVersion(version) => {
                self.connections[connection.0].ledger_version = Some(version);
                self.review_losses();
            }
            ToGateway::Page(page) => {
                self.connections[connection.0].page = Arc::new(KnownPage::new(page));
                self.share_copies();
            }
            ToGateway::Working(requests) => {
                for (asked, asker) in requests.iter().filter_map(|id| self.unanswered.get(id)) {
                    asker.send((*asked, News::Working)).ok();
                }
            }
            ToGateway::History(history) => {
                self.handle_history(connection, history);
                // The history says which revocations an operator has declined.
                self.share_copies();
                self.follow_missed_acceptance();
            }
            ToGateway::Declined(_) => {}
            ToGateway::DefaultLimit(limit) => {
                self.connections[connection.0].default_limit = Some(limit)
            }
            ToGateway::Writes(writes) => {
                self.connections[connection.0].history.iter_mut().for_each(|it| it.writes = writes);
                self.review_losses();
            }
            ToGateway::Supplement(supplement) => {
                self.connections[connection.0].supplement = supplement
            }
            ToGateway::PeersGain(gain) => self.connections[connection.0].peers_gain = Some(gain),
            ToGateway::Report { request_id, mut report } => {
                report.work.peers_gain = self.connections[connection.0].peers_gain.take();
                std::mem::take(&mut self.connections[connection.0].supplement).add_to(&mut report);
                if let Some(loss) = self.connections[connection.0].loss.clone() {
                    (report.serving, report.ledger.awaited) = (false, Some(loss));
                }
                let is_ours = self.connections[connection.0].is_ours();
                if let Some((_, reports)) = self.surveys.remove(&request_id).filter(|_| is_ours) {
                    reports.try_send(*report).ok();
                }
            }
            _ if !self.connections[connection.0].is_ours() => {}
            _ if self.connections[connection.0].loss.is_some() => {}
            ToGateway::Deliveries(deliveries) => {
                // They are applied together, since a reader may begin between the two messages.
                self.follows
                    .summarize(std::mem::take(&mut self.connections[connection.0].summaries));
                for delivery in deliveries {
                    self.follows.deliver(delivery, &mut self.connections);
                }
            }
            ToGateway::Summaries(summaries) => self.connections[connection.0].summaries = summaries,
            ToGateway::Prefills(prefills) => self.follows.note_prefills(prefills),
            ToGateway::HistoryNews(news) => {
                news.iter().for_each(|it| self.shared.known_histories.hear(it))
            }
            ToGateway::Load(load) => self.load = Some(load),
            ToGateway::ChangingModel(is_changing) => self.is_changing_model = is_changing,
            ToGateway::Anchors(listed) => self.handle_listing(listed),
            ToGateway::Witnesses(addresses) => self.witnesses = addresses,
            ToGateway::Migrated(migrations) => {
                for (stream, epoch, owner) in migrations {
                    self.follows.migrated(stream, epoch, owner, &mut self.connections);
                }
            }
            ToGateway::Gone(stream) => {
                self.follows.end_as_erased(stream, connection, &mut self.connections)
            }
        }
    }

    fn answer(&mut self, request_id: u64, outcome: Result<Outcome, Refusal>) {
        if let Some((asked, answers)) = self.unanswered.remove(&request_id) {
            answers.send((asked, News::Answered(outcome))).ok();
        }
    }

    /// The connection to the nearest site whose `turn` it is. A request that begins there crosses between
    /// sites at most once on its way to the leader.
    pub(super) fn nearest(&self, turn: usize) -> Option<ConnectionId> {
        on_site(&self.connections, nearest_site(&self.connections)?, turn)
    }

    /// Sends `request` on the first serving connection from `first` onward that has not been `asked`.
    ///
    /// `silent` holds the attempts that have had no answer, and this one is added. Their sites are not asked
    /// again while another is linked, or the request would seem to have crashed two anchors of a lost site.
    pub(super) fn ask(
        &mut self,
        request: impl Fn(u64) -> FromGateway,
        first: usize,
        asked: &[ConnectionId],
        silent: &mut Vec<(ConnectionId, Site)>,
        answers: &Asker,
    ) -> Option<ConnectionId> {
        let is_elsewhere = |it: &AnchorConnection| {
            it.site().is_some_and(|site| silent.iter().all(|(_, other)| site.is_apart_from(other)))
        };
        let has_choice = self.connections.iter().any(is_elsewhere);
        let connection = serving(&self.connections, first)
            .filter(|it| !has_choice || is_elsewhere(&self.connections[it.0]))
            .find(|it| !asked.contains(it))?;
        silent.extend(self.connections[connection.0].site().map(|it| (connection, it.clone())));
        self.ask_on(connection, request, answers);
        Some(connection)
    }

    pub(super) fn ask_on(
        &mut self,
        connection: ConnectionId,
        request: impl Fn(u64) -> FromGateway,
        answers: &Asker,
    ) {
        let request_id = self.next_request_id;
        self.next_request_id += 1;
        self.unanswered.insert(request_id, (connection, answers.clone()));
        self.connections[connection.0].send(request(request_id));
    }

    /// Sends a later `routing` after an `Open`, unless that has been answered.
    pub(super) fn send_level(&mut self, request_id: u64, routing: Routing) {
        if let Some((connection, _)) = self.unanswered.get(&request_id) {
            self.connections[connection.0].send(FromGateway::Level { request_id, routing });
        }
    }

    /// Asks each of its anchors that it is linked to. The channel closes when no more reports can come.
    pub(super) fn survey(&mut self, named: Option<&str>) -> mpsc::Receiver<Report> {
        let (reports, answers) = mpsc::channel(self.connections.len().max(1));
        for (index, connection) in self.connections.iter_mut().enumerate() {
            if connection.outbox.is_some() && connection.is_ours() {
                let request_id = self.next_request_id;
                self.next_request_id += 1;
                self.surveys.insert(request_id, (ConnectionId(index), reports.clone()));
                connection
                    .send(FromGateway::GetReport { request_id, named: named.map(Into::into) });
            }
        }
        answers
    }

    /// Sends this gateway's report to every anchor that it has a link to, or to the one that `pick` falls on.
    pub(super) fn publish(&mut self, report: &GatewayReport, pick: Option<usize>) {
        let (serving, linked) = (self.anchors_serving().max(1), self.connections.iter_mut());
        let send = |it: &mut AnchorConnection| it.send(FromGateway::Publish(report.clone()));
        match pick {
            Some(pick) => linked
                .filter(|it| it.serving().is_some())
                .skip(pick % serving)
                .take(1)
                .for_each(send),
            None => linked.filter(|it| it.outbox.is_some()).for_each(send),
        }
    }

    /// Has one serving anchor pass `news` on to the other gateways, beginning the search at `first`.
    pub(super) fn share(&mut self, news: HistoryNews, first: usize) {
        let has_room = |it: &ConnectionId| self.connections[it.0].has_room();
        let relay = serving(&self.connections, first).find(has_room);
        if let Some(ConnectionId(index)) = relay {
            self.connections[index].send(FromGateway::HistoryNews(news));
        }
    }

    /// Does what is due from time to time, and forgets the requests that no one waits for any more.
    pub(super) fn sweep(&mut self) {
        self.follows.repair_gaps(&mut self.connections);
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
        self.follows.add(stream, opened, &mut self.connections)
    }

    pub(super) fn leave(&mut self, stream: StreamId, transcript: &watch::Receiver<Transcript>) {
        self.follows.leave(stream, transcript, &mut self.connections);
    }

    pub(super) fn abandon_streams(&mut self) {
        self.follows.abandon(&mut self.connections);
    }

    fn reroute(&mut self) {
        let serving = self.anchors_serving() as i64;
        self.unserved_since =
            (serving == 0).then(|| self.unserved_since.unwrap_or_else(Instant::now));
        let anchors = if self.model.is_some() { serving } else { 0 };
        let growth = anchors - std::mem::replace(&mut self.gauged, anchors);
        self.shared.metrics.anchors_serving.inc_by(growth);
        self.follows.reroute(&mut self.connections);
    }
}

impl Drop for AnchorRouter {
    fn drop(&mut self) {
        self.shared.metrics.anchors_serving.dec_by(self.gauged);
        if let Some(cluster) = self.cluster {
            self.shared.hear_layout(cluster, None);
        }
    }
}
