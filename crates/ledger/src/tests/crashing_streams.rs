//! A stream that crashes every anchor that runs it is ended, and no other stream is.

use super::*;

const DEADLY: u128 = 0;

/// Sixty background streams that have each had a token. Anchor 0 leads throughout.
fn busy() -> Cluster {
    let mut cluster = Cluster::measured();
    let background = |stream| request(&OpenStream { background: true, ..opening(stream) });
    cluster.submit_all((0..60).map(background));
    cluster.advance(false);
    cluster
}

/// The anchor that has been told to run a stream, if any has.
fn runner(cluster: &Cluster, stream: u128) -> Option<u32> {
    let running = cluster.state.running().get(&StreamId(stream));
    running.filter(|it| !it.orphaned).map(|it| it.placement.owner.0)
}

/// An anchor crashes and comes back, and its streams are placed.
fn restart(cluster: &mut Cluster, anchor: u32) {
    cluster.join(anchor);
    cluster.run(TICK, &[0, 1, 2]);
}

fn assert_all_go_on(cluster: &mut Cluster, streams: Range<u128>) {
    let lengths =
        |cluster: &Cluster| Vec::from_iter(streams.clone().map(|it| cluster.progress(it)));
    let before = lengths(cluster);
    for _ in 0..200 {
        cluster.run(TICK, &[0, 1, 2]);
        cluster.advance(false);
    }
    for (before, after) in before.into_iter().zip(lengths(cluster)) {
        let (before, (after, end)) = (before.unwrap().0, after.unwrap());
        assert!(after > before && end.is_none(), "{before} tokens, then {after} and {end:?}");
    }
}

#[test]
fn a_stream_that_kills_its_owners_is_ended_and_those_that_died_with_it_go_on() {
    let (mut cluster, mut crashes) = (busy(), 0);
    for _ in 0..300 {
        match runner(&cluster, DEADLY) {
            Some(owner) => {
                crashes += 1;
                restart(&mut cluster, owner);
            }
            None => {
                cluster.advance(false);
                cluster.run(TICK, &[0, 1, 2]);
            }
        }
    }
    assert_eq!((crashes, cluster.progress(DEADLY)), (6, Some((1, Some(End::Deadly)))));
    assert_all_go_on(&mut cluster, 1..60);
}

#[test]
fn streams_survive_any_number_of_crashes_that_leave_no_time_for_a_token() {
    for between in [Duration::ZERO, 6 * TICK, SECOND, 3 * SECOND] {
        let mut cluster = busy();
        for _ in 0..30 {
            (0..3).for_each(|anchor| restart(&mut cluster, anchor));
            cluster.run(between, &[0, 1, 2]);
        }
        assert_all_go_on(&mut cluster, 0..60);
    }
}

#[test]
fn a_stream_whose_owner_is_killed_again_and_again_is_never_held_back_while_it_makes_progress() {
    let mut cluster = busy();
    for _ in 0..30 {
        let owner = runner(&cluster, 0).expect("it is placed at once");
        restart(&mut cluster, owner);
        cluster.advance(false);
    }
    assert_all_go_on(&mut cluster, 0..60);
}
