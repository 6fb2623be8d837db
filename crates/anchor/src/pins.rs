//! Records each server's fingerprint in the secrets folder as soon as its anchor is listed, and
//! notices when another server has taken its address.
//!
//! `secrets rotate --revoke-old` must know them from before a theft, and from outside the ledger,
//! which a thief can alter. A thief can also join, so only the addresses that the operator has given
//! are recorded.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledger::Ledger;
use link::{Links, Network, Purpose};
use protocol::Address;
use protocol::maintenance::{Reply, Request};
use secrets::{Folder, Pins, Role, ServerFingerprint};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

const CHECK_EVERY: Duration = Duration::from_millis(200);
/// How often the servers that have been pinned are met again.
const MEET_AGAIN_EVERY: Duration = Duration::from_secs(2);
/// An anchor that keeps its link alive and never answers must not hold up the others' pins.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Never returns.
pub(crate) async fn record(
    folder: Folder,
    founders: Vec<Address>,
    ledger: Ledger,
    network: Arc<dyn Network>,
) {
    let (mut listings, mut met_all) = (ledger.listings(), Instant::now());
    loop {
        let listed = listings.borrow_and_update().values().map(|it| it.address.clone()).collect();
        let meets_all = met_all.elapsed() >= MEET_AGAIN_EVERY;
        if meets_all {
            met_all = Instant::now();
        }
        // A failure is tried again. If it lasts, the revocation asks for the fingerprints.
        pin(folder.clone(), founders.clone(), listed, meets_all, network.clone()).await;
        tokio::select! {
            Ok(()) = listings.changed() => {}
            () = sleep(CHECK_EVERY) => {}
        }
    }
}

async fn pin(
    folder: Folder,
    founders: Vec<Address>,
    listed: Vec<Address>,
    meets_all: bool,
    network: Arc<dyn Network>,
) -> Option<()> {
    // The identity is read after the pins, so it refuses every certificate that was revoked by then.
    let reader = folder.clone();
    let read = move || {
        reader.expect_founders(founders).ok();
        reader.pins().ok().zip(reader.identity(Role::Anchor).ok())
    };
    let (Pins { oldest_valid, expected, servers: known, .. }, identity) =
        spawn_blocking(read).await.ok()??;
    let links = &Links::new(network, identity);
    let due = listed.into_iter().filter(|address| match known.contains_key(address) {
        true => meets_all,
        false => expected.contains(address),
    });
    let meetings = due.map(|address| timeout(ANSWER_TIMEOUT, meet(links, address)));
    let met = Vec::from_iter(join_all(meetings).await.into_iter().flatten().flatten());
    let met = Some(met).filter(|met| !met.is_empty())?;
    spawn_blocking(move || folder.add_pins(oldest_valid, met)).await.ok()?.ok()
}

async fn meet(links: &Links, address: Address) -> Option<(Address, ServerFingerprint)> {
    let link = links.dial(&address, Purpose::Maintenance).await.ok()?;
    let (mut requests, mut replies) = link.split::<Request, Reply>();
    requests.send(&Request::Inspect).await.ok()?;
    let certificate = replies.recv().await.ok()?.ok()??.server_certificate?;
    Some((address, ServerFingerprint::of(&certificate)))
}
