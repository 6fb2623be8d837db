use super::*;
use crate::decision::Records;
use crate::placement::expiry::{MOST_ENDED_BYTES, TOMBSTONE_LIFE};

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
    assert_eq!(Cluster::new().open(&resume), Err(Refusal::Erased));
}

#[test]
fn nothing_of_a_stream_remains_once_its_tombstone_has_gone() {
    let mut cluster = Cluster::new();
    cluster.open(&opening(1)).unwrap();
    cluster.finish(1);
    let mentions = |cluster: &Cluster| format!("{:?}", cluster.state).contains("StreamId(1)");
    cluster.run(RETENTION + TOMBSTONE_LIFE - TICK, &[0, 1, 2]);
    assert!(mentions(&cluster) && cluster.state.ages(Records::Tombstones).0 == 1);
    cluster.run(TICK, &[0, 1, 2]);
    assert!(!mentions(&cluster));
}

#[test]
fn a_stream_that_no_one_follows_is_cancelled_after_the_grace() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 1..4);
    cluster.run(GRACE, &[0, 1, 2]);
    cluster.apply(Command::Heartbeat(Heartbeat {
        followed: vec![StreamId(1)],
        ..cluster.heartbeat(2)
    }));
    cluster.open(&opening(2)).unwrap();
    cluster.run(GRACE, &[0, 1, 2]);
    let ends = [1, 2, 3].map(|stream| cluster.progress(stream).unwrap().1);
    assert_eq!(ends, [None, None, Some(End::Cancelled)]);
}

#[test]
fn a_background_stream_needs_no_follower() {
    let mut cluster = Cluster::new();
    cluster.open(&OpenStream { background: true, ..opening(1) }).unwrap();
    cluster.run(3 * GRACE, &[0, 1, 2]);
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
    cluster.open(&OpenStream { label: vec![7], ..opening(1) }).unwrap();
    cluster.append(append(1, 0, 0..5));
    assert!(!cluster.act(1, StreamAction::Find).unwrap().ended);
    let opened = cluster.act(1, StreamAction::Cancel).unwrap();
    assert_eq!((opened.committed, opened.ended, opened.label), (Position(5), true, vec![7]));
    assert_eq!(cluster.progress(1), Some((5, Some(End::Cancelled))));

    cluster.open(&opening(2)).unwrap();
    cluster.finish(2);
    cluster.act(2, StreamAction::Cancel).unwrap();
    assert_eq!(cluster.progress(2), Some((1, finished(Finish::Stop))));
}

#[test]
fn the_oldest_finished_streams_go_early_when_they_hold_too_many_bytes() {
    let mut cluster = Cluster::new();
    for stream in 1..=3 {
        let label = vec![0; MOST_ENDED_BYTES as usize / 2];
        cluster.open(&OpenStream { label, ..opening(stream) }).unwrap();
        cluster.finish(stream);
        cluster.run(2 * TICK, &[0, 1, 2]);
    }
    assert_eq!([1, 2, 3].map(|stream| cluster.progress(stream).is_some()), [false, true, true]);
    assert_eq!(cluster.state.ended_bytes(), MOST_ENDED_BYTES);
}
