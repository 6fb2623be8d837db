//! Inflicts faults on real processes, one at a time, and records when.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::disks;
use super::relay::Relays;
use crate::check::{Rule, Violation};
use crate::cluster::{Cluster, Node, Role, Signal};
use crate::faults::{DiskLoss, Host, Kind, Plan, Step, line_up};
use crate::history::{Fault, Observation, Record, Recorder, now};

/// How long the cluster may take over anything that it should do by itself.
const RECOVERY: Duration = Duration::from_secs(60);

pub(super) struct Injector<'a> {
    cluster: &'a Cluster,
    relays: &'a Relays,
    recorder: &'a dyn Recorder,
    /// The nodes that must be woken, and those that must be started again.
    paused: Vec<String>,
    stopped: BTreeSet<String>,
}

impl<'a> Injector<'a> {
    pub(super) fn new(
        cluster: &'a Cluster,
        relays: &'a Relays,
        recorder: &'a dyn Recorder,
    ) -> Self {
        Self { cluster, relays, recorder, paused: Vec::new(), stopped: BTreeSet::new() }
    }

    /// Inflicts each of `kinds` in a random order, unless the cluster stops recovering.
    pub(super) async fn inflict_all(&mut self, mut kinds: Vec<Kind>, seed: u64) -> Result<()> {
        let rng = &mut StdRng::seed_from_u64(seed);
        kinds.shuffle(rng);
        for kind in kinds {
            sleep(Duration::from_millis(rng.random_range(2_000..4_000))).await;
            let leader = self.leader().await;
            let mut plan = Plan::draw(kind, &line_up(vec![0, 1, 2], leader, rng), false, rng);
            plan.what.extend(leader.map(|id| format!(", with {} leading", Host::Anchor(id))));
            if !self.inflict(&plan).await? {
                break;
            }
        }
        Ok(())
    }

    /// Undoes it too, and returns whether the cluster came back.
    async fn inflict(&mut self, plan: &Plan) -> Result<bool> {
        let mut faults = Vec::new();
        for &step in &plan.steps {
            match step {
                Step::Begin(harm) => faults.push(plan.begins(harm, now())),
                step => self.apply(step).await?,
            }
        }
        let in_force = now();
        sleep(Duration::from_millis(plan.hold)).await;

        let until = now();
        self.relays.heal();
        self.paused.drain(..).try_for_each(|name| self.cluster.signal(&name, Signal::SIGCONT))?;
        for name in self.stopped.clone() {
            self.start(&name).await?;
        }
        let awaited = format!("every node to serve after {}", plan.what);
        let came_back = self.expect(&awaited, self.cluster.until_serving()).await;
        eprintln!("{} for {} ms; served {} ms later", plan.what, plan.hold, now() - until);
        for fault in faults {
            let (onset, recovered) = (in_force - fault.from, Some(now()));
            self.recorder.record(Record::Fault(Fault { onset, until, recovered, ..fault }));
        }
        self.observe_nodes().await?;
        Ok(came_back)
    }

    async fn apply(&mut self, step: Step) -> Result<()> {
        match step {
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
            Step::Start(host) => self.start(&host.to_string()).await?,
            Step::Cut(from, to) => self.relays.cut((from.to_string(), to.to_string())),
            Step::Reset => self.relays.reset(),
            Step::Heal => self.relays.heal(),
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

    pub(super) fn violation(&self, rule: Rule, seen: String) {
        let violation = Observation::Violation(Violation { rule, at: now(), seen });
        self.recorder.record(Record::Observation(violation));
    }

    async fn leader(&self) -> Option<u32> {
        for id in 0..3 {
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
        self.cluster.restart(name)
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

    /// An anchor's data folder, and where a copy of it is kept.
    fn folders(&self, id: u32) -> Result<(PathBuf, PathBuf)> {
        let node = self.cluster.manifest().nodes.swap_remove(id as usize);
        let folder = node.data.context("an anchor has a data folder")?;
        Ok((folder.clone(), folder.with_file_name("old-disk")))
    }
}
