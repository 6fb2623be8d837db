//! The choices of a completion are admitted, kept and erased together.

use super::*;

fn completion(choices: u8) -> OpenStream {
    OpenStream { choices, label: vec![choices].into(), ..opening(1) }
}

fn choice(index: u8) -> u128 {
    StreamId(1).choice(index).0
}

fn held(cluster: &Cluster) -> usize {
    StreamId(1).choices().filter(|it| cluster.progress(it.0).is_some()).count()
}

#[test]
fn each_choice_has_the_next_seed_and_its_own_ticket_key_and_a_repeat_finds_them_all() {
    let mut cluster = Cluster::new();
    let opened = cluster.submit_choices(request(&completion(3))).unwrap();
    let first = opened[0].seed;
    assert_eq!(Vec::from_iter(opened.iter().map(|it| it.seed)), [first, first + 1, first + 2]);
    for (index, seed) in (0..3).zip(first..) {
        let chat = Chat { seed: Some(seed), ..opening(1).chat };
        let alone = chat.prepare(&*stand_in::Weights::built_in().tokenizer(), 1024, 0).unwrap();
        assert_eq!(cluster.running(choice(index)).request.generation.sampling, alone.sampling);
    }
    let keys = [0, 1, 2].map(|index| cluster.running(choice(index)).request.ticket_key.0);
    assert_eq!(BTreeSet::from(keys).len(), 3);

    cluster.finish(choice(1));
    let repeated = cluster.submit_choices(request(&completion(3))).unwrap();
    assert_eq!(Vec::from_iter(repeated.iter().map(|it| it.ended)), [false, true, false]);
    assert_eq!(cluster.open(&completion(2)), Err(Refusal::Conflict));
}

/// Bug 539.
#[test]
fn nothing_runs_for_a_request_whose_last_choice_was_refused() {
    let mut large = completion(16);
    large.chat.max_tokens = Some(60_000);
    let limited = OpenStream { at_once: Some(15.try_into().unwrap()), ..completion(16) };
    for refused in [large, limited] {
        let mut cluster = Cluster::new();
        cluster.apply(submit(request(&refused)));
        // The room that its first choices would have taken is free for the same round's next request.
        let fitting = OpenStream { stream: StreamId(2), choices: 6, ..refused.clone() };
        assert_eq!(cluster.submit_all([request(&fitting)].into_iter()), 6);
        assert!(matches!(
            cluster.open(&refused),
            Err(Refusal::Invalid { field, .. }) if field == "n"
        ));
        assert!(cluster.planner.check(&cluster.state, &request(&refused)).is_err());
        assert_eq!(held(&cluster), 0);

        cluster.act(2, StreamAction::Erase).unwrap_err();
        cluster.open(&OpenStream { choices: 6, ..refused }).unwrap();
        assert_eq!(held(&cluster), 6);
    }
}

#[test]
fn no_choice_starts_if_the_owner_of_one_leaves_before_the_decision_is_applied() {
    for leaver in 0..3 {
        let mut cluster = Cluster::new();
        cluster.apply(submit(request(&completion(16))));
        let round = cluster.plan(Duration::ZERO);
        cluster.send(leaver, |heartbeat| heartbeat.intent = Intent::Leave);
        cluster.apply(round);
        assert!([0, 16].contains(&held(&cluster)));
        cluster.decide(Duration::ZERO);
        assert_eq!((held(&cluster), cluster.loads()[leaver as usize]), (16, 0));
    }
}

#[test]
fn choices_on_one_anchor_share_the_prefill_of_their_prompt() {
    let mut cluster = Cluster::measured();
    cluster.open(&completion(16)).unwrap();
    let prefill = |index| cluster.running(choice(index)).wait.unwrap().prefill_tokens;
    let owners = cluster.loads().iter().filter(|&&streams| streams > 0).count();
    assert_eq!((0..16).map(prefill).sum::<u64>(), (owners * PROMPT_TOKENS) as u64);
}

#[test]
fn choices_are_not_refused_for_waiting_on_the_prefill_of_their_own_prompt() {
    let long = request_with(&completion(8), vec![Token(7); 60_000]);
    assert_eq!(Cluster::measured().submit_choices(long).map(|it| it.len()), Ok(8));
}

#[test]
fn erasing_a_completion_ends_all_its_choices_and_stops_those_still_on_their_way() {
    for is_admitted in [true, false] {
        let mut cluster = Cluster::new();
        cluster.apply(submit(request(&completion(3))));
        if is_admitted {
            cluster.decide(TICK);
            cluster.finish(choice(1));
        }
        cluster.act(1, StreamAction::Erase).unwrap_err();
        cluster.decide(TICK);
        assert_eq!(cluster.open(&completion(3)), Err(Refusal::Erased));
        assert_eq!((cluster.loads(), held(&cluster)), (vec![0, 0, 0], 0));
    }
}

#[test]
fn the_choices_of_a_completion_expire_together_after_the_last_has_ended() {
    let mut cluster = Cluster::new();
    cluster.open(&completion(3)).unwrap();
    (0..2).for_each(|index| cluster.finish(choice(index)));
    cluster.run(2 * RETENTION, &[0, 1, 2]);
    cluster.finish(choice(2));
    cluster.run(RETENTION - TICK, &[0, 1, 2]);
    assert_eq!(held(&cluster), 3);
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(held(&cluster), 0);
}

#[test]
fn an_idle_cluster_admits_any_choices_or_says_that_it_never_will_and_a_busy_one_agrees() {
    for (choices, max_tokens) in (2..=16).flat_map(|n| [100, 30_000, 60_000].map(|it| (n, it))) {
        for at_once in [None, 4.try_into().ok()] {
            let mut asked = OpenStream { at_once, ..completion(choices) };
            asked.chat.max_tokens = Some(max_tokens);
            let is_invalid = |it: &Result<_, _>| matches!(it, Err(Refusal::Invalid { .. }));
            let when_idle = Cluster::new().submit_choices(request(&asked));
            assert!(when_idle.is_ok() || is_invalid(&when_idle), "{when_idle:?}");
            let mut busy = Cluster::new();
            busy.open(&OpenStream { stream: StreamId(2), ..opening(1) }).unwrap();
            assert_eq!(is_invalid(&busy.submit_choices(request(&asked))), is_invalid(&when_idle));
        }
    }
}

#[test]
fn owners_are_given_each_choice_with_a_rank_of_its_own_even_once_others_have_ended() {
    let mut cluster = Cluster::new();
    cluster.submit_choices(request(&completion(5))).unwrap();
    cluster.finish(choice(1));
    let owned = (0..3).flat_map(|anchor| super::checksums::taken_by(&cluster, AnchorId(anchor)));
    let ranks = BTreeSet::from_iter(owned.map(|it| (it.choice.rank, it.choice.choices)));
    assert_eq!(ranks, [0, 2, 3, 4].map(|rank| (rank, 5)).into());
}
