//! Resuming an accepted stream, under a key or at a gateway that takes no new ones.

use std::num::NonZeroU32;

use protocol::serving::Refusal;
use secrets::KeyLimits;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::limits::with_limits;
use crate::rig::{Ledger, Response, Rig, body, settle};

const CHAT: &str = "POST /v1/chat/completions";
const ACCEPTED: (&str, &str) = ("idempotency-key", "accepted");
const UNKNOWN: (&str, &str) = ("idempotency-key", "unknown");
const AFTER_ONE: (&str, &str) = ("last-event-id", "1");

/// A gateway, and a ledger whose streams run for ever.
struct Service {
    rig: Rig,
    ledger: Ledger,
}

impl Service {
    async fn with_quota(at_once: u32, per_minute: u32) -> Self {
        let [at_once, per_minute] = [at_once, per_minute].map(NonZeroU32::new);
        Self::new(with_limits(KeyLimits { at_once, per_minute, ..KeyLimits::default() }).await.0)
    }

    fn new(rig: Rig) -> Self {
        Self { rig, ledger: Ledger::new(&["a", "b"], None) }
    }

    async fn chat(&mut self, headers: &[(&'static str, &str)]) -> Response {
        let body = serde_json::from_slice(&body(json!({}))).unwrap();
        self.ledger.call(&mut self.rig, CHAT, headers, &body).await
    }

    async fn status(&mut self, method_and_path: &str, headers: &[(&'static str, &str)]) -> u16 {
        self.ledger.call(&mut self.rig, method_and_path, headers, &Value::Null).await.status
    }
}

fn assert_busy(response: &Response) {
    assert_eq!(response.status, 503);
    assert_eq!(response.headers["retry-after"], "1");
}

#[tokio::test(start_paused = true)]
async fn a_key_over_its_quota_can_resume_and_erase_its_stream_but_start_no_other() {
    for (at_once, per_minute) in [(1, 0), (0, 1)] {
        let mut service = Service::with_quota(at_once, per_minute).await;
        // A connection that was lost may look open to the gateway for a while yet.
        let _lost = service.chat(&[ACCEPTED]).await;

        let mut resumed = service.chat(&[ACCEPTED, AFTER_ONE]).await;
        assert_eq!(resumed.status, 200);
        assert_eq!(resumed.event().await.token(), Some((2, "b")));
        assert_eq!(service.chat(&[ACCEPTED]).await.event().await.token(), Some((1, "a")));

        assert_eq!(service.chat(&[]).await.status, 429);
        assert_eq!(service.chat(&[UNKNOWN]).await.status, 429);
        assert_eq!(service.chat(&[UNKNOWN, ("last-event-id", "0")]).await.status, 429);
        assert_eq!(service.chat(&[UNKNOWN, AFTER_ONE]).await.status, 410);
        assert_eq!(service.ledger.streams.len(), 1);
        assert_eq!(service.status("DELETE /v1/chat/completions", &[ACCEPTED]).await, 204);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_over_its_quota_is_still_told_that_its_stream_was_erased() {
    let mut service = Service::with_quota(0, 1).await;
    assert_eq!(service.chat(&[ACCEPTED]).await.status, 200);
    assert_eq!(service.chat(&[UNKNOWN]).await.status, 429);
    service.ledger.refusal = Some(Refusal::Erased);
    assert_eq!(service.chat(&[ACCEPTED]).await.status, 410);
}

#[tokio::test(start_paused = true)]
async fn a_key_over_its_quota_can_read_cancel_and_delete_its_response() {
    let mut service = Service::with_quota(0, 1).await;
    let request = json!({"model": "default", "input": "Hello", "background": true});
    let mut create = async |headers: &[(&'static str, &str)]| {
        service.ledger.call(&mut service.rig, "POST /v1/responses", headers, &request).await
    };
    assert_eq!(create(&[ACCEPTED]).await.status, 200);
    assert_eq!(create(&[]).await.status, 429);
    let repeated = create(&[ACCEPTED]).await.json().await;
    assert_eq!(create(&[UNKNOWN]).await.status, 429);

    let path = format!("/v1/responses/{}", repeated["id"].as_str().unwrap());
    for (method, rest) in
        [("GET", ""), ("GET", "?stream=true"), ("POST", "/cancel"), ("DELETE", "")]
    {
        assert_eq!(service.status(&format!("{method} {path}{rest}"), &[]).await, 200, "{rest}");
    }
}

#[tokio::test(start_paused = true)]
async fn resumes_and_repeats_spend_none_of_the_quota_for_new_streams() {
    let mut service = Service::with_quota(2, 2).await;
    let mut readers = vec![service.chat(&[ACCEPTED]).await];
    for _ in 0..3 {
        readers.push(service.chat(&[ACCEPTED, AFTER_ONE]).await);
        readers.push(service.chat(&[ACCEPTED]).await);
    }
    assert!(readers.iter().all(|reader| reader.status == 200));
    assert_eq!(service.chat(&[]).await.status, 200);
    assert_eq!(service.chat(&[]).await.status, 429);
}

#[tokio::test(start_paused = true)]
async fn a_stream_cannot_have_any_number_of_readers() {
    let mut service = Service::with_quota(1, 0).await;
    let mut readers = vec![service.chat(&[ACCEPTED]).await];
    for headers in [&[ACCEPTED, AFTER_ONE][..], &[ACCEPTED]] {
        for _ in 0..16 {
            readers.push(service.chat(headers).await);
        }
        assert_busy(&service.chat(headers).await);
    }
    assert!(readers.iter().all(|reader| reader.status == 200));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_new_requests_leaves_resumes_alone_and_forged_resumes_have_a_limit() {
    let mut service = Service::with_quota(0, 1).await;
    service.chat(&[ACCEPTED]).await;
    for (headers, refusal) in [(&[UNKNOWN][..], 429), (&[UNKNOWN, AFTER_ONE], 410)] {
        assert_eq!(service.chat(&[ACCEPTED, AFTER_ONE]).await.status, 200);
        let mut refused = 0;
        while service.chat(headers).await.status == refusal {
            refused += 1;
            assert!(refused < 700, "the ledger is asked without limit");
        }
        assert!(refused > 500, "{refused}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_gateway_tells_a_resume_to_try_again_and_not_that_it_is_refused() {
    let mut service = Service::new(Rig::with(|settings| settings.max_connections = 16).await);
    let mut readers = vec![service.chat(&[ACCEPTED]).await];
    while readers.last().unwrap().status == 200 {
        readers.push(service.chat(&[]).await);
    }
    assert_eq!(readers.last().unwrap().status, 429);
    assert_busy(&service.chat(&[ACCEPTED, AFTER_ONE]).await);
    assert_busy(&service.chat(&[ACCEPTED]).await);
    assert_eq!(service.status("GET /v1/responses/resp_1?stream=true", &[]).await, 503);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_asks_and_hangs_up_while_the_ledger_is_slow_shuts_no_one_else_out() {
    let mut service = Service::new(Rig::with(|settings| settings.max_connections = 64).await);
    let body = String::from_utf8(body(json!({}))).unwrap();
    let request = format!(
        "{CHAT} HTTP/1.1\r\nAuthorization: Bearer key\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    for _ in 0..100 {
        let mut connection = service.rig.connect().await.unwrap();
        connection.write_all(request.as_bytes()).await.unwrap();
        settle().await;
    }
    service.rig.all_heard().await;
    assert_eq!(service.chat(&[("authorization", "Bearer other-key")]).await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn no_header_lifts_the_quota_of_a_path_that_has_no_streams() {
    let body = json!({"model": "default", "messages": [{"role": "user", "content": "Hi"}]});
    let calls = [
        ("POST /tokenize", &body),
        ("POST /v1/messages/count_tokens", &body),
        ("POST /detokenize", &json!({"tokens": [1]})),
    ];
    for (path, body) in calls {
        for headers in
            [&[UNKNOWN][..], &[UNKNOWN, AFTER_ONE], &[UNKNOWN, ("x-draftmesh-reply", "1")]]
        {
            let Service { mut rig, mut ledger } = Service::with_quota(10, 2).await;
            for expected in [200, 200, 429] {
                let status = ledger.call(&mut rig, path, headers, body).await.status;
                assert_eq!(status, expected, "{path} with {headers:?}");
            }
        }
    }
}
