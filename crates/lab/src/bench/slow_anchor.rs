//! The fault of the `slow-anchor` scenario.

use std::time::Duration;

use anyhow::{Context, Result};
use cost::Cost;
use tokio::time::sleep;

use super::counters::Snapshot;
use crate::cluster::{Cluster, Role};

/// The streams that begin this long after the fault, or later, are measured.
const SETTLING_TIME: Duration = Duration::from_secs(20);

/// Kills the last anchor, and starts it again at `cost`, or drained if there is none. Returns its name,
/// and the counters from just before its death.
pub(super) async fn cause(cluster: &Cluster, cost: Option<Cost>) -> Result<(String, Snapshot)> {
    let anchor = cluster.manifest().nodes.into_iter().rfind(|node| node.role == Role::Anchor);
    let mut anchor = anchor.context("the cluster has no anchor")?;
    if let Some(cost) = cost {
        let profile = anchor.log.with_file_name("slow-cost.json");
        std::fs::write(&profile, serde_json::to_vec(&cost)?)?;
        *anchor.flag_mut("--cost").context("the anchors have no cost")? =
            profile.display().to_string();
    } else {
        cluster.administer("drain", &anchor.name).await?;
    }
    let counters = Snapshot::take(cluster).await?;
    cluster.replace(&anchor).await?;
    sleep(SETTLING_TIME).await;
    Ok((anchor.name, counters))
}
