//! What an anchor and a witness both do, as members of a cluster.

use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use ledger::Ledger;
use link::{Link, Listener, Network, Purpose};
use protocol::Address;
use protocol::serving::{FromGateway, ToGateway};
use secrets::Folder;
use secrets::remote::hear_gateway;

use crate::error::Error;
use crate::maintenance::Maintenance;
use crate::{addresses, keys, operators, pins, restored_usage};

/// The most connections that may wait to be accepted. It has room for a dead anchor's peers, who dial
/// the survivors at once. It must not be much longer: a peer gives up after 4 s, so if a busy anchor
/// took longer than that to work through a full queue, it would reach only peers that had gone.
const BACKLOG: u32 = 1024;

/// Listens at the address that `flag` gave.
pub(crate) async fn listen(
    network: &dyn Network,
    flag: &'static str,
    address: Address,
) -> Result<Box<dyn Listener>, Error> {
    let listener = network.listen_with_backlog(&address, BACKLOG).await;
    listener.map_err(|reason| Error::Listen { flag, address, reason })
}

/// The key with which this process answers the challenges of `secrets rotate`.
pub(crate) fn challenge_key(settings: &ledger::Settings) -> [u8; 32] {
    blake3::derive_key("draftmesh challenges", &settings.secret)
}

/// Serves a link from another replica or from an operator's command, or a gateway's link to a witness.
pub(crate) async fn serve(maintenance: Arc<Maintenance>, purpose: Purpose, link: Link) {
    let ledger = maintenance.ledger.clone();
    match purpose {
        Purpose::Replication => ledger.accept(link),
        Purpose::Operator => operators::serve(ledger, link).await,
        Purpose::Maintenance => maintenance.serve(link).await,
        Purpose::Keys => keys::serve(maintenance.secrets.clone(), ledger, None, link).await,
        Purpose::Cell | Purpose::Directory | Purpose::Leases => {}
        Purpose::Gateway => hear_revocations(ledger, link).await,
        // The sender would dial again at once if the link were closed.
        Purpose::KvTransfer => {
            let (_answers, mut requests) = link.split::<ToGateway, FromGateway>();
            while requests.recv().await.is_ok() {}
        }
    }
}

/// A witness answers no request, but may be the only member left for a recovery.
async fn hear_revocations(ledger: Ledger, link: Link) {
    // The ledger knows of these for as long as they are kept here.
    let mut reported = None;
    hear_gateway(link, move |revoked| ledger.note_revocations(reported.insert(Arc::new(revoked))))
        .await;
}

/// Keeps a secrets folder up to date. `configured` are the anchors in the settings. Never returns.
pub(crate) async fn keep_folder(
    folder: Folder,
    configured: Vec<Address>,
    ledger: Ledger,
    network: Arc<dyn Network>,
) {
    tokio::select! {
        biased;
        () = keys::export(folder.clone(), ledger.clone()) => {}
        () = pins::watch(folder.clone(), ledger.clone(), network) => {}
        () = restored_usage::commit(folder.clone(), ledger.clone()).then(|()| pending()) => {}
        () = addresses::record(folder, configured, ledger) => {}
    }
}

/// Resolves when the replica stops. A member that is removed exits normally.
pub(crate) async fn until_removed(ledger: &Ledger) -> Result<(), replication::Error> {
    match ledger.failed().await {
        removed @ replication::Error::Removed => tracing::info!("{removed}"),
        error => return Err(error),
    }
    Ok(())
}
