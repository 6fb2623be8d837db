//! Carries the directory's requests to the cells, over one link to each.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::{DirectoryCommand, Ledger};
use link::{Link, Links, LongMessages, Purpose, Sender};
use protocol::cells::enrolment::{CellReply, CellRequest, CellStatus, CellUpdate, Records, ToCell};
use protocol::cells::leases::{LeaseReport, LeaseRequest};
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{CellDescription, Layout};
use protocol::export::Export;
use protocol::{Address, CellId, ClusterId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// An anchor answers well within this time, even if it has no quorum.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);

/// Why some work for a cell was not done. It is tried again later.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("{address}: {reason}")]
    Anchor { address: Address, reason: String },
    #[error("{address}: {error}")]
    Link { address: Address, error: link::Error },
    #[error("it has no address")]
    NoAddress,
    #[error("it answered another question")]
    WrongReply,
    #[error("it did not answer in time")]
    Late,
    #[error("it has yet to be upgraded")]
    Outdated,
    #[error("no other cell has taken over its records")]
    NoTaker,
    #[error(transparent)]
    Directory(#[from] CellsError),
}

/// The directory's ledger, and its links to the cells. These serve one generation of the directory, so that
/// work which began under it has no effect on a later one.
pub(crate) struct CellLinks {
    pub(crate) ledger: Ledger,
    pub(crate) generation: u64,
    links: Links,
    /// A link is taken out while it is in use, so an answer that no one waited for is never read.
    idle: Mutex<BTreeMap<ClusterId, CellLink>>,
    /// The keys and the page that each cell last committed for this node.
    pub(crate) copied: Mutex<BTreeMap<ClusterId, Export>>,
}

impl CellLinks {
    fn new(ledger: Ledger, links: Links) -> Self {
        Self {
            generation: ledger.directory_generation(),
            ledger,
            links,
            idle: Mutex::default(),
            copied: Mutex::default(),
        }
    }

    /// Other links, which serve the present generation.
    pub(crate) fn renewed(&self) -> Self {
        Self::new(self.ledger.clone(), self.links.clone())
    }

    pub(crate) fn is_superseded(&self) -> bool {
        self.generation != self.ledger.directory_generation()
    }

    /// Commits a change to the directory.
    pub(crate) async fn change(&self, command: DirectoryCommand) -> Result<(), CellsError> {
        self.ledger.change_directory(DirectoryCommand::Under(self.generation, command.into())).await
    }

    /// The same, unless the layout has changed since it was `layout`. Returns whether the change was made.
    pub(crate) async fn change_at(
        &self,
        layout: &Layout,
        command: DirectoryCommand,
    ) -> Result<bool, CellsError> {
        let outcome =
            self.change(DirectoryCommand::AtRevision(layout.revision, command.into())).await;
        let has_changed = self.ledger.directory().layout.revision != layout.revision;
        match outcome {
            Err(CellsError::Importing) if has_changed && !self.is_superseded() => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Does the same with an operator's order, which was judged by `layout`.
    pub(crate) async fn order_at(
        &self,
        layout: &Layout,
        cell: CellId,
        change: CellChange,
    ) -> Result<bool, CellsError> {
        let is_made = self.change_at(layout, DirectoryCommand::Change(cell, change)).await?;
        if is_made {
            self.ledger.count_write().await?;
        }
        Ok(is_made)
    }

    pub(crate) async fn status(&self, cell: &CellDescription) -> Result<CellStatus, Failure> {
        status_in(self.ask(cell, CellRequest::Status).await?)
    }

    pub(crate) async fn commit(
        &self,
        cell: &CellDescription,
        update: CellUpdate,
    ) -> Result<CellStatus, Failure> {
        status_in(self.ask(cell, CellRequest::Commit(update.into())).await?)
    }

    pub(crate) async fn leases(
        &self,
        cell: &CellDescription,
        request: LeaseRequest,
    ) -> Result<LeaseReport, Failure> {
        let reply = self.ask(cell, CellRequest::Leases(request)).await?;
        if let CellReply::Leases(report) = reply { Ok(report) } else { Err(Failure::WrongReply) }
    }

    /// A cell's records, the layout that it had before it was enrolled, and its keys and page.
    pub(crate) async fn inventory(
        &self,
        cell: &CellDescription,
    ) -> Result<(Vec<Records>, Option<Layout>, Box<Export>), Failure> {
        let ((mut link, _), mut records) =
            (self.dial(&cell.anchors, Some(cell.cluster)).await?, Vec::new());
        link.send(CellRequest::Inventory).await?;
        loop {
            match link.recv().await? {
                CellReply::Records(part) => records.push(part),
                CellReply::Settings(layout, export) => return Ok((records, layout, export)),
                _ => return Err(Failure::WrongReply),
            }
        }
    }

    /// Asks the anchor that last answered, and if that fails, another.
    pub(crate) async fn ask(
        &self,
        cell: &CellDescription,
        request: CellRequest,
    ) -> Result<CellReply, Failure> {
        let ask = async |mut link: CellLink| {
            let outcome = link.ask(request.clone()).await;
            if let Ok(_) | Err(Failure::Outdated) = outcome {
                self.idle().insert(cell.cluster, link);
            }
            outcome
        };
        let idle = self.idle().remove(&cell.cluster);
        if let Some(link) = idle
            && let outcome @ (Ok(_) | Err(Failure::Outdated)) = ask(link).await
        {
            return outcome;
        }
        ask(self.dial(&cell.anchors, Some(cell.cluster)).await?.0).await
    }

    /// A new link to whichever of `anchors` first shows that it has a quorum, and what it said.
    pub(crate) async fn dial(
        &self,
        anchors: &[Address],
        cluster: Option<ClusterId>,
    ) -> Result<(CellLink, CellStatus), Failure> {
        let attempts = anchors.iter().map(|address| self.dial_one(address, cluster));
        let (mut attempts, mut failure) =
            (FuturesUnordered::from_iter(attempts), Failure::NoAddress);
        while let Some(outcome) = attempts.next().await {
            match outcome {
                Ok(linked) => return Ok(linked),
                Err(latest) => failure = latest,
            }
        }
        Err(failure)
    }

    async fn dial_one(
        &self,
        address: &Address,
        cluster: Option<ClusterId>,
    ) -> Result<(CellLink, CellStatus), Failure> {
        let link = self.links.dial(address, Purpose::Cell).await;
        let link = link.map_err(|error| failure_at(address, error))?;
        let mut link = CellLink::new(link, address.clone(), cluster, self.generation);
        status_in(link.ask(CellRequest::Status).await?).map(|status| (link, status))
    }

    /// Closes the link to a cluster that is no longer a cell.
    pub(crate) fn close(&self, cluster: ClusterId) {
        self.idle().remove(&cluster);
    }

    pub(crate) fn close_all_but(&self, layout: &Layout) {
        self.idle().retain(|&cluster, _| layout.cell_of(cluster).is_some());
    }

    fn idle(&self) -> MutexGuard<'_, BTreeMap<ClusterId, CellLink>> {
        self.idle.lock().expect("no holder panics")
    }
}

/// The [`CellLinks`] of whichever generation the directory has.
pub(crate) struct CurrentLinks(Mutex<Arc<CellLinks>>);

impl CurrentLinks {
    pub(crate) fn new(ledger: Ledger, links: Links) -> Self {
        Self(Mutex::new(Arc::new(CellLinks::new(ledger, links))))
    }

    pub(crate) fn get(&self) -> Arc<CellLinks> {
        let mut current = self.0.lock().expect("no holder panics");
        if current.is_superseded() {
            *current = Arc::new(current.renewed());
        }
        current.clone()
    }
}

/// A link to one anchor of a cell.
pub(crate) struct CellLink {
    address: Address,
    cluster: Option<ClusterId>,
    generation: u64,
    version: u8,
    long_messages: LongMessages,
    requests: Sender<ToCell>,
    replies: mpsc::Receiver<Result<CellReply, link::Error>>,
    /// The link is read even while it is idle. Otherwise its keep-alives would seem to have been delayed.
    _reading: JoinSet<()>,
}

impl CellLink {
    fn new(link: Link, address: Address, cluster: Option<ClusterId>, generation: u64) -> Self {
        let (version, long_messages) = (link.version(), link.long_messages());
        let ((requests, mut incoming), (received, replies)) = (link.split(), mpsc::channel(1));
        let mut reading = JoinSet::new();
        reading.spawn(async move { while received.send(incoming.recv().await).await.is_ok() {} });
        Self {
            address,
            cluster,
            generation,
            version,
            long_messages,
            requests,
            replies,
            _reading: reading,
        }
    }

    pub(crate) async fn ask(&mut self, request: CellRequest) -> Result<CellReply, Failure> {
        self.send(request).await?;
        self.recv().await
    }

    pub(crate) async fn commit(&mut self, update: CellUpdate) -> Result<CellStatus, Failure> {
        status_in(self.ask(CellRequest::Commit(update.into())).await?)
    }

    pub(crate) async fn send(&mut self, request: CellRequest) -> Result<(), Failure> {
        if self.version < request.first_link_version() {
            return Err(Failure::Outdated);
        }
        let message = ToCell { cluster: self.cluster, generation: self.generation, request };
        let sent = timeout(ANSWER_TIMEOUT, self.requests.send(&message)).await;
        sent.or(Err(Failure::Late))?.map_err(|error| failure_at(&self.address, error))
    }

    pub(crate) async fn recv(&mut self) -> Result<CellReply, Failure> {
        let reply = self.long_messages.timeout(ANSWER_TIMEOUT, self.replies.recv()).await;
        match reply.flatten().ok_or(Failure::Late)? {
            Ok(CellReply::Failed(reason)) => {
                Err(Failure::Anchor { address: self.address.clone(), reason })
            }
            Ok(CellReply::Outdated) => Err(Failure::Outdated),
            reply => reply.map_err(|error| failure_at(&self.address, error)),
        }
    }
}

fn failure_at(address: &Address, error: link::Error) -> Failure {
    Failure::Link { address: address.clone(), error }
}

fn status_in(reply: CellReply) -> Result<CellStatus, Failure> {
    if let CellReply::Status(status) = reply { Ok(status) } else { Err(Failure::WrongReply) }
}

/// Gives up on `work` when an operator who waits for it must be answered. A gateway waits for 4 s.
pub(crate) async fn promptly<T>(
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    timeout(Duration::from_millis(2500), work).await.unwrap_or(Err(Failure::Late))
}
