//! Tells every cell what the anchors of the others let peers have, so that the strictest binds them all.
//!
//! Each cell commits what it is told, so a cell's settings stay in force while it or the directory is down.
//! The directory commits it too, and each gives the other back whatever a recovery has made it lose.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use ledger::Ledger;
use protocol::cells::CellDescription;
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::{Address, ClusterId, PeerAccess};

use crate::cell_links::{CellLink, CellLinks, Failure};

/// What each anchor that is answering last said of its cell.
#[derive(Default)]
pub(crate) struct AccessRelay(Mutex<BTreeMap<(ClusterId, Address), PeerAccess>>);

impl AccessRelay {
    /// Tells one anchor of the other cells, and asks about its own.
    pub(crate) async fn exchange(
        &self,
        ledger: &Ledger,
        anchor: (ClusterId, Address),
        link: &mut CellLink,
    ) -> Result<(), Failure> {
        let is_complete = ledger.is_directory_whole();
        let (heard, choices) = (self.by_cell(), ledger.cell_choices());
        link.send(CellRequest::PeerAccess { heard, choices, is_complete }).await?;
        let CellReply::PeerAccess(access, choices) = link.recv().await? else {
            return Err(Failure::WrongReply);
        };
        match access {
            Some(access) => _ = self.heard().insert(anchor, access),
            None => self.forget(&anchor),
        }
        ledger.merge_access(self.by_cell(), choices).await.or(Err(Failure::Late))
    }

    /// Drops what an anchor said, since that may no longer be true.
    pub(crate) fn forget(&self, anchor: &(ClusterId, Address)) {
        self.heard().remove(anchor);
    }

    pub(crate) fn forget_all(&self) {
        self.heard().clear();
    }

    fn by_cell(&self) -> BTreeMap<ClusterId, PeerAccess> {
        let mut cells = BTreeMap::new();
        for (&(cell, _), &access) in self.heard().iter() {
            cells.entry(cell).and_modify(|it| *it = access.and(*it)).or_insert(access);
        }
        cells
    }

    fn heard(&self) -> MutexGuard<'_, BTreeMap<(ClusterId, Address), PeerAccess>> {
        self.0.lock().expect("no holder panics")
    }
}

/// Takes in a cell's record of what operators have chosen, so that a directory which is whole has them all.
pub(crate) async fn import(cells: &CellLinks, cell: &CellDescription) -> Result<(), Failure> {
    let (heard, choices) = (BTreeMap::new(), cells.ledger.cell_choices());
    let request = CellRequest::PeerAccess { heard, choices, is_complete: false };
    let CellReply::PeerAccess(_, choices) = cells.ask(cell, request).await? else {
        return Err(Failure::WrongReply);
    };
    cells.ledger.merge_access(BTreeMap::new(), choices).await.or(Err(Failure::Late))
}
