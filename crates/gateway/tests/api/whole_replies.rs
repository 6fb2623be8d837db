//! In every API, a cut reply never looks whole, and two replies are never joined.

use protocol::serving::Opened;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::{FINISHED, Ledger, Rig, opened};

const KEY: (&str, &str) = ("idempotency-key", "key");
const TAG: &str = "x-draftmesh-reply";

fn streamed_requests() -> [(&'static str, Value); 4] {
    let messages = json!([{"role": "user", "content": "Hello"}]);
    let body = |field: &str, value: &Value| json!({"model": "default", "stream": true, "max_tokens": 5, field: value});
    [
        ("POST /v1/chat/completions", body("messages", &messages)),
        ("POST /v1/messages", body("messages", &messages)),
        ("POST /v1/responses", body("input", &messages)),
        ("POST /v1/completions", body("prompt", &json!("Hello"))),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_stream_by_http_1_0_is_refused_before_it_starts() {
    let mut rig = Rig::start().await;
    for (path, body) in streamed_requests() {
        let (mut io, body, mut answer) =
            (rig.connect().await.unwrap(), body.to_string(), String::new());
        let head = format!("authorization: Bearer key\r\ncontent-length: {}", body.len());
        io.write_all(format!("{path} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
        io.read_to_string(&mut answer).await.unwrap();
        assert!(
            answer.starts_with("HTTP/1.0 400") && answer.contains("proxy_http_version 1.1"),
            "{answer}"
        );
        assert_eq!(rig.all_heard().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_with_a_replys_tag_gets_that_reply_or_none() {
    for (path, body) in streamed_requests() {
        let (mut rig, mut ledger) = (Rig::start().await, Ledger::new(&["a"], FINISHED));
        let mut first = ledger.call(&mut rig, path, &[KEY], &body).await;
        let events = first.events().await;
        let resume = [KEY, (TAG, first.headers[TAG].to_str().unwrap())];
        assert_eq!(
            ledger.call(&mut rig, path, &resume, &body).await.events().await,
            events,
            "{path}"
        );

        let mut forgetful = Ledger::new(&["b"], FINISHED);
        assert_eq!(forgetful.call(&mut rig, path, &resume, &body).await.status, 410, "{path}");
        assert_eq!(forgetful.call(&mut rig, path, &resume[1..], &body).await.status, 400, "{path}");
        assert!(forgetful.streams.is_empty(), "{path}");

        // Someone else has used the forgotten key for the same request.
        let response = rig.send(path, &resume, body.to_string().into_bytes());
        let asked = rig.hear_open().await;
        rig.answer(&asked, Ok(Opened { created: opened().created + 3600, ..opened() }));
        assert_eq!(response.await.unwrap().status, 410, "{path}");
    }
}
