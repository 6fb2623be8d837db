//! Keeps a cell from serving another model under a name that is in use.
//!
//! The directory's state decides which model has each name, and a cell whose model has changed starts no stream
//! until it is told that it may.

use futures::future::join_all;
use ledger::DirectoryCommand;
use protocol::CellId;
use protocol::cells::enrolment::{CellReply, CellRequest, CellUpdate, ModelReport};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Stage};

use crate::cell_links::{CellLinks, Failure, promptly};
use crate::copies;

/// Has the directory record the model that a cell has now, and tells the cell if it may serve that.
pub(crate) async fn settle(
    cells: &CellLinks,
    id: CellId,
    cell: &CellDescription,
) -> Result<(), Failure> {
    let report = model_of(cells, cell).await?;
    let permitted = || cells.ledger.permitted_model(id).filter(|(it, _)| *it == report.model);
    // The note comes before the drain, or a directory that was lost between the two would leave no reason for it.
    let mut is_noted = report.is_withheld;
    if !is_noted && permitted().is_none() && cells.ledger.would_withhold(id, &report) {
        cells.commit(cell, CellUpdate::NoteWithheld(true)).await?;
        is_noted = true;
    }
    let named = match permitted().is_none() || cells.ledger.directory().withheld.contains(&id) {
        true => cells.change(DirectoryCommand::NameModel(id, report.clone())).await,
        false => Ok(()),
    };
    // Until every cell has been read, what this one has from a former directory is the better record.
    let view = cells.ledger.directory();
    if view.unread.is_empty() {
        if let Some((model, rivals)) = permitted()
            && report.rivals.as_ref() != Some(&rivals)
        {
            cells.commit(cell, CellUpdate::PermitModel(model, rivals)).await?;
        }
        let is_withheld = view.withheld.contains(&id);
        if is_noted && !is_withheld && view.imported.contains(&id) {
            copies::send(cells, cell, copies::Extent::Revocations).await?;
        }
        if is_noted != is_withheld {
            cells.commit(cell, CellUpdate::NoteWithheld(is_withheld)).await?;
        }
    }
    Ok(named?)
}

pub(crate) async fn model_of(
    cells: &CellLinks,
    cell: &CellDescription,
) -> Result<ModelReport, Failure> {
    match cells.ask(cell, CellRequest::Model).await? {
        CellReply::Model(report) => Ok(report),
        _ => Err(Failure::WrongReply),
    }
}

/// Fails if a cell has another model under the name of `new`'s, or if all the cells of that name are silent.
pub(crate) async fn check(cells: &CellLinks, new: &CellDescription) -> Result<(), Failure> {
    let mut namesakes = cells.ledger.directory().layout.cells;
    namesakes.retain(|_, it| {
        matches!(it.stage, Stage::Serving | Stage::Draining) && it.description.model == new.model
    });
    let questions = Vec::from_iter(namesakes.values().map(|it| clash(cells, new, &it.description)));
    let answers = join_all(questions).await;
    if let Some((&id, _)) = namesakes.keys().zip(&answers).find(|(_, it)| matches!(it, Ok(true))) {
        return Err(CellsError::NameTaken(id).into());
    }
    answers.into_iter().reduce(Result::or).transpose().map(drop)
}

async fn clash(
    cells: &CellLinks,
    one: &CellDescription,
    other: &CellDescription,
) -> Result<bool, Failure> {
    let ask = |cell| promptly(model_of(cells, cell));
    let (one, other) = tokio::try_join!(ask(one), ask(other))?;
    Ok(one.model.clashes_with(&other.model))
}
