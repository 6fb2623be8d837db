//! An anchor that is reachable in one direction only, or only for small packets.

use crate::cluster::{Cluster, ms};
use crate::sockets::Firewall;

/// Whether it strikes the leader or a follower, the other two soon commit again, and go on doing so.
#[track_caller]
fn costs_little(firewall: Firewall, bulk_bytes: usize, limit_ms: u64) {
    for seed in 0..6 {
        let mut cluster = Cluster::serving(3, seed);
        cluster.set_bulk(bulk_bytes);
        cluster.run(ms(500 + 37 * seed));
        let broken = cluster.roles::<2>()[seed as usize % 2];
        let sound = Vec::from_iter(cluster.others(broken));
        cluster.set_firewall(broken, firewall);
        cluster.run(ms(10));
        let pause = cluster.commits_through(&sound);
        println!("{firewall:?}, seed {seed}: {pause:?}");
        assert!(pause < ms(limit_ms), "{pause:?}");
        cluster.run(ms(2_000));
        for _ in 0..30 {
            assert!(cluster.commits_through(&sound) < ms(100));
            cluster.always(ms(100), |cluster| !cluster.status(broken).serving);
        }
        cluster.set_firewall(broken, Firewall::Open);
        cluster.recovers();
    }
}

#[test]
fn an_anchor_whose_port_is_blocked_costs_little() {
    costs_little(Firewall::InboundPort, 0, 1_200);
}

#[test]
fn an_anchor_that_cannot_dial_costs_little() {
    costs_little(Firewall::OutboundPort, 0, 1_200);
}

#[test]
fn an_anchor_whose_large_packets_are_dropped_costs_little() {
    costs_little(Firewall::SentOver(1_400), 3_000, 1_200);
}

#[test]
fn an_anchor_that_receives_no_large_packets_costs_little() {
    costs_little(Firewall::ReceivedOver(1_400), 3_000, 1_200);
}

/// Only commands are this large, so nothing but the lack of commits shows the fault.
#[test]
fn a_leader_whose_heartbeats_arrive_and_whose_entries_do_not_is_replaced() {
    let mut cluster = Cluster::serving(3, 7);
    let [leader, first, second] = cluster.roles();
    cluster.set_bulk(20_000);
    cluster.set_firewall(leader, Firewall::SentOver(10_000));
    cluster.run(ms(100));
    assert!(cluster.commits_through(&[first, second]) < ms(2_500));
}

/// Each follower proposes about 60 KB in a second.
#[test]
fn a_leader_that_gets_the_others_proposals_only_as_a_trickle_is_replaced() {
    for rate in [20_000, 35_000] {
        let mut cluster = Cluster::serving(3, rate.into());
        let [leader, first, second] = cluster.roles();
        cluster.set_bulk(1_000);
        cluster.set_firewall(leader, Firewall::InboundRate(rate));
        let is_replaced =
            |it: &Cluster| it.status(first).leader.is_some_and(|new| new.0 as usize != leader);
        assert!(cluster.until(is_replaced) < ms(5_000));
        cluster.recovers_on(&[first, second]);
    }
}

#[test]
fn no_one_serves_while_heartbeats_flow_and_nothing_commits() {
    let mut cluster = Cluster::serving(3, 8);
    cluster.anchors().for_each(|anchor| cluster.disk(anchor).set_delay(ms(10_000)));
    let none_serves = |cluster: &Cluster| cluster.anchors().all(|it| !cluster.status(it).serving);
    assert!(cluster.until(none_serves) < ms(3_000));
    cluster.always(ms(5_000), none_serves);
    cluster.anchors().for_each(|anchor| cluster.disk(anchor).set_delay(ms(2)));
    cluster.recovers();
}

/// Each follower's proposals stall for up to seconds, but seldom at the same moment as the other's.
#[test]
#[should_panic(expected = "it still leads")]
fn a_leader_behind_a_congested_link_that_loses_packets_is_replaced_within_5_s() {
    for seed in 0..8 {
        let mut cluster = Cluster::serving(3, seed);
        let [leader, follower] = cluster.roles();
        let term = cluster.status(follower).term;
        cluster.set_bulk(1_000);
        cluster.set_firewall(leader, Firewall::InboundLoss(200_000, 2));
        cluster.until(|it| it.others(leader).any(|other| !it.status(other).serving));
        cluster.run(ms(5_000));
        assert!(cluster.status(follower).term > term, "it still leads");
    }
}

#[test]
fn a_leader_stays_if_commits_wait_only_for_a_voter_that_any_successor_would_need() {
    for seed in 0..4 {
        let mut cluster = Cluster::serving(3, seed);
        cluster.run(ms(3_000));
        let [leader, unreached, slow] = cluster.roles();
        cluster.cut(leader, unreached);
        cluster.cut(unreached, leader);
        cluster.run(ms(4_000));
        let led_by = cluster.status(leader).leader;
        cluster.disk(slow).set_delay(ms(3_000));
        cluster.always(ms(6_000), |cluster| cluster.status(leader).leader == led_by);
    }
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced_although_it_cannot_reach_one_voter() {
    for (seed, (size, sync_ms)) in (0..).zip([(3, 50_000), (3, 3_000), (4, 50_000), (4, 3_000)]) {
        let mut cluster = Cluster::new(size, seed);
        (3..size).for_each(|witness| cluster.configure(witness, |it| it.model = None));
        cluster.recovers();
        cluster.run(ms(3_000));
        let [leader, unreached] = cluster.roles();
        cluster.cut(leader, unreached);
        cluster.cut(unreached, leader);
        cluster.run(ms(4_000));
        cluster.disk(leader).set_delay(ms(sync_ms));
        let others = Vec::from_iter(cluster.others(leader));
        let pause = cluster.commits_through(&others);
        assert!(pause < ms(5_000), "{pause:?}");
    }
}
