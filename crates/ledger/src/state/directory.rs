//! What only a directory's ledger keeps: the layout of the service, the claims and the leases.

mod claims;
mod generations;
mod leases;
mod models;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::cells::enrolment::CopyStatus;
use protocol::cells::leases::LeaseReport;
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{Cell, CellDescription, Claim, Layout, LostClaims, Stage};
use protocol::integrity::{Checked, checksum};
use protocol::keys::{Grant, Grants};
use protocol::terminals::Sighting;
use protocol::usage::Day;
use protocol::versioned::Since;
use protocol::{AccountId, Address, CellId, StreamId};
use serde::{Deserialize, Serialize};

pub(crate) use self::claims::BYTES_PER_CLAIM;
use self::claims::Claims;
pub use self::generations::began_in_one_ledger;
pub(super) use self::generations::merge_ancestors;
pub use self::leases::{Lease, LeaseTable};
use self::models::Models;
use super::checksums::Checksummed;
use crate::command::LeaseChange;

type TerminalRows = Arc<Checked<Vec<Sighting>>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directory {
    generation: u64,
    /// The generations whose cells this one may take over, oldest first.
    ancestors: Vec<u64>,
    layout: Arc<Checked<Layout>>,
    /// The cells whose records this generation has taken in.
    imported: BTreeSet<CellId>,
    claims: Claims,
    leases: LeaseTable,
    /// The revision of the latest layout of an earlier generation whose orders this layout has.
    inherited_revision: Since<21, u64>,
    /// Every cell that this generation knew of was forgotten unread, so the service may have others.
    may_have_missed_cells: Since<21, bool>,
    /// For each cell, the first day for which the directory's copy of its totals may be short.
    usage_copied_until: Since<21, BTreeMap<CellId, Day>>,
    /// Each cell's list of terminals, in numbered parts.
    terminals: Since<21, BTreeMap<(CellId, u32), TerminalRows>>,
    /// The generation of the ledger, once an operator has accepted a loss in it. Until then it is `generation`.
    ledger_generation: Since<21, Option<u64>>,
    /// A cell has seen commits that this generation lacks.
    is_rolled_back: Since<21, bool>,
    /// A new ledger began this generation, and the operator has yet to accept what that ledger lost.
    awaits_acceptance: Since<21, bool>,
    models: Since<21, Arc<Checked<Models>>>,
}

impl Directory {
    pub(crate) fn layout(&self) -> &Arc<Checked<Layout>> {
        &self.layout
    }

    pub(crate) fn ancestors(&self) -> &[u64] {
        &self.ancestors
    }

    pub(crate) fn claims(&self) -> &Claims {
        &self.claims
    }

    pub(crate) fn leases(&self) -> &LeaseTable {
        &self.leases
    }

    pub(crate) fn imported(&self) -> &BTreeSet<CellId> {
        &self.imported
    }

    pub(crate) fn usage_copied_until(&self) -> &BTreeMap<CellId, Day> {
        &self.usage_copied_until
    }

    pub(super) fn note_copied_usage(&mut self, cell: CellId, day: Day) {
        self.usage_copied_until.insert(cell, day);
        self.usage_copied_until.retain(|id, _| self.layout.cells.contains_key(id));
    }

    pub(crate) fn terminals(&self) -> impl Iterator<Item = (CellId, &[Sighting])> {
        self.terminals.iter().map(|(&(cell, _), rows)| (cell, &rows.verified()[..]))
    }

    pub(super) fn copy_terminals(&mut self, cell: CellId, part: u32, rows: Vec<Sighting>) {
        let is_past_end = |id, number| id == cell && number >= part && rows.is_empty();
        let listed = &self.layout.cells;
        self.terminals
            .retain(|&(id, number), _| listed.contains_key(&id) && !is_past_end(id, number));
        if !rows.is_empty() {
            self.terminals.insert((cell, part), Arc::new(Checked::new(rows)));
        }
    }

    /// Whether every stream and private chat of the service is on record here. A cell that is joining has
    /// served none of the service's requests, unless it is to be the first.
    pub(crate) fn is_whole(&self) -> bool {
        self.joined().next().is_some() && self.unread().next().is_none()
    }

    /// The cells that have served, and whose records have yet to be taken in.
    pub(crate) fn unread(&self) -> impl Iterator<Item = CellId> {
        self.joined().filter(|id| *self.is_rolled_back || !self.imported.contains(id))
    }

    fn joined(&self) -> impl Iterator<Item = CellId> {
        self.layout.cells.iter().filter(|(_, cell)| cell.stage != Stage::Joining).map(|(&id, _)| id)
    }

    pub(super) fn claim_of(&self, stream: StreamId) -> Option<Claim> {
        let held = self.claims.get(stream)?;
        Some(Claim { generation: self.generation, number: held.number, cell: held.cell })
    }

    /// The cells that were forgotten unread, and in which a stream that has no claim may have run.
    pub(crate) fn cells_with_lost_claims(&self) -> impl Iterator<Item = CellId> {
        let has = |record: LostClaims, cell| self.claims.get(record.of(cell)).is_some();
        let forgotten =
            (0..self.layout.next_cell.0).map(CellId).filter(|&it| self.layout.has_forgotten(it));
        forgotten
            .filter(move |&cell| has(LostClaims::Unknown, cell) && !has(LostClaims::Accepted, cell))
    }

    pub(super) fn grant(&mut self, stream: StreamId, cell: CellId, account: AccountId) {
        self.claims.grant(stream, cell, account);
    }

    pub(super) fn release(&mut self, cell: CellId, floor: u64, streams: Vec<StreamId>) {
        streams.into_iter().for_each(|stream| self.claims.release(stream, cell, floor));
    }

    pub(super) fn import_leases(&mut self, report: LeaseReport) {
        if self.layout.cells.contains_key(&report.version.cell) {
            self.leases.import(report);
        }
    }

    /// Does nothing until the leases of every cell are known.
    pub(super) fn change_leases(
        &mut self,
        changes: Vec<(CellId, AccountId, LeaseChange)>,
        grants: &Grants,
    ) {
        if self.is_whole() {
            for (cell, account, change) in changes {
                let limit =
                    grants.of(account).and_then(Grant::places).map_or(0, |(_, limit)| limit);
                self.leases.change(cell, account, change, limit);
            }
        }
    }

    /// Changes the layout, and raises its revision if that made a difference.
    fn edit<T>(&mut self, change: impl FnOnce(&mut Layout) -> T) -> T {
        let mut layout = self.layout.verified().clone();
        let result = change(&mut layout);
        if layout != **self.layout {
            layout.revision += 1;
            self.leases.keep_cells_of(&layout);
            self.layout = Arc::new(Checked::new(layout));
        }
        result
    }

    pub(super) fn set_nodes(&mut self, addresses: Vec<Address>) {
        self.edit(|layout| layout.directory_nodes = addresses);
    }

    /// Notes what a cluster has said of itself, and returns its number if it is a cell.
    pub(super) fn describe(&mut self, description: CellDescription) -> Option<CellId> {
        self.edit(|layout| {
            let id = layout.cell_of(description.cluster)?;
            layout.cells.get_mut(&id)?.description = description;
            Some(id)
        })
    }

    /// Adds a cluster, which some directory may have `enrolled` already.
    pub(super) fn add(
        &mut self,
        description: CellDescription,
        enrolled: Option<CopyStatus>,
        version: u32,
    ) -> Result<(), CellsError> {
        let is_ours = |it| it == self.generation || self.ancestors.contains(&it);
        let foreign = enrolled.filter(|copy| !is_ours(copy.generation));
        if self.describe(description.clone()).is_some() {
            match foreign {
                // A recovery may have lost all memory of an earlier recovery.
                Some(copy) if !self.is_whole() => self.replace_directory_of(&copy),
                Some(copy) if version >= 21 && self.is_later_than(&copy) => {
                    self.add_ancestor(copy.generation)
                }
                _ => {}
            }
            return Ok(());
        }
        let is_default = {
            let mut defaults = self.layout.serving().filter(|(_, it)| it.is_default).peekable();
            defaults.peek().is_none()
                || defaults.any(|(_, it)| it.description.model == description.model)
        };
        let cell = |stage| Cell { description, stage, is_default };
        // The cell was added in a part of the log that a recovery has lost, and its layout lists the others.
        let is_missed = |copy: &CopyStatus| copy.cell >= self.layout.next_cell && !self.is_whole();
        let missed = enrolled.filter(|copy| version >= 21 && is_missed(copy));
        if let Some(copy) = missed.filter(|_| foreign.is_none() || *self.may_have_missed_cells) {
            foreign.inspect(|copy| self.replace_directory_of(copy));
            self.edit(|layout| layout.cells.insert(copy.cell, cell(Stage::Serving)));
            return Ok(());
        }
        match foreign {
            // The service has lost its directory. The other cells are found in this one's layout.
            Some(copy) if self.layout.is_new() => {
                self.replace_directory_of(&copy);
                self.edit(|layout| layout.cells.insert(copy.cell, cell(Stage::Serving)));
            }
            Some(_) => return Err(CellsError::OtherService),
            None if *self.may_have_missed_cells => return Err(CellsError::NotFirst),
            None if !self.is_whole() && !self.layout.cells.is_empty() => {
                return Err(CellsError::Importing);
            }
            None => self.edit(|layout| {
                layout.cells.insert(layout.next_cell, cell(Stage::Joining));
                layout.next_cell.0 += 1;
            }),
        }
        Ok(())
    }

    pub(super) fn mark_unread(&mut self, cell: CellId) {
        self.imported.remove(&cell);
    }

    /// Notes that a cell's records have been taken in. The `former` layout that it had may list cells
    /// which were added in a part of the log that a recovery has lost.
    pub(super) fn finish_import(&mut self, cell: CellId, former: Option<Layout>, version: u32) {
        let has_served = self.unread().any(|it| it == cell);
        self.imported.insert(cell);
        let Some(mut former) = former else { return };
        if version >= 21 && has_served {
            self.inherit_orders(&former);
        }
        self.edit(|layout| {
            for (id, mut missed) in former.cells.split_off(&layout.next_cell) {
                assume_joined(&mut missed);
                let listed = layout.cell_of(missed.description.cluster);
                if let Some(listed) = listed.and_then(|listed| layout.cells.remove(&listed)) {
                    missed.description = listed.description;
                }
                layout.cells.insert(id, missed);
            }
            layout.next_cell = layout.next_cell.max(former.next_cell);
            layout.revision = layout.revision.max(former.revision) + 1;
        });
    }

    /// Repeats the operator's orders that a cell has heard of, and that a recovery may have lost.
    fn inherit_orders(&mut self, former: &Layout) {
        *self.may_have_missed_cells = false;
        let is_later = former.revision > *self.inherited_revision;
        *self.inherited_revision = former.revision.max(*self.inherited_revision);
        self.edit(|layout| {
            layout.cells.retain(|&id, _| !former.has_forgotten(id));
            for (id, ordered) in former.cells.iter().filter(|_| is_later) {
                if let Some(cell) = layout.cells.get_mut(id) {
                    (cell.stage, cell.is_default) = (ordered.stage, ordered.is_default);
                    assume_joined(cell);
                }
            }
        });
    }

    pub(super) fn promote(&mut self, id: CellId) {
        if self.imported.contains(&id) && self.layout.stage(id) == Some(Stage::Joining) {
            self.set_stage(id, Stage::Serving);
        }
    }

    fn set_stage(&mut self, id: CellId, stage: Stage) {
        self.edit(|layout| layout.cells.get_mut(&id).map(|cell| cell.stage = stage));
    }

    pub(super) fn change(
        &mut self,
        id: CellId,
        change: CellChange,
        version: u32,
    ) -> Result<(), CellsError> {
        let mut layout = self.layout.verified().clone();
        let is_removal = matches!(change, CellChange::Remove | CellChange::Forget);
        if is_removal && layout.has_forgotten(id) {
            return Ok(());
        }
        let cell = layout.cells.get_mut(&id).ok_or(CellsError::Unknown(id))?;
        match (change, cell.stage) {
            (CellChange::SetDefault(is_default), _) => cell.is_default = is_default,
            (CellChange::Forget, _) | (CellChange::Remove, Stage::Joining) => {
                layout.cells.remove(&id);
            }
            (CellChange::Remove, _) => cell.stage = Stage::Leaving,
            (_, Stage::Joining) => return Err(CellsError::Joining(id)),
            (_, Stage::Leaving) => return Err(CellsError::Leaving(id)),
            (CellChange::Drain, _) => cell.stage = Stage::Draining,
            (CellChange::Resume, _) => cell.stage = Stage::Serving,
        }
        let has_default = |layout: &Layout| layout.serving().any(|(_, cell)| cell.is_default);
        if change != CellChange::Forget && has_default(&self.layout) && !has_default(&layout) {
            return Err(CellsError::LastDefault);
        }
        if version >= 21 && layout.cells.is_empty() && self.unread().any(|it| it == id) {
            *self.may_have_missed_cells = true;
        }
        self.imported.retain(|id| layout.cells.contains_key(id));
        self.edit(|present| *present = layout);
        if !matches!(change, CellChange::SetDefault(_)) {
            self.note_ordered_stage(id);
        }
        Ok(())
    }
}

/// A cell that was joining in an old copy of the layout may have served since, so it must be awaited.
fn assume_joined(cell: &mut Cell) {
    if cell.stage == Stage::Joining {
        cell.stage = Stage::Serving;
    }
}

impl Checksummed for Directory {
    fn checksum(&self) -> u64 {
        let Self {
            generation,
            ancestors,
            imported,
            claims,
            leases,
            layout: _,
            terminals: _,
            models: _,
            inherited_revision,
            may_have_missed_cells,
            usage_copied_until,
            ledger_generation,
            is_rolled_back,
            awaits_acceptance,
        } = self;
        let generation = (generation, ledger_generation, is_rolled_back, awaits_acceptance);
        let progress = (imported, inherited_revision, may_have_missed_cells, usage_copied_until);
        checksum(&(generation, ancestors, progress, claims.next_number(), leases.checksum()))
    }
}
