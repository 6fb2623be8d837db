//! The arms of a comparison, and the flags that change a scenario.

use std::fmt;
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::failover::Fault;
use super::formula::ANCHORS;
use crate::cluster::{Pacing, Topology};
use crate::workload::Requests;

/// Who drafts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Arm {
    /// No one.
    NoPeers,
    /// The fleet.
    Mesh,
    /// Each anchor, for itself.
    SelfDraft,
    /// The fleet and the anchors, as in a cluster with default settings.
    Both,
}

impl Arm {
    /// Whether the fleet runs.
    pub fn has_peers(self) -> bool {
        matches!(self, Self::Mesh | Self::Both)
    }

    /// Whether anchors run a draft model.
    pub fn self_drafts(self) -> bool {
        matches!(self, Self::SelfDraft | Self::Both)
    }
}

impl fmt::Display for Arm {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// Changes to a scenario.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Fixes the requests and the peers [default: a fresh one].
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// The arms to run, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "no-peers,mesh")]
    pub arm: Vec<Arm>,
    /// Run just this point of a scenario that has several. An unknown name prints the known ones.
    #[arg(long, value_name = "NAME")]
    pub point: Option<String>,
    /// Another cost: reference, fast, compute-bound, free, or a file.
    #[arg(long, value_name = "NAME|FILE")]
    pub cost: Option<String>,
    /// Another fleet.
    #[arg(long, value_name = "FILE")]
    pub fleet: Option<String>,
    /// How many anchors, in each cell. The scenario's clients, peers and streams grow in proportion.
    #[arg(long, value_name = "N", default_value = "3")]
    pub anchors: NonZero<usize>,
    /// The cells and the sites.
    #[command(flatten)]
    pub topology: Topology,
    // With cells, each request then costs the directory a commit in place of a read. It is off because
    // stock clients send no key. Turn it on to measure that cost. See journal/cells-at-scale.md.
    /// Send an Idempotency-Key with every request.
    #[arg(long)]
    pub idempotency_keys: bool,
    /// How many gateways.
    #[arg(long, value_name = "N", default_value = "1")]
    pub gateways: NonZero<usize>,
    /// Start nothing, and measure the cluster that this cluster.json describes. The other flags
    /// must match that cluster, since the rules and the report rely on them.
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Another number of clients.
    #[arg(long, value_name = "N")]
    pub clients: Option<NonZero<usize>>,
    /// Open-loop arrivals at this many requests a second, in place of the scenario's load.
    #[arg(long, value_name = "PER_SECOND", conflicts_with = "clients")]
    pub rate: Option<f64>,
    /// Take arrival times and lengths from a recorded trace: a CSV file of arrival time, prompt
    /// tokens and reply tokens. It is sped up or slowed down to the scenario's rate, or to --rate.
    #[arg(long, value_name = "FILE")]
    pub replay: Option<PathBuf>,
    /// Another number of measured streams.
    #[arg(long, value_name = "N")]
    pub streams: Option<NonZero<usize>>,
    /// Changes to the anchors' speculation policy, in every arm. The arm decides `self_draft`.
    #[arg(long, value_name = "JSON", default_value = "{}")]
    pub policy: String,
    /// Changes to the requests.
    #[command(flatten)]
    pub requests: Requests,
    /// Whether anchors spin or sleep through the cost of a pass.
    #[arg(long, default_value = "spin")]
    pub pacing: Pacing,
    /// The Gbit/s that each anchor has for copies of the KV cache. 0 turns mirroring off.
    #[arg(long, value_name = "RATE", default_value_t = 25.0)]
    pub link_gbit: f64,
    /// What `failover` and `rush` take away.
    #[arg(long, default_value_t)]
    pub fault: Fault,
    /// How many times as much one anchor's passes cost in `slow-anchor`. With `inf` it is drained instead [default: 5]
    #[arg(long, value_name = "FACTOR")]
    pub(super) slowdown: Option<f64>,
}

impl Options {
    pub(super) fn check(&self) -> Result<()> {
        ensure!(self.slowdown.is_none_or(|it| it >= 1.0), "--slowdown is at least 1");
        let Requests { private_share, constrained_share, .. } = self.requests;
        ensure!((0.0..=1.0).contains(&private_share), "--private must be from 0 to 1");
        ensure!((0.0..=1.0).contains(&constrained_share), "--constrained must be from 0 to 1");
        ensure!(self.rate.is_none_or(|rate| rate > 0.0), "--rate must be above 0");
        Ok(())
    }

    /// Scales a count that is stated for three anchors, such as 400 clients, to this cluster.
    pub(super) fn in_proportion(&self, usual: usize) -> usize {
        (usual * self.all_anchors()).div_ceil(ANCHORS)
    }

    pub(super) fn scale(&self) -> f64 {
        self.all_anchors() as f64 / ANCHORS as f64
    }

    pub(super) fn all_anchors(&self) -> usize {
        self.anchors.get() * self.topology.cell_count()
    }
}
