//! Notices when another server has taken the address of one that the secrets folder has pinned.
//!
//! `secrets rotate --revoke-old` then trusts neither, since the pin may be of a disk that was lost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledger::Ledger;
use link::{Links, Network, Purpose};
use protocol::Address;
use protocol::maintenance::{Reply, Request};
use secrets::{Folder, Pins, Role, ServerFingerprint};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const MEET_EVERY: Duration = Duration::from_secs(2);
/// An anchor that keeps its link alive and never answers must not hide a change at another address.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Never returns.
pub(crate) async fn watch(folder: Folder, ledger: Ledger, network: Arc<dyn Network>) {
    let mut listings = ledger.listings();
    loop {
        let listed = listings.borrow_and_update().values().map(|it| it.address.clone()).collect();
        // A failure is tried again in the next round.
        meet_all(folder.clone(), listed, network.clone()).await;
        tokio::select! {
            Ok(()) = listings.changed() => {}
            () = sleep(MEET_EVERY) => {}
        }
    }
}

async fn meet_all(folder: Folder, listed: Vec<Address>, network: Arc<dyn Network>) -> Option<()> {
    // The identity is read after the pins, so it refuses every certificate that was revoked by then.
    let reader = folder.clone();
    let read = move || reader.pins().ok().zip(reader.identity(Role::Anchor).ok());
    let (Pins { oldest_valid, servers, .. }, identity) = spawn_blocking(read).await.ok()??;
    let links = &Links::new(network, identity);
    let pinned = listed.into_iter().filter(|address| servers.contains_key(address));
    let meetings = pinned.map(|address| timeout(ANSWER_TIMEOUT, meet(links, address)));
    let met = join_all(meetings).await.into_iter().flatten().flatten().collect();
    spawn_blocking(move || folder.note_meetings(oldest_valid, met)).await.ok()?.ok()
}

async fn meet(links: &Links, address: Address) -> Option<(Address, ServerFingerprint)> {
    let link = links.dial(&address, Purpose::Maintenance).await.ok()?;
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    requests.send(&Request::Inspect).await.ok()?;
    let certificate = replies.recv().await.ok()?.ok()??.server_certificate?;
    Some((address, ServerFingerprint::of(&certificate)))
}
