//! Serves `draftmesh cells`.

use futures::future::join_all;
use ledger::DirectoryCommand;
use link::Link;
use protocol::cells::operating::{CellsError, CellsRequest, ServiceStatus};
use protocol::{Address, ClusterId};

use crate::cell_links::{CellLinks, promptly};

/// Answers each request, until the link ends.
pub(crate) async fn serve(cells: &CellLinks, link: Link) {
    let (mut answers, mut requests) = link.split();
    while let Ok(request) = requests.recv().await
        && answers.send(&answer(cells, request).await).await.is_ok()
    {}
}

async fn answer(cells: &CellLinks, request: CellsRequest) -> Result<ServiceStatus, CellsError> {
    if !cells.ledger.has_joined() || cells.ledger.catch_up().await.is_err() {
        return Err(CellsError::Unavailable);
    }
    let mut added = None;
    match request {
        CellsRequest::List => {}
        CellsRequest::Add(anchors) => added = Some(add(cells, &anchors).await?),
        CellsRequest::Change(cell, change) => {
            cells.ledger.change_directory(DirectoryCommand::Change(cell, change)).await?;
        }
    }
    Ok(survey(cells, added).await)
}

/// Only records the cell. The leader then enrols it.
async fn add(cells: &CellLinks, anchors: &[Address]) -> Result<ClusterId, CellsError> {
    let dialled = promptly(cells.dial(anchors, None)).await;
    let (_, status) = dialled.map_err(|failure| CellsError::Unreachable(failure.to_string()))?;
    let (cluster, description) = (status.description.cluster, status.description);
    let layout = cells.ledger.directory().layout;
    if let Some(other) = layout.cell_of(cluster).filter(|_| cluster == ClusterId::default())
        && layout.cells[&other].description.anchors != description.anchors
        && status.copy.is_none()
    {
        return Err(CellsError::SameId(other));
    }
    let enrolled = status.copy;
    cells.ledger.change_directory(DirectoryCommand::Add { description, enrolled }).await?;
    Ok(cluster)
}

async fn survey(cells: &CellLinks, added: Option<ClusterId>) -> ServiceStatus {
    let view = cells.ledger.directory();
    let statuses = view.layout.cells.iter().map(|(&id, cell)| async move {
        (id, promptly(cells.status(&cell.description)).await.map_err(|it| it.to_string()))
    });
    ServiceStatus {
        cells: join_all(statuses).await.into_iter().collect(),
        added: added.and_then(|cluster| view.layout.cell_of(cluster)),
        awaited: view.unread,
        claims: view.claims,
        layout: view.layout,
    }
}
