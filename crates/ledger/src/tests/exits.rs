//! A gateway's exit begins a grace period only if it was already silent, and counts only if it is not
//! heard again.

use protocol::GatewayId;
use protocol::serving::Exit;

use super::holders::{OPENER, OTHER, release};
use super::revival::{ask_for_revival, with_an_abandoned_stream};
use super::*;
use crate::LinkEnd::{Closed, TimedOut};

const ALL: &[u32] = &[0, 1, 2];

pub(super) fn report_exit(cluster: &mut Cluster) {
    cluster.send(1, |heartbeat| {
        heartbeat.exited = vec![Exit { gateway: OPENER, was_linked: true, ticks: None }]
    });
}

/// Lets time pass while the stream's gateway has a link to an anchor.
pub(super) fn run_linked(cluster: &mut Cluster, time: Duration, followed: &[StreamId]) {
    for _ in 0..time.as_millis() / TICK.as_millis() {
        cluster.run(TICK, ALL);
        cluster.send(2, |it| (it.linked, it.followed) = (vec![OPENER], followed.to_vec()));
    }
}

fn with_a_stream_followed_until_now() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    run_linked(&mut cluster, SECOND, &[StreamId(1)]);
    cluster
}

fn resume(cluster: &mut Cluster, gateway: GatewayId) -> Opened {
    match cluster.apply(Command::Resume(StreamId(1), opening(1).account, gateway, None)) {
        Outcome::Answer(answer) => answer.unwrap(),
        other => panic!("{other:?}"),
    }
}

fn end(cluster: &Cluster) -> Option<End> {
    cluster.progress(1).unwrap().1
}

/// Bug 195.
#[test]
fn a_client_has_a_whole_grace_from_the_exit_however_long_its_gateway_had_hung() {
    for hung in [TICK, SECOND, 2 * SECOND, GRACE - SECOND, 2 * GRACE] {
        for is_read_by_its_id in [false, true] {
            let mut cluster = with_a_stream_followed_until_now();
            cluster.run(hung, ALL);
            report_exit(&mut cluster);
            cluster.run(GRACE - TICK, ALL);
            let opened = if is_read_by_its_id {
                assert!(cluster.state.needs_hold(StreamId(1), OTHER));
                cluster.act(1, StreamAction::Hold(OTHER, None)).unwrap()
            } else {
                resume(&mut cluster, OTHER)
            };
            assert!(!opened.abandoned && !opened.ended, "after {hung:?}");
            cluster.run(SECOND, ALL);
            assert_eq!(end(&cluster), None);
        }
    }
}

#[test]
fn a_stream_is_cancelled_for_good_when_the_grace_after_an_exit_is_over() {
    let mut cluster = with_an_abandoned_stream();
    for _ in 0..2 {
        report_exit(&mut cluster);
        assert!(cluster.act(1, StreamAction::Find).unwrap().abandoned);
        cluster.run(GRACE / 2 + TICK, ALL);
    }
    assert!(resume(&mut cluster, OTHER).ended);
    cluster.run(SECOND, ALL);
    assert_eq!(end(&cluster), Some(End::Cancelled));
}

#[test]
fn the_exit_of_a_gateway_that_was_heard_to_the_end_gives_no_time_to_a_client_that_had_left() {
    let mut cluster = with_a_stream_followed_until_now();
    run_linked(&mut cluster, GRACE - 2 * SECOND, &[]);
    report_exit(&mut cluster);
    cluster.run(2 * SECOND + TICK, ALL);
    assert_eq!(end(&cluster), Some(End::Cancelled));
}

/// Bug 268.
#[test]
fn an_exit_that_is_seen_late_begins_a_grace_unless_it_was_a_plain_crash() {
    for (ends, was_linked, is_plain) in [
        (&[Closed][..], true, true),
        (&[Closed], false, false),
        (&[TimedOut], true, false),
        (&[Closed, TimedOut], true, false),
        (&[], true, false),
    ] {
        let mut cluster = with_a_stream_followed_until_now();
        cluster.send(2, |it| it.unlinked = ends.iter().map(|&end| (OPENER, end)).collect());
        cluster.run(2 * GRACE, ALL);
        cluster.send(1, |it| it.exited = vec![Exit { gateway: OPENER, was_linked, ticks: None }]);
        assert_eq!(resume(&mut cluster, OTHER).ended, is_plain, "{ends:?}, {was_linked}");
    }
}

#[test]
fn a_link_that_was_closed_long_before_a_gateway_hung_does_not_date_its_exit() {
    let mut cluster = with_a_stream_followed_until_now();
    cluster.send(2, |it| it.unlinked = vec![(OPENER, Closed)]);
    run_linked(&mut cluster, SECOND, &[StreamId(1)]);
    cluster.run(2 * GRACE, ALL);
    report_exit(&mut cluster);
    assert!(!resume(&mut cluster, OTHER).ended);
}

/// Bug 269.
#[test]
fn a_client_keeps_its_reply_if_its_gateway_wakes_and_dies_before_it_has_asked_for_that() {
    let mut cluster = with_a_stream_followed_until_now();
    cluster.run(2 * GRACE, ALL);
    run_linked(&mut cluster, TICK, &[]);
    cluster.send(2, |it| it.unlinked = vec![(OPENER, Closed)]);
    report_exit(&mut cluster);
    assert!(!resume(&mut cluster, OTHER).ended);
}

/// Bug 270. Each anchor in turn wakes from a pause, and reports the link that it had before.
#[test]
fn late_reports_of_its_links_do_not_disprove_a_gateways_exit() {
    let mut cluster = with_a_stream_followed_until_now();
    report_exit(&mut cluster);
    cluster.run(3 * SECOND, ALL);
    for anchor in [0, 2] {
        cluster.send(anchor, |it| it.linked = vec![OPENER]);
        cluster.run(SECOND, ALL);
    }
    cluster.run(GRACE, ALL);
    assert_eq!(end(&cluster), Some(End::Cancelled));
}

/// Bug 317. As above, but the anchors wake a second apart, and each also had a report on its way.
#[test]
#[should_panic(expected = "the exit was disbelieved")]
fn nor_do_late_reports_that_come_within_a_second_of_each_other() {
    let mut cluster = with_a_stream_followed_until_now();
    report_exit(&mut cluster);
    for anchor in [0, 2] {
        for pause in [SECOND, SECOND / 4] {
            cluster.run(pause, ALL);
            cluster.send(anchor, |it| it.linked = vec![OPENER]);
        }
        cluster.send(anchor, |it| it.unlinked = vec![(OPENER, Closed)]);
    }
    cluster.run(2 * GRACE, ALL);
    assert_eq!(end(&cluster), Some(End::Cancelled), "the exit was disbelieved");
}

#[test]
fn an_exit_reopens_no_stream_that_its_gateway_had_released() {
    let mut cluster = with_a_stream_followed_until_now();
    resume(&mut cluster, OTHER);
    cluster.run(GRACE + SECOND, ALL);
    release(&mut cluster, 1, OPENER);
    report_exit(&mut cluster);
    assert!(resume(&mut cluster, GatewayId(1)).abandoned);
}

/// Bug 217.
#[test]
fn an_exit_is_disbelieved_for_good_once_its_gateway_has_been_heard_again() {
    let mut cluster = with_a_stream_followed_until_now();
    report_exit(&mut cluster);
    run_linked(&mut cluster, 3 * SECOND, &[StreamId(1)]);
    for _ in 0..3 {
        report_exit(&mut cluster);
        cluster.run(GRACE, ALL);
    }
    ask_for_revival(&mut cluster);
    assert_eq!(end(&cluster), None);
}

/// Bug 229. The lower count is reported last, as by an anchor that was paused.
#[test]
fn an_exit_is_disbelieved_if_its_gateway_was_heard_with_a_higher_count() {
    for (reached, expected) in [(8, End::Abandoned), (9, End::Cancelled), (10, End::Cancelled)] {
        let mut cluster = with_a_stream_followed_until_now();
        cluster.send(2, |it| it.ticks = vec![((OPENER, 0), 3), ((OPENER, 2), 9)]);
        cluster.send(0, |it| it.ticks = vec![((OPENER, 2), 7)]);
        let exit = Exit { gateway: OPENER, was_linked: true, ticks: Some(reached) };
        cluster.send(1, |it| it.exited = vec![exit]);
        cluster.run(GRACE + SECOND, ALL);
        assert_eq!(end(&cluster), Some(expected));
    }
}

/// Bug 229. Had the count been read, it might have shown that a copy exited.
#[test]
fn an_exit_whose_count_is_unknown_ends_no_stream() {
    for silence in [Duration::ZERO, GRACE + SECOND] {
        let mut cluster = with_a_stream_followed_until_now();
        cluster.send(2, |it| it.ticks = vec![((OPENER, 0), 3)]);
        cluster.run(silence, ALL);
        report_exit(&mut cluster);
        cluster.run(GRACE + 2 * SECOND, ALL);
        assert_eq!(end(&cluster), Some(End::Abandoned));
        assert!(!cluster.state.awaits_its_client(opening(1).stream));
    }
}

/// Bug 229. The anchor that heard the count was cut off until after the exit.
#[test]
fn an_exit_ends_no_stream_once_a_higher_count_has_come_late() {
    for silence in [Duration::ZERO, GRACE + SECOND] {
        let mut cluster = with_a_stream_followed_until_now();
        cluster.run(silence, ALL);
        let exit = Exit { gateway: OPENER, was_linked: true, ticks: Some(8) };
        cluster.send(1, |it| it.exited = vec![exit]);
        cluster.run(SECOND, ALL);
        cluster.send(2, |it| it.ticks = vec![((OPENER, 2), 9)]);
        cluster.run(GRACE + 2 * SECOND, ALL);
        assert_eq!(end(&cluster), Some(End::Abandoned));
    }
}

#[test]
fn a_link_that_outlasts_its_gateway_by_a_moment_disproves_nothing() {
    let mut cluster = with_a_stream_followed_until_now();
    report_exit(&mut cluster);
    run_linked(&mut cluster, SECOND, &[]);
    cluster.run(GRACE, ALL);
    assert_eq!(end(&cluster), Some(End::Cancelled));
}

#[test]
fn a_gateway_is_forgotten_once_it_is_neither_heard_nor_holds_a_stream() {
    let mut cluster = with_a_stream_followed_until_now();
    let idle = GatewayId(OTHER.0 - 1);
    resume(&mut cluster, OTHER);
    cluster.send(2, |heartbeat| heartbeat.linked = vec![idle]);
    assert_eq!(Vec::from_iter(cluster.state.watched_gateways()), [idle, OTHER]);
    cluster.run(3 * GRACE, ALL);
    assert_eq!(Vec::from_iter(cluster.state.watched_gateways()), [OTHER]);
}

/// Bug 223.
#[test]
fn a_resume_is_told_whether_its_gateway_had_asked_before_the_stream_was_abandoned() {
    let mut cluster = with_an_abandoned_stream();
    let is_held = |gateway| resume(&mut cluster, gateway).held_by_asker;
    assert_eq!([OPENER, OTHER, OTHER].map(is_held), [true, false, false]);
}
