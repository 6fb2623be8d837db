//! Streams that are followed while anchors die, hang, lag or repeat themselves.

use std::time::Duration;

use protocol::serving::{FromGateway, ToGateway};
use protocol::{AnchorId, Epoch, Position};
use tokio::time::{Instant, sleep};

use crate::rig::{Event, FINISHED, Health, OWNER, Rig, settle, tokens};

#[tokio::test(start_paused = true)]
async fn a_follow_moves_within_400_ms_when_its_anchor_dies_or_hangs() {
    for (fault, limit_ms) in [(Health::Killed, 1), (Health::Paused, 401)] {
        let mut rig = Rig::start().await;
        let (stream, mut response) = rig.stream(&[]).await;
        // The anchor fails between two tokens that split one character.
        rig.deliver(OWNER, stream, 0, &[&b"caf"[..], b"\xc3"], None);
        settle().await;
        let failed = Instant::now();
        rig.set_health(OWNER, fault);

        let (survivor, follow) = rig.hear().await;
        assert!(failed.elapsed() <= Duration::from_millis(limit_ms));
        assert_eq!(follow, FromGateway::Follow { stream, from: Position(2), key: None });
        rig.deliver(survivor, stream, 2, &[b"\xa9"], FINISHED);
        assert_eq!(tokens(&response.events().await), [(1, "caf"), (2, ""), (3, "é")]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follow_leaves_an_anchor_that_stops_serving_and_no_longer_believes_it() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.set_serving(0, false);
    settle().await;
    rig.set_serving(OWNER, false);
    let mut heard = rig.all_heard().await;
    heard.sort_by_key(|(anchor, _)| *anchor);
    let follow = FromGateway::Follow { stream, from: Position(0), key: None };
    assert_eq!(heard, [(OWNER, FromGateway::Unfollow(stream)), (2, follow)]);

    rig.say(OWNER, ToGateway::Gone(stream));
    settle().await;
    rig.deliver(2, stream, 0, &["a"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "a")]);
}

#[tokio::test(start_paused = true)]
async fn a_follow_goes_with_its_stream_to_a_new_owner_and_not_back_on_older_news() {
    let mut rig = Rig::start().await;
    let (stream, _response) = rig.stream(&[]).await;
    rig.say(OWNER, ToGateway::Migrated(vec![(stream, Epoch(2), AnchorId(2))]));
    let mut heard = rig.all_heard().await;
    heard.sort_by_key(|(anchor, _)| *anchor);
    let follow = FromGateway::Follow { stream, from: Position(0), key: None };
    assert_eq!(heard, [(OWNER, FromGateway::Unfollow(stream)), (2, follow)]);
    rig.say(2, ToGateway::Migrated(vec![(stream, Epoch(1), AnchorId(0))]));
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn repeats_are_dropped_and_a_gap_is_asked_for_again_once() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], None);
    rig.deliver(OWNER, stream, 0, &["a"], None);
    rig.deliver(OWNER, stream, 1, &["b", "c"], None);
    rig.deliver(OWNER, stream, 4, &["e"], None);
    rig.deliver(OWNER, stream, 5, &["f"], FINISHED);

    assert_eq!(
        rig.hear().await,
        (OWNER, FromGateway::Follow { stream, from: Position(3), key: None })
    );
    assert_eq!(rig.all_heard().await, []);
    rig.deliver(OWNER, stream, 3, &["d", "e", "f"], FINISHED);
    let events = response.events().await;
    assert_eq!(tokens(&events), [(1, "a"), (2, "b"), (3, "c"), (4, "d"), (5, "e"), (6, "f")]);
}

#[tokio::test(start_paused = true)]
async fn a_running_stream_waits_through_a_long_outage_with_keep_alives() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a"], None);
    response.event().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    sleep(Duration::from_secs(300)).await;
    assert_eq!(rig.get("/health").await.status, 503);

    let revived = Instant::now();
    rig.set_health(2, Health::Up);
    assert_eq!(rig.hear().await, (2, FromGateway::Follow { stream, from: Position(1), key: None }));
    assert!(revived.elapsed() < Duration::from_millis(200));
    assert_eq!(rig.get("/health").await.status, 200);
    rig.deliver(2, stream, 1, &["b"], FINISHED);
    let events = response.events().await;
    assert_eq!((events[0].token(), &events[1]), (Some((2, "b")), &Event::Done));
    assert!(response.keep_alives >= 60);
}

#[tokio::test(start_paused = true)]
async fn a_link_still_sends_while_it_has_a_backlog_of_tokens_to_take_in() {
    let mut rig = Rig::start().await;
    let (first, _first_response) = rig.stream(&[]).await;
    let (second, _second_response) = rig.stream(&[]).await;
    rig.all_heard().await;
    rig.deliver(OWNER, first, 0, &["a"], FINISHED);
    (0..10).for_each(|position| rig.deliver(OWNER, second, position, &["a"], None));
    rig.deliver(OWNER, second, 10, &["a"], FINISHED);
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Unfollow(first)));
    assert!(rig.metrics().contains("draftmesh_gateway_followed_streams 1"));
}
