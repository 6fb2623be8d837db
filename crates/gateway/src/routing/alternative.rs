//! The cell that a refused client is offered, if it will take an idempotency key that names that cell.

use protocol::CellId;
use protocol::serving::Refusal;

use super::candidates::{Budget, Candidates};
use super::names::Location;
use super::view::View;

/// A new request that no cell has started.
pub(crate) struct Refused<'a> {
    pub(crate) location: Location,
    pub(crate) refusal: &'a Refusal,
    /// Whether any cell was asked to start it.
    pub(crate) has_been_sent: bool,
}

impl Refused<'_> {
    pub(crate) fn alternative(
        self,
        mut candidates: Candidates,
        view: &View,
        budget: &Budget,
    ) -> Option<CellId> {
        match (self.location, self.refusal) {
            // The client may conclude that this attempt has left nothing to erase.
            (Location::Claimed, Refusal::Unavailable) if !self.has_been_sent => {}
            (Location::Cell(cell), Refusal::Unavailable) if !view.get(cell)?.is_reachable => {}
            (Location::Cell(cell), refusal) => {
                candidates.leave(cell, refusal.clone(), budget, view.now).ok()?
            }
            _ => return None,
        }
        candidates.best(view)?.ok()
    }
}
