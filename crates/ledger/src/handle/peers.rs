//! What peers may have, which is one fact for the whole service.
//!
//! The strictest anchor's settings bind every anchor of every cell. They go on doing so while that
//! anchor is down, and [after it has left](crate::peer_access).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use protocol::cells::Stage;
use protocol::serving::Refusal;
use protocol::{AccessChoice, CellChoices, ClusterId, PeerAccess, SavedAccess};

use super::Ledger;
use crate::Role;
use crate::command::Command;
use crate::peer_access::departed;
use crate::state::AccessNews;

impl Ledger {
    /// What peers may have. `None` while the settings of some anchor or cell are unknown, since those
    /// may be the strictest. An anchor of a cell may have started from an old copy, so it first waits to
    /// hear from the directory.
    pub fn peer_access(&self) -> Option<PeerAccess> {
        let is_current = self.local.has_heard_of_access.load(Ordering::Acquire)
            || self.local.state().enrolment().is_none();
        self.recorded_peer_access().filter(|_| is_current)
    }

    fn recorded_peer_access(&self) -> Option<PeerAccess> {
        let (own, others) = (self.cluster_peer_access()?, self.other_cells());
        let state = self.local.state();
        let Some(table) = state.access_table() else { return Some(own) };
        let known = own.and(table.choice().into());
        others.into_iter().try_fold(known, |access, (cell, stage)| match table.cells.get(&cell) {
            Some(&other) => Some(access.and(other)),
            None => (stage == Stage::Joining).then_some(access),
        })
    }

    /// The same, going only by this cluster's present anchors.
    pub fn cluster_peer_access(&self) -> Option<PeerAccess> {
        let (listings, own) = (self.listings().borrow().clone(), self.settings.peer_access);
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
        let (departed, state) = (departed(&self.local, &self.replica), self.local.state());
        let mut table = state.access_table().cloned().unwrap_or_default();
        table.anchors.retain(|id, _| departed.anchors.contains(id));
        table.choices.retain(|id, _| departed.cells.contains(id));
        table.choice()
    }

    /// Has the ledger that this anchor is about to found begin under `choice`.
    pub fn inherit_choice(&self, choice: AccessChoice) {
        self.local.saved_access.send_replace(SavedAccess { ledger: None, choice });
    }

    /// The strictest choice that this node knows to bind the service.
    pub fn access_choice(&self) -> AccessChoice {
        let saved = (!self.has_recorded_access()).then(|| self.local.saved_access.borrow().choice);
        let others = self.other_cells();
        let recorded = self.local.state().access_table().map(|table| {
            let cells = others.keys().filter_map(|cell| table.cells.get(cell));
            table.anchors.values().chain(cells).fold(table.choice(), |all, it| all.and(it.chosen))
        });
        // No one restarts a machine that has no model in order to loosen a setting.
        let own = (self.settings.role == Role::Anchor).then_some(self.settings.peer_access.chosen);
        let known = [saved, recorded, own].into_iter().flatten();
        let mut choice = known.fold(AccessChoice::default(), AccessChoice::and);
        // If some anchors are told to share the weights, one that withholds them by default overrules those.
        if choice.weights.is_some() {
            choice.weights = choice.weights.max(self.recorded_peer_access().map(|it| it.weights));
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

    /// Commits whatever is new in what the directory has `heard` from the cells, and in another ledger's
    /// record of their `choices`.
    pub async fn merge_access(
        &self,
        mut heard: BTreeMap<ClusterId, PeerAccess>,
        mut choices: CellChoices,
    ) -> Result<(), Refusal> {
        let cluster = self.id().ok_or(Refusal::Unavailable)?.cluster;
        heard.remove(&cluster);
        let own = choices.remove(&cluster).unwrap_or_default();
        let news = AccessNews { own, cells: heard, choices };
        let is_new = self.local.state().access_table().is_some_and(|table| {
            let mut merged = table.clone();
            merged.merge(news.clone());
            merged != *table
        });
        if is_new {
            self.try_commit(Command::MergeAccess(news)).await.ok_or(Refusal::Unavailable)?;
        }
        Ok(())
    }

    /// Notes that this replica has all that the directory knows of what peers may have.
    pub fn note_access_is_current(&self) {
        self.local.has_heard_of_access.store(true, Ordering::Release);
    }

    /// This ledger's record of what has been chosen in each cell.
    pub fn cell_choices(&self) -> CellChoices {
        let own = self.id().filter(|_| self.settings.role != Role::Directory);
        let state = self.local.state();
        let Some(table) = state.access_table() else { return CellChoices::new() };
        let own = own.map(|id| (id.cluster, table.own_choice()));
        table.choices.clone().into_iter().chain(own).collect()
    }

    fn other_cells(&self) -> BTreeMap<ClusterId, Stage> {
        let (layout, own) = (self.layout().borrow().clone(), self.id().map(|id| id.cluster));
        let cells = layout.iter().flat_map(|layout| layout.cells.values());
        let others = cells.filter(|cell| Some(cell.description.cluster) != own);
        others.map(|cell| (cell.description.cluster, cell.stage)).collect()
    }
}
