//! Sends cells their copies of the layout, the keys and the chat page's settings.

use std::collections::BTreeSet;

use futures::future::join_all;
use link::without_stalling;
use protocol::CellId;
use protocol::cells::enrolment::{CellReply, CellRequest, CellStatus, CellUpdate};
use protocol::cells::operating::CellsError;
use protocol::cells::{CellDescription, Layout, Stage};
use protocol::export::Export;
use protocol::keys::Grants;

use crate::cell_links::{CellLinks, Failure, promptly};

/// What a cell must have committed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Extent {
    /// The layout and the revocations, which never wait behind the rest.
    Revocations,
    /// Those, the other keys and the page.
    All,
}

/// Returns once `cell` has committed this `extent` of what this replica held at the call.
pub(crate) async fn send(
    cells: &CellLinks,
    cell: &CellDescription,
    extent: Extent,
) -> Result<CellStatus, Failure> {
    let (layout, export) = (cells.ledger.directory().layout, cells.ledger.export());
    // The layout may be that of a later generation, which has yet to learn the cell's orders.
    if cells.is_superseded() {
        return Err(CellsError::Importing.into());
    }
    send_declines(cells, cell, &export.keys).await?;
    let has_all = |it: &CellStatus| it.copy.is_some_and(|it| it.export >= export.revision());
    let copied = || cells.copied.lock().expect("no holder panics");

    // Usually the cell lacks only a change or two since this node last sent it a copy.
    let earlier = copied().get(&cell.cluster).filter(|it| export.covers(it)).cloned();
    let changes = earlier.map(|it| (export.since(&it), it.revision()..export.revision()));
    let mut status = None;
    if let Some((changes, revisions)) = changes.filter(|(changes, _)| changes.is_one_part()) {
        let update = CellUpdate::CopyChanges(layout.clone(), changes.into(), revisions);
        // A cell that has gone back to an old disk ignores it.
        status = Some(cells.commit(cell, update).await?).filter(has_all);
    }
    let status = match status {
        Some(status) => status,
        None => send_in_parts(cells, cell, &layout, &export, extent).await?,
    };
    if has_all(&status) {
        copied().insert(cell.cluster, export);
    } else if extent == Extent::All {
        return Err(Failure::Late);
    }
    Ok(status)
}

/// Asks the cell what it lacks, so that no part is sent again after an interruption or a restart.
///
/// The last part tells the cell that it has the whole revision. So all use one link, which would end if its anchor
/// went back to an old disk between them.
async fn send_in_parts(
    cells: &CellLinks,
    cell: &CellDescription,
    layout: &Layout,
    export: &Export,
    extent: Extent,
) -> Result<CellStatus, Failure> {
    let (mut link, mut status) = cells.dial(&cell.anchors, Some(cell.cluster)).await?;
    let lacking = match link.ask(CellRequest::Outline).await {
        Ok(CellReply::Outline(outline)) => without_stalling(true, || export.beyond(&outline)),
        Ok(_) => return Err(Failure::WrongReply),
        Err(Failure::Outdated) => export.clone(),
        Err(failure) => return Err(failure),
    };
    let (is_whole, parts) =
        without_stalling(true, || match extent == Extent::All || lacking.is_one_part() {
            true => (true, lacking.into_parts()),
            false => (false, lacking.revocations().into_parts()),
        });
    let mut parts = parts.into_iter();
    while let Some(part) = parts.next() {
        let reached = if is_whole && parts.len() == 0 { export.revision() } else { 0 };
        status =
            link.commit(CellUpdate::CopyChanges(layout.clone(), part.into(), 0..reached)).await?;
    }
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
pub(crate) async fn send_to(
    cells: &CellLinks,
    extent: Extent,
    wanted: impl Fn(CellId) -> bool,
) -> Vec<CellId> {
    let listed = cells.ledger.directory().layout.cells.into_iter().filter(|&(id, _)| wanted(id));
    let attempts = listed.map(|(id, cell)| async move {
        promptly(send(cells, &cell.description, extent)).await.is_err().then_some(id)
    });
    join_all(attempts).await.into_iter().flatten().collect()
}

/// Returns the cells that may lack a change which this replica held at the call.
pub(crate) async fn send_to_all(cells: &CellLinks, extent: Extent) -> Vec<CellId> {
    // A cell that has yet to be read may know of keys and cells that the directory lacks.
    // A directory that is rolled back reads none until the operator has repeated its revocations.
    let view = cells.ledger.directory();
    let mut behind = &BTreeSet::from_iter(view.unread) - &view.imported;
    behind.extend(send_to(cells, extent, |_| true).await);
    behind.into_iter().collect()
}

/// Sends every cell its copy. Returns whether one that has joined has committed it.
pub(crate) async fn reach_any(cells: &CellLinks) -> bool {
    let listed = cells.ledger.directory().layout.cells;
    let behind = send_to(cells, Extent::All, |_| true).await;
    listed.iter().any(|(id, cell)| cell.stage != Stage::Joining && !behind.contains(id))
}
