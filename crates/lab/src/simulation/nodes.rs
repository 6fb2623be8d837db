//! What runs on each host, and with which settings.

use std::cell::{Cell, RefCell};
use std::num::NonZero;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use anchor::{Anchor, KvCacheSettings, ModelThread, Models, Voter, VoterSettings};
use cost::{Charged, ChargedDraft, Cost, Pacing, TransferCost};
use ledger::{Ledger, Role};
use link::{Identity, Network, Simulated};
use model::SimulatedClock;
use prometheus_client::registry::Registry;
use protocol::Address;
use protocol::cells::Layout;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use replication::MemoryDisk;
use secrets::{Export, Grant, KeyLimits, Keyring, Kind};
use stand_in::{StandInBatchDraft, Target, Weights};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::audit;
use super::bad_copies::BadCopies;
use super::monitor::Monitor;
use super::parts::{CELL_SEEDS, FINGERPRINTS, MODELS, anchor_id, weights};
use crate::faults::{GATEWAYS, Host, Part, WITNESS};
use crate::fleet::{self, Behaviour, Class, Cover, Fleet, Shard};
use crate::history::Setup;
use crate::users::LIMITED_CALLER;

/// The seeds whose clusters also have an operator, who changes keys while faults are inflicted.
pub const CHANGING_KEY_SEEDS: Range<u64> = 2_000_000..3_000_000;
/// The seeds whose clusters have three anchors and a witness.
pub const WITNESS_SEEDS: Range<u64> = 9_000_000..10_000_000;
/// The seeds whose clusters have two or three anchors on each of three sites.
pub const SITE_SEEDS: Range<u64> = 10_000_000..11_000_000;
pub(super) const SITES: u32 = 3;
pub(super) const API_KEYS: [&str; 3] = ["ash", "elm", "oak"];
const LIMITED_KEY: &str = "fir";
/// How many streams that key may have at once.
pub(super) const LIMIT: NonZero<u32> = NonZero::new(2).expect("it is not zero");
pub(super) const OPERATOR_KEY: &str = "yew";
const JOIN_TOKEN: &str = "join";
/// Room for about five of the clients' streams, so that a few dozen clients are an overload.
const CACHE_TOKENS: usize = 600;

/// The hostile behaviours that a seed draws from. The babbler is left out, since its thousand
/// frames a millisecond would take most of a seed's running time.
const HOSTILE: [Behaviour; 11] = [
    Behaviour::Garbage,
    Behaviour::Overconfident,
    Behaviour::Stale,
    Behaviour::Silent,
    Behaviour::Flood,
    Behaviour::Sybil,
    Behaviour::Malformed,
    Behaviour::DeepLiar,
    Behaviour::Late,
    Behaviour::Deaf,
    Behaviour::SlowLoris,
];

/// What one run of a program is given, and what can be seen of it from outside.
#[derive(Clone, Default)]
pub(super) struct Launch {
    pub(super) seed: u64,
    /// Every anchor that its ledger has ever had. A joining anchor or a gateway is given all their addresses.
    pub(super) anchors: Vec<Host>,
    /// The simulated time at which it starts.
    pub(super) started: Duration,
    /// Whether the cluster is yet to be founded.
    pub(super) is_first: bool,
    pub(super) stop: CancellationToken,
    /// The place of an anchor's model in [`MODELS`].
    pub(super) model: usize,
    pub(super) layout: KeptLayout,
    pub(super) metrics: Rc<RefCell<Registry>>,
    pub(super) ledger: Rc<RefCell<Weak<Ledger>>>,
}

/// What a gateway would keep in its secrets folder from one run to the next.
pub(super) type KeptLayout = watch::Sender<Option<Arc<Layout>>>;

impl Host {
    pub(super) fn address(self) -> Address {
        format!("{self}:7000")
    }

    pub(super) fn at(address: &Address) -> Option<Self> {
        address.strip_prefix("anchor-")?.split(':').next()?.parse().ok().map(Self::Anchor)
    }

    fn peer_address(self) -> Address {
        format!("{self}:7001")
    }
}

/// The id of the cluster's witness, if it has one. It joins the anchors that found the cluster.
pub(super) fn witness_of(setup: Setup) -> Option<u32> {
    WITNESS_SEEDS.contains(&setup.seed).then_some(WITNESS)
}

pub(super) fn has_sites(Setup { seed, .. }: Setup) -> bool {
    SITE_SEEDS.contains(&seed) || CELL_SEEDS.contains(&seed) && seed % 2 == 1
}

/// The site of a machine, in a cluster that has sites.
pub(super) fn site_of(host: Host) -> u32 {
    match host {
        Host::Anchor(id) => id % SITES,
        Host::Gateway(number) => number as u32 % SITES,
        Host::Peers => unreachable!("the peers are on no site"),
    }
}

fn anchor_settings(
    setup: Setup,
    id: u32,
    launch: &Launch,
    clock: SimulatedClock,
) -> anchor::Settings {
    let (node, seed) = (Host::Anchor(id), launch.seed);
    let others = launch.anchors.iter().filter(|host| **host != node).map(|host| host.address());
    let founders = Part::of(id).founders(setup);
    let (ids, join) = match founders.contains(&id) {
        true => (founders, Vec::new()),
        false => (id..id + 1, others.collect()),
    };
    let addresses = ids.map(|id| (anchor_id(id), Host::Anchor(id).address())).collect();
    let usual = ledger::Settings::new(anchor_id(id), addresses, CACHE_TOKENS as u64);
    let usual = ledger::Settings { started: usual.started + launch.started, ..usual };
    let (peer_address, retention) = (node.peer_address(), Duration::from_millis(setup.retention));
    // Any restart may be an upgrade or a downgrade, to a release that places streams differently.
    let placement = if seed % 5 < 2 { ledger::Policy::rival() } else { Default::default() };
    let found = launch.is_first;
    let site = site_of(node).to_string().parse().ok().filter(|_| has_sites(setup));
    let changeable_model = setup.cells > 0 && Part::of(id) != Part::Directory;
    // The other cells and the directory get their keys from the first cell.
    let keys = if Part::of(id) == Part::Cell(0) { keyring(setup).grants() } else { Vec::new() };
    // Each run of an anchor has its own sizes, so that copies also fall behind and run out of room.
    let link_gbit = [25.0, 25.0, 10.0, 0.1][seed as usize % 4];
    let kv_cache = KvCacheSettings {
        tokens: CACHE_TOKENS,
        host_tokens: [CACHE_TOKENS * 5 / 2, CACHE_TOKENS, 200][seed as usize % 3],
        link_tokens_per_s: TransferCost::beside(&Cost::reference())
            .link_tokens_per_s(link_gbit, Target::BYTES_PER_TOKEN),
    };
    anchor::Settings {
        ledger: ledger::Settings {
            site: site.unwrap_or_default(),
            peer_address,
            retention,
            seed,
            join,
            found,
            export: Export::of(keys),
            changeable_model,
            tried_models: if changeable_model { FINGERPRINTS.to_vec() } else { Vec::new() },
            placement,
            ..usual
        },
        listen: node.address(),
        peer_listen: node.peer_address(),
        identity: Identity::unchecked(),
        host_file: None,
        counts_file: None,
        max_peers: 64,
        secrets: None,
        model_changes: None,
        draft_models: None,
        model_name: MODELS[launch.model].into(),
        instructions: None,
        kv_cache,
        model_thread: ModelThread::Simulated(clock),
        policy: Default::default(),
    }
}

/// An API key that is the same whenever its seed is run. Each seed has a thread of its own.
fn new_secret(_: Kind, _: &[u8]) -> String {
    thread_local!(static MADE: Cell<u64> = const { Cell::new(0) });
    format!("sk-{}", MADE.replace(MADE.get() + 1))
}

pub(super) fn gateway_urls() -> Vec<String> {
    (0..GATEWAYS).map(|number| format!("http://{}", Host::Gateway(number).address())).collect()
}

/// The key of each caller.
pub(super) fn callers_keys() -> Vec<String> {
    let usual = API_KEYS.into_iter().cycle().take(LIMITED_CALLER);
    usual.chain([LIMITED_KEY]).map(String::from).collect()
}

pub(super) fn limited_key() -> Grant {
    let limits = KeyLimits { at_once: Some(LIMIT), ..KeyLimits::default() };
    Grant::new("limited", Kind::ApiKey, limits, LIMITED_KEY)
}

fn keyring(setup: Setup) -> Keyring {
    let mut keyring = Keyring::default().with(Kind::JoinToken, JOIN_TOKEN);
    keyring.merge((setup.cells > 0).then(limited_key));
    if CHANGING_KEY_SEEDS.contains(&setup.seed) || setup.cells > 0 {
        keyring = keyring.with(Kind::OperatorKey, OPERATOR_KEY);
    }
    API_KEYS.iter().fold(keyring, |keyring, key| keyring.with(Kind::ApiKey, key))
}

pub(super) async fn anchor(
    id: u32,
    setup: Setup,
    launch: Launch,
    network: Arc<dyn Network>,
    disk: MemoryDisk,
    monitor: Monitor,
) -> anyhow::Result<()> {
    let (clock, mut registry) = (SimulatedClock::default(), Registry::default());
    let settings = anchor_settings(setup, id, &launch, clock.clone());
    let is_directory = Part::of(id) == Part::Directory;
    if is_directory || Some(id) == witness_of(setup) {
        let anchor::Settings { ledger, listen, identity, secrets, .. } = settings;
        let role = if is_directory { Role::Directory } else { Role::Witness };
        let ledger = ledger::Settings { role, ..ledger };
        let settings = VoterSettings { ledger, listen, identity, secrets };
        let voter = Voter::start(settings, network, Arc::new(disk), &mut registry).await?;
        launch.metrics.replace(registry);
        return Ok(voter.run(launch.stop.cancelled()).await?);
    }
    let weights = weights(MODELS[launch.model]);
    let mut models =
        Models::new(Box::new(Target::new(weights.clone()).never_rewound()), launch.seed).wrapped(
            |target| Charged::new(target, Cost::reference(), Pacing::Simulated(clock.clone())),
        );
    // About half of all runs of an anchor draft for themselves, so streams move between both kinds.
    if launch.seed % 7 < 4 {
        let model = StandInBatchDraft::new(weights, StandInBatchDraft::AGREEMENT);
        let model = ChargedDraft::new(Box::new(model), Cost::reference(), Pacing::Simulated(clock));
        let sent = models.draft_model_sender().try_send(Box::new(model));
        assert!(sent.is_ok(), "the channel has room for one");
    }
    let network = Arc::new(BadCopies(network, launch.seed));
    let anchor = Anchor::start(settings, models, network, Arc::new(disk), &mut registry).await?;
    launch.metrics.replace(registry);
    let ledger = Rc::new(anchor.ledger().clone());
    launch.ledger.replace(Rc::downgrade(&ledger));
    tokio::select! {
        biased;
        ended = anchor.run(launch.stop.cancelled()) => Ok(ended?),
        never = audit::keep_reading(id, &ledger, CACHE_TOKENS, monitor) => match never {},
    }
}

pub(super) async fn gateway(
    id: usize,
    setup: Setup,
    launch: Launch,
    network: Arc<dyn Network>,
) -> anyhow::Result<()> {
    let (listen, anchors) =
        (Host::Gateway(id).address(), launch.anchors.iter().map(|it| it.address()));
    let usual = gateway::Settings::new(listen, anchors.collect(), keyring(setup), launch.seed);
    let settings = gateway::Settings { new_secret, layout: launch.layout.clone(), ..usual };
    let (identity, stop) = (Identity::unchecked(), launch.stop.cancelled());
    let serving = gateway::run(settings, network, identity, &mut launch.metrics.borrow_mut(), stop);
    Ok(serving.await?)
}

/// Three honest peers, two that earn trust and then lie, and two with other hostile behaviours.
pub(super) fn peers(setup: Setup, random: &mut StdRng) -> impl Future<Output = ()> + use<> {
    let class = |count, behaviour, cover| Class {
        name: format!("{behaviour:?}"),
        count,
        agreement: 0.8,
        tokens_per_s: 200.0,
        prefill_tokens_per_s: 5_000.0,
        round_trip_ms: 0.0,
        behaviour,
        windows_keep: None,
        larger_drafters: Vec::new(),
        recorded: Vec::new(),
        turn_at_s: None,
        cover,
    };
    let mut hostile = || class(1, *HOSTILE.choose(random).expect("there are some"), None);
    let peers = vec![
        class(3, Behaviour::Honest, None),
        class(1, Behaviour::Garbage, Some(Cover::FirstJobs(1))),
        class(1, Behaviour::DeepLiar, Some(Cover::AlternateS(1.0))),
        hostile(),
        hostile(),
    ];
    let cells = Part::all(setup).filter(|&part| part != Part::Directory);
    let founders = cells.flat_map(|cell| cell.founders(setup));
    let settings = fleet::Settings {
        fleet: Fleet { churn_per_minute: 2.0, peers },
        shard: Shard::ALL,
        anchors: founders.map(|id| Host::Anchor(id).peer_address()).collect(),
        join_token: JOIN_TOKEN.into(),
        weights: Weights::built_in(),
        seed: random.random(),
        lying: Default::default(),
    };
    let running = fleet::run(settings, Arc::new(Simulated), &mut Registry::default());
    async { running.await.map(drop).expect("the peers have the right token and vocabulary") }
}
