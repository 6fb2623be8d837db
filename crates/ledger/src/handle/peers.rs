//! What peers may have, which is one fact for the whole service.
//!
//! The strictest anchor's settings bind every anchor of every cell. They go on doing so while that
//! anchor is down, and [after it has left](crate::peer_access).

use std::collections::BTreeMap;

use protocol::cells::Stage;
use protocol::{AccessChoice, ClusterId, PeerAccess, SavedAccess};

use super::Ledger;
use crate::Role;
use crate::command::Command;
use crate::peer_access::departed;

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

    /// The same, going only by this cluster's anchors, and by the choices that it has inherited.
    pub fn cluster_peer_access(&self) -> Option<PeerAccess> {
        let listings = self.listings().borrow().clone();
        let own = self.settings.peer_access.and(self.inherited_choice().into());
        let state = self.local.state();
        let Some(table) = state.access_table() else {
            return Some(own.and(self.local.saved_access.borrow().choice.into()));
        };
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

    /// The strictest choice of any anchor, cell or ledger that is gone.
    pub fn inherited_choice(&self) -> AccessChoice {
        departed(&self.local, &self.replica).choice()
    }

    /// Has the ledger that this anchor is about to found begin under `choice`.
    pub fn inherit_choice(&self, choice: AccessChoice) {
        self.local.saved_access.send_replace(SavedAccess { ledger: None, choice });
    }

    /// The strictest choice that this node knows to bind the service.
    pub fn access_choice(&self) -> AccessChoice {
        let saved = (!self.has_recorded_access()).then(|| self.local.saved_access.borrow().choice);
        let recorded = self.local.state().access_table().map(|table| table.choice());
        // No one restarts a machine that has no model in order to loosen a setting.
        let own = (self.settings.role == Role::Anchor).then_some(self.settings.peer_access.chosen);
        let known = [saved, recorded, own].into_iter().flatten();
        let mut choice = known.fold(AccessChoice::default(), AccessChoice::and);
        // If some anchors are told to share the weights, one that withholds them by default overrules those.
        if choice.weights.is_some() {
            choice.weights = choice.weights.max(self.peer_access().map(|it| it.weights));
        }
        choice
    }

    /// Whether the ledger knows at least as much of that as this node's secrets folder did at its start.
    pub fn has_recorded_access(&self) -> bool {
        let (has_joined, cells) = (self.has_joined(), self.other_cells());
        let state = self.local.state();
        state.access_table().filter(|_| has_joined).is_some_and(|table| match self.settings.role {
            Role::Anchor => table.anchors.contains_key(&self.settings.id),
            Role::Witness => !table.anchors.is_empty(),
            Role::Directory => cells.keys().any(|cell| table.cells.contains_key(cell)),
        })
    }

    /// Tries to commit whatever is new in what the directory has `heard` from the cells. What it has only
    /// `remembered` may be older than this ledger's own record, and so loosens nothing.
    pub async fn note_cells_access(
        &self,
        mut heard: BTreeMap<ClusterId, PeerAccess>,
        remembered: BTreeMap<ClusterId, PeerAccess>,
    ) {
        let (others, own) = (self.other_cells(), self.id().map(|id| id.cluster));
        let recorded = self.cells_access();
        heard.retain(|cell, _| others.contains_key(cell));
        for (cell, access) in remembered.into_iter().filter(|&(cell, _)| Some(cell) != own) {
            heard.insert(cell, recorded.get(&cell).map_or(access, |it| it.and(access)));
        }
        self.set_cells_access(heard).await;
    }

    /// Tries to commit those of `entries` that the ledger lacks.
    pub async fn set_cells_access(&self, mut entries: BTreeMap<ClusterId, PeerAccess>) {
        entries.retain(|cell, access| {
            self.local.state().access_table().is_some_and(|it| it.cells.get(cell) != Some(access))
        });
        if !entries.is_empty() {
            self.try_commit(Command::SetCellsAccess(entries)).await;
        }
    }

    /// Stops waiting to hear of the other cells' settings. A directory of an earlier release passes
    /// none on, and under it each cell goes by its own.
    pub async fn expect_no_cells_access(&self) {
        let recorded = self.cells_access();
        let unknown = self.other_cells().into_keys().filter(|cell| !recorded.contains_key(cell));
        self.set_cells_access(unknown.map(|cell| (cell, PeerAccess::FULL)).collect()).await;
    }

    /// What this ledger has recorded of each cell, including those that have left.
    pub fn cells_access(&self) -> BTreeMap<ClusterId, PeerAccess> {
        self.local.state().access_table().map(|table| table.cells.clone()).unwrap_or_default()
    }

    fn other_cells(&self) -> BTreeMap<ClusterId, Stage> {
        let (layout, own) = (self.layout().borrow().clone(), self.id().map(|id| id.cluster));
        let cells = layout.iter().flat_map(|layout| layout.cells.values());
        let others = cells.filter(|cell| Some(cell.description.cluster) != own);
        others.map(|cell| (cell.description.cluster, cell.stage)).collect()
    }
}
