//! Serves `draftmesh cells`.

use std::slice::from_ref;

use futures::future::join_all;
use ledger::DirectoryCommand;
use link::Link;
use protocol::cells::Stage;
use protocol::cells::enrolment::CellStatus;
use protocol::cells::lost_keys::LostKeys;
use protocol::cells::operating::{
    CellChange, CellsError, CellsRequest, SecretsOrigin, ServiceStatus,
};
use protocol::{Address, CellId, ClusterId};

use crate::cell_links::{CellLinks, CurrentLinks, Failure, promptly};
use crate::{copies, hand_over, model_names};

type Answer = Result<ServiceStatus, CellsError>;

/// Sends an operator's request over a link to a node of the directory, and returns the answer.
pub async fn operate(link: Link, request: &CellsRequest) -> Result<Answer, link::Error> {
    let (mut requests, mut answers) = link.split::<_, Result<(ServiceStatus, LostKeys), _>>();
    requests.send(request).await?;
    Ok(answers.recv().await?.map(|(status, lost_keys)| ServiceStatus { lost_keys, ..status }))
}

/// Answers each request, until the link ends. `origin` is as for [`Directory::new`](crate::Directory::new).
pub(crate) async fn serve(cells: &CurrentLinks, origin: SecretsOrigin, link: Link) {
    let with_lost_keys = |mut status: ServiceStatus| {
        let lost_keys = std::mem::take(&mut status.lost_keys);
        (status, lost_keys)
    };
    let (mut answers, mut requests) = link.split();
    while let Ok(request) = requests.recv().await
        && let answer = answer(&cells.get(), origin, request).await
        && answers.send(&answer.map(with_lost_keys)).await.is_ok()
    {}
}

async fn answer(cells: &CellLinks, origin: SecretsOrigin, request: CellsRequest) -> Answer {
    if !cells.ledger.has_joined() || cells.ledger.catch_up().await.is_err() {
        return Err(CellsError::Unavailable);
    }
    let (mut added, is_change) =
        (None, !matches!(request, CellsRequest::List | CellsRequest::Add(_)));
    match request {
        CellsRequest::List => {}
        _ if cells.ledger.directory().is_rolled_back => return Err(CellsError::RolledBack),
        CellsRequest::Add(anchors) => added = Some(add(cells, origin, &anchors).await?),
        CellsRequest::Change(cell, order) => while !try_order(cells, cell, order).await? {},
        CellsRequest::ForgetAcceptingRepeats(cell) => {
            forget(cells, cell, CellChange::Forget, true).await?
        }
    }
    Ok(survey(cells, added, is_change).await)
}

/// Judges an order by the present layout. Returns `false` if that changed before the order could be committed.
async fn try_order(
    cells: &CellLinks,
    cell: CellId,
    change: CellChange,
) -> Result<bool, CellsError> {
    let view = cells.ledger.directory();
    // The first cell takes requests while it joins, so its replies would be lost if it went at once.
    let is_first = view.layout.is_founding() && view.layout.cells.keys().next() == Some(&cell);
    if change == CellChange::Remove && is_first {
        return Err(CellsError::LastDefault);
    }
    // A cell that is removed before it serves goes at once, but may have taken over another's records.
    let may_be_taker =
        view.layout.stage(cell) == Some(Stage::Joining) && view.imported.contains(&cell);
    if change == CellChange::Forget || change == CellChange::Remove && may_be_taker {
        return forget(cells, cell, change, false).await.map(|()| true);
    }
    if change == CellChange::Resume
        && let Some(listed) = view.layout.cells.get(&cell)
        && let Err(Failure::Directory(error)) =
            promptly(model_names::settle(cells, cell, &listed.description)).await
    {
        return Err(error);
    }
    if !cells.order_at(&view.layout, cell, change).await? {
        return Ok(false);
    }
    // A later directory would otherwise resume the cell by itself. The leader tells it if this fails.
    if let Some(listed) = view.layout.cells.get(&cell).filter(|_| view.withheld.contains(&cell)) {
        _ = promptly(model_names::settle(cells, cell, &listed.description)).await;
    }
    Ok(true)
}

async fn forget(
    cells: &CellLinks,
    cell: CellId,
    change: CellChange,
    accepts_repeats: bool,
) -> Result<(), CellsError> {
    hand_over::forget(cells, cell, change, accepts_repeats).await.map_err(|failure| match failure {
        Failure::Directory(error) => error,
        _ => CellsError::NotHandedOver(cell),
    })
}

/// The status of the cluster that `anchors` belong to. Those that answer must all be in the same one.
async fn cluster_at(cells: &CellLinks, anchors: &[Address]) -> Result<CellStatus, CellsError> {
    let unreachable = |failure: Failure| CellsError::Unreachable(failure.to_string());
    let (_, status) = promptly(cells.dial(anchors, None)).await.map_err(unreachable)?;
    let found = &status.description;
    // The cluster may list an anchor under another name than the operator gave.
    let unlisted = Vec::from_iter(
        anchors.iter().filter(|it| anchors.len() > 1 && !found.anchors.contains(it)),
    );
    let attempts =
        Vec::from_iter(unlisted.iter().map(|it| promptly(cells.dial(from_ref(it), None))));
    for (address, outcome) in unlisted.into_iter().zip(join_all(attempts).await) {
        let other = match outcome {
            // It may be a witness, which takes no such link, or a member that is down.
            Err(Failure::Link { .. } | Failure::Late) => continue,
            outcome => outcome.map_err(unreachable)?.1.description,
        };
        // Lone anchors may share an id.
        if other.cluster != found.cluster
            || !other.anchors.iter().any(|it| found.anchors.contains(it))
        {
            return Err(CellsError::SeveralClusters(address.clone()));
        }
    }
    Ok(status)
}

/// Only records the cell. The leader then enrols it.
async fn add(
    cells: &CellLinks,
    origin: SecretsOrigin,
    anchors: &[Address],
) -> Result<ClusterId, CellsError> {
    let status = cluster_at(cells, anchors).await?;
    let (cluster, description) = (status.description.cluster, status.description);
    let layout = cells.ledger.directory().layout;
    if let Some(other) = layout.cell_of(cluster).filter(|_| cluster == ClusterId::default())
        && layout.cells[&other].description.anchors != description.anchors
        && status.copy.is_none()
    {
        return Err(CellsError::SameId(other));
    }
    let enrolled = status.copy;
    if layout.is_new() && enrolled.is_none() && !origin.admits(cluster) {
        return Err(CellsError::NotFirst);
    }
    if layout.cell_of(cluster).is_none() {
        if let Some(former) = enrolled.filter(|copy| layout.has_forgotten(copy.cell))
            && status.running_streams + status.kept_streams > 0
        {
            return Err(CellsError::HasErasedReplies(former.cell));
        }
        // A cell that cannot be compared yet is recorded, and waits for that before it serves.
        if let Err(Failure::Directory(error)) = model_names::check(cells, &description).await {
            return Err(error);
        }
    }
    let command = match promptly(model_names::model_of(cells, &description)).await {
        Ok(report) => DirectoryCommand::AddWithModel(description, enrolled, report.model),
        Err(_) => DirectoryCommand::Add { description, enrolled },
    };
    cells.change(command).await?;
    Ok(cluster)
}

/// Each cell decides by its own copy of the layout which streams it starts, so it is sent one after a change.
/// So is a cell that is behind, since what an operator has been shown must outlast the directory.
async fn survey(cells: &CellLinks, added: Option<ClusterId>, is_change: bool) -> ServiceStatus {
    let view = cells.ledger.directory();
    let (imported, generation) = (&view.imported, view.layout.directory.generation);
    let revision = view.layout.revision;
    let statuses = view.layout.cells.iter().map(|(&id, cell)| async move {
        let send = || promptly(copies::send(cells, &cell.description, copies::Extent::Revocations));
        let is_behind = |status: &CellStatus| {
            status.copy.is_some_and(|it| it.generation == generation && it.layout < revision)
        };
        let status = match imported.contains(&id) {
            _ if view.is_rolled_back => Err(CellsError::RolledBack.into()),
            true if is_change => send().await,
            is_imported => match promptly(cells.status(&cell.description)).await {
                Ok(status) if is_imported && is_behind(&status) => send().await.or(Ok(status)),
                status => status,
            },
        };
        (id, status.map_err(|it| it.to_string()))
    });
    ServiceStatus {
        cells: join_all(statuses).await.into_iter().collect(),
        added: added.and_then(|cluster| view.layout.cell_of(cluster)),
        awaited: view.unread,
        claims: view.claims,
        lost_keys: cells.ledger.lost_keys(),
        layout: view.layout,
    }
}
