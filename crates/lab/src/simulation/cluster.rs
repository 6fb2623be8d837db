//! The hosts, the processes on them, and the clock that moves them all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, select};
use link::Simulated;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use turmoil::Sim;

use super::audit::Disks;
use super::monitor::{Monitor, NOW, now};
use super::nodes::{self, API_KEYS, Launch};
use super::panics;
use super::process::{Process, TICK};
use crate::check::Rule;
use crate::client::Client;
use crate::faults::{GATEWAYS, Host};
use crate::history::{Millis, Setup};
use crate::scrape::Metrics;
use crate::users::Users;

const CLIENTS: &str = "clients";
pub(super) const USUAL_LATENCY: Duration = Duration::from_millis(4);

/// Counters that show what a run has been through. Every anchor counts each move and eviction.
const COUNTERS: [(&str, &str, &str); 7] = [
    ("KV tokens imported", "draftmesh_kv_tokens_total", "imported"),
    ("KV tokens rejected", "draftmesh_kv_tokens_total", "rejected"),
    ("drafted tokens accepted", "draftmesh_pass_tokens_total", "draft_accepted"),
    ("drafted tokens rejected", "draftmesh_pass_tokens_total", "draft_rejected"),
    ("streams moved", "draftmesh_ledger_moved_streams_total", ""),
    ("evictions", "draftmesh_ledger_evictions_total", ""),
    ("passes", "draftmesh_passes_total", ""),
];

/// An audit has failed or something has panicked, and the run is over.
pub(super) struct Stopped;

pub(super) struct Cluster {
    /// Declared first, so that the processes go before the hosts that they run on.
    running: BTreeMap<Host, Running>,
    kernels: Rc<RefCell<BTreeMap<Host, Handle>>>,
    spawned: mpsc::UnboundedSender<LocalBoxFuture<'static, ()>>,
    rng: StdRng,
    pub(super) network: Sim<'static>,
    pub(super) peers_leave: Rc<Notify>,
    pub(super) setup: Setup,
    pub(super) users: Arc<Users>,
    /// Whether each client task is done.
    pub(super) clients: Vec<Rc<Cell<bool>>>,
    pub(super) disks: Disks,
    pub(super) monitor: Monitor,
}

struct Running {
    process: Process<anyhow::Result<()>>,
    launch: Launch,
}

impl Cluster {
    /// Hosts on which no node has started yet.
    pub(super) fn new(setup: Setup, mut rng: StdRng, monitor: Monitor) -> Self {
        let mut network = turmoil::Builder::new()
            .rng_seed(rng.random())
            .tick_duration(TICK)
            .max_message_latency(USUAL_LATENCY)
            .tcp_capacity(1 << 16)
            .simulation_duration(Duration::MAX)
            .build();
        let kernels = Rc::new(RefCell::new(BTreeMap::new()));
        for node in nodes(setup) {
            let kernels = kernels.clone();
            network.client(node.to_string(), async move {
                kernels.borrow_mut().insert(node, Handle::current());
                pending().await
            });
        }
        let (mut fleets, peers_leave) = (StdRng::from_rng(&mut rng), Rc::new(Notify::new()));
        let leave = peers_leave.clone();
        network.client(Host::Peers.to_string(), async move {
            loop {
                select(pin!(nodes::peers(setup, &mut fleets)), pin!(leave.notified())).await;
            }
        });
        let (spawned, mut arrivals) = mpsc::unbounded_channel();
        network.client(CLIENTS, async move {
            while let Some(client) = arrivals.recv().await {
                tokio::task::spawn_local(client);
            }
            Ok(())
        });
        network.step().expect("no host fails at once");
        Self {
            running: BTreeMap::new(),
            users: Arc::new(users(setup, monitor.clone())),
            clients: Vec::new(),
            disks: Disks::new(setup.anchors, monitor.clone()),
            kernels,
            spawned,
            rng,
            network,
            peers_leave,
            setup,
            monitor,
        }
    }

    pub(super) fn anchors(&self) -> impl Iterator<Item = Host> + use<> {
        nodes::anchors(self.setup)
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = Host> + use<> {
        nodes(self.setup)
    }

    /// Starts a node, unless it is running.
    pub(super) fn start(&mut self, node: Host) {
        if self.running.contains_key(&node) {
            return;
        }
        let launch = Launch { seed: self.rng.random(), ..Launch::default() };
        let (setup, kernel) = (self.setup, self.kernels.borrow()[&node].clone());
        let process = Process::start(kernel, launch.seed, |network| match node {
            Host::Anchor(id) => {
                let (disk, monitor) = (self.disks.all[id as usize].clone(), self.monitor.clone());
                nodes::anchor(id, setup, launch.clone(), network, disk, monitor).boxed_local()
            }
            Host::Gateway(id) => nodes::gateway(id, setup, launch.clone(), network).boxed_local(),
            Host::Peers => unreachable!("the peers run on their host, and never stop"),
        });
        self.running.insert(node, Running { process, launch });
    }

    /// As SIGKILL would. What was written and not synced stays.
    pub(super) fn kill(&mut self, node: Host) {
        let Host::Anchor(id) = node else { return self.remove(node) };
        // A database that is dropped would otherwise close its file cleanly.
        self.disks.all[id as usize].fail_after(0);
        self.remove(node);
        self.disks.all[id as usize].repair();
    }

    pub(super) fn cut_power(&mut self, anchor: u32) {
        let node = Host::Anchor(anchor);
        self.running.get(&node).inspect(|running| running.process.lose_power());
        self.kill(node);
        self.disks.all[anchor as usize].lose_power();
    }

    /// As SIGTERM would.
    pub(super) fn terminate(&self, node: Host) {
        self.running.get(&node).inspect(|running| running.launch.stop.cancel());
    }

    pub(super) fn set_paused(&mut self, node: Host, paused: bool) {
        if let Some(running) = self.running.get_mut(&node) {
            running.process.paused = paused;
        }
    }

    /// Whether it is running, and has not been asked to stop.
    pub(super) fn is_staying(&self, node: Host) -> bool {
        self.running.get(&node).is_some_and(|running| !running.launch.stop.is_cancelled())
    }

    /// Empty while it is not running.
    pub(super) fn metrics(&self, node: Host) -> Metrics {
        let mut page = String::new();
        if let Some(running) = self.running.get(&node) {
            prometheus_client::encoding::text::encode(&mut page, &running.launch.metrics.borrow())
                .expect("a string takes any text");
        }
        Metrics::parse(&page)
    }

    pub(super) fn leader(&self) -> Option<u32> {
        let leads = |id: &u32| self.metrics(Host::Anchor(*id)).sum("draftmesh_ledger_leader") > 0.0;
        (0..self.setup.anchors).find(leads)
    }

    /// Runs a task on the clients' host. The result is set once it is done.
    pub(super) fn spawn(&mut self, task: impl Future + 'static) -> Rc<Cell<bool>> {
        let done = self.clients.push_mut(Rc::default()).clone();
        let flag = done.clone();
        _ = self.spawned.send(task.map(move |_| flag.set(true)).boxed_local());
        done
    }

    pub(super) fn run(&mut self, time: Millis) -> Result<(), Stopped> {
        let end = now() + time;
        while now() < end {
            self.step();
            if self.monitor.seen().failed || panics::first().is_some() {
                return Err(Stopped);
            }
        }
        Ok(())
    }

    fn step(&mut self) {
        NOW.set(self.network.elapsed().as_millis() as Millis);
        let _now = tracing::error_span!("at", ms = now()).entered();
        self.network.step().expect("no host fails");
        for node in self.nodes() {
            let _node = tracing::error_span!("on", %node).entered();
            let Some(running) = self.running.get_mut(&node) else { continue };
            let Some(exit) = running.process.step() else { continue };
            let excused = match &exit {
                _ if panics::first().is_some() => return,
                Ok(()) => running.launch.stop.is_cancelled(),
                Err(error) => blames_the_disk(error),
            };
            if !excused {
                self.monitor.fail(Rule::Recovers, format!("{node} exited with {exit:?}"));
            }
            tracing::info!(?exit, "exited");
            self.remove(node);
        }
    }

    fn remove(&mut self, node: Host) {
        let metrics = self.metrics(node);
        for (evidence, name, label) in COUNTERS {
            self.monitor.count(evidence, metrics.sum_where(name, label) as u64);
        }
        if metrics.sum("draftmesh_ledger_alarms_total") > 0.0 {
            self.monitor.fail(Rule::NoAlarm, format!("{node} raised an alarm"));
        }
        self.running.remove(&node);
    }
}

fn nodes(setup: Setup) -> impl Iterator<Item = Host> {
    nodes::anchors(setup).chain((0..GATEWAYS).map(Host::Gateway))
}

fn users(setup: Setup, monitor: Monitor) -> Users {
    let url = |number| format!("http://{}", Host::Gateway(number).address());
    let urls: Vec<String> = (0..GATEWAYS).map(url).collect();
    let mut client = Client::new(&urls, &API_KEYS.map(String::from));
    client.http.network = Some(Arc::new(Simulated));
    client.clock = now;
    let mut users = Users::new(client, setup, Arc::new(monitor.clone()));
    users.observer = Box::new(move |chat, attempt| monitor.deliver(chat, attempt, setup.retention));
    users
}

fn blames_the_disk(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(anchor::Error::Ledger(replication::Error::Disk(_))))
}
