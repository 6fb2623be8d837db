//! Keep-alives before an answer that is not streamed.

use std::time::Duration;

use axum::http::HeaderValue;
use protocol::serving::{FromGateway, Refusal};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::rig::{FINISHED, Health, OWNER, Response, Rig, settle};

const ACCEPT: (&str, &str) = ("accept", "application/vnd.draftmesh.keep-alive, */*");

/// The real status and headers, and the body, once the keep-alives are over.
async fn real_answer(mut response: Response) -> (Value, Value) {
    let mut bytes = Vec::new();
    while let Ok(chunk) = response.chunk().await {
        bytes.extend(chunk);
    }
    let (head, body) = str::from_utf8(&bytes).unwrap().trim_start().split_once('\n').unwrap();
    let head: Value = serde_json::from_str(head).unwrap();
    assert_eq!(head["length"], body.len());
    (head, serde_json::from_str(body).unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_client_that_asks_hears_every_three_seconds_until_its_whole_reply_comes() {
    let mut rig = Rig::with(|settings| settings.allowed_origins = vec!["*".into()]).await;
    let (origin, began) = (("origin", "https://apps.example.org"), Instant::now());
    let (stream, response) = rig.open(&[ACCEPT, origin], json!({"stream": false})).await;
    let mut response = response.await.unwrap();
    assert_eq!(response.headers["content-type"], "application/vnd.draftmesh.keep-alive");
    assert_eq!(response.headers["access-control-allow-origin"], origin.1);
    for count in 1..100 {
        assert_eq!(response.chunk().await.unwrap(), "\n");
        assert_eq!(began.elapsed().as_secs(), 3 * count);
    }
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    let (head, body) = real_answer(response).await;
    assert_eq!(head["status"], 200);
    assert_eq!(head["headers"]["x-draftmesh-seed"], "-7");
    assert_eq!(body["choices"][0]["message"]["content"], "ab");
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_comes_after_a_keep_alive_keeps_its_status_and_is_counted_by_it() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[ACCEPT], json!({"stream": false}));
    let asked = rig.hear_open().await;
    let response = response.await.unwrap();
    rig.answer(&asked, Err(Refusal::Erased));
    let (head, body) = real_answer(response).await;
    assert_eq!((&head["status"], &body["error"]["code"]), (&json!(410), &json!("stream_erased")));
    assert!(rig.metrics().contains(r#"responses_total{status="410"} 1"#));
}

#[tokio::test(start_paused = true)]
async fn a_quick_answer_and_any_answer_to_a_stock_client_are_plain_json() {
    for (accept, seconds) in [(ACCEPT.1, 2), ("application/json", 60), ("*/*", 60)] {
        let mut rig = Rig::start().await;
        let (stream, response) = rig.open(&[("accept", accept)], json!({"stream": false})).await;
        sleep(Duration::from_secs(seconds)).await;
        assert!(!response.is_finished());
        rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
        let response = response.await.unwrap();
        assert_eq!(response.headers["content-type"], "application/json");
        assert_eq!(response.json().await["choices"][0]["message"]["content"], "a");
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_up_between_keep_alives_cancels_a_reply_that_has_no_key() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[ACCEPT], json!({"stream": false})).await;
    drop(response.await.unwrap());
    let heard = rig.all_heard().await;
    assert!(heard.iter().any(|(_, said)| *said == FromGateway::Cancel(stream)), "{heard:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_client_that_can_fail_over_is_told_that_its_gateway_is_cut_off() {
    let fails_over = ("x-draftmesh-fails-over", "1");
    for (headers, streamed, usual, in_an_outage) in [
        (&[fails_over][..], true, ": ping\n", ": cut off\n"),
        (&[fails_over, ACCEPT], false, "\n", ": cut off\n"),
        (&[], true, ": ping\n", ": ping\n"),
        (&[ACCEPT], false, "\n", "\n"),
    ] {
        let mut rig = Rig::start().await;
        let (_, response) = rig.open(headers, json!({"stream": streamed})).await;
        let mut response = response.await.unwrap();
        for (is_serving, expected) in [(true, usual), (false, in_an_outage), (true, usual)] {
            (0..3).for_each(|anchor| rig.set_serving(anchor, is_serving));
            assert_eq!(response.chunk().await.unwrap(), usual, "an election is no outage");
            for _ in 0..10 {
                assert_eq!(response.chunk().await.unwrap(), expected);
            }
        }
    }
}

/// A balancer that passes TCP through chooses another gateway only for a new connection.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_no_anchor_has_served_for_long_tells_each_client_to_drop_its_connection() {
    let rig = Rig::start().await;
    let notices = |response: Response| {
        ["connection", "keep-alive"].map(|name| response.headers.get(name).cloned())
    };
    let from_node = ("connection", "keep-alive");
    for serving in [0, 1, 3] {
        (0..3).for_each(|anchor| rig.set_serving(anchor, anchor < serving));
        sleep(Duration::from_millis(if serving == 0 { 15_001 } else { 1 })).await;
        let notice = |text| (serving == 0).then(|| HeaderValue::from_static(text));
        for path in ["/health?by=client", "/"] {
            assert_eq!(notices(rig.get(path).await), [notice("close"), None], "{path}");
        }
        if serving == 0 {
            let refused = rig.ask(&[from_node], json!({})).await.unwrap();
            assert_eq!((refused.status, notices(refused)), (503, [notice("close"), None]));
            // This answer has no length, so `Connection: close` would hide a cut from Node.
            let kept_alive = rig.ask(&[from_node, ACCEPT], json!({"stream": false})).await.unwrap();
            assert_eq!(notices(kept_alive), [None, notice("timeout=0")]);
        }
    }
}

/// A balancer drops every gateway when the cluster is out, so a client could not connect again.
#[tokio::test(start_paused = true)]
async fn a_client_keeps_its_connection_while_its_retries_could_outlast_a_lost_quorum() {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    for attempt in 0..3 {
        let refused = rig.ask(&[], json!({})).await.unwrap();
        assert_eq!((refused.status, refused.headers.get("connection")), (503, None), "{attempt}");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_reaches_no_anchor_tells_its_clients_to_drop_their_connections_at_once() {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    let refused = rig.ask(&[], json!({})).await.unwrap();
    assert_eq!(refused.status, 503);
    assert_eq!(refused.headers["connection"], "close");
}

#[tokio::test(start_paused = true)]
async fn the_real_answer_has_the_requests_id() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[ACCEPT], json!({"stream": false})).await;
    let response = response.await.unwrap();
    let id = response.headers["x-request-id"].to_str().unwrap().to_owned();
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(real_answer(response).await.0["headers"]["x-request-id"], id);
}
