//! Killing an anchor in the middle of a trial, and what the streams felt.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::counters::Reading;
use super::statistics::{Sample, Spread};
use crate::client::Exchange;
use crate::cluster::{Cluster, Role};

/// Counted from the start of measurement.
const BEFORE_KILL: Duration = Duration::from_secs(10);
const DOWN: Duration = Duration::from_secs(20);
/// The trial lasts at least this long after the restart, to show the anchor's return.
const AFTER_RESTART: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Failover {
    pub(super) victim: String,
    pub(super) led_the_ledger: bool,
    pub(super) killed_s: f64,
    pub(super) restarted_s: f64,
    /// Streams that the victim had been given and had not finished.
    pub(super) moved: usize,
    /// Each stream's longest gap, over those that moved.
    pub(super) moved_gap_ms: Spread,
    /// The same over every other stream that ran after the kill.
    pub(super) unmoved_gap_ms: Spread,
}

/// A kill and a restart that have happened.
pub(super) struct Outage {
    pub(super) victim: String,
    /// Taken just before the kill.
    pub(super) last_words: Reading,
    led_the_ledger: bool,
    killed: Duration,
    restarted: Duration,
}

impl Outage {
    /// Kills the ledger's leader, which is the harder case: an election comes on top of the move.
    pub(super) async fn cause(cluster: &Cluster, epoch: Instant) -> Result<Self> {
        sleep(BEFORE_KILL).await;
        let last_words = Reading::take(cluster).await?;
        let anchors = last_words.nodes.iter().filter(|(_, (role, _))| *role == Role::Anchor);
        let leading =
            anchors.map(|(name, (_, it))| (it.sum("draftmesh_ledger_leader") > 0.0, name));
        let (led_the_ledger, victim) = leading.max().context("there is no anchor")?;
        let victim = victim.clone();

        let killed = epoch.elapsed();
        cluster.kill(&victim).await?;
        sleep(DOWN).await;
        let restarted = epoch.elapsed();
        cluster.restart(&victim)?;
        sleep(AFTER_RESTART).await;
        Ok(Self { victim, last_words, led_the_ledger, killed, restarted })
    }

    /// From outside, only a stream's first anchor is known. One that is later handed back to the
    /// returning anchor counts as unmoved, which can only make that figure worse.
    pub(super) fn effect_on(&self, exchanges: &[Exchange]) -> Failover {
        let (moved, unmoved): (Vec<_>, Vec<_>) = exchanges
            .iter()
            .filter(|each| each.arrivals.last().is_some_and(|&last| last > self.killed))
            .partition(|each| {
                let anchor = each.anchor.map(|id| format!("anchor-{id}"));
                anchor.as_ref() == Some(&self.victim) && each.sent < self.restarted
            });
        let gaps = |streams: &[&Exchange]| {
            Sample::of(streams.iter().map(|each| each.longest_gap())).spread()
        };
        Failover {
            victim: self.victim.clone(),
            led_the_ledger: self.led_the_ledger,
            killed_s: self.killed.as_secs_f64(),
            restarted_s: self.restarted.as_secs_f64(),
            moved: moved.len(),
            moved_gap_ms: gaps(&moved),
            unmoved_gap_ms: gaps(&unmoved),
        }
    }
}
