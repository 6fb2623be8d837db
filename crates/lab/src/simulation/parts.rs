//! The cells and the directory of a simulated cluster: which machines each has, and the models that they run.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use anchor::Models;
use model::Fingerprint;
use protocol::AnchorId;
use stand_in::{Target, Weights};

use crate::faults::{DIRECTORY_NODES, FIRST_DIRECTORY_NODE, Part};
use crate::history::Setup;

/// The seeds whose clusters become the first of two or three cells. In odd seeds each cell spans three sites.
pub const CELL_SEEDS: Range<u64> = 11_000_000..14_000_000;
/// Those of them in which the directory is lost for five minutes.
pub const LONG_OUTAGE_SEEDS: Range<u64> = 12_000_000..13_000_000;
/// Those of them in which a forced recovery splits the directory.
pub const SPLIT_DIRECTORY_SEEDS: Range<u64> = 13_000_000..14_000_000;
/// Those of them in which the operator then keeps the directory that the recovery left out.
pub const UNDONE_RECOVERY_SEEDS: Range<u64> = 13_500_000..14_000_000;
/// Every cell begins with the first of these.
pub(super) const MODELS: [&str; 2] = ["stand-in", "other"];
/// Each ledger has this many numbers for its machines, which leaves room for anchors that are added.
const MACHINES_PER_PART: u32 = 300;

impl Part {
    pub(super) fn all(setup: Setup) -> impl Iterator<Item = Self> + Clone {
        let directory = (setup.cells > 0).then_some(Self::Directory);
        (0..setup.cells.max(1) as usize).map(Self::Cell).chain(directory)
    }

    pub(super) fn of(machine: u32) -> Self {
        match machine {
            FIRST_DIRECTORY_NODE.. => Self::Directory,
            _ => Self::Cell((machine / MACHINES_PER_PART) as usize),
        }
    }

    pub(super) fn founders(self, setup: Setup) -> Range<u32> {
        let (first, count) = match self {
            Self::Cell(cell) => (cell as u32 * MACHINES_PER_PART, setup.anchors),
            Self::Directory => (FIRST_DIRECTORY_NODE, DIRECTORY_NODES),
        };
        first..first + count
    }
}

/// Each ledger numbers its nodes from zero, as `draftmesh init` does, so ids are repeated across cells.
pub(super) fn anchor_id(machine: u32) -> AnchorId {
    AnchorId(machine % MACHINES_PER_PART)
}

/// The two models have different vocabularies.
pub(super) fn weights(model: &str) -> Arc<Weights> {
    static OTHER: LazyLock<Arc<Weights>> = LazyLock::new(|| {
        Weights::from_corpus(&Weights::built_in().prose(1, 12_000)).expect("it is long enough")
    });
    if model == MODELS[1] { OTHER.clone() } else { Weights::built_in() }
}

/// Those of [`MODELS`].
pub(super) static FINGERPRINTS: LazyLock<[Fingerprint; 2]> = LazyLock::new(|| {
    MODELS.map(|model| Models::new(Box::new(Target::new(weights(model))), 0).fingerprints().0)
});
