//! Several choices in one completion.

use std::time::Duration;

use protocol::serving::FromGateway;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::rig::{Event, FINISHED, Health, Ledger, Rig, body, opened};

const CHAT: &str = "POST /v1/chat/completions";
const KEY: (&str, &str) = ("idempotency-key", "three");

fn request(fields: Value) -> Value {
    serde_json::from_slice(&body(fields)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn choices_are_opened_together_and_take_turns_whichever_is_faster() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({"n": 2, "stream_options": {"include_usage": true}}));
    let asked = rig.hear_open().await;
    let first = asked.opening.stream;
    assert_eq!(asked.opening.choices, 2);
    rig.answer(&asked, Ok(opened()));
    let mut response = response.await.unwrap();
    rig.deliver(0, first.choice(1), 0, &["x", "y", "z"], FINISHED);
    rig.all_heard().await;
    rig.deliver(0, first, 0, &["a"], FINISHED);

    let events = response.events().await;
    let choice = |event: &Event| event.json()["choices"][0].clone();
    let gist = events[..4]
        .iter()
        .map(|it| json!([it.token(), choice(it)["index"], choice(it)["finish_reason"]]));
    assert_eq!(
        Value::from_iter(gist),
        json!([
            [[1, "a"], 0, "stop"],
            [[2, "x"], 1, null],
            [[3, "y"], 1, null],
            [[4, "z"], 1, "stop"]
        ])
    );
    assert_eq!(events[4].json()["usage"]["total_tokens"], 14);
    assert_eq!(events[5..], [Event::Done, Event::Closed]);
}

#[tokio::test(start_paused = true)]
async fn choices_resume_after_any_event_and_are_all_erased_together() {
    let (mut ledger, mut rig) = (Ledger::new(&["a", "b", "c"], FINISHED), Rig::start().await);
    let body = request(json!({"n": 3}));
    let events = ledger.call(&mut rig, CHAT, &[KEY], &body).await.events().await;
    assert_eq!((events.len(), ledger.streams.len()), (11, 3));
    for seen in 0..=10 {
        ledger.batch = 1 + seen % 3;
        let headers = [KEY, ("last-event-id", &seen.to_string())];
        let mut resumed = ledger.call(&mut Rig::start().await, CHAT, &headers, &body).await;
        match seen {
            10 => assert_eq!(resumed.status, 400),
            _ => assert_eq!(resumed.events().await, events[seen..]),
        }
    }
    let whole = request(json!({"n": 3, "stream": false}));
    let whole = ledger.call(&mut rig, CHAT, &[KEY], &whole).await.json().await;
    assert_eq!(
        (&whole["choices"][2]["index"], &whole["choices"][2]["message"]["content"]),
        (&json!(2), &json!("abc"))
    );

    ledger.call(&mut rig, "DELETE /v1/chat/completions", &[KEY], &Value::Null).await;
    assert!(ledger.streams.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_few_connections_follows_every_choice_again_after_losing_its_links() {
    for max_connections in [1, 8, 32] {
        let mut ledger = Ledger::new(&["a"], None);
        let mut rig = Rig::with(|settings| settings.max_connections = max_connections).await;
        let mut replies = Vec::new();
        for _ in 0..(max_connections * 3 / 4).max(1) {
            replies.push(ledger.call(&mut rig, CHAT, &[], &request(json!({"n": 16}))).await);
        }
        assert!(replies.iter().all(|reply| reply.status == 200));
        (0..3).for_each(|anchor| rig.set_health(anchor, Health::Killed));
        rig.all_heard().await;
        rig.set_health(0, Health::Up);
        sleep(Duration::from_secs(1)).await;

        let heard = rig.all_heard().await.into_iter();
        let follows = heard.filter(|it| matches!(it, (0, FromGateway::Follow { .. })));
        assert_eq!(follows.count(), 16 * replies.len());
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_up_cancels_every_choice_even_before_they_are_known_to_have_opened() {
    for is_answered in [true, false] {
        let mut rig = Rig::start().await;
        let response = rig.ask(&[], json!({"n": 3}));
        let asked = rig.hear_open().await;
        response.abort();
        if is_answered {
            rig.answer(&asked, Ok(opened()));
        }
        sleep(Duration::from_secs(10)).await;
        let heard = rig.all_heard().await;
        for stream in asked.opening.stream.choices().take(3) {
            assert!(heard.iter().any(|(_, it)| *it == FromGateway::Cancel(stream)));
        }
    }
}

/// The SDKs' helpers count a first chunk's log probabilities twice. LangChain.js takes the role from the first
/// chunk, and other programs join every role that they get.
#[tokio::test(start_paused = true)]
async fn the_first_chunk_has_the_only_role_and_no_log_probability() {
    for (logprobs, expected) in [
        (true, json!([["assistant", "", null], [null, "a", "a"], [null, "b", "b"]])),
        (false, json!([["assistant", "a", null], [null, "b", null]])),
    ] {
        for headers in [&[][..], &[("x-stainless-helper-method", "stream")]] {
            let (mut ledger, mut rig) = (Ledger::new(&["a", "b"], FINISHED), Rig::start().await);
            let body = request(json!({"logprobs": logprobs}));
            let events = ledger.call(&mut rig, CHAT, headers, &body).await.events().await;
            let [chunks @ .., Event::Done, Event::Closed] = &events[..] else {
                panic!("{events:?}")
            };
            let described = chunks.iter().map(|chunk| {
                let choice = &chunk.json()["choices"][0];
                let token = &choice["logprobs"]["content"][0]["token"];
                json!([choice["delta"]["role"], choice["delta"]["content"], token])
            });
            assert_eq!(Value::from_iter(described), expected);
        }
    }
}
