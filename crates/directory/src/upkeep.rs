//! The leader's care of each cell, from its enrolment to its removal.
//!
//! Every step compares what a cell says with what the directory holds, and mends the first difference.
//! Nothing that matters is remembered between steps, so a new leader carries on wherever the last one stopped.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::{DirectoryCommand, DirectoryView, Ledger};
use protocol::cells::enrolment::{CellReply, CellRequest, CellStatus, CellUpdate, Records};
use protocol::cells::operating::CellsError;
use protocol::cells::{Cell, CellDescription, Layout, Stage};
use protocol::export::{EmbeddingDigests, Export};
use protocol::holdings::LOST_CELL;
use protocol::{CellId, ClusterId};
use tokio::time::{sleep, timeout};

use crate::cell_links::{CellLinks, Failure, promptly};
use crate::{copies, hand_over, model_names, peer_access, rollback, spare_copies};

/// How often each cell is asked for its status, if the layout does not change.
const ASK_EVERY: Duration = Duration::from_millis(500);

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    tokio::select! {
        biased;
        never = list_nodes(&cells.ledger) => never,
        never = look_after_all(cells) => never,
    }
}

/// Keeps the directory's own addresses in the layout.
async fn list_nodes(ledger: &Ledger) -> Infallible {
    loop {
        let nodes =
            Vec::from_iter(ledger.listings().borrow().values().map(|it| it.address.clone()));
        if nodes != ledger.directory().layout.directory_nodes {
            ledger.change_directory(DirectoryCommand::SetNodes(nodes)).await.ok();
        }
        sleep(ASK_EVERY).await;
    }
}

/// Each cell has a loop of its own, so that one which does not answer holds up no other.
async fn look_after_all(cells: &CellLinks) -> Infallible {
    let (mut changes, mut known) = (cells.ledger.layout(), BTreeSet::new());
    let mut loops = FuturesUnordered::new();
    loop {
        let layout = cells.ledger.directory().layout;
        // A cell's gateways could not find a directory that has no address.
        let has_address = !layout.directory_nodes.is_empty();
        let new = layout.cells.into_iter().filter(|(id, _)| has_address && known.insert(*id));
        loops.extend(new.map(|(id, cell)| look_after(cells, id, cell.description.cluster)));
        tokio::select! {
            biased;
            changed = changes.changed() => changed.expect("the ledger has the sender"),
            Some(()) = loops.next() => {}
        }
    }
}

/// Returns when the cell has been forgotten.
async fn look_after(cells: &CellLinks, id: CellId, cluster: ClusterId) {
    let (mut changes, mut is_failing) = (cells.ledger.layout(), false);
    let mut shared_models = EmbeddingDigests::new();
    while let view = cells.ledger.directory()
        && view.layout.cells.contains_key(&id)
    {
        let (cell, models) =
            (view.layout.cells[&id].description.clone(), cells.ledger.embedding_models());
        let outcome = step(cells, id, view).await;
        if outcome.is_ok()
            && models != shared_models
            && share_embedding_models(cells, &cell).await.is_ok()
        {
            shared_models = models;
        }
        match &outcome {
            Err(failure) if !is_failing => tracing::warn!("cannot look after {id}: {failure}"),
            Ok(()) if is_failing => tracing::info!("{id} answers again"),
            _ => {}
        }
        is_failing = outcome.is_err();
        drop(timeout(ASK_EVERY, changes.changed()).await);
    }
    cells.close(cluster);
}

async fn step(cells: &CellLinks, id: CellId, view: DirectoryView) -> Result<(), Failure> {
    let (ledger, cell) = (&cells.ledger, &view.layout.cells[&id]);
    let mut status = rollback::check(cells, &cell.description).await?;
    let (was_on_its_own, generation) = (status.copy.is_none(), view.layout.directory.generation);
    if status.copy.is_none_or(|copy| (copy.generation, copy.cell) != (generation, id)) {
        status = enrol(cells, id, &cell.description, was_on_its_own).await?;
    }
    if status.description != cell.description {
        cells.change(DirectoryCommand::Describe(status.description.clone())).await?;
    }
    // This precedes the import, so that a directory which is whole knows of every name that is in use.
    let named = match model_names::settle(cells, id, &cell.description).await {
        Ok(()) | Err(Failure::Directory(CellsError::Importing)) => Ok(()),
        taken @ Err(Failure::Directory(CellsError::NameTaken(_))) => taken,
        failure => return failure,
    };
    if was_on_its_own || !view.imported.contains(&id) {
        import(cells, id, &cell.description).await?;
    }
    let (layout, export) = (view.layout.revision, ledger.export().revision());
    if status.copy.is_none_or(|copy| copy.layout < layout || copy.export < export) {
        status = copies::send(cells, &cell.description, copies::Extent::All).await?;
    }
    match cell.stage {
        Stage::Joining if named.is_ok() => promote(cells, id, &view.layout).await,
        Stage::Leaving if status.running_streams + status.kept_streams == 0 => {
            hand_over::finish_removal(cells, id, &cell.description).await
        }
        _ => named,
    }
}

/// Returns a cell's status, once it takes this generation's claims and no other's.
async fn enrol(
    cells: &CellLinks,
    id: CellId,
    cell: &CellDescription,
    is_on_its_own: bool,
) -> Result<CellStatus, Failure> {
    // A cell that a recovery has taken back to before its enrolment has lost its fences too. The floor
    // must cover every claim that it can have fenced, even if this node has been replaced as leader.
    cells.ledger.catch_up().await.or(Err(Failure::Late))?;
    // If its servers were started from whole images, it has also served on its own. Once it is enrolled nothing
    // shows that, so the need to read it again is committed first, for whichever leader takes the next step.
    let counts_as_read = cells.ledger.directory().imported.contains(&id);
    if is_on_its_own && counts_as_read {
        cells.change(DirectoryCommand::MarkUnread(id)).await?;
    }
    let DirectoryView { layout, ancestors, next_claim: floor, .. } = cells.ledger.directory();
    cells.commit(cell, CellUpdate::Enrol { cell: id, ancestors, floor, layout }).await
}

/// Takes in the streams, private chats and keys that a cell had when it was enrolled.
async fn import(cells: &CellLinks, id: CellId, cell: &CellDescription) -> Result<(), Failure> {
    peer_access::import(cells, cell).await?;
    import_ancestors(cells, cell).await?;
    match share_embedding_models(cells, cell).await {
        Ok(()) | Err(Failure::Outdated) => {}
        failure => return failure,
    }
    let mut commands =
        vec![DirectoryCommand::ImportLeases(cells.leases(cell, Default::default()).await?)];
    let (mut records, former_layout, mut export) = cells.inventory(cell).await?;
    records.retain(|it| !matches!(it, Records::Usage(_) | Records::Terminals(_)));
    let has_record_of_loss = records.iter().any(|part| {
        matches!(part, Records::PrivateChats(chats) if chats.iter().any(|it| it.0 == LOST_CELL))
    });
    commands.extend(records.into_iter().map(|it| DirectoryCommand::ImportRecords(id, it)));
    for command in commands {
        cells.change(command).await?;
    }
    let keys = Export { keys: std::mem::take(&mut export.keys), ..Export::default() };
    cells.ledger.import(keys).await.or(Err(Failure::Late))?;
    let finish =
        DirectoryCommand::FinishImport { cell: id, former_layout: former_layout.clone(), export };
    loop {
        let DirectoryView { layout, imported, unread, .. } = cells.ledger.directory();
        if cells.ledger.private_chat(LOST_CELL).is_some() {
            let is_lost = |id| former_layout.iter().chain([&layout]).any(|it| it.has_forgotten(id));
            spare_copies::recover(cells, is_lost, cell).await?;
            // This cell may be the first to tell of a loss, which those that were read before it were not asked about.
            let tells_of_loss = unread.contains(&id)
                && (has_record_of_loss || layout.cells.keys().any(|&it| is_lost(it)));
            for (&other, Cell { description: keeper, .. }) in &layout.cells {
                let is_unasked = tells_of_loss && imported.contains(&other) && !is_lost(other);
                // A silent one is not awaited, since it may be impossible to forget until this one has been read.
                if is_unasked && promptly(cells.status(keeper)).await.is_ok() {
                    spare_copies::recover(cells, is_lost, keeper).await?;
                }
            }
        }
        if cells.change_at(&layout, finish.clone()).await? {
            break;
        }
    }
    tracing::info!("read the records of {id}");
    Ok(())
}

/// Has the directory and a cell each record the other's embedding models, so that a name outlasts either.
async fn share_embedding_models(cells: &CellLinks, cell: &CellDescription) -> Result<(), Failure> {
    let own = CellRequest::EmbeddingModels(cells.ledger.embedding_models());
    let CellReply::EmbeddingModels(its) = cells.ask(cell, own).await? else {
        return Err(Failure::WrongReply);
    };
    cells.ledger.record_embedding_models(its).await.or(Err(Failure::Late))
}

/// Lets this generation take cells over from all those that its predecessors had replaced.
async fn import_ancestors(cells: &CellLinks, cell: &CellDescription) -> Result<(), Failure> {
    let CellReply::Ancestors(earlier) = cells.ask(cell, CellRequest::Ancestors).await? else {
        return Err(Failure::WrongReply);
    };
    Ok(cells.change(DirectoryCommand::ImportAncestors(earlier)).await?)
}

/// Lets a new cell serve, once an older one knows of it. A directory that is recovered from an old copy
/// could otherwise miss the cell, and grant second claims for its streams.
async fn promote(cells: &CellLinks, id: CellId, layout: &Layout) -> Result<(), Failure> {
    model_names::check(cells, &layout.cells[&id].description).await?;
    if layout.is_founding() && id != CellId(0) {
        hand_over::to_only_cell(cells, id, &layout.cells[&id].description).await?;
    }
    if cells.ledger.directory().layout.is_founding() || copies::reach_any(cells).await {
        cells.change(DirectoryCommand::Promote(id)).await?;
    }
    Ok(())
}
