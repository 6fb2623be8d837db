//! What a witness does differently from other replicas.
//!
//! A witness keeps the whole log and votes, but its owner has no model and does no work. It must be able
//! to win an election, since it may have the longest log of a quorum. It then leads only until another
//! voter has that log.

use std::convert::Infallible;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::applier::Raft;
use crate::node::Node;
use crate::raft::TICK;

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
