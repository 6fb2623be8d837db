//! Losing a leader, and keeping one.

use std::time::Duration;

use crate::cluster::{Action, Cluster, ms};

/// Over many seeds, both survivors commit again within `limit` of simulated time.
#[track_caller]
fn fails_over(limit: Duration, harm: fn(&mut Cluster, usize)) {
    let times = (0..20).map(|seed| {
        let mut cluster = Cluster::serving(3, seed);
        cluster.run(ms(200 + 7 * seed));
        let [leader, first, second] = cluster.roles();
        harm(&mut cluster, leader);
        let time = cluster.commits_through(&[first, second]);
        cluster.until(|cluster| !cluster.status(leader).serving);
        time
    });
    let mut times = Vec::from_iter(times);
    times.sort();
    println!("least {:?}, median {:?}, most {:?}", times[0], times[10], times[19]);
    assert!(times[19] <= limit, "{times:?}");
}

#[test]
fn a_leader_whose_process_dies_is_replaced_without_waiting_for_its_lease() {
    fails_over(ms(150), |cluster, leader| cluster.kill(leader));
}

#[test]
fn the_leader_knows_a_dead_process_at_once_and_never_takes_a_stall_for_one() {
    let mut cluster = Cluster::serving(4, 9);
    let [leader, follower] = cluster.roles();
    for victim in [follower, 3] {
        cluster.hold(victim);
        cluster.always(ms(3_000), |cluster| cluster.crashed(leader).is_empty());
        cluster.heal();
        cluster.recovers();
        cluster.kill(victim);
        assert!(cluster.until(|cluster| cluster.crashed(leader) == [victim]) < ms(30));
        cluster.always(ms(1_000), |cluster| cluster.crashed(leader) == [victim]);
        cluster.start(victim);
        cluster.until(|cluster| cluster.status(victim).serving);
        assert!(cluster.crashed(leader).is_empty());
    }
}

#[test]
fn a_leader_that_loses_power_is_replaced_within_half_a_second() {
    fails_over(ms(500), |cluster, leader| cluster.cut_power(leader));
}

#[test]
fn a_paused_leader_is_replaced_within_half_a_second() {
    fails_over(ms(500), |cluster, leader| cluster.hold(leader));
}

#[test]
fn an_isolated_leader_is_replaced_within_half_a_second() {
    fails_over(ms(500), |cluster, leader| cluster.isolate(leader));
}

#[test]
fn a_leader_that_cannot_be_heard_is_replaced_within_half_a_second() {
    fails_over(ms(500), |cluster, leader| cluster.mute(leader));
}

#[test]
fn a_leader_that_cannot_hear_is_replaced_within_half_a_second() {
    fails_over(ms(500), |cluster, leader| cluster.deafen(leader));
}

#[test]
fn a_leader_that_resigns_is_replaced_at_once() {
    let mut cluster = Cluster::serving(3, 1);
    let [leader, follower] = cluster.roles();
    cluster.tell(leader, Action::TransferLeadership);
    let replaced = |cluster: &Cluster| {
        cluster.status(follower).leader.is_some_and(|new| new.0 as usize != leader)
    };
    assert!(cluster.until(replaced) < ms(100));
    cluster.recovers();
}

#[test]
fn a_deposed_leader_acknowledges_nothing_and_follows_when_it_returns() {
    let mut cluster = Cluster::serving(3, 2);
    let [leader] = cluster.roles();
    cluster.hold(leader);
    let held = cluster.now();
    cluster.run(ms(800));
    assert!(cluster.acknowledged_since(held).iter().all(|ack| ack.by != leader));
    cluster.heal();
    cluster.recovers();
}

#[test]
fn a_follower_that_cannot_reach_the_leader_disturbs_no_one() {
    for (inward, outward) in [(true, false), (false, true), (true, true)] {
        let mut cluster = Cluster::serving(3, 3);
        let [leader, stray, _] = cluster.roles();
        let before = cluster.status(leader);
        inward.then(|| cluster.cut(leader, stray));
        outward.then(|| cluster.cut(stray, leader));
        cluster.always(ms(3_000), |cluster| cluster.status(leader) == before);
        assert!(!cluster.status(stray).serving);
        cluster.heal();
        cluster.recovers();
        assert_eq!(cluster.status(leader), before);
    }
}

#[test]
fn a_restarted_follower_disturbs_no_one() {
    let mut cluster = Cluster::serving(3, 4);
    let [leader, follower] = cluster.roles();
    let before = cluster.status(leader);
    cluster.restart_after(follower, |_| {});
    cluster.always(ms(2_000), |cluster| cluster.status(leader) == before);
    cluster.recovers();
}

#[test]
fn a_stall_of_a_fifth_of_a_second_causes_no_election() {
    let mut cluster = Cluster::serving(3, 5);
    let [leader] = cluster.roles();
    let before = cluster.status(leader);
    for _ in 0..10 {
        cluster.hold(leader);
        cluster.run(ms(200));
        cluster.heal();
        cluster.always(ms(307), |cluster| cluster.status(leader) == before);
    }
}

#[test]
fn once_a_leader_has_been_seen_to_stall_a_stall_of_nearly_half_a_second_causes_no_election() {
    let mut cluster = Cluster::serving(3, 5);
    let [leader, first, second] = cluster.roles();
    let term = cluster.status(leader).term;
    for stall in [290, 400, 480, 480, 480] {
        cluster.hold(leader);
        cluster.run(ms(stall));
        cluster.heal();
        cluster.always(ms(207), |cluster| cluster.status(first).term == term);
    }
    cluster.cut_power(leader);
    assert!(cluster.commits_through(&[first, second]) < ms(750));
}

/// The leader wakes while a candidate is saving its ballot, and sends the other follower more entries.
#[test]
fn an_election_that_a_waking_leader_spoils_is_repeated_at_once() {
    let times = (0..20).map(|seed| {
        let mut cluster = Cluster::serving(3, seed);
        let [leader, followers @ ..] = cluster.roles::<3>();
        let term = cluster.status(leader).term;
        followers.iter().for_each(|&it| cluster.disk(it).set_delay(ms(30)));
        cluster.hold(leader);
        cluster.until(|cluster| followers.iter().any(|&it| cluster.status(it).term > term));
        cluster.heal();
        cluster.run(ms(100));
        ms(100) + cluster.commits_through(&followers)
    });
    let times = Vec::from_iter(times);
    println!("{times:?}");
    assert!(times.iter().all(|&time| time < ms(400)), "{times:?}");
}

/// The three that can elect a new leader include the one that still hears the old.
#[test]
fn a_leader_that_only_a_minority_hears_lets_the_others_replace_it() {
    let mut cluster = Cluster::serving(5, 7);
    let [leader, dead, survivors @ ..] = cluster.roles::<5>();
    cluster.cut_power(dead);
    for &other in &survivors[1..] {
        cluster.cut(leader, other);
        cluster.cut(other, leader);
    }
    cluster.run(ms(10));
    assert!(cluster.commits_through(&survivors) < ms(1_200));
}

#[test]
fn without_a_quorum_nothing_is_acknowledged_and_no_one_serves() {
    let mut cluster = Cluster::serving(3, 6);
    let [leader, first, second] = cluster.roles();
    cluster.cut_power(first);
    cluster.cut_power(second);
    let lost = cluster.now();
    assert!(cluster.until(|cluster| !cluster.status(leader).serving) < ms(350));
    cluster.run(ms(3_000));
    assert_eq!(cluster.acknowledged_since(lost), []);
    cluster.start(first);
    cluster.start(second);
    cluster.recovers();
}

#[test]
fn five_voters_survive_the_loss_of_two() {
    let mut cluster = Cluster::serving(5, 7);
    let [leader, follower, survivors @ ..] = cluster.roles::<5>();
    cluster.cut_power(leader);
    cluster.cut_power(follower);
    assert!(cluster.commits_through(&survivors) < ms(500));
}

#[test]
fn followers_learn_of_a_commit_without_waiting_for_a_heartbeat() {
    let mut cluster = Cluster::serving(3, 8);
    let [leader, follower] = cluster.roles();
    cluster.set_idle(true);
    for count in 1..20 {
        cluster.run(ms(47));
        cluster.tell(leader, Action::Propose(crate::notes::Command::Keep(String::new())));
        cluster.until(|cluster| cluster.state(leader).kept.len() == count);
        assert!(cluster.until(|cluster| cluster.state(follower).kept.len() == count) <= ms(5));
    }
}
