//! A link on which a command makes [`protocol::maintenance`] requests of one anchor.

use std::path::Path;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use link::{Links, Purpose, Receiver, Sender, Tcp};
use protocol::Address;
use protocol::maintenance::{Inspection, Reply, Request};
use protocol::server_requests::OLD_COPY;
use secrets::remote::{Extent, Reading};
use secrets::{Folder, Role};
use tokio::time::{Instant, sleep, timeout};

/// How long the anchors may fail to answer before a command gives up. It covers several elections.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(10);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);
const TIME_TO_READ: Duration = Duration::from_secs(3);

/// No anchor served at the moment at which each was asked.
#[derive(Debug)]
pub(crate) struct NoneServes;

impl fmt::Display for NoneServes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("no anchor is serving; `draftmesh status` says why")
    }
}

/// Repeats a step for as long as an election or a short stall could explain its failure. The step
/// must be harmless to repeat.
pub(crate) async fn retrying<T>(step: impl AsyncFn() -> Result<T>) -> Result<T> {
    let (deadline, mut has_told) = (Instant::now() + LONGEST_SILENCE, false);
    loop {
        match step().await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                if !std::mem::replace(&mut has_told, true) {
                    eprintln!("Trying again: {}", error.root_cause());
                }
            }
            outcome => return outcome,
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

/// A refused connection does not count, because it shows that the anchor is not running.
fn is_transient(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(link::Error::Silent | link::Error::Closed) => true,
        Some(link::Error::Io(error)) => error.kind() != io::ErrorKind::ConnectionRefused,
        _ => error.is::<NoneServes>(),
    }
}

/// Links that prove, with the certificate in `secrets`, that they come from a server.
pub(crate) fn links(secrets: &Path) -> Result<Links> {
    let identity = Folder::at(secrets).identity(Role::Anchor).context("cannot use --secrets")?;
    Ok(Links::new(Arc::new(Tcp), identity))
}

/// Fails if one of the `given` anchors serves an old copy of the ledger that `secrets` is used with. Retired anchors
/// do so if they boot from their old disks, and would confirm orders that the cluster never hears of.
pub(crate) async fn ensure_not_retired(given: &[Address], secrets: &Path) -> Result<()> {
    let folder = Folder::at(secrets);
    let Some(known) = folder.membership().filter(|_| !given.is_empty()) else { return Ok(()) };
    let links = links(secrets)?;
    let is_retired = async |address: &Address| {
        let read = |known| Reading::open(&links, from_ref(address), known, Extent::LedgerId);
        let is_refused = read(Some(&known)).await.is_err_and(|it| it.reason == OLD_COPY);
        is_refused && read(None).await.is_ok_and(|it| it.export.ledger == Some(known.ledger))
    };
    // An anchor that serves answers at once, and the command itself waits for any other.
    let answers = join_all(given.iter().map(|it| timeout(TIME_TO_READ, is_retired(it)))).await;
    match given.iter().zip(answers).find(|(_, answer)| *answer == Ok(true)) {
        Some((address, _)) => bail!(
            "nothing was changed, since the anchor at {address} serves an old copy of this cluster, whose \
             members have changed since; if it was retired, switch it off and erase its disk"
        ),
        None => Ok(()),
    }
}

/// The anchors to ask first: those that the operator has `given`, or else those that `secrets` lists.
pub(crate) fn known_anchors(given: &[Address], secrets: &Path) -> Result<Vec<Address>> {
    let anchors = if given.is_empty() { Folder::at(secrets).anchors() } else { given.into() };
    ensure!(!anchors.is_empty(), "give --anchors the address of any anchor");
    Ok(anchors)
}

pub(crate) struct Session {
    pub address: Address,
    /// How the anchor was when the link was made.
    pub found: Inspection,
    pub link_version: u8,
    requests: Sender<Request>,
    replies: Receiver<Reply>,
}

impl Session {
    pub(crate) async fn open(links: &Links, address: &Address) -> Result<Self> {
        let opening = async {
            let link = links.dial(address, Purpose::Maintenance).await?;
            let (link_version, (mut requests, mut replies)) = (link.version(), link.split());
            requests.send(&Request::Inspect).await?;
            let reply: Reply = replies.recv().await?;
            let found = reply.ok().flatten().context("it did not describe itself")?;
            anyhow::Ok(Self { address: address.clone(), found, link_version, requests, replies })
        };
        opening.await.with_context(|| format!("no answer from the anchor at {address}"))
    }

    /// Opens one to each of `addresses` that answers.
    pub(crate) async fn open_some(links: &Links, addresses: &[Address]) -> Vec<Self> {
        let answers = join_all(addresses.iter().map(|address| Self::open(links, address))).await;
        answers.into_iter().flatten().collect()
    }

    /// Opens one to every anchor and witness, as the first of `known` that serves lists them.
    pub(crate) async fn open_all(links: &Links, known: &[Address]) -> Result<Vec<Self>> {
        let anchors = Self::find_serving(links, known).await?.anchors;
        Self::open_each(links, anchors.values()).await.context("nothing was changed")
    }

    /// The same, but leaves out the witnesses.
    pub(crate) async fn open_all_with_models(
        links: &Links,
        known: &[Address],
    ) -> Result<Vec<Self>> {
        let Inspection { mut anchors, witnesses, .. } = Self::find_serving(links, known).await?;
        anchors.retain(|id, _| !witnesses.contains(id));
        Self::open_each(links, anchors.values()).await
    }

    /// What the first of `known` that serves says.
    pub(crate) async fn find_serving(links: &Links, known: &[Address]) -> Result<Inspection> {
        let find_serving = async || {
            let sessions = Self::open_some(links, known).await;
            sessions.into_iter().find(|session| session.found.serving).context(NoneServes)
        };
        Ok(retrying(find_serving).await?.found)
    }

    async fn open_each(
        links: &Links,
        addresses: impl Iterator<Item = &Address>,
    ) -> Result<Vec<Self>> {
        let open = |address| retrying(async move || Self::open(links, address).await);
        let sessions = addresses.map(open);
        let advice = "start it, or run `draftmesh anchors remove`";
        try_join_all(sessions).await.map_err(|error| anyhow!("{error:#}; {advice}"))
    }

    /// The name of the anchor's server.
    pub(crate) fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    pub(crate) async fn ask(&mut self, request: &Request) -> Result<Option<Inspection>> {
        let asking = async {
            self.requests.send(request).await?;
            self.replies.recv().await?.map_err(|reason| anyhow!(reason))
        };
        asking.await.with_context(|| format!("the anchor at {}", self.address))
    }
}
