//! What a cell's ledger keeps about its directory: a copy of the layout, its leases, and which claims are fenced.

mod claim_copies;
mod leases;
mod missed_turns;

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::cells::enrolment::{CopyStatus, NamedModel};
use protocol::cells::{Cell, Claim, Layout, Routing, Stage};
use protocol::history::WriteId;
use protocol::integrity::{Checked, checksum};
use protocol::serving::Refusal;
use protocol::versioned::Since;
use protocol::{CellId, ClusterId};
use serde::{Deserialize, Serialize};

use self::claim_copies::ClaimCopies;
pub(super) use self::leases::HeldLeases;
use self::missed_turns::MissedTurns;
use super::checksums::{CheckedMap, Checksummed};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    cell: CellId,
    generation: u64,
    layout: Arc<Checked<Layout>>,
    /// The latest layout of any earlier generation. A directory that was recovered from an old copy
    /// learns from it of the cells that it has missed.
    former_layout: Option<Arc<Checked<Layout>>>,
    export_revision: u64,
    /// Every claim with a lower number is fenced.
    floor: u64,
    /// The numbers of the other claims that are fenced.
    fences: CheckedMap<u64, ()>,
    pub(super) leases: HeldLeases,
    /// A new generation of the directory has yet to read this cell, and may lack orders that the cell has had.
    pub(super) obeys_former_layout: Since<21, bool>,
    /// The latest write that this generation of the directory has told of.
    last_write: Since<21, WriteId>,
    /// The model that a directory last let the cell serve. One of an earlier release says nothing of that.
    pub(crate) permitted_model: Since<21, Option<NamedModel>>,
    /// The cells that still have the model which that one replaces, under the same name.
    pub(crate) rivals: Since<21, BTreeSet<CellId>>,
    /// The cell is drained only because another model has its model's name.
    pub(crate) is_withheld: Since<21, bool>,
    pub(crate) claim_copies: Since<21, ClaimCopies>,
    /// The generations that this cell's directories have replaced. A new directory takes them over, since
    /// another cell may go back to an image in which it obeys one of them.
    pub(crate) ancestors: Since<21, Vec<u64>>,
    pub(crate) missed_turns: Since<22, MissedTurns>,
}

impl Enrolment {
    /// The enrolment that follows `former`. `None` if the directory has no right to the cell.
    pub(super) fn renewed(
        former: Option<&Self>,
        cell: CellId,
        ancestors: &[u64],
        layout: Layout,
    ) -> Option<Self> {
        let generation = layout.directory.generation;
        let Some(former) = former else {
            let layout = Arc::new(Checked::new(layout));
            return Some(Self { cell, generation, layout, ..Self::default() });
        };
        if former.generation == generation {
            // A cell that is removed and added again gets a higher number.
            let mut same = Self { cell: cell.max(former.cell), ..former.clone() };
            same.copy(layout, 0);
            return Some(same);
        }
        // A generation that never read this cell has a higher revision, but not the later orders.
        let latest = (!*former.obeys_former_layout).then_some(&former.layout);
        let layouts = former.former_layout.iter().chain(latest);
        let former_layout =
            layouts.max_by_key(|it| (it.verified().next_cell, it.revision)).cloned();
        let Self { permitted_model, rivals, is_withheld, claim_copies, missed_turns, .. } =
            former.clone();
        let new = Self {
            former_layout,
            permitted_model,
            rivals,
            is_withheld,
            claim_copies,
            missed_turns,
            ..Self::renewed(None, cell, ancestors, layout)?
        };
        ancestors.contains(&former.generation).then_some(new)
    }

    pub(crate) fn layout(&self) -> &Arc<Checked<Layout>> {
        &self.layout
    }

    pub(crate) fn former_layout(&self) -> Option<&Layout> {
        self.former_layout.as_deref().map(Checked::verified)
    }

    /// Whether a cluster is in the service. A new directory's layout may not list all the cells yet.
    pub(crate) fn lists(&self, cluster: ClusterId) -> bool {
        let former = self.former_layout.iter().filter(|_| *self.obeys_former_layout);
        former.chain([&self.layout]).any(|layout| layout.cell_of(cluster).is_some())
    }

    pub(crate) fn status(&self) -> CopyStatus {
        let Self { cell, generation, export_revision: export, .. } = *self;
        CopyStatus { cell, generation, layout: self.layout.revision, export }
    }

    /// Whether `routing` is the answer of this cell's present directory, or of none.
    pub(super) fn is_from_its_directory(&self, routing: Routing) -> bool {
        routing.generation.is_none_or(|it| it == self.generation)
    }

    /// Whether a request may leave a new record of a stream here. [`Refusal::Fenced`] is final for its claim.
    pub(super) fn admits(&self, routing: Routing) -> Result<(), Refusal> {
        let is_ours = |claim: Claim| (claim.generation, claim.cell) == (self.generation, self.cell);
        let is_fenced = |it: Claim| it.number < self.floor || self.fences.get(&it.number).is_some();
        match routing.claim {
            _ if !self.is_from_its_directory(routing) => Err(Refusal::Unavailable),
            Some(claim) if !is_ours(claim) => Err(Refusal::Unavailable),
            Some(claim) if is_fenced(claim) => Err(Refusal::Fenced),
            _ if self.is_listed_as(&self.layout, |it| it.stage == Stage::Leaving) => {
                Err(Refusal::Fenced)
            }
            _ => Ok(()),
        }
    }

    /// Whether the operator's orders bar a new stream here, whatever claim it has.
    pub(super) fn declines(&self, is_for_default: bool) -> bool {
        let former = self.former_layout.as_ref().filter(|_| *self.obeys_former_layout);
        let layout = former.unwrap_or(&self.layout);
        if !is_for_default && self.rivals.iter().any(|&it| layout.stage(it) == Some(Stage::Serving))
        {
            return true;
        }
        self.is_listed_as(layout, |it| {
            matches!(it.stage, Stage::Draining | Stage::Leaving) || is_for_default && !it.is_default
        })
    }

    /// Whether another cell may serve a different model under the name of `model`, for all that this one knows.
    pub(crate) fn needs_permission_for(&self, model: &NamedModel) -> bool {
        let changed = self.permitted_model.as_ref().filter(|&permitted| permitted != model);
        changed.is_some_and(|permitted| {
            let mut others = self.layout.cells.iter().filter(|&(&id, _)| id != self.cell);
            *self.obeys_former_layout
                || others.any(|(_, it)| {
                    permitted.fingerprint != model.fingerprint || it.description.model == model.name
                })
        })
    }

    /// The layout can be large, so it is verified only before a request is turned away.
    fn is_listed_as(&self, layout: &Checked<Layout>, condition: impl Fn(&Cell) -> bool) -> bool {
        let holds = |layout: &Layout| layout.cells.get(&self.cell).is_some_and(&condition);
        holds(layout) && holds(layout.verified())
    }

    pub(super) fn fence(&mut self, claim: Claim) {
        self.fences.insert(claim.number, ());
    }

    pub(super) fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        let covered = self.fences.iter().map(|(number, ())| number).take_while(|&it| it < floor);
        Vec::from_iter(covered).iter().for_each(|number| _ = self.fences.remove(number));
    }

    pub(crate) fn last_write(&self) -> WriteId {
        *self.last_write
    }

    pub(super) fn note_write(&mut self, write: WriteId) {
        if write.number > self.last_write.number {
            *self.last_write = write;
        }
    }

    pub(crate) fn floor(&self) -> u64 {
        self.floor
    }

    /// Takes a layout unless it has a later one, and notes that the keys have reached `export_revision`.
    pub(super) fn copy(&mut self, layout: Layout, export_revision: u64) {
        self.export_revision = self.export_revision.max(export_revision);
        if layout.revision > self.layout.verified().revision {
            self.layout = Arc::new(Checked::new(layout));
        }
    }
}

impl Checksummed for Enrolment {
    fn checksum(&self) -> u64 {
        let Self {
            cell,
            generation,
            export_revision,
            floor,
            layout: _,
            former_layout: _,
            fences: _,
            missed_turns: _,
            leases,
            obeys_former_layout,
            last_write,
            claim_copies,
            permitted_model,
            rivals,
            is_withheld,
            ancestors,
        } = self;
        let model = (permitted_model, rivals, is_withheld);
        let heard = (export_revision, obeys_former_layout, last_write, model, ancestors);
        checksum(&(cell, generation, floor, leases.revision, claim_copies.next_number, heard))
    }
}
