//! The load, fleet and cost of each scenario, and how flags change them.

use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use cost::Cost;
use serde_json::{Value, json};

use super::formula;
use super::options::Options;
use super::point::Point;
use super::scenario::Scenario;
use crate::cluster::FLEET_600;
use crate::load::Traffic;
use crate::workload::{Dataset, Requests, TURNS};

pub(super) const PEAK: usize = 400;
pub(super) const QUIET: usize = 12;
/// The requests a second that `chat` serves with no drafts. By Little's law, the same rate keeps 400
/// streams running in `rush`.
const RUSH_PER_SECOND: f64 = 17.0;
const STREAMS: usize = 1_000;
/// At a rate that is slightly too high, the queue may need this many requests to grow too long.
const GOODPUT_STREAMS: usize = 4_000;
/// Enough to give the share of faster replies to one percent, in under six minutes for each arm.
const PILOT_STREAMS: usize = 100;
const PILOT_REPLY_TOKENS: u32 = 150;

const FLEET_2400: &str = include_str!("../../../../benchmark/fleet-2400.json");
const FLEET_FAR: &str = include_str!("../../../../benchmark/fleet-far.json");
const FLEET_SLOW: &str = include_str!("../../../../benchmark/fleet-slow.json");
const FLEET_SPARSE: &str = include_str!("../../../../benchmark/fleet-sparse.json");
const FLEET_PILOT: &str = include_str!("../../../../benchmark/fleet-pilot.json");
const FLEET_ALL_BAD: &str = include_str!("../../../../benchmark/fleet-all-bad.json");

impl Scenario {
    pub(super) fn points(self, options: &Options, seed: u64) -> Result<Vec<Point>> {
        options.check()?;
        let costs = match (&options.cost, self) {
            (Some(cost), _) => vec![cost.as_str()],
            (None, Self::AllBad) => vec!["reference", "fast", "compute-bound"],
            (None, _) => vec!["reference"],
        };
        let mut points = Vec::new();
        for traffic in self.loads(options) {
            for cost in &costs {
                points.extend(self.vary(self.point(options, seed, traffic, cost)?, options));
            }
        }
        if let Some(wanted) = &options.point {
            let names: Vec<_> = points.iter().map(|point| point.name.clone()).collect();
            points.retain(|point| point.name == *wanted);
            ensure!(!points.is_empty(), "--point: {self} has these: {}", names.join(", "));
        }
        Ok(points)
    }

    fn loads(self, options: &Options) -> Vec<Traffic> {
        let turns = if matches!(self, Self::Chat | Self::Rush) { TURNS } else { 1 };
        let closed = |clients| Traffic::Closed { clients: options.in_proportion(clients), turns };
        let open = |rate| Traffic::Open { per_second: options.scale() * rate, turns };
        match (options.clients, options.rate, self) {
            (Some(clients), ..) => vec![Traffic::Closed { clients: clients.get(), turns }],
            (_, Some(per_second), _) => vec![Traffic::Open { per_second, turns }],
            (.., Self::Quiet | Self::Sparse) => vec![closed(QUIET)],
            (.., Self::Pilot) => vec![closed(1)],
            (.., Self::AllBad) => [PEAK, QUIET].map(closed).into(),
            (.., Self::Trace) => [5.0, 14.0].map(open).into(),
            (.., Self::Rush) => vec![open(RUSH_PER_SECOND)],
            (.., Self::LoadSweep) => [1, 3, 12, 48, 120, 240, 400, 600].map(closed).into(),
            _ => vec![closed(PEAK)],
        }
    }

    fn dataset(self) -> Dataset {
        match self {
            Self::Trace | Self::TracePeak => Dataset::Trace,
            Self::Shared => Dataset::Shared,
            _ => Dataset::Library,
        }
    }

    fn fleet(self, options: &Options) -> Result<Value> {
        if let Some(path) = &options.fleet {
            let read = || anyhow::Ok(text_file::read(path)?.parse()?);
            return read().with_context(|| format!("--fleet: cannot use {path}"));
        }
        let fleet = match self {
            Self::FullPool | Self::Chat | Self::Rush => FLEET_2400,
            Self::AllBad => FLEET_ALL_BAD,
            Self::FarPeers => FLEET_FAR,
            Self::SlowPeers => FLEET_SLOW,
            Self::Sparse => FLEET_SPARSE,
            Self::Pilot => FLEET_PILOT,
            _ => FLEET_600,
        };
        let copies = if self == Self::Cells { 2.0 } else { 1.0 };
        Ok(resized(&fleet.parse()?, copies * options.scale()))
    }

    fn point(
        self,
        options: &Options,
        seed: u64,
        mut traffic: Traffic,
        cost_name: &str,
    ) -> Result<Point> {
        let dataset = options.requests.dataset.unwrap_or(self.dataset());
        let mut requests = Requests { dataset: Some(dataset), ..options.requests };
        if self == Self::Pilot {
            requests.max_reply_tokens.get_or_insert(PILOT_REPLY_TOKENS);
        }
        let cost = Cost::load(cost_name)?;
        let searches_rate = self == Self::Goodput && options.rate.is_none();
        if searches_rate {
            let per_second = options.scale() * formula::likely_goodput(&cost, dataset)?;
            traffic = Traffic::Open { per_second, turns: 1 };
        }
        let mut streams = self.fewest_streams(traffic);
        if let Traffic::Closed { clients, .. } = traffic {
            // At a low cost, measure more streams. The usual number would end before any turncoat
            // had begun to lie.
            streams = formula::streams_in(40.0, &cost, clients).min(STREAMS).max(streams);
        }
        Ok(Point {
            scenario: self,
            name: self.to_string(),
            swept: None,
            seed,
            anchors: options.all_anchors(),
            topology: options.topology.clone(),
            idempotency_keys: options.idempotency_keys,
            gateways: options.gateways.get(),
            traffic,
            searches_rate,
            streams: options.streams.map_or(options.in_proportion(streams), NonZero::get),
            requests,
            replay: options.replay.clone(),
            cost_name: cost_name.into(),
            cost,
            pacing: options.pacing,
            link_gbit: options.link_gbit,
            fault: options.fault,
            slowdown: None,
            policy: serde_json::from_str(&options.policy).context("--policy is a JSON object")?,
            fleet: self.fleet(options)?,
        })
    }

    /// How many streams a run must measure in order to count. A thousand would take one client
    /// hours, so a small load gets as many for each client as `quiet` does.
    pub(super) fn fewest_streams(self, traffic: Traffic) -> usize {
        match traffic {
            _ if self == Self::Pilot => PILOT_STREAMS,
            Traffic::Closed { clients, .. } => (16 * clients + 8).min(STREAMS),
            Traffic::Open { .. } if self == Self::Goodput => GOODPUT_STREAMS,
            Traffic::Open { .. } => STREAMS,
        }
    }

    /// The points that this scenario makes of one load at one cost.
    fn vary(self, base: Point, options: &Options) -> Vec<Point> {
        let (axis, load) = match base.traffic {
            Traffic::Closed { clients, .. } => ("clients", clients as f64),
            Traffic::Open { per_second, .. } => ("rate", per_second),
        };
        let swept = |axis: &str, value: f64, fleet: Value| Point {
            name: format!("{axis}={value}"),
            swept: Some((axis.into(), value)),
            fleet,
            ..base.clone()
        };
        match self {
            Self::AllBad => {
                vec![Point { name: format!("{axis}={load},cost={}", base.cost_name), ..base }]
            }
            Self::Trace => vec![Point { name: format!("{axis}={load}"), ..base }],
            Self::Private if base.requests.private_share == 0.0 => [0.02, 0.1]
                .map(|private_share| Point {
                    name: format!("private={private_share}"),
                    requests: Requests { private_share, ..base.requests },
                    ..base.clone()
                })
                .into(),
            Self::SlowAnchor => {
                let factor = options.slowdown.unwrap_or(5.0);
                let slowdown = Some(factor).filter(|it| it.is_finite());
                vec![Point { name: format!("slowdown={factor}"), slowdown, ..base }]
            }
            Self::LoadSweep => vec![swept(axis, load, base.fleet.clone())],
            Self::PoolSweep => [150.0, 300.0, 600.0, 1_200.0, 2_400.0]
                .map(|peers| {
                    swept("peers", peers, resized(&base.fleet, peers / base.peers() as f64))
                })
                .into(),
            Self::PeerSweep => [
                ("agreement", [0.25, 0.5, 0.64, 0.8, 0.9]),
                ("round_trip_ms", [2.0, 10.0, 25.0, 75.0, 200.0]),
                ("tokens_per_s", [25.0, 50.0, 100.0, 200.0, 400.0]),
            ]
            .into_iter()
            .flat_map(|(axis, values)| values.map(|x| swept(axis, x, honest_fleet(axis, x))))
            .collect(),
            _ => vec![base],
        }
    }
}

/// The same mix of classes, `scale` times over.
fn resized(fleet: &Value, scale: f64) -> Value {
    let mut fleet = fleet.clone();
    for class in fleet["peers"].as_array_mut().into_iter().flatten() {
        class["count"] = json!((class["count"].as_f64().unwrap_or(0.0) * scale).round() as u64);
    }
    fleet
}

/// 600 peers like the benchmark's `recent` class, except that one figure has another value.
fn honest_fleet(figure: &str, value: f64) -> Value {
    let mut fleet: Value = FLEET_600.parse().expect("the built-in fleets are well formed");
    let mut class = fleet["peers"][0].take();
    if figure == "tokens_per_s" {
        // A slower desktop also prefills more slowly.
        let speed = |figure: &str| class[figure].as_f64().expect("every class has speeds");
        class["prefill_tokens_per_s"] =
            json!(speed("prefill_tokens_per_s") * value / speed(figure));
    }
    class["count"] = json!(600);
    class[figure] = json!(value);
    fleet["about"] = json!(format!("Honest peers with {figure} at {value}."));
    fleet["peers"] = json!([class]);
    fleet
}

#[cfg(test)]
pub(super) mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    pub(in crate::bench) fn points(scenario: Scenario, flags: &[&str]) -> Vec<Point> {
        let command = Options::augment_args(Command::new("bench").no_binary_name(true));
        let options = Options::from_arg_matches(&command.get_matches_from(flags)).unwrap();
        scenario.points(&options, 1).unwrap()
    }

    #[test]
    fn the_scenarios_are_those_of_the_benchmark() {
        for (scenario, clients, turns, peers, streams) in [
            (Scenario::Peak, 400, 1, 600, 1_000),
            (Scenario::FullPool, 400, 1, 2_400, 1_000),
            (Scenario::Quiet, 12, 1, 600, 200),
            (Scenario::Chat, 400, 4, 2_400, 1_000),
            (Scenario::Failover, 400, 1, 600, 1_000),
            (Scenario::SlowAnchor, 400, 1, 600, 1_000),
            (Scenario::TracePeak, 400, 1, 600, 1_000),
            (Scenario::Shared, 400, 1, 600, 1_000),
            (Scenario::Sparse, 12, 1, 1_296, 200),
            (Scenario::Pilot, 1, 1, 1, 100),
            (Scenario::FarPeers, 400, 1, 600, 1_000),
            (Scenario::SlowPeers, 400, 1, 2_400, 1_000),
        ] {
            let [point] = &points(scenario, &[])[..] else { panic!("{scenario} is one point") };
            assert_eq!(point.traffic, Traffic::Closed { clients, turns });
            assert_eq!((point.peers(), point.streams), (peers, streams));
            assert_eq!(Some(point.cost), Cost::named("reference"));
        }
        let private =
            points(Scenario::Private, &[]).into_iter().map(|it| it.requests.private_share);
        assert!(private.eq([0.02, 0.1]));
        assert_eq!(points(Scenario::Pilot, &[])[0].requests.max_reply_tokens, Some(150));
        assert_eq!(points(Scenario::AllBad, &[]).len(), 6);
        assert_eq!(points(Scenario::Goodput, &[])[0].streams, 4_000);
        let trace =
            points(Scenario::Trace, &[]).into_iter().map(|it| (it.traffic, it.requests.dataset));
        assert!(
            trace.eq([5.0, 14.0]
                .map(|per_second| (Traffic::Open { per_second, turns: 1 }, Some(Dataset::Trace))))
        );
    }

    #[test]
    fn an_anchor_is_down_for_the_middle_third_of_a_rush() {
        let [point] = &points(Scenario::Rush, &["--streams", "1020"])[..] else { panic!() };
        assert_eq!(point.traffic, Traffic::Open { per_second: 17.0, turns: 4 });
        let down = point.downtime().unwrap();
        assert_eq!((point.peers(), down.start.as_secs(), down.end.as_secs()), (2_400, 20, 40));
    }

    #[test]
    fn a_larger_cluster_gets_the_same_load_for_each_anchor() {
        let [point] = &points(Scenario::FullPool, &["--anchors", "30"])[..] else { panic!() };
        assert_eq!(point.traffic, Traffic::Closed { clients: 4_000, turns: 1 });
        assert_eq!((point.peers(), point.steady_clients()), (24_000, Some(PEAK)));
    }

    #[test]
    fn one_point_of_a_sweep_can_be_chosen() {
        let [point] = &points(Scenario::PoolSweep, &["--point", "peers=2400"])[..] else {
            panic!()
        };
        assert_eq!(point.fleet["peers"], FLEET_2400.parse::<Value>().unwrap()["peers"]);
        let [point] = &points(Scenario::PeerSweep, &["--point", "tokens_per_s=100"])[..] else {
            panic!()
        };
        assert_eq!(point.fleet["peers"][0]["prefill_tokens_per_s"], 650.0);
    }
}
