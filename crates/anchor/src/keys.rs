//! Keeps this anchor's keyring and the ledger's keys in step.
//!
//! `draftmesh secrets` writes a change to a secrets folder, and this anchor's keyring reads it from
//! there. This module then commits it to the ledger. Every other node gets it from the ledger, and
//! writes it to its own folder.

use std::time::Duration;

use ledger::Ledger;
use secrets::Keyring;
use tokio::time::sleep;

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Copies changes between the keyring and the ledger, in both directions. Never returns.
pub(crate) async fn synchronize(keyring: Keyring, ledger: Ledger) {
    let (mut local, mut committed) = (keyring.subscribe(), ledger.grants());
    loop {
        let recorded = committed.borrow_and_update().clone();
        keyring.merge(recorded.iter().cloned());
        let known = local.borrow_and_update().clone();
        let missing: Vec<_> =
            known.iter().filter(|grant| !recorded.covers(grant)).cloned().collect();
        // A lone anchor's seals stay due until the cluster has grown.
        let is_behind = !missing.is_empty() || recorded.awaits_seal();
        // Wait until this anchor has joined. Before that, the ledger may have the change and only
        // this replica lack it.
        if is_behind && ledger.has_joined() {
            ledger.record_grants(missing).await;
        }
        tokio::select! {
            biased;
            _ = committed.changed() => {}
            _ = local.changed() => {}
            () = sleep(RETRY_AFTER), if is_behind => {}
        }
    }
}
