//! The hosts, the processes on them, and the clock that moves them all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, select};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use turmoil::Sim;

use super::audit::Disks;
use super::panics;
use super::process::{Process, TICK};
use super::terms::{Node, Terms};
use super::wiring::{self, Life};
use super::witness::{Check, Witness};
use crate::scrape::Metrics;

pub(super) const PEERS: &str = "peers";
const CLIENTS: &str = "clients";
pub(super) const USUAL_LATENCY: Duration = Duration::from_millis(4);

/// Counters that show what a run has been through. Every anchor counts each move and eviction.
const TALLIES: [(&str, &str, &str); 5] = [
    ("drafted tokens accepted", "draftmesh_pass_tokens_total", "draft_accepted"),
    ("drafted tokens rejected", "draftmesh_pass_tokens_total", "draft_rejected"),
    ("streams moved", "draftmesh_ledger_moved_streams_total", ""),
    ("evictions", "draftmesh_ledger_evictions_total", ""),
    ("passes", "draftmesh_passes_total", ""),
];

/// The witness has objected or something has panicked, and the run is over.
pub(super) struct Stopped;

pub(super) struct Cluster {
    /// Declared first, so that the processes go before the hosts that they run on.
    running: BTreeMap<Node, Running>,
    kernels: Rc<RefCell<BTreeMap<Node, Handle>>>,
    clients: mpsc::UnboundedSender<LocalBoxFuture<'static, ()>>,
    random: SmallRng,
    pub(super) network: Sim<'static>,
    pub(super) peers_leave: Rc<Notify>,
    pub(super) terms: Terms,
    pub(super) disks: Disks,
    pub(super) witness: Witness,
}

struct Running {
    process: Process<anyhow::Result<()>>,
    life: Life,
}

impl Cluster {
    /// Hosts on which no node has started yet.
    pub(super) fn new(terms: Terms, mut random: SmallRng, witness: Witness) -> Self {
        let mut network = turmoil::Builder::new()
            .rng_seed(random.random())
            .tick_duration(TICK)
            .max_message_latency(USUAL_LATENCY)
            .tcp_capacity(1 << 16)
            .simulation_duration(Duration::MAX)
            .build();
        let kernels = Rc::new(RefCell::new(BTreeMap::new()));
        for node in terms.nodes() {
            let kernels = kernels.clone();
            network.client(node.to_string(), async move {
                kernels.borrow_mut().insert(node, Handle::current());
                pending().await
            });
        }
        let (mut fleets, peers_leave) = (SmallRng::from_rng(&mut random), Rc::new(Notify::new()));
        let leave = peers_leave.clone();
        network.client(PEERS, async move {
            loop {
                select(pin!(wiring::peers(terms, &mut fleets)), pin!(leave.notified())).await;
            }
        });
        let (clients, mut arrivals) = mpsc::unbounded_channel();
        network.client(CLIENTS, async move {
            while let Some(client) = arrivals.recv().await {
                tokio::task::spawn_local(client);
            }
            Ok(())
        });
        network.step().expect("no host fails at once");
        let (running, disks) = (BTreeMap::new(), Disks::new(terms.anchors, witness.clone()));
        Self { running, kernels, clients, random, network, peers_leave, terms, disks, witness }
    }

    /// Starts a node, unless it is running.
    pub(super) fn start(&mut self, node: Node) {
        if self.running.contains_key(&node) {
            return;
        }
        let life = Life { seed: self.random.random(), ..Life::default() };
        let (terms, kernel) = (self.terms, self.kernels.borrow()[&node].clone());
        let process = Process::start(kernel, life.seed, |network| match node {
            Node::Anchor(id) => {
                let (disk, witness) = (self.disks.all[id as usize].clone(), self.witness.clone());
                wiring::anchor(id, terms, life.clone(), network, disk, witness).boxed_local()
            }
            Node::Gateway(id) => wiring::gateway(id, terms, life.clone(), network).boxed_local(),
        });
        self.running.insert(node, Running { process, life });
    }

    /// As SIGKILL would. What was written and not synced stays.
    pub(super) fn kill(&mut self, node: Node) {
        let Node::Anchor(id) = node else { return self.remove(node) };
        // A database that is dropped would otherwise close its file cleanly.
        self.disks.all[id as usize].fail_after(0);
        self.remove(node);
        self.disks.all[id as usize].repair();
    }

    pub(super) fn cut_power(&mut self, anchor: u32) {
        let node = Node::Anchor(anchor);
        self.running.get(&node).inspect(|running| running.process.lose_power());
        self.kill(node);
        self.disks.all[anchor as usize].lose_power();
    }

    /// As SIGTERM would.
    pub(super) fn ask_to_stop(&self, node: Node) {
        self.running.get(&node).inspect(|running| running.life.stop.cancel());
    }

    pub(super) fn set_paused(&mut self, node: Node, paused: bool) {
        if let Some(running) = self.running.get_mut(&node) {
            running.process.paused = paused;
        }
    }

    /// Whether it is running, and has not been asked to stop.
    pub(super) fn is_staying(&self, node: Node) -> bool {
        self.running.get(&node).is_some_and(|running| !running.life.stop.is_cancelled())
    }

    /// Empty while it is not running.
    pub(super) fn metrics(&self, node: Node) -> Metrics {
        let mut page = String::new();
        if let Some(running) = self.running.get(&node) {
            prometheus_client::encoding::text::encode(&mut page, &running.life.metrics.borrow())
                .expect("a string takes any text");
        }
        Metrics::parse(&page)
    }

    pub(super) fn leader(&self) -> Option<u32> {
        let leads = |id: &u32| self.metrics(Node::Anchor(*id)).sum("draftmesh_ledger_leader") > 0.0;
        (0..self.terms.anchors).find(leads)
    }

    /// Runs a client. The result is set once it is done.
    pub(super) fn add_client(&self, client: impl Future + 'static) -> Rc<Cell<bool>> {
        let done = Rc::new(Cell::new(false));
        let flag = done.clone();
        _ = self.clients.send(client.map(move |_| flag.set(true)).boxed_local());
        done
    }

    pub(super) fn run(&mut self, time: Duration) -> Result<(), Stopped> {
        let end = self.network.elapsed() + time;
        while self.network.elapsed() < end {
            self.step();
            if self.witness.has_objected() || panics::first().is_some() {
                return Err(Stopped);
            }
        }
        Ok(())
    }

    fn step(&mut self) {
        self.witness.set_clock(self.network.elapsed());
        let _now = tracing::error_span!("at", ms = self.network.elapsed().as_millis()).entered();
        self.network.step().expect("no host fails");
        for node in self.terms.nodes() {
            let _node = tracing::error_span!("on", %node).entered();
            let Some(running) = self.running.get_mut(&node) else { continue };
            let Some(exit) = running.process.step() else { continue };
            let excused = match &exit {
                _ if panics::first().is_some() => return,
                Ok(()) => running.life.stop.is_cancelled(),
                Err(error) => blames_the_disk(error),
            };
            if !excused {
                self.witness.object(Check::StaysUp, format!("{node} exited with {exit:?}"));
            }
            self.witness.note(("exited", node, exit.is_ok()));
            self.remove(node);
        }
    }

    fn remove(&mut self, node: Node) {
        let metrics = self.metrics(node);
        for (evidence, name, label) in TALLIES {
            self.witness.count(evidence, metrics.sum_where(name, label) as u64);
        }
        if metrics.sum("draftmesh_ledger_alarms_total") > 0.0 {
            self.witness.object(Check::NoAlarm, format!("{node} raised an alarm"));
        }
        self.running.remove(&node);
    }
}

fn blames_the_disk(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(anchor::Error::Ledger(replication::Error::Disk(_))))
}
