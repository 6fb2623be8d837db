//! Responses with `store: false`, which only a repeat of their own request can read.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::serving::{FromGateway, Opened};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::rig::{FINISHED, Ledger, Rig, opened};

const CREATE: &str = "POST /v1/responses";
const KEY: (&str, &str) = ("idempotency-key", "once");

fn request(input: &str, stream: bool) -> Value {
    json!({"model": "default", "input": input, "stream": stream, "store": false})
}

/// The key that a new gateway gives for a request.
async fn seal(headers: &[(&'static str, &str)], body: Value) -> Option<[u8; 32]> {
    let mut rig = Rig::with(|settings| settings.seed = None).await;
    let _client = rig.send(CREATE, headers, body.to_string().into());
    rig.hear_open().await.opening.seal.map(|seal| seal.0)
}

#[tokio::test(start_paused = true)]
async fn the_key_depends_on_the_secret_the_idempotency_key_and_the_request_and_is_otherwise_drawn()
{
    let hello = || request("Hello", false);
    let first = seal(&[KEY], hello()).await;
    assert_eq!(seal(&[KEY], request("Hello", true)).await, first);
    let all = [
        first,
        seal(&[KEY, ("authorization", "Bearer other-key")], hello()).await,
        seal(&[("idempotency-key", "twice")], hello()).await,
        seal(&[KEY], request("Goodbye", false)).await,
        seal(&[], hello()).await,
        seal(&[], hello()).await,
    ];
    assert_eq!(BTreeSet::from_iter(all.into_iter().flatten()).len(), all.len());
    assert_eq!(seal(&[KEY], json!({"model": "default", "input": "Hello"})).await, None);
}

#[tokio::test(start_paused = true)]
async fn it_cannot_be_fetched_cancelled_or_continued_by_its_id_while_it_runs_or_afterwards() {
    for (headers, end) in [(&[][..], None), (&[], FINISHED), (&[KEY], None), (&[KEY], FINISHED)] {
        let (mut ledger, mut rig) = (Ledger::new(&["a"], end), Rig::start().await);
        let mut events = ledger.call(&mut rig, CREATE, headers, &request("Hello", true)).await;
        let id = events.event().await.json()["response"]["id"].as_str().unwrap().to_owned();
        for (method, suffix) in [("GET", ""), ("GET", "?stream=true"), ("POST", "/cancel")] {
            let route = format!("{method} /v1/responses/{id}{suffix}");
            assert_eq!(ledger.call(&mut rig, &route, headers, &Value::Null).await.status, 404);
        }
        let later = json!({"model": "default", "input": "And?", "previous_response_id": id});
        let refusal = ledger.call(&mut rig, CREATE, &[], &later).await.json().await;
        assert_eq!(refusal["error"]["code"], "previous_response_not_found");
    }
}

#[tokio::test(start_paused = true)]
async fn it_cannot_be_deleted_by_its_id_even_once_only_its_tombstone_is_left() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let response = ledger.call(&mut rig, CREATE, &[KEY], &request("Hello", false)).await;
    let by_id = format!("DELETE /v1/responses/{}", response.json().await["id"].as_str().unwrap());
    assert_eq!(ledger.call(&mut rig, &by_id, &[], &Value::Null).await.status, 404);
    let erased = ledger.call(&mut rig, "DELETE /v1/responses", &[KEY], &Value::Null).await;
    assert_eq!(erased.status, 204);
    let status = ledger.call(&mut rig, &by_id, &[], &Value::Null).await.status;
    assert_ne!(status, 200, "a response that was never stored was deleted");
    assert_eq!(status, 404);
}

/// A proxy may have taken the whole response, and then failed to pass it on.
#[tokio::test(start_paused = true)]
async fn a_repeat_reads_it_on_any_gateway_whether_or_not_it_has_been_sent_before() {
    for stream in [false, true] {
        // The end of the answer holds the whole text, which is more than a connection buffers.
        let text = "a".repeat(500_000);
        let (mut ledger, mut rig) = (Ledger::new(&[&text], FINISHED), Rig::start().await);
        drop(ledger.call(&mut rig, CREATE, &[KEY], &request("Hello", stream)).await);
        ledger.settle(&mut rig).await;
        for _ in 0..2 {
            let mut rig = Rig::start().await;
            let repeat = ledger.call(&mut rig, CREATE, &[KEY], &request("Hello", false)).await;
            assert!(repeat.json().await["output"][0]["content"][0]["text"] == text);
            ledger.settle(&mut rig).await;
        }
        let stored = json!({"model": "default", "input": "Hello"});
        for other in [request("Goodbye", stream), stored] {
            assert_eq!(ledger.call(&mut rig, CREATE, &[KEY], &other).await.status, 422);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_key_it_runs_on_when_its_client_hangs_up() {
    let (mut ledger, mut rig) = (Ledger::new(&["a", "b"], None), Rig::start().await);
    drop(ledger.call(&mut rig, CREATE, &[KEY], &request("Hello", true)).await);
    ledger.settle(&mut rig).await;
    ledger.streams.values_mut().for_each(|(_, end)| *end = end.or(FINISHED));
    let events =
        ledger.call(&mut rig, CREATE, &[KEY], &request("Hello", true)).await.events().await;
    assert_eq!(events[events.len() - 2].json()["type"], "response.completed");
}

#[tokio::test(start_paused = true)]
async fn with_no_key_it_is_sealed_and_cancelled_although_it_opens_too_late_for_its_client() {
    for seconds in [0, 3, 5] {
        let mut rig = Rig::start().await;
        let client = rig.send(CREATE, &[], request("Hello", false).to_string().into());
        let asked = rig.hear_open().await;
        assert!(asked.opening.seal.is_some());
        client.abort();
        sleep(Duration::from_secs(seconds)).await;
        rig.answer(&asked, Ok(opened()));
        while rig.hear().await.1 != FromGateway::Cancel(asked.opening.stream) {}
    }
}

#[tokio::test(start_paused = true)]
async fn its_backup_is_given_the_key_too() {
    let mut rig = Rig::start().await;
    let _client = rig.send(CREATE, &[], request("Hello", true).to_string().into());
    let asked = rig.hear_open().await;
    let seal = asked.opening.seal;
    rig.answer(&asked, Ok(Opened { sealed: true, key: seal, ..opened() }));
    let backups = rig.backups_heard().await;
    assert!(matches!(backups[..], [(_, FromGateway::Backup { key, .. })] if key == seal));
}

#[tokio::test(start_paused = true)]
async fn the_ledger_can_tell_a_stored_response_from_every_other_stream() {
    let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
    let twice = json!([{"role": "user", "content": "A"}, {"role": "user", "content": "B"}]);
    for (route, mut body, is_stored) in [
        (CREATE, json!({"input": "Hello"}), true),
        (CREATE, request("Hello", false), false),
        ("POST /v1/chat/completions", json!({"messages": twice, "n": 2}), false),
        ("POST /v1/messages", json!({"messages": twice}), false),
    ] {
        body["model"] = "default".into();
        assert_eq!(ledger.call(&mut rig, route, &[], &body).await.status, 200);
        let opening = ledger.latest.take().unwrap();
        let seen = protocol::serving::is_stored_response(&opening.label, opening.seal.is_some());
        assert_eq!(seen, is_stored, "{body}");
    }
}
