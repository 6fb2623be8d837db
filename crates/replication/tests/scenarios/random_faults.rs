//! Faults drawn from a seed. `SEEDS=from..to` runs others than the usual ones.

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::time::Duration;

use draftmesh_replication::MemoryDisk;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Acknowledged, Action, Cluster, ms};
use crate::sockets::Firewall::{InboundPort, Open, OutboundPort, ReceivedOver, SentOver};

fn scenario(seed: u64) -> Vec<Acknowledged> {
    pile_up_faults(Cluster::new(if seed % 4 == 3 { 5 } else { 3 }, seed), seed)
}

/// Each round may harm one disk, and piles other faults on top before all is mended.
pub(crate) fn pile_up_faults(mut cluster: Cluster, seed: u64) -> Vec<Acknowledged> {
    let mut random = SmallRng::seed_from_u64(seed);
    let compact_every = ms(random.random_range(100..4_000));
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |settings| settings.compact_every = compact_every);
    }
    cluster.recovers();
    let copies = Vec::from_iter(cluster.anchors().map(|anchor| cluster.disk(anchor).copy()));
    for _ in 0..3 {
        let unlucky = random.random_range(cluster.anchors());
        for _ in 0..6 {
            let anchor = random.random_range(cluster.anchors());
            match random.random_range(0..13) {
                0 => cluster.restart_after(unlucky, MemoryDisk::wipe),
                1 => cluster.restart_after(unlucky, |disk| disk.roll_back(&copies[unlucky])),
                2 => cluster.restart_after(unlucky, |disk| disk.corrupt(random.random())),
                3 => cluster.restart_after(anchor, |_| {}),
                4 => cluster.anchors().for_each(|anchor| cluster.restart_after(anchor, |_| {})),
                5 => cluster.disk(anchor).set_delay(ms(random.random_range(0..600))),
                6 => cluster.disk(anchor).fail_after(random.random_range(0..100)),
                7 => cluster.mute(anchor),
                8 => cluster.deafen(anchor),
                9 => cluster.hold(anchor),
                10 => cluster.tell(anchor, Action::TransferLeadership),
                _ => cluster.heal(),
            }
            cluster.run(ms(1 << random.random_range(2..11)));
        }
        mend(&mut cluster);
        cluster.recovers();
    }
    cluster.acknowledged_since(Duration::ZERO)
}

/// Votes are lost after a second or less, so that they come and go amid the other faults.
fn scenario_with_moving_votes(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(3 + seed as usize % 3, seed);
    let (replace_after, trust_disk) = (ms(random.random_range(350..1_000)), seed % 4 == 3);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |it| {
            (it.replace_after, it.trust_disk) = (replace_after, trust_disk)
        });
    }
    cluster.recovers();
    let mut copies = Vec::from_iter(cluster.anchors().map(|anchor| cluster.disk(anchor).copy()));
    for _ in 0..3 {
        let unlucky = random.random_range(cluster.anchors());
        let mut down = BTreeSet::new();
        for _ in 0..8 {
            let anchor = random.random_range(cluster.anchors());
            let firewalls = [InboundPort, OutboundPort, SentOver(1_400), ReceivedOver(1_400)];
            match random.random_range(0..12) {
                0 => cluster.restart_after(unlucky, MemoryDisk::wipe),
                1 if !trust_disk => {
                    cluster.restart_after(unlucky, |disk| disk.roll_back(&copies[unlucky]))
                }
                2 => cluster.restart_after(anchor, |_| {}),
                3 | 4 if down.insert(anchor) => cluster.kill(anchor),
                5 if down.insert(anchor) => cluster.cut_power(anchor),
                6 => cluster.isolate(anchor),
                7 => cluster.set_firewall(anchor, *firewalls.choose(&mut random).unwrap()),
                8 => copies[anchor] = cluster.disk(anchor).copy(),
                9 => down.pop_first().into_iter().for_each(|it| cluster.restart_after(it, |_| {})),
                _ => cluster.heal(),
            }
            cluster.run(ms(1 << random.random_range(5..12)));
        }
        down.into_iter().for_each(|anchor| cluster.restart_after(anchor, |_| {}));
        cluster.anchors().for_each(|anchor| cluster.set_firewall(anchor, Open));
        mend(&mut cluster);
        cluster.recovers();
    }
}

fn mend(cluster: &mut Cluster) {
    cluster.heal();
    for anchor in cluster.anchors() {
        cluster.disk(anchor).repair();
        cluster.disk(anchor).set_delay(ms(2));
    }
    cluster.run(ms(2));
    for anchor in cluster.anchors() {
        if let Some(failure) = cluster.failure(anchor) {
            assert!(matches!(failure, draftmesh_replication::Error::Disk(_)), "{failure}");
            cluster.restart_after(anchor, |_| {});
        }
    }
}

/// Runs the seeds that `SEEDS` names, or else `usual`.
pub(crate) fn for_seeds<T>(usual: &str, scenario: fn(u64) -> T) {
    let seeds = std::env::var("SEEDS").unwrap_or(usual.into());
    let (from, to) = seeds.split_once("..").expect("SEEDS is from..to");
    let seeds = from.parse().unwrap()..to.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| scenario(*seed)).is_err()));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn nothing_acknowledged_is_lost_and_service_resumes() {
    for_seeds("0..40", scenario);
}

#[test]
fn nothing_acknowledged_is_lost_while_dead_voters_lose_and_regain_their_votes() {
    for_seeds("0..12", scenario_with_moving_votes);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        assert!(scenario(seed) == scenario(seed));
    }
}
