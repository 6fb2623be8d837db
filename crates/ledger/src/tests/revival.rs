//! An abandoned stream runs again if a gateway asks for that, and never otherwise.

use super::holders::{OPENER, release};
use super::operator::{NEW, OLD, loaded};
use super::*;

/// Stream 1 has five tokens, and no gateway has followed it for longer than the grace period.
pub(super) fn with_an_abandoned_stream() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.append(append(1, 0, 0..5));
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), Some((5, Some(End::Abandoned))));
    cluster
}

pub(super) fn ask_for_revival(cluster: &mut Cluster) {
    cluster.send(2, |heartbeat| heartbeat.to_revive = vec![StreamId(1)]);
    cluster.run(2 * TICK, &[0, 1, 2]);
}

#[test]
fn a_revived_stream_goes_on_from_its_last_token_in_a_new_epoch() {
    let mut cluster = with_an_abandoned_stream();
    assert_eq!(cluster.usage().reserved_tokens, 0);
    ask_for_revival(&mut cluster);
    cluster.append(append(1, 0, 5..9));
    cluster.append(ending(Finish::Stop, append(1, 1, 5..7)));
    assert_eq!(cluster.progress(1), Some((7, finished(Finish::Stop))));
    assert_eq!((cluster.state.running_charges().total(), cluster.loads()), (0, vec![0, 0, 0]));
}

#[test]
fn neither_a_repeat_nor_a_follower_revives_a_stream() {
    let mut cluster = with_an_abandoned_stream();
    assert!(cluster.open(&opening(1)).unwrap().abandoned);
    cluster.send(2, |heartbeat| heartbeat.followed = vec![StreamId(1)]);
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), Some((5, Some(End::Abandoned))));
}

#[test]
fn a_stream_that_has_been_read_as_ended_never_goes_on() {
    let mut cluster = with_an_abandoned_stream();
    let read = cluster.act(1, StreamAction::Find).unwrap();
    ask_for_revival(&mut cluster);
    let read_again = cluster.act(1, StreamAction::Find).unwrap();
    assert!(read_again.ended || !read.ended, "it was read as ended, and has gone on");
}

#[test]
fn an_abandoned_stream_that_is_then_cancelled_or_erased_is_not_revived() {
    let cancelled = Some((5, Some(End::Cancelled)));
    for (action, left) in [(StreamAction::Cancel, cancelled), (StreamAction::Erase, None)] {
        let mut cluster = with_an_abandoned_stream();
        cluster.send(2, |heartbeat| heartbeat.to_revive = vec![StreamId(1)]);
        let revival = cluster.plan(TICK);
        _ = cluster.act(1, action);
        cluster.apply(revival);
        ask_for_revival(&mut cluster);
        assert_eq!(cluster.progress(1), left);
    }
}

/// Fills the cluster and asks for the revival of stream 1. Returns the last stream that was admitted.
fn await_revival(cluster: &mut Cluster) -> u128 {
    let mut last = 100;
    for max_tokens in [50_000, 5_000, MAX_TOKENS] {
        let sized = |stream| {
            let mut opening = opening_by(CallerId(stream as u64), stream);
            opening.chat.max_tokens = Some(max_tokens);
            OpenStream { background: true, ..opening }
        };
        while cluster.open(&sized(last + 1)).is_ok() {
            last += 1;
        }
    }
    ask_for_revival(cluster);
    assert!(cluster.state.awaits_revival(StreamId(1)));
    last
}

#[test]
fn a_stream_that_waits_for_room_to_be_revived_is_kept_for_as_long_as_it_is_followed() {
    let mut cluster = with_an_abandoned_stream();
    cluster.run(RETENTION - 2 * SECOND, &[0, 1, 2]);
    await_revival(&mut cluster);
    for _ in 0..4 {
        cluster.run(GRACE, &[0, 1, 2]);
        cluster.send(2, |heartbeat| heartbeat.followed = vec![StreamId(1)]);
    }
    assert!(cluster.state.awaits_revival(StreamId(1)));
    cluster.run(RETENTION + TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), None);
}

#[test]
fn a_resume_finds_a_stream_that_waits_for_room_to_be_revived_unfinished() {
    let mut cluster = with_an_abandoned_stream();
    await_revival(&mut cluster);
    for opened in [cluster.open(&opening(1)), cluster.act(1, StreamAction::Find)] {
        assert_eq!(opened.map(|it| (it.ended, it.abandoned)), Ok((false, false)));
    }
    assert!(cluster.act(1, StreamAction::Cancel).unwrap().ended);
}

#[test]
fn in_a_full_cluster_a_revival_waits_and_gets_the_next_room() {
    let mut cluster = with_an_abandoned_stream();
    let last = await_revival(&mut cluster);
    cluster.finish(last);
    cluster.apply(submit(request(&opening_by(CallerId(2), 2))));
    cluster.decide(TICK);
    assert_eq!((cluster.progress(1), cluster.progress(2)), (Some((5, None)), None));
}

/// A change of model has been ordered, and stream 1 was then abandoned, since its gateway is silent.
fn with_a_change_ordered() -> Cluster {
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| _ = cluster.join_with(anchor, OLD));
    cluster.open_with(1, OLD).unwrap();
    cluster.order(OLD, NEW, true);
    cluster.run(GRACE + 4 * SECOND, &[0, 1, 2]);
    cluster
}

#[test]
fn a_stream_is_not_revived_for_another_model() {
    let mut cluster = with_a_change_ordered();
    (0..3).for_each(|anchor| _ = cluster.restart_with(anchor, loaded(NEW), Some(OLD)));
    ask_for_revival(&mut cluster);
    assert_eq!(cluster.progress(1), Some((0, Some(End::Cancelled))));
}

/// Bug 151.
#[test]
fn a_change_of_model_waits_for_the_reply_of_a_paused_gateway_and_the_old_model_serves_meanwhile() {
    let mut cluster = with_a_change_ordered();
    assert_eq!(cluster.state.target.model, Some(OLD), "the reply can no longer go on");
    assert!(cluster.open_with(2, OLD).is_err(), "the gateway may be about to answer");
    cluster.run(2 * SECOND, &[0, 1, 2]);
    cluster.open_with(2, OLD).unwrap();
    cluster.finish(2);

    ask_for_revival(&mut cluster);
    assert!(cluster.open_with(3, OLD).is_err());
    cluster.finish(1);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.state.target.model, Some(NEW));
    assert_eq!(cluster.progress(1), Some((1, finished(Finish::Stop))));
}

#[test]
fn a_change_of_model_goes_ahead_once_an_abandoned_stream_is_released_or_has_expired() {
    let (mut released, mut expired) = (with_a_change_ordered(), with_a_change_ordered());
    release(&mut released, 1, OPENER);
    released.run(3 * SECOND, &[0, 1, 2]);
    expired.run(RETENTION, &[0, 1, 2]);
    assert_eq!([released, expired].map(|it| it.state.target.model), [Some(NEW); 2]);
}

/// Bug 188.
#[test]
fn an_abandoned_stream_is_cancelled_with_its_model_and_holds_up_no_later_change() {
    let mut cluster = with_a_change_ordered();
    cluster.restart_with(0, loaded(NEW), Some(OLD));
    assert_eq!(cluster.progress(1), Some((0, Some(End::Cancelled))));
    cluster.restart_with(0, loaded(OLD), None);
    assert_eq!(cluster.state.target.model, Some(OLD));
}

/// Bug 151.
#[test]
fn a_restart_with_another_file_cuts_no_reply_of_a_paused_gateway() {
    let mut cluster = with_a_change_ordered();
    assert!(matches!(cluster.restart_with(0, loaded(NEW), None), Outcome::OtherModel(_)));
}
