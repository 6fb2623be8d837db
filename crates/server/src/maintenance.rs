//! A link on which a command makes [`protocol::maintenance`] requests of one anchor.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use link::{Links, Purpose, Receiver, Sender, Tcp};
use protocol::Address;
use protocol::maintenance::{Inspection, Reply, Request};
use secrets::{Folder, Role};

/// Links that prove, with the certificate in `secrets`, that they come from a server.
pub(crate) fn links(secrets: &Path) -> Result<Links> {
    let identity = Folder::at(secrets).identity(Role::Anchor).context("cannot use --secrets")?;
    Ok(Links::new(Arc::new(Tcp), identity))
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
    requests: Sender<Request>,
    replies: Receiver<Reply>,
}

impl Session {
    pub(crate) async fn open(links: &Links, address: &Address) -> Result<Self> {
        let opening = async {
            let (mut requests, mut replies) =
                links.dial(address, Purpose::Maintenance).await?.split();
            requests.send(&Request::Inspect).await?;
            let reply: Reply = replies.recv().await?;
            let found = reply.ok().flatten().context("it did not describe itself")?;
            anyhow::Ok(Self { address: address.clone(), found, requests, replies })
        };
        opening.await.with_context(|| format!("no answer from the anchor at {address}"))
    }

    /// Opens one to every anchor of the cluster, as the first of `known` that serves lists them.
    pub(crate) async fn open_all(links: &Links, known: &[Address]) -> Result<Vec<Self>> {
        let answers = join_all(known.iter().map(|address| Self::open(links, address))).await;
        let serving = answers.iter().flatten().find(|session| session.found.serving);
        let serving = serving.context("no anchor is serving; `draftmesh status` says why")?;
        let sessions = serving.found.anchors.values().map(|address| Self::open(links, address));
        let advice = "nothing was changed; start it, or run `draftmesh anchors remove`";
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
