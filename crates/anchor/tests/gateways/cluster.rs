//! Three whole anchors on a simulated network, and a gateway that does as a test says.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cost::{Charged, Cost, Pacing, TransferCost};
use draftmesh_anchor::{
    Anchor, KvCacheSettings, ModelThread, Models, Settings, Voter, VoterSettings,
};
use link::{Identity, Links, Network, Purpose, Receiver, Sender, Simulated};
use model::{Chat, Message, Model, Role, Segment, SimulatedClock, Token};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use protocol::cluster::Membership;
use protocol::export::Export;
use protocol::keys::{Grant, Grants, KeyChange, KeyLimits, KeyRefusal, Kind};
use protocol::serving::{
    End, FromGateway, OpenStream, Opened, Refusal, SealKey, StreamAction, ToGateway,
};
use protocol::{Address, AnchorId, CallerId, Position, StreamId};
use replication::MemoryDisk;
use stand_in::{Target, Weights};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::watched_model::Caches;

pub(crate) const RETENTION: Duration = Duration::from_secs(6);

pub(crate) struct Cluster {
    pub sim: turmoil::Sim<'static>,
    pub disks: [MemoryDisk; 3],
    pub caches: Caches,
    pub metrics: Metrics,
    /// What an anchor loads when it next starts.
    pub weights: Rc<RefCell<Arc<Weights>>>,
    /// For some anchors, how many times the reference cost their passes take at present.
    pub slowdowns: Arc<Mutex<BTreeMap<AnchorId, f64>>>,
    stops: Vec<Rc<Notify>>,
    hung: Rc<Cell<Option<u32>>>,
    clients: usize,
}

/// Each anchor's metrics, since it last started.
#[derive(Clone, Default)]
pub(crate) struct Metrics(Rc<RefCell<[Registry; 3]>>);

impl Metrics {
    pub(crate) fn read(&self, anchor: u32, name: &str) -> f64 {
        let mut page = String::new();
        encode(&mut page, &self.0.borrow()[anchor as usize]).unwrap();
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
    }
}

impl Cluster {
    /// Returns once all three serve.
    pub(crate) fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// The same, once `adjust` has seen each anchor's settings.
    pub(crate) fn start_with(adjust: impl Fn(&mut Settings) + Clone + 'static) -> Self {
        Self::start_charging(move |settings| {
            adjust(settings);
            Cost::reference()
        })
    }

    /// The same, where `adjust` also says what that anchor's passes cost.
    pub(crate) fn start_charging(adjust: impl Fn(&mut Settings) -> Cost + Clone + 'static) -> Self {
        Self::start_running(Target::new, adjust)
    }

    /// The same, with this kind of stand-in.
    pub(crate) fn start_running(
        target: fn(Arc<Weights>) -> Target,
        adjust: impl Fn(&mut Settings) -> Cost + Clone + 'static,
    ) -> Self {
        let mut sim = turmoil::Builder::new()
            .rng_seed(1)
            .simulation_duration(Duration::from_secs(120))
            .max_message_latency(Duration::from_millis(2))
            .tcp_capacity(1 << 16)
            .build();
        let stops: Vec<Rc<Notify>> = (0..3).map(|_| Rc::default()).collect();
        let disks: [MemoryDisk; 3] = Default::default();
        let (caches, metrics) = (Caches::default(), Metrics::default());
        let weights = Rc::new(RefCell::new(Weights::built_in()));
        let slowdowns = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let hung = Rc::new(Cell::new(None));
        for (id, stop) in (0..).zip(stops.clone()) {
            let hung = hung.clone();
            let (weights, slowdowns) = (weights.clone(), slowdowns.clone());
            let (caches, metrics, adjust) = (caches.clone(), metrics.clone(), adjust.clone());
            let (disk, starts) = (Arc::new(disks[id as usize].clone()), RefCell::new(0..));
            sim.host(host(id), move || {
                let seed = starts.borrow_mut().next().unwrap() * 3 + u64::from(id);
                let (disk, stop, adjust) = (disk.clone(), stop.clone(), adjust.clone());
                let (clock, slowdowns) = (SimulatedClock::default(), slowdowns.clone());
                let slowed = clock.clone();
                let slow_down = move |batch: &[Segment]| {
                    if let Some(&factor) = slowdowns.lock().unwrap().get(&AnchorId(id)) {
                        slowed.advance(Cost::reference().times(factor).pass(batch.len(), 0));
                    }
                };
                let (model, metrics) = (
                    caches.model(id, target(weights.borrow().clone()), slow_down),
                    metrics.clone(),
                );
                let is_hung = hung.get() == Some(id);
                async move {
                    if is_hung {
                        return hold_connections(address(id)).await;
                    }
                    let (network, mut registry) = (Arc::new(Simulated), Registry::default());
                    let mut settings = settings(id, seed, clock.clone());
                    let cost = adjust(&mut settings);
                    if settings.ledger.role == ledger::Role::Witness {
                        let Settings { ledger, listen, identity, secrets, .. } = settings;
                        let settings = VoterSettings { ledger, listen, identity, secrets };
                        let witness = Voter::start(settings, network, disk, &mut registry).await?;
                        return Ok(witness.run(stop.notified()).await?);
                    }
                    let charged = |model| Charged::new(model, cost, Pacing::Simulated(clock));
                    let models = Models::new(model, seed).wrapped(charged);
                    let anchor =
                        Anchor::start(settings, models, network, disk, &mut registry).await?;
                    metrics.0.borrow_mut()[id as usize] = registry;
                    Ok(anchor.run(stop.notified()).await?)
                }
            });
        }
        let mut cluster =
            Self { sim, disks, caches, metrics, weights, slowdowns, stops, hung, clients: 0 };
        (0..3).for_each(|id| cluster.with_gateway(id, async |_| {}));
        cluster
    }

    /// Runs `script` to its end as a new gateway, once `anchor` serves it.
    pub(crate) fn with_gateway<T: 'static>(
        &mut self,
        anchor: u32,
        script: impl AsyncFnOnce(&mut Gateway) -> T + 'static,
    ) -> T {
        self.run(async move { script(&mut Gateway::served_by(anchor).await).await })
    }

    /// The host that the next script will run on.
    pub(crate) fn next_client(&self) -> String {
        format!("gateway-{}", self.clients + 1)
    }

    pub(crate) fn run<T: 'static>(&mut self, script: impl Future<Output = T> + 'static) -> T {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        let name = self.next_client();
        self.clients += 1;
        self.sim.client(name, async move {
            slot.replace(Some(script.await));
            Ok(())
        });
        self.sim.run().unwrap();
        result.take().unwrap()
    }

    pub(crate) fn cut_power(&mut self, anchor: u32) {
        self.disks[anchor as usize].lose_power();
        self.sim.crash(host(anchor));
    }

    /// From now on an anchor's port takes connections and answers nothing, as a stopped process's does.
    pub(crate) fn hang(&mut self, anchor: u32) {
        self.hung.set(Some(anchor));
        self.sim.bounce(host(anchor));
    }

    /// Asks an anchor to stop, as SIGTERM would.
    pub(crate) fn ask_to_stop(&self, anchor: u32) {
        self.stops[anchor as usize].notify_one();
    }

    /// Asks an anchor to stop, and waits for it to exit.
    pub(crate) fn stop(&mut self, anchor: u32) {
        self.ask_to_stop(anchor);
        while self.sim.is_host_running(host(anchor)) {
            assert!(self.sim.elapsed() < Duration::from_secs(120), "it never exited");
            self.sim.step().unwrap();
        }
    }
}

async fn hold_connections(address: Address) -> turmoil::Result {
    let (mut listener, mut held) = (Simulated.listen(&address).await?, Vec::new());
    loop {
        held.push(listener.accept().await?);
    }
}

pub(crate) fn host(anchor: u32) -> String {
    AnchorId(anchor).to_string()
}

pub(crate) fn address(anchor: u32) -> Address {
    format!("{}:7000", host(anchor))
}

/// The tokens of KV cache that a link of `gbit_per_s` carries in a second.
pub(crate) fn link_rate(gbit_per_s: f64) -> f64 {
    TransferCost::beside(&Cost::reference()).link_tokens_per_s(gbit_per_s, Target::BYTES_PER_TOKEN)
}

/// The grant of a key whose secret is its name.
pub(crate) fn key(name: &str, kind: Kind) -> Grant {
    Grant::new(name, kind, KeyLimits::default(), name)
}

pub(crate) fn settings(id: u32, seed: u64, clock: SimulatedClock) -> Settings {
    let cost = Cost::reference();
    let anchors = (0..3).map(|id| (AnchorId(id), address(id))).collect();
    let usual = ledger::Settings::new(AnchorId(id), anchors, cost.cache_tokens as u64);
    Settings {
        ledger: ledger::Settings {
            retention: RETENTION,
            seed,
            found: seed < 3,
            export: Export::of([key("key", Kind::ApiKey), key("operator", Kind::OperatorKey)]),
            ..usual
        },
        listen: address(id),
        peer_listen: format!("{}:7001", host(id)),
        identity: Identity::unchecked(),
        host_file: None,
        counts_file: None,
        max_peers: 1,
        secrets: None,
        model_changes: None,
        draft_models: None,
        model_name: "stand-in".into(),
        instructions: None,
        kv_cache: KvCacheSettings::new(cost.cache_tokens, link_rate(25.0)),
        model_thread: ModelThread::Simulated(clock),
        policy: Default::default(),
    }
}

/// A request whose reply takes several seconds.
pub(crate) fn opening(stream: u128) -> OpenStream {
    let chat = Chat {
        temperature: 0.7,
        max_tokens: Some(200),
        ignore_eos: true,
        ..Chat::new(vec![Message::new(Role::User, "How do I renew a book?")])
    };
    OpenStream::new(StreamId(stream), CallerId(1), chat)
}

/// An action by the caller of [`opening`].
pub(crate) fn act(stream: StreamId, action: StreamAction) -> FromGateway {
    FromGateway::Act {
        request_id: 0,
        stream,
        action,
        caller: CallerId(1),
        seal: None,
        routing: None,
    }
}

/// What the oracle replies to [`opening`].
pub(crate) fn truth(stream: u128) -> Vec<Token> {
    truth_of(&opening(stream))
}

pub(crate) fn truth_of(OpenStream { stream, chat, .. }: &OpenStream) -> Vec<Token> {
    let mut model = Target::new(Weights::built_in());
    let seed = ledger::fallback_seed(*stream);
    let request = chat.prepare(&*model.tokenizer(), model.context_tokens(), seed).unwrap();
    model::generate(&mut model, &request).tokens
}

pub(crate) struct Gateway {
    sender: Sender<FromGateway>,
    receiver: Receiver<ToGateway>,
    pub serving: bool,
    pub ledger_version: u32,
    pub membership: Option<Membership>,
    pub grants: Grants,
    pub replies: BTreeMap<u128, Reply>,
    pub prefills: Vec<protocol::serving::Prefill>,
    /// How long it takes over each message of tokens.
    pub reading_time: Duration,
    /// Whether its acknowledgements are held up, as they would be behind large requests.
    pub is_congested: bool,
    acknowledged: u64,
    answer: Option<Result<Vec<Opened>, Refusal>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Reply {
    pub tokens: Vec<Token>,
    pub bytes: Vec<u8>,
    pub end: Option<End>,
    pub summary: Option<protocol::serving::Summary>,
    pub gone: bool,
    pub deliveries: usize,
}

impl Gateway {
    pub(crate) async fn linked_to(anchor: u32) -> Self {
        Self::linked_by(Links::new(Arc::new(Simulated), Identity::unchecked()), anchor).await
    }

    pub(crate) async fn linked_by(links: Links, anchor: u32) -> Self {
        let (sender, receiver) = loop {
            match links.dial(&address(anchor), Purpose::Gateway).await {
                Ok(link) => break link.split(),
                Err(_) => sleep(Duration::from_millis(20)).await,
            }
        };
        let mut gateway = Self {
            sender,
            receiver,
            serving: false,
            ledger_version: 0,
            membership: None,
            grants: Grants::default(),
            replies: BTreeMap::new(),
            prefills: Vec::new(),
            reading_time: Duration::ZERO,
            is_congested: false,
            acknowledged: 0,
            answer: None,
        };
        gateway.hear().await;
        gateway
    }

    pub(crate) async fn served_by(anchor: u32) -> Self {
        let mut gateway = Self::linked_to(anchor).await;
        gateway.until(|gateway| gateway.serving).await;
        gateway
    }

    pub(crate) async fn send(&mut self, message: FromGateway) {
        self.sender.send(&message).await.unwrap();
    }

    pub(crate) async fn open(&mut self, opening: OpenStream) -> Result<Opened, Refusal> {
        self.send(FromGateway::Open { request_id: 0, opening }).await;
        self.answer().await
    }

    pub(crate) async fn answer(&mut self) -> Result<Opened, Refusal> {
        self.choices().await.map(|mut choices| choices.remove(0))
    }

    pub(crate) async fn choices(&mut self) -> Result<Vec<Opened>, Refusal> {
        self.until(|gateway| gateway.answer.is_some()).await;
        self.answer.take().unwrap()
    }

    pub(crate) async fn change_keys(&mut self, change: KeyChange) -> Result<(), KeyRefusal> {
        self.send(FromGateway::ChangeKeys { request_id: 0, change }).await;
        loop {
            match self.receiver.recv().await.unwrap() {
                ToGateway::KeysChanged { outcome, .. } => return outcome.unwrap(),
                ToGateway::Grants(grants) => self.grants = grants.into(),
                ToGateway::ChangedGrants(grants) => _ = self.grants.merge(grants),
                _ => {}
            }
        }
    }

    /// `None` if the link closes before the anchor has served under any.
    pub(crate) async fn first_membership(mut self) -> Option<Membership> {
        while self.membership.is_none() {
            if let ToGateway::Status(status) = self.receiver.recv().await.ok()? {
                self.membership = status.membership;
            }
        }
        self.membership
    }

    /// Follows from wherever `replies` has got to.
    pub(crate) async fn follow(&mut self, stream: u128) {
        self.follow_with(stream, None).await;
    }

    pub(crate) async fn follow_with(&mut self, stream: u128, key: Option<SealKey>) {
        let from = Position::after(&self.replies.entry(stream).or_default().tokens);
        self.send(FromGateway::Follow { stream: StreamId(stream), from, key }).await;
    }

    pub(crate) async fn follow_unfinished(&mut self) {
        let unfinished = self.replies.iter().filter(|(_, reply)| reply.end.is_none());
        for stream in unfinished.map(|(&stream, _)| stream).collect::<Vec<_>>() {
            self.follow(stream).await;
        }
    }

    /// Whether the next status says that even a short request would be refused.
    pub(crate) async fn is_full(&mut self) -> bool {
        loop {
            if let ToGateway::Status(status) = self.receiver.recv().await.unwrap() {
                return status.full;
            }
        }
    }

    pub(crate) async fn until_all_end(&mut self) {
        let over = |reply: &Reply| reply.end.is_some() || reply.gone;
        self.until(|gateway| gateway.replies.values().all(over)).await;
    }

    pub(crate) async fn until(&mut self, condition: impl Fn(&Self) -> bool) {
        while !condition(self) {
            self.hear().await;
        }
    }

    async fn hear(&mut self) {
        match self.receiver.recv().await.unwrap() {
            ToGateway::Grants(grants) => self.grants = grants.into(),
            ToGateway::ChangedGrants(grants) => _ = self.grants.merge(grants),
            ToGateway::Status(status) => {
                (self.serving, self.membership) = (status.serving, status.membership);
            }
            ToGateway::Opened { outcome, .. } => self.answer = Some(outcome),
            ToGateway::Answer { outcome, .. } => self.answer = Some(outcome.map(|it| vec![it])),
            ToGateway::KeysChanged { .. }
            | ToGateway::CaughtUp { .. }
            | ToGateway::SomeGrants(_)
            | ToGateway::Page(_)
            | ToGateway::Layout(_)
            | ToGateway::Routed { .. }
            | ToGateway::Searched { .. }
            | ToGateway::Terminals { .. }
            | ToGateway::EmbeddingModel { .. }
            | ToGateway::DocumentPart { .. }
            | ToGateway::Usage { .. }
            | ToGateway::Load(_)
            | ToGateway::PageChanged { .. }
            | ToGateway::Report { .. }
            | ToGateway::Supplement(_)
            | ToGateway::PeersGain(_)
            | ToGateway::Tokenized { .. } => {
                panic!("it was not asked for")
            }
            ToGateway::Gone(stream) => self.replies.get_mut(&stream.0).unwrap().gone = true,
            ToGateway::Anchors(_) | ToGateway::Working(_) | ToGateway::Migrated(_) => {}
            ToGateway::History(_)
            | ToGateway::Writes(_)
            | ToGateway::ChangingModel(_)
            | ToGateway::DefaultLimit(_)
            | ToGateway::Witnesses(_)
            | ToGateway::Declined(_) => {}
            ToGateway::LedgerVersion(version) => self.ledger_version = version,
            ToGateway::Prefills(all) => self.prefills.extend(all.into_iter().map(|it| it.1)),
            ToGateway::HistoryNews(_) => {}
            ToGateway::Summaries(summaries) => {
                for (stream, summary) in summaries {
                    self.replies.get_mut(&stream.0).unwrap().summary = Some(summary);
                }
            }
            ToGateway::Deliveries(deliveries) => {
                if !self.reading_time.is_zero() {
                    sleep(self.reading_time).await;
                }
                for delivery in deliveries {
                    let reply = self.replies.get_mut(&delivery.stream.0).unwrap();
                    assert_eq!((delivery.from, reply.end), (Position::after(&reply.tokens), None));
                    reply.tokens.extend(delivery.pieces.iter().map(|piece| piece.token));
                    reply.bytes.extend(delivery.pieces.iter().flat_map(|piece| &piece.bytes));
                    reply.end = delivery.end;
                    reply.deliveries += 1;
                }
                self.acknowledged += 1;
                let (messages, took) = (self.acknowledged, self.reading_time);
                if !self.is_congested {
                    self.sender.send(&FromGateway::Acknowledge { messages, took }).await.ok();
                }
            }
        }
    }
}
