//! The requests that wait for the gateway to catch up with the ledger.

use tokio::sync::watch;

/// What a request must know before it is answered. A cluster on its own meets either need.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Revocations and the page. A change of those succeeds only once every cell has it, so any cell will do.
    WhatAllCellsHave,
    /// New keys, cells and models too, which may have reached only one cell. This takes every cell, or the
    /// directory and a cell that still obeys it. The directory alone cannot know that it has been replaced, but
    /// its successor changes nothing until every cell has gone over.
    Everything,
}

/// Each need has a queue of its own, so that at a site that is cut off, one does not hold up the other.
#[derive(Default)]
pub(super) struct CatchUps([Queue; 2]);

impl CatchUps {
    pub(super) fn queue(&self, need: Need) -> &Queue {
        &self.0[need as usize]
    }
}

/// Requests are numbered from 1 as they begin to wait.
#[derive(Default)]
pub(super) struct Queue {
    pub(super) wanted: watch::Sender<Wanted>,
    /// The latest request that had arrived before the last answered question.
    pub(super) answered: watch::Sender<u64>,
}

/// The numbers of the latest request, and of the latest that is charged to a quota.
#[derive(Default)]
pub(super) struct Wanted {
    pub(super) any: u64,
    pub(super) metered: u64,
}
