//! When a replica takes the snapshots that let it drop the start of its log.

use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::applier::Raft;
use crate::node::Node;
use crate::raft;

/// The time that a replica has waited is counted in steps of this share of the usual interval.
const STEPS_PER_INTERVAL: u32 = 300;

/// Takes snapshots periodically, which compacts the log. The waits are random, so that the replicas
/// do not all write their snapshots at once. The first is short, since a snapshot may be overdue
/// from the previous run, and a restart does not begin it afresh.
pub(crate) async fn compact(node: &Node, raft: &Raft, mut random: SmallRng) -> Infallible {
    let mut is_first = true;
    loop {
        let share = if is_first { 0.1..0.4 } else { 0.6..0.9 };
        let wait = node.settings.compact_every.mul_f64(random.random_range(share));
        let is_large = timeout(wait, node.applier.has_logged(node.settings.compact_after_bytes));
        let is_large = tokio::select! {
            biased;
            is_large = is_large => is_large.is_ok(),
            () = finish_first_wait(node, wait), if is_first => false,
        };
        node.log.clear_compaction_wait();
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
        is_first = false;
    }
}

/// Returns once this run, and the earlier ones that ended in their first wait, have served for `wait`
/// in all. The count is then cleared on the disk, so that a snapshot which fails, as on a full disk,
/// does not end each later run at once.
async fn finish_first_wait(node: &Node, wait: Duration) {
    let step = (node.settings.compact_every / STEPS_PER_INTERVAL).max(raft::TICK);
    loop {
        sleep(step).await;
        if node.status.borrow().serving && node.log.add_compaction_wait(step) > wait {
            node.log.clear_compaction_wait();
            return node.log.flush().await;
        }
    }
}
