//! When the entries before a snapshot leave memory. The disk has lost them already.
//!
//! They hold text that has since been erased, which should not be sent to another replica's disk, so they
//! usually go at once. But a replica that is sent a snapshot needs the entries after it. If those went during a
//! slow transfer, it would be sent one snapshot after another.

use std::convert::Infallible;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::applier::Raft;
use crate::lock;
use crate::raft::{HEARTBEAT, last_held};
use crate::rpc::connections::Connections;
use crate::storage::Log;

/// Nothing is kept for a replica that has answered nothing for this long.
const SILENT_AFTER: Duration = Duration::from_secs(30);
/// How often the entries that are being kept are measured.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

pub(crate) async fn run(connections: &Connections, log: &Log, raft: &Raft) -> Infallible {
    let metrics = raft.metrics();
    loop {
        sleep(HEARTBEAT).await;
        let (stored, purged) = {
            let metrics = metrics.borrow_watched();
            (metrics.snapshot.index(), metrics.purged.index())
        };
        let Some(stored) = stored.filter(|_| stored > purged) else { continue };
        let end = last_unneeded(connections, log, raft, stored);
        if Some(end) > purged {
            _ = raft.trigger().purge_log(end).await;
        }
        if end < stored {
            sleep(REVIEW_EVERY).await;
        }
    }
}

/// The last entry, up to `stored`, that no receiver of a snapshot still needs. One that falls too far behind is
/// given up, so that the log's memory at most doubles.
fn last_unneeded(connections: &Connections, log: &Log, raft: &Raft, stored: u64) -> u64 {
    let metrics = raft.metrics().borrow_watched().clone();
    let mut receivers = lock(&connections.snapshots_sent);
    receivers.retain(|id, end| {
        let held = last_held(&metrics, *id).index();
        *end = held.map_or(*end, |held| held.max(*end));
        held < Some(stored)
            && metrics.state.is_leader()
            && connections.has_answered_within(*id, SILENT_AFTER)
            && log.bytes_between(*end, stored) < connections.settings.compact_after_bytes
    });
    receivers.values().copied().fold(stored, u64::min)
}
