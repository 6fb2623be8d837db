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
use ledger::Ledger;
use link::Simulated;
use protocol::Address;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;
use turmoil::Sim;

use super::audit::Disks;
use super::cell_audit::CellAudit;
use super::monitor::{Monitor, NOW, now};
use super::nodes::{self, KeptLayout, Launch};
use super::panics;
use super::parts::FINGERPRINTS;
use super::process::{Process, TICK};
use crate::check::Rule;
use crate::client::Client;
use crate::faults::{Firewall, GATEWAYS, Host, Part};
use crate::history::{Millis, Setup};
use crate::scrape::Metrics;
use crate::users::Users;

/// The longest that a recovery may take.
const RECOVERY: Millis = 20_000;
const POLL: Millis = 50;
/// How often the audit of cells reads the streams that run, and those that have ended.
const AUDIT_RUNNING: Millis = 10;
const AUDIT_ENDED: Millis = 1_000;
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

/// Set once a task is done.
pub(super) type Done = Rc<Cell<bool>>;

pub(super) struct Cluster {
    /// The running processes. This field comes first, so that they are dropped before the hosts
    /// that they run on.
    running: BTreeMap<Host, Running>,
    kernels: Rc<RefCell<BTreeMap<Host, Handle>>>,
    spawned: mpsc::UnboundedSender<LocalBoxFuture<'static, ()>>,
    rng: StdRng,
    pub(super) network: Sim<'static>,
    pub(super) firewall: Firewall,
    /// Replaces every peer by a new one.
    pub(super) peers_leave: Rc<Notify>,
    /// Switches the peers off for good.
    pub(super) peers_off: CancellationToken,
    /// The anchors that should run. Of these, some are being removed, and some drained.
    pub(super) members: Vec<u32>,
    pub(super) leaving: BTreeMap<u32, Done>,
    pub(super) drained: Vec<(u32, Done)>,
    /// The ledger that faults are inflicted on.
    pub(super) aim: Part,
    /// Whether the operator has begun to add the cells to their directory.
    pub(super) has_cells: bool,
    /// Whether the operator has ordered any change of model.
    pub(super) has_second_model: bool,
    /// Whether each of the operator's orders for cells has been carried out.
    pub(super) orders: Vec<Done>,
    /// For each anchor that has changed its model, the place of the new one in `MODELS`.
    pub(super) models: BTreeMap<u32, usize>,
    layouts: BTreeMap<Host, KeptLayout>,
    cell_audit: CellAudit,
    /// Whether a recovery has been ordered, after which an anchor may restart itself to follow it.
    pub(super) was_recovered: bool,
    pub(super) setup: Setup,
    pub(super) users: Arc<Users>,
    /// Whether each client task is done.
    pub(super) clients: Vec<Done>,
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
        let (mut fleets, peers_leave) = (StdRng::from_rng(&mut rng), Rc::new(Notify::new()));
        let (leave, peers_off) = (peers_leave.clone(), CancellationToken::new());
        let peers = peers_off.clone().run_until_cancelled_owned(async move {
            loop {
                select(pin!(nodes::peers(setup, &mut fleets)), pin!(leave.notified())).await;
            }
        });
        network.client(Host::Peers.to_string(), peers.then(|_: Option<()>| pending()));
        let (spawned, mut arrivals) = mpsc::unbounded_channel();
        network.client(CLIENTS, async move {
            while let Some(client) = arrivals.recv().await {
                tokio::task::spawn_local(client);
            }
            Ok(())
        });
        let founders = Part::all(setup).flat_map(|part| part.founders(setup));
        let mut cluster = Self {
            running: BTreeMap::new(),
            kernels: Rc::default(),
            firewall: Firewall::default(),
            members: founders.chain(nodes::witness_of(setup)).collect(),
            aim: Part::Cell(0),
            has_cells: false,
            has_second_model: false,
            orders: Vec::new(),
            models: BTreeMap::new(),
            layouts: BTreeMap::new(),
            cell_audit: CellAudit::new(monitor.clone()),
            leaving: BTreeMap::new(),
            drained: Vec::new(),
            was_recovered: false,
            users: Arc::new(users(setup, monitor.clone())),
            clients: Vec::new(),
            disks: Disks::new(monitor.clone()),
            spawned,
            rng,
            network,
            peers_leave,
            peers_off,
            setup,
            monitor,
        };
        cluster.nodes().for_each(|host| cluster.add_host(host));
        cluster
    }

    /// Adds a machine with no program running. This takes one tick of simulated time.
    pub(super) fn add_host(&mut self, host: Host) {
        if let Host::Anchor(id) = host {
            self.disks.add(id);
            let mut seen = self.monitor.seen();
            seen.most_anchors = seen.most_anchors.max(self.members_of(Part::of(id)).count());
        }
        let kernels = self.kernels.clone();
        self.network.client(host.to_string(), async move {
            kernels.borrow_mut().insert(host, Handle::current());
            pending().await
        });
        self.step();
    }

    /// Every machine that has ever run a node.
    pub(super) fn hosts(&self) -> Vec<Host> {
        self.kernels.borrow().keys().copied().collect()
    }

    /// The anchors that should serve.
    pub(super) fn anchors(&self) -> impl Iterator<Item = Host> + use<> {
        self.members.clone().into_iter().map(Host::Anchor)
    }

    /// Those of one ledger.
    pub(super) fn members_of(&self, part: Part) -> impl Iterator<Item = u32> {
        self.members.iter().copied().filter(move |&id| Part::of(id) == part)
    }

    pub(super) fn addresses(&self, part: Part) -> Vec<Address> {
        self.members_of(part).map(|id| Host::Anchor(id).address()).collect()
    }

    /// The replica of a running anchor that has a model.
    pub(super) fn ledger(&self, id: u32) -> Option<Rc<Ledger>> {
        self.running.get(&Host::Anchor(id))?.launch.ledger.borrow().upgrade()
    }

    /// The anchors that should serve, and the gateways.
    pub(super) fn nodes(&self) -> impl Iterator<Item = Host> + use<> {
        self.anchors().chain((0..GATEWAYS).map(Host::Gateway))
    }

    /// Starts a node, unless it is running.
    pub(super) fn start(&mut self, node: Host) {
        if self.running.contains_key(&node) {
            return;
        }
        // A gateway is told only of the first cell.
        let id = if let Host::Anchor(id) = node { id } else { 0 };
        let is_fellow =
            |host: &Host| matches!(*host, Host::Anchor(it) if Part::of(it) == Part::of(id));
        let anchors = self.hosts().into_iter().filter(is_fellow);
        let launch = Launch {
            model: self.models.get(&id).copied().unwrap_or(0),
            layout: self.layouts.entry(node).or_default().clone(),
            seed: self.rng.random(),
            anchors: anchors.collect(),
            started: Duration::from_millis(now()),
            is_first: self.clients.is_empty(),
            ..Launch::default()
        };
        let (setup, kernel) = (self.setup, self.kernels.borrow()[&node].clone());
        let firewall = self.firewall.clone();
        let process = Process::start(node, kernel, firewall, launch.seed, |network| match node {
            Host::Anchor(id) => {
                let (disk, monitor) = (self.disks.all[&id].clone(), self.monitor.clone());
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
        // Make the disk refuse further writes. Otherwise dropping the database would close its file
        // cleanly, which a kill does not.
        self.disks.all[&id].fail_after(0);
        self.remove(node);
        self.disks.all[&id].repair();
    }

    pub(super) fn cut_power(&mut self, anchor: u32) {
        let node = Host::Anchor(anchor);
        self.running.get(&node).inspect(|running| running.process.lose_power());
        self.kill(node);
        self.disks.all[&anchor].lose_power();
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

    pub(super) fn is_running(&self, node: Host) -> bool {
        self.running.contains_key(&node)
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

    /// Whether an anchor serves, or a node with no model is up to date.
    pub(super) fn is_ready(&self, node: Host) -> bool {
        let metrics = self.metrics(node);
        ["serving", "witness_ready", "directory_ready"]
            .iter()
            .any(|it| metrics.sum(&format!("draftmesh_{it}")) > 0.0)
    }

    pub(super) fn leader(&self) -> Option<u32> {
        let leads = |id: &u32| self.metrics(Host::Anchor(*id)).sum("draftmesh_ledger_leader") > 0.0;
        self.members_of(self.aim).find(leads)
    }

    /// Runs a task on the clients' host.
    pub(super) fn spawn(&mut self, task: impl Future + 'static) -> Done {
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

    /// Calls `holds` until it is true, which must take no longer than a recovery may.
    pub(super) fn wait_for(
        &mut self,
        awaited: &str,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Stopped> {
        let deadline = now() + RECOVERY;
        while !holds(self) {
            if now() > deadline {
                self.monitor.fail(Rule::Recovers, format!("waited in vain for {awaited}"));
            }
            self.run(POLL)?;
        }
        Ok(())
    }

    fn step(&mut self) {
        NOW.set(self.network.elapsed().as_millis() as Millis);
        let _now = tracing::error_span!("at", ms = now()).entered();
        self.network.step().expect("no host fails");
        for node in self.hosts() {
            let _node = tracing::error_span!("on", %node).entered();
            let Some(running) = self.running.get_mut(&node) else { continue };
            let Some(exit) = running.process.step() else { continue };
            let mut restarts = self.was_recovered && exit.as_ref().is_err_and(follows_a_recovery);
            if let (Host::Anchor(id), Some(model)) = (node, exit.as_ref().err().and_then(new_model))
            {
                self.monitor.count("anchors restarted with another model", 1);
                self.models.insert(id, model);
                restarts = true;
            }
            let excused = match &exit {
                _ if panics::first().is_some() => return,
                _ if restarts => true,
                Err(error) if has_diverged(error) => false,
                _ if matches!(node, Host::Anchor(id) if !self.members.contains(&id) || self.leaving.contains_key(&id)) => {
                    true
                }
                Ok(()) => running.launch.stop.is_cancelled(),
                Err(error) => blames_the_disk(error),
            };
            if !excused {
                self.monitor.fail(Rule::Recovers, format!("{node} exited with {exit:?}"));
            }
            tracing::info!(?exit, "exited");
            self.remove(node);
            if restarts {
                self.start(node);
            }
        }
        if now().is_multiple_of(AUDIT_RUNNING) {
            self.audit_cells(now().is_multiple_of(AUDIT_ENDED));
        }
    }

    fn audit_cells(&mut self, is_thorough: bool) {
        if self.setup.cells == 0 {
            return;
        }
        let inspect = |&id: &u32| Some((Part::of(id), self.ledger(id)?.inspect_now()));
        let replicas = Vec::from_iter(self.disks.all.keys().filter_map(inspect));
        self.cell_audit.check_running(&replicas);
        if is_thorough {
            self.cell_audit.check_ended(&replicas);
        }
    }

    fn remove(&mut self, node: Host) {
        // This replica may be the only one that has applied the latest commit.
        self.audit_cells(true);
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

fn users(setup: Setup, monitor: Monitor) -> Users {
    let mut client = Client::new(&nodes::gateway_urls(), &nodes::callers_keys());
    if setup.cells > 0 {
        client = client.asking_for("default");
    }
    client.http.network = Some(Arc::new(Simulated));
    client.clock = now;
    let mut users = Users::new(client, setup, Arc::new(monitor.clone()));
    users.observer = Box::new(move |chat, attempt| monitor.deliver(chat, attempt, setup.retention));
    users
}

fn blames_the_disk(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(anchor::Error::Ledger(replication::Error::Disk(_))))
}

fn follows_a_recovery(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(anchor::Error::Ledger(replication::Error::Recovering)))
}

fn new_model(error: &anyhow::Error) -> Option<usize> {
    let anchor::Error::OtherModel { served, .. } = error.downcast_ref()? else { return None };
    FINGERPRINTS.iter().position(|model| model == served)
}

fn has_diverged(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(anchor::Error::Ledger(replication::Error::Diverged { .. })))
}
