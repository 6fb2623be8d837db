use super::*;
use crate::placement::failure_detector::{ELECTION, LONGEST_LEASE, REDIAL_LEASE, STALL_MEMORY};

/// How long anchor 2 is silent before it is evicted.
fn time_to_evict(cluster: &mut Cluster, heard: &[u32]) -> Duration {
    let since = cluster.state.anchors().get(AnchorId(2)).unwrap().heard;
    while cluster.alive().contains(&2) {
        cluster.run(TICK, heard);
    }
    cluster.state.now() - since
}

/// Keeps anchor 2 silent for `length`, and has it join again if it was evicted. Returns whether it
/// was.
fn stall(cluster: &mut Cluster, length: Duration, restarts: bool) -> bool {
    cluster.run(length, &[0, 1]);
    let evicted = !cluster.alive().contains(&2);
    if evicted {
        cluster.apply(Command::Join(Join { after_eviction: !restarts, ..join(2) }));
    }
    cluster.run(SECOND, &[0, 1, 2]);
    evicted
}

#[test]
fn a_silent_anchor_is_evicted_when_its_lease_ends_and_a_crashed_one_at_once() {
    assert_eq!(time_to_evict(&mut Cluster::new(), &[0, 1]), LEASE);
    let mut cluster = Cluster::new();
    cluster.crash(2);
    assert_eq!(cluster.alive(), [0, 1]);
}

#[test]
fn the_leaders_allowance_lengthens_a_lease_but_is_not_given_twice_to_a_deposed_leader() {
    let allowance = Duration::from_millis(250);
    let mut cluster = Cluster { allowance, ..Cluster::new() };
    assert_eq!(time_to_evict(&mut cluster, &[0, 1]), LEASE + allowance);
    let mut cluster = Cluster { allowance, ..Cluster::new() };
    cluster.run(LEASE - ELECTION, &[1, 2]);
    assert_eq!(cluster.alive(), [1, 2]);
}

#[test]
fn a_new_leader_soon_evicts_the_old_one_unless_it_is_heard_from() {
    for (heard, alive) in [(&[1, 2][..], &[1, 2][..]), (&[1, 2, 0], &[0, 1, 2])] {
        let mut cluster = Cluster::new();
        cluster.run(LEASE - ELECTION, heard);
        assert_eq!(cluster.alive(), alive);
    }
}

#[test]
fn a_silent_anchor_is_waited_for_while_it_stores_entries_even_if_it_was_the_leader() {
    let mut cluster = Cluster::new();
    cluster.storing.insert(AnchorId(2), 0);
    assert_eq!(time_to_evict(&mut cluster, &[0, 1]), REDIAL_LEASE);

    let mut cluster = Cluster::new();
    cluster.storing.insert(AnchorId(0), 0);
    cluster.run(LEASE, &[1, 2]);
    assert_eq!(cluster.alive(), [0, 1, 2]);
    cluster.storing.clear();
    cluster.run(TICK, &[1, 2]);
    assert_eq!(cluster.alive(), [1, 2]);
}

#[test]
fn a_leader_that_wakes_from_a_long_pause_evicts_and_ends_nothing() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..3);
    cluster.decide(Duration::from_secs(3600));
    assert_eq!((cluster.alive(), cluster.loads()), (vec![0, 1, 2], vec![1, 1, 1]));
}

#[test]
fn a_leader_that_hears_no_one_waits_for_longer() {
    assert_eq!(time_to_evict(&mut Cluster::new(), &[0]), LONGEST_LEASE);
}

#[test]
fn a_network_that_keeps_stalling_earns_a_busy_anchor_a_longer_lease_for_a_while() {
    let mut cluster = Cluster::new();
    assert!([800, 900].iter().all(|&ms| stall(&mut cluster, Duration::from_millis(ms), false)));
    load(&mut cluster);
    assert!(![1000, 700, 1200].iter().any(|&ms| stall(
        &mut cluster,
        Duration::from_millis(ms),
        false
    )));
    cluster.run(STALL_MEMORY, &[0, 1, 2]);
    assert_eq!(time_to_evict(&mut cluster, &[0, 1]), LEASE);
}

#[test]
fn an_anchor_that_is_cheap_to_replace_is_not_waited_for_even_then() {
    let mut cluster = Cluster::new();
    assert!((0..3).all(|_| stall(&mut cluster, SECOND, false)));
    cluster.open_many(0, 0..12);
    assert_eq!(time_to_evict(&mut cluster, &[0, 1]), LEASE + TICK);
}

/// Bug 390.
#[test]
fn a_silent_anchor_is_evicted_within_5_s_although_commits_are_slow_and_uneven() {
    let mut cluster = Cluster::new();
    assert!((0..2).all(|_| stall(&mut cluster, 3 * SECOND / 2, false)));
    load(&mut cluster);
    let (round, mut silence) = (Duration::from_millis(350), Duration::ZERO);
    while cluster.alive().contains(&2) {
        (0..2).for_each(|anchor| drop(cluster.send(anchor, |_| {})));
        cluster.decide(round);
        silence += round;
    }
    assert!(silence <= 5 * SECOND, "its replies paused for {silence:?}");
}

/// A round that takes `length`, in which only the anchors in `heard` have a heartbeat committed. As
/// on slow disks, those are in the same commit as the round's own entry.
fn slow_round(cluster: &mut Cluster, length: Duration, heard: &[u32]) {
    let round = cluster.plan(length);
    heard.iter().for_each(|&anchor| drop(cluster.send(anchor, |_| {})));
    cluster.apply(round);
}

/// Bug 390.
#[test]
fn an_anchor_is_evicted_once_it_has_missed_three_slow_rounds_or_four_if_it_stores_entries() {
    for (is_storing, rounds_to_evict) in [(false, 3), (true, 4)] {
        let mut cluster = Cluster::new();
        cluster.storing.extend(is_storing.then_some((AnchorId(2), 0)));
        slow_round(&mut cluster, TICK, &[0, 1, 2]);
        slow_round(&mut cluster, SECOND, &[0, 1, 2]);
        // The leader learns who was heard in a round when it plans the next.
        for _ in 0..=rounds_to_evict {
            assert_eq!(cluster.alive(), [0, 1, 2]);
            slow_round(&mut cluster, SECOND, &[0, 1]);
        }
        assert_eq!(cluster.alive(), [0, 1]);
    }
}

#[test]
fn slow_rounds_in_which_most_anchors_were_silent_do_not_count_against_the_last_to_return() {
    let mut cluster = Cluster::new();
    cluster.storing.insert(AnchorId(2), 0);
    for heard in [&[0][..]; 6].into_iter().chain([&[0, 1][..], &[0, 1, 2], &[0, 1, 2]]) {
        slow_round(&mut cluster, 2 * SECOND, heard);
    }
    assert_eq!(cluster.alive(), [0, 1, 2]);
}

/// Gives each anchor about as much text as it has at the peak.
fn load(cluster: &mut Cluster) {
    cluster.submit_all((0..660).map(|it| request(&opening(it))));
}

#[test]
fn restarts_and_long_outages_do_not_lengthen_the_lease() {
    for (length, restarts) in [(SECOND, true), (3 * SECOND, false)] {
        let mut cluster = Cluster::new();
        assert!((0..3).all(|_| stall(&mut cluster, length, restarts)));
        load(&mut cluster);
        assert_eq!(time_to_evict(&mut cluster, &[0, 1]), LEASE);
    }
}

#[test]
fn an_anchor_whose_model_has_stalled_is_evicted_unless_no_other_could_take_its_streams() {
    let mut cluster = Cluster::new();
    for anchor in [2, 1, 0] {
        cluster.send(anchor, |heartbeat| heartbeat.is_stalled = true);
    }
    assert_eq!(cluster.alive(), [0]);
}
