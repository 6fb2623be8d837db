//! Keeps the last release's programs and this release's ledger version apart.
//!
//! While such a gateway is linked, the version is held back. Once the version is in force, such programs are refused.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use link::Links;
use tokio::time::sleep;

use super::Ledger;
use crate::local::Local;

/// The version is held back for this long after an anchor's start, and after the end of an earlier gateway's link.
/// A gateway that is running dials again well within this time.
pub(super) const HOLD_FOR: Duration = Duration::from_secs(4);
const RENEW_EVERY: Duration = Duration::from_secs(1);

impl Ledger {
    /// Must run for as long as a gateway's link does, and resolves if that must be closed.
    pub async fn until_gateway_is_outdated(&self, link_version: u8) {
        if link_version == *link::VERSIONS.end() {
            return pending().await;
        }
        let holding = async {
            loop {
                self.replica.hold_version_back(HOLD_FOR);
                sleep(RENEW_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = until_upgraded(&self.local) => {}
            never = holding => never,
        }
    }
}

pub(super) async fn refuse_last_once_upgraded(local: Arc<Local>, links: Links) {
    until_upgraded(&local).await;
    links.refuse_last_release();
}

async fn until_upgraded(local: &Local) {
    // Until then the state may be the empty one, which has the newest version.
    _ = local.has_joined.subscribe().wait_for(|has_joined| *has_joined).await;
    let mut changes = local.changes();
    while local.state().version() < crate::VERSION {
        changes.changed().await.expect("the state has the sender");
    }
}
