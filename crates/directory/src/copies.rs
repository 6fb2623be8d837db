//! Sends cells their copies of the layout, the keys and the chat page's settings.

use std::collections::BTreeSet;

use futures::future::join_all;
use protocol::CellId;
use protocol::cells::enrolment::{CellStatus, CellUpdate};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Stage};
use protocol::keys::Grants;

use crate::cell_links::{CellLinks, Failure, promptly};

/// Returns once `cell` has committed all that this replica held at the call. If it can, it sends only the keys
/// that have changed.
pub(crate) async fn send(cells: &CellLinks, cell: &CellDescription) -> Result<CellStatus, Failure> {
    let (layout, export) = (cells.ledger.directory().layout, cells.ledger.export());
    // The layout may be that of a later generation, which has yet to learn the cell's orders.
    if cells.is_superseded() {
        return Err(CellsError::Importing.into());
    }
    send_declines(cells, cell, &export.keys).await?;
    let copied = || cells.copied.lock().expect("no holder panics");
    let earlier = copied().get(&cell.cluster).cloned();
    let mut status = None;
    if let Some(earlier) = earlier.filter(|it| export.covers(it)) {
        let revisions = earlier.revision()..export.revision();
        let changes =
            CellUpdate::CopyChanges(layout.clone(), export.since(&earlier).into(), revisions);
        status = Some(cells.commit(cell, changes).await?);
    }
    // A cell that has gone back to an old disk has ignored the changes.
    let status = match status.filter(|it| it.copy.is_some_and(|it| it.export >= export.revision()))
    {
        Some(status) => status,
        None => cells.commit(cell, CellUpdate::Copy(layout, export.clone().into())).await?,
    };
    copied().insert(cell.cluster, export);
    Ok(status)
}

/// Tells a cell of the earlier declines of the keys that are revoked, before it has those revocations. A gateway
/// that first heard of such a decline after a rollback would take it for the answer to the later revocation.
async fn send_declines(
    cells: &CellLinks,
    cell: &CellDescription,
    keys: &Grants,
) -> Result<(), Failure> {
    let history = cells.ledger.history();
    let revoked = history.declines().iter().filter(|&&key| keys.is_revoked(key.into()));
    let ids = BTreeSet::from_iter(revoked.flat_map(|&key| history.declines_of(key)));
    if ids.is_empty() {
        return Ok(());
    }
    cells.commit(cell, CellUpdate::NoteDeclines(ids)).await.map(drop)
}

/// Sends a copy to each cell that is `wanted`, and returns those that have not committed it in time.
pub(crate) async fn send_to(cells: &CellLinks, wanted: impl Fn(CellId) -> bool) -> Vec<CellId> {
    let listed = cells.ledger.directory().layout.cells.into_iter().filter(|&(id, _)| wanted(id));
    let attempts = listed.map(|(id, cell)| async move {
        promptly(send(cells, &cell.description)).await.is_err().then_some(id)
    });
    join_all(attempts).await.into_iter().flatten().collect()
}

/// Returns the cells that may lack a change which this replica held at the call.
pub(crate) async fn send_to_all(cells: &CellLinks) -> Vec<CellId> {
    // A cell that has yet to be read may know of keys and cells that the directory lacks.
    // A directory that is rolled back reads none until the operator has repeated its revocations.
    let view = cells.ledger.directory();
    let mut behind = &BTreeSet::from_iter(view.unread) - &view.imported;
    behind.extend(send_to(cells, |_| true).await);
    behind.into_iter().collect()
}

/// Sends every cell its copy. Returns whether one that has joined has committed it.
pub(crate) async fn reach_any(cells: &CellLinks) -> bool {
    let listed = cells.ledger.directory().layout.cells;
    let behind = send_to(cells, |_| true).await;
    listed.iter().any(|(id, cell)| cell.stage != Stage::Joining && !behind.contains(id))
}
