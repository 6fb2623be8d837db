//! Linking to the anchors in the gateway's settings, and discovering the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use link::Links;
use protocol::Address;
use secrets::Folder;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cluster::{SWEEP_EVERY, Upstream};
use super::connection::ConnectionId;
use super::contacts::Contacts;
use super::dialling::maintain;
use super::shared::Shared;

const REREAD_EVERY: Duration = Duration::from_secs(1);

impl Upstream {
    /// Keeps a link to each anchor in `contacts`, and to every other that they or the service's layout list,
    /// until the tasks are dropped.
    pub(crate) fn connect(
        contacts: Contacts,
        shared: Arc<Shared>,
        links: &Links,
    ) -> (Arc<Self>, JoinSet<()>) {
        let (upstream, mut tasks) = (Self::new(&contacts, shared), JoinSet::new());
        for (index, address) in contacts.anchors.into_iter().enumerate() {
            let id = ConnectionId(index);
            tasks.spawn(maintain(upstream.clone(), id, links.clone(), address));
        }
        tasks.spawn(follow(upstream.clone(), links.clone()));
        tasks.spawn(reread(upstream.clone(), contacts.anchor_list, contacts.other_addresses));
        let swept = upstream.clone();
        tasks.spawn(async move {
            loop {
                sleep(SWEEP_EVERY).await;
                swept.router().sweep();
            }
        });
        (upstream, tasks)
    }
}

/// While no anchor serves, looks for others in the service's layout, in the list that an anchor on this
/// server keeps, and at the `other_addresses`. Every anchor that this gateway knows may have been replaced while it was paused.
async fn reread(upstream: Arc<Upstream>, folder: Option<Folder>, other_addresses: Vec<Address>) {
    loop {
        sleep(REREAD_EVERY).await;
        if upstream.anchors_serving() == 0 {
            let mut addresses = upstream.shared.addresses_of(upstream.cluster());
            if let Some(folder) = folder.clone() {
                addresses
                    .extend(spawn_blocking(move || folder.anchors()).await.unwrap_or_default());
            }
            // Those may lead to another cell, which a gateway that knows no cluster yet would adopt.
            addresses
                .extend(other_addresses.iter().filter(|_| upstream.cluster().is_some()).cloned());
            // A recovery on a witness must learn of the revocations that this gateway knows.
            addresses.extend(upstream.router().witnesses.clone());
            upstream.router().set_recorded(addresses);
        }
    }
}

/// Keeps a connection to each anchor that the others name, until they no longer do.
async fn follow(upstream: Arc<Upstream>, links: Links) {
    let mut wanted = upstream.router().discovered();
    let mut kept = BTreeMap::<Address, CancellationToken>::new();
    let mut connections = JoinSet::new();
    while wanted.changed().await.is_ok() {
        let addresses = wanted.borrow_and_update().clone();
        for (_, unwanted) in kept.extract_if(.., |address, _| !addresses.contains(address)) {
            unwanted.cancel();
        }
        while connections.try_join_next().is_some() {}
        for address in addresses {
            kept.entry(address).or_insert_with_key(|address| {
                let unwanted = CancellationToken::new();
                connections.spawn(keep(
                    upstream.clone(),
                    links.clone(),
                    address.clone(),
                    unwanted.clone(),
                ));
                unwanted
            });
        }
    }
}

async fn keep(
    upstream: Arc<Upstream>,
    links: Links,
    address: Address,
    unwanted: CancellationToken,
) {
    let connection = upstream.router().add_connection(&address);
    unwanted.run_until_cancelled(maintain(upstream.clone(), connection, links, address)).await;
    upstream.router().remove_connection(connection);
}
