//! The settings of a local cluster.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Topology;

/// Two dozen peers, a few of them hostile: what a cluster has unless told otherwise.
pub const SMALL_FLEET: &str = include_str!("../../../../benchmark/fleet-small.json");
/// The peers of the benchmark's `peak`.
pub const FLEET_600: &str = include_str!("../../../../benchmark/fleet-600.json");

/// How an anchor waits out the cost of a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Pacing {
    /// Exactly, on a core of its own.
    Spin,
    /// Less exactly, leaving the core to others.
    Sleep,
}

/// What to start.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The `draftmesh` binary.
    pub program: PathBuf,
    /// Holds the anchors' folders, `secrets`, `issued`, `logs` and `cluster.json`.
    pub data: PathBuf,
    /// How many anchors each cell has.
    pub anchors: usize,
    /// The cells and the sites.
    pub topology: Topology,
    /// Whether the cells are added to their directory at the start. Until then the first serves alone.
    pub adds_cells: bool,
    /// Whether a witness joins them.
    pub witness: bool,
    /// How many gateways.
    pub gateways: usize,
    /// The first gateway's address. The others take the ports after it; port 0 picks free ones.
    pub listen: SocketAddr,
    /// The text of a fleet file, or `None` for no peers.
    pub fleet: Option<String>,
    /// Seeds the simulated peers.
    pub seed: u64,
    /// The name of a cost profile, or the path of one.
    pub cost: String,
    /// How the anchors wait out that cost.
    pub pacing: Pacing,
    /// The text that the stand-in is built from, if not its own.
    pub corpus: Option<PathBuf>,
    /// The real model that the anchors run, if any.
    pub model: Option<PathBuf>,
    /// Real draft models for it, which the anchors offer.
    pub draft_models: Vec<PathBuf>,
    /// How many real peers to start.
    pub real_peers: usize,
    /// The files that each drafts with. They are read in place, so that nothing is downloaded.
    pub peer_models: Vec<PathBuf>,
    /// The threads of each.
    pub peer_threads: NonZero<u16>,
    /// More flags for every anchor, such as `["--retention", "2s"]`.
    pub anchor_flags: Vec<String>,
    /// More flags for every gateway.
    pub gateway_flags: Vec<String>,
}

impl Settings {
    /// Three anchors that sleep through the reference cost, a gateway on a free port, and the small fleet.
    pub fn new(program: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            data: data.into(),
            anchors: 3,
            topology: Topology::default(),
            adds_cells: true,
            witness: false,
            gateways: 1,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            fleet: Some(SMALL_FLEET.into()),
            seed: 0,
            cost: "reference".into(),
            pacing: Pacing::Sleep,
            corpus: None,
            model: None,
            draft_models: Vec::new(),
            real_peers: 0,
            peer_models: Vec::new(),
            peer_threads: NonZero::<u16>::MIN,
            anchor_flags: Vec::new(),
            gateway_flags: Vec::new(),
        }
    }

    /// How many anchors all the cells have together.
    pub fn all_anchors(&self) -> usize {
        self.anchors.saturating_mul(self.topology.cell_count())
    }
}
