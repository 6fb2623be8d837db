//! Notices that the directory has gone back to an old copy, even if no gateway remembers a later one.
//!
//! Every cell notes the directory's latest write. A directory that lacks a write which a cell has noted answers
//! no one, until an operator accepts the loss and so has it read its cells again. It does not do that by itself,
//! since an old copy would then take the cells from a directory that is still running.

use futures::future::join_all;
use ledger::{DirectoryCommand, began_in_one_ledger};
use protocol::cells::CellDescription;
use protocol::cells::enrolment::{CellReply, CellRequest, CellStatus, CellUpdate, CopyStatus};
use protocol::cells::operating::CellsError;

use crate::cell_links::{CellLinks, Failure, promptly};

/// Checks with every cell that answers promptly.
pub(crate) async fn check_all(cells: &CellLinks) {
    let listed = cells.ledger.directory().layout.cells;
    let checks = Vec::from_iter(listed.values().map(|it| promptly(check(cells, &it.description))));
    join_all(checks).await;
}

/// Returns a cell's status, unless the directory turns out to be rolled back.
pub(crate) async fn check(
    cells: &CellLinks,
    cell: &CellDescription,
) -> Result<CellStatus, Failure> {
    if cells.ledger.directory().is_rolled_back {
        return Err(CellsError::RolledBack.into());
    }
    let status = cells.status(cell).await?;
    match status.copy {
        Some(copy) if copy.generation == cells.generation => compare_writes(cells, cell).await?,
        Some(copy) => compare_generations(cells, &status.description, copy).await?,
        None => {}
    }
    Ok(status)
}

async fn compare_writes(cells: &CellLinks, cell: &CellDescription) -> Result<(), Failure> {
    let CellReply::LastWrite(noted) = cells.ask(cell, CellRequest::LastWrite).await? else {
        return Err(Failure::WrongReply);
    };
    if cells.ledger.history().lacks(noted) {
        cells.ledger.catch_up().await.or(Err(Failure::Late))?;
    }
    let history = cells.ledger.history();
    if history.lacks(noted) {
        return note_rollback(cells).await;
    }
    if history.last_write().number > noted.number {
        cells.commit(cell, CellUpdate::NoteWrite(history.last_write())).await?;
    }
    Ok(())
}

/// A cell may obey a generation that began in the commits which were lost.
async fn compare_generations(
    cells: &CellLinks,
    cell: &CellDescription,
    copy: CopyStatus,
) -> Result<(), Failure> {
    let view = cells.ledger.directory();
    let shares_ledger = |generation: &u64| began_in_one_ledger(*generation, copy.generation);
    if view.ancestors.contains(&copy.generation) {
        return Ok(());
    }
    if view.unread.contains(&copy.cell) && view.ancestors.iter().any(shares_ledger) {
        // The operator has accepted that loss already.
        let (description, enrolled) = (cell.clone(), Some(copy));
        cells.change(DirectoryCommand::Add { description, enrolled }).await?;
    } else if shares_ledger(&cells.generation) {
        note_rollback(cells).await?;
    }
    Ok(())
}

async fn note_rollback(cells: &CellLinks) -> Result<(), Failure> {
    cells.change(DirectoryCommand::NoteRollback).await?;
    Err(CellsError::RolledBack.into())
}
