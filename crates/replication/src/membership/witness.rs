//! What a witness does differently from other replicas.
//!
//! A witness keeps the whole log and votes, but its owner has no model and does no work. It must be able
//! to win an election, since it may have the longest log of a quorum. It then leads only until another
//! voter has that log.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, Membership};
use protocol::AnchorId;
use tokio::time::sleep;

use crate::applier::Raft;
use crate::node::Node;
use crate::raft::TICK;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::Request;
use crate::{Member, Settings};

const BETWEEN_REQUESTS: Duration = Duration::from_millis(100);

/// Whether the membership is wrong about whether this replica is a witness. A founding lists every
/// replica as an anchor, since it knows only the addresses of some.
pub(crate) fn is_mislisted(settings: &Settings, members: &Membership<AnchorId, Member>) -> bool {
    members.get_node(&settings.id).is_some_and(|it| it.witness != settings.is_witness())
}

/// Has the leader correct that.
pub(crate) async fn announce(node: &Node) -> Infallible {
    let (settings, mut members) = (&node.settings, node.members.subscribe());
    loop {
        while is_mislisted(settings, &members.borrow_and_update()) {
            let leader = node.status.borrow().leader;
            if let Some(leader) = leader {
                ask_member(node, leader, Request::SetWitness(settings.id, settings.is_witness()))
                    .await;
            }
            sleep(BETWEEN_REQUESTS).await;
        }
        _ = members.changed().await;
    }
}

/// Hands the leadership on whenever a witness has it. A successor that lacked some of the log would
/// lose the election, so it is first sent all of it.
pub(crate) async fn hand_over(node: &Node, raft: &Raft) -> Infallible {
    let (settings, mut status) = (&node.settings, node.status.subscribe());
    loop {
        _ = status.wait_for(|it| settings.is_witness() && it.leader == Some(settings.id)).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let held = node.successor().and_then(|id| *metrics.replication.as_ref()?.get(&id)?);
        if held.index() == metrics.last_log_index {
            node.transfer_leadership().await;
        }
        sleep(TICK / 5).await;
    }
}
