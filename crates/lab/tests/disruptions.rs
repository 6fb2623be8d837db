//! Tests of what it costs when all the peers come, go or stop at once. All times here are virtual.

use std::path::Path;
use std::time::Duration;

use cost::Cost;
use draftmesh_lab::fleet::Fleet;
use draftmesh_lab::load::Traffic;
use draftmesh_lab::rehearsal::{Outcome, Rehearsal};
use speculation::Policy;

/// One anchor with 100 clients and 600 peers.
fn busy_anchor(streams: usize) -> Rehearsal {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../benchmark/fleet-600.json");
    Rehearsal {
        anchors: 1,
        traffic: Traffic::Closed { clients: 100, turns: 1 },
        requests: Default::default(),
        streams,
        fleet: Some(Fleet::read(&file).unwrap()),
        fleet_delay: Duration::ZERO,
        disruptions: Vec::new(),
        cost: Cost::named("reference").unwrap(),
        measured: None,
        policy: Policy { self_draft: false, ..Policy::default() },
        seed: 1,
    }
}

/// Runs it with no peers, as it is, and with peers that suffer the `disruptions`. Those must keep the promises.
fn rehearse(usual: Rehearsal, disruptions: &[&str]) -> [Outcome; 3] {
    let disruptions = disruptions.iter().map(|it| it.parse().unwrap()).collect();
    let disrupted = Rehearsal { disruptions, ..usual.clone() };
    let runs = [Rehearsal { fleet: None, ..usual.clone() }, usual, disrupted];
    let outcomes =
        runs.map(|run| std::thread::spawn(move || run.run())).map(|it| it.join().unwrap());
    let [plain, _, disrupted] = &outcomes;
    assert!(disrupted.longest_gap < Duration::from_secs(1), "{:?}", disrupted.longest_gap);
    assert!(disrupted.tpot_ms(0.99) <= 1.2 * plain.tpot_ms(0.99), "promise 4 is broken");
    outcomes
}

/// With fewer clients, bursts of prompts would by themselves move the gain of 20 s by a tenth.
#[test]
fn the_speed_up_is_there_within_a_minute_of_opening_and_closing_pauses_no_reply() {
    let [plain, usual, day] = rehearse(busy_anchor(500), &["opening@10s+30s", "closing@70s+4s"]);
    // The loss is a share of the usual run's gain, so it would be small if both runs let their peers in late.
    assert!(usual.tpot_ms(0.5) < plain.tpot_ms(0.5) / 1.3, "the usual run has little speed-up");
    let lost = day.seconds_lost(&usual, plain.tpot_ms(0.5), 50..70);
    assert!(lost < 2.0, "{lost:.1} s of the last 20 were lost");
    assert!(day.seconds_lost(&usual, plain.tpot_ms(0.5), 71..76) > 4.0, "the peers never left");
}

/// To be quick, this has a third of the clients and peers, and tokens that cost four times as much.
fn assert_costs_under_10_s(disruption: &str) {
    let mut small =
        Rehearsal { traffic: Traffic::Closed { clients: 33, turns: 1 }, ..busy_anchor(110) };
    small.fleet.iter_mut().flat_map(|it| &mut it.peers).for_each(|class| class.count /= 3);
    small.cost.token_ms *= 4.0;
    small.cost.context_token_ms *= 4.0;
    let [plain, usual, disrupted] = rehearse(small, &[disruption]);
    let lost = disrupted.seconds_lost(&usual, plain.tpot_ms(0.5), 30..60);
    assert!((3.0..10.0).contains(&lost), "it cost {lost:.1} s of speed-up");
}

#[test]
fn a_pause_of_5_s_in_all_peers_costs_under_10_s_of_speed_up() {
    assert_costs_under_10_s("pause@30s+5s");
}

#[test]
fn so_does_an_outage_after_which_they_all_reconnect() {
    assert_costs_under_10_s("outage@30s+5s");
}
