//! Keeps the membership right about this replica's site, and about whether it is a witness. A founding
//! knows only the addresses of some replicas, and a replica may be restarted with other settings.

use std::convert::Infallible;
use std::time::Duration;

use openraft::Membership;
use protocol::AnchorId;
use tokio::time::sleep;

use crate::node::Node;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Description, Request};
use crate::{Member, Settings};

const BETWEEN_REQUESTS: Duration = Duration::from_millis(100);

pub(crate) fn of(settings: &Settings) -> Description {
    Description { witness: settings.is_witness(), site: settings.site.clone() }
}

pub(crate) fn is_mislisted(settings: &Settings, members: &Membership<AnchorId, Member>) -> bool {
    let differs = |it: &Member| it.witness != settings.is_witness() || it.site != settings.site;
    members.get_node(&settings.id).is_some_and(differs)
}

/// Has the leader correct the membership whenever this replica is mislisted.
pub(crate) async fn announce(node: &Node) -> Infallible {
    let (settings, mut members) = (&node.settings, node.cluster.watch_members());
    loop {
        while is_mislisted(settings, &members.borrow_and_update()) {
            let leader = node.cluster.status().leader;
            if let Some(leader) = leader {
                ask_member(node, leader, Request::Describe(settings.id, of(settings))).await;
            }
            sleep(BETWEEN_REQUESTS).await;
        }
        _ = members.changed().await;
    }
}
