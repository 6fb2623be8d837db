//! The scenario of [`DELAY_SEEDS`]. The anchors keep stalling, or are far apart. Then one fails, and
//! the timeouts that have grown meanwhile must not delay its repair beyond the usual limit.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rand::RngExt;
use tokio_util::sync::CancellationToken;

use super::{CALM, ONE_ANCHOR_HOLD, Scenario, Stopped, now};
use crate::faults::{Kind, Plan, Step};
use crate::history::{Harm, Millis};

/// The seeds that delay every anchor, instead of running the usual mixture of faults.
pub const DELAY_SEEDS: Range<u64> = 8_000_000..9_000_000;
const ROUND_TRIP: RangeInclusive<Millis> = 20..=80;
const DISK_DELAY: Range<Millis> = 5..50;

impl Scenario {
    pub(super) fn play_delays(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.cluster.spawn(self.cluster.users.clone().run(stop.clone()));
        self.wait(300..800)?;
        let before = self.elections_and_evictions();
        let is_far_apart = self.rng.random_ratio(1, 3);
        let (cause, kind) = if is_far_apart {
            let round_trip = self.rng.random_range(ROUND_TRIP);
            let plan = Plan::without_steps(format!("round trips of {round_trip} ms"));
            self.faults.note(&plan, Step::Begin(Harm::RoundTrip(round_trip)), now());
            self.set_round_trip(round_trip);
            self.wait(8_000..12_000)?;
            ("long round trips", Kind::Kill)
        } else {
            self.stall()?;
            ("stalls", self.draw(|kind| kind.is_of_one_anchor() && !kind.loses_a_disk()))
        };
        let mistakes = self.elections_and_evictions() - before;
        self.cluster.monitor.count(format!("elections and evictions for {cause}"), mistakes);
        let anchors = self.line_up();
        self.inflict(kind, &anchors, true)?;
        self.cluster.run(ONE_ANCHOR_HOLD)?;
        self.set_round_trip(0);
        self.recover()?;
        stop.cancel();
        self.await_idleness()?;
        self.close()
    }

    /// A spell of stalls, half of the time on slow disks, and the calm after it.
    fn stall(&mut self) -> Result<(), Stopped> {
        let (anchors, delay) = (self.line_up(), self.rng.random_range(DISK_DELAY));
        if self.rng.random() {
            anchors.iter().try_for_each(|&id| self.cluster.apply(Step::SlowDisk(id, delay)))?;
        }
        self.inflict(Kind::Stalls, &anchors, false)?;
        self.recover()?;
        self.cluster.run(CALM)
    }

    fn set_round_trip(&self, round_trip: Millis) {
        let (cluster, latency) = (&self.cluster, Duration::from_millis(round_trip) / 2);
        for anchor in cluster.anchors() {
            cluster.links(anchor, |a, b| cluster.network.set_link_latency(a, b, latency));
        }
    }

    fn elections_and_evictions(&self) -> u64 {
        let counts = self.cluster.anchors().map(|host| self.cluster.metrics(host)).map(|metrics| {
            metrics.sum("draftmesh_ledger_term") + metrics.sum("draftmesh_ledger_evictions_total")
        });
        counts.fold(0.0, f64::max) as u64
    }
}
