//! Keeps the list of anchors in the secrets folder up to date.
//!
//! The gateway and the operator's commands on this server start from that list, and so does this
//! anchor if it loses its disk. No one has to correct a setting when an anchor is added or removed.

use std::time::Duration;

use ledger::Ledger;
use secrets::Folder;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Rewrites the list whenever the cluster's anchors change. Never returns.
pub(crate) async fn record(folder: Folder, ledger: Ledger) {
    let mut recorded = Vec::new();
    loop {
        // List only anchors that have joined, since only those are known to have a copy of the
        // ledger.
        let (listings, members) = (ledger.listings().borrow().clone(), ledger.members());
        let listed = members.iter().filter_map(|member| listings.get(&member.id));
        let anchors: Vec<_> = listed.map(|listing| listing.address.clone()).collect();
        if anchors != recorded && *ledger.serving().borrow() {
            recorded.clone_from(&anchors);
            let folder = folder.clone();
            if let Ok(Err(error)) = spawn_blocking(move || folder.set_anchors(&anchors)).await {
                tracing::warn!(%error, "cannot record where the anchors are");
            }
        }
        sleep(CHECK_EVERY).await;
    }
}
