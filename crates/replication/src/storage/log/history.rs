//! The history of the latest state that has been applied from this log, in this run or an earlier one.

use std::time::Duration;

use protocol::history::{Comparison, History};
use tokio::time::Instant;

use super::Log;
use crate::lock;
use crate::membership::rollbacks;

/// A history changes with every write, and the header is rewritten for it no more often than this.
const STORE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct NotedHistory {
    latest: History,
    is_unstored: bool,
    stored_at: Option<Instant>,
}

impl NotedHistory {
    pub(super) fn new(latest: History) -> Self {
        Self { latest, ..Self::default() }
    }
}

impl Log {
    pub(crate) fn history(&self) -> History {
        lock(&self.0.memory).history.latest.clone()
    }

    /// This causes no commit of its own, but is written with the next one.
    pub(crate) fn note_history(&self, applied: History) {
        let memory = &mut *lock(&self.0.memory);
        let NotedHistory { latest, is_unstored, stored_at } = &mut memory.history;
        // After a restart, the machine applies entries that it has applied before.
        if applied != *latest && applied.compare_with(latest) != Comparison::Behind {
            (*latest, *is_unstored) = (applied, true);
        }
        if *is_unstored && stored_at.is_none_or(|at| at.elapsed() >= STORE_EVERY) {
            (*is_unstored, *stored_at) = (false, Some(Instant::now()));
            rollbacks::set_history(&mut memory.header.extensions, latest);
            memory.unwritten.header = true;
        }
    }
}
