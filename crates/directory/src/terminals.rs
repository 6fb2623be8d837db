//! Keeps a copy of every cell's list of terminals in the directory, so that a terminal which is missing stays
//! on the list when its cell is lost.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use ledger::DirectoryCommand;
use protocol::CellId;
use protocol::cells::CellDescription;
use protocol::cells::enrolment::{CellReply, CellRequest, Records};
use tokio::time::sleep;

use crate::cell_links::{CellLinks, Failure};

/// A new leader has more urgent work.
const FIRST_COPY_AFTER: Duration = Duration::from_secs(25);
/// A crash of an anchor can lose as much of the list as this.
const COPY_EVERY: Duration = Duration::from_secs(10 * 60);

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    sleep(FIRST_COPY_AFTER).await;
    loop {
        let layout = cells.ledger.directory().layout;
        // The upkeep of a cell that does not answer logs that already.
        join_all(layout.cells.iter().map(|(&id, cell)| copy(cells, id, &cell.description))).await;
        sleep(COPY_EVERY).await;
    }
}

async fn copy(cells: &CellLinks, id: CellId, cell: &CellDescription) -> Result<(), Failure> {
    let mut last = None;
    for part in 0.. {
        let reply = cells.ask(cell, CellRequest::Terminals(last)).await?;
        let CellReply::Records(Records::Terminals(rows)) = reply else {
            return Err(Failure::WrongReply);
        };
        last = rows.last().map(|row| row.id);
        cells.change(DirectoryCommand::CopyTerminals(id, part, rows)).await?;
        if last.is_none() {
            break;
        }
    }
    Ok(())
}
