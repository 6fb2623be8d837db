//! Inflicts faults on real processes, one at a time, and records when.

mod cells;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use protocol::CellId;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::disks;
use crate::check::{Rule, Violation};
use crate::cluster::{Cluster, Node, Role, Signal};
use crate::faults::{
    CellFault, DiskLoss, Firewall, Host, InForce, Kind, Part, Plan, Step, WITNESS, line_up,
};
use crate::history::{Load, Observation, Record, Recorder, Setup, now};

/// How long the cluster may take to do anything that it should do by itself, such as recover.
const RECOVERY: Duration = Duration::from_secs(60);

/// This long after a fault, the checker no longer allows the next one a longer pause.
const LONG_CALM: Duration = Duration::from_secs(10);

/// An Ethernet packet's payload, less what a tunnel takes.
const LARGE_BYTES: usize = 1_400;

pub(super) struct Injector<'a> {
    cluster: &'a mut Cluster,
    firewall: Firewall,
    recorder: &'a dyn Recorder,
    /// The programs that a node alternates between as it restarts.
    programs: &'a [PathBuf],
    restarts: BTreeMap<String, usize>,
    /// The nodes that must be woken, started again, and put back to work.
    paused: Vec<String>,
    stopped: BTreeSet<String>,
    drained: Vec<u32>,
    retired: Vec<Node>,
    /// The ledger that faults are inflicted on.
    aim: Part,
    /// The present number of each cell, if there is a directory.
    cells: Vec<CellId>,
}

impl<'a> Injector<'a> {
    pub(super) fn new(
        cluster: &'a mut Cluster,
        firewall: Firewall,
        recorder: &'a dyn Recorder,
        programs: &'a [PathBuf],
    ) -> Self {
        let (restarts, paused, stopped, drained, retired, cells) = Default::default();
        let aim = Part::Cell(0);
        Self {
            cluster,
            firewall,
            recorder,
            programs,
            restarts,
            paused,
            stopped,
            drained,
            retired,
            aim,
            cells,
        }
    }

    /// Inflicts each of `kinds` in a random order, and stops early if the cluster does not recover.
    ///
    /// Faults that are never undone come last, and once each. They add anchors, whose links pass
    /// through no relay, so no later fault could cut those links.
    ///
    /// At the peak, the limit of one second applies only to a fault that is noticed at once and
    /// follows a long calm. So each such kind is inflicted once more, after such a calm.
    pub(super) async fn inflict_all(
        &mut self,
        mut kinds: Vec<Kind>,
        cell_faults: Vec<CellFault>,
        setup: Setup,
    ) -> Result<()> {
        let rng = &mut StdRng::seed_from_u64(setup.seed);
        if !self.inflict_on_cells(cell_faults, setup, rng).await? {
            return Ok(());
        }
        // A new anchor would take the number of one in the next cell.
        kinds.retain(|kind| setup.cells == 0 || !kind.is_lasting());
        if self.has_witness() {
            // Two of four voters are no majority.
            kinds.retain(|kind| *kind != Kind::StaleMajority);
            self.lose_each_machine(rng).await?;
        }
        let lasting: BTreeSet<Kind> = kinds.extract_if(.., |kind| kind.is_lasting()).collect();
        kinds.shuffle(rng);
        let is_repeated = |kind: &Kind| kind.is_noticed() && setup.load == Load::Peak;
        let repeated: BTreeSet<Kind> = kinds.iter().copied().filter(is_repeated).collect();
        let soon = |kind| (kind, Duration::ZERO);
        let repeated = repeated.into_iter().map(|kind| (kind, LONG_CALM));
        let lasting = lasting.into_iter().map(soon);
        for (kind, calm) in kinds.into_iter().map(soon).chain(repeated).chain(lasting) {
            sleep(calm + Duration::from_millis(rng.random_range(2_000..4_000))).await;
            self.aim_at(|part| part != Part::Directory || kind.suits_a_directory(), rng);
            let leader = self.leader().await;
            let anchors = line_up(self.anchors(), leader, rng);
            let mut plan = Plan::draw(kind, &anchors, false, &[LARGE_BYTES], rng);
            if setup.cells > 0 {
                plan = plan.confined_to(&self.target(anchors));
            }
            plan.what.extend(leader.map(|id| format!(", with {} leading", Host::Anchor(id))));
            if !self.inflict(&plan).await? {
                break;
            }
        }
        Ok(())
    }

    fn has_witness(&self) -> bool {
        self.cluster.manifest().nodes.iter().any(|node| node.role == Role::Witness)
    }

    /// Takes away each of the four machines in turn, while others restart.
    async fn lose_each_machine(&mut self, rng: &mut StdRng) -> Result<()> {
        let mut machines = self.anchors();
        machines.shuffle(rng);
        for _ in 0..machines.len() {
            machines.rotate_left(1);
            self.inflict(&Plan::three_of_four(&machines, rng)).await?;
            sleep(Duration::from_millis(rng.random_range(2_000..4_000))).await;
        }
        Ok(())
    }

    /// Inflicts one fault, undoes it, and returns whether every node served again.
    async fn inflict(&mut self, plan: &Plan) -> Result<bool> {
        let mut faults = InForce::default();
        for &step in &plan.steps {
            faults.note(plan, step, now());
            self.apply(step).await?;
        }
        faults.took_hold(0, now());
        sleep(Duration::from_millis(plan.hold)).await;

        let until = now();
        self.firewall.heal();
        self.paused.drain(..).try_for_each(|name| self.cluster.signal(&name, Signal::SIGCONT))?;
        for name in self.stopped.clone() {
            self.start(&name).await?;
        }
        for id in std::mem::take(&mut self.drained) {
            self.operate("resume", id).await;
        }
        let awaited = format!("every node to serve after {}", plan.what);
        let came_back =
            self.expect(&awaited, self.cluster.until_serving()).await && self.restore_cells().await;
        eprintln!("{} for {} ms; served {} ms later", plan.what, plan.hold, now() - until);
        let mut anchors = self.anchors();
        anchors.retain(|&id| id != WITNESS || !self.has_witness());
        faults.record(until, now(), &anchors, self.recorder);
        self.observe_nodes().await?;
        Ok(came_back)
    }

    async fn apply(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Begin(_) | Step::End => {}
            Step::AwaitServing => {
                _ = self.expect("every node to serve", self.cluster.until_serving()).await
            }
            Step::Wait(time) => sleep(Duration::from_millis(time)).await,
            Step::Kill(Host::Peers) => {
                let fleets = self.names(Host::Peers);
                self.stop(&fleets[..fleets.len().div_ceil(2)], Signal::SIGKILL)?;
            }
            Step::Kill(host) => self.stop(&self.names(host), Signal::SIGKILL)?,
            Step::PowerLoss(id) => self.stop(&self.names(Host::Anchor(id)), Signal::SIGKILL)?,
            Step::Terminate(host) => self.stop(&self.names(host), Signal::SIGTERM)?,
            Step::AwaitExit(host) => {
                let name = host.to_string();
                self.expect(&format!("{name} to stop"), self.cluster.until_exited(&name)).await;
            }
            Step::Pause(host) => {
                for name in self.names(host) {
                    self.cluster.signal(self.paused.push_mut(name), Signal::SIGSTOP)?;
                }
            }
            Step::Wake(host) => {
                self.paused.retain(|name| *name != host.to_string());
                self.cluster.signal(&host.to_string(), Signal::SIGCONT)?;
            }
            Step::Start(host) => self.start(&host.to_string()).await?,
            Step::Cut(from, to, packets) => self.firewall.drop_packets(from, to, packets),
            Step::Reset => self.firewall.reset(),
            Step::Heal => self.firewall.heal(),
            Step::CopyDisk(id) => {
                let (name, (folder, copy)) = (Host::Anchor(id).to_string(), self.folders(id)?);
                self.cluster.signal(&name, Signal::SIGSTOP)?;
                sleep(Duration::from_millis(20)).await;
                spawn_blocking(move || disks::copy(&folder, &copy)).await??;
                self.cluster.signal(&name, Signal::SIGCONT)?;
            }
            Step::LoseDisk(id, loss) => {
                let (folder, copy) = self.folders(id)?;
                self.cluster.until_exited(&Host::Anchor(id).to_string()).await?;
                match loss {
                    DiskLoss::Empty => fs::remove_dir_all(folder)?,
                    DiskLoss::Old => fs::remove_dir_all(&folder).and(fs::rename(copy, folder))?,
                    DiskLoss::Corrupt(seed) => {
                        spawn_blocking(move || disks::corrupt(&folder, seed)).await??;
                    }
                }
            }
            Step::Add(id) => self.cluster.add_anchor(id)?,
            Step::Drain(id) => {
                self.drained.push(id);
                self.operate("drain", id).await;
            }
            Step::Remove(id) | Step::Destroy(id) => {
                if matches!(step, Step::Remove(_)) {
                    self.operate("remove", id).await;
                }
                self.retired.push(self.cluster.retire(&Host::Anchor(id).to_string()).await?);
            }
            Step::ChangeCell(cell, change) => self.change_cell(cell, change).await,
            Step::Recover(_) => self.recover().await,
            _ => bail!("only the simulation can do {step:?}"),
        }
        Ok(())
    }

    /// Records nodes that have exited unasked, and how much memory the anchors hold.
    pub(super) async fn observe_nodes(&self) -> Result<()> {
        for Node { name: node, role, .. } in self.cluster.manifest().nodes {
            if !self.cluster.is_running(&node) {
                self.cluster.restart(&node)?;
                self.violation(Rule::Recovers, format!("{node} exited unasked"));
            } else if role == Role::Anchor
                && let Ok(metrics) = self.cluster.scrape(&node).await
            {
                let bytes = metrics.sum("process_resident_memory_bytes") as u64;
                let resident = Observation::Resident { at: now(), node, bytes };
                self.recorder.record(Record::Observation(resident));
            }
        }
        Ok(())
    }

    /// The data folders to scan for erased text. A retired anchor's is left out, since no process
    /// is left to erase it.
    pub(super) fn data_folders(&self) -> Vec<PathBuf> {
        self.cluster.manifest().nodes.into_iter().filter_map(|node| node.data).collect()
    }

    pub(super) fn violation(&self, rule: Rule, seen: String) {
        let violation = Observation::Violation(Violation { rule, at: now(), seen });
        self.recorder.record(Record::Observation(violation));
    }

    async fn leader(&self) -> Option<u32> {
        for id in self.anchors() {
            let metrics = self.cluster.scrape(&Host::Anchor(id).to_string()).await;
            if metrics.is_ok_and(|metrics| metrics.sum("draftmesh_ledger_leader") > 0.0) {
                return Some(id);
            }
        }
        None
    }

    fn stop(&mut self, names: &[String], signal: Signal) -> Result<()> {
        self.stopped.extend(names.iter().cloned());
        names.iter().try_for_each(|name| self.cluster.signal(name, signal))
    }

    async fn start(&mut self, name: &str) -> Result<()> {
        self.stopped.remove(name);
        self.cluster.kill(name).await?;
        let (mut node, restarts) =
            (self.node(name)?, self.restarts.entry(name.into()).or_default());
        *restarts += 1;
        if node.role != Role::Fleet {
            node.command[0] = self.programs[*restarts % self.programs.len()].display().to_string();
        }
        self.cluster.spawn(&node)
    }

    /// Runs `draftmesh anchors VERB ID`, and records a violation if that fails.
    async fn operate(&self, verb: &str, id: u32) {
        if let Err(error) = self.cluster.administer(verb, &Host::Anchor(id).to_string()).await {
            self.violation(Rule::Recovers, format!("{error:#}"));
        }
    }

    /// Returns whether `event` came in time.
    async fn expect(&self, awaited: &str, event: impl Future) -> bool {
        let came = timeout(RECOVERY, event).await.is_ok();
        if !came {
            self.violation(Rule::Recovers, format!("waited in vain for {awaited}"));
        }
        came
    }

    fn names(&self, host: Host) -> Vec<String> {
        let is_it = |node: &Node| match host {
            Host::Peers => node.role == Role::Fleet,
            _ => node.name == host.to_string(),
        };
        self.cluster.manifest().nodes.into_iter().filter(is_it).map(|node| node.name).collect()
    }

    fn node(&self, name: &str) -> Result<Node> {
        let mut nodes = self.cluster.manifest().nodes.into_iter().chain(self.retired.clone());
        nodes.find(|node| node.name == name).with_context(|| format!("no node is named {name}"))
    }

    /// The ids of the anchors that should serve, in the ledger that faults are aimed at.
    fn anchors(&self) -> Vec<u32> {
        let id = |node: Node| match node.host() {
            Host::Anchor(id) if cells::part_of(&node) == self.aim => Some(id),
            _ => None,
        };
        self.cluster.manifest().nodes.into_iter().filter_map(id).collect()
    }

    /// An anchor's data folder, and where a copy of it is kept.
    fn folders(&self, id: u32) -> Result<(PathBuf, PathBuf)> {
        let folder = self
            .node(&Host::Anchor(id).to_string())?
            .data
            .context("an anchor has a data folder")?;
        Ok((folder.clone(), folder.with_file_name("old-disk")))
    }
}
