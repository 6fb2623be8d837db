//! The results of a run, as `--json` writes them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::options::Arm;
use super::point::Point;
use super::results::{Results, Speedup};
use super::rules::{self, Rule};
use super::statistics::Percentiles;

/// Every point that was measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(super) points: Vec<Comparison>,
}

/// The arms of one point, side by side.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Comparison {
    #[serde(flatten)]
    pub(super) point: Point,
    /// Whether every rule holds for the no-peer arm and the main arm.
    pub(super) counts: bool,
    /// Each other arm's speed-up over the no-peer arm.
    pub(super) speedups: BTreeMap<Arm, Speedup>,
    /// Each arm's main figures.
    pub(super) summary: BTreeMap<Arm, Summary>,
    pub(super) rules: Vec<Rule>,
    pub(super) arms: BTreeMap<Arm, Results>,
}

/// One arm's main figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) tpot_ms: Percentiles,
    pub(super) ttft_ms: Percentiles,
    pub(super) longest_gap_ms: f64,
    /// In `goodput`, the highest rate that met the SLO.
    pub(super) goodput: Option<f64>,
    /// In `pilot`, the share of replies that were a third faster than with no peers.
    pub(super) share_a_third_faster: Option<f64>,
    /// Whether every rule holds, for this arm and for the no-peer arm. It is null if no rule is
    /// broken but the no-peer arm did not run, since the limits on TTFT depend on that arm.
    pub(super) counts: Option<bool>,
}

impl Comparison {
    pub(super) fn new(point: Point) -> Self {
        let (speedups, summary, rules, arms) = Default::default();
        Self { point, counts: false, speedups, summary, rules, arms }
    }

    /// The arm that the last line gives: the mesh, if it ran.
    fn main_arm(&self) -> Option<(&Arm, &Results)> {
        self.arms.get_key_value(&Arm::Mesh).or(self.arms.last_key_value())
    }

    fn speedup(&self) -> Option<Speedup> {
        self.speedups.get(self.main_arm()?.0).copied()
    }

    fn summarise(&self, arm: Arm, results: &Results) -> Summary {
        let base = self.arms.get(&Arm::NoPeers);
        let mut broken = self.rules.iter().filter(|rule| !rule.holds);
        let is_void = broken.any(|rule| [arm, Arm::NoPeers].contains(&rule.arm));
        Summary {
            tpot_ms: results.all.tpot_ms,
            ttft_ms: results.all.ttft_ms,
            longest_gap_ms: results.longest_gap_ms(),
            goodput: results.goodput(),
            share_a_third_faster: base.and_then(|base| results.share_a_third_faster_than(base)),
            counts: (is_void || base.is_some()).then_some(!is_void),
        }
    }

    fn judge(&mut self) {
        self.rules = rules::check(&self.point, &self.arms);
        self.summary = self.arms.iter().map(|(&arm, it)| (arm, self.summarise(arm, it))).collect();
        self.counts =
            self.main_arm().is_none_or(|(arm, _)| self.summary[arm].counts != Some(false));
        let base = self.arms.get(&Arm::NoPeers);
        let others = self.arms.iter().filter(|(arm, _)| **arm != Arm::NoPeers);
        self.speedups =
            others.filter_map(|(&arm, it)| Some((arm, it.all.speedup_over(&base?.all)))).collect();
    }
}

impl Report {
    /// Adds another report's points. If both have different arms of one point, those are compared.
    pub fn merge(&mut self, other: Self) {
        other.points.into_iter().for_each(|comparison| self.add(comparison));
    }

    /// How many outputs differed from the oracle's.
    pub fn mismatches(&self) -> usize {
        let arms = self.points.iter().flat_map(|comparison| comparison.arms.values());
        arms.map(|results| results.mismatches.len()).sum()
    }

    /// The line that tools read. Of several points, it gives the one with the least p99 speed-up.
    /// A speed-up that would need an arm which did not run is `NaN`.
    pub fn last_line(&self) -> String {
        let unknown = Speedup {
            p50: f64::NAN,
            p99: f64::NAN,
            from_send_p50: f64::NAN,
            from_send_p99: f64::NAN,
        };
        let lines = self.points.iter().filter_map(|comparison| {
            Some((comparison.main_arm()?.1.all.tpot_ms, comparison.speedup().unwrap_or(unknown)))
        });
        let worst = lines.min_by(|(_, a), (_, b)| a.p99.total_cmp(&b.p99));
        let (times, speedup) = worst.unwrap_or((Default::default(), unknown));
        format!(
            "p99_ms={:.2} p50_ms={:.2} p99_speedup={:.3} p50_speedup={:.3} mismatches={}",
            times.p99,
            times.p50,
            speedup.p99,
            speedup.p50,
            self.mismatches()
        )
    }

    pub(super) fn add(&mut self, mut comparison: Comparison) {
        let lacks = |known: &Comparison| {
            known.point == comparison.point
                && comparison.arms.keys().all(|arm| !known.arms.contains_key(arm))
        };
        if let Some(place) = self.points.iter().position(lacks) {
            comparison.arms.extend(self.points.remove(place).arms);
        }
        comparison.judge();
        self.points.push(comparison);
    }

    /// An earlier result that can be reused. An arm with no peers gives the same result at every
    /// point that differs only in its fleet.
    pub(super) fn peerless_results(&self, point: &Point, arm: Arm) -> Option<&Results> {
        let same = |known: &&Comparison| {
            let load = |it: &Point| (it.traffic, it.requests, it.cost);
            load(&known.point) == load(point)
        };
        self.points.iter().find(same)?.arms.get(&arm).filter(|_| !arm.has_peers())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::Scenario;
    use crate::bench::rules::tests::sound;

    fn saved(arm: Arm) -> Report {
        let (point, mut arms) = sound(Scenario::Peak);
        arms.retain(|&kept, _| kept == arm);
        let mut report = Report::default();
        report.add(Comparison { arms, ..Comparison::new(point) });
        serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
    }

    #[test]
    fn arms_that_were_saved_apart_are_compared_when_merged() {
        let mut report = saved(Arm::Mesh);
        assert!(report.last_line().contains("p99_speedup=NaN"));
        report.merge(saved(Arm::NoPeers));
        let line = "p99_ms=25.50 p50_ms=22.50 p99_speedup=1.882 p50_speedup=2.000 mismatches=0";
        assert_eq!(report.last_line(), line);
    }

    #[test]
    fn an_arm_that_breaks_a_rule_voids_only_itself() {
        let (point, mut arms) = sound(Scenario::Peak);
        arms.insert(Arm::Both, Results { refusals: 1, ..arms[&Arm::Mesh].clone() });
        let mut report = Report::default();
        report.add(Comparison { arms, ..Comparison::new(point) });
        let counts = report.points[0].summary.values().map(|arm| arm.counts);
        assert!(counts.eq([Some(true), Some(true), Some(false)]) && report.points[0].counts);
        assert_eq!(saved(Arm::Mesh).points[0].summary[&Arm::Mesh].counts, None);
    }

    #[test]
    fn a_pilots_reply_is_compared_with_the_same_request() {
        let arm = |ms: [f64; 2]| Results {
            tpot_by_request_ms: (0..).zip(ms).collect(),
            ..Results::default()
        };
        assert_eq!(arm([15.0, 31.0]).share_a_third_faster_than(&arm([20.0, 40.0])), Some(0.5));
    }

    #[test]
    fn arms_that_got_different_requests_are_never_compared() {
        let (mut report, mut other) = (saved(Arm::Mesh), saved(Arm::NoPeers));
        other.points[0].point.seed += 1;
        report.merge(other);
        assert!(report.points.iter().all(|comparison| comparison.speedups.is_empty()));
    }
}
