//! Which clients have an abandoned stream revived, and which are told that they came too late.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::serving::{End, FromGateway, Opened, ToGateway};
use protocol::{Epoch, Position, StreamId};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{advance, sleep};

use crate::rig::{FINISHED, GRACE, Health, OWNER, Response, Rig, opened, settle, tokens};

const KEYED: &[(&str, &str)] = &[("idempotency-key", "one")];
const PAUSE: Duration = Duration::from_secs(40);

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_abandoned_while_its_client_stayed_is_revived_through_any_anchor() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    let from = Position(1);
    rig.deliver(OWNER, stream, 0, &["a"], Some(End::Abandoned));
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Revive { stream, from }));

    rig.set_health(OWNER, Health::Killed);
    let (other, _) = rig.hear().await;
    rig.deliver(other, stream, 1, &[""; 0], Some(End::Abandoned));
    assert_eq!(rig.hear().await, (other, FromGateway::Revive { stream, from }));
    rig.deliver(other, stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "a"), (2, "b")]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_returns_after_its_stream_was_abandoned_is_told_that_it_was_cancelled() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(Opened { ended: true, abandoned: true, ..opened() }));
    rig.hear().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
    assert_eq!(response.await.unwrap().json().await["error"]["code"], "stream_cancelled");
    assert_eq!(rig.all_heard().await, [(OWNER, FromGateway::Unfollow(asked.opening.stream))]);
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_gateway_is_paused_before_the_answer_gets_its_whole_reply() {
    assert_survives_a_pause_before_the_answer(PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_also_survives_a_short_pause_before_the_answer_if_the_grace_is_shorter_still() {
    for millis in [3500, 4500] {
        assert_survives_a_pause_before_the_answer(Duration::from_millis(millis)).await;
    }
}

async fn assert_survives_a_pause_before_the_answer(pause: Duration) {
    for headers in [&[][..], &[("idempotency-key", "one")]] {
        let mut rig = Rig::start().await;
        let response = rig.ask(headers, json!({}));
        let stream = rig.hear_open().await.opening.stream;
        // No task runs while the clock jumps. A long jump also breaks every link.
        advance(pause).await;
        assert_is_revived(rig, stream, response).await;
    }
}

/// Bug 213.
#[tokio::test(start_paused = true)]
async fn a_request_whose_gateway_is_cut_off_before_the_answer_outlasts_a_short_grace() {
    for headers in [&[][..], &[("idempotency-key", "one")]] {
        let mut rig = Rig::start().await;
        let response = rig.ask(headers, json!({}));
        let stream = rig.hear_open().await.opening.stream;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
        sleep(2 * GRACE).await;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
        assert_is_revived(rig, stream, response).await;
    }
}

/// Answers a request with the news that its stream has been abandoned, and expects the whole reply.
async fn assert_is_revived(mut rig: Rig, stream: StreamId, response: JoinHandle<Response>) {
    let anchor = loop {
        match rig.hear().await {
            (anchor, FromGateway::Open { request_id, .. }) => {
                let outcome = Ok(held());
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            (anchor, FromGateway::Follow { .. }) => {
                rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
            }
            (anchor, FromGateway::Revive { .. }) => break anchor,
            other => panic!("heard {other:?}"),
        }
    };
    rig.deliver(anchor, stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.await.unwrap().events().await), [(1, "a"), (2, "b")]);
}

/// Bug 223. No anchor hears the repeat before the stream is abandoned, so it comes too late.
#[tokio::test(start_paused = true)]
async fn a_late_repeat_revives_nothing_although_its_gateway_is_cut_off_for_a_whole_grace() {
    assert_a_cut_off_repeat_revives_nothing(false).await;
}

/// Bug 230. The gateway still holds the stream for an earlier connection, which the client closed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the late repeat restarted the stream")]
async fn a_late_repeat_revives_nothing_although_it_waits_on_the_gateway_that_holds_its_stream() {
    assert_a_cut_off_repeat_revives_nothing(true).await;
}

async fn assert_a_cut_off_repeat_revives_nothing(held_by_asker: bool) {
    let mut rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    let mut response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
    sleep(2 * GRACE).await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
    let response = loop {
        let heard = tokio::select! {
            biased;
            response = &mut response => break response.unwrap(),
            heard = rig.hear() => heard,
        };
        match heard {
            (anchor, FromGateway::Open { request_id, .. }) => {
                let outcome =
                    Ok(Opened { ended: true, abandoned: true, held_by_asker, ..opened() });
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            (anchor, FromGateway::Follow { stream, .. }) => {
                rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
            }
            (_, FromGateway::Revive { .. }) => panic!("the late repeat restarted the stream"),
            _ => {}
        }
    };
    assert_eq!(response.json().await["error"]["code"], "stream_cancelled");
}

/// Bug 345. The client was at another gateway meanwhile. Its repeat lay unread during the first pause.
#[tokio::test(start_paused = true)]
async fn a_client_that_returns_in_time_from_another_gateway_gets_its_reply_after_two_pauses() {
    let (mut rig, stream) = with_a_client_that_has_left().await;
    sleep(5 * GRACE).await;
    advance(PAUSE).await;
    let response = repeat_before_a_pause(&mut rig, json!({})).await;
    assert_is_revived(rig, stream, response).await;
}

/// Bug 345.
#[tokio::test(start_paused = true)]
async fn a_client_that_returns_in_time_from_another_gateway_and_gets_503_is_not_late_afterwards() {
    let (mut rig, stream) = with_a_client_that_has_left().await;
    sleep(5 * GRACE).await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    assert_eq!(rig.ask(KEYED, json!({})).await.unwrap().status, 503);
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Up));
    let response = repeat_before_a_pause(&mut rig, json!({})).await;
    assert_is_revived(rig, stream, response).await;
}

/// Bug 300. The second choice is asked for only after the pause.
#[tokio::test(start_paused = true)]
async fn a_repeat_with_two_choices_gets_both_although_its_gateway_is_paused_before_the_first_answer()
 {
    let mut rig = Rig::start().await;
    let _response = repeat_before_a_pause(&mut rig, json!({"n": 2})).await;
    let mut revived = BTreeSet::new();
    while revived.len() < 2 {
        match rig.hear().await {
            (anchor, FromGateway::Open { request_id, opening }) => {
                let abandoned = opening.stream.choices().take(2).map(|it| (it, Epoch(0)));
                rig.say(anchor, ToGateway::Abandoned(abandoned.collect()));
                let outcome = Ok(held());
                rig.say(anchor, ToGateway::Answer { request_id, outcome });
            }
            (anchor, FromGateway::Follow { stream, .. }) => {
                rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
            }
            (_, FromGateway::Revive { stream, .. }) => _ = revived.insert(stream),
            other => panic!("a choice was given up: {other:?}"),
        }
    }
}

/// The answer to a gateway that holds an abandoned stream.
fn held() -> Opened {
    Opened { ended: true, abandoned: true, held_by_asker: true, ..opened() }
}

async fn with_a_client_that_has_left() -> (Rig, StreamId) {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.stream(KEYED).await;
    drop(response);
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Unfollow(stream)));
    (rig, stream)
}

async fn repeat_before_a_pause(rig: &mut Rig, fields: Value) -> JoinHandle<Response> {
    let response = rig.ask(KEYED, fields);
    rig.hear_open().await;
    advance(PAUSE).await;
    response
}

/// Neither a slow answer nor a broken link shows by itself that this request started the stream.
#[tokio::test(start_paused = true)]
async fn a_late_repeat_revives_nothing_although_its_answer_is_slow_or_an_anchor_dies() {
    for is_slow in [true, false] {
        let mut rig = Rig::start().await;
        let response = rig.ask(&[("idempotency-key", "one")], json!({"stream": false}));
        let asked = rig.hear_open().await;
        if is_slow {
            sleep(2 * GRACE).await;
        } else {
            rig.set_health((asked.anchor + 1) % 3, Health::Killed);
            settle().await;
        }
        rig.answer(&asked, Ok(Opened { ended: true, abandoned: true, ..opened() }));
        let anchor = loop {
            if let (anchor, FromGateway::Follow { .. }) = rig.hear().await {
                break anchor;
            }
        };
        rig.deliver(anchor, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
        assert_eq!(response.await.unwrap().json().await["error"]["code"], "stream_cancelled");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_has_finished_is_not_cut_short_by_a_replica_that_missed_its_revival() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[("idempotency-key", "one")], json!({}));
    let asked = rig.hear_open().await;
    rig.answer(&asked, Ok(Opened { ended: true, ..opened() }));
    rig.hear().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["a"], Some(End::Abandoned));
    settle().await;
    rig.deliver(OWNER, asked.opening.stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.await.unwrap().events().await), [(1, "a"), (2, "b")]);
}
