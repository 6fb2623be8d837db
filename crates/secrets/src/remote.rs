//! How a command reads and changes a running cluster's keys, over links to its anchors.

mod holdings;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, select_ok, try_join_all};
use link::{Identity, Links, LongMessages, Purpose, Receiver, Sender};
use protocol::changes::ChangeCount;
use protocol::cluster::MembershipId;
use protocol::export::{EmbeddingDigests, ServerChange};
use protocol::keys::{KeyAction, KeyRefusal};
use protocol::server_requests::{Reply, Request};
use protocol::{AccessChoice, Address, usage};

pub use self::holdings::{
    accept_loss, hear_gateway, read_gateways, read_holdings, repeat, repeat_and_accept_loss,
};
use crate::Export;

/// An anchor answers well within this time, even if it has no quorum.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(6);
/// The same where it must read all the keys from its disk. An anchor that has failed is noticed by its silence, and
/// asking again too soon would only queue a second reading behind the first.
const READING_TIMEOUT: Duration = Duration::from_secs(120);

/// An anchor gave no answer, for this reason.
#[derive(Debug, thiserror::Error)]
#[error("{address}: {reason}")]
pub struct NoAnswer {
    /// Where it was asked.
    pub address: Address,
    /// What went wrong.
    pub reason: String,
}

struct Connection {
    address: Address,
    long_messages: LongMessages,
    requests: Sender<Request>,
    replies: Receiver<Reply>,
}

impl Connection {
    async fn open(links: &Links, address: &Address) -> Result<Self, NoAnswer> {
        let (link, address) = (links.dial(address, Purpose::Keys).await, address.clone());
        match link.map(|link| (link.long_messages(), link.split())) {
            Ok((long_messages, (requests, replies))) => {
                Ok(Self { address, long_messages, requests, replies })
            }
            Err(error) => Err(NoAnswer { address, reason: error.to_string() }),
        }
    }

    /// Sends `request`, and returns what `expect` finds in the reply.
    async fn ask<T>(
        &mut self,
        request: &Request,
        expect: impl FnOnce(Reply) -> Option<T>,
    ) -> Result<T, NoAnswer> {
        let exchange = async {
            self.requests.send(request).await?;
            self.replies.recv().await
        };
        let reads_disk = matches!(
            request,
            Request::ReadFolder | Request::CloseFolder | Request::ReadHoldings(_)
        );
        let limit = if reads_disk { READING_TIMEOUT } else { ANSWER_TIMEOUT };
        let reply = self.long_messages.timeout(limit, exchange).await;
        let outcome = match reply.unwrap_or(Err(link::Error::Silent)) {
            Ok(Reply::Failed(reason)) => Err(reason),
            Ok(reply) => expect(reply).ok_or("it answered another question".into()),
            Err(error) => Err(error.to_string()),
        };
        outcome.map_err(|reason| NoAnswer { address: self.address.clone(), reason })
    }
}

/// The export in the secrets folder of each of `anchors`.
pub async fn read_folders(links: &Links, anchors: &[Address]) -> Result<Vec<Export>, NoAnswer> {
    ask_for_folders(links, anchors, &Request::ReadFolder).await
}

/// What a founding by `anchors` is to import from their folders. No command can edit those afterwards.
pub async fn close_folders(links: &Links, anchors: &[Address]) -> Result<Vec<Export>, NoAnswer> {
    ask_for_folders(links, anchors, &Request::CloseFolder).await
}

/// The gateways' names in the secrets folder of the anchor at `address`. A thief may be answering, so
/// only certificates from the authority of `identity` count.
pub async fn read_hosts(
    links: &Links,
    identity: &Identity,
    address: &Address,
) -> Result<BTreeSet<String>, NoAnswer> {
    let mut connection = Connection::open(links, address).await?;
    let listed = |reply| if let Reply::Certificates(it) = reply { Some(it) } else { None };
    let mut certificates = connection.ask(&Request::ReadCertificates, listed).await?;
    certificates.retain(|certificate| identity.verify_issuer(certificate).is_ok());
    Ok(crate::host::hosts_of(certificates))
}

/// What the anchor at `address` knows to be kept from peers.
pub async fn read_access_choice(
    links: &Links,
    address: &Address,
) -> Result<AccessChoice, NoAnswer> {
    ask_for_choice(links, address, Request::ReadAccessChoice).await
}

/// Has each of `founders` begin its ledger under the strictest choice that any of them knows of.
pub async fn pool_access_choices(links: &Links, founders: &[Address]) -> Result<(), NoAnswer> {
    let known = try_join_all(founders.iter().map(|it| read_access_choice(links, it))).await?;
    let strictest = known.into_iter().fold(AccessChoice::default(), AccessChoice::and);
    let tell = |address| ask_for_choice(links, address, Request::InheritAccessChoice(strictest));
    try_join_all(founders.iter().map(tell)).await.map(drop)
}

async fn ask_for_choice(
    links: &Links,
    address: &Address,
    request: Request,
) -> Result<AccessChoice, NoAnswer> {
    let mut connection = Connection::open(links, address).await?;
    let choice = |reply| if let Reply::AccessChoice(it) = reply { Some(it) } else { None };
    connection.ask(&request, choice).await
}

/// `anchors`, and then any other member that the folder of one of them lists. A service's layout has only a
/// cell's anchors, so this finds its witnesses.
pub async fn with_other_members(links: &Links, anchors: &[Address]) -> Vec<Address> {
    let listed = |reply| if let Reply::Members(it) = reply { Some(it) } else { None };
    let lists = ask_each(links, anchors, Request::ReadMembers, listed).await;
    let others = BTreeSet::from_iter(lists.concat());
    anchors.iter().cloned().chain(others.into_iter().filter(|it| !anchors.contains(it))).collect()
}

/// The embedding models that any of `nodes` has on record. A record never changes, so this needs no quorum.
pub async fn read_embedding_models(links: &Links, nodes: &[Address]) -> EmbeddingDigests {
    let digests = |reply| if let Reply::EmbeddingModels(it) = reply { Some(it) } else { None };
    ask_each(links, nodes, Request::ReadEmbeddingModels, digests)
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// The settings with which the cluster's model was loaded, from the first of its `anchors` that has them on record.
pub async fn read_model_settings(
    links: &Links,
    anchors: &[Address],
) -> Option<BTreeMap<String, String>> {
    let settings = |reply| if let Reply::ModelSettings(it) = reply { Some(it) } else { None };
    ask_each(links, anchors, Request::ReadModelSettings, settings)
        .await
        .into_iter()
        .flatten()
        .next()
}

/// The same from the one anchor at `address`, which must answer.
pub async fn read_model_settings_of(
    links: &Links,
    address: &Address,
) -> Result<BTreeMap<String, String>, NoAnswer> {
    let mut connection = Connection::open(links, address).await?;
    let settings = |reply| if let Reply::ModelSettings(it) = reply { it } else { None };
    connection.ask(&Request::ReadModelSettings, settings).await
}

/// The answers of those of `nodes` that give one.
async fn ask_each<T>(
    links: &Links,
    nodes: &[Address],
    request: Request,
    expect: fn(Reply) -> Option<T>,
) -> Vec<T> {
    let ask =
        async |node| Connection::open(links, node).await.ok()?.ask(&request, expect).await.ok();
    join_all(nodes.iter().map(ask)).await.into_iter().flatten().collect()
}

async fn ask_for_folders(
    links: &Links,
    anchors: &[Address],
    request: &Request,
) -> Result<Vec<Export>, NoAnswer> {
    let folder = |reply| if let Reply::Folder(export) = reply { Some(export) } else { None };
    // Each has a task of its own, or decoding thousands of keys would make the other answers time out.
    let ask = async |address: &Address| {
        let (links, address, request) = (links.clone(), address.clone(), request.clone());
        let asking =
            async move { Connection::open(&links, &address).await?.ask(&request, folder).await };
        tokio::spawn(asking).await.expect("asking does not panic")
    };
    try_join_all(anchors.iter().map(ask)).await
}

/// How much of the ledger's export a [`Reading`] must have.
#[derive(Clone, Copy)]
pub enum Extent {
    /// The whole of it.
    AllKeys,
    /// Only which ledger it is, which is enough for making a change.
    LedgerId,
}

/// A link to an anchor that has caught up with its ledger.
pub struct Reading {
    /// The ledger's keys and page, with every change that was committed before the link was made.
    pub export: Export,
    changes: ChangeCount,
    connection: Connection,
}

impl Reading {
    /// Asks all `anchors`, of which there must be one at least, and takes the first that serves
    /// under the membership `known` or a later one.
    pub async fn of_first(
        links: &Links,
        anchors: &[Address],
        known: Option<&MembershipId>,
    ) -> Result<Self, NoAnswer> {
        Self::open(links, anchors, known, Extent::AllKeys).await
    }

    /// The same, with only so much of the export.
    pub async fn open(
        links: &Links,
        anchors: &[Address],
        known: Option<&MembershipId>,
        extent: Extent,
    ) -> Result<Self, NoAnswer> {
        let read = |address| {
            Box::pin(async move {
                let mut connection = Connection::open(links, address).await?;
                let ledger = |reply| match reply {
                    Reply::Ledger(export, changes) => Some((export, changes)),
                    _ => None,
                };
                let known = known.cloned();
                let request = match extent {
                    Extent::LedgerId => Request::ReadLedgerId { known },
                    Extent::AllKeys => Request::ReadLedger { known },
                };
                let (export, changes) = connection.ask(&request, ledger).await?;
                Ok(Self { export, changes, connection })
            })
        };
        select_ok(anchors.iter().map(read)).await.map(|(first, _)| first)
    }

    /// A request for `action`. The ledger applies it once, however often and wherever it is sent.
    pub fn request_for(&self, action: KeyAction) -> ServerChange {
        ServerChange { after: self.changes, nonce: rand::random(), action }
    }

    /// Asks the ledger to make `change`. If there is no answer, it may still be made.
    pub async fn send(&mut self, change: ServerChange) -> Result<Result<(), KeyRefusal>, NoAnswer> {
        let changed = |reply| if let Reply::Changed(it) = reply { Some(it) } else { None };
        self.connection.ask(&Request::Change(change), changed).await
    }

    /// Reads the ledger's daily totals, or adds to them.
    pub async fn usage(&mut self, request: usage::Request) -> Result<usage::Sheets, NoAnswer> {
        let sheets = |reply| if let Reply::Usage(it) = reply { Some(it) } else { None };
        self.connection.ask(&Request::Usage(request), sheets).await
    }
}
