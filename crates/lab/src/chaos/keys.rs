//! The operator who adds and revokes keys while a service of several cells is broken.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::check::{Rule, Violation};
use crate::client::Http;
use crate::cluster::Manifest;
use crate::history::{Observation, Record, Recorder, Setup, now};
use crate::key_changes::{Findings, KeyChanges};

const LAST_CHANGE: Duration = Duration::from_secs(60);

/// Runs `faults`. If there are cells, it changes keys meanwhile and records what their holders saw.
pub(super) async fn while_keys_change<T>(
    manifest: &Manifest,
    setup: Setup,
    recorder: &dyn Recorder,
    faults: impl Future<Output = T>,
) -> T {
    if setup.cells == 0 {
        return faults.await;
    }
    let changes =
        KeyChanges::new(Http::default(), &manifest.urls, &manifest.operator_key, setup.seed);
    let stop = CancellationToken::new();
    let faults = async {
        let _stop = stop.drop_guard_ref();
        faults.await
    };
    // A revocation is repeated until it succeeds, which it never does if a cell has not recovered.
    let changing = async {
        tokio::select! {
            findings = changes.run(stop.clone()) => findings,
            () = stop.cancelled().then(|()| sleep(LAST_CHANGE)) => {
                Findings { violations: vec!["a revocation never succeeded".into()], ..Findings::default() }
            }
        }
    };
    let (outcome, findings) = tokio::join!(faults, changing);
    let broken =
        |seen| Observation::Violation(Violation { rule: Rule::KeysInForce, at: now(), seen });
    let counted =
        findings.evidence.into_iter().map(|(what, times)| Observation::Counted { what, times });
    for observation in findings.violations.into_iter().map(broken).chain(counted) {
        recorder.record(Record::Observation(observation));
    }
    outcome
}
