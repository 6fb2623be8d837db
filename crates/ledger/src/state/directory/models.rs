//! A name stands for one model. Gateways choose among cells by the name alone, so one request and seed could
//! otherwise get two texts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::CellId;
use protocol::cells::enrolment::{CopyStatus, ModelReport, NamedModel, Permission};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Stage};
use serde::{Deserialize, Serialize};

use super::Directory;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Models {
    permitted: BTreeMap<CellId, NamedModel>,
    /// The cells that are drained only because another model has their model's name.
    withheld: BTreeSet<CellId>,
    /// The cells whose models `draftmesh model` has replaced. A name stays with the former model until no cell
    /// serves that.
    replaced: BTreeSet<CellId>,
}

impl Models {
    /// The cells to which this one must leave its model's name.
    fn rivals(&self, cell: CellId) -> BTreeSet<CellId> {
        let own = self.permitted.get(&cell).filter(|_| self.replaced.contains(&cell));
        let rivals = self.permitted.iter().filter(|&(id, other)| {
            own.is_some_and(|it| it.clashes_with(other))
                && (*id < cell || !self.replaced.contains(id))
        });
        rivals.map(|(&id, _)| id).collect()
    }

    fn end_replacements(&mut self) {
        self.replaced =
            self.replaced.iter().copied().filter(|&it| !self.rivals(it).is_empty()).collect();
    }
}

impl Directory {
    pub(crate) fn permitted_model(&self, cell: CellId) -> Option<(NamedModel, BTreeSet<CellId>)> {
        let models = self.models.verified();
        Some((models.permitted.get(&cell)?.clone(), models.rivals(cell)))
    }

    pub(crate) fn withheld(&self) -> &BTreeSet<CellId> {
        &self.models.verified().withheld
    }

    pub(in crate::state) fn add_with_model(
        &mut self,
        description: CellDescription,
        enrolled: Option<CopyStatus>,
        model: NamedModel,
        version: u32,
    ) -> Result<(), CellsError> {
        let (cluster, next) = (description.cluster, self.layout.next_cell);
        // A directory that is not whole may be given a cell that serves already.
        if self.is_whole() && self.layout.cell_of(cluster).is_none() {
            self.check_name(&model, Permission::Lacking)?;
        }
        self.add(description, enrolled, version)?;
        if self.layout.stage(next) == Some(Stage::Joining) {
            self.edit_models(|it| it.permitted.insert(next, model));
        }
        Ok(())
    }

    pub(in crate::state) fn name_model(
        &mut self,
        id: CellId,
        ModelReport { model, permission, is_withheld, .. }: ModelReport,
    ) -> Result<(), CellsError> {
        let stage = self.layout.stage(id).ok_or(CellsError::Unknown(id))?;
        if is_withheld && self.unread().any(|it| it == id) {
            self.edit_models(|it| it.withheld.insert(id));
        }
        let has_read_all = self.unread().next().is_none();
        // A cell that has yet to be read may have an earlier generation's leave to use the name.
        if permission == Permission::Lacking && !has_read_all {
            return Err(CellsError::Importing);
        }
        self.edit_models(|it| it.permitted.remove(&id));
        if has_read_all {
            self.edit_models(Models::end_replacements);
        }
        // A drained cell may have been asked first, as in an upgrade. It must not displace one that serves.
        while stage == Stage::Serving
            && let Err(CellsError::NameTaken(rival)) = self.check_name(&model, permission)
            && self.layout.stage(rival) == Some(Stage::Draining)
            && permission == Permission::Lacking
        {
            self.edit_models(|it| it.permitted.remove(&rival));
        }
        if permission == Permission::Replaced && stage != Stage::Joining {
            self.edit_models(|it| it.replaced.insert(id));
        } else if let Err(error) = self.check_name(&model, permission) {
            if stage == Stage::Serving {
                self.edit_models(|it| it.withheld.insert(id));
                self.set_stage(id, Stage::Draining);
            }
            return Err(error);
        }
        self.edit_models(|it| it.permitted.insert(id, model));
        if has_read_all
            && self.edit_models(|it| it.withheld.remove(&id))
            && stage == Stage::Draining
        {
            self.set_stage(id, Stage::Serving);
        }
        Ok(())
    }

    /// Whether the cell is withheld once this copy of the directory has had its `report`.
    pub(crate) fn would_withhold(mut self, id: CellId, report: ModelReport) -> bool {
        self.name_model(id, report).is_err() && self.withheld().contains(&id)
    }

    /// Notes that an operator has drained, resumed or removed a cell, which only an operator may undo.
    pub(super) fn note_ordered_stage(&mut self, id: CellId) {
        self.edit_models(|it| it.withheld.remove(&id));
        if self.layout.stage(id).is_none_or(|stage| stage == Stage::Leaving) {
            self.edit_models(|it| it.permitted.remove(&id));
        }
    }

    fn check_name(&self, model: &NamedModel, permission: Permission) -> Result<(), CellsError> {
        let models = self.models.verified();
        let rival = models.permitted.iter().find(|&(&id, other)| {
            model.clashes_with(other)
                && !(permission == Permission::Granted && models.replaced.contains(&id))
                && self.layout.stage(id) != Some(Stage::Leaving)
        });
        rival.map_or(Ok(()), |(&id, _)| Err(CellsError::NameTaken(id)))
    }

    fn edit_models<T>(&mut self, change: impl FnOnce(&mut Models) -> T) -> T {
        Arc::make_mut(&mut self.models).edit(change)
    }
}
