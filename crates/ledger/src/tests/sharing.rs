//! Streams that share prefixes reserve less, and still all fit after any one failure.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SMALL_CACHE: u64 = 32_768;

fn rejoin(cluster: &mut Cluster, anchor: u32) {
    cluster.apply(Command::Join(Join { cache_tokens: SMALL_CACHE, ..join(anchor) }));
}

/// A system prompt, a document and a question. Few streams or many may share each of the first two.
fn random_request(number: u32, documents: u32, rng: &mut StdRng) -> StreamRequest {
    let document = rng.random_range(0..documents);
    let mut opening = opening_by(CallerId((document % 4).into()), u128::from(number) << 32);
    opening.choices = rng.random_range(1..=4);
    opening.chat.max_tokens = Some(rng.random_range(1..600));
    let system = vec![Token(1); 256];
    let document = vec![Token(1_000_000 + document); 500 + 977 * document as usize % 3_000];
    let question = vec![Token(number); rng.random_range(1..200)];
    request_with(&opening, [system, document, question].concat())
}

/// How many streams would be left with no owner if `victim` crashed now.
fn unplaced_without(cluster: &Cluster, victim: u32) -> usize {
    let mut copy = Cluster::with(|copy| copy.settings = cluster.settings.clone());
    (copy.state, copy.term) = (cluster.state.clone(), cluster.term);
    copy.planner = Planner::new(&copy.settings);
    let survivors = Vec::from_iter(cluster.alive().into_iter().filter(|&it| it != victim));
    copy.run(Duration::ZERO, &survivors);
    copy.crash(victim);
    copy.run(5 * TICK, &survivors);
    assert_eq!(copy.alive(), survivors);
    copy.state.streams().orphans().count()
}

#[test]
fn after_every_round_each_anchors_streams_could_be_placed_without_it() {
    for seed in 0..24 {
        let (mut rng, anchors) = (StdRng::seed_from_u64(seed.into()), 3 + seed % 3);
        let documents = [1, 3, 10, 1_000][seed as usize % 4];
        let mut cluster = Cluster::with(|cluster| cluster.settings.block_tokens = 16);
        (0..anchors).for_each(|anchor| rejoin(&mut cluster, anchor));
        let mut refusals = 0;
        for round in 1..80 {
            let request = random_request(round, documents, &mut rng);
            refusals += usize::from(cluster.submit_choices(request).is_err());
            cluster.advance(rng.random());
            let running = Vec::from_iter(cluster.state.streams().running().iter().map(|it| it.0.0));
            let anchor = rng.random_range(1..anchors);
            match rng.random_range(0..12) {
                0..6 => cluster.finish(running[rng.random_range(0..running.len())]),
                6 => {
                    cluster.change(anchor, AnchorChange::Drain);
                    cluster.run(3 * SECOND, &cluster.alive());
                    cluster.change(anchor, AnchorChange::Resume);
                }
                7 => {
                    cluster.send(anchor, |heartbeat| heartbeat.intent = Intent::Leave);
                    cluster.run(5 * TICK, &cluster.alive());
                    rejoin(&mut cluster, anchor);
                }
                _ => {}
            }
            cluster.run(2 * TICK, &cluster.alive());
            for victim in 0..anchors {
                assert_eq!(unplaced_without(&cluster, victim), 0, "seed {seed}, round {round}");
            }
        }
        assert!(refusals > 0, "seed {seed} never filled the cluster");
    }
}

#[test]
fn a_failover_does_not_change_what_the_streams_reserve() {
    let (mut cluster, mut rng) = (Cluster::new(), StdRng::seed_from_u64(1));
    cluster.submit_all((1..100).map(|number| random_request(number, 30, &mut rng)));
    cluster.advance(true);
    let reserved = cluster.usage().reserved_tokens;
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::Leave);
    assert_eq!(cluster.usage().reserved_tokens, reserved, "while some have no owner");
    cluster.run(TICK, &[0, 1]);
    assert_eq!(cluster.usage().reserved_tokens, reserved);
}
