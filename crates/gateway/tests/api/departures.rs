//! Clients that leave as their gateway stops, or that seem to leave after every link has been lost, as they
//! do in a copy of a virtual machine.

use std::time::Duration;

use protocol::StreamId;
use protocol::serving::{FromGateway, Opened, Refusal, Sent, StreamAction, ToGateway};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::abandonment::{abandoned_response, holder};
use crate::rig::{FINISHED, Health, OWNER, Response, Rig, opened, settle};

const SECOND: Duration = Duration::from_secs(1);

async fn begin_response(rig: &mut Rig, is_stored: bool) -> (StreamId, Response) {
    let body = json!({"model": "default", "input": "Hello", "stream": true, "store": is_stored});
    let client = rig.send("POST /v1/responses", &[], body.to_string().into_bytes());
    (rig.admit().await, client.await.unwrap())
}

async fn remake_links(rig: &Rig, lost: &[usize]) {
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Paused));
    sleep(SECOND).await;
    lost.iter().for_each(|&anchor| rig.set_health(anchor, Health::Up));
    sleep(SECOND / 4).await;
}

/// Waits for a request to erase a stream, and refuses it for this reason.
async fn answer_erasure(rig: &mut Rig, refusal: Refusal) {
    loop {
        if let (anchor, FromGateway::Act { request_id, action: StreamAction::Erase, .. }) =
            rig.hear().await
        {
            return rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(refusal) });
        }
    }
}

/// What a gateway says within 3 s to end a stream, if its client leaves once the links to the `lost`
/// anchors have been made again. A copy is told that it is one a quarter of a second later.
async fn ends(is_stored: bool, lost: &[usize], is_copy: bool) -> Vec<Duration> {
    let mut rig = Rig::start().await;
    let (response, ..) = abandoned_response(&mut rig).await;
    let gateway = holder(&mut rig, &response).await;
    let (_, client) = begin_response(&mut rig, is_stored).await;
    remake_links(&rig, lost).await;
    drop(client);

    let (left, mut ends) = (Instant::now(), Vec::new());
    for quarter in 0..12 {
        if is_copy && quarter == 1 {
            rig.say(OWNER, ToGateway::Copied { gateway, nonce: 1 });
        }
        for (anchor, message) in rig.all_heard().await {
            match message {
                FromGateway::Cancel(_) => ends.push(left.elapsed()),
                FromGateway::Act { request_id, action: StreamAction::Erase, .. } => {
                    rig.say(
                        anchor,
                        ToGateway::Answer { request_id, outcome: Err(Refusal::Erased) },
                    );
                    ends.push(left.elapsed());
                }
                _ => {}
            }
        }
        sleep(SECOND / 4).await;
    }
    ends
}

/// Bug 295.
#[tokio::test(start_paused = true)]
async fn a_copy_neither_cancels_nor_erases_the_streams_of_its_originals_clients() {
    for is_stored in [true, false] {
        assert_eq!(ends(is_stored, &[0, 1, 2], true).await.len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_only_lost_its_links_does_both_about_a_second_later() {
    let ends = ends(false, &[0, 1, 2], false).await;
    assert!(ends.len() >= 2 && ends.iter().all(|&it| it < 2 * SECOND), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_kept_one_link_does_both_at_once() {
    let ends = ends(false, &[0, 1], false).await;
    assert!(ends.len() == 2 && ends.iter().all(|&it| it < SECOND / 4), "{ends:?}");
}

/// Bug 332.
#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_has_its_last_unstored_response_erased_before_it_exits() {
    for lost in [&[][..], &[0, 1, 2]] {
        let mut rig = Rig::start().await;
        let (stream, mut client) = begin_response(&mut rig, false).await;
        remake_links(&rig, lost).await;
        rig.stop();
        rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
        client.events().await;
        answer_erasure(&mut rig, Refusal::Unavailable).await;
        answer_erasure(&mut rig, Refusal::Erased).await;
        timeout(SECOND, rig.gateway).await.unwrap().unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_cancels_the_stream_of_its_last_client_before_it_exits() {
    for lost in [&[][..], &[0, 1, 2]] {
        let mut rig = Rig::start().await;
        let (stream, client) = begin_response(&mut rig, true).await;
        remake_links(&rig, lost).await;
        rig.stop();
        drop(client);
        while rig.hear().await.1 != FromGateway::Cancel(stream) {}
        timeout(SECOND, rig.gateway).await.unwrap().unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_that_is_cut_off_waits_only_for_an_erasure_and_only_for_the_drain() {
    for (is_stored, seconds) in [(true, 0), (false, 10)] {
        let mut rig = Rig::with(|settings| settings.drain = 10 * SECOND).await;
        let (_, client) = begin_response(&mut rig, is_stored).await;
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
        sleep(SECOND).await;
        rig.stop();
        drop(client);
        let stopped = Instant::now();
        rig.gateway.await.unwrap().unwrap();
        assert_eq!(stopped.elapsed().as_secs(), seconds);
    }
}

/// Bug 333. The client is this process's own, since it came on links that have lasted.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the response was not erased")]
async fn an_unstored_response_is_erased_although_its_gateway_took_a_new_id_while_sending_it() {
    let mut rig = Rig::start().await;
    let (response, ..) = abandoned_response(&mut rig).await;
    let gateway = holder(&mut rig, &response).await;
    let (stream, mut client) = begin_response(&mut rig, false).await;
    rig.say(OWNER, ToGateway::Copied { gateway, nonce: 1 });
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    client.events().await;
    let erasure = timeout(60 * SECOND, answer_erasure(&mut rig, Refusal::Erased));
    erasure.await.expect("the response was not erased");
}

/// Bug 334.
#[tokio::test(start_paused = true)]
async fn a_cancellation_that_was_given_to_a_dead_link_is_sent_again_once() {
    let mut rig = Rig::start().await;
    let (stream, client) = begin_response(&mut rig, true).await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    drop(client);
    for expected in [1, 0] {
        remake_links(&rig, &[0, 1, 2]).await;
        sleep(10 * SECOND).await;
        let heard = rig.all_heard().await;
        let cancellations = heard.iter().filter(|(_, it)| *it == FromGateway::Cancel(stream));
        assert_eq!(cancellations.count(), expected);
    }
}

/// With one anchor back, a single queue has to take them all.
#[tokio::test(start_paused = true)]
async fn the_cancellations_of_a_long_outage_all_arrive_although_they_exceed_a_links_queue() {
    for returning in [&[0, 1, 2][..], &[0]] {
        let mut rig = Rig::with(|settings| settings.max_connections = 16).await;
        let (rounds, at_once) = (1500, 4);
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
        for _ in 0..rounds {
            for refused in Vec::from_iter((0..at_once).map(|_| rig.ask(&[], json!({})))) {
                refused.await.unwrap();
            }
        }
        remake_links(&rig, returning).await;
        sleep(10 * SECOND).await;
        let heard = rig.all_heard().await;
        let cancellations = heard.iter().filter(|(_, it)| matches!(it, FromGateway::Cancel(_)));
        assert_eq!(cancellations.count(), rounds * at_once, "through anchors {returning:?}");
    }
}

/// What a gateway does to a stream that it opens for an unstored response with an `Idempotency-Key`,
/// until it has stopped. The client leaves before the stream is opened, or after.
async fn actions_until_exit(leaves_early: bool) -> Vec<StreamAction> {
    let mut rig = Rig::start().await;
    let body = json!({"model": "default", "input": "Hello", "stream": true, "store": false});
    let client =
        rig.send("POST /v1/responses", &[("idempotency-key", "k")], body.to_string().into());
    let asked = rig.hear_open().await;
    if leaves_early {
        client.abort();
    }
    settle().await;
    rig.answer(&asked, Ok(opened()));
    rig.stop();
    tokio::spawn(async { drop(client.await) });
    let mut actions = Vec::new();
    while !matches!(actions.last(), Some(StreamAction::Detach { .. })) {
        if let (anchor, FromGateway::Act { request_id, action, .. }) = rig.hear().await {
            rig.say(anchor, ToGateway::Answer { request_id, outcome: Ok(opened()) });
            actions.push(action);
        }
    }
    timeout(SECOND, rig.gateway).await.unwrap().unwrap().unwrap();
    actions
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_leaves_a_client_that_can_come_back_its_grace_and_does_not_wait_for_it()
{
    let actions = actions_until_exit(false).await;
    assert!(
        matches!(
            actions[..],
            [StreamAction::Attach(_), StreamAction::Detach { sent: Sent::Part, .. }]
        ),
        "{actions:?}"
    );
}

/// Bug 472. After a conflict, the gateway looks for the response by its id, and compares the requests itself.
#[tokio::test(start_paused = true)]
async fn a_request_for_an_unstored_response_names_the_reader_that_is_then_attached() {
    for is_conflict in [false, true] {
        let mut rig = Rig::start().await;
        let body = json!({"model": "default", "input": "Hello", "stream": true, "store": false});
        let _client =
            rig.send("POST /v1/responses", &[("idempotency-key", "k")], body.to_string().into());
        let asked = rig.hear_open().await;
        let mut named = asked.opening.reader;
        let found = Opened { label: asked.opening.label.clone(), ..opened() };
        rig.answer(&asked, if is_conflict { Err(Refusal::Conflict) } else { Ok(found.clone()) });
        let attached = loop {
            match rig.hear().await {
                (
                    anchor,
                    FromGateway::Act { request_id, action: StreamAction::Hold(_, it), .. },
                ) => {
                    named = it;
                    rig.say(anchor, ToGateway::Answer { request_id, outcome: Ok(found.clone()) });
                }
                (_, FromGateway::Act { action: StreamAction::Attach(reader), .. }) => break reader,
                _ => {}
            }
        };
        assert_eq!(named, Some(attached));
    }
}

/// Bug 372. The client may be reading through another gateway by now.
#[tokio::test(start_paused = true)]
async fn a_client_that_left_before_its_response_was_opened_does_not_become_its_latest_reader() {
    let actions = actions_until_exit(true).await;
    assert!(
        matches!(actions[..], [StreamAction::Detach { sent: Sent::Nothing, .. }]),
        "{actions:?}"
    );
}

/// Bug 374. The client gives up while its reader is being attached, or is refused because that takes too long.
#[tokio::test(start_paused = true)]
async fn a_client_is_not_answered_and_supersedes_no_reader_until_the_ledger_knows_of_it() {
    for gives_up in [false, true] {
        let mut rig = Rig::start().await;
        let body = json!({"model": "default", "input": "Hello", "stream": true, "store": false});
        let client =
            rig.send("POST /v1/responses", &[("idempotency-key", "k")], body.to_string().into());
        rig.admit().await;
        sleep(SECOND).await;
        match gives_up {
            true => client.abort(),
            false => assert_eq!(client.await.unwrap().status, 503),
        }
        loop {
            if let FromGateway::Act { action: StreamAction::Detach { sent, .. }, .. } =
                rig.hear().await.1
            {
                break assert_eq!(sent, Sent::Nothing);
            }
        }
    }
}

/// Whether a gateway says within a minute that an unstored response is done with, if its client has
/// given up and the anchors answer that they have opened its stream only after this `delay`.
async fn reports_a_departure(headers: &'static [(&str, &str)], delay: Duration) -> bool {
    let mut rig = Rig::start().await;
    let body = json!({"model": "default", "input": "Hello", "store": false});
    let client = rig.send("POST /v1/responses", headers, body.to_string().into());
    let asked = rig.hear_open().await;
    client.abort();
    sleep(delay).await;
    rig.answer(&asked, Ok(opened()));
    sleep(60 * SECOND).await;
    rig.all_heard().await.iter().any(|(_, message)| {
        use StreamAction::{Detach, Erase};
        matches!(message, FromGateway::Act { action: Erase | Detach { .. }, .. })
    })
}

#[tokio::test(start_paused = true)]
async fn a_client_that_gave_up_is_reported_if_its_stream_is_opened_within_seconds() {
    for headers in [&[][..], &[("idempotency-key", "k")]] {
        assert!(reports_a_departure(headers, 3 * SECOND).await);
    }
}

/// Bug 388.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "kept for the retention, without a key and with one: [true, true]")]
async fn an_unstored_response_is_erased_although_it_was_opened_too_late_for_its_client() {
    let is_kept = async |headers| !reports_a_departure(headers, 5 * SECOND).await;
    let kept = [is_kept(&[]).await, is_kept(&[("idempotency-key", "k")]).await];
    assert!(kept == [false; 2], "kept for the retention, without a key and with one: {kept:?}");
}
