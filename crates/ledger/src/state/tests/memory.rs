use super::*;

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
    let resume = Opening { resuming: true, ..opening(1) };
    assert_eq!(Cluster::new().open(&resume), Err(Refusal::Erased));
}

#[test]
fn nothing_of_a_stream_remains_once_its_tombstone_has_gone() {
    let (mut used, mut unused) = (Cluster::new(), Cluster::new());
    used.open(&opening(1)).unwrap();
    used.finish(1);
    for cluster in [&mut used, &mut unused] {
        cluster.run(RETENTION + TOMBSTONE_LIFE, &[0, 1, 2]);
    }
    assert_eq!(used.state, unused.state);
}

#[test]
fn a_stream_that_no_one_follows_is_cancelled_after_the_grace() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 1..4);
    cluster.run(GRACE, &[0, 1, 2]);
    cluster.apply(Command::Beat(Beat { followed: vec![StreamId(1)], ..cluster.beat(2) }));
    cluster.open(&opening(2)).unwrap();
    cluster.run(GRACE, &[0, 1, 2]);
    let ends = [1, 2, 3].map(|stream| cluster.progress(stream).unwrap().1);
    assert_eq!(ends, [None, None, Some(End::Cancelled)]);
}
