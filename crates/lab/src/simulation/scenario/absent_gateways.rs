//! The scenario of [`ABSENT_GATEWAY_SEEDS`]. The gateways are paused or cut off for seconds,
//! while their clients wait in the middle of long replies. An anchor may fail meanwhile.

use std::ops::Range;

use futures::future::join;
use rand::RngExt;

use super::{CALM, Scenario, Stopped, now};
use crate::faults::{GATEWAYS, Host, Kind, Packets, Plan, Step};
use crate::history::{Harm, Millis};

/// The seeds that keep the gateways away for seconds, instead of running the usual mixture of faults.
pub const ABSENT_GATEWAY_SEEDS: Range<u64> = 1_000_000..2_000_000;
/// An absence has two halves. Each is far longer than it takes the anchors to find the links dead.
const HALF_AN_ABSENCE: Range<Millis> = 1_000..2_000;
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
            self.wait(HALF_AN_ABSENCE)?;
            let running = |host| self.cluster.metrics(host).sum("vllm:num_requests_running");
            let running: f64 = self.cluster.anchors().map(running).sum();
            self.cluster.monitor.count("streams that ran on with no gateway", running as u64);
            if self.rng.random() {
                let kind = self.draw(|kind| kind.is_of_one_anchor() && !kind.loses_a_disk());
                let anchors = self.line_up();
                self.inflict(kind, &anchors, true)?;
            }
            self.wait(HALF_AN_ABSENCE)?;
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
