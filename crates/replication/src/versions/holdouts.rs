//! Keeps a replica away from members whose earlier release would serve from a ledger that is too old for this one.
//!
//! Such a release raises the version only once every member can run the next. A vote from this replica would let
//! it go on serving meanwhile, and a raise by this replica would stop the release that is older still.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::Links;
use protocol::{Address, AnchorId};
use tokio::time::{sleep, timeout};

use super::{Versions, in_force, oldest_served_by};
use crate::cluster::Cluster;
use crate::rpc::channel::introduce;
use crate::rpc::messages::Report;
use crate::storage::disk::on_disk;
use crate::{Disk, Error, storage};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A dial has a limit of its own, but the lookup of a name before it has none.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails if the replica `id` must not start beside those at the `addresses`. It writes nothing to the disk, so
/// the release that wrote that can still be started on it.
pub async fn check_other_members(
    id: AnchorId,
    addresses: impl IntoIterator<Item = Address>,
    oldest_served: u32,
    links: &Links,
    disk: Arc<dyn Disk>,
) -> Result<(), Error> {
    let holdouts = find(id, addresses.into_iter().collect(), oldest_served, links).await;
    if holdouts.is_empty() || on_disk(&disk, storage::peek_at_version).await? >= Some(oldest_served)
    {
        return Ok(());
    }
    Err(Error::Holdouts(holdouts))
}

/// Resolves if such members turn up while the ledger is still too old.
pub(crate) async fn watch(cluster: &Cluster, versions: &Versions) -> Error {
    let (id, mut members) = (cluster.settings.id, cluster.watch_members());
    loop {
        _ = members.wait_for(|members| versions.is_too_old(members)).await;
        let others = BTreeSet::from_iter(
            (members.borrow().nodes().filter(|(other, _)| **other != id))
                .map(|(other, member)| cluster.connections.address(*other, member).clone()),
        );
        let holdouts = find(id, others, versions.oldest_served, &cluster.connections.links).await;
        if !holdouts.is_empty() && versions.is_too_old(&members.borrow()) {
            return Error::Holdouts(holdouts);
        }
        sleep(ASK_EVERY).await;
    }
}

/// Names the members that hold the version back. There are none once any member has a raised ledger.
async fn find(
    own: AnchorId,
    addresses: BTreeSet<Address>,
    oldest_served: u32,
    links: &Links,
) -> Vec<String> {
    let ask = |address| ask(links, address);
    let mut answers = FuturesUnordered::from_iter(addresses.iter().cloned().map(ask));
    let (mut asked, mut heard) = (addresses, BTreeSet::from([own]));
    let (mut refused, mut awaited) = (BTreeSet::new(), BTreeMap::new());
    while let Some((answer, address)) = answers.next().await {
        let report = match answer {
            Ok(report) => report,
            Err(link::Error::Version(newest)) if newest < *link::VERSIONS.start() => {
                refused.insert(address);
                continue;
            }
            _ => continue,
        };
        let members = report.summary.members.membership();
        if in_force(members) >= oldest_served {
            return Vec::new();
        }
        heard.insert(report.id);
        if oldest_served_by(&report) >= oldest_served {
            continue;
        }
        for (id, member) in members.nodes().filter(|(id, _)| **id != own) {
            awaited.insert(*id, member.address.clone());
            if asked.insert(member.address.clone()) {
                answers.push(ask(member.address.clone()));
            }
        }
    }
    awaited.retain(|id, _| !heard.contains(id));
    refused.retain(|address| awaited.values().all(|it| it != address));
    let listed = awaited.iter().map(|(id, address)| format!("{id} at {address}"));
    listed.chain(refused.iter().map(|address| format!("the server at {address}"))).collect()
}

pub(super) async fn ask(links: &Links, address: Address) -> (Result<Report, link::Error>, Address) {
    let answer = timeout(ANSWER_TIMEOUT, introduce(links, &address)).await;
    (answer.unwrap_or(Err(link::Error::Silent)), address)
}
