//! The scenario that each seed runs. It founds a cluster and takes one anchor away. It may then
//! inflict one fault at full length. Two bursts of overlapping faults follow, and perhaps a fault
//! that is never undone or a forced recovery. At the end every anchor must still be given
//! streams.

mod absent_gateways;
mod cells;
mod changing_keys;
mod delays;
mod late_readers;
mod sites;
mod split_directory;
mod witness;

use std::mem::ManuallyDrop;
use std::ops::Range;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tokio_util::sync::CancellationToken;

pub use self::absent_gateways::ABSENT_GATEWAY_SEEDS;
pub use self::delays::DELAY_SEEDS;
pub use self::late_readers::LATE_READER_SEEDS;
use super::cluster::{Cluster, Stopped};
use super::monitor::{Monitor, now};
use super::nodes::{CHANGING_KEY_SEEDS, SITE_SEEDS, SITES, WITNESS_SEEDS, witness_of};
use super::panics;
use super::parts::CELL_SEEDS;
use crate::check::SAMPLE;
use crate::faults::{InForce, Kind, Part, Plan, Step, line_up};
use crate::history::{Behaviour, Fault, Harm, Load, Millis, Setup};

const BURSTS: usize = 2;
const FAULTS_IN_A_BURST: usize = 7;
/// Just longer than the gap that the loss of one anchor may cause.
const ONE_ANCHOR_HOLD: Millis = 1_050;
/// A wait after which the checker no longer blames any failure on the previous fault.
const CALM: Millis = 1_100;
const RETENTION_TO_WAIT_OUT: Millis = 7_000;
/// The simulation's messages are short, so smaller packets may count as large too.
const LARGE_BYTES: [usize; 3] = [150, 400, 1_400];
/// How many of the last requests are sent together. Any of the clusters has room for this many. A cluster with
/// more anchors is sent one for each, since placement may choose freely between anchors that are idle.
const AT_ONCE: usize = 5;

struct Scenario {
    cluster: Cluster,
    rng: StdRng,
    /// Those inflicted since the last recovery.
    faults: InForce,
}

pub(super) fn run(seed: u64, monitor: Monitor) {
    let mut rng = StdRng::seed_from_u64(seed);
    let anchors = match rng.random_ratio(1, 8) {
        _ if SITE_SEEDS.contains(&seed) => SITES * rng.random_range(2..=3),
        true if !WITNESS_SEEDS.contains(&seed) && !CELL_SEEDS.contains(&seed) => 5,
        _ => 3,
    };
    // The retention time is short, since it also decides how often the ledger takes a snapshot.
    let retention = 1_000 * rng.random_range(6..20);
    let setup = Setup {
        seed,
        load: Load::Tiny,
        anchors,
        cells: if CELL_SEEDS.contains(&seed) { rng.random_range(2..=3) } else { 0 },
        retention,
        prefill_tokens_per_s: None,
        tpot_ms: None,
    };
    tracing::info!(?setup);
    let cluster = Cluster::new(setup, StdRng::from_rng(&mut rng), monitor);
    // Do not drop the scenario after a panic, since a poisoned lock would turn that into an abort.
    let mut scenario = ManuallyDrop::new(Scenario { cluster, rng, faults: InForce::default() });
    _ = match seed {
        _ if ABSENT_GATEWAY_SEEDS.contains(&seed) => scenario.play_absent_gateways(),
        _ if CHANGING_KEY_SEEDS.contains(&seed) => scenario.play_changing_keys(),
        _ if DELAY_SEEDS.contains(&seed) => scenario.play_delays(),
        _ if LATE_READER_SEEDS.contains(&seed) => scenario.play_late_readers(),
        _ if SITE_SEEDS.contains(&seed) => scenario.play_sites(),
        _ if CELL_SEEDS.contains(&seed) => scenario.play_cells(),
        _ => scenario.play(),
    };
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
        if witness_of(self.cluster.setup).is_some() {
            self.leave_three_of_four()?;
        }

        let (kind, anchors) = (self.draw(Kind::is_of_one_anchor), self.line_up());
        self.inflict(kind, &anchors, true)?;
        self.cluster.run(ONE_ANCHOR_HOLD)?;
        self.recover()?;
        // A quarter of the seeds have one fault at full length, and half of those are partial
        // failures. `StaleMajority` needs three anchors, since two of five are no majority.
        if self.rng.random_ratio(1, 4) {
            let (partial, is_three) = (self.rng.random::<bool>(), anchors.len() == 3);
            self.inflict_alone(|kind| {
                kind.is_partial() == partial
                    && !kind.is_lasting()
                    && (is_three || kind != Kind::StaleMajority)
            })?;
        }
        (0..BURSTS).try_for_each(|_| self.burst().and_then(|()| self.recover()))?;
        if self.rng.random_ratio(1, 10) {
            self.inflict_alone(Kind::is_lasting)?;
        } else if self.cluster.setup.seed.is_multiple_of(3) {
            let anchors = self.line_up();
            let hold = self.inflict(Kind::ForcedRecovery, &anchors, false)?;
            self.cluster.run(hold)?;
            self.recover()?;
        }
        stop.cancel();
        self.await_idleness()?;
        self.share_out_streams()?;
        self.close()
    }

    /// One fault at its full length, held to the limits of its own harm.
    fn inflict_alone(&mut self, is_wanted: impl Fn(Kind) -> bool) -> Result<(), Stopped> {
        let (kind, anchors) = (self.draw(is_wanted), self.line_up());
        self.cluster.monitor.count(format!("faults at full length: {kind:?}"), 1);
        self.cluster.run(CALM)?;
        let hold = self.inflict(kind, &anchors, false)?;
        self.cluster.run(hold)?;
        self.recover()
    }

    /// Overlapping faults of only a few kinds, so that rare mixtures come up often.
    fn burst(&mut self) -> Result<(), Stopped> {
        let kinds: [Kind; 5] = std::array::from_fn(|_| self.draw(|kind| !kind.needs_calm()));
        // Only the `unlucky` anchor may lose its disk, since nothing is promised if two do at once.
        // If a gateway may be paused, the anchor that `stays` is never replaced, or that gateway would
        // know no address that still answers (bug 167).
        let [unlucky, stays] = [0; 2].map(|_| self.line_up()[0]);
        let stays = Some(stays).filter(|_| kinds.contains(&Kind::PauseGateway));
        // A stale majority needs a sound cluster to start from, and time to do its damage.
        if self.rng.random_ratio(1, 5) {
            self.overlap(Kind::StaleMajority, unlucky, stays)?;
            self.wait(500..1_000)?;
        }
        for _ in 0..FAULTS_IN_A_BURST {
            let kind = *kinds.choose(&mut self.rng).expect("five");
            match self.rng.random_range(0..8) {
                0 => self.cluster.heal(),
                1 => self.cluster.revive(),
                2..5 if self.cluster.has_cells => self.overlap_fault_of_cells()?,
                _ => {
                    self.take_aim(kind);
                    self.overlap(kind, unlucky, stays)?;
                }
            }
            let most = 1 << self.rng.random_range(3..11);
            self.wait(most / 2..most)?;
        }
        // Sometimes the faults stay in force for longer than a gateway waits for a quorum.
        if self.rng.random_ratio(1, 12) {
            self.wait(4_000..5_000)?;
        }
        Ok(())
    }

    /// Inflicts a brief fault on top of those in force. It is recorded as unbounded, since no speed
    /// is promised while faults overlap.
    fn overlap(&mut self, kind: Kind, unlucky: u32, stays: Option<u32>) -> Result<(), Stopped> {
        let (mut anchors, first) = (self.line_up(), self.faults.0.len());
        match anchors.iter().position(|&id| id == unlucky) {
            Some(place) if kind.loses_a_disk() => anchors.swap(0, place),
            None if kind.loses_a_disk() => return Ok(()),
            _ if kind == Kind::ReplaceAnchor && Some(anchors[0]) == stays => anchors.swap(0, 1),
            _ => {}
        }
        let inflicted = self.inflict(kind, &anchors, true);
        self.promise_no_speed(first);
        inflicted.map(drop)
    }

    /// Records the faults in force as unbounded. Those from index `first` on have just been inflicted.
    fn promise_no_speed(&mut self, first: usize) {
        let faults = &mut self.faults.0;
        let unbounded = Fault { harm: Harm::Unbounded, ..faults[first].clone() };
        faults.retain(|fault| matches!(fault.harm, Harm::Gateway(_) | Harm::Unbounded));
        faults.push(unbounded);
    }

    /// Draws a plan and carries out its steps. Returns how long the fault should then stay in
    /// force.
    fn inflict(&mut self, kind: Kind, anchors: &[u32], brief: bool) -> Result<Millis, Stopped> {
        let mut plan = Plan::draw(kind, anchors, brief, &LARGE_BYTES, &mut self.rng);
        if self.cluster.has_cells {
            plan = plan.confined_to(&self.cluster.target(anchors.into()));
        }
        self.cluster.monitor.count(format!("faults: {kind:?}"), 1);
        self.carry_out(plan)
    }

    fn carry_out(&mut self, plan: Plan) -> Result<Millis, Stopped> {
        let first = self.faults.0.len();
        tracing::info!(ms = now(), steps = ?plan.steps, "{}", plan.what);
        self.cluster.disks.audit();
        for &step in &plan.steps {
            self.faults.note(&plan, step, now());
            self.cluster.apply(step)?;
        }
        self.faults.took_hold(first, now());
        Ok(plan.hold)
    }

    /// Ends all faults, and waits until the cluster could bear the loss of another disk.
    fn recover(&mut self) -> Result<(), Stopped> {
        let until = now();
        tracing::info!(ms = until, "repairing");
        self.cluster.disks.audit();
        self.cluster.repair()?;
        self.record_faults(until);
        if let Some(lost) = self.cluster.disks.lost.filter(|id| self.cluster.members.contains(id)) {
            let users = self.cluster.users.clone();
            let answered = self
                .cluster
                .spawn(async move { while !users.ask(Some(Behaviour::Stock)).await {} });
            self.cluster.revive_until("a new request to be answered", |_| answered.get())?;
            let delivered = self.cluster.monitor.delivered_by(Part::of(lost));
            self.cluster
                .revive_until("the disk to catch up", |it| it.disks.has_recovered(&delivered))?;
        }
        self.cluster.disks.lost = None;
        Ok(())
    }

    fn record_faults(&mut self, until: Millis) {
        let mut anchors = self.cluster.members.clone();
        anchors.retain(|&id| Some(id) != witness_of(self.cluster.setup));
        // The rule `Shares` could not tell the anchors of two cells apart, since they have the same ids.
        anchors.retain(|_| self.cluster.setup.cells == 0);
        self.faults.record(until, now(), &anchors, &self.cluster.monitor);
    }

    fn await_idleness(&mut self) -> Result<(), Stopped> {
        self.cluster.revive_until("every client to be done", |it| {
            it.clients.iter().all(|done| done.get())
        })?;
        self.cluster.revive_until("every stream to end", |cluster| {
            cluster.anchors().all(|host| {
                let metrics = cluster.metrics(host);
                let left = ["draftmesh_ledger_reserved_tokens", "vllm:num_requests_running"];
                cluster.is_ready(host) && left.iter().all(|name| metrics.sum(name) == 0.0)
            })
        })
    }

    /// Sends the requests by which the rule `Shares` judges whether every anchor gets streams. The
    /// peers are switched off first, because a cluster this quiet rightly runs all its streams on
    /// the few anchors that have good peers.
    fn share_out_streams(&mut self) -> Result<(), Stopped> {
        let plan = Plan::draw(Kind::LosePeers, &self.cluster.members, true, &[], &mut self.rng);
        self.faults.note(&plan, Step::Begin(Harm::Peers), now());
        self.cluster.peers_off.cancel();
        self.cluster.revive_until("every peer to be gone", |cluster| {
            cluster.anchors().all(|host| cluster.metrics(host).sum("draftmesh_peers") == 0.0)
        })?;
        self.record_faults(now());
        self.cluster.run(CALM)?;
        let (users, at_once) =
            (self.cluster.users.clone(), AT_ONCE.max(self.cluster.members.len()));
        self.cluster.spawn(async move {
            for _ in 0..SAMPLE.div_ceil(AT_ONCE) {
                join_all((0..at_once).map(|_| users.ask_briefly())).await;
            }
        });
        self.await_idleness()
    }

    fn close(&mut self) -> Result<(), Stopped> {
        if self.cluster.setup.retention <= RETENTION_TO_WAIT_OUT {
            self.cluster.revive_until("every copy of a KV block to be erased", |cluster| {
                let copies = |host| cluster.metrics(host).sum("draftmesh_kv_host_tokens");
                cluster.anchors().map(copies).all(|tokens| tokens == 0.0)
            })?;
        }
        self.cluster.disks.audit();
        self.cluster.hosts().into_iter().for_each(|host| self.cluster.kill(host));
        self.cluster.monitor.count("simulated milliseconds", now());
        Ok(())
    }

    fn draw(&mut self, is_wanted: impl Fn(Kind) -> bool) -> Kind {
        let kinds = Kind::simulated().into_iter().filter(|&kind| is_wanted(kind));
        kinds.choose(&mut self.rng).expect("some kind is wanted")
    }

    fn wait(&mut self, time: Range<Millis>) -> Result<(), Stopped> {
        self.cluster.run(self.rng.random_range(time))
    }

    fn line_up(&mut self) -> Vec<u32> {
        let Cluster { aim, leaving, .. } = &self.cluster;
        let staying = self.cluster.members_of(*aim).filter(|id| !leaving.contains_key(id));
        line_up(staying.collect(), self.cluster.leader(), &mut self.rng)
    }
}
