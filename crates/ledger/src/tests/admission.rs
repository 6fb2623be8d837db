use protocol::serving::Limit;

use super::*;

const RESERVATION: u64 = PROMPT_TOKENS as u64 + MAX_TOKENS as u64;

#[test]
fn a_repeat_finds_its_stream_and_another_body_conflicts() {
    let mut cluster = Cluster::new();
    let first = cluster.open(&opening(1)).unwrap();
    assert_eq!(cluster.open(&opening(1)), Ok(first.clone()));
    assert_eq!(cluster.loads(), [1, 0, 0]);
    assert_eq!(
        cluster.open(&OpenStream { privacy: Privacy::Private, ..opening(1) }),
        Err(Refusal::Conflict)
    );
    cluster.finish(1);
    let resumed = cluster.open(&OpenStream { resuming: true, ..opening(1) });
    assert_eq!(resumed, Ok(Opened { committed: Position(1), ended: true, ..first }));
    assert_eq!(cluster.open(&next_turn(1, 1)), Err(Refusal::Conflict));
}

#[test]
fn one_caller_gets_six_hundred_streams_and_still_leaves_room_for_others() {
    let mut cluster = Cluster::new();
    assert!(cluster.open_many(1, 0..2000) >= 600);
    assert!(matches!(cluster.open(&opening_by(CallerId(1), 2000)), Err(Refusal::Full { .. })));
    assert_eq!(cluster.open_many(2, 3000..3100), 100);
}

#[test]
fn a_caller_at_its_quota_can_find_its_streams_and_start_another_once_one_has_ended() {
    let (mut cluster, at_once) = (Cluster::new(), 2.try_into().unwrap());
    let limited = |stream| OpenStream { at_once: Some(at_once), ..opening(stream) };
    assert_eq!(cluster.open_many(9, 10..20), 10);
    cluster.open(&limited(1)).unwrap();
    cluster.open(&limited(2)).unwrap();
    assert_eq!(cluster.open(&limited(3)), Err(Refusal::OverQuota { at_once }));
    cluster.open(&limited(1)).unwrap();
    cluster.finish(2);
    cluster.open(&limited(3)).unwrap();
}

#[test]
fn patrons_have_one_share_between_them_however_many_sessions_they_make_up() {
    let mut cluster = Cluster::new();
    let as_patron = |n: u64| opening_by(CallerId::of_patron(n), n.into());
    let admitted = cluster.submit_all((0..2000).map(|n| request(&as_patron(n))));
    assert_eq!(admitted, Cluster::new().open_many(1, 0..2000));
    assert_eq!(cluster.open_many(2, 3000..3100), 100);
}

#[test]
fn two_anchors_can_hold_all_that_three_admit() {
    let mut cluster = Cluster::new();
    let own_key = |n: u64| request(&opening_by(CallerId(n), n.into()));
    let admitted = cluster.submit_all((0..2000).map(own_key));
    assert_eq!(admitted as u64, 2 * CACHE_TOKENS / RESERVATION - 1);
    cluster.run(Duration::from_secs(1), &[0, 1]);
    assert_eq!(cluster.loads(), [571, 570, 0]);
    assert!(cluster.open(&opening(0)).is_ok(), "a full ledger still finds a stream that it holds");
    cluster.finish(0);
    assert_eq!(cluster.open_many(5000, 5000..5002), 1);
}

#[test]
fn however_large_the_streams_every_one_of_a_dead_anchors_fits_on_a_survivor_at_once() {
    for (step, victim) in (1..60).zip([1, 2].into_iter().cycle()) {
        let mut cluster = Cluster::new();
        for stream in 0..12 {
            let mut large = opening_by(CallerId(stream.into()), stream.into());
            large.chat.max_tokens = Some(20_000 + (stream + 1) * step * 7_919 % 260_000);
            _ = cluster.open(&large);
        }
        cluster.crash(victim);
        assert!(
            cluster.state.streams().running().values().all(|stream| !stream.orphaned),
            "step {step}"
        );
    }
}

#[test]
fn a_private_chat_stays_private_after_its_streams_are_erased() {
    let mut cluster = Cluster::new();
    cluster.open(&OpenStream { privacy: Privacy::Private, ..opening(1) }).unwrap();
    cluster.finish(1);
    cluster.run(2 * RETENTION, &[0, 1, 2]);
    cluster.open(&next_turn(1, 2)).unwrap();
    cluster.open(&OpenStream { caller: CallerId(9), ..next_turn(1, 3) }).unwrap();
    assert_eq!(cluster.running(2).request.privacy, Privacy::Private);
    assert_eq!(cluster.running(3).request.privacy, Privacy::Open);
}

#[test]
fn a_chat_is_as_private_as_its_strictest_turn_so_far() {
    use Privacy::{Open, Private, Trusted};
    let mut cluster = Cluster::new();
    let turns =
        [(Open, Open), (Trusted, Trusted), (Open, Trusted), (Private, Private), (Trusted, Private)];
    for (stream, (privacy, expected)) in (2..).zip(turns) {
        cluster.open(&OpenStream { privacy, ..next_turn(1, stream) }).unwrap();
        assert_eq!(cluster.running(stream).request.privacy, expected);
        cluster.finish(stream);
    }
}

#[test]
fn a_model_with_large_blocks_admits_only_the_streams_that_two_anchors_have_blocks_for() {
    let mut cluster = Cluster::with(|cluster| cluster.settings.block_tokens = CACHE_TOKENS / 4);
    assert_eq!((0..20).map(|n| cluster.open_many(n, n.into()..(n + 1).into())).sum::<usize>(), 8);
}

#[test]
fn a_request_that_no_anchor_could_ever_hold_is_told_so() {
    let mut huge = opening(1);
    huge.chat.max_tokens = Some(CACHE_TOKENS as u32);
    assert!(matches!(Cluster::new().open(&huge), Err(Refusal::Invalid { .. })));
}

fn of_length(stream: u128, account: AccountId, prompt_tokens: usize) -> StreamRequest {
    let prompt = vec![Token(stream as u32); prompt_tokens];
    StreamRequest { account, ..request_with(&opening(stream), prompt) }
}

/// Asks for prompts of 8,000 tokens on 64 connections, and counts those that were admitted.
fn flood(cluster: &mut Cluster, account: AccountId, first: u128) -> usize {
    cluster.submit_all((first..first + 64).map(|stream| of_length(stream, account, 8000)))
}

#[test]
fn what_could_not_start_within_five_seconds_is_refused_until_the_queue_has_moved() {
    let mut cluster = Cluster::measured();
    assert_eq!(flood(&mut cluster, AccountId(1), 0), 3 * 7, "the seventh waits for 48,000 tokens");
    cluster.advance(false);
    assert_eq!(flood(&mut cluster, AccountId(1), 100), 3 * 7);
}

#[test]
fn an_anchor_that_has_yet_to_measure_itself_is_not_given_all_that_the_others_refuse() {
    let mut cluster = Cluster::measured();
    cluster.join(2);
    assert_eq!(flood(&mut cluster, AccountId(1), 0), 3 * 7);
}

#[test]
fn one_accounts_queue_of_long_prompts_refuses_no_one_else_whatever_their_length() {
    let mut cluster = Cluster::measured();
    flood(&mut cluster, AccountId(1), 0);
    let others = (100..130).map(|n| of_length(n, AccountId(n as u64 % 10 + 2), 300));
    assert_eq!(cluster.submit_all(others), 30);
    assert!(cluster.submit(of_length(200, AccountId(2), 8000)).is_ok());
    assert!(cluster.submit(of_length(201, AccountId(1), 10)).is_err());
}

#[test]
fn a_flood_among_other_accounts_streams_is_admitted_only_at_its_share_of_the_prefill_rate() {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 100..130);
    cluster.advance(false);
    assert_eq!(flood(&mut cluster, AccountId(1), 0), 3 * 2);
}

#[test]
fn on_a_slow_model_one_document_does_not_get_its_accounts_next_request_refused() {
    let admitted = |prefill_burst_tokens| {
        let report = LoadReport { prefill_tokens_per_s: 700.0, prefill_burst_tokens, ..MEASURED };
        let mut cluster = Cluster::with(|cluster| cluster.report = report);
        cluster.open_many(0, 100..130);
        cluster.advance(false);
        cluster.submit_all((0..6).map(|stream| of_length(stream, AccountId(1), 1000)))
    };
    assert_eq!([admitted(7000.0), admitted(0.0)], [6, 3]);
}

#[test]
fn a_very_slow_model_still_queues_a_few_documents() {
    let report = LoadReport { prefill_tokens_per_s: 150.0, prefill_burst_tokens: 8e3, ..MEASURED };
    let mut cluster = Cluster::with(|cluster| cluster.report = report);
    let admitted = cluster.submit_all((0..100).map(|stream| of_length(stream, AccountId(1), 1000)));
    assert_eq!(admitted, 3 * 6);
}

#[test]
fn a_flash_crowd_is_cut_off_at_five_seconds_and_its_long_prompts_fare_no_worse() {
    let mut cluster = Cluster::measured();
    let length = |n| if n % 10 == 0 { 4000 } else { 200 };
    let admitted =
        cluster.submit_all((0..1000).map(|n| of_length(n, AccountId(n as u64), length(n))));
    let lengths =
        || cluster.state.streams().running().values().map(|stream| stream.request.prompt_tokens());
    assert!((150_000..165_000).contains(&lengths().sum::<u64>()));
    assert_eq!(lengths().filter(|&tokens| tokens == 4000).count(), admitted.div_ceil(10));
}

#[test]
fn admission_believes_an_anchor_about_how_much_it_has_left_to_prefill() {
    let mut cluster = Cluster::measured();
    flood(&mut cluster, AccountId(1), 0);
    let load =
        Load { report: LoadReport { prefill_backlog_tokens: 100, ..MEASURED }, revision: 99 };
    cluster.send(2, |heartbeat| heartbeat.load = load);
    assert_eq!(cluster.submit(of_length(100, AccountId(1), 100)).unwrap().owner, AnchorId(2));
}

#[test]
fn an_address_that_fills_its_share_with_unread_streams_leaves_room_for_other_patrons() {
    let from = |address, stream| {
        let mut opening = opening_by(CallerId::of_patron(stream as u64), stream);
        opening.chat.max_tokens = Some(8192 - PROMPT_TOKENS as u32);
        request(&OpenStream { account: AccountId::of_address(address), ..opening })
    };
    let mut cluster = Cluster::new();
    assert_eq!(cluster.submit_all((0..1100).map(|n| from(10, n))), 48, "half of the room");
    assert_eq!(cluster.submit_all((2000..2030).map(|n| from(n as u64 * 2, n))), 30);
}

#[test]
fn while_others_are_served_an_address_gets_few_long_replies_but_many_ordinary_ones() {
    let admitted = |max_tokens| {
        let from_one_address = |stream| {
            let mut opening = opening_by(CallerId::of_patron(stream as u64), stream);
            opening.chat.max_tokens = Some(max_tokens);
            request(&OpenStream { account: AccountId::of_address(10), ..opening })
        };
        let mut cluster = Cluster::new();
        cluster.open(&opening(9999)).unwrap();
        cluster.submit_all((0..128).map(from_one_address))
    };
    assert_eq!(admitted(4000), 28, "their contexts would grow to an eighth of the cache");
    assert_eq!(admitted(model::DEFAULT_MAX_TOKENS), admitted(1), "only prefill limits these");
}

#[test]
fn one_address_is_held_to_an_eighth_of_the_prefill_and_the_cache_while_others_are_served() {
    let address = AccountId::of_address(7);
    assert_eq!(flood(&mut Cluster::measured(), address, 0), 3 * 7, "alone it may use everything");

    let mut cluster = Cluster::measured();
    cluster.open(&opening(9999)).unwrap();
    let mut admitted = Vec::new();
    for round in 0..6 {
        admitted.push(flood(&mut cluster, address, round * 100));
        assert!(cluster.submit(of_length(round * 100 + 99, AccountId::of_address(8), 50)).is_ok());
        cluster.advance(false);
        cluster.run(5 * SECOND + TICK, &[0, 1, 2]);
    }
    assert_eq!(admitted, [3, 3, 3, 3, 1, 0]);
}

#[test]
fn a_refusal_names_the_limit_that_was_met() {
    let limit_for = |cluster: &mut Cluster, account, tokens| match cluster
        .submit(of_length(9000, account, tokens))
    {
        Err(Refusal::Full { limit, .. }) => limit,
        other => panic!("{other:?}"),
    };
    assert_eq!(limit_for(&mut full(), AccountId(9000), 1000), Limit::KvCache);

    let mut cluster = Cluster::new();
    cluster.open_many(1, 0..2000);
    assert_eq!(limit_for(&mut cluster, AccountId(1), 1000), Limit::KvShare);

    let mut cluster = Cluster::measured();
    flood(&mut cluster, AccountId(1), 0);
    assert_eq!(limit_for(&mut cluster, AccountId(1), 10), Limit::Prefill);

    let (mut cluster, address) = (Cluster::measured(), AccountId::of_address(7));
    cluster.open(&opening(9999)).unwrap();
    flood(&mut cluster, address, 0);
    assert_eq!(limit_for(&mut cluster, address, 10), Limit::AddressPrefill);
}

/// A cluster with as many streams as it has room for, each from a key of its own.
fn full() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.submit_all((0..2000).map(|n| request(&opening_by(CallerId(n), n.into()))));
    cluster
}

#[test]
fn a_request_that_only_just_misses_waits_for_the_next_room_and_no_later_one_takes_it() {
    let mut cluster = full();
    cluster.finish(0);
    let large = of_length(5000, AccountId(5000), 1000);
    assert_eq!(cluster.planner.check(&cluster.state, &large), Ok(()));
    assert_eq!(cluster.submit_all([large].into_iter()), 0);
    assert_eq!(cluster.open_many(5001, 5001..5002), 0, "it would fit, but is second in the queue");
    (1..4).for_each(|stream| cluster.finish(stream));
    cluster.run(TICK, &[0, 1, 2]);
    assert!([5000, 5001].iter().all(|&it| cluster.progress(it).is_some()));
}

#[test]
fn a_waiting_request_keeps_no_room_from_an_account_that_holds_less() {
    let mut cluster = Cluster::new();
    let large = |key: u64, n: u128| {
        let mut opening = opening_by(CallerId(key), n);
        opening.chat.max_tokens = Some(7_900);
        request(&opening)
    };
    assert_eq!(cluster.submit_all((0..60).map(|n| large(1, n))), 60);
    cluster.open(&opening(1000)).unwrap();
    cluster.finish(1000);
    cluster.submit_all((100..200).map(|n| large(2, n)));
    assert!(cluster.state.streams().pending().count() > 0);

    let small = request(&opening_by(CallerId(3), 300));
    assert_eq!(cluster.planner.check(&cluster.state, &small), Ok(()));
    assert_eq!(cluster.submit_all([small].into_iter()), 1);
}

#[test]
fn the_queue_for_room_is_short_and_no_request_waits_in_it_for_long() {
    let mut cluster = full();
    assert!(
        cluster.open(&opening(5000)).is_err() && cluster.state.streams().pending().count() == 0
    );

    cluster.finish(0);
    cluster.submit_all((6000..7000).map(|n| of_length(n, AccountId(n as u64), 10_000)));
    assert_eq!(cluster.state.streams().pending().count(), 1);
    assert!(cluster.planner.check(&cluster.state, &of_length(1, AccountId(1), 10_000)).is_err());
    for stream in 1..=5 {
        cluster.finish(stream);
        cluster.run(SECOND / 2, &[0, 1, 2]);
    }
    assert!(matches!(
        cluster.state.streams().get(StreamId(6000)),
        Some(Stream::Refused(Refusal::Full { .. }))
    ));
}

#[test]
fn no_request_waits_for_room_that_a_few_large_streams_hold() {
    let mut cluster = Cluster::new();
    let large = |n| {
        let mut opening = opening_by(CallerId(n), n.into());
        opening.chat.max_tokens = Some(37_800);
        request(&opening)
    };
    assert_eq!(cluster.submit_all((0..19).map(large)), 19);
    cluster.open(&opening(100)).unwrap();
    cluster.finish(100);
    // It misses by about 1/200 of the cache.
    assert!(matches!(cluster.submit(large(19)), Err(Refusal::Full { .. })));
}

/// Opens streams for one key until it is refused, and counts them. They have short prompts, so that
/// only the time of a pass limits them.
fn fill_passes(cluster: &mut Cluster, key: u64, most: u128) -> usize {
    let short = |n| {
        let mut opening = opening_by(CallerId(key), n);
        opening.chat.max_tokens = Some(16);
        request_with(&opening, vec![Token(n as u32); 2])
    };
    let first =
        u128::from(key) * 100_000 + cluster.state.streams().running().len() as u128 * 5_000_000;
    cluster.submit_all((first..first + most).map(short))
}

#[test]
fn one_keys_short_streams_would_still_decode_at_the_least_speed_after_a_failure() {
    let mut cluster = Cluster::measured();
    let each = fill_passes(&mut cluster, 1, 3000) as f32 / 2.0;
    let pass = MEASURED.token_s * (MEASURED.pass_cost + each);
    assert!((0.065..=1.0 / 15.0).contains(&pass), "{pass}");
    assert!(cluster.usage().reserved_tokens < CACHE_TOKENS / 10);
}

#[test]
fn a_key_that_has_filled_the_passes_gives_way_to_others_until_their_shares_are_equal() {
    let mut cluster = Cluster::measured();
    let on_two = fill_passes(&mut cluster, 1, 3000);
    let half_of_three = on_two * 3 / 4;
    assert!(fill_passes(&mut cluster, 2, 3000).abs_diff(half_of_three) <= 1);
    assert_eq!(fill_passes(&mut cluster, 3, 100), 100);
    assert_eq!(fill_passes(&mut cluster, 1, 1), 0);
}

#[test]
fn an_anchor_that_has_just_come_back_adds_no_time_until_it_has_stayed() {
    let mut cluster = Cluster::with(|cluster| {
        cluster.report = MEASURED;
    });
    cluster.crash(2);
    let others: usize = (1..=3).map(|key| fill_passes(&mut cluster, key, 300)).sum();
    let on_two = others + fill_passes(&mut cluster, 4, 3000);
    assert!((1400..1420).contains(&on_two), "{on_two}");
    cluster.join(2);
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(fill_passes(&mut cluster, 4, 100), 0);
    cluster.run(30 * SECOND, &[0, 1, 2]);
    assert_eq!(fill_passes(&mut cluster, 4, 100), 100);
}

#[test]
fn one_key_has_time_for_six_hundred_of_the_benchmarks_streams_in_the_middle_of_their_replies() {
    let mut cluster = Cluster::measured();
    assert_eq!(cluster.open_many(1, 0..300), 300);
    (0..MAX_TOKENS - 1).for_each(|_| cluster.advance(false));
    assert_eq!(cluster.open_many(1, 300..600), 300);
}

#[test]
fn a_model_that_is_too_slow_for_the_least_speed_still_runs_large_batches() {
    let admitted = |token_s, pass_cost| {
        let report = LoadReport { token_s, pass_cost, context_token_cost: 1e-9, ..MEASURED };
        fill_passes(&mut Cluster::with(|cluster| cluster.report = report), 1, 3000)
    };
    assert_eq!(admitted(5e-3, 18.0), 600, "an 8B model on a CPU");
    assert_eq!(admitted(5e-4, 200.2), 600, "a model that takes 100 ms for a lone stream");
}

#[test]
fn anchors_that_have_been_slowed_admit_only_the_promised_streams_and_callers_that_use_little() {
    for slower in [1.7, 4.0] {
        let report = LoadReport { token_s: slower * MEASURED.token_s, ..MEASURED };
        let mut cluster = Cluster::with(|cluster| cluster.report = report);
        assert_eq!(fill_passes(&mut cluster, 1, 3000), 600, "{slower} times slower");
        assert_eq!(fill_passes(&mut cluster, 2, 10), 10, "{slower} times slower");
    }
}

#[test]
fn a_key_that_holds_just_over_a_third_of_the_cache_may_use_nearly_all_that_is_left() {
    let mut cluster = Cluster::new();
    cluster.submit_all((0..730).map(|n| request(&opening_by(CallerId(n + 2), n.into()))));
    let held = cluster.open_many(1, 1000..2000) as u64 * RESERVATION;
    let Usage { reserved_tokens, capacity_tokens, .. } = cluster.usage();
    assert!(held > capacity_tokens / 3 && reserved_tokens > capacity_tokens / 100 * 99);
}

/// Bug 1651.
#[test]
#[should_panic(expected = "too few streams were admitted")]
fn six_hundred_chats_that_set_no_max_tokens_are_admitted() {
    let admitted = |max_tokens| {
        Cluster::new().submit_all((0..600).map(|stream| {
            let mut opening = opening_by(CallerId(stream as u64 % 4), stream);
            opening.chat.max_tokens = Some(max_tokens);
            request_with(&opening, vec![Token(stream as u32); 700])
        }))
    };
    assert_eq!(admitted(MAX_TOKENS), 600);
    let admitted = admitted(model::DEFAULT_MAX_TOKENS);
    assert!(admitted >= 600, "too few streams were admitted: {admitted}");
}

/// The scheduler counts each token that it scores as three of prefill.
#[test]
fn an_echoed_prompt_that_could_not_start_within_five_seconds_is_refused() {
    let mut cluster = Cluster::measured();
    let admitted = cluster.submit_all((0..64).map(|stream| {
        let mut echoed = Request::clone(&of_length(stream, AccountId(1), 8000).generation);
        (echoed.extras.echo, echoed.logprobs) = (true, Some(0));
        StreamRequest::new(&opening(stream), echoed, 0)
    }));
    assert!(admitted >= 3, "an idle anchor refused an echoed prompt");
    let ahead = cluster.loads().into_iter().max().unwrap() - 1;
    let wait_s = (ahead * 3 * 8000) as f32 / MEASURED.prefill_tokens_per_s;
    assert!(wait_s <= 5.0, "an admitted prompt would wait {wait_s} s to start");
}
