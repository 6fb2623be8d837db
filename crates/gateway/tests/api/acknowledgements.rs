//! An unstored response counts as sent only when the other end of its connection has acknowledged all of it.

use std::time::Duration;

use protocol::serving::{FromGateway, Sent, StreamAction};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::rig::{FINISHED, Ledger, Path, Response, Rig};

const SECOND: Duration = Duration::from_secs(1);
const CREATE: &str = "POST /v1/responses";
const KEY: (&str, &str) = ("idempotency-key", "k");
const DROPS_THE_LAST_BYTE: Path = Path { unacknowledged_bytes: 1, has_ended: false };

fn body(stream: bool) -> Value {
    json!({"model": "default", "input": "Hello", "stream": stream, "store": false})
}

/// A gateway has written a whole response, and its last byte has not been acknowledged.
async fn written(headers: &[(&'static str, &str)], stream: bool) -> (Ledger, Rig, Response) {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    rig.network.set_path(DROPS_THE_LAST_BYTE);
    let mut response = ledger.call(&mut rig, CREATE, headers, &body(stream)).await;
    while response.chunk().await.is_ok() {}
    ledger.settle(&mut rig).await;
    (ledger, rig, response)
}

/// What the gateway reports of its reader within `time`.
async fn report_within(time: Duration, ledger: &mut Ledger, rig: &mut Rig) -> Option<Sent> {
    let report = async {
        loop {
            let (anchor, message) = rig.hear().await;
            ledger.handle(rig, anchor, message.clone());
            if let FromGateway::Act { action: StreamAction::Detach { sent, .. }, .. } = message {
                break sent;
            }
        }
    };
    timeout(time, report).await.ok()
}

/// Bug 543.
#[tokio::test(start_paused = true)]
async fn an_unstored_response_is_kept_until_its_last_byte_has_been_acknowledged() {
    for connection in ["keep-alive", "close"] {
        for stream in [false, true] {
            let (mut ledger, mut rig, _response) =
                written(&[KEY, ("connection", connection)], stream).await;
            assert_eq!(ledger.streams.len(), 1, "the response was erased");
            assert_eq!(report_within(40 * SECOND, &mut ledger, &mut rig).await, None);
            rig.network.set_path(Path::default());
            let report = report_within(SECOND / 5, &mut ledger, &mut rig).await;
            assert_eq!(report, Some(Sent::Everything));
        }
    }
}

/// Bug 543.
#[tokio::test(start_paused = true)]
async fn the_grace_begins_if_the_end_of_a_response_is_never_acknowledged() {
    for (has_ended, time) in [(true, SECOND), (false, 61 * SECOND)] {
        let (mut ledger, mut rig, _response) = written(&[KEY], true).await;
        rig.network.set_path(Path { has_ended, ..DROPS_THE_LAST_BYTE });
        assert_eq!(report_within(time, &mut ledger, &mut rig).await, Some(Sent::Part));
    }
}

/// Bug 543.
#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_begins_the_grace_of_a_response_that_has_not_been_acknowledged() {
    let (mut ledger, mut rig, _response) = written(&[KEY], true).await;
    rig.stop();
    assert_eq!(report_within(2 * SECOND, &mut ledger, &mut rig).await, Some(Sent::Part));
    timeout(SECOND, rig.gateway).await.unwrap().unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_response_that_cannot_be_asked_for_again_waits_for_no_acknowledgement() {
    let (ledger, ..) = written(&[], true).await;
    assert!(ledger.streams.is_empty());
}

/// Bug 544. A proxy has acknowledged the whole response, and its own connection to the client then breaks.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the response was erased")]
async fn an_unstored_response_is_kept_for_a_client_that_has_not_read_what_was_acknowledged() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    drop(ledger.call(&mut rig, CREATE, &[KEY], &body(true)).await);
    sleep(SECOND).await;
    ledger.settle(&mut rig).await;
    assert_eq!(ledger.streams.len(), 1, "the response was erased");
}

/// Bug 579.
#[tokio::test(start_paused = true)]
async fn an_idle_connection_is_closed_although_its_response_has_not_been_acknowledged() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    rig.network.set_path(DROPS_THE_LAST_BYTE);
    let (mut connection, body) = (rig.connect().await.unwrap(), body(false).to_string());
    let headers = "host: gateway\r\nauthorization: Bearer key\r\nidempotency-key: k";
    let length = body.len();
    let request =
        format!("{CREATE} HTTP/1.1\r\n{headers}\r\ncontent-length: {length}\r\n\r\n{body}");
    connection.write_all(request.as_bytes()).await.unwrap();
    assert_eq!(report_within(31 * SECOND, &mut ledger, &mut rig).await, None);
    let mut response = String::new();
    let closed = timeout(SECOND, connection.read_to_string(&mut response)).await;
    assert!(closed.is_ok(), "the connection still looks open");
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}
