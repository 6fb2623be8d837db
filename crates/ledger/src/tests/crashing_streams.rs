//! A stream that crashes every anchor that runs it is ended, and no other stream is.

use super::*;

const DEADLY: u128 = 0;

/// Sixty streams that have each had a token. Anchor 0 leads throughout.
fn busy() -> Cluster {
    let mut cluster = Cluster::measured();
    cluster.submit_all((0..60).map(|stream| request(&opening(stream))));
    cluster.advance(false);
    cluster
}

/// The anchor that has been told to run a stream, if any has.
fn runner(cluster: &Cluster, stream: u128) -> Option<u32> {
    let running = cluster.state.streams().running().get(&StreamId(stream));
    running.filter(|it| !it.orphaned).map(|it| it.placement.owner.0)
}

/// An anchor crashes and comes back, and its streams are placed.
fn restart(cluster: &mut Cluster, anchor: u32) {
    cluster.join(anchor);
    cluster.run(TICK, &[0, 1, 2]);
}

fn assert_all_go_on(cluster: &mut Cluster, streams: Range<u128>) {
    let lengths =
        |cluster: &Cluster| Vec::from_iter(streams.clone().map(|it| cluster.progress(it)));
    let before = lengths(cluster);
    for _ in 0..200 {
        cluster.run(TICK, &[0, 1, 2]);
        cluster.advance(false);
    }
    for (before, after) in before.into_iter().zip(lengths(cluster)) {
        let (before, (after, end)) = (before.unwrap().0, after.unwrap());
        assert!(after > before && end.is_none(), "{before} tokens, then {after} and {end:?}");
    }
}

#[test]
fn a_stream_that_kills_its_owners_is_ended_and_those_that_died_with_it_go_on() {
    let (mut cluster, mut crashes) = (busy(), 0);
    for _ in 0..300 {
        match runner(&cluster, DEADLY) {
            Some(owner) => {
                crashes += 1;
                restart(&mut cluster, owner);
            }
            None => {
                cluster.advance(false);
                cluster.run(TICK, &[0, 1, 2]);
            }
        }
    }
    assert_eq!((crashes, cluster.progress(DEADLY)), (6, Some((1, Some(End::Deadly)))));
    assert_all_go_on(&mut cluster, 1..60);
}

#[test]
fn streams_survive_any_number_of_crashes_that_leave_no_time_for_a_token() {
    for between in [Duration::ZERO, 6 * TICK, SECOND, 3 * SECOND] {
        let mut cluster = busy();
        for _ in 0..30 {
            (0..3).for_each(|anchor| restart(&mut cluster, anchor));
            cluster.run(between, &[0, 1, 2]);
        }
        assert_all_go_on(&mut cluster, 0..60);
    }
}

#[test]
fn a_stream_whose_owner_is_killed_again_and_again_is_never_held_back_while_it_makes_progress() {
    let mut cluster = busy();
    for _ in 0..30 {
        let owner = runner(&cluster, 0).expect("it is placed at once");
        restart(&mut cluster, owner);
        cluster.advance(false);
    }
    assert_all_go_on(&mut cluster, 0..60);
}

/// Cuts an anchor off until it has been evicted.
fn silence(cluster: &mut Cluster, anchor: u32) {
    let others = Vec::from_iter((0..3).filter(|&other| other != anchor));
    while cluster.alive().contains(&anchor) {
        cluster.run(TICK, &others);
    }
}

/// Waits until some anchor runs the stream, and returns it. `None` if the stream ends first.
fn next_runner(cluster: &mut Cluster, stream: u128) -> Option<u32> {
    while runner(cluster, stream).is_none() && cluster.progress(stream)?.1.is_none() {
        assert!(cluster.state.now() < 1000 * SECOND, "it is held back for ever");
        cluster.advance(false);
        cluster.run(TICK, &[0, 1, 2]);
    }
    runner(cluster, stream)
}

#[test]
fn owners_that_were_only_paused_or_cut_off_count_against_no_stream() {
    for refuses_connections in [false, true] {
        let mut cluster = busy();
        for _ in 0..50 {
            let owner = runner(&cluster, 0).expect("it is placed at once");
            match refuses_connections {
                true => cluster.crash(owner),
                false => silence(&mut cluster, owner),
            }
            cluster.apply(Command::Join(Join { after_eviction: true, ..join(owner) }));
            cluster.run(TICK, &[0, 1, 2]);
        }
        assert_all_go_on(&mut cluster, 0..60);
    }
}

#[test]
fn a_stream_is_ended_if_its_owners_are_evicted_for_silence_and_then_restart() {
    let (mut cluster, mut crashes) = (busy(), 0);
    while let Some(owner) = next_runner(&mut cluster, DEADLY) {
        silence(&mut cluster, owner);
        restart(&mut cluster, owner);
        crashes += 1;
    }
    assert_eq!((crashes, cluster.progress(DEADLY)), (6, Some((1, Some(End::Deadly)))));
    assert_all_go_on(&mut cluster, 1..60);
}

#[test]
fn a_stream_that_kills_each_owner_after_a_token_is_ended_and_no_other_is() {
    let (mut cluster, mut crashes) = (busy(), 0);
    while cluster.progress(DEADLY).unwrap().1.is_none() {
        let owner = runner(&cluster, DEADLY);
        if owner.is_some() || cluster.state.now().subsec_millis() == 0 {
            cluster.advance(false);
        }
        match owner {
            Some(owner) => restart(&mut cluster, owner),
            None => cluster.run(TICK, &[0, 1, 2]),
        }
        crashes += u32::from(owner.is_some());
        assert!(crashes <= 40 && cluster.state.now() < 200 * SECOND, "it is never ended");
    }
    assert_eq!(cluster.progress(DEADLY).unwrap().1, Some(End::Deadly));
    assert_all_go_on(&mut cluster, 1..60);
}

#[test]
fn streams_that_make_progress_survive_any_number_of_crashes_with_another_cause() {
    for between in [TICK, SECOND, 8 * SECOND] {
        let mut cluster = busy();
        for _ in 0..50 {
            (0..3).for_each(|anchor| restart(&mut cluster, anchor));
            cluster.advance(false);
            cluster.run(between, &[0, 1, 2]);
        }
        cluster.run(2 * between, &[0, 1, 2]);
        assert_all_go_on(&mut cluster, 0..60);
    }
}

#[test]
fn a_stream_is_not_sent_back_again_and_again_to_an_anchor_that_keeps_crashing() {
    let slow = LoadReport { prefill_tokens_per_s: 200.0, ..MEASURED };
    let mut cluster = Cluster::with(|cluster| cluster.report = slow);
    for stream in 0..9 {
        let opening = opening_by(CallerId(stream), stream.into());
        cluster.submit(request_with(&opening, vec![Token(stream as u32); 2000])).unwrap();
    }
    for _ in 0..10 {
        cluster.crash(2);
        cluster.join(2);
        cluster.run(3 * SECOND, &[0, 1, 2]);
    }
    assert!((0..9).all(|stream| matches!(runner(&cluster, stream), Some(0 | 1))));
}

#[test]
fn an_anchor_that_keeps_crashing_does_not_hold_a_suspect_back_from_a_sound_one() {
    let mut cluster = busy();
    for _ in 0..4 {
        let owner = runner(&cluster, 0).unwrap();
        restart(&mut cluster, owner);
    }
    for _ in 0..40 {
        restart(&mut cluster, 2);
        cluster.run(SECOND / 2, &[0, 1, 2]);
        cluster.advance(false);
    }
    assert!(matches!(runner(&cluster, 0), Some(0 | 1)));
}

#[test]
fn trials_that_a_stream_failed_by_chance_early_on_do_not_end_it_after_thirty_crashes() {
    let mut cluster = Cluster::measured();
    cluster.submit(request(&opening(0))).unwrap();
    // The fifth crash without a token is a failed trial.
    for crashes_before_a_token in [5, 5, 5].into_iter().chain([1; 16]) {
        for _ in 0..crashes_before_a_token {
            let owner = next_runner(&mut cluster, 0).unwrap();
            restart(&mut cluster, owner);
        }
        next_runner(&mut cluster, 0).expect("it is not ended");
        cluster.advance(false);
    }
    assert_all_go_on(&mut cluster, 0..1);
}

#[test]
fn no_standby_runs_a_text_that_may_have_crashed_an_anchor_until_its_new_owner_has() {
    let is_run_by_a_standby = |cluster: &Cluster| {
        (0..3).any(|anchor| cluster.running(0).may_prefill_on(AnchorId(anchor)))
    };
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 0..1);
    assert!(!is_run_by_a_standby(&cluster));
    cluster.advance(false);
    assert!(is_run_by_a_standby(&cluster));
    cluster.crash(cluster.owner(0));
    assert!(!is_run_by_a_standby(&cluster));
    cluster.advance(false);
    assert!(is_run_by_a_standby(&cluster));
}

/// Crashes each owner of a stream before it makes a token, at most `most` times. Returns how often.
fn crash_owners(cluster: &mut Cluster, stream: u128, most: usize) -> usize {
    let crash = |_| next_runner(cluster, stream).map(|owner| restart(cluster, owner));
    (0..most).map_while(crash).count()
}

/// Crashes an anchor that does not run the stream.
fn crash_another(cluster: &mut Cluster, stream: u128) {
    let owner = runner(cluster, stream).unwrap();
    restart(cluster, (owner + 1) % 3);
}

#[test]
fn short_lulls_do_not_end_a_stream_while_anchors_also_crash_without_it() {
    let mut cluster = busy();
    crash_another(&mut cluster, 0);
    assert_eq!(crash_owners(&mut cluster, 0, 7), 7);
    assert_all_go_on(&mut cluster, 0..60);
}

#[test]
fn a_stream_that_kills_its_owners_is_still_ended_after_a_crash_with_another_cause() {
    let mut cluster = busy();
    crash_another(&mut cluster, DEADLY);
    assert_eq!(crash_owners(&mut cluster, DEADLY, 20), 9);
    assert_eq!(cluster.progress(DEADLY), Some((1, Some(End::Deadly))));
    assert!((1..60).all(|stream| matches!(cluster.progress(stream), Some((_, None)))));
}

#[test]
fn two_streams_that_kill_their_owners_are_both_ended_and_no_other_is() {
    let (mut cluster, mut crashes) = (busy(), 0);
    while (0..2).any(|stream| cluster.progress(stream).is_some_and(|it| it.1.is_none())) {
        match (0..2).find_map(|stream| runner(&cluster, stream)) {
            Some(owner) => {
                crashes += 1;
                restart(&mut cluster, owner);
            }
            None => {
                if cluster.state.now().subsec_millis() == 0 {
                    cluster.advance(false);
                }
                cluster.run(TICK, &[0, 1, 2]);
            }
        }
        assert!(crashes <= 18 && cluster.state.now() < 200 * SECOND, "they are never ended");
    }
    assert_all_go_on(&mut cluster, 2..60);
}

#[test]
fn short_lulls_do_not_end_a_stream_after_thirty_crashes_either() {
    let mut cluster = Cluster::measured();
    cluster.submit(request(&opening(0))).unwrap();
    for _ in 0..27 {
        crash_owners(&mut cluster, 0, 1);
        cluster.advance(false);
    }
    crash_another(&mut cluster, 0);
    assert_eq!(crash_owners(&mut cluster, 0, 7), 7);
    assert_all_go_on(&mut cluster, 0..1);
}

#[test]
fn long_lulls_between_bursts_of_crashes_end_no_stream() {
    let mut cluster = Cluster::measured();
    cluster.submit(request(&opening(0))).unwrap();
    for _ in 0..11 {
        let owner = next_runner(&mut cluster, 0).expect("it is not ended");
        [(owner + 1) % 3, owner].into_iter().for_each(|anchor| restart(&mut cluster, anchor));
    }
    next_runner(&mut cluster, 0).expect("it is not ended");
    assert_all_go_on(&mut cluster, 0..1);
}

#[test]
fn three_streams_that_kill_their_owners_are_all_ended_after_a_spell_of_other_crashes() {
    let mut cluster = Cluster::measured();
    cluster.submit_all((0..3).map(|stream| request(&opening(stream))));
    for second in 0..6000 {
        if second < 300 && second % 37 == 0 {
            cluster.join(second % 3);
        }
        cluster.run(SECOND, &[0, 1, 2]);
        if let Some(owner) = (0..3).find_map(|stream| runner(&cluster, stream)) {
            cluster.join(owner);
        }
    }
    assert!(!(0..3).any(|stream| matches!(cluster.progress(stream), Some((_, None)))));
}

/// Runs `guilty` streams that each kill every owner, after a token if `makes_tokens`. `other` says which
/// anchor crashes in a given second for another cause. Returns whether all were ended within two hours.
fn are_ended(guilty: u128, makes_tokens: bool, other: impl Fn(u32) -> Option<u32>) -> bool {
    let mut cluster = Cluster::measured();
    cluster.submit_all((0..guilty).map(|stream| request(&opening(stream))));
    (0..7200).any(|second| {
        if let Some(anchor) = other(second) {
            cluster.join(anchor);
        }
        cluster.run(SECOND, &[0, 1, 2]);
        if let Some(owner) = (0..guilty).find_map(|stream| runner(&cluster, stream)) {
            if makes_tokens {
                cluster.advance(false);
            }
            cluster.join(owner);
        }
        !(0..guilty).any(|stream| matches!(cluster.progress(stream), Some((_, None))))
    })
}

#[test]
fn streams_that_kill_their_owners_are_ended_although_one_anchor_keeps_restarting() {
    for (guilty, makes_tokens, period) in
        [(1, false, 5), (1, true, 5), (1, true, 60), (3, false, 30)]
    {
        let is_ended =
            are_ended(guilty, makes_tokens, |second| (second % period == 0).then_some(2));
        assert!(is_ended, "{guilty} beside a restart every {period} s");
    }
}

#[test]
#[should_panic(expected = "the deadly stream is never ended")]
fn a_stream_that_kills_its_owners_is_ended_although_all_anchors_keep_restarting_in_turn() {
    let in_turn = |second| (second % 60 == 0).then_some(second / 60 % 3);
    assert!(are_ended(1, true, in_turn), "the deadly stream is never ended");
}

#[test]
#[should_panic(expected = "the harmless stream was ended")]
fn a_harmless_stream_goes_on_although_six_crashes_with_another_cause_strike_only_its_owners() {
    let mut cluster = busy();
    assert_eq!(crash_owners(&mut cluster, 0, 6), 6);
    assert!(next_runner(&mut cluster, 0).is_some(), "the harmless stream was ended");
}

#[test]
fn a_slow_stream_goes_on_although_its_only_steady_anchor_restarts_every_few_minutes() {
    for period in [330, 400, 700] {
        let mut cluster = Cluster::measured();
        cluster.submit(request(&opening(0))).unwrap();
        // No owner lasts until its first token.
        for second in 1..=10 * period {
            for (anchor, every) in [(0, period), (1, 5), (2, 5)] {
                if second % every == 0 {
                    cluster.join(anchor);
                }
            }
            cluster.run(SECOND, &[0, 1, 2]);
        }
        assert_eq!(cluster.progress(0), Some((0, None)), "with a restart every {period} s");
        cluster.run(2 * period * SECOND, &[0, 1, 2]);
        assert_all_go_on(&mut cluster, 0..1);
    }
}

/// Has all anchors crash together after each of `lulls`, and return with caches of these sizes. No
/// owner lasts until the stream's first token.
fn assert_outlives_crashes_of_all(lulls: impl Iterator<Item = Duration>, caches: [u64; 3]) {
    let mut cluster = Cluster::measured();
    cluster.submit(request(&opening(0))).unwrap();
    for lull in lulls {
        cluster.run(lull, &[0, 1, 2]);
        for (anchor, cache_tokens) in (0..).zip(caches) {
            cluster.apply(Command::Join(Join { cache_tokens, ..join(anchor) }));
            cluster.run(TICK, &[0, 1, 2]);
        }
        assert_eq!(cluster.progress(0), Some((0, None)), "after a lull of {lull:?}");
    }
    cluster.run(120 * SECOND, &[0, 1, 2]);
    assert_all_go_on(&mut cluster, 0..1);
}

#[test]
fn a_slow_stream_goes_on_although_all_anchors_crash_together_at_intervals_that_slowly_grow() {
    assert_outlives_crashes_of_all((24..136).map(|it| it * SECOND / 4), [CACHE_TOKENS; 3]);
}

#[test]
fn a_slow_stream_that_fits_on_one_anchor_goes_on_although_all_anchors_keep_crashing_together() {
    assert_outlives_crashes_of_all([11 * SECOND; 30].into_iter(), [600, CACHE_TOKENS, 600]);
}

/// Bug 1639.
#[test]
#[should_panic(expected = "it goes on crashing anchors")]
fn a_stream_that_kills_each_owner_after_a_minute_of_tokens_is_ended() {
    let (mut cluster, mut crashes) = (Cluster::measured(), 0);
    cluster.submit(request(&opening(0))).unwrap();
    for second in 1..7200 {
        cluster.run(SECOND, &[0, 1, 2]);
        if second % 35 == 0 || second % 70 == 2 {
            cluster.advance(false);
        }
        if let Some(owner) = runner(&cluster, 0).filter(|_| second % 70 == 0) {
            restart(&mut cluster, owner);
            crashes += 1;
        }
    }
    let end = cluster.progress(0).unwrap().1;
    assert_eq!(end, Some(End::Deadly), "it goes on crashing anchors: {crashes} times so far");
}
