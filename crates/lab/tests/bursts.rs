//! Rehearsals of one anchor under bursts of prompts, and in an overload.

use std::path::Path;
use std::time::Duration;

use cost::Cost;
use draftmesh_lab::bench::ttft_limits_ms;
use draftmesh_lab::fleet::Fleet;
use draftmesh_lab::load::Traffic;
use draftmesh_lab::rehearsal::{Outcome, Rehearsal, Variation};
use draftmesh_lab::workload::{Replay, Requests};
use speculation::Policy;

fn third_of_the_fleet() -> Fleet {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../benchmark/fleet-600.json");
    let mut fleet = Fleet::read(&file).unwrap();
    fleet.peers.iter_mut().for_each(|class| class.count /= 3);
    fleet
}

/// Runs an anchor with no drafts, and then one with the default settings and this `fleet`.
fn compare(
    per_second: f64,
    streams: usize,
    requests: Requests,
    fleet: Option<Fleet>,
    variation: &Variation,
) -> [Outcome; 2] {
    [(false, None), (true, fleet)].map(|(self_draft, fleet)| {
        let rehearsal = Rehearsal {
            anchors: 1,
            traffic: Traffic::Open { per_second, turns: 1 },
            requests,
            streams,
            policy: Policy { self_draft, ..Policy::default() },
            fleet,
            fleet_delay: Duration::ZERO,
            disruptions: Vec::new(),
            cost: Cost::reference(),
            measured: None,
            seed: 1,
        };
        rehearsal.run_with(variation.clone())
    })
}

fn ttft_ms(outcome: &Outcome) -> [f64; 3] {
    [0.5, 0.9, 0.99].map(|share| outcome.quantile(share, |it| Some(it.ttft_ms)))
}

#[test]
fn short_replies_in_a_burst_of_long_prompts_gain_and_first_tokens_stay_within_the_rule() {
    // In every 20 s there are 70 chats, and 30 long prompts that come within a second.
    let chats = (0..70).map(|it| (f64::from(it) / 3.5, 200, 250));
    let burst = (0..30).map(|it| (10.0 + f64::from(it) / 30.0, 1_000 + 60 * it, 16 + it % 8 * 4));
    let mut rows = Vec::from_iter(chats.chain(burst));
    rows.sort_by(|a, b| a.0.total_cmp(&b.0));
    let lines = rows.iter().map(|(time, prompt, reply)| format!("{time},{prompt},{reply}\n"));
    let replay = Replay::parse(&String::from_iter(lines), 1, rows.len()).unwrap();
    let variation = Variation { replay: Some(replay), refuses: true };

    let [plain, both] =
        compare(5.0, 300, Requests::default(), Some(third_of_the_fleet()), &variation);
    let speed_up = plain.tpot_ms(0.99) / both.tpot_ms(0.99);
    let (waits, limits) = (ttft_ms(&both), ttft_limits_ms(ttft_ms(&plain)));
    assert!(speed_up > 2.0, "the slowest replies gained {speed_up:.2}");
    assert!(waits.iter().zip(limits).all(|(&it, most)| it <= most), "{waits:.0?}, {limits:.0?}");
    assert_eq!(both.refusals, 0);
}

/// A quantile of TPOT with the anchor's own drafts, divided by that with no drafts. Replies are too short
/// to repay the draft model for reading their prompts.
fn slowdown_in_an_overload(share: f64) -> f64 {
    let requests = Requests { max_reply_tokens: Some(32), ..Requests::default() };
    let variation = Variation { replay: None, refuses: true };
    let [plain, own] = compare(100.0, 4_000, requests, None, &variation);
    assert!(plain.refusals > 1_000, "this is no overload");
    own.tpot_ms(share) / plain.tpot_ms(share)
}

#[test]
fn in_a_lasting_overload_own_drafts_cost_the_typical_reply_next_to_nothing() {
    let slowdown = slowdown_in_an_overload(0.5);
    assert!(slowdown < 1.02, "the median reply took {slowdown:.3} times as long");
}

/// Bug 1769.
#[test]
#[should_panic(expected = "the slowest replies took")]
fn in_a_lasting_overload_own_drafts_cost_the_slowest_replies_next_to_nothing() {
    let slowdown = slowdown_in_an_overload(0.99);
    assert!(slowdown < 1.02, "the slowest replies took {slowdown:.3} times as long");
}
