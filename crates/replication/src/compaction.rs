//! When a replica takes the snapshots that let it drop the start of its log.

use std::convert::Infallible;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::applier::Raft;
use crate::checkpoints::Checkpoints;
use crate::cluster::Cluster;
use crate::raft;
use crate::storage::Log;

/// The time that a replica has waited is counted in steps of this share of the usual interval.
const STEPS_PER_INTERVAL: u32 = 300;

/// Stores the confirmed checkpoint periodically, which compacts the log. The waits are random, so that
/// the replicas do not all write their snapshots at once. The first is short, since a snapshot may be
/// overdue from the previous run, and a restart does not begin it afresh.
pub(crate) async fn compact(
    cluster: &Cluster,
    log: &Log,
    checkpoints: &Checkpoints,
    raft: &Raft,
    mut random: SmallRng,
) -> Infallible {
    let mut is_first = true;
    loop {
        let share = if is_first { 0.1..0.4 } else { 0.6..0.9 };
        let wait = cluster.settings.compact_every.mul_f64(random.random_range(share));
        let is_large =
            timeout(wait, checkpoints.until_unstored(cluster.settings.compact_after_bytes));
        let is_large = tokio::select! {
            biased;
            is_large = is_large => is_large.is_ok(),
            () = finish_first_wait(cluster, log, wait), if is_first => false,
        };
        checkpoints.until_unstored(0).await;
        if is_first {
            // A snapshot that fails, as on a full disk, must not end each later run at once.
            log.clear_compaction_wait();
            log.flush().await;
        }
        _ = raft.trigger().snapshot().await;
        if is_large {
            // Raft ignores the trigger while it writes an earlier snapshot, so it may need repeating.
            sleep(raft::HEARTBEAT).await;
        }
        is_first = false;
    }
}

/// Returns once this run, and the earlier ones that ended in their first wait, have served for `wait`
/// in all.
async fn finish_first_wait(cluster: &Cluster, log: &Log, wait: Duration) {
    let step = (cluster.settings.compact_every / STEPS_PER_INTERVAL).max(raft::TICK);
    loop {
        sleep(step).await;
        if cluster.status().serving && log.add_compaction_wait(step) > wait {
            return;
        }
    }
}
