//! The conditions under which a run counts.

use std::collections::BTreeMap;

use cost::{Cost, TransferCost};
use serde::{Deserialize, Serialize};

use super::counters::{Audit, Copies};
use super::definitions::{PEAK, QUIET};
use super::options::Arm;
use super::point::Point;
use super::results::Results;
use super::scenario::Scenario;
use super::statistics::ratio;
use crate::fleet::TOO_LATE;
use crate::workload::Dataset;

/// The most that useless peers may slow a stream.
const WORST_SLOWDOWN: f64 = 1.2;
/// In `shared`, the most that anchors may prefill for each token that they must.
const WORST_PREFILL_EXCESS: f64 = 1.1;
/// The most of its timers that a process of the fleet may run too late. See `journal/late-drafts.md`.
const WORST_LATE_SHARE: f64 = 0.05;

/// One condition for one arm, whether it held, and the figures that show this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Rule {
    pub(super) arm: Arm,
    pub(super) name: String,
    pub(super) holds: bool,
    pub(super) found: String,
}

/// A rule's name, whether it holds, and the figures that say so.
type Finding = (&'static str, bool, String);

pub(super) fn check(point: &Point, arms: &BTreeMap<Arm, Results>) -> Vec<Rule> {
    let mut rules = Vec::new();
    for (&arm, results) in arms {
        let mut findings = service(point, results);
        // An attacker's tokens are not recorded, so the anchors' counters cannot be checked.
        if point.requests.attack.is_none() {
            findings.extend(audit(point, arm, &results.audit));
        }
        findings.extend(copies(point, results));
        findings.extend(punctual_fleet(results));
        match (arm, arms.get(&Arm::NoPeers)) {
            (Arm::NoPeers, _) => findings.extend(fair_baseline(point, results)),
            // In a search for goodput each arm ends at its own rate, so TTFTs cannot be compared.
            (_, Some(base)) if !point.searches_rate => {
                findings.extend(ttft(results, base));
                if point.scenario == Scenario::AllBad {
                    findings.extend(bounded_harm(point, results, base));
                }
            }
            _ => {}
        }
        let rule = |(name, holds, found): Finding| Rule { arm, name: name.into(), holds, found };
        rules.extend(findings.into_iter().map(rule));
    }
    rules
}

fn service(point: &Point, results: &Results) -> Vec<Finding> {
    let Results { mismatches, broken, refusals, requests, .. } = results;
    let none = |name, faults: &[String]| {
        let example = faults.first().map(|fault| format!(", such as {fault}")).unwrap_or_default();
        (name, faults.is_empty(), format!("{} of {requests}{example}", faults.len()))
    };
    let mut findings =
        vec![none("no output differs", mismatches), none("no stream breaks", broken)];
    if point.searches_rate {
        let rate = results.goodput().unwrap_or(0.0);
        findings.push(("some rate meets the SLO", rate > 0.0, format!("{rate:.1} a second")));
    } else {
        findings.push(("nothing is refused", *refusals == 0, format!("{refusals} of {requests}")));
    }
    // `sparse` measures for a fixed time, however many streams that makes.
    if point.scenario != Scenario::Sparse {
        let (streams, needed) = (point.streams, point.scenario.fewest_streams(point.traffic));
        findings.push((
            "enough streams",
            streams >= needed,
            format!("{streams}, at least {needed}"),
        ));
    }
    findings
}

/// The longest TTFT that an arm may have at p50, p90 and p99, given the no-peer arm's. Without this
/// rule, delaying the first token would improve the time per token.
pub fn ttft_limits_ms([p50, p90, p99]: [f64; 3]) -> [f64; 3] {
    [(p50 + 75.0).max(1.5 * p50), (p90 + 300.0).max(1.5 * p90), (1.2 * p99).max(1_500.0)]
}

fn ttft(results: &Results, base: &Results) -> [Finding; 3] {
    let (waits, base) = (results.all.ttft_ms, base.all.ttft_ms);
    let [p50, p90, p99] = ttft_limits_ms([base.p50, base.p90, base.p99]);
    [
        at_most_ms("TTFT at p50", waits.p50, p50),
        at_most_ms("TTFT at p90", waits.p90, p90),
        at_most_ms("TTFT at p99", waits.p99, p99),
    ]
}

/// Checks that the no-peer arm is as fast as its cost allows. A slow one would inflate every
/// speed-up.
fn fair_baseline(point: &Point, results: &Results) -> Vec<Finding> {
    let times = results.all.tpot_ms;
    let limit = match point.steady_clients() {
        Some(PEAK) => Some(52.0),
        Some(QUIET) => Some(25.0),
        _ => None,
    };
    let usual = point.requests.dataset.unwrap_or_default() == Dataset::Library;
    let limit = limit.filter(|_| usual && Some(point.cost) == Cost::named("reference"));
    let prediction = results.predicted_ms.filter(|&ms| ms > 0.0).map(|predicted| {
        let found = format!("{:.1} ms, within a tenth of {predicted:.1}", times.p50);
        ("as fast as predicted at p50", (times.p50 / predicted - 1.0).abs() <= 0.1, found)
    });
    let limit = limit.map(|limit| at_most_ms("TPOT at p99", times.p99, limit));
    limit.into_iter().chain(prediction).collect()
}

/// Checks that the anchors paid the cost of everything that the clients received.
///
/// The counters are read just after the clients hang up, and a draft may be accepted beyond the end
/// of a reply, so the anchors may count a little more than the clients did, but hardly less.
fn audit(point: &Point, arm: Arm, audit: &Audit) -> Vec<Finding> {
    let anchors = &audit.anchors;
    let covers = |name, counted: f64, due: f64, share: f64| {
        (name, counted >= share * due, format!("{counted:.0} for {due:.0}"))
    };
    let (produced, received) = (audit.produced_tokens(), audit.received_tokens);
    // With no cost, anchors run whole replies ahead of their clients.
    let balanced =
        produced >= 0.99 * received && (produced <= 1.05 * received || point.cost.pass_ms == 0.0);
    let (seconds, formula) = (anchors.seconds, anchors.formula_seconds);
    let context = ratio(anchors.context_tokens, anchors.decode_tokens);
    let mut findings = vec![
        (
            "passes take their cost",
            seconds >= 0.995 * formula,
            format!("{seconds:.1} s for {formula:.1}"),
        ),
        ("reply tokens are charged", balanced, format!("{produced:.0} for {received:.0} received")),
        covers(
            "prompt tokens are charged",
            anchors.prompt_tokens,
            audit.needed_prefill_tokens,
            0.99,
        ),
        // The bound is loose because drafts change the mean context: a stream with good drafts
        // takes part in fewer passes than one without.
        covers("context is charged", context, audit.mean_context, 0.85),
    ];
    if anchors.own_drafts_formula_seconds > 0.0 {
        let (seconds, formula) = (anchors.own_drafts_seconds, anchors.own_drafts_formula_seconds);
        let found = format!("{seconds:.1} s for {formula:.1}");
        findings.push(("own drafts take their cost", seconds >= 0.995 * formula, found));
    }
    if point.scenario == Scenario::Shared {
        let (computed, needed) = (anchors.prompt_tokens, audit.needed_prefill_tokens);
        let found = format!(
            "{computed:.0} computed for {needed:.0} needed: {:.2} times",
            ratio(computed, needed)
        );
        findings.push(("prefixes are shared", computed <= WORST_PREFILL_EXCESS * needed, found));
    }
    if arm == Arm::NoPeers {
        let drafted = anchors.drafted_tokens();
        findings.push(("nothing is drafted", drafted == 0.0, format!("{drafted} drafts")));
    }
    findings
}

/// Checks that copies of the KV cache took the model's time, and kept to the link's rate.
fn copies(point: &Point, results: &Results) -> [Finding; 2] {
    let cost = TransferCost::beside(&point.cost);
    let sum = |of: fn(&Copies) -> f64| results.nodes.iter().map(|it| of(&it.copies)).sum::<f64>();
    let (exported, imported) = (sum(|it| it.exported), sum(|it| it.imported));
    let (seconds, due) = (sum(|it| it.seconds), cost.copy(exported as usize, imported as usize));
    let due = due.as_secs_f64();
    let found =
        format!("{seconds:.1} s for {due:.1}: {exported:.0} exported, {imported:.0} imported");

    let gbit = |tokens: f64| tokens * cost.bytes_per_token as f64 * 8.0 / 1e9;
    let rates =
        results.nodes.iter().map(|it| gbit(it.copies.sent.max(it.copies.received)) / it.wall_s);
    let (busiest, limit) = (rates.fold(0.0, f64::max), point.link_gbit);
    [
        ("copies take their cost", seconds >= 0.995 * due, found),
        // The 1% allows for tokens that are counted as sent while still in the link's queue.
        (
            "links keep to their rate",
            busiest <= 1.01 * limit,
            format!("{busiest:.2} Gbit/s, at most {limit}"),
        ),
    ]
}

/// Checks that the simulated peers had the processors that they needed. If not, the run measures their machine.
fn punctual_fleet(results: &Results) -> Option<Finding> {
    let (name, lateness) = results.latest_of_fleet()?;
    let found = format!(
        "{name} ran over {TOO_LATE:?} late {:.1}% of the time, at most {:.0}%",
        100.0 * lateness.too_late_share,
        100.0 * WORST_LATE_SHARE
    );
    Some(("the fleet keeps its time", lateness.too_late_share <= WORST_LATE_SHARE, found))
}

fn bounded_harm(point: &Point, results: &Results, base: &Results) -> Vec<Finding> {
    let within = |name, slowdown: f64| {
        (name, slowdown <= WORST_SLOWDOWN, format!("{slowdown:.3} times, at most {WORST_SLOWDOWN}"))
    };
    let slowdown = base.all.speedup_over(&results.all);
    let mut findings =
        vec![within("slowdown at p50", slowdown.p50), within("slowdown at p99", slowdown.p99)];
    // Windows are compared only at the peak. With a dozen streams, a window's mean depends mostly
    // on which requests happened to be running.
    if point.steady_clients() == Some(PEAK) {
        let worst = results.timeline.worst_window_over(&base.timeline);
        findings.extend(worst.map(|worst| within("slowdown in the worst window", worst)));
    }
    findings
}

fn at_most_ms(name: &'static str, found: f64, limit: f64) -> Finding {
    (name, found <= limit, format!("{found:.1} ms, at most {limit:.1}"))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::bench::counters::{Passes, Usage};
    use crate::bench::definitions::tests::points;
    use crate::bench::peers::Lateness;
    use crate::bench::statistics::Percentiles;

    /// A point and arms that break no rule, in which the mesh halves the time per token.
    pub(in crate::bench) fn sound(scenario: Scenario) -> (Point, BTreeMap<Arm, Results>) {
        let arm = |ms: f64, accepted_tokens: f64| {
            let mut results = Results { predicted_ms: Some(45.0), ..Results::default() };
            results.all.streams = 1_000;
            results.all.tpot_ms = Percentiles { p50: ms, p90: ms, p99: ms + 3.0, max: 60.0 };
            results.all.ttft_ms = Percentiles { p50: 60.0, p90: 90.0, p99: 350.0, max: 400.0 };
            let decode_tokens = 990.0 - accepted_tokens;
            results.audit = Audit {
                anchors: Passes {
                    count: 100.0,
                    seconds: 4.5,
                    formula_seconds: 4.5,
                    context_tokens: 500.0 * decode_tokens,
                    prompt_tokens: 3_000.0,
                    decode_tokens,
                    accepted_tokens,
                    rejected_tokens: 0.0,
                    ..Passes::default()
                },
                streams: 10.0,
                received_tokens: 1_000.0,
                sent_prompt_tokens: 3_000.0,
                needed_prefill_tokens: 2_800.0,
                mean_context: 500.0,
            };
            results
        };
        let arms = [(Arm::NoPeers, arm(45.0, 0.0)), (Arm::Mesh, arm(22.5, 500.0))].into();
        (points(scenario, &[]).remove(0), arms)
    }

    #[track_caller]
    fn breaks(scenario: Scenario, arm: Arm, rule: &str, spoil: fn(&mut Results)) {
        let (point, mut arms) = sound(scenario);
        assert!(check(&point, &arms).iter().all(|rule| rule.holds));
        spoil(arms.get_mut(&arm).unwrap());
        let broken: Vec<_> = check(&point, &arms).into_iter().filter(|rule| !rule.holds).collect();
        assert_eq!(broken.iter().map(|rule| rule.name.as_str()).collect::<Vec<_>>(), [rule]);
    }

    #[test]
    fn each_way_of_favouring_the_mesh_breaks_a_rule() {
        let mesh = |rule, spoil| breaks(Scenario::Peak, Arm::Mesh, rule, spoil);
        mesh("no output differs", |it| it.mismatches.push("token 3".into()));
        mesh("no stream breaks", |it| it.broken.push("reset".into()));
        mesh("nothing is refused", |it| it.refusals = 1);
        mesh("TTFT at p50", |it| it.all.ttft_ms.p50 = 136.0);
        mesh("TTFT at p90", |it| it.all.ttft_ms.p90 = 391.0);
        mesh("TTFT at p99", |it| it.all.ttft_ms.p99 = 1_501.0);
        mesh("passes take their cost", |it| it.audit.anchors.seconds = 4.4);
        mesh("own drafts take their cost", |it| it.audit.anchors.own_drafts_formula_seconds = 1.0);
        mesh("reply tokens are charged", |it| it.audit.anchors.accepted_tokens = 450.0);
        mesh("prompt tokens are charged", |it| it.audit.anchors.prompt_tokens = 2_000.0);
        mesh("context is charged", |it| it.audit.anchors.context_tokens /= 2.0);
    }

    #[test]
    fn copies_that_are_too_cheap_or_too_fast_break_a_rule() {
        fn anchor(copies: Copies) -> Vec<Usage> {
            vec![Usage { wall_s: 10.0, copies, ..Usage::default() }]
        }
        breaks(Scenario::Peak, Arm::Mesh, "copies take their cost", |it| {
            it.nodes = anchor(Copies { imported: 1e5, seconds: 0.5, ..Copies::default() });
        });
        breaks(Scenario::Peak, Arm::Mesh, "links keep to their rate", |it| {
            it.nodes = anchor(Copies { sent: 2.5e5, ..Copies::default() });
        });
    }

    #[test]
    fn one_process_of_the_fleet_that_is_short_of_processors_breaks_a_rule() {
        breaks(Scenario::Peak, Arm::Mesh, "the fleet keeps its time", |it| {
            let lateness = |too_late_share| Some(Lateness { mean_ms: 2.0, too_late_share });
            let process = |share| Usage { lateness: lateness(share), ..Usage::default() };
            it.nodes = [0.0, 0.06, 0.0].map(process).into();
        });
    }

    #[test]
    fn long_prompts_widen_the_limits_on_first_tokens() {
        assert_eq!(ttft_limits_ms([400.0, 1_000.0, 2_000.0]), [600.0, 1_500.0, 2_400.0]);
    }

    #[test]
    fn prefilling_a_shared_prefix_again_breaks_a_rule() {
        let spoil = |it: &mut Results| it.audit.anchors.prompt_tokens = 3_100.0;
        breaks(Scenario::Shared, Arm::Mesh, "prefixes are shared", spoil);
    }

    #[test]
    fn a_shortened_run_does_not_count() {
        let (mut point, arms) = sound(Scenario::Peak);
        point.streams = 999;
        assert!(
            check(&point, &arms).iter().any(|rule| rule.name == "enough streams" && !rule.holds)
        );
    }

    #[test]
    fn a_weak_no_peer_arm_breaks_a_rule() {
        let base = |rule, spoil| breaks(Scenario::Peak, Arm::NoPeers, rule, spoil);
        base("TPOT at p99", |it| it.all.tpot_ms.p99 = 52.1);
        base("as fast as predicted at p50", |it| it.all.tpot_ms.p50 = 50.0);
        base("nothing is drafted", |it| it.audit.anchors.rejected_tokens = 1.0);
    }

    #[test]
    fn bad_peers_may_cost_a_fifth_and_no_more() {
        let mesh = |rule, spoil| breaks(Scenario::AllBad, Arm::Mesh, rule, spoil);
        mesh("slowdown at p50", |it| it.all.tpot_ms.p50 = 54.1);
        mesh("slowdown at p99", |it| it.all.tpot_ms.p99 = 57.7);
    }
}
