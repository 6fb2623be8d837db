//! Lets the clusters of one service move to a new version together.
//!
//! Each leader asks every member of every cluster for itself, so no cluster depends on another's memory. Once one
//! cluster has the version, the service can no longer go back, and the others wait only for their own members.

use futures::future::join_all;
use link::Links;
use protocol::Address;

use super::holdouts::ask;
use super::{in_force, offered_by};
use crate::node::Node;
use crate::rpc::messages::Report;

#[derive(PartialEq)]
enum Progress {
    /// Some member is away, has an earlier release, or is linked to a program that has.
    HeldBack,
    Ready,
    InForce,
}

/// Whether this replica's [partners](crate::Machine::partners) let `version` come into force.
pub(super) async fn allow(version: u32, node: &Node) -> bool {
    let (partners, links) = (node.applier.partners(), &node.cluster.connections.links);
    let all = join_all(partners.iter().map(|it| progress(version, links, it))).await;
    all.contains(&Progress::InForce) || !all.contains(&Progress::HeldBack)
}

async fn progress(version: u32, links: &Links, addresses: &[Address]) -> Progress {
    let answers = reports(links, addresses.iter()).await;
    let Some(serving) = answers.iter().flatten().find(|it| it.serving) else {
        return Progress::HeldBack;
    };
    let members = serving.summary.members.membership();
    if in_force(members) >= version {
        return Progress::InForce;
    }
    // The addresses that were given leave out any witness.
    let answers = reports(links, members.nodes().map(|(_, it)| &it.address)).await;
    let is_ready = |it: &Option<Report>| it.as_ref().is_some_and(|it| offered_by(it) >= version);
    if answers.iter().all(is_ready) { Progress::Ready } else { Progress::HeldBack }
}

async fn reports(links: &Links, addresses: impl Iterator<Item = &Address>) -> Vec<Option<Report>> {
    join_all(addresses.map(async |it| ask(links, it.clone()).await.0.ok())).await
}
