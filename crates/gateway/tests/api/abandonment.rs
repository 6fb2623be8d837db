//! What a gateway says and does about streams that the anchors have abandoned.

use link::{GatewayLock, Network, Tcp};
use protocol::serving::{End, Exit, FromGateway, Opened, Refusal, StreamAction, ToGateway};
use protocol::{Epoch, GatewayId, Position, StreamId};
use serde_json::{Value, json};

use crate::rig::{Event, FINISHED, GRACE, Health, Ledger, OWNER, Response, Rig, opened};

const CREATE: &str = "POST /v1/responses";
const KEY: [(&str, &str); 1] = [("idempotency-key", "one")];

async fn is_released(rig: &mut Rig, stream: StreamId) -> bool {
    let streams = vec![(stream, Epoch(3))];
    rig.say(OWNER, ToGateway::Abandoned(streams.clone()));
    rig.all_heard().await.contains(&(OWNER, FromGateway::Release(streams)))
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_stream_is_released_only_when_no_client_waits_for_it() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&KEY, json!({}));
    let asked = rig.hear_open().await;
    let stream = asked.opening.stream;
    assert!(!is_released(&mut rig, stream).await, "it is being opened");
    rig.answer(&asked, Ok(opened()));
    let response = response.await.unwrap();
    assert!(!is_released(&mut rig, stream).await, "it is being read");
    drop(response);
    rig.all_heard().await;
    assert!(is_released(&mut rig, stream).await);
}

#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn a_gateway_reports_an_exit_only_of_a_neighbour_whose_lock_is_free() {
    let mut rig = Rig::start().await;
    let running = GatewayLock::take(&Tcp, std::process::id());
    let exited = GatewayLock::take(&Tcp, !std::process::id()).gateway;
    let unknown = GatewayId::new(None, 1);
    rig.say(OWNER, ToGateway::Neighbours(vec![running.gateway, exited, unknown]));
    let exit = Exit { gateway: exited, was_linked: false, ticks: None };
    assert_eq!(rig.hear().await, (OWNER, FromGateway::Exited(vec![exit])));
}

fn request() -> Value {
    json!({"model": "default", "input": "Hello"})
}

/// The id and the stream of a response, and how it is described if it was abandoned after one token.
pub(crate) async fn abandoned_response(rig: &mut Rig) -> (String, StreamId, Opened) {
    let mut ledger = Ledger::new(&["a"], FINISHED);
    let created = ledger.call(rig, CREATE, &KEY, &request()).await.json().await;
    let (stream, (label, _)) = ledger.streams.pop_first().unwrap();
    let opened = Opened { abandoned: true, committed: Position(1), label, ..opened() };
    (created["id"].as_str().unwrap().to_owned(), stream, opened)
}

/// Sends a request, and answers its first message to the anchors with `opened`.
async fn call(rig: &mut Rig, route: &str, body: Vec<u8>, opened: Opened) -> Response {
    let response = rig.send(route, &KEY, body);
    let (anchor, FromGateway::Open { request_id, .. } | FromGateway::Act { request_id, .. }) =
        rig.hear().await
    else {
        panic!("it did not look for the stream");
    };
    rig.say(anchor, ToGateway::Answer { request_id, outcome: Ok(opened) });
    let (_, FromGateway::Follow { stream, .. }) = rig.hear().await else { panic!("no follow") };
    rig.deliver(OWNER, stream, 0, &["a"], Some(End::Abandoned));
    response.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_an_abandoned_response_neither_revives_it_nor_sees_an_end_that_may_not_last() {
    for (more, end, last_event) in [
        (&["b"][..], FINISHED, "response.completed"),
        (&[], Some(End::Cancelled), "response.incomplete"),
    ] {
        let mut rig = Rig::start().await;
        let (id, stream, opened) = abandoned_response(&mut rig).await;
        let route = format!("GET /v1/responses/{id}?stream=true");
        let mut reader = call(&mut rig, &route, Vec::new(), opened).await;
        assert_eq!(rig.hear().await, (OWNER, FromGateway::Follow { stream, from: Position(1) }));
        assert!(is_released(&mut rig, stream).await);
        rig.deliver(OWNER, stream, 1, more, end);
        let events = reader.events().await;
        let [.., last, Event::Closed] = &events[..] else { panic!("{events:?}") };
        assert_eq!(last.json()["type"], last_event);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_of_an_abandoned_response_gets_an_error_and_not_a_status_that_may_not_last() {
    let mut rig = Rig::start().await;
    let (_, _, opened) = abandoned_response(&mut rig).await;
    let repeat = call(&mut rig, CREATE, request().to_string().into_bytes(), opened).await;
    assert_eq!(repeat.json().await["error"]["code"], "stream_cancelled");
}

/// Bug 200.
#[tokio::test(start_paused = true)]
async fn a_gateway_asks_to_hold_a_response_whose_events_are_read_but_not_one_that_is_polled() {
    for (query, is_held) in [("?stream=true", true), ("", false)] {
        let mut rig = Rig::start().await;
        let (id, ..) = abandoned_response(&mut rig).await;
        let _response = rig.send(&format!("GET /v1/responses/{id}{query}"), &KEY, Vec::new());
        let (_, FromGateway::Act { action, .. }) = rig.hear().await else { panic!("no lookup") };
        assert_eq!(matches!(action, StreamAction::Hold(..)), is_held);
    }
}

/// Bug 216. The stream is abandoned after the anchor has answered, and before the gateway follows it.
#[tokio::test(start_paused = true)]
async fn a_response_is_not_released_while_a_client_waits_to_begin_reading_it() {
    for is_repeat in [false, true] {
        let mut rig = Rig::start().await;
        let (id, stream, _) = abandoned_response(&mut rig).await;
        assert!(is_released(&mut rig, stream).await);
        let _response = match is_repeat {
            true => rig.send(CREATE, &KEY, request().to_string().into_bytes()),
            false => rig.send(&format!("GET /v1/responses/{id}?stream=true"), &KEY, Vec::new()),
        };
        rig.hear().await;
        assert!(!is_released(&mut rig, stream).await);
    }
}

/// Bug 301. The ledger heard the read in time, and abandoned the stream during the pause.
#[tokio::test(start_paused = true)]
async fn a_read_of_a_responses_events_survives_a_pause_of_its_gateway_before_the_answer() {
    let mut rig = Rig::start().await;
    let (id, stream, opened) = abandoned_response(&mut rig).await;
    let _reader = rig.send(&format!("GET /v1/responses/{id}?stream=true"), &KEY, Vec::new());
    rig.hear().await;
    tokio::time::advance(40 * GRACE).await;
    let (anchor, FromGateway::Act { request_id, .. }) = rig.hear().await else {
        panic!("no lookup")
    };
    let outcome = Ok(Opened { held_by_asker: true, ..opened });
    rig.say(anchor, ToGateway::Answer { request_id, outcome });
    let (anchor, FromGateway::Follow { .. }) = rig.hear().await else { panic!("no follow") };
    rig.deliver(anchor, stream, 0, &["a"], Some(End::Abandoned));
    assert_eq!(rig.hear().await, (anchor, FromGateway::Revive { stream, from: Position(1) }));
}

/// The id in whose name the gateway holds a response that a client reads.
pub(crate) async fn holder(rig: &mut Rig, response: &str) -> GatewayId {
    let _response =
        rig.send(&format!("GET /v1/responses/{response}?stream=true"), &KEY, Vec::new());
    match rig.hear().await {
        (
            anchor,
            FromGateway::Act { request_id, action: StreamAction::Hold(gateway, None), .. },
        ) => {
            rig.say(anchor, ToGateway::Answer { request_id, outcome: Err(Refusal::Erased) });
            gateway
        }
        (_, other) => panic!("{other:?}"),
    }
}

/// Bug 229. Every rig's gateway has the same seed, as a copy would.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_been_copied_takes_one_new_id_and_makes_other_ids_for_its_streams() {
    let mut streams = Vec::new();
    for nonce in [1, 2] {
        let mut rig = Rig::start().await;
        let (response, ..) = abandoned_response(&mut rig).await;
        let shared = holder(&mut rig, &response).await;
        for anchor in 0..3 {
            let nonce = 3 * nonce + anchor as u64;
            rig.say(anchor, ToGateway::Copied { gateway: shared, nonce });
        }
        let hellos = rig.all_heard().await;
        let gateway = holder(&mut rig, &response).await;
        assert_ne!(gateway, shared);
        assert_eq!(hellos.len(), 3);
        for (connection, hello) in hellos {
            let FromGateway::Hello { ticks, .. } = hello else { panic!("{hello:?}") };
            assert_eq!(hello, FromGateway::Hello { gateway, connection, ticks });
        }
        let _keyless = rig.ask(&[], json!({}));
        streams.push(rig.hear_open().await.opening.stream);
    }
    assert_ne!(streams[0], streams[1]);
}

/// Bug 229. The first count is above that of its `Hello`, as it is if it has overtaken that.
#[tokio::test(start_paused = true)]
async fn a_gateway_takes_a_new_id_only_if_the_ledger_has_heard_more_than_it_has_said() {
    for (connection, count, is_copy) in [(0, 5, false), (0, 1 << 20, true), (3, 1, true)] {
        let mut rig = Rig::start().await;
        let (response, ..) = abandoned_response(&mut rig).await;
        let gateway = holder(&mut rig, &response).await;
        tokio::time::sleep(GRACE).await;
        rig.say(OWNER, ToGateway::Heard { gateway, ticks: [(connection, count)].into(), nonce: 1 });
        rig.all_heard().await;
        assert_eq!(holder(&mut rig, &response).await != gateway, is_copy);
    }
}

/// Bug 268. This gateway has a seed of its own, so that no other rig has taken its lock.
#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
async fn a_gateways_lock_says_whether_it_is_cut_off() {
    let seed = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
    let mut rig = Rig::with(|settings| settings.seed = seed).await;
    let (response, ..) = abandoned_response(&mut rig).await;
    let (gateway, locks) = (holder(&mut rig, &response).await, Tcp.locks().unwrap());
    tokio::time::sleep(GRACE).await;
    assert!(locks.was_linked(gateway) && locks.ticks(gateway) > Some(0));
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Paused));
    tokio::time::sleep(GRACE).await;
    assert!(!locks.was_linked(gateway));
}
