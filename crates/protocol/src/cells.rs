//! A service of several cells. Each cell is a cluster with a ledger of its own, and a *directory* says
//! which cell has each request.

pub mod enrolment;
pub mod leases;
pub mod lost_keys;
pub mod operating;
pub mod peers;
mod routing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::peers::PeerPorts;
pub use self::routing::{ChatLevel, Claim, ClaimRequest, LostClaims, RouteRequest, Routing};
use crate::cluster::LedgerId;
use crate::{Address, CellId, ClusterId, Site};

/// The parts of a service. Only the directory changes it, and every cell commits a copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// Of two layouts of one service, the later has the higher revision. Its high half rises whenever a
    /// directory replaces another, so no change that the old one goes on making can outrank the new one.
    pub revision: u64,
    /// The directory's ledger. The generation also changes whenever an operator accepts a loss of its commits.
    pub directory: LedgerId,
    /// Where the directory's nodes take links.
    pub directory_nodes: Vec<Address>,
    /// The cells that have been added, and not yet forgotten.
    pub cells: BTreeMap<CellId, Cell>,
    /// The number of the next cell to be added. No number is used twice.
    pub next_cell: CellId,
}

/// One cell of a service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// What the directory last heard from it.
    pub description: CellDescription,
    /// Whether it takes new streams.
    pub stage: Stage,
    /// It answers requests for the model `default`, whichever model it has.
    pub is_default: bool,
}

/// What a cell says of itself that seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellDescription {
    /// Which cluster it is.
    pub cluster: ClusterId,
    /// Which peers it takes, and where.
    pub peers: PeerPorts,
    /// Where its anchors take links.
    pub anchors: Vec<Address>,
    /// The named sites that they are on.
    pub sites: BTreeSet<Site>,
    /// The name of its model.
    pub model: String,
}

/// How far a cell has come, from being added to being removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    /// The directory is taking in its records.
    Joining,
    /// It is sent new streams.
    Serving,
    /// It is sent no new streams, and keeps those that it has.
    Draining,
    /// It will never start another stream, and is forgotten once its replies have expired.
    Leaving,
}

/// One of the clusters that make up a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The directory.
    Directory,
    /// A cell.
    Cell(CellId),
}

impl std::fmt::Display for Part {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Directory => formatter.write_str("the directory"),
            Self::Cell(cell) => cell.fmt(formatter),
        }
    }
}

impl Layout {
    /// The directory and then each cell, with the addresses at which each takes links.
    pub fn parts(&self) -> impl Iterator<Item = (Part, &[Address])> {
        let cells = self.cells.iter().map(|(&id, it)| (Part::Cell(id), &*it.description.anchors));
        [(Part::Directory, &*self.directory_nodes)].into_iter().chain(cells)
    }

    /// Which part of the service a cluster is, if it is any.
    pub fn part_of(&self, cluster: ClusterId) -> Option<Part> {
        let directory = (cluster == self.directory.cluster).then_some(Part::Directory);
        directory.or(self.cell_of(cluster).map(Part::Cell))
    }

    /// The stage of a cell. `None` if it has been forgotten, or has yet to be added.
    pub fn stage(&self, cell: CellId) -> Option<Stage> {
        self.cells.get(&cell).map(|cell| cell.stage)
    }

    /// The cells that are sent new streams.
    pub fn serving(&self) -> impl Iterator<Item = (CellId, &Cell)> {
        self.cells.iter().filter(|(_, it)| it.stage == Stage::Serving).map(|(&id, it)| (id, it))
    }

    /// Whether no cell has ever been added.
    pub fn is_new(&self) -> bool {
        self.cells.is_empty() && self.next_cell == CellId(0)
    }

    /// Whether it comes from a directory that has been given one cell of a service, and has yet to learn the rest.
    pub fn is_fragment(&self) -> bool {
        self.cells.keys().any(|&id| id >= self.next_cell)
    }

    /// Whether the first cell has yet to join.
    pub fn is_founding(&self) -> bool {
        self.cells.values().all(|cell| cell.stage == Stage::Joining)
    }

    /// The number of a cluster, if it is one of the cells.
    pub fn cell_of(&self, cluster: ClusterId) -> Option<CellId> {
        self.cells.iter().find(|(_, it)| it.description.cluster == cluster).map(|(&id, _)| id)
    }

    /// Whether a cell was once part of the service, and is no longer.
    pub fn has_forgotten(&self, cell: CellId) -> bool {
        cell < self.next_cell && !self.cells.contains_key(&cell)
    }
}
