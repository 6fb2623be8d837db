//! Carries an operator's requests to the directory.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::select_ok;
use link::{Links, Purpose};
use protocol::Address;
use protocol::cells::operating::{CellsError, CellsRequest, ServiceStatus};
use secrets::Folder;
use tokio::time::{Instant, sleep};

use crate::maintenance::{LONGEST_SILENCE, links};

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);

/// A command's way to the directory.
pub(crate) struct Directory {
    links: Links,
    nodes: Vec<Address>,
}

impl Directory {
    /// The directory that has nodes at the `given` addresses, or else the one that `secrets` records.
    pub(crate) fn find(given: &[Address], secrets: &Path) -> Result<Self> {
        let (links, recorded) = (links(secrets)?, Folder::at(secrets).layout().unwrap_or_default());
        let nodes = if given.is_empty() { recorded.directory_nodes } else { given.into() };
        ensure!(
            !nodes.is_empty(),
            "this cluster is on its own. `draftmesh cells init` sets up a directory, and --directory \
             names one that is running"
        );
        Ok(Self { links, nodes })
    }

    /// Has one node carry out `request`. It is repeated for as long as an election could explain a failure.
    pub(crate) async fn send(&self, request: &CellsRequest) -> Result<ServiceStatus> {
        let deadline = Instant::now() + LONGEST_SILENCE;
        loop {
            match self.try_to_send(request).await {
                Ok(answer) => return Ok(answer?),
                Err(_) if Instant::now() < deadline => sleep(BETWEEN_ATTEMPTS).await,
                Err(error) => return Err(error.context("the directory does not answer")),
            }
        }
    }

    /// A change goes only to the first node that shows that it has a quorum. A copy that was sent to a
    /// slower node could be carried out after the operator's next command, and undo that.
    async fn try_to_send(&self, request: &CellsRequest) -> Result<Answer> {
        let lists = self.nodes.iter().map(|node| {
            Box::pin(async move { anyhow::Ok((node, self.ask(node, &CellsRequest::List).await?)) })
        });
        match (select_ok(lists).await?.0, request) {
            ((_, list), CellsRequest::List) => Ok(list),
            ((node, _), _) => self.ask(node, request).await,
        }
    }

    async fn ask(&self, node: &Address, request: &CellsRequest) -> Result<Answer> {
        let asking = async {
            let link = self.links.dial(node, Purpose::Directory).await?;
            match directory::operate(link, request).await? {
                Err(error @ CellsError::Unavailable) => Err(anyhow!("{error}")),
                answer => Ok(answer),
            }
        };
        asking.await.with_context(|| node.clone())
    }
}

type Answer = Result<ServiceStatus, CellsError>;
