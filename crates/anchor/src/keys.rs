//! Keeps this anchor's keyring and the ledger's keys in step.
//!
//! `draftmesh secrets` writes a change in a secrets folder, and the keyring takes it from there. It
//! is committed from here. Every other node then has it from the ledger, and writes it in its folder.

use std::time::Duration;

use ledger::Ledger;
use secrets::Keyring;
use tokio::time::sleep;

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Runs for ever.
pub(crate) async fn synchronize(keyring: Keyring, ledger: Ledger) {
    let (mut local, mut committed) = (keyring.subscribe(), ledger.grants());
    loop {
        let recorded = committed.borrow_and_update().clone();
        keyring.merge(recorded.iter().cloned());
        let known = local.borrow_and_update().clone();
        let missing: Vec<_> =
            known.iter().filter(|grant| !recorded.covers(grant)).cloned().collect();
        let is_behind = !missing.is_empty();
        // Before it has joined, its replica may simply not have caught up.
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
