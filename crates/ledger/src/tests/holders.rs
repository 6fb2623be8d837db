//! An abandoned stream ends for good only when no gateway can still have a client for it.

use protocol::GatewayId;

use super::revival::{ask_for_revival, with_an_abandoned_stream};
use super::*;

/// The gateway that every request in these tests comes from.
pub(super) const OPENER: GatewayId = GatewayId(0);
pub(super) const OTHER: GatewayId = GatewayId(u64::MAX);

pub(super) fn release(cluster: &mut Cluster, stream: u128, gateway: GatewayId) {
    cluster.send(1, |heartbeat| heartbeat.released = vec![(StreamId(stream), Epoch(0), gateway)]);
}

fn is_read_as_ended(cluster: &mut Cluster) -> bool {
    cluster.act(1, StreamAction::Find).unwrap().ended
}

#[test]
fn a_stream_whose_gateway_is_silent_is_read_as_unfinished_and_can_go_on() {
    let mut cluster = with_an_abandoned_stream();
    release(&mut cluster, 1, OTHER);
    assert!(!is_read_as_ended(&mut cluster));
    ask_for_revival(&mut cluster);
    assert_eq!(cluster.progress(1), Some((5, None)));
}

#[test]
fn a_stream_is_cancelled_for_good_when_the_last_of_its_gateways_releases_it() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.send(1, |heartbeat| heartbeat.held = vec![(StreamId(1), OTHER)]);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    release(&mut cluster, 1, OPENER);
    assert!(!is_read_as_ended(&mut cluster));
    assert_eq!(cluster.state.abandoned_by(OPENER).count(), 0);
    assert_eq!(Vec::from_iter(cluster.state.abandoned_by(OTHER)), [(StreamId(1), Epoch(0))]);

    release(&mut cluster, 1, OTHER);
    ask_for_revival(&mut cluster);
    assert!(is_read_as_ended(&mut cluster));
    assert_eq!(cluster.progress(1), Some((0, Some(End::Cancelled))));
}

#[test]
fn a_release_from_before_a_revival_is_ignored() {
    let mut cluster = with_an_abandoned_stream();
    ask_for_revival(&mut cluster);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    release(&mut cluster, 1, OPENER);
    assert_eq!(cluster.progress(1), Some((5, Some(End::Abandoned))));
}

/// The anchor's heartbeat, which would also say so, may be lost with that anchor.
#[test]
fn a_gateway_holds_a_stream_from_the_moment_that_its_resume_is_answered() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.apply(Command::Resume(StreamId(1), opening(1).account, OTHER, None));
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    release(&mut cluster, 1, OPENER);
    ask_for_revival(&mut cluster);
    assert_eq!(cluster.progress(1), Some((0, None)));
}

#[test]
fn a_gateway_that_finds_a_stream_awaiting_revival_holds_it() {
    let mut cluster = with_an_abandoned_stream();
    cluster.send(2, |heartbeat| heartbeat.to_revive = vec![StreamId(1)]);
    assert!(cluster.state.lacks_holder(StreamId(1), OTHER));
    cluster.send(1, |heartbeat| heartbeat.held = vec![(StreamId(1), OTHER)]);
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    assert_eq!([OPENER, OTHER].map(|it| cluster.state.abandoned_by(it).count()), [1, 1]);
}

/// Bug 216. The reader's gateway dies, or is slow, before it has asked for any tokens.
#[test]
fn a_read_of_a_responses_events_starts_its_grace_again() {
    for gateway in [OPENER, OTHER] {
        let mut cluster = Cluster::new();
        cluster.open(&opening(1)).unwrap();
        cluster.run(GRACE - TICK, &[0, 1, 2]);
        assert!(cluster.state.needs_hold(StreamId(1), gateway));
        cluster.act(1, StreamAction::Hold(gateway, None)).unwrap();
        cluster.run(GRACE - TICK, &[0, 1, 2]);
        assert_eq!(cluster.progress(1), Some((0, None)));
        cluster.run(SECOND, &[0, 1, 2]);
        assert_eq!(cluster.progress(1), Some((0, Some(End::Abandoned))));
    }
}

/// Bug 300. The gateway asks for the other choices only once it has the answer for the first.
#[test]
fn a_resume_of_one_choice_holds_the_others_and_starts_their_grace_again() {
    let mut cluster = Cluster::new();
    let second = StreamId(1).choice(1);
    [1, second.0].into_iter().for_each(|choice| drop(cluster.open(&opening(choice)).unwrap()));
    cluster.finish(1);
    cluster.run(GRACE - TICK, &[0, 1, 2]);
    cluster.apply(Command::Resume(StreamId(1), opening(1).account, OTHER, None));
    cluster.run(GRACE - TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(second.0), Some((0, None)));
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(Vec::from_iter(cluster.state.abandoned_by(OTHER)), [(second, Epoch(0))]);
}

/// Bug 301.
#[test]
fn a_reader_is_told_whether_its_gateway_had_asked_before_the_stream_was_abandoned() {
    let mut cluster = with_an_abandoned_stream();
    let is_held =
        |gateway| cluster.act(1, StreamAction::Hold(gateway, None)).unwrap().held_by_asker;
    assert_eq!([OPENER, OTHER].map(is_held), [true, false]);
}
