use super::*;

const RESERVATION: u64 = PROMPT_TOKENS as u64 + MAX_TOKENS as u64;

#[test]
fn a_repeat_finds_its_stream_and_another_body_conflicts() {
    let mut cluster = Cluster::new();
    let first = cluster.open(&opening(1)).unwrap();
    assert_eq!(cluster.open(&opening(1)), Ok(first.clone()));
    assert_eq!(cluster.loads(), [1, 0, 0]);
    assert_eq!(
        cluster.open(&Opening { privacy: Privacy::Private, ..opening(1) }),
        Err(Refusal::Conflict)
    );
    cluster.finish(1);
    let resumed = cluster.open(&Opening { resuming: true, ..opening(1) });
    assert_eq!(resumed, Ok(Opened { committed: Position(1), ended: true, ..first }));
    assert_eq!(cluster.open(&next_turn(1, 1)), Err(Refusal::Conflict));
}

#[test]
fn one_caller_gets_six_hundred_streams_and_still_leaves_room_for_others() {
    let mut cluster = Cluster::new();
    assert!(cluster.open_many(1, 0..2000) >= 600);
    assert!(matches!(
        cluster.open(&Opening { caller: CallerId(1), ..opening(2000) }),
        Err(Refusal::Full { .. })
    ));
    assert_eq!(cluster.open_many(2, 3000..3100), 100);
}

#[test]
fn a_caller_at_its_quota_can_find_its_streams_and_start_another_once_one_has_ended() {
    let (mut cluster, at_once) = (Cluster::new(), 2.try_into().unwrap());
    let limited = |stream| Opening { at_once: Some(at_once), ..opening(stream) };
    assert_eq!(cluster.open_many(9, 10..20), 10);
    cluster.open(&limited(1)).unwrap();
    cluster.open(&Opening { background: true, ..limited(2) }).unwrap();
    assert_eq!(cluster.open(&limited(3)), Err(Refusal::OverQuota { at_once }));
    cluster.open(&limited(1)).unwrap();
    cluster.finish(2);
    cluster.open(&limited(3)).unwrap();
}

#[test]
fn patrons_have_one_share_between_them_however_many_sessions_they_make_up() {
    let mut cluster = Cluster::new();
    let as_patron = |n: u64| Opening { caller: CallerId::of_patron(n), ..opening(n.into()) };
    let admitted = (0..2000).filter(|&n| cluster.open(&as_patron(n)).is_ok()).count();
    assert_eq!(admitted, Cluster::new().open_many(1, 0..2000));
    assert_eq!(cluster.open_many(2, 3000..3100), 100);
}

#[test]
fn two_anchors_can_hold_all_that_three_admit() {
    let mut cluster = Cluster::new();
    let admitted: usize =
        (0..2000).map(|n| cluster.open_many(n, n.into()..u128::from(n) + 1)).sum();
    assert_eq!(admitted as u64, 2 * CACHE_TOKENS / RESERVATION);
    cluster.run(Duration::from_secs(1), &[0, 1]);
    assert_eq!(cluster.loads(), [571, 571, 0]);
    assert!(cluster.open(&opening(0)).is_ok(), "a full ledger still finds a stream that it holds");
    cluster.finish(0);
    assert_eq!(cluster.open_many(5000, 5000..5002), 1);
}

#[test]
fn a_stream_that_fits_on_no_survivor_waits_until_one_has_room() {
    let mut cluster = Cluster::new();
    for stream in 0..3 {
        let mut huge = Opening { caller: CallerId(stream as u64), ..opening(stream) };
        huge.chat.max_tokens = Some(250_000);
        cluster.open(&huge).unwrap();
    }
    cluster.run(Duration::from_secs(1), &[0, 1]);
    assert_eq!(cluster.loads(), [1, 1, 1]);
    cluster.finish(1);
    cluster.run(TICK, &[0, 1]);
    assert_eq!(cluster.running(2).owner, AnchorId(1));
}

#[test]
fn a_later_turn_returns_to_its_anchor_unless_that_is_clearly_busier() {
    let mut cluster = Cluster::new();
    cluster.open_many(0, 0..30);
    let home = cluster.running(2).owner;
    cluster.finish(2);
    let owners: Vec<_> =
        (100..105).map(|n| cluster.open(&next_turn(2, n)).unwrap().owner).collect();
    assert_eq!(owners[..4], [home; 4]);
    assert_ne!(owners[4], home);
}

#[test]
fn a_private_chat_stays_private_after_its_streams_are_erased() {
    let mut cluster = Cluster::new();
    cluster.open(&Opening { privacy: Privacy::Private, ..opening(1) }).unwrap();
    cluster.finish(1);
    cluster.run(2 * RETENTION, &[0, 1, 2]);
    cluster.open(&next_turn(1, 2)).unwrap();
    cluster.open(&Opening { caller: CallerId(9), ..next_turn(1, 3) }).unwrap();
    assert_eq!(cluster.running(2).application.privacy, Privacy::Private);
    assert_eq!(cluster.running(3).application.privacy, Privacy::Open);
}

#[test]
fn a_chat_is_as_private_as_its_strictest_turn_so_far() {
    use Privacy::{Open, Private, Trusted};
    let mut cluster = Cluster::new();
    let turns =
        [(Open, Open), (Trusted, Trusted), (Open, Trusted), (Private, Private), (Trusted, Private)];
    for (stream, (privacy, expected)) in (2..).zip(turns) {
        cluster.open(&Opening { privacy, ..next_turn(1, stream) }).unwrap();
        assert_eq!(cluster.running(stream).application.privacy, expected);
        cluster.finish(stream);
    }
}

#[test]
fn a_model_with_slots_admits_only_the_streams_that_two_anchors_have_slots_for() {
    let mut cluster = Cluster::new();
    let admitted = (0..20).filter(|&stream| {
        let opening = Opening { caller: CallerId(stream as u64), ..opening(stream) };
        let Command::Open(mut command) = open(&opening) else { unreachable!() };
        command.application.slot_tokens = CACHE_TOKENS / 4;
        matches!(cluster.apply(Command::Open(command)), Outcome::Answer(Ok(_)))
    });
    assert_eq!(admitted.count(), 8);
}
