//! Whole anchors and a gateway under the benchmark's load, in simulated time, to compare placement
//! policies and to time failovers free of a machine's noise. Only passes and copies take time.

use std::cell::RefCell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anchor::{Anchor, KvCacheSettings, ModelThread, Models};
use clap::{Parser, ValueEnum};
use cost::{Charged, Cost, Pacing, TransferCost};
use draftmesh_lab::client::{Client, Exchange, Outcome};
use draftmesh_lab::fleet::{self, Fleet, Shard};
use draftmesh_lab::load::{Load, Traffic};
use draftmesh_lab::workload::{Requests, Workload};
use link::{Identity, Simulated};
use model::SimulatedClock;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use protocol::AnchorId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use replication::MemoryDisk;
use secrets::{Keyring, Kind};
use stand_in::{Target, Weights};
use tokio::sync::Notify;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

const WARM_UP: Duration = Duration::from_secs(35);

#[derive(Clone, Parser)]
struct Flags {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 3)]
    anchors: u32,
    #[arg(long, default_value_t = 400)]
    clients: usize,
    /// Open-loop arrivals a second, in place of the clients
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 1)]
    turns: usize,
    #[arg(long)]
    fleet: Option<PathBuf>,
    /// How long to measure, from the fault on
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value = "none")]
    fault: Fault,
    /// How long each of three killed anchors takes to start again
    #[arg(long, default_value_t = 300)]
    restart_ms: u64,
    /// The fault hits the ledger's leader
    #[arg(long)]
    leader: bool,
    #[arg(long, default_value_t = 25.0)]
    link_gbit: f64,
    #[arg(long, default_value_t = ledger::Policy::default().prefill_passes)]
    prefill_passes: f64,
    #[arg(long, default_value_t = ledger::Policy::default().imbalance)]
    imbalance: f64,
    /// Print the nodes' logs at this level
    #[arg(long)]
    log: Option<String>,
    #[command(flatten)]
    requests: Requests,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    None,
    /// A process dies, and is started again after 20 s
    Kill,
    /// A machine falls silent
    Silence,
    Sigterm,
    /// Three anchors are killed in turn, each as soon as the last serves again
    ThreeKills,
    /// About every 5 s, some anchor's network stalls for 0.3 to 1.5 s
    Stalls,
}

/// What can be seen of an anchor, and done to it, from outside.
#[derive(Default)]
struct Process {
    metrics: RefCell<Registry>,
    sigterm: Notify,
    sigkill: Notify,
}

struct Cluster {
    sim: turmoil::Sim<'static>,
    anchors: Vec<Rc<Process>>,
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> std::fmt::Result {
        write!(out, "{:?}", turmoil::sim_elapsed().unwrap_or_default())
    }
}

fn main() {
    let flags = Flags::parse();
    if let Some(filter) = &flags.log {
        let logger = tracing_subscriber::fmt().with_timer(SimulatedTime).with_ansi(false);
        logger.with_env_filter(format!("openraft=off,turmoil=off,{filter}")).init();
    }
    let mut cluster = Cluster::start(&flags);
    let exchanges = cluster.add_clients(&flags);
    cluster.wait(WARM_UP - cluster.sim.elapsed());
    let watched = ["ledger_evictions_total", "ledger_moved_streams_total"];
    let leader = cluster.leader();
    let witness = (leader + 2) % flags.anchors;
    let prefilled = cluster.prefilled();
    cluster.inflict(&flags, if flags.leader { leader } else { (leader + 1) % flags.anchors });
    cluster
        .wait((WARM_UP + Duration::from_secs(flags.seconds)).saturating_sub(cluster.sim.elapsed()));
    report(&exchanges.borrow());
    let [evictions, moves] = watched.map(|name| cluster.metric(witness, name));
    println!(" evictions {evictions} moves {moves} prefilled {}", cluster.prefilled() - prefilled);
}

impl Cluster {
    fn start(flags: &Flags) -> Self {
        let mut sim = turmoil::Builder::new()
            .rng_seed(flags.seed)
            .simulation_duration(Duration::MAX)
            .max_message_latency(Duration::from_millis(1))
            .tcp_capacity(1 << 16)
            .build();
        let mut anchors = Vec::new();
        for id in 0..flags.anchors {
            let process = Rc::<Process>::default();
            anchors.push(process.clone());
            let (flags, disk, lives) = (flags.clone(), MemoryDisk::new(), RefCell::new(0..));
            sim.host(host(id), move || {
                let clock = SimulatedClock::default();
                let settings =
                    settings(&flags, id, lives.borrow_mut().next().unwrap_or(0), clock.clone());
                let (process, disk) = (process.clone(), Arc::new(disk.clone()));
                async move {
                    let (model, mut registry) =
                        (Target::new(Weights::built_in()), Registry::default());
                    let models =
                        Models::new(Box::new(model), settings.ledger.seed).wrapped(|target| {
                            Charged::new(target, Cost::reference(), Pacing::Simulated(clock))
                        });
                    let anchor =
                        Anchor::start(settings, models, Arc::new(Simulated), disk, &mut registry)
                            .await?;
                    process.metrics.replace(registry);
                    tokio::select! {
                    ended = anchor.run(process.sigterm.notified()) => return Ok(ended?),
                    () = process.sigkill.notified() => drop(process.metrics.take()),
                    }
                    // Its machine is still there, to refuse connections.
                    std::future::pending().await
                }
            });
        }
        let addresses: Vec<_> = (0..flags.anchors).map(|id| format!("{}:7000", host(id))).collect();
        sim.host("gateway", move || {
            let settings =
                gateway::Settings::new("gateway:80".into(), addresses.clone(), keyring(), 0);
            let (identity, never) = (Identity::unchecked(), std::future::pending());
            let serving = gateway::run(
                settings,
                Arc::new(Simulated),
                identity,
                &mut Registry::default(),
                never,
            );
            async { Ok(serving.await?) }
        });
        let mut cluster = Self { sim, anchors };
        cluster.wait(Duration::from_secs(2));
        if let Some(path) = &flags.fleet {
            let settings = fleet::Settings {
                fleet: Fleet::read(path).expect("the fleet file is readable"),
                shard: Shard::ALL,
                anchors: (0..flags.anchors).map(|id| format!("{}:7001", host(id))).collect(),
                join_token: "join".into(),
                weights: Weights::built_in(),
                seed: flags.seed,
                lying: Default::default(),
            };
            cluster.sim.client("peers", async move {
                Ok(fleet::run(settings, Arc::new(Simulated), &mut Registry::default())
                    .await
                    .map(drop)?)
            });
        }
        cluster
    }

    /// Returns the exchanges as they end, with their times on the simulation's clock.
    fn add_clients(&mut self, flags: &Flags) -> Rc<RefCell<Vec<Exchange>>> {
        let exchanges = Rc::<RefCell<Vec<Exchange>>>::default();
        let (ended, began) = (exchanges.clone(), self.sim.elapsed());
        let workload = Workload::new(Weights::built_in(), flags.seed).with(flags.requests);
        let closed = Traffic::Closed { clients: flags.clients, turns: flags.turns };
        let traffic = flags.rate.map_or(closed, |per_second| Traffic::Open { per_second });
        self.sim.client("clients", async move {
            let mut client = Client::new(&["http://gateway:80".into()], &keys());
            client.http.network = Some(Arc::new(Simulated));
            let mut load = Load::start(client, workload, traffic);
            loop {
                let mut exchange = load.next().await;
                exchange
                    .arrivals
                    .iter_mut()
                    .chain([&mut exchange.sent])
                    .for_each(|at| *at += began);
                ended.borrow_mut().push(exchange);
            }
        });
        exchanges
    }

    fn inflict(&mut self, flags: &Flags, victim: u32) {
        match flags.fault {
            Fault::None => {}
            Fault::Kill => {
                self.anchors[victim as usize].sigkill.notify_one();
                self.wait(Duration::from_secs(20));
                self.sim.bounce(host(victim));
            }
            Fault::Silence => {
                self.others(victim).iter().for_each(|it| self.sim.partition(host(victim), &**it))
            }
            Fault::Sigterm => {
                self.anchors[victim as usize].sigterm.notify_one();
                let asked = self.sim.elapsed();
                while self.sim.is_host_running(host(victim)) {
                    self.wait(Duration::from_millis(10));
                }
                print!("exited after {:?} ", self.sim.elapsed() - asked);
            }
            Fault::ThreeKills => {
                for id in (victim..victim + 3).map(|id| id % flags.anchors) {
                    self.anchors[id as usize].sigkill.notify_one();
                    self.wait(Duration::from_millis(flags.restart_ms));
                    self.sim.bounce(host(id));
                    while self.metric(id, "serving") == 0.0 {
                        self.wait(Duration::from_millis(10));
                    }
                }
            }
            Fault::Stalls => {
                let mut rng = StdRng::seed_from_u64(flags.seed);
                for _ in 0..flags.seconds / 5 {
                    let id = rng.random_range(0..flags.anchors);
                    let stall = Duration::from_millis(rng.random_range(300..1500));
                    self.others(id).iter().for_each(|other| self.sim.hold(host(id), &**other));
                    self.wait(stall);
                    self.others(id).iter().for_each(|other| self.sim.release(host(id), &**other));
                    self.wait(Duration::from_secs(5) - stall);
                }
            }
        }
    }

    fn others(&self, anchor: u32) -> Vec<String> {
        let others = (0..self.anchors.len() as u32).filter(|&id| id != anchor);
        others.map(host).chain(["gateway".into()]).collect()
    }

    fn wait(&mut self, time: Duration) {
        let until = self.sim.elapsed() + time;
        while self.sim.elapsed() < until {
            self.sim.step().expect("no node fails");
        }
    }

    fn leader(&self) -> u32 {
        (0..self.anchors.len() as u32)
            .find(|&id| self.metric(id, "ledger_leader") > 0.0)
            .expect("one leads")
    }

    fn prefilled(&self) -> f64 {
        (0..self.anchors.len() as u32)
            .map(|id| self.metric(id, "pass_tokens_total{kind=\"prompt\"}"))
            .sum()
    }

    fn metric(&self, anchor: u32, name: &str) -> f64 {
        let mut page = String::new();
        encode(&mut page, &self.anchors[anchor as usize].metrics.borrow())
            .expect("a string takes anything");
        let value =
            |line: &str| line.strip_prefix("draftmesh_")?.strip_prefix(name)?.trim().parse().ok();
        page.lines().find_map(value).unwrap_or(0.0)
    }
}

fn report(exchanges: &[Exchange]) {
    let measured =
        || exchanges.iter().filter(|it| *it.arrivals.last().unwrap_or(&it.sent) > WARM_UP);
    let show = |name, measure: fn(&Exchange) -> Option<Duration>, quantiles: &[f64]| {
        let mut times: Vec<Duration> = measured().filter_map(measure).collect();
        times.sort_unstable();
        let ms = |it: &f64| times[((times.len() - 1) as f64 * it) as usize].as_secs_f64() * 1e3;
        let figures: Vec<_> = quantiles.iter().map(|it| format!("{:.1}", ms(it))).collect();
        print!("{name} {} ", figures.join("/"));
    };
    show("TPOT", Exchange::tpot, &[0.5, 0.99]);
    show("TTFT", Exchange::ttft, &[0.5, 0.9, 0.99, 1.0]);
    show("gap", |exchange| Some(exchange.longest_gap()), &[0.5, 0.9, 1.0]);
    let refused = |exchange: &&Exchange| matches!(exchange.outcome, Outcome::Refused(_));
    let (all, finished) =
        (exchanges.iter().filter(refused), measured().filter(|it| it.is_finished()));
    print!(
        "finished {} refused {} ({} in all)",
        finished.count(),
        measured().filter(refused).count(),
        all.count()
    );
}

fn settings(flags: &Flags, id: u32, life: u64, clock: SimulatedClock) -> anchor::Settings {
    let cost = Cost::named("reference").expect("it is built in");
    let founders = (0..flags.anchors).map(|id| (AnchorId(id), format!("{}:7000", host(id))));
    let usual = ledger::Settings::new(AnchorId(id), founders.collect(), cost.cache_tokens as u64);
    let placement = ledger::Policy {
        prefill_passes: flags.prefill_passes,
        imbalance: flags.imbalance,
        ..usual.placement
    };
    let (peer_address, seed) =
        (format!("{}:7001", host(id)), flags.seed << 16 | life << 8 | u64::from(id));
    anchor::Settings {
        listen: format!("{}:7000", host(id)),
        peer_listen: peer_address.clone(),
        ledger: ledger::Settings { peer_address, seed, placement, found: life == 0, ..usual },
        identity: Identity::unchecked(),
        keyring: keyring(),
        max_peers: 10_000,
        secrets: None,
        draft_model: None,
        model_name: "stand-in".into(),
        kv_cache: KvCacheSettings::new(
            cost.cache_tokens,
            TransferCost::beside(&cost).link_tokens_per_s(flags.link_gbit, Target::BYTES_PER_TOKEN),
        ),
        model_thread: ModelThread::Simulated(clock),
        policy: Default::default(),
    }
}

fn host(anchor: u32) -> String {
    AnchorId(anchor).to_string()
}

fn keys() -> Vec<String> {
    (0..21).map(|key| format!("key-{key}")).collect()
}

fn keyring() -> Keyring {
    let keyring = Keyring::default().with(Kind::JoinToken, "join");
    keys().iter().fold(keyring, |keyring, key| keyring.with(Kind::ApiKey, key))
}
