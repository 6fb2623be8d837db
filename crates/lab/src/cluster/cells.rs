//! Joins the cells of a local cluster to their directory.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use link::{Links, Purpose};
use protocol::cells::Stage;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest, ServiceStatus};
use protocol::{Address, CellId};
use serde::{Deserialize, Serialize};
use tokio::time::{Duration, sleep, timeout};

use super::Settings;

/// Longer than the directory waits for a cell that it is adding, and then for the others.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(50);

/// What decides which cell an anchor's folder belongs to.
#[derive(Serialize, Deserialize)]
struct Shape {
    cells: usize,
    anchors: usize,
}

/// Refuses settings that would leave out a cell of an earlier run, or give its folders to another.
pub(super) fn keep_shape(Settings { data, anchors, topology, .. }: &Settings) -> Result<()> {
    let (path, cells) = (data.join("cells.json"), topology.cells.map_or(0, Into::into));
    let folders = (0..).take_while(|number| data.join(format!("anchor-{number}")).exists()).count();
    let former = match fs::read(&path) {
        Ok(json) => serde_json::from_slice(&json).with_context(|| path.display().to_string())?,
        Err(_) if cells == 0 => return Ok(()),
        Err(_) => Shape { cells: 1, anchors: if folders > 0 { folders } else { *anchors } },
    };
    ensure!(
        former.anchors == *anchors && former.cells <= cells,
        "the cluster in {} needs --anchors {} and --cells {} or more; give those, or choose another \
         --data",
        data.display(),
        former.anchors,
        former.cells
    );
    let shape = serde_json::to_string(&Shape { cells, anchors: *anchors })?;
    Ok(secrets::write_private(&path, &shape)?)
}

/// Makes a request of each node of the `directory` in turn, until one gives a final answer. A cell that
/// is added must also have begun to serve by then.
pub(crate) async fn operate_cells(
    links: &Links,
    directory: &[Address],
    request: CellsRequest,
) -> Result<ServiceStatus> {
    for address in directory.iter().cycle() {
        let ask = async {
            directory::operate(links.dial(address, Purpose::Directory).await?, &request).await
        };
        let answer = timeout(ANSWER_TIMEOUT, ask).await.ok().and_then(Result::ok);
        match answer.unwrap_or(Err(CellsError::Unavailable)) {
            Ok(status) if !is_joining(&status) => return Ok(status),
            Ok(_)
            | Err(CellsError::Unavailable | CellsError::Importing | CellsError::Unreachable(_)) => {
            }
            Err(error) => return Err(error.into()),
        }
        sleep(RETRY).await;
    }
    bail!("there is no directory")
}

fn is_joining(status: &ServiceStatus) -> bool {
    status.added.is_some_and(|cell| status.layout.stage(cell) == Some(Stage::Joining))
}

/// Has each cluster serve as a cell, and returns their numbers. One that is being removed is added again
/// once it has gone.
pub(crate) async fn restore_cells(
    links: &Links,
    directory: &[Address],
    clusters: Vec<Vec<Address>>,
) -> Result<Vec<CellId>> {
    let mut numbers = Vec::new();
    while let Some(anchors) = clusters.get(numbers.len()) {
        let status = operate_cells(links, directory, CellsRequest::Add(anchors.clone())).await?;
        match status.added.and_then(|cell| Some((cell, status.layout.stage(cell)?))) {
            Some((cell, Stage::Serving)) if status.awaited.is_empty() => numbers.push(cell),
            Some((cell, Stage::Draining)) => {
                operate_cells(links, directory, CellsRequest::Change(cell, CellChange::Resume))
                    .await?;
            }
            _ => sleep(RETRY).await,
        }
    }
    Ok(numbers)
}
