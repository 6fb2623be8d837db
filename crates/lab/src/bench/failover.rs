//! Taking an anchor, a cell, a site or the directory away in the middle of a trial, and its effect on the streams.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::counters::Snapshot;
use super::statistics::{Percentiles, Sample};
use crate::client::Exchange;
use crate::cluster::{Cluster, Node, Role};
use crate::scrape::Metrics;

/// The trial lasts at least this long after the restart, to show the anchor's return.
const AFTER_RESTART: Duration = Duration::from_secs(15);

/// What `failover` and `rush` take away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// Kill the ledger's leader, so that an election comes on top of the move.
    #[default]
    KillLeader,
    /// Kill another anchor.
    KillFollower,
    /// Send the leader SIGTERM.
    Sigterm,
    /// Drain the leader, and resume it later.
    Drain,
    /// Kill three anchors in turn, each as soon as the last serves again.
    ThreeKills,
    /// Kill every anchor of one of the --cells.
    LoseCell,
    /// Pause every anchor and node of the directory on one of the --sites, so that they fall silent.
    LoseSite,
    /// Kill every node of the directory.
    LoseDirectory,
}

impl Fault {
    /// Whether it takes `node` away at once, if the anchor that it chooses is `victim`.
    fn hits(self, node: &Node, victim: &Node) -> bool {
        match self {
            Self::LoseCell => node.cell.is_some() && node.cell == victim.cell,
            Self::LoseSite => {
                node.site.is_some() && node.site == victim.site && node.data.is_some()
            }
            Self::LoseDirectory => node.role == Role::Directory,
            _ => node.name == victim.name,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Failover {
    pub(super) fault: Fault,
    pub(super) victim: String,
    pub(super) led_the_ledger: bool,
    pub(super) killed_s: f64,
    /// When the victim had exited, or had been drained.
    pub(super) gone_s: f64,
    pub(super) restarted_s: f64,
    /// How many streams were running on an anchor when it was stopped, and so had to move.
    pub(super) moved: usize,
    /// Percentiles of the longest gap of each stream that moved.
    pub(super) moved_gap_ms: Percentiles,
    /// The same over every other stream that ran after the kill.
    pub(super) unmoved_gap_ms: Percentiles,
}

/// A fault and a recovery that have happened.
pub(super) struct Outage {
    fault: Fault,
    victims: Vec<String>,
    /// For each anchor that was restarted, the counters just before it stopped.
    pub(super) lost_counters: Vec<(String, Snapshot)>,
    led_the_ledger: bool,
    killed: Duration,
    gone: Duration,
    restarted: Duration,
}

impl Outage {
    /// Takes an anchor away for the times in `down`, which are counted from now.
    pub(super) async fn cause(
        cluster: &Cluster,
        fault: Fault,
        down: Range<Duration>,
        epoch: Instant,
    ) -> Result<Self> {
        sleep(down.start).await;
        let before = Snapshot::take(cluster).await?;
        let anchors = before.nodes.iter().filter(|(_, (role, _))| *role == Role::Anchor);
        let leading = |(name, (_, it)): (&String, &(Role, Metrics))| {
            (it.sum("draftmesh_ledger_leader") > 0.0, name.clone())
        };
        let mut anchors: Vec<_> = anchors.map(leading).collect();
        anchors.sort_by_key(|&(leads, _)| leads == (fault == Fault::KillFollower));
        let (led_the_ledger, victim) = anchors.first().context("there is no anchor")?.clone();
        let nodes = cluster.manifest().nodes;
        let chosen = nodes.iter().find(|node| node.name == victim).expect("it was scraped");
        let hit = nodes.iter().filter(|node| fault.hits(node, chosen));
        let mut victims = Vec::from_iter(hit.map(|node| node.name.clone()));
        ensure!(
            !victims.is_empty(),
            "--fault {fault}: the cluster has no such part; give --cells or --sites"
        );

        let killed = epoch.elapsed();
        match fault {
            Fault::Drain => cluster.administer("drain", &victim).await?,
            Fault::Sigterm => {
                cluster.signal(&victim, Signal::SIGTERM)?;
                cluster.until_exited(&victim).await?;
            }
            Fault::LoseSite => {
                victims.iter().try_for_each(|it| cluster.signal(it, Signal::SIGSTOP))?
            }
            _ => _ = try_join_all(victims.iter().map(|it| cluster.kill(it))).await?,
        }
        let gone = epoch.elapsed();
        let mut lost_counters = Vec::new();
        if fault != Fault::ThreeKills {
            sleep(down.end - down.start).await;
        }
        if fault == Fault::Drain {
            cluster.administer("resume", &victim).await?;
        } else if fault == Fault::LoseSite {
            victims.iter().try_for_each(|it| cluster.signal(it, Signal::SIGCONT))?;
        } else {
            victims.iter().try_for_each(|it| cluster.restart(it))?;
            lost_counters.extend(victims.iter().map(|it| (it.clone(), before.clone())));
        }
        for (_, next) in anchors.into_iter().take(3).skip(1).filter(|_| fault == Fault::ThreeKills)
        {
            cluster.until_serving().await;
            lost_counters.push((next.clone(), Snapshot::take(cluster).await?));
            cluster.kill(&next).await?;
            cluster.restart(&next)?;
            victims.push(next);
        }
        let restarted = epoch.elapsed();
        sleep(AFTER_RESTART).await;
        Ok(Self { fault, victims, lost_counters, led_the_ledger, killed, gone, restarted })
    }

    /// A client learns only which anchor began its stream. A stream that moves later, to balance
    /// the returning anchor, therefore counts as unmoved. That can only make the unmoved figure
    /// worse.
    pub(super) fn effect_on(&self, exchanges: &[Exchange]) -> Failover {
        let (moved, unmoved): (Vec<_>, Vec<_>) = exchanges
            .iter()
            .filter(|each| each.arrivals.last().is_some_and(|&last| last > self.killed))
            .partition(|each| {
                let anchor = each.anchor.map(|id| format!("anchor-{id}"));
                anchor.is_some_and(|it| self.victims.contains(&it)) && each.sent < self.restarted
            });
        let gaps = |streams: &[&Exchange]| {
            Sample::of(streams.iter().map(|each| each.longest_gap())).percentiles()
        };
        Failover {
            fault: self.fault,
            victim: self.victims[0].clone(),
            led_the_ledger: self.led_the_ledger,
            killed_s: self.killed.as_secs_f64(),
            gone_s: self.gone.as_secs_f64(),
            restarted_s: self.restarted.as_secs_f64(),
            moved: moved.len(),
            moved_gap_ms: gaps(&moved),
            unmoved_gap_ms: gaps(&unmoved),
        }
    }
}
