//! When a replica takes the snapshots that let it drop the start of its log.

use std::convert::Infallible;

use futures::FutureExt;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::applier::Raft;
use crate::membership::bootstrap::complete_recovery;
use crate::node::Node;
use crate::raft;

/// Takes snapshots periodically, which compacts the log. The waits are random, so that the replicas
/// do not all write their snapshots at once. The first is short, since a snapshot may be overdue
/// from the previous run.
pub(crate) async fn compact(node: &Node, raft: &Raft, mut random: SmallRng) -> Infallible {
    // A snapshot could not be undone if a pending recovery were cancelled.
    complete_recovery(node).await;
    let mut share = 0.1..0.4;
    loop {
        let wait = node.settings.compact_every.mul_f64(random.random_range(share));
        let is_large = timeout(wait, node.applier.has_logged(node.settings.compact_after_bytes));
        let is_large = is_large.await.is_ok();
        // A voter that is away during a dispute must be able to catch up without copying this state.
        if !node.is_disputed() {
            _ = raft.trigger().snapshot().await;
        }
        if is_large {
            // Raft ignores the trigger while it writes an earlier snapshot, so it may need repeating.
            sleep(raft::HEARTBEAT).await;
            // The snapshot's history holds the end of that large log, until a later state is agreed.
            if node.applier.has_logged(node.settings.compact_after_bytes).now_or_never().is_none() {
                node.connections.needs_checkpoint.notify_one();
            }
        }
        share = 0.6..0.9;
    }
}
