//! A busy evening on a machine that is shared, so that the times of passes vary and its speed wanders.

use std::time::Duration;

use cost::{Cost, Curve};
use draftmesh_lab::fleet::{Class, Fleet};
use draftmesh_lab::load::Traffic;
use draftmesh_lab::rehearsal::{Measured, Outcome, Rehearsal};
use draftmesh_lab::workload::{Dataset, Requests};
use speculation::Policy;

const AGREEMENT: f32 = 0.69;

fn curve(sizes: [usize; 5], ms: [u64; 5]) -> Curve {
    Curve::new(sizes.into_iter().zip(ms.map(Duration::from_millis)))
}

/// One anchor serves 32 clients with a mixture of experts on eight cores, beside 40 honest peers.
fn evening(noise: f64, drift: f64, seed: u64) -> Rehearsal {
    let shared = |curve: Curve| curve.with_noise(noise).with_drift(drift);
    let measured = Measured {
        agreement: AGREEMENT,
        recording: None,
        target: shared(curve([1, 16, 32, 96, 512], [40, 235, 310, 480, 1_700])),
        draft_model: shared(curve([1, 16, 32, 128, 512], [11, 15, 22, 70, 260])),
    };
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmark/fleet-600-sibling.json");
    let mut fleet = Fleet::read(file.as_ref()).unwrap();
    fleet.peers = vec![Class { count: 40, agreement: AGREEMENT, ..fleet.peers.remove(0) }];
    let dataset = Some(Dataset::Around { prompt: 240, reply: 400 });
    Rehearsal {
        anchors: 1,
        traffic: Traffic::Closed { clients: 32, turns: 1 },
        requests: Requests { dataset, hides_lengths: true, ..Requests::default() },
        streams: 64,
        fleet: Some(fleet),
        fleet_delay: Duration::ZERO,
        disruptions: Vec::new(),
        cost: Cost::FREE,
        measured: Some(measured.into()),
        policy: Policy::default(),
        seed,
    }
}

/// The right tokens that peers give a stream in a pass.
fn from_peers(Outcome { counts, .. }: &Outcome) -> f64 {
    (counts.draft_accepted - counts.own_accepted) as f64 / counts.decode as f64
}

#[test]
fn noise_hardly_slows_the_slowest_replies() {
    let slowdowns = (1..=8).map(|seed| {
        let [steady, noisy] =
            [0.0, 0.15].map(|noise| evening(noise, 0.0, seed).run().tpot_ms(0.99));
        noisy / steady
    });
    let slowdowns = Vec::from_iter(slowdowns);
    assert!(slowdowns.iter().all(|&it| it <= 1.04), "{slowdowns:.3?}");
}

#[test]
fn a_machine_whose_speed_wanders_goes_on_using_its_peers() {
    let steady = from_peers(&evening(0.0, 0.0, 0).run());
    let shares =
        Vec::from_iter((1..=12).map(|seed| from_peers(&evening(0.15, 0.3, seed).run()) / steady));
    assert!(shares.iter().all(|&it| it > 0.75), "{shares:.2?}");
}

/// The machines' speeds differ by up to a third from one minute to the next, and the peers are as slow as real ones.
#[test]
fn three_uneven_anchors_share_streams_and_peers_so_that_none_has_all_the_slow_replies() {
    let tail = |seed| {
        let traffic = Traffic::Closed { clients: 96, turns: 1 };
        let mut three =
            Rehearsal { anchors: 3, traffic, streams: 200, ..evening(0.15, 0.15, seed) };
        let peers = &mut three.fleet.as_mut().unwrap().peers[0];
        (peers.count, peers.tokens_per_s, peers.prefill_tokens_per_s) = (115, 28.0, 200.0);
        let outcome = three.run();
        outcome.tpot_ms(0.99) / outcome.tpot_ms(0.5)
    };
    let tails = Vec::from_iter((1..=4).map(tail));
    eprintln!("{tails:.3?}");
    assert!(tails.iter().all(|&it| it <= 1.13), "{tails:.3?}");
}
