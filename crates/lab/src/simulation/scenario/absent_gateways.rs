//! The scenario of [`ABSENT_GATEWAY_SEEDS`]. The gateways are paused or cut off for longer than the
//! grace period, while their clients wait in the middle of long replies. An anchor may fail meanwhile.

use std::ops::Range;

use futures::future::join;
use rand::RngExt;

use super::{CALM, Scenario, Stopped, now};
use crate::faults::{GATEWAYS, Host, Kind, Packets, Plan, Step};
use crate::history::{Harm, Millis};

/// The seeds that keep the gateways away for longer than the grace period, instead of running the
/// usual mixture of faults.
pub const ABSENT_GATEWAY_SEEDS: Range<u64> = 1_000_000..2_000_000;
/// No reply that fits in these anchors' KV caches would outlast the usual grace period.
pub(super) const SHORT_GRACE: Millis = 1_000;
const ABSENCES: usize = 3;

impl Scenario {
    pub(super) fn play_absent_gateways(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        for _ in 0..ABSENCES {
            self.cluster.run(CALM)?;
            let users = self.cluster.users.clone();
            self.cluster
                .spawn(async move { join(users.ask_at_length(), users.ask_at_length()).await });
            self.wait(200..600)?;
            self.take_gateways_away(0..GATEWAYS)?;
            self.wait(SHORT_GRACE..2 * SHORT_GRACE)?;
            if self.rng.random() {
                let kind = self.draw(|kind| kind.is_of_one_anchor() && !kind.loses_a_disk());
                let anchors = self.line_up();
                self.inflict(kind, &anchors, true)?;
            }
            self.wait(SHORT_GRACE..2 * SHORT_GRACE)?;
            self.recover()?;
            self.await_idleness()?;
        }
        self.close()
    }

    pub(super) fn take_gateways_away(&mut self, numbers: Range<usize>) -> Result<(), Stopped> {
        let plan = Plan::draw(Kind::PauseGateway, &self.cluster.members, true, &[], &mut self.rng);
        for number in numbers {
            self.faults.note(&plan, Step::Begin(Harm::GatewayStall(number)), now());
            let gateway = Host::Gateway(number);
            if self.rng.random() {
                self.cluster.apply(Step::Pause(gateway))?;
                continue;
            }
            for anchor in self.cluster.anchors() {
                self.cluster.apply(Step::Cut(gateway, anchor, Packets::All))?;
                self.cluster.apply(Step::Cut(anchor, gateway, Packets::All))?;
            }
        }
        Ok(())
    }
}
