//! Clients that disconnect, read slowly or hold connections open.

use std::time::Duration;

use protocol::serving::FromGateway;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{Event, FINISHED, OWNER, Rig, opened, settle, tokens};

#[tokio::test(start_paused = true)]
async fn a_stream_with_no_key_is_cancelled_as_soon_as_its_client_leaves() {
    for streamed in [true, false] {
        let mut rig = Rig::start().await;
        let (stream, response) = rig.open(&[], json!({"stream": streamed})).await;
        response.abort();
        drop(response);
        let heard = rig.all_heard().await;
        assert!(heard.iter().any(|(_, said)| *said == FromGateway::Cancel(stream)), "{heard:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_client_left_while_it_was_opening_is_cancelled_once_it_is_open() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    let asked = rig.hear_open().await;
    response.abort();
    assert_eq!(rig.all_heard().await, []);
    rig.answer(&asked, Ok(opened()));
    let cancel = FromGateway::Cancel(asked.opening.stream);
    assert!(rig.all_heard().await.iter().any(|(_, said)| *said == cancel));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_does_not_read_holds_up_no_one_and_misses_nothing() {
    let mut rig = Rig::start().await;
    let (slow_stream, mut slow) = rig.stream(&[]).await;
    let (stream, mut prompt) = rig.stream(&[]).await;
    for position in 0..8000 {
        rig.deliver(
            OWNER,
            slow_stream,
            position,
            &["word "],
            FINISHED.filter(|_| position == 7999),
        );
    }
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(tokens(&prompt.events().await), [(1, "a")]);

    // Events are written only as the socket takes them.
    let page = rig.metrics();
    let written =
        page.lines().find_map(|line| line.strip_prefix("draftmesh_gateway_tokens_total "));
    assert!(written.unwrap().parse::<u32>().unwrap() < 1000, "{written:?}");
    assert!(tokens(&slow.events().await).into_iter().map(|(id, _)| id).eq(1..=8000));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_reads_is_hung_up_on() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["word "; 8000], None);
    rig.hear().await;
    assert_eq!(response.events().await.last(), Some(&Event::Aborted));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_never_ends_holds_up_no_one_and_is_hung_up_on() {
    let head = "POST /v1/chat/completions HTTP/1.1\r\nAuthorization: Bearer key\r\n";
    for unfinished in [String::new(), head.to_owned(), format!("{head}Content-Length: 9\r\n\r\n{{")]
    {
        for crowded in [false, true] {
            let rig = Rig::with(|settings| settings.max_connections = 1).await;
            let mut slow_client = rig.connect().await.unwrap();
            slow_client.write_all(unfinished.as_bytes()).await.unwrap();
            let began = Instant::now();
            if crowded {
                assert_eq!((rig.get("/health").await.status, began.elapsed().as_secs()), (200, 0));
            }
            let mut answer = Vec::new();
            timeout(Duration::from_secs(31), slow_client.read_to_end(&mut answer))
                .await
                .unwrap()
                .ok();
            // A request whose key has been accepted keeps its place.
            let displaced = crowded && !unfinished.contains("\r\n\r\n");
            assert_eq!(began.elapsed().as_secs(), if displaced { 0 } else { 30 });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn endless_headers_are_refused() {
    let rig = Rig::start().await;
    let mut client = rig.connect().await.unwrap();
    // Longer than the limit of 32 KiB, and than the in-memory pipes can buffer.
    let request = format!("GET /health HTTP/1.1\r\nPadding: {}", "x".repeat(96 << 10));
    client.write_all(request.as_bytes()).await.expect_err("the gateway read it all");
    let mut status = [0; 12];
    client.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 431");
}

#[tokio::test(start_paused = true)]
async fn a_stopping_gateway_lets_replies_finish_and_then_aborts_the_rest() {
    let mut rig = Rig::start().await;
    let (stream, mut finishes) = rig.stream(&[]).await;
    let (_, mut endless) = rig.stream(&[]).await;
    rig.stop();
    settle().await;
    assert!(rig.connect().await.is_err());

    sleep(Duration::from_secs(20)).await;
    rig.deliver(OWNER, stream, 0, &["a"], FINISHED);
    assert_eq!(finishes.events().await[1..], [Event::Done, Event::Closed]);
    assert_eq!(endless.events().await, [Event::Aborted]);
    rig.gateway.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_connection_can_be_used_again_after_a_refusal_that_needed_no_body() {
    let rig = Rig::start().await;
    let mut client = rig.connect().await.unwrap();
    let head = |path| format!("POST {path} HTTP/1.1\r\nContent-Length: 2\r\n\r\n");
    for path in ["/v1/responses", "/v1/responses/compact", "/health"] {
        client.write_all(head(path).as_bytes()).await.unwrap();
        settle().await;
        client.write_all(b"{}").await.unwrap();
    }
    // This body never comes.
    client.write_all(head("/v1/responses").as_bytes()).await.unwrap();
    let mut answers = String::new();
    client.read_to_string(&mut answers).await.unwrap();
    let gist = |answer: &str| (answer[..3].parse().unwrap(), answer.contains("connection: close"));
    let answers: Vec<_> = answers.split("HTTP/1.1 ").skip(1).map(gist).collect();
    assert_eq!(answers, [(401, false), (404, false), (405, false), (401, true)]);
}
