//! A decision has no effect if the state has changed before it is applied.

use super::*;

#[test]
fn a_heartbeat_voids_the_eviction_that_it_overtakes() {
    let mut cluster = Cluster::new();
    cluster.run(LEASE - 2 * TICK, &[0, 1]);
    let eviction = cluster.plan(TICK);
    cluster.send(2, |_| {});
    cluster.apply(eviction);
    assert_eq!(cluster.alive(), [0, 1, 2]);
}

#[test]
fn a_round_from_an_earlier_term_has_no_effect() {
    let mut cluster = Cluster::new();
    cluster.apply(submit(request(&opening(1))));
    let stale = cluster.plan(TICK);
    cluster.run(TICK, &[1, 0, 2]);
    cluster.act(1, StreamAction::Cancel).unwrap();
    let before = cluster.state.clone();
    cluster.apply(stale);
    assert_eq!(cluster.state, before);
}

#[test]
fn a_migration_that_is_applied_twice_happens_once() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..3);
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::Leave);
    let round = cluster.plan(TICK);
    (0..2).for_each(|_| drop(cluster.apply(round.clone())));
    assert_eq!(cluster.running(2).epoch, Epoch(1));
}

#[test]
fn a_stream_whose_chosen_owner_has_left_is_placed_by_the_next_round() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..2);
    cluster.apply(submit(request(&opening(2))));
    let round = cluster.plan(TICK);
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::Leave);
    cluster.apply(round);
    assert!(cluster.state.streams().is_pending(StreamId(2)));
    cluster.decide(TICK);
    assert_eq!(cluster.loads(), [2, 1, 0]);
}

#[test]
fn a_stream_that_is_erased_while_it_is_pending_never_starts() {
    let mut cluster = Cluster::new();
    cluster.apply(submit(request(&opening(1))));
    let round = cluster.plan(TICK);
    cluster.act(1, StreamAction::Erase).unwrap_err();
    cluster.apply(round);
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn a_decision_on_a_pending_request_is_not_applied_to_another_that_has_taken_its_id() {
    let small = request(&opening(1));
    let too_large = request_with(&opening(1), vec![Token(1); CACHE_TOKENS as usize]);
    for (first, second, is_admitted) in [(&small, &too_large, false), (&too_large, &small, true)] {
        let mut cluster = Cluster::new();
        cluster.apply(submit(first.clone()));
        let round = cluster.plan(TICK);
        cluster.act(1, StreamAction::Cancel).unwrap_err();
        cluster.apply(submit(second.clone()));
        cluster.apply(round);
        cluster.decide(TICK);
        assert_eq!(cluster.progress(1).is_some(), is_admitted);
    }
}

#[test]
fn a_token_voids_the_time_out_that_it_overtakes() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.run(SHORTEST_TIME_OUT - TICK, &[0, 1, 2]);
    let time_out = cluster.plan(TICK);
    assert!(format!("{time_out:?}").contains("TimeOut"));
    cluster.advance(false);
    cluster.apply(time_out);
    assert_eq!(cluster.progress(1), Some((1, None)));
}

#[test]
fn a_stream_whose_chosen_standby_has_left_starts_without_one() {
    let mut cluster = Cluster::new();
    cluster.apply(submit(request(&opening(1))));
    let round = cluster.plan(TICK);
    [1, 2]
        .into_iter()
        .for_each(|anchor| drop(cluster.send(anchor, |it| it.intent = Intent::Leave)));
    cluster.apply(round);
    assert_eq!((cluster.owner(1), cluster.running(1).placement.standby), (0, None));
}

#[test]
fn requests_that_are_only_logged_are_admitted_by_the_round_that_follows_them() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.apply(submit(request(&opening(2))));
    let logged = [1, 2, 3, 3, 4].map(|stream| request(&opening(stream)));
    let round = cluster.plan_ahead(Duration::ZERO, &logged);
    logged.into_iter().for_each(|request| drop(cluster.apply(submit(request))));
    cluster.apply(round);
    assert_eq!(cluster.state.streams().running().len(), 4);
}

#[test]
fn a_decision_for_a_request_that_was_never_committed_admits_no_other() {
    let mut cluster = Cluster::new();
    let round = cluster.plan_ahead(Duration::ZERO, &[request(&opening(1))]);
    cluster.apply(submit(request_with(&opening(1), vec![Token(1); 2 * PROMPT_TOKENS])));
    cluster.apply(round);
    assert!(cluster.state.streams().is_pending(StreamId(1)));
    cluster.decide(Duration::ZERO);
    assert_eq!(cluster.running(1).request.prompt_tokens(), 2 * PROMPT_TOKENS as u64);
}
