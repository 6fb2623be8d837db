//! A request with several choices that is refused can be repeated later. Bug 525.

use std::num::NonZeroU32;

use super::holders::{OPENER, release};
use super::operator::{NEW, OLD};
use super::*;

const AT_ONCE: NonZeroU32 = NonZeroU32::new(3).unwrap();
const OVER_QUOTA: Result<Opened, Refusal> = Err(Refusal::OverQuota { at_once: AT_ONCE });

fn id(index: u8) -> u128 {
    StreamId(1).choice(index).0
}

/// One of three choices.
fn choice(index: u8) -> OpenStream {
    OpenStream { choices: 3, at_once: Some(AT_ONCE), ..opening(id(index)) }
}

fn open_another(cluster: &mut Cluster, stream: u128) {
    cluster.open(&OpenStream { background: true, ..opening(stream) }).unwrap();
}

/// Stream 2 took the last place between the second choice and the third. It has since finished, and
/// the grace has passed.
fn with_a_refused_choice() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open(&choice(0)).unwrap();
    cluster.open(&choice(1)).unwrap();
    cluster.append(append(id(0), 0, 0..5));
    open_another(&mut cluster, 2);
    assert_eq!(cluster.open(&choice(2)), OVER_QUOTA);
    cluster.finish(2);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert_eq!(cluster.state.running().len(), 0);
    cluster
}

fn release_both(cluster: &mut Cluster) {
    (0..2).for_each(|index| release(cluster, id(index), OPENER));
}

#[test]
fn no_choice_starts_unless_the_quota_has_places_for_all() {
    let mut cluster = Cluster::new();
    open_another(&mut cluster, 2);
    assert_eq!(cluster.open(&choice(0)), OVER_QUOTA);
    cluster.finish(2);
    cluster.open(&choice(0)).unwrap();
    assert_eq!(cluster.submit_all((1..3).map(|index| request(&choice(index)))), 2);
}

#[test]
fn a_late_repeat_of_a_refused_request_runs_every_choice() {
    for is_released in [true, false] {
        let mut cluster = with_a_refused_choice();
        if is_released {
            release_both(&mut cluster);
        }
        for index in 0..3 {
            let opened = cluster.open(&choice(index)).unwrap();
            assert_eq!((opened.ended, opened.abandoned), (false, false));
        }
        let progress = [0, 1, 2].map(|index| cluster.progress(id(index)));
        assert_eq!(progress, [5, 0, 0].map(|tokens| Some((tokens, None))));
    }
}

#[test]
fn a_choice_is_revived_although_the_missing_one_is_admitted_before_it_is_asked_for() {
    let mut cluster = with_a_refused_choice();
    release_both(&mut cluster);
    cluster.open(&choice(2)).unwrap();
    cluster.open(&choice(1)).unwrap();
    cluster.run(2 * TICK, &[0, 1, 2]);
    assert_eq!(cluster.state.running().len(), 3);
}

#[test]
fn a_repeat_of_a_refused_request_takes_no_key_over_its_quota() {
    let mut cluster = with_a_refused_choice();
    release_both(&mut cluster);
    (3..6).for_each(|stream| open_another(&mut cluster, stream));
    cluster.open(&choice(0)).unwrap();
    assert_eq!(cluster.open(&choice(2)), OVER_QUOTA);
    assert_eq!(cluster.state.running().len(), 3);

    (3..6).for_each(|stream| cluster.finish(stream));
    cluster.open(&choice(2)).unwrap();
    assert!((0..3).all(|index| cluster.state.running().contains_key(&StreamId(id(index)))));
}

#[test]
fn the_choices_of_a_refused_request_can_give_up_their_storage_until_it_is_repeated() {
    let droppable = |cluster: &Cluster| {
        cluster.state.ended().droppable(choice(0).account, cluster.state.retention_now()).count()
    };
    let mut cluster = with_a_refused_choice();
    let before = droppable(&cluster);
    release_both(&mut cluster);
    assert_eq!((droppable(&cluster), cluster.state.unfinished_streams()), (before + 2, 0));
    cluster.apply(submit(request(&choice(0))));
    assert_eq!(droppable(&cluster), before);
}

#[test]
fn the_choices_of_an_accepted_request_are_cancelled_when_they_are_released() {
    let mut cluster = Cluster::new();
    (0..3).for_each(|index| drop(cluster.open(&choice(index)).unwrap()));
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    release_both(&mut cluster);
    assert!(cluster.open(&choice(0)).unwrap().ended);
}

#[test]
fn a_repeat_of_a_refused_request_is_told_that_it_is_gone_after_a_change_of_model() {
    let first = |model| StreamRequest { model: Some(model), ..request(&choice(0)) };
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, OLD));
    cluster.submit(first(OLD)).unwrap();
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    release(&mut cluster, id(0), OPENER);
    cluster.order(OLD, NEW, true);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.state.target.model, Some(NEW));
    assert_eq!(cluster.submit(first(NEW)), Err(Refusal::Erased));
}

/// Bug 540.
#[test]
fn choices_that_finished_before_a_change_of_model_are_not_joined_by_the_new_models() {
    let under = |model, index| StreamRequest { model: Some(model), ..request(&choice(index)) };
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, OLD));
    cluster.submit(under(OLD, 0)).unwrap();
    cluster.finish(id(0));
    cluster.order(OLD, NEW, true);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, NEW));
    assert_eq!(cluster.submit(under(NEW, 1)), Err(Refusal::Erased));

    cluster.run(SECOND, &[0, 1, 2]);
    let later = |index| StreamRequest { stream: StreamId(2).choice(index), ..under(NEW, index) };
    cluster.submit(later(0)).unwrap();
    cluster.finish(later(0).stream.0);
    cluster.submit(later(1)).unwrap();
}

/// Bug 539.
#[test]
#[should_panic(expected = "a refused request has streams")]
fn nothing_runs_for_a_request_whose_last_choice_was_refused() {
    let mut cluster = Cluster::new();
    (0..2).for_each(|index| drop(cluster.open(&choice(index)).unwrap()));
    open_another(&mut cluster, 2);
    let is_refused = cluster.open(&choice(2)).is_err();
    cluster.run(SECOND, &[0, 1, 2]);
    let is_running = cluster.state.running().contains_key(&StreamId(id(0)));
    assert!(!(is_refused && is_running), "a refused request has streams");
}

/// Bug 571.
#[test]
fn a_repeat_that_was_refused_does_not_start_its_choices_long_afterwards() {
    let mut cluster = with_a_refused_choice();
    release_both(&mut cluster);
    (3..6).for_each(|stream| open_another(&mut cluster, stream));
    cluster.open(&choice(0)).unwrap();
    assert_eq!(cluster.open(&choice(2)), OVER_QUOTA);
    cluster.run(6 * SECOND, &[0, 1, 2]);
    (3..6).for_each(|stream| cluster.finish(stream));
    cluster.run(2 * TICK, &[0, 1, 2]);
    assert_eq!(cluster.state.running().len(), 0);

    release_both(&mut cluster);
    assert_eq!(cluster.state.unfinished_streams(), 0);
    (0..3).for_each(|index| drop(cluster.open(&choice(index)).unwrap()));
    assert_eq!(cluster.state.running().len(), 3);
}
