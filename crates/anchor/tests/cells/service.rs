//! Two cells and a directory on a simulated network, and a client that plays their gateway and operator.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cost::{Charged, Cost, Pacing};
use draftmesh_anchor::{
    Anchor, Error, KvCacheSettings, ModelThread, Models, Settings, Voter, VoterSettings,
};
use ledger::Role;
use link::{Identity, Links, Purpose, Simulated};
use model::{Chat, Fingerprint, Message, SimulatedClock};
use prometheus_client::registry::Registry;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest, ServiceStatus};
use protocol::cells::{Claim, ClaimRequest, RouteRequest, Routing, Stage};
use protocol::export::Export;
use protocol::keys::{Grant, KeyAction, KeyLimits, KeyRefusal, Kind};
use protocol::serving::{FromGateway, OpenStream, Opened, Refusal, ToGateway};
use protocol::usage::{Day, Today};
use protocol::{Address, AnchorId, CellId, ChatTurn, Privacy, Site, StreamId};
use replication::operator::{plan_recovery, recover};
use replication::{DiskCopy, MemoryDisk};
use secrets::Folder;
use secrets::remote::Reading;
use stand_in::{Target, Weights};
use tokio::time::sleep;

use crate::earlier_release;

/// The first two groups of three nodes are the cells of those numbers, and this one is the directory.
pub(crate) const DIRECTORY: u16 = 2;
/// This group is started only to replace that directory.
pub(crate) const SUCCESSOR: u16 = 3;
/// This group is started only where two cells are too few.
pub(crate) const THIRD_CELL: u16 = 4;
pub(crate) const RETENTION: Duration = Duration::from_secs(10);
pub(crate) const SEEDS_PER_START: u64 = 10_000;
/// The simulated time that the earlier release is given to found its ledger.
pub(crate) const FOUNDING: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);
/// What a node of a directory gives as its model's fingerprint.
const NO_MODEL: Fingerprint = Fingerprint([0xff; 16]);

/// Changes the settings of an anchor of the cell that has this number.
type Adjust = fn(u16, &mut Settings);

#[derive(Clone, Copy, Default)]
pub(crate) struct Setup {
    /// The second cell has another model, with another vocabulary.
    pub has_two_models: bool,
    /// Each group has a node on each of three sites.
    pub has_sites: bool,
    /// An anchor that is restarted has that other model, under the name of its first.
    pub restarts_with_other_weights: bool,
    /// This cell, or the directory, is founded at ledger version 20. A restart upgrades its first two nodes.
    /// The third then stays down, and so holds the version at 22.
    pub old_group: Option<u16>,
    /// Every node runs the last release until it is restarted.
    pub begins_with_last_release: bool,
    /// The record of a private chat lasts this long, in place of a day.
    pub privacy_memory: Option<Duration>,
    pub adjust: Option<Adjust>,
}

impl Setup {
    pub(crate) const TWO_MODELS: Self = Self {
        has_two_models: true,
        has_sites: false,
        restarts_with_other_weights: false,
        old_group: None,
        begins_with_last_release: false,
        privacy_memory: None,
        adjust: None,
    };

    fn is_other(self, cell: u16) -> bool {
        self.has_two_models && cell == 1
    }

    pub(crate) fn weights(self, cell: u16) -> Arc<Weights> {
        match self.is_other(cell) {
            true => Weights::from_corpus(&Weights::built_in().prose(1, 60_000)).unwrap(),
            false => Weights::built_in(),
        }
    }
}

pub(crate) struct Service {
    pub setup: Setup,
    pub sim: turmoil::Sim<'static>,
    pub disks: [MemoryDisk; 15],
    clients: usize,
}

impl Service {
    /// Starts every node. The directory has no cells yet.
    pub(crate) fn apart() -> Self {
        Self::with(Setup::default())
    }

    /// The same, once `adjust` has seen each anchor's settings.
    pub(crate) fn apart_with(adjust: Adjust) -> Self {
        Self::with(Setup { adjust: Some(adjust), ..Setup::default() })
    }

    pub(crate) fn with(setup: Setup) -> Self {
        let mut sim = turmoil::Builder::new()
            .rng_seed(1)
            .simulation_duration(Duration::from_secs(150))
            .max_message_latency(Duration::from_millis(2))
            .tcp_capacity(1 << 16)
            .build();
        let disks: [MemoryDisk; 15] = Default::default();
        for (id, disk) in (0..nodes(DIRECTORY).end).zip(disks.clone()) {
            add_node(&mut sim, id, disk, setup);
        }
        Self { sim, setup, disks, clients: 0 }
    }

    /// As `apart`, but the directory is in mid-upgrade, and was founded at ledger version 20.
    pub(crate) fn apart_in_mid_upgrade() -> Self {
        Self::apart_in_mid_upgrade_with(DIRECTORY, |_, _| {})
    }

    /// The same for any `group`, once `adjust` has seen each anchor's settings.
    pub(crate) fn apart_in_mid_upgrade_with(group: u16, adjust: Adjust) -> Self {
        let setup = Setup { old_group: Some(group), adjust: Some(adjust), ..Setup::default() };
        let mut service = Self::with(setup);
        service.run(async { sleep(FOUNDING).await });
        service.restart(nodes(group));
        service
    }

    /// Returns once both cells serve.
    pub(crate) fn joined() -> Self {
        Self::apart().adding_both()
    }

    pub(crate) fn adding_both(mut self) -> Self {
        (0..2).for_each(|cell| self.run(add(cell)));
        self
    }

    pub(crate) fn run<T: 'static>(&mut self, script: impl Future<Output = T> + 'static) -> T {
        let result = Rc::new(RefCell::new(None));
        let slot = result.clone();
        self.clients += 1;
        self.sim.client(format!("client-{}", self.clients), async move {
            slot.replace(Some(script.await));
            Ok(())
        });
        self.sim.run().unwrap();
        result.take().unwrap()
    }

    pub(crate) fn cut_power(&mut self, ids: Range<u32>) {
        for id in ids {
            self.disks[id as usize].lose_power();
            self.sim.crash(host(id));
        }
    }

    /// Loses a group's nodes but the first, and forces a recovery from an `old` copy of that one's disk.
    pub(crate) fn recover(&mut self, group: u16, old: &DiskCopy) {
        let survivor = nodes(group).start;
        self.cut_power(nodes(group));
        self.disks[survivor as usize].roll_back(old);
        self.restart(survivor..survivor + 1);
        self.run(async move {
            let (links, nodes) = (links(), addresses(group));
            let plan = eventually(async || plan_recovery(&links, &nodes).await.ok()).await;
            recover(&links, &nodes, &plan, Duration::from_secs(30)).await.unwrap();
        });
    }

    /// Founds a second directory, which has no cells. Its first node may be given a secrets folder.
    pub(crate) fn found_successor(&mut self, mut secrets: Option<Folder>) {
        for id in nodes(SUCCESSOR) {
            let (setup, secrets) = (self.setup, secrets.take());
            self.sim
                .host(host(id), move || node(id, 0, MemoryDisk::default(), setup, secrets.clone()));
        }
    }

    /// Founds a third cell, and returns once it serves.
    pub(crate) fn add_third_cell(&mut self) {
        for id in nodes(THIRD_CELL) {
            add_node(&mut self.sim, id, self.disks[id as usize].clone(), self.setup);
        }
        self.run(insist(DIRECTORY, CellsRequest::Add(addresses(THIRD_CELL))));
        self.run(until(|service| service.layout.serving().count() == 3));
    }

    /// Loses the directory, and has a new one begin to take the service over through `cell`.
    pub(crate) fn replace_directory(&mut self, cell: u16) {
        self.cut_power(nodes(DIRECTORY));
        self.found_successor(None);
        self.run(insist(SUCCESSOR, CellsRequest::Add(addresses(cell))));
    }

    pub(crate) fn restart(&mut self, ids: Range<u32>) {
        ids.for_each(|id| self.sim.bounce(host(id)));
    }
}

fn add_node(sim: &mut turmoil::Sim<'static>, id: u32, disk: MemoryDisk, setup: Setup) {
    let starts = RefCell::new(0..);
    sim.host(host(id), move || {
        node(id, starts.borrow_mut().next().unwrap(), disk.clone(), setup, None)
    });
}

/// Runs one node, and starts it again whenever its ledger asks for that.
async fn node(
    id: u32,
    start: u64,
    disk: MemoryDisk,
    setup: Setup,
    secrets: Option<Folder>,
) -> turmoil::Result {
    let (group, cost) = ((id / 3) as u16, Cost::reference());
    let is_old = setup.old_group == Some(group);
    if is_old && start > 0 && id + 1 == nodes(group).end {
        return std::future::pending().await;
    }
    let model = || match group {
        DIRECTORY => NO_MODEL,
        cell => model::model_id(&mut Target::new(setup.weights(cell))),
    };
    for restart in 0.. {
        let anchors = nodes(group).map(AnchorId).zip(addresses(group)).collect();
        let mut ledger = ledger::Settings {
            role: if matches!(group, DIRECTORY | SUCCESSOR) {
                Role::Directory
            } else {
                Role::Anchor
            },
            site: if setup.has_sites { site(id) } else { Site::default() },
            retention: RETENTION,
            today: || Today { day: Day(20_270_315), ..Today::default() },
            seed: SEEDS_PER_START * start + 100 * restart + u64::from(id),
            found: start + restart == 0,
            // Two nodes that start together would otherwise wait for the third.
            trust_disk: is_old,
            export: Export::of(grants().into_iter().filter(|_| group == 0)),
            peer_address: peer_address(id),
            ..ledger::Settings::new(AnchorId(id), anchors, cost.cache_tokens as u64)
        };
        ledger.privacy_memory = setup.privacy_memory.unwrap_or(ledger.privacy_memory);
        let ended = match start {
            0 if is_old => earlier_release::run::<20>(ledger, model(), links(), disk.clone())
                .await
                .map_err(Error::Ledger),
            0 if setup.begins_with_last_release => {
                earlier_release::run::<22>(ledger, model(), links(), disk.clone())
                    .await
                    .map_err(Error::Ledger)
            }
            _ => run(ledger, cost, Arc::new(disk.clone()), setup, secrets.clone()).await,
        };
        match ended {
            Err(Error::Ledger(error)) if error.needs_restart() => sleep(POLL).await,
            ended => ended?,
        }
    }
    Ok(())
}

async fn run(
    ledger: ledger::Settings,
    cost: Cost,
    disk: Arc<MemoryDisk>,
    setup: Setup,
    secrets: Option<Folder>,
) -> Result<(), Error> {
    let (listen, identity) = (ledger.anchors[&ledger.id].clone(), Identity::unchecked());
    let (network, registry, never) =
        (Arc::new(Simulated), &mut Registry::default(), std::future::pending::<()>());
    if ledger.role == Role::Directory {
        let settings = VoterSettings { ledger, listen, identity, secrets };
        return Voter::start(settings, network, disk, registry).await?.run(never).await;
    }
    let (clock, cell) = (SimulatedClock::default(), (ledger.id.0 / 3) as u16);
    let weights = match setup.restarts_with_other_weights && ledger.seed >= SEEDS_PER_START {
        true => Setup::TWO_MODELS.weights(1),
        false => setup.weights(cell),
    };
    let models = Models::new(Box::new(Target::new(weights)), ledger.seed)
        .wrapped(|model| Charged::new(model, cost, Pacing::Simulated(clock.clone())));
    let mut settings = Settings {
        peer_listen: ledger.peer_address.clone(),
        model_name: if setup.is_other(cell) { "other" } else { "stand-in" }.into(),
        kv_cache: KvCacheSettings::new(cost.cache_tokens, 0.0),
        model_thread: ModelThread::Simulated(clock),
        policy: Default::default(),
        max_peers: 400,
        ledger,
        listen,
        identity,
        host_file: None,
        counts_file: None,
        secrets: None,
        model_changes: None,
        draft_models: None,
        instructions: None,
    };
    setup.adjust.inspect(|adjust| adjust(cell, &mut settings));
    Anchor::start(settings, models, network, disk, registry).await?.run(never).await
}

pub(crate) fn nodes(group: u16) -> Range<u32> {
    3 * u32::from(group)..3 * u32::from(group + 1)
}

pub(crate) fn site(id: u32) -> Site {
    format!("site-{}", id % 3).parse().unwrap()
}

pub(crate) fn host(id: u32) -> String {
    AnchorId(id).to_string()
}

/// Each node of one group with each of another, by their hosts.
pub(crate) fn paths(one: u16, other: u16) -> impl Iterator<Item = (String, String)> {
    nodes(one).flat_map(move |from| nodes(other).map(move |to| (host(from), host(to))))
}

pub(crate) fn addresses(group: u16) -> Vec<Address> {
    nodes(group).map(|id| format!("{}:7000", host(id))).collect()
}

pub(crate) fn peer_address(id: u32) -> Address {
    format!("{}:7001", host(id))
}

pub(crate) fn links() -> Links {
    Links::new(Arc::new(Simulated), Identity::unchecked())
}

/// The API key named "key", which only the first cell is founded with.
pub(crate) fn key() -> Grant {
    Grant::new("key", Kind::ApiKey, KeyLimits::default(), "key")
}

/// An API key that may have this many streams running.
pub(crate) fn limited_key(at_once: u32) -> Grant {
    let limits = KeyLimits { at_once: at_once.try_into().ok(), ..KeyLimits::default() };
    Grant::new(&format!("key-{at_once}"), Kind::ApiKey, limits, &at_once.to_string())
}

/// The operator key whose secret is "op".
pub(crate) fn operator() -> Grant {
    Grant::new("op", Kind::OperatorKey, KeyLimits::default(), "op")
}

pub(crate) fn with_operator(_: u16, settings: &mut Settings) {
    settings.ledger.export.keys.merge([operator()]);
}

/// What the first cell is founded with.
fn grants() -> [Grant; 5] {
    let token = |name, terminals: u32| {
        let limits = KeyLimits { terminals: terminals.try_into().ok(), ..KeyLimits::default() };
        Grant::new(name, Kind::JoinToken, limits, name)
    };
    [key(), limited_key(1), limited_key(6), token("token", 0), token("ten", 10)]
}

/// A turn of the one chat that these tests hold.
pub(crate) fn opening(stream: u128, routing: Option<Routing>) -> OpenStream {
    OpenStream { routing, ..first_turn(stream, "When do you close?") }
}

/// The turn that begins a chat with this `question`.
pub(crate) fn first_turn(stream: u128, question: &str) -> OpenStream {
    let question = Message::new(model::Role::User, question);
    let chat = Chat { max_tokens: Some(20), ..Chat::new(vec![question]) };
    OpenStream::new(StreamId(stream), key().caller(), chat)
}

/// Sends a gateway's request to the first node of a group once that serves, and returns the answer.
pub(crate) async fn ask<T>(
    group: u16,
    request: FromGateway,
    answer: impl Fn(ToGateway) -> Option<T>,
) -> T {
    let attempt = async || {
        let link = links().dial(&addresses(group)[0], Purpose::Gateway).await?;
        let (mut sender, mut receiver) = link.split();
        while !matches!(receiver.recv().await?, ToGateway::Status(it) if it.serving) {}
        sender.send(&request).await?;
        loop {
            if let Some(answer) = answer(receiver.recv().await?) {
                return Ok::<_, link::Error>(answer);
            }
        }
    };
    eventually(async || attempt().await.ok()).await
}

pub(crate) async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    loop {
        match attempt().await {
            Some(outcome) => return outcome,
            None => sleep(POLL).await,
        }
    }
}

pub(crate) async fn open(cell: u16, opening: OpenStream) -> Result<Opened, Refusal> {
    let answer = |it| if let ToGateway::Opened { outcome, .. } = it { Some(outcome) } else { None };
    ask(cell, FromGateway::Open { request_id: 0, opening }, answer).await.map(|mut it| it.remove(0))
}

/// Asks for a claim on `cell`, and for the level of the chat, until the directory answers.
pub(crate) async fn route(stream: u128, cell: u16, fenced: Option<Claim>) -> Routing {
    let claim = Some(ClaimRequest { stream: StreamId(stream), cell: Some(CellId(cell)), fenced });
    let opening = opening(stream, None);
    let request = RouteRequest { account: opening.account, claim, turn: Some(opening.turn()) };
    route_at(DIRECTORY, request).await
}

/// The level that this directory gives a turn, if it can tell.
pub(crate) async fn level_at(directory: u16, turn: ChatTurn) -> Option<Privacy> {
    let request = RouteRequest { account: opening(0, None).account, claim: None, turn: Some(turn) };
    route_at(directory, request).await.chat_privacy
}

async fn route_at(directory: u16, request: RouteRequest) -> Routing {
    let answer = |it| if let ToGateway::Routed { outcome, .. } = it { Some(outcome) } else { None };
    let question = FromGateway::Route { request_id: 0, request };
    eventually(async || ask(directory, question.clone(), answer).await.ok()).await
}

pub(crate) async fn operate(request: CellsRequest) -> Result<ServiceStatus, CellsError> {
    operate_at(DIRECTORY, request).await
}

pub(crate) async fn change(cell: u16, change: CellChange) {
    operate(CellsRequest::Change(CellId(cell), change)).await.unwrap();
}

/// Repeats a request until this directory has carried it out.
pub(crate) async fn insist(directory: u16, request: CellsRequest) -> ServiceStatus {
    eventually(async || operate_at(directory, request.clone()).await.ok()).await
}

pub(crate) async fn operate_at(
    directory: u16,
    request: CellsRequest,
) -> Result<ServiceStatus, CellsError> {
    let attempt = async {
        let link = links().dial(&addresses(directory)[0], Purpose::Directory).await?;
        directory::operate(link, &request).await
    };
    attempt.await.unwrap_or(Err(CellsError::Unavailable))
}

pub(crate) async fn until(condition: impl Fn(&ServiceStatus) -> bool) {
    eventually(async || operate(CellsRequest::List).await.ok().filter(&condition)).await;
}

pub(crate) async fn add(cell: u16) {
    let added = eventually(async || operate(CellsRequest::Add(addresses(cell))).await.ok()).await;
    assert_eq!(added.added, Some(CellId(cell)));
    until(|service| service.layout.stage(CellId(cell)) == Some(Stage::Serving)).await;
}

/// Asks a group to revoke the key, as `draftmesh secrets` would.
pub(crate) async fn revoke(group: u16) -> Result<(), KeyRefusal> {
    let read = async || Reading::of_first(&links(), &addresses(group), None).await.ok();
    let mut reading = eventually(read).await;
    reading.send(reading.request_for(KeyAction::Revoke("key".into()))).await.unwrap()
}
