//! Which anchors should run the private streams, and which should therefore have the good peers.
//!
//! An anchor with a private stream must keep its passes short, so it can run fewer streams. That
//! cost is about the same for one private stream as for fifty, so it pays to gather them on a few
//! anchors, the *hosts*. Placing streams one at a time would never gather them, since moving any
//! single private stream does not free its anchor of that cost. So the [estimate](super::tpot_estimate)
//! is also applied to the whole cluster, once for each possible number of hosts.

use protocol::{AnchorId, PeerShare};

use super::Plan;
use super::loads::Holding;
use super::tpot_estimate::peer_supply;

/// Private streams are gathered only if that gains this share. With no peers it gains nothing.
const LEAST_GAIN: f64 = 0.01;

/// The whole cluster's load, as if it could be divided freely.
#[derive(Clone, Copy)]
struct Totals {
    anchors: f64,
    pass_cost: f64,
    /// The cost that all streams add to passes, and the private streams' part of it.
    work: f64,
    private_work: f64,
    /// The part of `work` that is prefill.
    prefill: f64,
    /// The share of the running text that is new each second. Long replies outlast a burst of prompts, and
    /// short ones do not.
    turnover: f64,
    /// The speed-up of the slowest streams on a host, and on any other anchor.
    on_hosts: f64,
    on_others: f64,
}

impl Totals {
    /// Whether so few hosts are better than all the anchors. They never are for replies that end within a
    /// second, since one burst of prompts on a host would then slow whole replies, and break promise 4.
    fn is_worth_gathering_on(self, hosts: usize) -> bool {
        self.turnover <= 1.0
            && self.cost(hosts) < (1.0 - LEAST_GAIN) * self.cost(self.anchors as usize)
    }

    /// The cost to minimise when choosing the number of hosts: the highest TPOT plus the mean TPOT.
    /// If the mean were left out, a quiet cluster would give every private stream an anchor of its
    /// own, for almost no gain.
    fn cost(self, hosts: usize) -> f64 {
        let Self { anchors, pass_cost, work, private_work, on_hosts, on_others, .. } = self;
        let (hosts, others) = (hosts as f64, anchors - hosts as f64);
        // The hosts also take open streams, until their TPOT equals that of the other anchors.
        let even_tpot = (anchors * pass_cost + work) / (hosts * on_hosts + others * on_others);
        let hosted = (hosts * (even_tpot * on_hosts - pass_cost)).max(private_work).min(work);
        let host_tpot = (pass_cost + hosted / hosts) / on_hosts;
        let other_tpot = (pass_cost + (work - hosted) / others.max(1.0)) / on_others;
        // In a burst, each host has this much more prefill than if all anchors shared it.
        let burst = self.prefill * self.turnover.powi(2) * private_work / work
            * (1.0 / hosts - 1.0 / anchors);
        host_tpot + burst + (hosted * host_tpot + (work - hosted) * other_tpot) / work
    }
}

impl Plan<'_> {
    /// The anchors that private streams should run on: of the fastest, those that have most of them
    /// already, and then those with the least drafting power.
    pub(super) fn private_hosts(&self) -> Vec<AnchorId> {
        let mut anchors: Vec<_> = self.loads.fastest().collect();
        anchors.sort_by(|(_, one), (_, other)| {
            let by_streams = other.holding.private_streams.cmp(&one.holding.private_streams);
            by_streams.then(one.peers.drafting_power.total_cmp(&other.peers.drafting_power))
        });
        let totals = self.totals();
        let best = (1..=anchors.len()).min_by(|&a, &b| totals.cost(a).total_cmp(&totals.cost(b)));
        let best = best.filter(|&hosts| totals.is_worth_gathering_on(hosts));
        anchors.iter().take(best.unwrap_or(anchors.len())).map(|&(id, _)| id).collect()
    }

    /// The part of an anchor's `holding` that counts when a private stream is placed. A host's open streams will
    /// make way for it, unless every anchor is a host. They then count as private ones, because they lengthen
    /// its passes and their peers cannot help it.
    pub(super) fn load_beside_private_stream(
        &self,
        holding: Holding,
        hosts: &[AnchorId],
    ) -> Holding {
        if hosts.len() < self.loads.fastest().count() {
            return holding.private();
        }
        Holding { private_streams: holding.streams, private_context: holding.context, ..holding }
    }

    /// Says which anchors should have the good peers. On a host, peers cannot help the private
    /// streams and only lengthen their passes, so the peers belong on the other anchors. Each gets
    /// a share by its speed, however many streams it runs now. Otherwise an anchor that has just
    /// returned would get no peers for lack of streams, and no streams for lack of peers.
    pub(super) fn peer_shares(&self) -> Vec<PeerShare> {
        let mut hosts = self.private_hosts();
        hosts.retain(|host| self.loads.anchors[host].holding.private_streams > 0);
        let are_all_hosts = hosts.len() == self.loads.fastest().count();
        let (even_pass, empty_pass) = (self.even_pass(), self.loads.speeds.pass_cost);
        let shares = self.loads.available().map(|(anchor, load)| {
            let work = (even_pass / load.slowness - empty_pass).max(0.0) / (even_pass - empty_pass);
            let weight = if are_all_hosts || !hosts.contains(&anchor) { work as f32 } else { 0.0 };
            PeerShare { anchor, supply: load.peers, weight }
        });
        shares.collect()
    }

    /// How long passes would be, if the work were divided so that all were equally long. This is
    /// water-filling: an anchor whose empty pass is longer than that gets no work.
    fn even_pass(&self) -> f64 {
        let anchors = || self.loads.available().map(|(_, anchor)| anchor);
        let work: f64 = anchors().map(|it| self.work(it.holding, it.recent_prefill())).sum();
        let mut slownesses: Vec<f64> = anchors().map(|anchor| anchor.slowness).collect();
        slownesses.sort_by(f64::total_cmp);
        let (mut cost, mut speed, mut shortest) = (work.max(1.0), 0.0, f64::INFINITY);
        for slowness in slownesses {
            (cost, speed) = (cost + self.loads.speeds.pass_cost, speed + 1.0 / slowness);
            shortest = shortest.min(cost / speed);
        }
        shortest
    }

    fn totals(&self) -> Totals {
        let (mut anchors, mut all, mut prefill, mut supply) = (0.0, Holding::default(), 0.0, 0.0);
        for (_, anchor) in self.loads.fastest() {
            anchors += 1.0;
            all.add(anchor.holding);
            prefill += anchor.recent_prefill();
            supply = peer_supply(anchor, anchor.holding).max(supply);
        }
        let work = self.work(all, prefill).max(1.0);
        Totals {
            anchors,
            pass_cost: self.loads.speeds.pass_cost,
            work,
            private_work: work * self.work(all.private(), 0.0) / self.work(all, 0.0).max(1.0),
            prefill: self.work(Holding::default(), prefill),
            turnover: prefill / all.context.max(1) as f64,
            on_hosts: self.gains.speed_up(0.0),
            on_others: self.gains.speed_up(supply),
        }
    }
}
