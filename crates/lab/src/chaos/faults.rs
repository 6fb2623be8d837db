//! Does things to a running cluster, one at a time, and notes when.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::disks::{self, Damage};
use super::history::{Fault, Harm, Millis, Record, Recorder, Sighting, now};
use super::relay::{Direction, Relays};
use crate::cluster::{Cluster, Node, Role, Signal};

/// How long the cluster may take over anything that it should do by itself.
const RECOVERY: Duration = Duration::from_secs(60);

/// A kind of fault. The anchor that suffers it is the ledger's leader half of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Kill an anchor.
    Kill,
    /// Pause an anchor, and wake it.
    Pause,
    /// Ask an anchor to stop.
    Terminate,
    /// Cut an anchor off from every node.
    Isolate,
    /// Cut an anchor off from the other anchors, but not from the gateways.
    Estrange,
    /// Let an anchor hear nothing.
    Deafen,
    /// Let nothing hear an anchor.
    Mute,
    /// Cut the link between two anchors.
    Split,
    /// Restart an anchor on an empty disk.
    EmptyDisk,
    /// Restart an anchor on an earlier copy of its disk.
    OldDisk,
    /// Restart an anchor on a damaged disk.
    CorruptDisk,
    /// Cut an anchor off from its standbys for a moment, then destroy it and kill the gateways:
    /// a token that it delivered too early is now nowhere, and a resume will say so.
    Ambush,
    /// Kill or pause two anchors, or cut every anchor off from the others.
    LoseQuorum,
    /// Leave only an anchor that has fallen behind and one whose disk is empty or old:
    /// together they are a majority that has forgotten committed tokens.
    Amnesia,
    /// Kill every anchor at once.
    Blackout,
    /// Kill a gateway.
    KillGateway,
    /// Pause a gateway, and wake it.
    PauseGateway,
    /// Ask a gateway to stop.
    TerminateGateway,
    /// Cut a gateway off from one anchor, one way or both.
    CutGateway,
    /// Kill half of the peers.
    LosePeers,
    /// Pause all of the peers.
    PausePeers,
}

/// Strikes a cluster of three anchors.
pub(super) struct Saboteur<'a> {
    cluster: &'a Cluster,
    relays: &'a Relays,
    recorder: &'a Recorder,
    rng: StdRng,
    /// What must be undone.
    paused: Vec<String>,
    killed: Vec<String>,
    /// The faults in force.
    faults: Vec<Fault>,
}

impl<'a> Saboteur<'a> {
    pub(super) fn new(
        cluster: &'a Cluster,
        relays: &'a Relays,
        recorder: &'a Recorder,
        seed: u64,
    ) -> Self {
        let (paused, killed, faults) = Default::default();
        Self { cluster, relays, recorder, rng: StdRng::seed_from_u64(seed), paused, killed, faults }
    }

    /// Inflicts each of `kinds` in a random order, unless the cluster stops recovering.
    pub(super) async fn inflict_all(&mut self, mut kinds: Vec<Kind>) -> Result<()> {
        kinds.shuffle(&mut self.rng);
        for kind in kinds {
            self.wait(2_000..4_000).await;
            self.inflict(kind).await?;
            if !self.undo().await? {
                break;
            }
        }
        Ok(())
    }

    async fn inflict(&mut self, kind: Kind) -> Result<()> {
        let (anchors, leads) = self.line_up().await;
        let from = now();
        let (harm, detail) = match kind {
            Kind::LoseQuorum | Kind::Amnesia | Kind::Blackout => {
                return self.break_quorum(kind, &anchors).await;
            }
            Kind::KillGateway | Kind::PauseGateway | Kind::TerminateGateway | Kind::CutGateway => {
                self.strike_gateway(kind, &anchors[0]).await?
            }
            Kind::LosePeers | Kind::PausePeers => (Harm::Peers, self.strike_peers(kind).await?),
            _ => {
                let detail = self.strike_anchor(kind, &anchors).await?;
                let office = if leads { "leader" } else { "follower" };
                (Harm::OneAnchor, format!("{} ({office}) {detail}", anchors[0]))
            }
        };
        self.note(kind, harm, &detail, from);
        if kind != Kind::Ambush {
            // Either it ends in the middle of the failover, or it outlasts the limit on gaps.
            let brief = self.rng.random_bool(0.3);
            self.wait(if brief { 100..1_500 } else { 5_500..7_000 }).await;
        }
        Ok(())
    }

    async fn strike_anchor(&mut self, kind: Kind, anchors: &[String; 3]) -> Result<String> {
        let [victim, second, third] = anchors;
        let standbys = [second.clone(), third.clone()];
        let everyone = [&standbys[..], &self.names(Role::Gateway)].concat();
        match kind {
            Kind::Kill => self.kill(&anchors[..1]).await?,
            Kind::Pause => self.pause(victim)?,
            Kind::Terminate => {
                self.cluster.signal(victim, Signal::SIGTERM)?;
                self.expect(&format!("{victim} to stop"), self.cluster.until_exited(victim))
                    .await?;
                self.kill(&anchors[..1]).await?;
            }
            Kind::Isolate => self.relays.cut(both_ways(victim, &everyone)),
            Kind::Estrange => self.relays.cut(both_ways(victim, &standbys)),
            Kind::Deafen => self.relays.cut(toward(victim, &everyone)),
            Kind::Mute => self.relays.cut(away_from(victim, &everyone)),
            Kind::Split => {
                self.relays.cut(both_ways(victim, &standbys[..1]));
                return Ok(format!("from {second}"));
            }
            Kind::EmptyDisk | Kind::OldDisk => {
                let copy = self.keep_copy(victim, kind == Kind::OldDisk).await?;
                self.replace_disk(victim, copy).await?;
            }
            Kind::CorruptDisk => {
                self.kill(&anchors[..1]).await?;
                let damage = *Damage::ALL.choose(&mut self.rng).expect("there are some");
                let (folder, seed) = (self.folder(victim)?, self.rng.random());
                spawn_blocking(move || damage.inflict(&folder, seed)).await??;
                return Ok(format!("{damage:?}"));
            }
            Kind::Ambush => self.ambush(victim, &standbys).await?,
            _ => unreachable!("{kind:?} is not a fault of one anchor"),
        }
        Ok(String::new())
    }

    async fn ambush(&mut self, victim: &str, standbys: &[String]) -> Result<()> {
        self.relays.cut(both_ways(victim, standbys));
        self.wait(100..250).await;
        let (from, gateways) = (now(), self.names(Role::Gateway));
        self.kill(&[&gateways[..], &[victim.to_owned()]].concat()).await?;
        self.relays.sever();
        for (number, name) in gateways.iter().enumerate() {
            self.note(Kind::Ambush, Harm::Gateway(number), name, from);
        }
        self.replace_disk(victim, None).await
    }

    async fn break_quorum(&mut self, kind: Kind, anchors: &[String; 3]) -> Result<()> {
        let [first, second, third] = anchors;
        let from = now();
        let detail = match (kind, self.rng.random_range(0..3)) {
            (Kind::Blackout, _) => self.kill(anchors).await.map(|()| "every anchor".into())?,
            (Kind::Amnesia, way) => {
                let copy = self.keep_copy(second, way > 0).await?;
                let disk = if copy.is_some() { "old" } else { "empty" };
                self.relays.cut(both_ways(third, &anchors[..2]));
                self.wait(2_000..3_000).await;
                self.pause(first)?;
                self.replace_disk(second, copy).await?;
                self.relays.sever();
                self.wait(50..100).await;
                self.relays.heal();
                self.restart_killed()?;
                format!("{first} paused, {second} {disk}, {third} behind")
            }
            (_, 0) => self.kill(&anchors[1..]).await.map(|()| format!("all but {first} killed"))?,
            (_, 1) => {
                self.pause(second).and(self.pause(third))?;
                format!("all but {first} paused")
            }
            _ => {
                self.relays.cut(both_ways(first, &anchors[1..]));
                self.relays.cut(both_ways(second, &anchors[2..]));
                "every anchor alone".into()
            }
        };
        self.note(kind, Harm::Quorum, &detail, from);
        self.wait(if kind == Kind::Blackout { 100..3_000 } else { 5_000..8_000 }).await;
        Ok(())
    }

    async fn strike_gateway(&mut self, kind: Kind, anchor: &String) -> Result<(Harm, String)> {
        let gateways = self.names(Role::Gateway);
        let number = self.rng.random_range(0..gateways.len());
        let (gateway, anchors) = (&gateways[number], std::slice::from_ref(anchor));
        match kind {
            Kind::PauseGateway => self.pause(gateway)?,
            Kind::CutGateway => {
                let (way, directions) = match self.rng.random_range(0..3) {
                    0 => ("deaf to", toward(gateway, anchors)),
                    1 => ("unheard by", away_from(gateway, anchors)),
                    _ => ("cut from", both_ways(gateway, anchors)),
                };
                self.relays.cut(directions);
                return Ok((Harm::GatewayLink, format!("{gateway} {way} {anchor}")));
            }
            _ => {
                if kind == Kind::TerminateGateway {
                    self.cluster.signal(gateway, Signal::SIGTERM)?;
                    self.wait(2_000..4_000).await;
                }
                self.kill(&gateways[number..=number]).await?;
            }
        }
        Ok((Harm::Gateway(number), gateway.clone()))
    }

    async fn strike_peers(&mut self, kind: Kind) -> Result<String> {
        let mut fleets = self.names(Role::Fleet);
        if kind == Kind::LosePeers {
            fleets.truncate(fleets.len().div_ceil(2));
            self.kill(&fleets).await?;
        } else {
            fleets.iter().try_for_each(|fleet| self.pause(fleet))?;
        }
        Ok(fleets.join(", "))
    }

    /// Undoes everything, and returns whether the cluster came back.
    async fn undo(&mut self) -> Result<bool> {
        let until = now();
        self.relays.heal();
        self.paused.drain(..).try_for_each(|name| self.cluster.signal(&name, Signal::SIGCONT))?;
        self.restart_killed()?;
        let what = self.faults.last().map_or("", |fault| &fault.what);
        let awaited = format!("every node to serve after {what}");
        let recovered = self.expect(&awaited, self.cluster.until_serving()).await?;
        for fault in self.faults.drain(..) {
            eprintln!(
                "{} for {} ms; served {} ms later",
                fault.what,
                until - fault.from,
                now() - until
            );
            self.recorder.write(&Record::Fault(Fault {
                until,
                recovered: Some(now()),
                ..fault
            }))?;
        }
        self.call_the_roll().await?;
        Ok(recovered)
    }

    /// Notes nodes that have died unasked, and how much memory the anchors hold.
    pub(super) async fn call_the_roll(&self) -> Result<()> {
        for Node { name: node, role, .. } in self.cluster.manifest().nodes {
            if !self.cluster.is_running(&node) {
                self.cluster.restart(&node)?;
                self.recorder.write(&Record::Sighting(Sighting::Died { at: now(), node }))?;
            } else if role == Role::Anchor
                && let Ok(metrics) = self.cluster.scrape(&node).await
            {
                let bytes = metrics.sum("process_resident_memory_bytes") as u64;
                let sighting = Sighting::Resident { at: now(), node, bytes };
                self.recorder.write(&Record::Sighting(sighting))?;
            }
        }
        Ok(())
    }

    /// The anchors with the victim first, and whether it leads the ledger.
    async fn line_up(&mut self) -> ([String; 3], bool) {
        let mut anchors = self.names(Role::Anchor);
        anchors.shuffle(&mut self.rng);
        let place = [0, 0, 1, 2][self.rng.random_range(0..4)];
        let mut leads = false;
        for index in 0..anchors.len() {
            let metrics = self.cluster.scrape(&anchors[index]).await.unwrap_or_default();
            if metrics.sum("draftmesh_ledger_leader") > 0.0 {
                anchors.swap(index, place);
                leads = place == 0;
                break;
            }
        }
        (anchors.try_into().expect("a run has three anchors"), leads)
    }

    /// If `wanted`, copies an anchor's disk as of one instant, then lets the copy grow old.
    async fn keep_copy(&mut self, anchor: &str, wanted: bool) -> Result<Option<PathBuf>> {
        if !wanted {
            return Ok(None);
        }
        let folder = self.folder(anchor)?;
        let copy = folder.with_file_name("old-disk");
        self.cluster.signal(anchor, Signal::SIGSTOP)?;
        sleep(Duration::from_millis(20)).await;
        let copy = spawn_blocking(move || disks::copy(&folder, &copy).map(|()| copy)).await??;
        self.cluster.signal(anchor, Signal::SIGCONT)?;
        self.wait(2_000..4_000).await;
        Ok(Some(copy))
    }

    async fn replace_disk(&mut self, anchor: &str, copy: Option<PathBuf>) -> Result<()> {
        self.kill(&[anchor.to_owned()]).await?;
        let folder = self.folder(anchor)?;
        fs::remove_dir_all(&folder)?;
        Ok(copy.map_or(Ok(()), |copy| fs::rename(copy, folder))?)
    }

    async fn kill(&mut self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| self.cluster.signal(name, Signal::SIGKILL))?;
        for name in names {
            self.cluster.until_exited(name).await?;
            self.killed.extend((!self.killed.contains(name)).then(|| name.clone()));
        }
        Ok(())
    }

    fn restart_killed(&mut self) -> Result<()> {
        self.killed.drain(..).try_for_each(|name| self.cluster.restart(&name))
    }

    fn pause(&mut self, name: &str) -> Result<()> {
        self.paused.push(name.into());
        self.cluster.signal(name, Signal::SIGSTOP)
    }

    /// Returns whether `event` came in time.
    async fn expect(&self, awaited: &str, event: impl Future) -> Result<bool> {
        let came = timeout(RECOVERY, event).await.is_ok();
        if !came {
            let sighting = Sighting::Stuck { at: now(), awaited: awaited.into() };
            self.recorder.write(&Record::Sighting(sighting))?;
        }
        Ok(came)
    }

    fn note(&mut self, kind: Kind, harm: Harm, detail: &str, from: Millis) {
        let what = format!("{kind:?}: {}", detail.trim_end());
        let onset = now() - from;
        self.faults.push(Fault { what, harm, from, onset, until: from, recovered: None });
    }

    async fn wait(&mut self, millis: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(millis))).await;
    }

    fn names(&self, role: Role) -> Vec<String> {
        let nodes = self.cluster.manifest().nodes.into_iter();
        nodes.filter(|node| node.role == role).map(|node| node.name).collect()
    }

    fn folder(&self, anchor: &str) -> Result<PathBuf> {
        let node = self.cluster.manifest().nodes.into_iter().find(|node| node.name == anchor);
        node.and_then(|node| node.data).with_context(|| format!("{anchor} has no data folder"))
    }
}

fn away_from(node: &str, others: &[String]) -> Vec<Direction> {
    others.iter().map(|other| (node.to_owned(), other.clone())).collect()
}

fn toward(node: &str, others: &[String]) -> Vec<Direction> {
    others.iter().map(|other| (other.clone(), node.to_owned())).collect()
}

fn both_ways(node: &str, others: &[String]) -> Vec<Direction> {
    [away_from(node, others), toward(node, others)].concat()
}
