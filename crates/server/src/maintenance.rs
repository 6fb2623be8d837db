//! A link on which a command makes [`protocol::maintenance`] requests of one anchor.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use link::{Links, Purpose, Receiver, Sender, Tcp};
use protocol::Address;
use protocol::maintenance::{Inspection, Reply, Request};
use secrets::{Folder, Role};

/// Links that prove, with the certificate in `secrets`, that they come from a server.
pub(crate) fn links(secrets: &Path) -> Result<Links> {
    let identity = Folder::at(secrets).identity(Role::Anchor).context("cannot use --secrets")?;
    Ok(Links::new(Arc::new(Tcp), identity))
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

    /// Opens one to each of `addresses`, which must be all of the cluster's anchors and no other.
    pub(crate) async fn open_all(links: &Links, addresses: &[Address]) -> Result<Vec<Self>> {
        ensure!(!addresses.is_empty(), "give --anchors the address of every anchor");
        let mut sessions = Vec::new();
        for address in addresses {
            let advice = "nothing was changed; start it, or run `draftmesh anchors remove` and \
                          leave it out of --anchors";
            sessions
                .push(Self::open(links, address).await.map_err(|it| anyhow!("{it:#}; {advice}"))?);
        }
        for listed in sessions.iter().map(|session| &session.found.anchors) {
            for (id, address) in listed {
                let is_given = sessions.iter().any(|session| session.found.id == *id);
                ensure!(is_given, "{id} is at {address}; add it to --anchors, or remove it first");
            }
            for Self { address, found, .. } in &sessions {
                let is_member = listed.contains_key(&found.id);
                ensure!(is_member, "{address} is not in the cluster; leave it out of --anchors");
            }
        }
        Ok(sessions)
    }

    pub(crate) async fn ask(&mut self, request: &Request) -> Result<Option<Inspection>> {
        let asking = async {
            self.requests.send(request).await?;
            self.replies.recv().await?.map_err(|reason| anyhow!(reason))
        };
        asking.await.with_context(|| format!("the anchor at {}", self.address))
    }
}
