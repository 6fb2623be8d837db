//! The faults of the `sparse` scenario. Each makes an anchor lose its peers, and the scenario then
//! measures whether the pool's few good peers spread over all the anchors again.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::counters::Snapshot;
use crate::cluster::{Cluster, Signal};

const PAUSED: &str = "anchor-0";
const KILLED: &str = "anchor-1";
/// The length of each fault, and of the wait that follows it.
const STEP: Duration = Duration::from_secs(10);

/// After the faults, the streams that begin within this time are measured.
pub(super) const MEASURED: Duration = Duration::from_secs(60);

/// Pauses one anchor, then kills and restarts another. Returns the killed anchor's name, and the
/// counters from just before its death.
pub(super) async fn cause_faults(cluster: &Cluster) -> Result<(String, Snapshot)> {
    cluster.signal(PAUSED, Signal::SIGSTOP)?;
    sleep(STEP).await;
    cluster.signal(PAUSED, Signal::SIGCONT)?;
    sleep(STEP).await;
    let counters = Snapshot::take(cluster).await?;
    cluster.kill(KILLED).await?;
    sleep(STEP).await;
    cluster.restart(KILLED)?;
    sleep(STEP).await;
    Ok((KILLED.into(), counters))
}
