//! Keeps a new cell from serving another model under a name that is in use.
//!
//! Gateways choose among cells by the model's name alone, so one request and seed could otherwise get two texts.

use futures::future::join_all;
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Stage};

use crate::cell_links::{CellLinks, Failure, promptly};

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
    let ask = |cell| promptly(cells.ask(cell, CellRequest::Model));
    match tokio::try_join!(ask(one), ask(other)) {
        Ok((CellReply::Model(name, model), CellReply::Model(other_name, other_model))) => {
            Ok(name == other_name && model != other_model)
        }
        // An earlier release tells only of its vocabulary.
        Err(Failure::Outdated) => Ok(one.peers.vocabulary != other.peers.vocabulary),
        outcome => outcome.and(Err(Failure::WrongReply)),
    }
}
