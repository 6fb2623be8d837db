//! The fields of an answer that say how its reply was made.

use protocol::serving::{Summary, ToGateway};
use serde_json::{Value, json};

use crate::rig::{Event, FINISHED, OWNER, Rig};

/// The whole answer, or else the last event that has data.
async fn last_of(path: &str, mut body: Value, streamed: bool) -> Value {
    let mut rig = Rig::start().await;
    (body["model"], body["stream"]) = ("default".into(), streamed.into());
    let response = rig.send(&format!("POST {path}"), &[], body.to_string().into_bytes());
    let stream = rig.admit().await;
    rig.hear().await;
    let summary = Summary { cached_tokens: 8, max_tokens: 1024, completed: 1240 };
    rig.say(OWNER, ToGateway::Summaries(vec![(stream, summary)]));
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    let mut response = response.await.unwrap();
    if !streamed {
        return response.json().await;
    }
    let with_usage = |event| match event {
        Event::Data { json, .. } if json["response"].is_object() => Some(json["response"].clone()),
        Event::Data { json, .. } if json["usage"].is_object() => Some(json),
        _ => None,
    };
    response.events().await.into_iter().filter_map(with_usage).next_back().unwrap()
}

#[tokio::test(start_paused = true)]
async fn every_api_reports_the_tokens_that_were_read_from_the_cache() {
    let (messages, options) =
        (json!([{"role": "user", "content": "Hi"}]), json!({"include_usage": true}));
    for streamed in [false, true] {
        for (path, mut body) in [
            ("/v1/chat/completions", json!({"messages": messages})),
            ("/v1/completions", json!({"prompt": "Hi"})),
        ] {
            body["stream_options"] = options.clone();
            let usage = &last_of(path, body, streamed).await["usage"];
            assert_eq!(usage["prompt_tokens"], 10);
            assert_eq!(usage["prompt_tokens_details"], json!({"cached_tokens": 8}));
        }
        let response = last_of("/v1/responses", json!({"input": "Hi"}), streamed).await;
        assert_eq!(response["usage"]["input_tokens_details"], json!({"cached_tokens": 8}));
        let message = last_of("/v1/messages", json!({"messages": messages}), streamed).await;
        let usage = json!({"input_tokens": 2, "cache_read_input_tokens": 8,
                           "cache_creation_input_tokens": 0, "output_tokens": 2});
        assert_eq!(message["usage"], usage);
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_says_when_it_was_completed_and_which_default_limit_it_had() {
    for streamed in [false, true] {
        let response = last_of("/v1/responses", json!({"input": "Hi"}), streamed).await;
        assert_eq!([&response["completed_at"], &response["max_output_tokens"]], [1240, 1024]);
    }
}

/// Bug 2023. The summary is a backup's, which was on its way when an earlier reader finished.
#[tokio::test(start_paused = true)]
async fn a_reader_that_begins_between_a_summary_and_its_tokens_gets_both() {
    let mut rig = Rig::start().await;
    let body = json!({"model": "default", "prompt": "Hi"}).to_string().into_bytes();
    let keyed = [("idempotency-key", "once")];
    let first = rig.send("POST /v1/completions", &keyed, body.clone());
    let stream = rig.admit().await;
    rig.hear().await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    first.await.unwrap().json().await;
    rig.hear().await;

    let summary = Summary { cached_tokens: 8, max_tokens: 1024, completed: 1240 };
    rig.say(OWNER, ToGateway::Summaries(vec![(stream, summary)]));
    let second = rig.send("POST /v1/completions", &keyed, body);
    rig.admit().await;
    rig.hear().await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    let usage = second.await.unwrap().json().await["usage"].take();
    assert_eq!(usage["prompt_tokens_details"]["cached_tokens"], 8);
}
