//! Takes in the turns that cells have run without the directory, so that they prolong their chats' records.
//!
//! A cell commits its note of such a turn together with the turn, so no gateway need remember it. The records of
//! private chats age only up to the last time at which every cell had been asked for its notes.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledger::DirectoryCommand;
use protocol::CellId;
use protocol::cells::CellDescription;
use protocol::cells::enrolment::{CellReply, CellRequest, CellUpdate, Records};
use protocol::cells::operating::CellsError;
use tokio::time::sleep;

use crate::cell_links::{CellLinks, Failure};

const ASK_EVERY: Duration = Duration::from_secs(5);
/// A turn that has given up on the directory is admitted by its cell within this time, or refused.
const LONGEST_ADMISSION: Duration = Duration::from_secs(60);

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    loop {
        sleep(ASK_EVERY).await;
        let (began, listed) = (cells.ledger.expiry_time(), cells.ledger.directory().layout.cells);
        let taken = join_all(listed.iter().map(|(&id, it)| take_in(cells, id, &it.description)));
        if taken.await.iter().all(Result::is_ok) {
            cells.ledger.note_turns_heard_until(began.saturating_sub(LONGEST_ADMISSION));
        }
    }
}

/// Takes in all of one cell's notes.
pub(crate) async fn take_in(
    cells: &CellLinks,
    id: CellId,
    cell: &CellDescription,
) -> Result<(), Failure> {
    let CellReply::MissedTurns(missed) = cells.ask(cell, CellRequest::MissedTurns).await? else {
        return Err(Failure::WrongReply);
    };
    if missed.is_empty() {
        return Ok(());
    }
    cells.ledger.catch_up().await.or(Err(Failure::Late))?;
    if !cells.ledger.is_directory_whole() {
        return Err(CellsError::Importing.into());
    }
    prolong(cells, id, cells.ledger.records_for(&missed)).await?;
    cells.commit(cell, CellUpdate::ForgetMissedTurns(missed)).await.map(drop)
}

/// Prolongs every record, since a cell that is about to be forgotten may have notes that no one will read.
pub(crate) async fn give_up_on(cells: &CellLinks, id: CellId) -> Result<(), CellsError> {
    prolong(cells, id, cells.ledger.private_chats()).await
}

async fn prolong(cells: &CellLinks, id: CellId, records: Vec<Records>) -> Result<(), CellsError> {
    for part in records {
        cells.change(DirectoryCommand::ImportRecords(id, part)).await?;
    }
    Ok(())
}
