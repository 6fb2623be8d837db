//! What peers may have, which is one fact for the whole service.
//!
//! The strictest anchor's settings bind every anchor of every cell. They go on doing so while that
//! anchor is down, until it returns with other settings or is removed.

use std::collections::BTreeMap;

use protocol::cells::Stage;
use protocol::{ClusterId, PeerAccess};

use super::Ledger;
use crate::command::Command;

impl Ledger {
    /// What peers may have. `None` while the settings of some anchor or cell are unknown, since those
    /// may be the strictest.
    pub fn peer_access(&self) -> Option<PeerAccess> {
        let (own, others) = (self.cluster_peer_access()?, self.other_cells());
        let state = self.local.state();
        let Some(table) = state.access_table() else { return Some(own) };
        others.into_iter().try_fold(own, |access, (cell, stage)| match table.cells.get(&cell) {
            Some(&other) => Some(access.and(other)),
            None => (stage == Stage::Joining).then_some(access),
        })
    }

    /// The same, going only by this cluster's anchors.
    pub fn cluster_peer_access(&self) -> Option<PeerAccess> {
        let listings = self.listings().borrow().clone();
        let (own, state) = (self.settings.peer_access, self.local.state());
        let Some(table) = state.access_table() else { return Some(own) };
        let members = state.anchors().members().map(|member| member.id);
        let listed = listings.iter().filter(|(_, it)| !it.witness).map(|(&id, _)| id);
        // No word can be expected of an anchor that a recovery has left out, or that has yet to catch up
        // for the first time.
        let is_awaited = |id| {
            let has_joined = state.anchors().get(id).is_some();
            listings.get(&id).is_some_and(|it| !it.witness && (it.voter || has_joined))
        };
        members.chain(listed).try_fold(own, |access, id| match table.anchors.get(&id) {
            Some(&other) => Some(access.and(other)),
            None => (!is_awaited(id)).then_some(access),
        })
    }

    /// Tries to commit whatever is new in `heard`, which the directory has had from the cells.
    pub async fn note_cells_access(&self, mut heard: BTreeMap<ClusterId, PeerAccess>) {
        let others = self.other_cells();
        let Some(recorded) = self.recorded_cells() else { return };
        heard
            .retain(|cell, access| others.contains_key(cell) && recorded.get(cell) != Some(access));
        if !heard.is_empty() {
            self.try_commit(Command::SetCellsAccess(heard)).await;
        }
    }

    /// Stops waiting to hear of the other cells' settings. A directory of an earlier release passes
    /// none on, and under it each cell goes by its own.
    pub async fn expect_no_cells_access(&self) {
        let recorded = self.recorded_cells().unwrap_or_default();
        let unknown = self.other_cells().into_keys().filter(|cell| !recorded.contains_key(cell));
        self.note_cells_access(unknown.map(|cell| (cell, PeerAccess::FULL)).collect()).await;
    }

    fn recorded_cells(&self) -> Option<BTreeMap<ClusterId, PeerAccess>> {
        self.local.state().access_table().map(|table| table.cells.clone())
    }

    fn other_cells(&self) -> BTreeMap<ClusterId, Stage> {
        let (layout, own) = (self.layout().borrow().clone(), self.id().map(|id| id.cluster));
        let cells = layout.iter().flat_map(|layout| layout.cells.values());
        let others = cells.filter(|cell| Some(cell.description.cluster) != own);
        others.map(|cell| (cell.description.cluster, cell.stage)).collect()
    }
}
