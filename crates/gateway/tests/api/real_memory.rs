//! Memory that a request's length does not show: parsed JSON, buffers, and whatever else is measured.

use std::time::Duration;

use secrets::{Grant, KeyLimits, Keyring, Kind};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::rig::{Ledger, Rig, settle};

const CHAT: &str = "POST /v1/chat/completions";
const OTHER_KEY: (&str, &str) = ("authorization", "Bearer other-key");

/// The error for a chat that has this JSON text in a member that the gateway ignores.
async fn error_for(padding: &str) -> String {
    let body = format!(r#"{{"model": "none", "messages": [], "padding": {padding}}}"#);
    let answer = Rig::start().await.send(CHAT, &[], body.into()).await.unwrap().json().await;
    answer["error"]["message"].as_str().unwrap().to_owned()
}

async fn measured_gateway() -> (Rig, watch::Sender<usize>) {
    let (measured, resident_bytes) = watch::channel(0);
    (Rig::with(|settings| settings.resident_bytes = resident_bytes).await, measured)
}

#[tokio::test(start_paused = true)]
async fn a_body_of_too_many_arrays_or_objects_is_refused() {
    for (open, close) in [("[", "]"), (r#"{"":"#, "}")] {
        let nest = format!("{}0{}", open.repeat(50), close.repeat(50));
        let error = error_for(&format!("[{}]", vec![nest; 1000].join(","))).await;
        assert!(error.contains("more than 32768 arrays and objects"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_string_that_the_parser_would_read_as_more_json_is_refused() {
    for name in ["$serde_json::private::RawValue", r"\u0024serde_json::private::RawValue"] {
        let error = error_for(&format!(r#"[{{"{name}": "\u005b1]"}}]"#)).await;
        assert!(error.contains("no member's name may begin with"), "{error}");
    }
    let error = error_for(r#"{"a": "$serde_json::private::RawValue"}"#).await;
    assert!(!error.contains("no member's name"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn as_real_memory_runs_out_the_key_that_holds_most_is_refused_first() {
    let (mut ledger, (mut rig, measured)) = (Ledger::new(&["a"], None), measured_gateway().await);
    let messages = json!([{"role": "user", "content": "Hello"}]);
    let small = json!({"model": "default", "messages": messages, "stream": true});
    let mut large = small.clone();
    (large["n"], large["max_tokens"]) = (16.into(), 100_000.into());
    let held = ledger.call(&mut rig, CHAT, &[], &large).await;
    assert_eq!(held.status, 200);
    for (mib, holder, other) in [(1270, 429, 200), (1280, 429, 429), (500, 200, 200)] {
        measured.send_replace(mib << 20);
        assert_eq!(ledger.call(&mut rig, CHAT, &[], &small).await.status, holder);
        assert_eq!(ledger.call(&mut rig, CHAT, &[OTHER_KEY], &small).await.status, other);
    }
}

#[tokio::test(start_paused = true)]
async fn when_memory_is_short_stalled_connections_with_no_key_are_closed_and_no_others() {
    let (mut rig, measured) = measured_gateway().await;
    let (stream, mut reply) = rig.stream(&[]).await;
    let mut idle = rig.connect().await.unwrap();
    rig.network.dial_from("127.0.0.2");
    let mut stalled = Vec::new();
    for _ in 0..600 {
        stalled.push(rig.connect().await.unwrap());
        let request = b"GET /operator HTTP/1.1\r\n\r\n";
        stalled.last_mut().unwrap().write_all(request).await.unwrap();
    }
    settle().await;
    measured.send_replace(700 << 20);
    settle().await;

    let closed = timeout(Duration::from_secs(1), stalled[0].read_to_end(&mut Vec::new())).await;
    assert!(closed.is_ok(), "the oldest stalled connection is still open");
    rig.deliver(crate::rig::OWNER, stream, 0, &["a"], None);
    assert_eq!(reply.event().await.token(), Some((1, "a")));
    idle.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    assert_eq!(idle.read_u8().await.unwrap(), b'H');
}

#[tokio::test(start_paused = true)]
async fn a_keys_requests_are_charged_for_their_connections_buffers() {
    let rig = Rig::start().await;
    let head = b"POST /tokenize HTTP/1.1\r\nAuthorization: Bearer key\r\nContent-Length: 9\r\n\r\n";
    let mut held = Vec::new();
    for _ in 0..5000 {
        held.push(rig.connect().await.unwrap());
        held.last_mut().unwrap().write_all(head).await.unwrap();
        if held.len() % 500 == 0 {
            settle().await;
        }
    }
    assert_eq!(rig.get("/v1/models").await.status, 429);
    assert_eq!(rig.send("GET /v1/models", &[OTHER_KEY], Vec::new()).await.unwrap().status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_no_memory_left_fails_the_check_for_new_requests() {
    let (rig, measured) = measured_gateway().await;
    for (resident_bytes, expected) in [(0, 200), (1280 << 20, 503)] {
        measured.send_replace(resident_bytes);
        assert_eq!(rig.get("/health?for=new").await.status, expected);
        assert_eq!(rig.get("/health").await.status, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_its_handler_did_not_pay_for_is_charged_until_it_has_been_read() {
    // Only 4 MiB are free, and a list of these keys takes 1.
    let (resident_bytes, mut keys) = (watch::channel(1276 << 20).1, Keyring::default());
    let rig = Rig::with(|it| (it.resident_bytes, keys) = (resident_bytes, it.keys.clone())).await;
    let key = |number: u32| {
        Grant::new(
            &format!("{number:1000}"),
            Kind::ApiKey,
            KeyLimits::default(),
            &number.to_string(),
        )
    };
    keys.merge((0..900).map(key));
    let list = async || {
        rig.send("GET /operator/keys", &[("authorization", "Bearer operator-key")], vec![])
            .await
            .unwrap()
    };
    let mut unread = Vec::new();
    while unread.len() < 30 {
        unread.push(list().await);
    }
    assert_eq!([unread[0].status, unread[29].status], [200, 429]);
    drop(unread);
    settle().await;
    assert_eq!(list().await.status, 200);
}
