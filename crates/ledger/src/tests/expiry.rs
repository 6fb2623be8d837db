use super::*;
use crate::decision::Records;
use crate::placement::expiry::TOMBSTONE_LIFE;

#[test]
fn a_finished_stream_is_erased_after_the_retention_and_is_not_started_again() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    cluster.run(RETENTION - TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), Some((1, finished(Finish::Stop))));
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), None);
    assert_eq!(cluster.open(&opening(1)), Err(Refusal::Erased));
}

#[test]
fn an_unknown_stream_cannot_be_resumed() {
    let resume = OpenStream { resuming: true, ..opening(1) };
    assert_eq!(Cluster::new().open(&resume), Err(Refusal::Unknown));
}

#[test]
fn a_resume_tells_an_erased_stream_from_an_unknown_one() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    assert_eq!(cluster.act(1, StreamAction::Erase), Err(Refusal::Erased));
    let resume = OpenStream { resuming: true, ..opening(1) };
    assert_eq!(cluster.open(&resume), Err(Refusal::Erased));
}

#[test]
fn nothing_of_a_stream_remains_once_its_tombstone_has_gone() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let mentions = |cluster: &Cluster| format!("{:?}", cluster.state).contains("StreamId(1)");
    cluster.run(RETENTION + TOMBSTONE_LIFE - TICK, &[0, 1, 2]);
    assert!(mentions(&cluster) && cluster.state.records(Records::Tombstones).0.is_some());
    cluster.run(TICK, &[0, 1, 2]);
    assert!(!mentions(&cluster));
}

#[test]
fn a_stream_that_no_one_reads_runs_for_as_long_as_it_gets_tokens() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    for _ in 0..3 {
        cluster.run(SHORTEST_TIME_OUT - SECOND, &[0, 1, 2]);
        cluster.advance(false);
    }
    cluster.finish(1);
    assert_eq!(cluster.progress(1), Some((4, finished(Finish::Stop))));
}

/// Runs rounds of these lengths in turn, until a stream that gets no token is ended. Returns when that was.
fn time_out_after(retention: Duration, rounds: &[Duration]) -> Duration {
    let mut cluster = Cluster::with(|cluster| cluster.settings.retention = retention);
    cluster.open(&opening(1)).unwrap();
    let (mut ran_for, mut rounds) = (Duration::ZERO, rounds.iter().cycle());
    while cluster.progress(1) == Some((0, None)) {
        let round = *rounds.next().unwrap();
        slow_round(&mut cluster, round);
        ran_for += round;
    }
    assert_eq!(cluster.progress(1), Some((0, Some(End::Cancelled))));
    ran_for
}

#[test]
fn a_stream_with_no_token_is_ended_after_the_retention_however_slow_the_commits_are() {
    for retention in [SECOND, 2 * SHORTEST_TIME_OUT] {
        for rounds in [&[2 * TICK][..], &[SECOND / 2], &[3 * SECOND], &[TICK, 2 * SECOND]] {
            let (due, ran_for) =
                (retention.max(SHORTEST_TIME_OUT), time_out_after(retention, rounds));
            assert!((due..due + 10 * SECOND).contains(&ran_for), "{rounds:?}: {ran_for:?}");
        }
    }
}

#[test]
fn time_with_no_anchor_to_run_a_stream_does_not_count_against_it() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    for anchor in 0..3 {
        cluster.send(anchor, |heartbeat| heartbeat.intent = Intent::Leave);
    }
    cluster.run(2 * SHORTEST_TIME_OUT, &[0]);
    (0..3).for_each(|anchor| cluster.join(anchor));
    cluster.run(SHORTEST_TIME_OUT - SECOND, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), Some((0, None)));
}

#[test]
fn an_erased_stream_is_gone_at_once_whether_running_finished_or_still_on_its_way() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 1..3);
    cluster.finish(2);
    for stream in 1..4 {
        assert_eq!(cluster.act(stream, StreamAction::Erase), Err(Refusal::Erased));
        cluster.append(append(stream, 0, 0..1));
        assert_eq!(cluster.progress(stream), None);
        assert_eq!(cluster.open(&opening(stream)), Err(Refusal::Erased));
    }
    assert_eq!(cluster.loads(), [0, 0, 0]);
    assert_eq!(cluster.usage().reserved_tokens, 0);
}

#[test]
fn cancelling_keeps_what_was_committed_and_leaves_a_finished_stream_finished() {
    let mut cluster = Cluster::new();
    cluster.open(&OpenStream { label: vec![7].into(), ..opening(1) }).unwrap();
    cluster.append(append(1, 0, 0..5));
    assert!(!cluster.act(1, StreamAction::Find).unwrap().ended);
    let opened = cluster.act(1, StreamAction::Cancel).unwrap();
    assert_eq!((opened.committed, opened.ended, opened.label), (Position(5), true, vec![7].into()));
    assert_eq!(cluster.progress(1), Some((5, Some(End::Cancelled))));

    cluster.open(&opening(2)).unwrap();
    cluster.finish(2);
    cluster.act(2, StreamAction::Cancel).unwrap();
    assert_eq!(cluster.progress(2), Some((1, finished(Finish::Stop))));
}

#[test]
fn a_flood_of_erasures_and_private_chats_displaces_no_other_accounts() {
    let mut cluster = Cluster::with(|cluster| cluster.settings.storage_bytes = 40_000);
    let mut ask_in_private = |caller, stream| {
        let private =
            OpenStream { privacy: Privacy::Private, ..opening_by(CallerId(caller), stream) };
        if let Err(refusal) = cluster.open(&private) {
            assert!(matches!(refusal, Refusal::Full { .. }) && stream > 30, "{stream}: {refusal}");
            cluster.open(&OpenStream { privacy: Privacy::Open, ..private }).unwrap();
        }
        cluster.act(stream, StreamAction::Erase).unwrap_err();
        cluster.act(1000 + stream, StreamAction::Erase).unwrap_err();
        cluster.run(2 * TICK, &[0, 1, 2]);
    };
    ask_in_private(1, 0);
    (1..200).for_each(|stream| ask_in_private(2, stream));
    assert!(cluster.state.records(Records::PrivateChats).1.total() <= 10_000);
    assert_eq!(cluster.open(&opening_by(CallerId(1), 0)), Err(Refusal::Erased));
    cluster.open(&OpenStream { caller: CallerId(1), ..next_turn(0, 500) }).unwrap();
    assert_eq!(cluster.running(500).request.privacy, Privacy::Private);
}

/// Has one round take `time`, as when its commit waits for slow disks.
pub(super) fn slow_round(cluster: &mut Cluster, time: Duration) {
    (0..3).for_each(|anchor| drop(cluster.send(anchor, |_| {})));
    cluster.decide(time);
}

#[test]
fn slow_commits_do_not_stretch_the_retention() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let mut kept_for = Duration::ZERO;
    while cluster.progress(1).is_some() {
        slow_round(&mut cluster, SECOND / 2);
        kept_for += SECOND / 2;
    }
    assert!((RETENTION..RETENTION + 2 * SECOND).contains(&kept_for), "kept for {kept_for:?}");
}

#[test]
fn text_still_expires_when_every_round_takes_over_three_seconds() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let round = 7 * SECOND / 2;
    for _ in 0..(3 * RETENTION / 2).as_millis() / round.as_millis() {
        slow_round(&mut cluster, round);
    }
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn neither_a_stall_before_a_reply_ends_nor_an_outage_after_it_uses_up_its_retention() {
    for stall in [2 * SECOND, 100 * SECOND] {
        let mut cluster = Cluster::with(|cluster| cluster.settings.retention = SECOND);
        cluster.open(&opening(1)).unwrap();
        // The leader learns how long a round took only when it plans the next.
        cluster.finish(1);
        slow_round(&mut cluster, stall);
        cluster.run(SECOND - 3 * TICK, &[0, 1, 2]);
        assert!(cluster.progress(1).is_some());
    }
}

/// Bug 74.
#[test]
fn text_expires_on_time_when_every_round_takes_eight_seconds() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    for _ in 0..(2 * RETENTION).as_secs() / 8 {
        slow_round(&mut cluster, 8 * SECOND);
    }
    assert!(cluster.progress(1).is_none(), "it outlived its retention");
}

/// Bug 74.
#[test]
fn text_expires_on_time_and_no_sooner_when_each_slow_round_has_a_new_leader() {
    for round in [2 * SECOND, 5 * SECOND, 12 * SECOND] {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        (0..10).for_each(|_| slow_round(&mut cluster, round));
        cluster.open(&opening(2)).unwrap();
        cluster.finish(2);
        let mut kept_for = Duration::ZERO;
        while cluster.progress(2).is_some() && kept_for < 2 * RETENTION {
            cluster.term += 1;
            slow_round(&mut cluster, round);
            kept_for += round;
        }
        assert!((RETENTION..=RETENTION + 3 * round).contains(&kept_for), "kept for {kept_for:?}");
    }
}

#[test]
fn outages_with_a_moment_of_service_between_them_use_up_no_retention() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    for _ in 0..20 {
        cluster.term += 1;
        slow_round(&mut cluster, 100 * SECOND);
        cluster.run(TICK, &[0, 1, 2]);
    }
    assert!(cluster.progress(1).is_some());
}

#[test]
fn outages_with_a_moment_of_service_between_them_end_no_stream() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    for _ in 0..40 {
        cluster.term += 1;
        slow_round(&mut cluster, SHORTEST_TIME_OUT);
        cluster.run(TICK, &[0, 1, 2]);
    }
    assert_eq!(cluster.progress(1), Some((0, None)));
}

/// Ends stream 1 at the end of a stall, which the leader times only afterwards.
fn finish_in_a_stall(cluster: &mut Cluster, stall: Duration) {
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    slow_round(cluster, stall);
}

fn assert_kept_for_the_retention(cluster: &mut Cluster, anchors: &[u32]) {
    cluster.run(RETENTION - 5 * TICK, anchors);
    assert!(cluster.progress(1).is_some(), "it was erased early");
    cluster.run(7 * SECOND, anchors);
    assert_eq!(cluster.progress(1), None);
}

/// Bug 152.
#[test]
fn a_reply_that_ended_in_a_stall_is_not_erased_early_by_the_next_leader() {
    let mut cluster = Cluster::new();
    finish_in_a_stall(&mut cluster, 3 * SECOND);
    assert_kept_for_the_retention(&mut cluster, &[1, 0, 2]);
}

/// Bug 152.
#[test]
fn a_reply_that_ended_in_a_stall_is_not_erased_early_once_a_longer_stall_is_forgotten() {
    let mut cluster = Cluster::new();
    slow_round(&mut cluster, 3 * SECOND);
    cluster.run(RETENTION / 2, &[0, 1, 2]);
    finish_in_a_stall(&mut cluster, 2 * SECOND);
    assert_kept_for_the_retention(&mut cluster, &[0, 1, 2]);
}

/// Bug 379.
#[test]
fn the_longest_retention_stop_no_replica_and_no_stream() {
    for time in [u64::MAX - 2, u64::MAX].map(Duration::from_secs) {
        let mut cluster = Cluster::with(|it| it.settings.retention = time);
        cluster.open(&opening(1)).unwrap();
        slow_round(&mut cluster, 2 * SECOND);
        cluster.run(RETENTION, &[0, 1, 2]);
        assert_eq!(cluster.progress(1), Some((0, None)));
    }
}

#[test]
fn no_mix_of_stalls_elections_and_restarts_shortens_the_retention() {
    for seed in 0..200_u64 {
        let mut random = seed;
        let mut below = |limit: u64| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random >> 33) % limit
        };
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        cluster.finish(1);
        let mut follower = Planner::new(&cluster.settings);
        let (mut kept_for, mut last_round) = (Duration::ZERO, Duration::ZERO);
        while cluster.progress(1).is_some() {
            match below(60) {
                0 => follower = Planner::new(&cluster.settings),
                1 | 2 => {
                    std::mem::swap(&mut follower, &mut cluster.planner);
                    cluster.term += 1;
                }
                3..30 => follower.observe(&cluster.state, last_round),
                _ => {}
            }
            slow_round(&mut cluster, last_round);
            last_round = Duration::from_millis(50 + below([100, 1000, 4000][seed as usize % 3]));
            kept_for += last_round;
        }
        assert!(kept_for + 2 * TICK >= RETENTION, "with seed {seed}, it was kept for {kept_for:?}");
    }
}
