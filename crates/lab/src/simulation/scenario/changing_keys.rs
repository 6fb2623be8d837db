//! The scenario of `CHANGING_KEY_SEEDS`. API keys are added, used and revoked all the time, while one
//! gateway is away and while faults overlap.

use std::sync::Arc;

use link::Simulated;
use rand::RngExt;
use tokio_util::sync::CancellationToken;

use super::{Scenario, Stopped};
use crate::check::Rule;
use crate::client::Http;
use crate::faults::{GATEWAYS, Step};
use crate::key_changes::KeyChanges;
use crate::simulation::nodes::{OPERATOR_KEY, gateway_urls};

const ROUNDS: usize = 2;

impl Scenario {
    pub(super) fn play_changing_keys(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.start_changing_keys(stop.clone());
        self.wait(300..800)?;
        (0..self.cluster.setup.anchors)
            .try_for_each(|id| self.cluster.apply(Step::CopyDisk(id)))?;
        for _ in 0..ROUNDS {
            let gateway = self.rng.random_range(0..GATEWAYS);
            self.take_gateways_away(gateway..gateway + 1)?;
            self.wait(500..3_000)?;
            self.recover()?;
            self.wait(500..1_500)?;
            self.burst()?;
            self.recover()?;
        }
        stop.cancel();
        self.await_idleness()?;
        self.close()
    }

    pub(super) fn start_changing_keys(&mut self, stop: CancellationToken) {
        let http = Http { network: Some(Arc::new(Simulated)), ..Http::default() };
        let changes = KeyChanges::new(http, &gateway_urls(), OPERATOR_KEY, self.rng.random());
        let monitor = self.cluster.monitor.clone();
        self.cluster.spawn(async move {
            let findings = changes.run(stop).await;
            findings.evidence.into_iter().for_each(|(what, times)| monitor.count(what, times));
            findings.violations.into_iter().for_each(|seen| monitor.fail(Rule::KeysInForce, seen));
        });
    }
}
