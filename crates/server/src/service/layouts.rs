//! Where the parts of a service are, and which are its cells.

use std::path::Path;

use anyhow::{Context, Result};
use futures::future::select_ok;
use link::Links;
use protocol::Address;
use protocol::cells::operating::CellsError;
use protocol::cells::{Layout, Part};
use secrets::Folder;
use secrets::remote::with_other_members;

use crate::maintenance::{Session, known_anchors, links};

/// The service's layout, or `None` if `secrets` is the folder of a cluster on its own. It is the directory's
/// if that serves, and otherwise the one that the folder records.
pub(crate) async fn layout(secrets: &Path) -> Result<Option<Layout>> {
    let Some(recorded) = Folder::at(secrets).layout() else { return Ok(None) };
    let latest = layout_held_by(&links(secrets)?, &recorded.directory_nodes).await;
    // A new directory knows of no cell until it has taken the service over.
    Ok(Some(latest.filter(|it| it.revision >= recorded.revision).unwrap_or(recorded)))
}

/// The layout of whichever of `nodes` first answers that it serves.
pub(crate) async fn layout_held_by(links: &Links, nodes: &[Address]) -> Option<Layout> {
    let ask = |address| {
        Box::pin(async move {
            let found = Session::open(links, address).await.map_err(drop)?.found;
            found.serving.then_some(found.layout).ok_or(())
        })
    };
    nodes.first()?;
    select_ok(nodes.iter().map(ask)).await.ok()?.0
}

/// Where the members of `part` are. With no part, this is [`known_anchors`].
pub(crate) async fn addresses_of(
    part: Option<Part>,
    given: &[Address],
    secrets: &Path,
) -> Result<Vec<Address>> {
    let Some(part) = part else { return known_anchors(given, secrets) };
    let mut layout = match layout(secrets).await? {
        Some(layout) => layout,
        None => layout_held_by(&links(secrets)?, given).await.context(ON_ITS_OWN)?,
    };
    Ok(match part {
        Part::Directory => layout.directory_nodes,
        Part::Cell(id) => {
            let cell = layout.cells.remove(&id).ok_or(CellsError::Unknown(id))?;
            let (folder, mut known) = (Folder::at(secrets), cell.description.anchors);
            if folder.membership().is_some_and(|it| it.ledger.cluster == cell.description.cluster) {
                known.extend(Vec::from_iter(
                    folder.anchors().into_iter().filter(|it| !known.contains(it)),
                ));
            }
            with_other_members(&links(secrets)?, &known).await
        }
    })
}

/// The flag with which `draftmesh anchors` acts on `part`.
pub(crate) fn flag_for(part: Part) -> String {
    match part {
        Part::Directory => "--directory".into(),
        Part::Cell(cell) => format!("--cell {}", cell.0),
    }
}

/// Why a flag that names a part of a service is refused.
pub(crate) const ON_ITS_OWN: &str = "this cluster is on its own, and has no cells or directory";
