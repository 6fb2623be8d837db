//! The leader's task that moves the ledger to the next version.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use openraft::ChangeMembers;
use tokio::time::sleep;

use super::{in_force, stamped};
use crate::applier::Raft;
use crate::membership::controller::unchanged;
use crate::node::Node;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Reply, Request};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// The newest version that this replica can run, once it is ready for the ledger to be raised. One that keeps
/// writes which the others have lost is ready, since only a raised ledger can record an operator's acceptance.
pub(crate) async fn offer(node: &Node) -> Option<u32> {
    let has_rejoined = node.raft.get().is_some() && !node.log.commits().has_unrecorded_end();
    if !has_rejoined && !node.keeps_lost_writes.load(Ordering::Relaxed) {
        return None;
    }
    node.log.flush().await;
    Some(*node.machine_versions.end())
}

/// Raises the version by one whenever every member, learners included, says that it can run the next.
/// A member that is away may return with an old release, so it holds the version back.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Infallible {
    loop {
        sleep(ASK_EVERY).await;
        let (status, members) = (*node.status.borrow(), node.applier.members());
        let next = in_force(members.membership()) + 1;
        let leads = status.serving && status.leader == Some(node.settings.id);
        if !leads || !node.machine_versions.contains(&next) {
            continue;
        }
        let calls = members.nodes().map(|(id, _)| ask_member(node, *id, Request::NewestVersion));
        let can_run = |reply| matches!(reply, Some(Reply::NewestVersion(newest)) if newest >= next);
        if join_all(calls).await.into_iter().all(can_run) {
            let raised = stamped(members.membership(), next);
            let change =
                ChangeMembers::SetNodes(raised.nodes().map(|(id, it)| (*id, it.clone())).collect());
            // Raft refuses this if a member has joined since they were asked.
            if raft.change_membership_if(change, true, unchanged(&members)).await.is_ok() {
                tracing::info!("every anchor has been upgraded, so the ledger runs version {next}");
            }
        }
    }
}
