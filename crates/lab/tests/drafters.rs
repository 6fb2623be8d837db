//! Rehearsals of peers that have several drafters or take two jobs, and of peers that lie about theirs.

use std::path::PathBuf;

use cost::Cost;
use draftmesh_lab::fleet::Fleet;
use draftmesh_lab::load::Traffic;
use draftmesh_lab::rehearsal::Rehearsal;
use speculation::Policy;

fn benchmark_file(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../benchmark", &format!("{name}.json")].iter().collect()
}

/// That fleet, with `count` peers in each class.
fn peers(name: &str, count: usize) -> Fleet {
    let mut fleet = Fleet::read(&benchmark_file(name)).unwrap();
    fleet.peers.iter_mut().for_each(|class| class.count = count);
    fleet
}

/// The TPOT at p50 and p99 on one anchor whose passes cost what those of a real 1.7B model do.
fn tpots_ms(clients: usize, fleet: Option<Fleet>) -> [f64; 2] {
    let rehearsal = Rehearsal {
        anchors: 1,
        traffic: Traffic::Closed { clients, turns: 1 },
        requests: Default::default(),
        streams: 100,
        fleet,
        fleet_delay: Default::default(),
        disruptions: Vec::new(),
        cost: Cost::load(benchmark_file("cost-cpu-1.7b").to_str().unwrap()).unwrap(),
        measured: None,
        policy: Policy { self_draft: false, ..Policy::default() },
        seed: 7,
    };
    let outcome = rehearsal.run();
    [0.5, 0.99].map(|share| outcome.tpot_ms(share))
}

#[test]
fn larger_drafters_speed_up_a_busy_anchor_and_cost_a_quiet_one_nothing() {
    for (clients, least_gain) in [(8, 0.96), (128, 1.05)] {
        let several = peers("fleet-drafters-slow", clients * 3 / 2);
        let mut smallest = several.clone();
        smallest.peers[0].larger_drafters.clear();
        let gain = tpots_ms(clients, Some(smallest))[0] / tpots_ms(clients, Some(several))[0];
        assert!(gain > least_gain, "{gain} at {clients} streams");
    }
}

#[test]
fn eighteen_fast_peers_speed_up_even_the_slowest_of_32_streams() {
    let speed_up = tpots_ms(32, None)[1] / tpots_ms(32, Some(peers("fleet-drafters", 9)))[1];
    assert!(speed_up > 1.15, "{speed_up}");
}

#[test]
fn peers_that_lie_about_their_drafters_hardly_slow_a_real_model() {
    let plain = tpots_ms(32, None);
    for attack in ["attacks/impostor", "attacks/switcher"] {
        let attacked = tpots_ms(32, Some(peers(attack, 48)));
        assert!((0..2).all(|at| attacked[at] <= 1.2 * plain[at]), "{attack}: {attacked:?}");
    }
}
