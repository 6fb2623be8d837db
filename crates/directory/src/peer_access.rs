//! Tells every cell what the anchors of the others let peers have, so that the strictest binds them all.
//!
//! Each cell commits what it is told, so a cell's settings stay in force while it or the directory is down.
//! The directory commits it too, for a cell that is added after the only one that knew has been lost.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use ledger::Ledger;
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::{Address, ClusterId, PeerAccess};

use crate::cell_links::{CellLink, Failure};

/// The version of the link that added these messages.
pub(crate) const LINK_VERSION: u8 = 15;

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
        if link.version < LINK_VERSION {
            // The settings of an earlier release's anchor bind only that anchor.
            self.heard().insert(anchor, PeerAccess::FULL);
            return Ok(());
        }
        let (heard, mut remembered) = (self.by_cell(), ledger.cells_access());
        remembered.retain(|cell, access| !heard.contains_key(cell) && *access != PeerAccess::FULL);
        link.send(CellRequest::PeerAccess { heard, remembered }).await?;
        match link.recv().await? {
            CellReply::PeerAccess(Some(access)) => _ = self.heard().insert(anchor, access),
            CellReply::PeerAccess(None) => self.forget(&anchor),
            _ => return Err(Failure::WrongReply),
        }
        self.record(ledger).await;
        Ok(())
    }

    /// Commits what the cells say. The entry of one that has left is cleared once another cell has inherited
    /// its choice, since an operator can lift that only in the cells.
    async fn record(&self, ledger: &Ledger) {
        let (heard, layout) = (self.by_cell(), ledger.layout().borrow().clone());
        let mut inherited = ledger.cells_access();
        inherited.retain(|&cell, access| {
            layout.as_ref().is_some_and(|it| it.cell_of(cell).is_none())
                && heard.values().any(|it| it.chosen.covers(access.chosen))
        });
        let cleared = inherited.into_keys().map(|cell| (cell, PeerAccess::FULL));
        ledger.set_cells_access(cleared.chain(heard).collect()).await;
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
