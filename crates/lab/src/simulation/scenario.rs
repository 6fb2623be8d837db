//! What a seed does: it founds a cluster, takes one anchor away, and then twice piles up faults.

use std::mem::ManuallyDrop;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio_util::sync::CancellationToken;

use super::cluster::{Cluster, Stopped};
use super::monitor::{Monitor, now};
use super::panics;
use crate::check::Rule;
use crate::faults::{Kind, Plan, Step, line_up};
use crate::history::{Behaviour, Fault, Harm, Load, Millis, Record, Recorder, Setup};

const BURSTS: usize = 2;
const FAULTS_IN_A_BURST: usize = 7;
/// Just longer than the gap that the loss of one anchor may cause.
const ONE_ANCHOR_HOLD: Millis = 1_050;
/// Less than the grace period, after which a stream that is stuck would be abandoned.
const RECOVERY: Millis = 20_000;
const GRACE: Millis = 30_000;
const RETENTION_TO_WAIT_OUT: Millis = 7_000;
const POLL: Millis = 50;

struct Scenario {
    cluster: Cluster,
    rng: StdRng,
    /// Those inflicted since the last recovery.
    faults: Vec<Fault>,
}

pub(super) fn run(seed: u64, monitor: Monitor) {
    let mut rng = StdRng::seed_from_u64(seed);
    let anchors = if rng.random_ratio(1, 8) { 5 } else { 3 };
    // Short, since it also sets how often the log gives way to a snapshot.
    let retention = 1_000 * rng.random_range(6..20);
    let setup = Setup { seed, load: Load::Tiny, anchors, grace: GRACE, retention };
    tracing::info!(?setup);
    let cluster = Cluster::new(setup, StdRng::from_rng(&mut rng), monitor);
    // It is not dropped after a panic, since a poisoned lock would turn that into an abort.
    let mut scenario = ManuallyDrop::new(Scenario { cluster, rng, faults: Vec::new() });
    _ = scenario.play();
    scenario.record_faults(now());
    if panics::first().is_none() {
        drop(ManuallyDrop::into_inner(scenario));
    }
}

impl Scenario {
    fn play(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.cluster.spawn(self.cluster.users.clone().run(stop.clone()));
        self.wait(300..800)?;
        (0..self.cluster.setup.anchors)
            .try_for_each(|id| self.cluster.apply(Step::CopyDisk(id)))?;
        self.wait(100..300)?;

        let mut kinds = Kind::simulated();
        kinds.retain(|kind| kind.is_of_one_anchor());
        let (kind, anchors) = (*kinds.choose(&mut self.rng).expect("some"), self.line_up());
        self.inflict(kind, &anchors)?;
        self.cluster.run(ONE_ANCHOR_HOLD)?;

        for _ in 0..BURSTS {
            self.recover()?;
            self.burst()?;
        }
        stop.cancel();
        self.recover()?;
        self.close()
    }

    /// Overlapping faults of only a few kinds, so that rare mixtures come up often.
    fn burst(&mut self) -> Result<(), Stopped> {
        // Only one anchor may lose its disk, since nothing is promised if two do at once.
        let (unlucky, all) = (self.line_up(), Kind::simulated());
        let kinds: [Kind; 5] = std::array::from_fn(|_| *all.choose(&mut self.rng).expect("some"));
        // A stale majority needs a sound cluster to start from, and time to do its damage.
        if self.rng.random_ratio(1, 5) {
            self.overlap(Kind::StaleMajority, &unlucky)?;
            self.wait(500..1_000)?;
        }
        for _ in 0..FAULTS_IN_A_BURST {
            let (kind, anyone) = (*kinds.choose(&mut self.rng).expect("five"), self.line_up());
            match self.rng.random_range(0..8) {
                0 => self.cluster.heal(),
                1 => self.cluster.revive(),
                _ => self.overlap(kind, if kind.loses_a_disk() { &unlucky } else { &anyone })?,
            }
            let most = 1 << self.rng.random_range(3..11);
            self.wait(most / 2..most)?;
        }
        // Now and then for longer than a gateway waits for a quorum.
        if self.rng.random_ratio(1, 12) {
            self.wait(4_000..5_000)?;
        }
        Ok(())
    }

    /// Among other faults, this one may do any harm, and may be undone at any time.
    fn overlap(&mut self, kind: Kind, anchors: &[u32]) -> Result<(), Stopped> {
        let first = self.faults.len();
        let inflicted = self.inflict(kind, anchors);
        let unbounded = Fault { harm: Harm::Unbounded, ..self.faults[first].clone() };
        self.faults.retain(|fault| matches!(fault.harm, Harm::Gateway(_) | Harm::Unbounded));
        self.faults.push(unbounded);
        inflicted
    }

    fn inflict(&mut self, kind: Kind, anchors: &[u32]) -> Result<(), Stopped> {
        let (plan, first) = (Plan::draw(kind, anchors, true, &mut self.rng), self.faults.len());
        tracing::info!(ms = now(), steps = ?plan.steps, "{}", plan.what);
        self.cluster.monitor.count(format!("faults: {kind:?}"), 1);
        self.cluster.disks.audit();
        for &step in &plan.steps {
            if let Step::Begin(harm) = step {
                self.faults.push(plan.begins(harm, now()));
            }
            self.cluster.apply(step)?;
        }
        self.faults[first..].iter_mut().for_each(|fault| fault.onset = now() - fault.from);
        Ok(())
    }

    /// Ends all faults, and waits until the cluster could bear the loss of another disk.
    fn recover(&mut self) -> Result<(), Stopped> {
        let until = now();
        tracing::info!(ms = until, "repairing");
        self.cluster.disks.audit();
        self.cluster.repair();
        self.wait_for("every node to serve", |cluster| {
            let serves = |host| cluster.metrics(host).sum("draftmesh_serving") > 0.0;
            cluster.nodes().all(|host| cluster.is_staying(host)) && cluster.anchors().all(serves)
        })?;
        self.record_faults(until);
        if self.cluster.disks.lost.is_some() {
            let users = self.cluster.users.clone();
            let answered = self
                .cluster
                .spawn(async move { while !users.ask(Some(Behaviour::Stock)).await {} });
            self.wait_for("a new request to be answered", |_| answered.get())?;
            let delivered = self.cluster.monitor.delivered();
            self.wait_for("the disk to catch up", |it| it.disks.has_recovered(&delivered))?;
            self.cluster.disks.lost = None;
        }
        Ok(())
    }

    fn record_faults(&mut self, until: Millis) {
        for fault in self.faults.drain(..) {
            let fault = Fault { until, recovered: Some(now()), ..fault };
            self.cluster.monitor.record(Record::Fault(fault));
        }
    }

    fn close(&mut self) -> Result<(), Stopped> {
        self.wait_for("every client to be done", |it| it.clients.iter().all(|done| done.get()))?;
        self.wait_for("every stream to end", |cluster| {
            cluster.anchors().map(|host| cluster.metrics(host)).all(|metrics| {
                let left = ["draftmesh_ledger_reserved_tokens", "vllm:num_requests_running"];
                metrics.sum("draftmesh_serving") > 0.0
                    && left.iter().all(|name| metrics.sum(name) == 0.0)
            })
        })?;
        if self.cluster.setup.retention <= RETENTION_TO_WAIT_OUT {
            self.wait_for("every copy of a KV block to be erased", |cluster| {
                let copies = |host| cluster.metrics(host).sum("draftmesh_kv_host_tokens");
                cluster.anchors().map(copies).all(|tokens| tokens == 0.0)
            })?;
        }
        self.cluster.disks.audit();
        self.cluster.nodes().for_each(|host| self.cluster.kill(host));
        self.cluster.monitor.count("simulated milliseconds", now());
        Ok(())
    }

    /// Restarts any node that exits meanwhile, as a service manager would.
    fn wait_for(
        &mut self,
        awaited: &str,
        mut holds: impl FnMut(&mut Cluster) -> bool,
    ) -> Result<(), Stopped> {
        let deadline = now() + RECOVERY;
        while !holds(&mut self.cluster) {
            if now() > deadline {
                self.cluster.monitor.fail(Rule::Recovers, format!("waited in vain for {awaited}"));
            }
            self.cluster.run(POLL)?;
            self.cluster.revive();
        }
        Ok(())
    }

    fn wait(&mut self, time: Range<Millis>) -> Result<(), Stopped> {
        self.cluster.run(self.rng.random_range(time))
    }

    fn line_up(&mut self) -> Vec<u32> {
        line_up((0..self.cluster.setup.anchors).collect(), self.cluster.leader(), &mut self.rng)
    }
}
