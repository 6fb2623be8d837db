use protocol::operating::AdminError;

use super::*;

#[test]
fn a_drained_anchor_gives_up_its_streams_and_gets_none_until_it_is_resumed() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..12);
    cluster.change(2, AnchorChange::Drain);
    cluster.run(2 * TICK, &[0, 1, 2]);
    for expected in [[5, 5, 2], [6, 6, 0]] {
        cluster.advance(false);
        cluster.run(2 * TICK, &[0, 1, 2]);
        assert_eq!(cluster.loads(), expected, "one prefill at a time for each anchor");
    }
    cluster.join(2);
    cluster.open_many(0, 12..14);
    assert_eq!(cluster.loads(), [7, 7, 0]);
    assert!(
        cluster
            .state
            .streams()
            .running()
            .values()
            .all(|it| it.placement.standby != Some(AnchorId(2)))
    );
    cluster.change(2, AnchorChange::Resume);
    cluster.open_many(0, 14..16);
    assert_eq!(cluster.loads(), [7, 7, 2]);
}

#[test]
fn a_stopping_anchor_gets_no_new_streams_until_it_has_restarted() {
    let mut cluster = Cluster::new();
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::HandOver);
    cluster.open_many(0, 0..4);
    assert_eq!(cluster.loads(), [2, 2, 0]);
    cluster.join(2);
    cluster.open_many(0, 4..6);
    assert_eq!(cluster.loads(), [2, 2, 2]);
}

#[test]
fn a_stopping_anchors_mirrored_streams_move_in_batches_that_are_soon_imported() {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 0..399);
    cluster.advance(true);
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::HandOver);
    // A stream moves only just after its owner has finished a pass.
    for left in [133, 105, 77, 49, 21, 0] {
        cluster.run(2 * TICK, &[0, 1, 2]);
        assert_eq!(cluster.loads()[2], left);
        cluster.advance(true);
    }
}

#[test]
fn a_stopping_anchors_streams_wait_to_be_mirrored_but_not_for_ever() {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 0..3);
    cluster.advance(false);
    cluster.send(2, |heartbeat| heartbeat.intent = Intent::HandOver);
    cluster.run(2 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.loads()[2], 1);
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(cluster.loads()[2], 0);
}

#[test]
fn the_last_available_anchor_is_not_drained_and_one_with_streams_is_not_forgotten() {
    let fails = |error| Outcome::AnchorChanged(Err(error));
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..3);
    assert_eq!(cluster.change(2, AnchorChange::Forget), fails(AdminError::Unavailable));
    cluster.crash(2);
    cluster.change(1, AnchorChange::Drain);
    assert_eq!(cluster.change(0, AnchorChange::Drain), fails(AdminError::LastAvailable));
    cluster.change(2, AnchorChange::Forget);
    assert_eq!(cluster.change(2, AnchorChange::Resume), fails(AdminError::Unknown(AnchorId(2))));
}

#[test]
fn admission_keeps_room_for_the_failures_that_the_cluster_survives() {
    for (anchors, spare) in [(3, 1), (4, 1), (5, 2), (12, 2), (30, 3)] {
        let mut cluster = Cluster::new();
        (3..anchors).for_each(|anchor| cluster.join(anchor));
        let capacity = u64::from(anchors - spare) * CACHE_TOKENS;
        assert_eq!(cluster.usage().capacity_tokens, capacity);
        cluster.run(SECOND, &Vec::from_iter(spare..anchors));
        assert_eq!(cluster.alive().len() as u32, anchors - spare);
        assert_eq!(cluster.usage().capacity_tokens, capacity, "the dead use up the spare room");
    }
    let mut cluster = Cluster::new();
    cluster.change(0, AnchorChange::Drain);
    assert_eq!(cluster.usage().capacity_tokens, CACHE_TOKENS);
}

#[test]
fn an_anchor_that_restarts_with_a_smaller_cache_is_given_back_only_what_fits() {
    let reservation = PROMPT_TOKENS as u64 + u64::from(MAX_TOKENS);
    for (cache_tokens, kept) in [(reservation - 1, 0), (2 * reservation, 2)] {
        let mut cluster = Cluster::new();
        cluster.open_many(0, 0..60);
        cluster.apply(Command::Join(Join { cache_tokens, ..join(2) }));
        cluster.run(SECOND, &[0, 1, 2]);
        assert_eq!(cluster.loads()[2], kept);
    }
}

#[test]
fn streams_wait_for_as_long_as_only_drained_anchors_are_up() {
    let mut cluster = Cluster::new();
    (0..2).for_each(|anchor| drop(cluster.change(anchor, AnchorChange::Drain)));
    cluster.open(&opening(1)).unwrap();
    cluster.crash(2);
    cluster.run(2 * SHORTEST_TIME_OUT, &[0, 1]);
    cluster.change(0, AnchorChange::Resume);
    cluster.run(SHORTEST_TIME_OUT / 2, &[0, 1]);
    assert_eq!(cluster.progress(1), Some((0, None)));
    assert_eq!(cluster.owner(1), 0);
}
