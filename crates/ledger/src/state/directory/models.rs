//! A name stands for one model. Gateways choose among cells by the name alone, so one request and seed could
//! otherwise get two texts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use protocol::CellId;
use protocol::cells::enrolment::{CopyStatus, NamedModel, Permission};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Stage};
use serde::{Deserialize, Serialize};

use super::Directory;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Models {
    permitted: BTreeMap<CellId, NamedModel>,
    /// The cells that are drained only because another model has their model's name.
    withheld: BTreeSet<CellId>,
}

impl Directory {
    pub(crate) fn permitted_model(&self, cell: CellId) -> Option<&NamedModel> {
        self.models.verified().permitted.get(&cell)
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
            self.check_name(&model)?;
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
        model: NamedModel,
        permission: Permission,
    ) -> Result<(), CellsError> {
        let stage = self.layout.stage(id).ok_or(CellsError::Unknown(id))?;
        // A cell that has yet to be read may have an earlier generation's leave to use the name.
        if permission == Permission::Lacking && self.unread().next().is_some() {
            return Err(CellsError::Importing);
        }
        self.edit_models(|it| it.permitted.remove(&id));
        // A drained cell may have been asked first, as in an upgrade. It must not displace one that serves.
        while stage == Stage::Serving
            && let Err(CellsError::NameTaken(rival)) = self.check_name(&model)
            && self.layout.stage(rival) == Some(Stage::Draining)
            && permission == Permission::Lacking
        {
            self.edit_models(|it| it.permitted.remove(&rival));
        }
        let is_being_replaced = permission == Permission::Replaced && stage != Stage::Joining;
        if !is_being_replaced && let Err(error) = self.check_name(&model) {
            if stage == Stage::Serving {
                self.edit_models(|it| it.withheld.insert(id));
                self.set_stage(id, Stage::Draining);
            }
            return Err(error);
        }
        self.edit_models(|it| it.permitted.insert(id, model));
        if self.edit_models(|it| it.withheld.remove(&id)) {
            self.set_stage(id, Stage::Serving);
        }
        Ok(())
    }

    /// Notes that an operator has drained, resumed or removed a cell, which only an operator may undo.
    pub(super) fn note_ordered_stage(&mut self, id: CellId) {
        self.edit_models(|it| it.withheld.remove(&id));
        if self.layout.stage(id).is_none_or(|stage| stage == Stage::Leaving) {
            self.edit_models(|it| it.permitted.remove(&id));
        }
    }

    fn check_name(&self, model: &NamedModel) -> Result<(), CellsError> {
        let rival = self.models.verified().permitted.iter().find(|&(&id, other)| {
            other.name == model.name
                && other != model
                && self.layout.stage(id) != Some(Stage::Leaving)
        });
        rival.map_or(Ok(()), |(&id, _)| Err(CellsError::NameTaken(id)))
    }

    fn edit_models<T>(&mut self, change: impl FnOnce(&mut Models) -> T) -> T {
        Arc::make_mut(&mut self.models).edit(change)
    }
}
