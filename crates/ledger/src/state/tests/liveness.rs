use super::*;
use crate::seats::{DEPOSED_LEASE, LEASE};

fn busy() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..30);
    cluster.run(Duration::from_secs(1), &[0, 1, 2]);
    cluster
}

#[test]
fn a_silent_anchors_streams_spread_evenly_when_its_lease_ends() {
    let mut cluster = busy();
    cluster.run(LEASE - 2 * TICK, &[0, 1]);
    assert_eq!(cluster.loads(), [10, 10, 10]);
    cluster.run(TICK, &[0, 1]);
    assert_eq!(cluster.loads(), [15, 15, 0]);
    assert_eq!((cluster.running(0).epoch, cluster.running(2).epoch), (Epoch(0), Epoch(1)));
}

#[test]
fn a_new_leader_soon_evicts_the_old_one_unless_it_beats() {
    for (beating, alive) in [(&[1, 2][..], &[1, 2][..]), (&[1, 2, 0], &[0, 1, 2])] {
        let mut cluster = busy();
        cluster.term += 1;
        cluster.run(TICK + DEPOSED_LEASE, beating);
        assert_eq!(cluster.alive(), alive);
    }
}

#[test]
fn a_leader_that_wakes_from_a_long_pause_evicts_and_abandons_nothing() {
    let mut cluster = busy();
    cluster.tick(0, Duration::from_secs(3600));
    assert_eq!(cluster.alive(), [0, 1, 2]);
    assert_eq!(cluster.loads(), [10, 10, 10]);
}

#[test]
fn ticks_from_an_earlier_term_move_no_clock() {
    let mut cluster = busy();
    cluster.term -= 1;
    cluster.run(2 * LEASE, &[1]);
    assert_eq!(cluster.alive(), [0, 1, 2]);
}

#[test]
fn an_evicted_anchor_must_join_again_and_then_gets_the_new_streams() {
    let mut cluster = busy();
    let old_beat = Command::Beat(cluster.beat(2));
    cluster.run(LEASE, &[0, 1]);
    assert_eq!(cluster.apply(old_beat.clone()), Outcome::Unseated);
    cluster.join(2);
    assert_eq!(cluster.apply(old_beat), Outcome::Unseated);
    cluster.open_many(0, 100..115);
    assert_eq!(cluster.loads(), [15, 15, 15]);
}

#[test]
fn an_anchor_that_restarts_unnoticed_keeps_its_streams_under_a_new_epoch() {
    let mut cluster = busy();
    cluster.join(2);
    assert_eq!((cluster.running(2).owner, cluster.running(2).epoch), (AnchorId(2), Epoch(1)));
}

#[test]
fn a_leaving_anchor_commits_its_last_tokens_and_hands_over_at_once() {
    let mut cluster = busy();
    let appends = vec![append(2, 0, 0..3)];
    cluster.apply(Command::Beat(Beat { appends, intent: Intent::Leave, ..cluster.beat(2) }));
    assert_eq!(cluster.loads(), [15, 15, 0]);
    assert_eq!(cluster.progress(2), Some((3, None)));
}

#[test]
fn moved_streams_go_where_least_is_waiting_to_be_read_again() {
    for (recovered, loads) in [(false, [20, 0, 10]), (true, [22, 0, 8])] {
        let mut cluster = busy();
        cluster.run(LEASE, &[0, 1]);
        for stream in (0..30).filter(|_| recovered) {
            let Running { owner, epoch, .. } = *cluster.running(stream);
            let appends = vec![append(stream, epoch.0, 0..1)];
            cluster.apply(Command::Beat(Beat { appends, ..cluster.beat(owner.0) }));
        }
        cluster.join(2);
        cluster.run(LEASE, &[0, 2]);
        assert_eq!(cluster.loads(), loads);
    }
}

#[test]
fn an_anchor_that_has_returned_relieves_the_fullest_a_few_streams_at_a_time() {
    let mut cluster = Cluster::new();
    let all_advance = |cluster: &mut Cluster| {
        for stream in 0..300 {
            let Running { epoch, reply, .. } = cluster.running(stream);
            let next = reply.len() as u32;
            cluster.append(append(stream, epoch.0, next..next + 1));
        }
    };
    cluster.open_many(0, 0..300);
    cluster.run(LEASE, &[0, 1]);
    all_advance(&mut cluster);
    cluster.join(2);
    cluster.run(Duration::from_secs(1), &[0, 1, 2]);
    assert_eq!(cluster.loads()[2], 0, "an excess that is soon read is left alone");

    (0..300).for_each(|_| all_advance(&mut cluster));
    cluster.run(Duration::from_secs(1), &[0, 1, 2]);
    assert_eq!(cluster.loads(), [148, 148, 4], "it gets no more until it has read these");
    for _ in 0..14 {
        all_advance(&mut cluster);
        cluster.run(4 * TICK, &[0, 1, 2]);
    }
    assert_eq!(cluster.loads(), [137, 137, 26]);
}

#[test]
fn an_anchor_that_restarts_with_many_streams_is_helped_to_read_them() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..300);
    (0..300).for_each(|stream| cluster.append(append(stream, 0, 0..180)));
    cluster.join(2);
    for _ in 0..2 {
        cluster.run(TICK, &[0, 1, 2]);
        assert_eq!(cluster.loads(), [123, 123, 54]);
    }
}

#[test]
fn a_stopping_anchor_gives_up_a_stream_a_tick_and_is_at_work_again_once_restarted() {
    let mut cluster = busy();
    cluster.apply(Command::Beat(Beat { intent: Intent::HandOver, ..cluster.beat(2) }));
    cluster.run(4 * TICK, &[0, 1, 2]);
    cluster.open_many(0, 100..102);
    assert_eq!(cluster.loads(), [13, 13, 6]);
    assert!(cluster.state.seats.awaits_heirs(AnchorId(2)));
    cluster.join(2);
    cluster.open_many(0, 102..104);
    assert_eq!(cluster.loads(), [13, 13, 8]);
}

#[test]
fn anchors_that_stop_together_wait_for_no_one_and_keep_their_streams() {
    for stopping in [1..3, 0..3] {
        let mut cluster = busy();
        for intent in [Intent::HandOver, Intent::Leave] {
            for anchor in stopping.clone() {
                cluster.apply(Command::Beat(Beat { intent, ..cluster.beat(anchor) }));
            }
            assert!(stopping.clone().all(|it| !cluster.state.seats.awaits_heirs(AnchorId(it))));
        }
        assert_eq!(cluster.loads(), [10, 10, 10]);
    }
}

#[test]
fn a_pause_runs_on_through_a_second_move() {
    let mut cluster = busy();
    cluster.run(LEASE, &[0, 1]);
    cluster.join(2);
    let heir = cluster.running(2).owner.0;
    cluster.run(LEASE, &[1 - heir, 2]);
    let (stream, now) = (cluster.running(2), cluster.state.now);
    assert_eq!((stream.epoch, stream.pause(now).length), (Epoch(2), LEASE));
}

#[test]
fn one_restart_is_no_outage_and_two_together_are() {
    for (between, in_outage) in [(Duration::from_secs(2), 0), (TICK, 20)] {
        let mut cluster = busy();
        cluster.join(1);
        cluster.run(between, &[0, 1, 2]);
        cluster.join(2);
        assert_eq!((0..30).filter(|&it| cluster.running(it).is_in_outage()).count(), in_outage);
    }
}

#[test]
fn a_failover_is_shared_evenly_whatever_an_outage_has_left_to_read() {
    let mut cluster = busy();
    (0..3).for_each(|anchor| cluster.join(anchor));
    for stream in (0..30).filter(|stream| stream % 3 != 0) {
        cluster.append(append(stream, cluster.running(stream).epoch.0, 0..1));
    }
    cluster.run(LEASE, &[0, 1]);
    assert_eq!(cluster.loads(), [15, 15, 0]);
}

/// Anchors 0 and 1 hold 150 streams of 1,000 tokens each, and anchor 2 has just come back.
fn after_a_failover() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.run(LEASE, &[0, 1]);
    for stream in 0..300 {
        let mut opening = opening(stream);
        opening.chat.max_tokens = Some(1_000);
        cluster.open(&opening).unwrap();
        cluster.append(append(stream, 0, 0..680));
    }
    cluster.join(2);
    cluster
}

#[test]
fn an_anchor_that_holds_too_much_is_given_none_of_anothers_reading() {
    let mut cluster = after_a_failover();
    cluster.join(1);
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [150, 83, 67]);
}

#[test]
fn the_fullest_anchor_is_relieved_by_the_middling_one_while_the_emptiest_is_busy() {
    let mut cluster = after_a_failover();
    (0..120).step_by(2).for_each(|stream| drop(cluster.errand(stream, Errand::Cancel)));
    cluster.open_many(0, 300..310);
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [91, 149, 10]);
}

#[test]
fn a_rolling_restart_gives_nothing_to_the_anchor_that_holds_half() {
    let mut cluster = after_a_failover();
    cluster.apply(Command::Beat(Beat { intent: Intent::HandOver, ..cluster.beat(1) }));
    cluster.run(10 * TICK, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [149, 147, 4], "no more move until those have been read");
}

#[test]
fn anchors_that_stopped_together_are_not_evicted_for_returning_a_moment_apart() {
    let mut cluster = busy();
    for intent in [Intent::HandOver, Intent::Leave] {
        for anchor in [0, 1] {
            cluster.apply(Command::Beat(Beat { intent, ..cluster.beat(anchor) }));
        }
    }
    cluster.join(1);
    cluster.term += 1;
    cluster.run(2 * LEASE, &[2, 1]);
    assert_eq!(cluster.alive(), [0, 1, 2]);
    cluster.run(4 * LEASE, &[2, 1]);
    assert_eq!(cluster.alive(), [1, 2]);
}

#[test]
fn an_anchor_that_returns_in_mid_failover_takes_its_reading_from_the_fullest() {
    let mut cluster = after_a_failover();
    cluster.apply(Command::Beat(Beat { intent: Intent::Leave, ..cluster.beat(1) }));
    assert_eq!(cluster.loads(), [225, 0, 75]);
    cluster.join(1);
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [166, 59, 75]);
}
