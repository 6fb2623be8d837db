//! The scenario of [`SITE_SEEDS`](crate::simulation::SITE_SEEDS). A cluster on three sites loses one anchor
//! and then a whole site. A burst of the usual faults follows, after which it loses a site again.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::{CALM, ONE_ANCHOR_HOLD, Scenario, Stopped, now};
use crate::faults::{Host, Kind, Loss, Plan, Step};
use crate::history::{Harm, Millis};
use crate::simulation::nodes::site_of;

const ROUND_TRIP: RangeInclusive<Millis> = 4..=40;
/// The time between the failures of two machines of a site.
const STAGGER: [Millis; 4] = [0, 0, 30, 600];
/// A site is back in the middle of the failover, or after it, or after its votes have gone elsewhere.
const ABSENCES: [Range<Millis>; 3] = [100..1_500, 8_500..9_500, LONG_ABSENCE..LONG_ABSENCE + 1_000];
/// After this long, the other sites must be able to restart an anchor.
const LONG_ABSENCE: Millis = 15_000;

impl Scenario {
    pub(super) fn play_sites(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.cluster.spawn(self.cluster.users.clone().run(stop.clone()));
        self.while_far_apart(|scenario| {
            let (kind, anchors) = (scenario.draw(Kind::is_of_one_anchor), scenario.line_up());
            anchors.iter().try_for_each(|&id| scenario.cluster.apply(Step::CopyDisk(id)))?;
            scenario.wait(100..300)?;
            scenario.inflict(kind, &anchors, true)?;
            scenario.cluster.run(ONE_ANCHOR_HOLD)
        })?;
        self.while_far_apart(Self::lose_site)?;
        self.burst()?;
        self.recover()?;
        self.while_far_apart(Self::lose_site)?;
        stop.cancel();
        self.await_idleness()?;
        self.close()
    }

    /// Moves the sites apart, inflicts a fault after a calm, and recovers from it.
    pub(super) fn while_far_apart(
        &mut self,
        inflict: impl FnOnce(&mut Self) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let round_trip = self.rng.random_range(ROUND_TRIP);
        let plan = Plan::without_steps(format!("sites {round_trip} ms apart"));
        self.faults.note(&plan, Step::Begin(Harm::RoundTrip(round_trip)), now());
        self.set_distance(round_trip);
        self.wait(CALM..2 * CALM)?;
        inflict(self)?;
        self.set_distance(0);
        self.recover()
    }

    fn set_distance(&self, round_trip: Millis) {
        let (hosts, latency) = (self.cluster.hosts(), Duration::from_millis(round_trip) / 2);
        for one in &hosts {
            for other in hosts.iter().filter(|other| site_of(**other) < site_of(*one)) {
                self.cluster.network.set_link_latency(one.to_string(), other.to_string(), latency);
            }
        }
    }

    /// Takes a site away, with any gateway on it. At least half of the time it is the leader's.
    fn lose_site(&mut self) -> Result<(), Stopped> {
        let site = site_of(Host::Anchor(self.line_up()[0]));
        let loss = Loss::draw(&mut self.rng);
        let stagger = *STAGGER.choose(&mut self.rng).expect("four");
        let (lost, left): (Vec<_>, Vec<_>) =
            self.cluster.nodes().partition(|&it| site_of(it) == site);
        let mut plan = Plan::without_steps(format!("site {site}: {loss:?}"));
        plan.steps.push(Step::Begin(Harm::Site));
        for host in lost {
            plan.steps.extend(loss.steps(host, &left).into_iter().chain([Step::Wait(stagger)]));
        }
        self.cluster.monitor.count(format!("sites lost: {loss:?}"), 1);
        self.carry_out(plan)?;
        let absence = ABSENCES.choose(&mut self.rng).expect("three");
        self.wait(absence.clone())?;
        if absence.start >= LONG_ABSENCE {
            let mut anchors = self.line_up().into_iter().map(Host::Anchor);
            self.restart(
                anchors.find(|anchor| left.contains(anchor)).expect("two sites are left"),
            )?;
        }
        Ok(())
    }

    fn restart(&mut self, anchor: Host) -> Result<(), Stopped> {
        let mut plan = Plan::without_steps(format!("{anchor} restarts beside a lost site"));
        plan.steps = vec![Step::Begin(Harm::OneAnchor), Step::Kill(anchor), Step::Wait(100)];
        plan.steps.push(Step::Start(anchor));
        self.cluster.monitor.count("restarts beside a lost site", 1);
        self.carry_out(plan)?;
        self.cluster.wait_for("a restarted anchor to serve", |it| it.is_ready(anchor))
    }
}
