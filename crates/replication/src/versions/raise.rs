//! The leader's task that moves the ledger to the next version.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use openraft::ChangeMembers;
use protocol::AnchorId;
use tokio::time::{Instant, sleep};

use super::{in_force, partners, stamped};
use crate::applier::Raft;
use crate::membership::controller::unchanged;
use crate::membership::policy::Member;
use crate::node::Node;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::{Reply, Request};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A member that misses the raise of a ledger which is too old to serve needs an operator's word to return. So
/// those that were started a moment after the others get this long to answer.
const AWAIT_SILENT_FOR: Duration = Duration::from_secs(4);
/// A member that does answer gets this long to apply its log.
const AWAIT_STARTING_FOR: Duration = Duration::from_secs(60);

/// Raises the version by one whenever every member, learners included, says that it can run the next.
/// A member that is away may return with an old release, so it holds the version back. So do the
/// [partners](crate::Machine::partners).
///
/// Nothing is served from a ledger that is too old, so that is raised without the members that stay away.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Infallible {
    let mut leading_since = Instant::now();
    loop {
        sleep(ASK_EVERY).await;
        let (status, members) = (node.cluster.status(), node.applier.members());
        let next = in_force(members.membership()) + 1;
        let is_required = next <= node.versions.oldest_served;
        let leads = (status.serving || is_required) && status.leader == Some(node.settings.id);
        if !leads || !node.versions.supported.contains(&next) {
            leading_since = Instant::now();
            continue;
        }
        let holds_back = async |(id, member): (&AnchorId, &Member)| match ask_member(
            node,
            *id,
            Request::NewestVersion,
        )
        .await
        {
            Some(Reply::NewestVersion(newest)) if newest >= next => false,
            _ => !is_required || is_worth_awaiting(node, *id, member, leading_since).await,
        };
        if join_all(members.nodes().map(holds_back)).await.contains(&true) {
            continue;
        }
        if !is_required && !partners::allow(next, node).await {
            continue;
        }
        let raised = stamped(members.membership(), next);
        let change =
            ChangeMembers::SetNodes(raised.nodes().map(|(id, it)| (*id, it.clone())).collect());
        // Raft refuses this if a member has joined since they were asked.
        if raft.change_membership_if(change, true, unchanged(&members)).await.is_ok() {
            tracing::info!("the ledger now runs version {next}");
        }
    }
}

async fn is_worth_awaiting(node: &Node, id: AnchorId, member: &Member, since: Instant) -> bool {
    let is_starting =
        match node.cluster.connections.get(id, member).control.call(Request::Report).await {
            Ok(Reply::Report(it)) => it.summary.ledger() == node.log.ledger() && !it.awaits_choice,
            _ => false,
        };
    since.elapsed() < if is_starting { AWAIT_STARTING_FOR } else { AWAIT_SILENT_FOR }
}
