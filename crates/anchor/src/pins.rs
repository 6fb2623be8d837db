//! Records each server's fingerprint in the secrets folder as soon as its anchor is listed.
//!
//! `secrets rotate --revoke-old` must know them from before a theft, and from outside the ledger,
//! which a thief can alter.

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

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// An anchor that keeps its link alive and never answers must not hold up the others' pins.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Never returns.
pub(crate) async fn record(folder: Folder, ledger: Ledger, network: Arc<dyn Network>) {
    let mut listings = ledger.listings();
    loop {
        let listed = listings.borrow_and_update().values().map(|it| it.address.clone()).collect();
        // A failure is tried again. If it lasts, the revocation asks for the fingerprints.
        pin_new(folder.clone(), listed, network.clone()).await;
        tokio::select! {
            Ok(()) = listings.changed() => {}
            () = sleep(CHECK_EVERY) => {}
        }
    }
}

async fn pin_new(folder: Folder, listed: Vec<Address>, network: Arc<dyn Network>) -> Option<()> {
    // The identity is read after the pins, so it refuses every certificate that was revoked by then.
    let reader = folder.clone();
    let read = move || reader.pins().ok().zip(reader.identity(Role::Anchor).ok());
    let (Pins { oldest_valid, servers: known }, identity) = spawn_blocking(read).await.ok()??;
    let links = &Links::new(network, identity);
    let new = listed.into_iter().filter(|address| !known.contains_key(address));
    let meetings = new.map(|address| timeout(ANSWER_TIMEOUT, meet(links, address)));
    let servers = join_all(meetings).await.into_iter().flatten().flatten().collect();
    let met = Some(Pins { oldest_valid, servers }).filter(|met| !met.servers.is_empty())?;
    spawn_blocking(move || folder.add_pins(met)).await.ok()?.ok()
}

async fn meet(links: &Links, address: Address) -> Option<(Address, ServerFingerprint)> {
    let link = links.dial(&address, Purpose::Maintenance).await.ok()?;
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    requests.send(&Request::Inspect).await.ok()?;
    let certificate = replies.recv().await.ok()?.ok()??.server_certificate?;
    Some((address, ServerFingerprint::of(&certificate)))
}
