//! How a gateway stops, as a load balancer and its clients see it.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::rig::{Event, FINISHED, OWNER, Rig, body, opened, settle, tokens};

const SECOND: Duration = Duration::from_secs(1);
/// Node's `fetch` sends this with every request.
const FROM_NODE: (&str, &str) = ("connection", "keep-alive");

/// Checks the gateway's health `times` times, and pauses for `gap` before each.
async fn check_health(rig: &Rig, times: usize, gap: Duration, expected: u16) {
    for _ in 0..times {
        sleep(gap).await;
        assert_eq!(rig.get("/health").await.status, expected);
    }
}

/// Stops the gateway, and says how many whole seconds that took.
async fn seconds_to_stop(mut rig: Rig) -> u64 {
    let began = Instant::now();
    rig.stop();
    rig.gateway.await.unwrap().unwrap();
    began.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn a_watched_gateway_fails_its_health_check_and_serves_on_until_the_delay_is_over() {
    let mut rig = Rig::start().await;
    check_health(&rig, 2, 2 * SECOND, 200).await;
    rig.stop();
    settle().await;
    for path in ["/health", "/health?for=new"] {
        assert_eq!(rig.get(path).await.json().await["error"]["code"], "gateway_stopping");
    }
    check_health(&rig, 3, 3 * SECOND, 503).await;
    assert_eq!(rig.get("/v1/models").await.headers["connection"], "close");
    let (stream, mut late) = rig.stream(&[FROM_NODE]).await;
    assert_eq!(late.headers.get("connection"), None);

    sleep(2 * SECOND).await;
    assert!(rig.connect().await.is_err());
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(late.events().await[1..], [Event::Done, Event::Closed]);
    rig.gateway.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_idle_gateway_that_no_one_is_watching_stops_at_once() {
    // It is never asked, asked once, asked rarely, asked by a script that waits for it, or was
    // watched until a minute ago.
    let cases = [(0, 0, 0), (1, 0, 0), (5, 60_000, 0), (50, 100, 0), (5, 2000, 60)];
    for (checks, gap_ms, seconds_since) in cases {
        let rig = Rig::start().await;
        check_health(&rig, checks, Duration::from_millis(gap_ms), 200).await;
        sleep(seconds_since * SECOND).await;
        assert_eq!(seconds_to_stop(rig).await, 0, "{checks} checks, {gap_ms} ms apart");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_watcher_does_not_cut_the_delay_short() {
    let rig = Rig::start().await;
    check_health(&rig, 2, 5 * SECOND, 200).await;
    check_health(&rig, 3, SECOND / 100, 200).await;
    assert_eq!(seconds_to_stop(rig).await, 10);
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_serves_replies_for_as_long_as_they_advance() {
    for streamed in [true, false] {
        let mut rig = Rig::start().await;
        let (stream, response) = rig.open(&[], json!({"stream": streamed})).await;
        rig.stop();
        for position in 0..20 {
            sleep(25 * SECOND).await;
            rig.deliver(OWNER, stream, position, &["a"], FINISHED.filter(|_| position == 19));
        }
        let mut response = response.await.unwrap();
        if streamed {
            let events = response.events().await;
            assert_eq!((tokens(&events).len(), &events[20]), (20, &Event::Done));
        } else {
            assert_eq!(response.json().await["choices"][0]["message"]["content"], "a".repeat(20));
        }
        assert_eq!(seconds_to_stop(rig).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_gives_up_after_a_whole_period_with_no_token() {
    let mut rig = Rig::start().await;
    let (stream, mut stalls) = rig.stream(&[]).await;
    rig.stop();
    sleep(10 * SECOND).await;
    rig.deliver(OWNER, stream, 0, &["a"], None);
    let began = Instant::now();
    assert_eq!(stalls.events().await.last(), Some(&Event::Aborted));
    assert_eq!(began.elapsed().as_secs(), 50);
}

/// Node's `fetch` would take a cut for the end of a stream that had that header.
#[tokio::test(start_paused = true)]
async fn a_stream_that_is_admitted_after_the_port_has_closed_is_not_marked_connection_close() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[FROM_NODE], json!({}));
    let asked = rig.hear_open().await;
    rig.stop();
    settle().await;
    assert!(rig.connect().await.is_err());

    rig.answer(&asked, Ok(opened()));
    let mut response = response.await.unwrap();
    assert_eq!(response.headers.get("connection"), None);
    settle().await;
    rig.deliver(OWNER, asked.opening.stream, 0, &["a"], FINISHED);
    assert_eq!(response.events().await[1..], [Event::Done, Event::Closed]);
    assert_eq!(seconds_to_stop(rig).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_tells_each_streaming_client_not_to_use_its_connection_again() {
    let keep_alive = ("connection", "keep-alive");
    let (node, python) = (("user-agent", "OpenAI/JS 6.49.0"), ("user-agent", "OpenAI/Python 3.77"));
    for (headers, may_be_node) in [
        (&[][..], false),
        (&[keep_alive, python], false),
        // A proxy passes the user agent on, but not the `Connection` header.
        (&[node], false),
        (&[keep_alive, node], true),
        (&[keep_alive], true),
    ] {
        let mut rig = Rig::start().await;
        check_health(&rig, 2, 2 * SECOND, 200).await;
        rig.stop();
        settle().await;
        let (_, response) = rig.stream(headers).await;
        let said = ["connection", "keep-alive"]
            .map(|name| response.headers.get(name).map(|it| it.to_str().unwrap()));
        let due = if may_be_node { [None, Some("timeout=0")] } else { [Some("close"), None] };
        assert_eq!(said, due, "{headers:?}");
    }
}

/// This client sends the same `Connection` header as Node, but ignores `Keep-Alive`.
#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_tells_a_client_that_only_looks_like_node_to_close_its_connection() {
    let mut rig = Rig::start().await;
    check_health(&rig, 2, 2 * SECOND, 200).await;
    rig.stop();
    settle().await;
    let (_, response) = rig.stream(&[FROM_NODE, ("user-agent", "catalogue/1.0")]).await;
    assert_eq!(response.status, 200);
    let is_told = response.headers.get("connection").is_some_and(|it| it == "close");
    assert!(is_told, "the client would use its connection again");
}

/// Bug 1040. The stream's headers were sent before the stop, and HTTP/1.1 has no later notice.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the connection was closed without notice")]
async fn the_request_after_a_stream_that_has_outlasted_the_stop_is_answered() {
    let mut rig = Rig::start().await;
    let io = TokioIo::new(rig.connect().await.unwrap());
    let (mut client, connection) = http1::handshake::<_, Full<Bytes>>(io).await.unwrap();
    tokio::spawn(connection);
    let request = Request::post("/v1/chat/completions").header("authorization", "Bearer key");
    let response = client.send_request(request.body(body(json!({})).into()).unwrap());
    let stream = rig.admit().await;
    let response = response.await.unwrap();
    rig.stop();
    sleep(SECOND).await;
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    response.into_body().collect().await.unwrap();
    settle().await;
    let next = client.send_request(Request::get("/health").body(Full::default()).unwrap()).await;
    assert!(next.is_ok(), "the connection was closed without notice");
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_says_that_it_is_cut_off_before_and_after_its_port_closes() {
    let mut rig = Rig::start().await;
    check_health(&rig, 2, 5 * SECOND, 200).await;
    let (_, mut response) = rig.stream(&[("x-draftmesh-fails-over", "1")]).await;
    rig.stop();
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    assert_eq!(response.chunk().await.unwrap(), ": ping\n");
    for is_port_open in [true, true, false, false] {
        assert_eq!(response.chunk().await.unwrap(), ": cut off\n");
        assert_eq!(rig.connect().await.is_ok(), is_port_open);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clients_health_checks_do_not_delay_a_stop() {
    let rig = Rig::start().await;
    for _ in 0..3 {
        sleep(3 * SECOND).await;
        assert_eq!(rig.get("/health?by=client").await.status, 200);
    }
    assert_eq!(seconds_to_stop(rig).await, 0);
}
