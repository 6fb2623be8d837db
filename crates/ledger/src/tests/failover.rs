use super::*;

fn busy(streams: u128, mirror: bool) -> Cluster {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 0..streams);
    cluster.advance(mirror);
    cluster
}

#[test]
fn a_dead_anchors_streams_go_to_their_standbys_which_share_them_evenly() {
    let mut cluster = busy(30, true);
    let orphans = cluster.state.streams_of(AnchorId(2));
    let standbys: Vec<_> = orphans.map(|(id, it)| (id.0, it.placement.standby.unwrap())).collect();
    cluster.crash(2);
    assert_eq!(cluster.loads(), [15, 15, 0]);
    for (stream, standby) in standbys {
        assert_eq!((cluster.owner(stream), cluster.running(stream).epoch), (standby.0, Epoch(1)));
    }
    let protected = |it: &Running| it.placement.standby == Some(AnchorId(1 - it.placement.owner.0));
    assert!(cluster.state.streams().running().values().all(protected));
}

#[test]
fn streams_that_were_never_mirrored_are_shared_evenly_too() {
    let mut cluster = busy(30, false);
    cluster.crash(2);
    assert_eq!(cluster.loads(), [15, 15, 0]);
}

#[test]
fn an_evicted_anchor_must_join_again_and_then_gets_the_new_streams() {
    let mut cluster = busy(30, true);
    let old_heartbeat = Command::Heartbeat(cluster.heartbeat(2));
    cluster.crash(2);
    assert_eq!(cluster.apply(old_heartbeat.clone()), Outcome::SessionEnded);
    cluster.advance(false);
    cluster.run(5 * SECOND, &[0, 1]);
    cluster.join(2);
    assert_eq!(cluster.apply(old_heartbeat), Outcome::SessionEnded);
    cluster.open_many(0, 100..102);
    assert_eq!(cluster.loads(), [15, 15, 2]);
}

#[test]
fn an_anchor_that_restarts_unnoticed_has_lost_its_caches_and_its_copies() {
    let mut cluster = busy(30, true);
    cluster.join(2);
    let on_it = |it: &&Running| it.mirrored && it.placement.standby == Some(AnchorId(2));
    assert_eq!(cluster.state.streams().running().values().filter(on_it).count(), 0);
    cluster.decide(TICK);
    assert_eq!(cluster.loads(), [15, 15, 0]);
}

#[test]
fn an_anchor_that_restarts_unnoticed_runs_no_stream_under_its_old_epoch() {
    for mirror in [false, true] {
        let mut cluster = busy(30, mirror);
        let its_own: Vec<_> = cluster.state.streams_of(AnchorId(2)).map(|(id, _)| id.0).collect();
        cluster.join(2);
        cluster.decide(TICK);
        assert_eq!(its_own.len(), 10);
        assert!(its_own.into_iter().all(|stream| cluster.running(stream).epoch > Epoch(0)));
    }
}

#[test]
fn a_leaving_anchor_commits_its_last_tokens_and_its_streams_move_at_once() {
    let mut cluster = busy(30, false);
    let (appends, intent) = (vec![append(2, 0, 1..3)], Intent::Leave);
    cluster.apply(Command::Heartbeat(Heartbeat { appends, intent, ..cluster.heartbeat(2) }));
    cluster.decide(Duration::ZERO);
    assert_eq!((cluster.loads(), cluster.progress(2)), (vec![15, 15, 0], Some((3, None))));
}

#[test]
fn a_pause_runs_on_through_a_second_move() {
    let mut cluster = busy(30, false);
    cluster.crash(2);
    cluster.join(2);
    let owner = cluster.owner(2);
    cluster.run(LEASE, &[1 - owner, 2]);
    let stream = cluster.running(2);
    assert_eq!((stream.epoch, stream.waited(cluster.state.now())), (Epoch(2), LEASE));
}

#[test]
fn three_crashes_in_turn_need_no_prefill_if_each_anchor_comes_back_with_its_copies() {
    let prefill_after_three_crashes = |kept_copies| {
        let mut cluster = busy(400, true);
        for anchor in [2, 1, 0] {
            cluster.crash(anchor);
            cluster.apply(Command::Join(Join { kept_copies, ..join(anchor) }));
            cluster.decide(TICK);
        }
        let waits = cluster.state.streams().running().values().filter_map(|stream| stream.wait);
        waits.map(|wait| wait.prefill_tokens).sum::<u64>() as f64 / (400 * PROMPT_TOKENS) as f64
    };
    assert!(prefill_after_three_crashes(false) > 0.99);
    assert!(prefill_after_three_crashes(true) < 0.06, "an import costs a twentieth of a prefill");
}

#[test]
fn an_anchor_that_returns_is_mirrored_to_and_then_relieves_the_others_without_a_prefill() {
    let mut cluster = busy(400, true);
    cluster.crash(2);
    cluster.advance(true);
    cluster.join(2);
    for _ in 0..40 {
        cluster.run(TICK, &[0, 1, 2]);
        let waits = cluster.state.streams().running().values().filter_map(|stream| stream.wait);
        assert!(waits.map(|wait| wait.prefill_tokens).sum::<u64>() <= 500, "50 ms of work");
        cluster.advance(true);
    }
    let loads = cluster.loads();
    assert!(loads[2] > 100 && loads[0].max(loads[1]) < 150, "{loads:?}");
    let moves = cluster.events.len();
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(cluster.events.len(), moves, "it has settled");
}

#[test]
fn an_anchor_that_returns_late_from_an_outage_takes_its_share_of_the_prefill() {
    let mut cluster = busy(400, true);
    (0..2).for_each(|anchor| cluster.join(anchor));
    cluster.crash(2);
    assert_eq!(cluster.loads(), [200, 200, 0]);
    cluster.join(2);
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [154, 123, 123], "within a second's prefill of each other");
}

#[test]
fn anchors_that_stop_together_are_waited_for_and_the_last_is_not_given_everything() {
    let mut cluster = busy(30, false);
    for intent in [Intent::HandOver, Intent::Leave] {
        (1..3).for_each(|anchor| drop(cluster.send(anchor, |heartbeat| heartbeat.intent = intent)));
        assert!(!crate::placement::is_handing_over(&cluster.state, AnchorId(1)));
        cluster.decide(TICK);
    }
    cluster.run(SECOND, &[0]);
    assert_eq!(cluster.loads(), [10, 10, 10]);
    cluster.run(SECOND, &[0]);
    assert_eq!(cluster.loads(), [30, 0, 0]);
}

fn huge(stream: u128, max_tokens: u32) -> OpenStream {
    let mut huge = opening_by(CallerId(stream as u64), stream);
    huge.chat.max_tokens = Some(max_tokens);
    huge
}

#[test]
fn new_streams_do_not_take_the_room_that_an_orphan_waits_for() {
    let mut cluster = Cluster::new();
    (0..3).for_each(|stream| drop(cluster.open(&huge(stream, 150_000)).unwrap()));
    // Admission could not have known that the survivors would shrink.
    (0..2).for_each(|it| {
        drop(cluster.apply(Command::Join(Join { cache_tokens: 290_000, ..join(it) })))
    });
    cluster.crash(2);
    let orphans = |cluster: &Cluster| {
        cluster.state.streams().running().values().filter(|it| it.orphaned).count()
    };
    cluster.open_many(9, 10..400);
    assert_eq!(orphans(&cluster), 1);
    let placed = (0..3).find(|&stream| !cluster.running(stream).orphaned).unwrap();
    cluster.finish(placed);
    cluster.decide(TICK);
    assert_eq!(orphans(&cluster), 0);
}

/// Stream 0 has been too large for every anchor for 40 s, and stream 1 is small.
fn with_shrunken_caches(large: StreamRequest) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.submit(large).unwrap();
    cluster.open(&huge(1, 1_000)).unwrap();
    for anchor in 0..3 {
        cluster.apply(Command::Join(Join { cache_tokens: 100_000, ..join(anchor) }));
    }
    cluster.run(40 * SECOND, &[0, 1, 2]);
    cluster
}

#[test]
fn an_accepted_stream_outlasts_a_spell_in_which_every_cache_is_too_small_for_it() {
    let mut cluster = with_shrunken_caches(request(&huge(0, 300_000)));
    assert_eq!(cluster.progress(0), Some((0, None)), "an accepted stream was ended");
    assert!(!cluster.running(1).orphaned);
    assert_eq!(cluster.open_many(7, 10..110), 100, "it keeps other streams out");

    cluster.join(1);
    cluster.run(SECOND, &[0, 1, 2]);
    assert!(!cluster.running(0).orphaned);
    cluster.finish(0);
    assert_eq!(cluster.progress(0), Some((1, finished(Finish::Stop))));
}

#[test]
fn a_stream_that_fits_nowhere_holds_up_neither_the_drain_nor_the_removal_of_its_last_owner() {
    for is_dead in [false, true] {
        let mut cluster = with_shrunken_caches(request(&huge(0, 300_000)));
        let owner = cluster.owner(0);
        let others = Vec::from_iter((0..3).filter(|&anchor| anchor != owner));
        if is_dead {
            cluster.crash(owner);
        }
        cluster.finish(1);
        cluster.change(owner, AnchorChange::Drain);
        cluster.run(2 * TICK, &others);
        assert_eq!(cluster.loads()[owner as usize], 0, "the drain never finishes");
        assert_eq!(cluster.change(owner, AnchorChange::Forget), Outcome::AnchorChanged(Ok(())));
        assert!(cluster.running(0).orphaned);

        cluster.join(others[1]);
        cluster.run(SECOND, &others);
        cluster.finish(0);
        assert_eq!(cluster.progress(0), Some((1, finished(Finish::Stop))));
    }
}

/// Each cache still holds any one of the four streams, as a real anchor's must.
#[test]
fn a_stream_that_waits_for_room_in_shrunken_caches_gets_a_token_within_90_s() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|stream| drop(cluster.open(&huge(stream, 4_200)).unwrap()));
    for anchor in 0..3 {
        cluster.apply(Command::Join(Join { cache_tokens: 8_192, ..join(anchor) }));
    }
    let mut waiting = vec![0, 1, 2, 3];
    for _ in 0..90 {
        cluster.run(SECOND, &[0, 1, 2]);
        cluster.advance(false);
        waiting.retain(|&stream| cluster.running(stream).reply.is_empty());
    }
    assert!(waiting.len() < 2, "an anchor stood idle");
    assert!(waiting.is_empty(), "its client has waited for 90 s");
}

#[test]
fn no_stream_is_admitted_that_only_one_anchor_could_hold() {
    let mut cluster = Cluster::new();
    for anchor in 0..2 {
        cluster.apply(Command::Join(Join { cache_tokens: 100_000, ..join(anchor) }));
    }
    cluster.run(SECOND, &[0, 1, 2]);
    assert!(cluster.open(&huge(0, 110_000)).is_err());
    assert!(cluster.open(&huge(1, 50_000)).is_ok());
}

#[test]
fn a_stream_that_fits_nowhere_waits_only_until_it_times_out_or_is_cancelled() {
    let mut left = with_shrunken_caches(request(&huge(0, 300_000)));
    left.run(SHORTEST_TIME_OUT - 41 * SECOND, &[0, 1, 2]);
    assert_eq!(left.progress(0), Some((0, None)));
    left.run(2 * SECOND, &[0, 1, 2]);
    assert_eq!(left.progress(0), Some((0, Some(End::Cancelled))));
    let mut cancelled = with_shrunken_caches(request(&huge(0, 300_000)));
    cancelled.act(0, StreamAction::Cancel).unwrap();
    assert_eq!(cancelled.progress(0), Some((0, Some(End::Cancelled))));
}

#[test]
fn no_stream_is_moved_to_a_standby_that_has_left_the_cluster() {
    let mut cluster = busy(30, true);
    let its_own: Vec<u128> = cluster.state.streams_of(AnchorId(2)).map(|(id, _)| id.0).collect();
    its_own.into_iter().for_each(|stream| cluster.finish(stream));
    cluster.change(2, AnchorChange::Forget);
    cluster.run(SECOND, &[0, 1]);
    assert_eq!(cluster.loads(), [10, 10]);
}

#[test]
fn in_a_large_cluster_no_anchor_is_sent_far_more_copies_than_the_others() {
    let mut cluster = Cluster::new();
    (3..30).for_each(|anchor| cluster.join(anchor));
    for stream in 0..1200 {
        let length = 40 << (stream * 7 % 11 / 2);
        let prompt = vec![Token(stream as u32); length];
        cluster.submit(request_with(&opening(stream), prompt)).unwrap();
    }
    let copies = |anchor| -> usize {
        let running = cluster.state.streams().running().values();
        let mirrored = running.filter(|it| it.placement.standby == Some(AnchorId(anchor)));
        mirrored.map(|stream| stream.text_tokens() as usize).sum()
    };
    let copies: Vec<usize> = (0..30).map(copies).collect();
    let mean = copies.iter().sum::<usize>() / 30;
    assert!(copies.iter().all(|&tokens| tokens < mean * 5 / 4), "{copies:?}");
}

#[test]
fn a_panic_in_placement_refuses_new_streams_and_still_moves_the_accepted_ones() {
    let mut cluster = busy(30, true);
    // The state counts in blocks of another size, which makes every policy panic.
    cluster.planner = Planner::new(&Settings { block_tokens: 1 << 63, ..cluster.settings.clone() });
    cluster.crash(2);
    assert_eq!(cluster.loads(), [15, 15, 0]);
    assert!(cluster.planner.check(&cluster.state, &request(&opening(99))).is_err());
    assert!(matches!(cluster.open(&opening(99)), Err(Refusal::Full { .. })));
    assert!(!cluster.usage().has_room);
}

#[test]
fn there_is_room_for_a_newcomer_unless_no_anchor_could_take_its_request() {
    let mut cluster = Cluster::new();
    assert!(cluster.open_many(0, 0..2000) < 2000 && cluster.usage().has_room);
    cluster.crash(1);
    cluster.crash(2);
    assert!(cluster.open(&opening_by(CallerId(1), 5000)).is_err() && !cluster.usage().has_room);
}

#[test]
fn a_moved_reply_is_not_moved_again_because_of_a_prompt_that_will_be_served_after_it() {
    // On this CPU, one prompt takes over three seconds.
    let slow =
        LoadReport { prefill_tokens_per_s: 100.0, import_tokens_per_s: 30_000.0, ..MEASURED };
    let mut cluster = Cluster::with(|cluster| cluster.report = slow);
    for stream in 0..12 {
        cluster.open(&opening(stream)).unwrap();
        cluster.advance(true);
    }
    let crashed = cluster.open(&opening(12)).unwrap().owner;
    let survivors: Vec<u32> = (0..3).filter(|&anchor| anchor != crashed.0).collect();
    cluster.run(TICK, &survivors);
    cluster.crash(crashed.0);
    for &anchor in &survivors {
        let streams = cluster.state.streams_of(AnchorId(anchor));
        let replies = streams.filter(|(_, stream)| !stream.reply.is_empty());
        let mirrored = replies.map(|(id, it)| (id, it.placement.standby.unwrap())).collect();
        cluster.send(anchor, |heartbeat| heartbeat.mirrored = mirrored);
    }
    cluster.run(2 * TICK, &survivors);
    assert_eq!((0..12).map(|stream| cluster.running(stream).epoch).max(), Some(Epoch(1)));
}

#[test]
fn streams_that_share_their_prompts_in_pairs_all_fit_on_the_survivors() {
    let waiting_after_a_crash = |choices| {
        let mut cluster = Cluster::new();
        for number in 0..200_u32 {
            let mut opening = opening_by(CallerId((number % 4).into()), u128::from(number) << 32);
            (opening.choices, opening.chat.max_tokens) = (choices, Some(1_400));
            _ = cluster.submit_choices(request_with(&opening, vec![Token(number); 6_400]));
            cluster.advance(true);
        }
        cluster.crash(2);
        cluster.run(5 * SECOND, &[0, 1]);
        cluster.state.streams().running().values().filter(|stream| stream.orphaned).count()
    };
    assert_eq!(waiting_after_a_crash(1), 0);
    assert_eq!(waiting_after_a_crash(2), 0, "admitted streams have no room after one crash");
}

/// Bug 1780. Long prompts keep coming, so each owner always has a few whose copies have yet to arrive.
#[test]
#[should_panic(expected = "had no room on their standby")]
fn soon_after_an_anchors_return_long_chats_are_mirrored_to_standbys_that_have_room_for_them() {
    let open = |cluster: &mut Cluster, streams: Range<u128>| {
        for stream in streams {
            let opening = opening_by(CallerId(stream as u64), stream);
            cluster.submit(request_with(&opening, vec![Token(stream as u32); 4_200])).unwrap();
            cluster.advance(false);
        }
    };
    let mut cluster = Cluster::measured();
    open(&mut cluster, 0..160);
    cluster.crash(2);
    cluster.advance(false);
    cluster.join(2);
    for _ in 0..300 {
        cluster.run(TICK, &[0, 1, 2]);
        for owner in 0..3 {
            let copied = cluster.state.streams_of(AnchorId(owner)).skip(2);
            let copied = copied.filter_map(|(id, it)| Some((id, it.placement.standby?))).collect();
            cluster.send(owner, |heartbeat| heartbeat.mirrored = copied);
        }
    }
    let mirrored = cluster.state.streams_of(AnchorId(1)).filter(|(_, it)| it.mirrored);
    let standbys = Vec::from_iter(mirrored.map(|(id, it)| (id.0, it.placement.standby.unwrap().0)));
    assert!(standbys.len() > 40, "only {} streams were mirrored", standbys.len());
    cluster.crash(1);
    let displaced = standbys.iter().filter(|&&(stream, standby)| cluster.owner(stream) != standby);
    let (displaced, all) = (displaced.count(), standbys.len());
    assert!(displaced == 0, "{displaced} of {all} mirrored streams had no room on their standby");
}
