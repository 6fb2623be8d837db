//! Sends cells their copies of the layout, the keys and the chat page's settings.

use futures::future::join_all;
use protocol::CellId;
use protocol::cells::enrolment::{CellStatus, CellUpdate};
use protocol::cells::{Cell, CellDescription};

use crate::cell_links::{CellLinks, Failure, promptly};

/// Returns once `cell` has committed all that this replica held at the call.
pub(crate) async fn send(cells: &CellLinks, cell: &CellDescription) -> Result<CellStatus, Failure> {
    let update = CellUpdate::Copy(cells.ledger.directory().layout, cells.ledger.export().into());
    cells.commit(cell, update).await
}

/// Returns the cells that have not committed it in time.
pub(crate) async fn send_to_all(cells: &CellLinks) -> Vec<CellId> {
    let attempts = cells.ledger.directory().layout.cells.into_iter().map(|(id, cell)| async move {
        promptly(send(cells, &cell.description)).await.is_err().then_some(id)
    });
    join_all(attempts).await.into_iter().flatten().collect()
}

/// Sends every cell its copy. Returns whether a cell that `counts` has committed it, or there is no such cell.
pub(crate) async fn reach_any(cells: &CellLinks, counts: impl Fn(&Cell) -> bool) -> bool {
    let mut counted = cells.ledger.directory().layout.cells;
    counted.retain(|_, cell| counts(cell));
    let behind = send_to_all(cells).await;
    counted.is_empty() || counted.keys().any(|cell| !behind.contains(cell))
}
