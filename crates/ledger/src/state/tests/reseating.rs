use protocol::operating::Objection;

use super::*;
use crate::command::Reseat;

fn reseat(cluster: &mut Cluster, anchor: u32, reseat: Reseat) -> Result<(), Objection> {
    match cluster.apply(Command::Reseat(AnchorId(anchor), reseat)) {
        Outcome::Reseated(outcome) => outcome,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_drained_anchor_gives_up_a_stream_a_tick_and_gets_none_until_it_is_resumed() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..12);
    reseat(&mut cluster, 2, Reseat::Drain).unwrap();
    cluster.run(TICK, &[0, 1, 2]);
    assert_eq!(cluster.loads(), [5, 4, 3]);
    cluster.run(3 * TICK, &[0, 1, 2]);
    cluster.join(2);
    cluster.open_many(0, 12..14);
    assert_eq!(cluster.loads(), [7, 7, 0]);
    reseat(&mut cluster, 2, Reseat::Resume).unwrap();
    cluster.open_many(0, 14..16);
    assert_eq!(cluster.loads(), [7, 7, 2]);
}

#[test]
fn the_last_anchor_at_work_is_not_drained_and_one_with_streams_is_not_forgotten() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..3);
    assert!(reseat(&mut cluster, 2, Reseat::Forget).is_err());
    cluster.run(Duration::from_secs(1), &[0, 1]);
    reseat(&mut cluster, 1, Reseat::Drain).unwrap();
    assert_eq!(reseat(&mut cluster, 0, Reseat::Drain), Err(Objection::LastAtWork));
    reseat(&mut cluster, 2, Reseat::Forget).unwrap();
    assert_eq!(reseat(&mut cluster, 2, Reseat::Resume), Err(Objection::Unknown(AnchorId(2))));
}

#[test]
fn admission_keeps_room_for_the_failures_that_the_cluster_survives() {
    for (anchors, spare) in [(3, 1), (4, 1), (5, 2), (12, 2), (30, 3)] {
        let mut cluster = Cluster::new();
        (3..anchors).for_each(|anchor| cluster.join(anchor));
        let capacity = u64::from(anchors - spare) * CACHE_TOKENS;
        assert_eq!(cluster.state.seats.capacity(), capacity);
        cluster.run(Duration::from_secs(1), &Vec::from_iter(spare..anchors));
        assert_eq!(cluster.state.seats.capacity(), capacity, "the dead use up the spare room");
    }
    let mut cluster = Cluster::new();
    reseat(&mut cluster, 0, Reseat::Drain).unwrap();
    assert_eq!(cluster.state.seats.capacity(), CACHE_TOKENS);
}

#[test]
fn an_anchor_that_restarts_with_a_smaller_cache_gives_up_what_no_longer_fits() {
    let reservation = PROMPT_TOKENS as u64 + u64::from(MAX_TOKENS);
    for (cache_tokens, loads) in [(reservation - 1, [6, 6, 0]), (2 * reservation, [5, 5, 2])] {
        let mut cluster = Cluster::new();
        cluster.open_many(0, 0..12);
        let (anchor, peer_address) = (AnchorId(2), String::new());
        cluster.apply(Command::Join(Join { anchor, peer_address, cache_tokens }));
        cluster.run(Duration::from_secs(1), &[0, 1, 2]);
        assert_eq!(cluster.loads(), loads);
    }
}
