//! Which model has each name.

use model::Fingerprint;
use protocol::cells::enrolment::{ModelReport, NamedModel, Permission};

use super::*;

fn named(weights: u8) -> NamedModel {
    NamedModel { name: "large".into(), fingerprint: Fingerprint([weights; 16]) }
}

impl Cluster {
    fn add_with(&mut self, cell: u16, weights: u8) -> Result<(), CellsError> {
        let description = description(CellId(cell), "large");
        self.direct(DirectoryCommand::AddWithModel(description, None, named(weights)))
    }

    fn hear_of_model(&mut self, cell: CellId, weights: u8) -> Result<(), CellsError> {
        self.hear_of(cell, weights, Permission::Lacking)
    }

    fn hear_of(
        &mut self,
        cell: CellId,
        weights: u8,
        permission: Permission,
    ) -> Result<(), CellsError> {
        let report =
            ModelReport { model: named(weights), permission, rivals: None, is_withheld: false };
        self.direct(DirectoryCommand::NameModel(cell, report))
    }

    /// Applies each of these commands, for the recorded log.
    pub(super) fn name_models(&mut self) {
        for (cell, weights) in [(FIRST, 1), (SECOND_CELL, 2), (SECOND_CELL, 1)] {
            _ = self.hear_of_model(cell, weights);
        }
        self.add_with(2, 2).unwrap_err();
        for weights in [2, 1] {
            _ = self.hear_of(SECOND_CELL, weights, Permission::Replaced);
        }
        for update in [CellUpdate::PermitModel(named(1), [].into()), CellUpdate::NoteWithheld(true)]
        {
            self.apply(Command::UpdateCell(GENERATION, update));
        }
        let outdated = DirectoryCommand::AtRevision(0, DirectoryCommand::Promote(FIRST).into());
        self.direct(outdated).unwrap_err();
    }
}

#[test]
fn of_two_cells_that_are_added_together_only_the_first_gives_a_name_its_model() {
    let mut directory = Cluster::directory();
    directory.add_with(2, 1).unwrap();
    assert_eq!(directory.add_with(3, 2), Err(CellsError::NameTaken(CellId(2))));
    assert_eq!(directory.layout().cells.len(), 3);
    directory.add_with(3, 1).unwrap();
}

#[test]
fn the_cells_that_serve_a_name_have_one_model_in_whatever_order_they_change() {
    let cells = [FIRST, SECOND_CELL];
    for changes in 0..4_usize.pow(4) {
        let (mut directory, mut weights) = (Cluster::directory(), [0, 0]);
        cells.into_iter().for_each(|cell| directory.hear_of_model(cell, 0).unwrap());
        for change in (0..4).map(|step| changes >> (2 * step)) {
            weights[change % 2] = u8::from(change & 2 != 0);
            for index in [0, 1, 0] {
                _ = directory.hear_of_model(cells[index], weights[index]);
            }
            let expected = if weights[0] == weights[1] { 2 } else { 1 };
            assert_eq!(directory.layout().serving().count(), expected, "{changes:08b}");
        }
    }
}

#[test]
fn a_drained_cell_does_not_take_a_name_from_one_that_serves() {
    let mut directory = Cluster::directory();
    directory.direct(DirectoryCommand::Change(SECOND_CELL, CellChange::Drain)).unwrap();
    directory.hear_of_model(SECOND_CELL, 2).unwrap();
    directory.hear_of_model(FIRST, 1).unwrap();
    assert_eq!(directory.hear_of_model(SECOND_CELL, 2), Err(CellsError::NameTaken(FIRST)));
    assert!(directory.layout().serving().map(|(id, _)| id).eq([FIRST]));
}
