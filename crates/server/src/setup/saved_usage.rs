//! Carries the daily totals from every cell into a backup, and from a backup into a running service.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Error, Result, ensure};
use futures::future::join_all;
use link::Links;
use protocol::cells::{Layout, Stage};
use protocol::usage::{Day, Request, Sheet, SheetId, in_parts, latest_copies};
use protocol::{Address, CellId, ClusterId};
use secrets::Folder;
use secrets::remote::Reading;
use tokio::time::Instant;

use super::saved_terminals::{self, SavedTerminals};
use crate::maintenance::{LONGEST_SILENCE, known_anchors, links};
use crate::secrets::keys::patiently;
use crate::service::{self, layout_held_by};

/// A cell, or a cluster on its own.
struct Cluster {
    /// This and `id` are `None` for a cluster on its own.
    cell: Option<CellId>,
    id: Option<ClusterId>,
    anchors: Vec<Address>,
    is_serving: bool,
}

/// All the totals and terminals that can be had, and an error for each cluster that did not answer.
pub(super) async fn read(
    secrets: &Path,
    anchors: &[Address],
) -> Result<(Vec<Sheet>, SavedTerminals, Vec<Error>)> {
    let (folder, mut lists) = (Folder::at(secrets), BTreeMap::new());
    let (mut copies, mut failures) = (folder.restored_usage()?, Vec::new());
    let is_restored = folder.restored_terminals()?.is_empty();
    if let Ok(anchors) = known_anchors(anchors, secrets) {
        let links = links(secrets)?;
        let clusters = clusters(&links, secrets, anchors).await?;
        let readings = clusters.iter().map(|cluster| {
            patiently(Instant::now() + LONGEST_SILENCE, async || {
                Ok((
                    cluster.read(&links).await?,
                    saved_terminals::read(&links, &cluster.anchors).await?,
                ))
            })
        });
        for (cluster, outcome) in clusters.iter().zip(join_all(readings).await) {
            match outcome {
                Ok((sheets, terminals)) => {
                    copies.extend(sheets);
                    lists.insert(cluster.cell, terminals);
                }
                Err(error) => {
                    let name = cluster.cell.map_or("the cluster".into(), |it| it.to_string());
                    failures.push(error.context(format!("{name} did not answer")))
                }
            }
        }
    }
    let is_whole = is_restored && failures.is_empty() && !lists.is_empty();
    Ok((latest_copies(copies), SavedTerminals::of(lists, is_whole), failures))
}

/// Has a cluster that serves keep `sheets`.
pub(super) async fn add(secrets: &Path, sheets: &[Sheet]) -> Result<()> {
    let (links, folder) = (links(secrets)?, Folder::at(secrets));
    ensure!(
        !folder.anchors().is_empty(),
        "--secrets: give the folder of an anchor that is running"
    );
    let clusters = clusters(&links, secrets, folder.anchors()).await?;
    let mut turns = clusters.iter().filter(|cluster| cluster.is_serving).cycle();
    patiently(Instant::now() + LONGEST_SILENCE, async || {
        let mut reading = turns.next().context("no cell is serving")?.open(&links).await?;
        for part in in_parts(sheets.iter().cloned()) {
            reading.usage(Request::Keep(part)).await?;
        }
        Ok(())
    })
    .await
}

async fn clusters(links: &Links, secrets: &Path, anchors: Vec<Address>) -> Result<Vec<Cluster>> {
    // A cell that was removed or cut off does not know of later ones, so the directory is asked too.
    let (own, of_service) = tokio::join!(layout_held_by(links, &anchors), service::layout(secrets));
    let Some(Layout { cells, .. }) =
        own.into_iter().chain(of_service?).max_by_key(|it| it.revision)
    else {
        return Ok(vec![Cluster { cell: None, id: None, anchors, is_serving: true }]);
    };
    Ok(Vec::from_iter(cells.into_iter().map(|(id, cell)| Cluster {
        cell: Some(id),
        id: Some(cell.description.cluster),
        anchors: cell.description.anchors,
        is_serving: cell.stage == Stage::Serving,
    })))
}

impl Cluster {
    async fn open(&self, links: &Links) -> Result<Reading> {
        let reading = Reading::of_first(links, &self.anchors, None).await?;
        let found = reading.export.ledger.map(|ledger| ledger.cluster);
        ensure!(self.id.is_none() || self.id == found, "another cluster has its address");
        Ok(reading)
    }

    async fn read(&self, links: &Links) -> Result<Vec<Sheet>> {
        let mut reading = self.open(links).await?;
        let (mut sheets, mut next) = (Vec::new(), Some(SheetId::default()));
        while let Some(from) = next {
            let part = reading.usage(Request::Read { from, to: Day::LAST }).await?;
            sheets.extend(part.sheets);
            next = part.next;
        }
        Ok(sheets)
    }
}
