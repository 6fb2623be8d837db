//! What a reply looks like.

use model::Finish;
use protocol::serving::{DraftCounts, End, ToGateway};
use serde_json::json;

use crate::rig::{Event, FINISHED, OWNER, Rig, tokens};

#[tokio::test(start_paused = true)]
async fn each_token_is_one_event_numbered_by_its_position() {
    let mut rig = Rig::start().await;
    let fields = json!({"return_token_ids": true, "stream_options": {"include_usage": true}});
    let (stream, response) = rig.open(&[], fields).await;
    let mut response = response.await.unwrap();
    assert_eq!(response.headers["content-type"], "text/event-stream");
    assert_eq!(response.headers["x-draftmesh-seed"], "-7");
    rig.deliver(OWNER, stream, 0, &["Good", " day"], None);
    rig.deliver(OWNER, stream, 2, &[""], FINISHED);

    let events = response.events().await;
    assert_eq!(tokens(&events), [(1, "Good"), (2, " day"), (3, "")]);
    let first = json!({
        "id": format!("chatcmpl-{stream}"), "object": "chat.completion.chunk", "created": 1234,
        "model": "stand-in", "seed": -7,
        "choices": [{"index": 0, "delta": {"role": "assistant", "content": "Good"},
                     "logprobs": null, "finish_reason": null, "token_ids": [0]}],
    });
    assert_eq!(events[0].json(), &first);
    assert_eq!(events[1].json()["choices"][0]["delta"], json!({"content": " day"}));
    assert_eq!(events[2].json()["choices"][0]["finish_reason"], "stop");
    let Event::Data { id: None, json: usage } = &events[3] else { panic!("{events:?}") };
    assert_eq!(usage["choices"], json!([]));
    assert_eq!(
        usage["usage"],
        json!({"prompt_tokens": 10, "completion_tokens": 3, "total_tokens": 13})
    );
    let drafts = &usage["metrics"]["speculative_decoding"];
    assert_eq!(drafts["mean_acceptance_length"], 1.5);
    assert_eq!(drafts["draft_acceptance_rate"], 0.25);
    assert_eq!(drafts["acceptance_histogram"], json!([1, 1]));
    assert!(events[..3].iter().all(|event| event.json().get("metrics").is_none()));
    assert_eq!(events[4..], [Event::Done, Event::Closed]);
}

#[tokio::test(start_paused = true)]
async fn continuous_usage_counts_up_with_every_event() {
    let mut rig = Rig::start().await;
    let fields = json!({"stream_options": {"continuous_usage_stats": true}});
    let (stream, response) = rig.open(&[], fields).await;
    rig.deliver(OWNER, stream, 0, &["a", "b"], FINISHED);
    let events = response.await.unwrap().events().await;
    assert_eq!(events[0].json()["usage"]["completion_tokens"], 1);
    assert_eq!(events[1].json()["usage"]["total_tokens"], 12);
    assert!(events[1].json()["metrics"].is_object(), "there is no usage chunk to carry them");
    assert_eq!(events[2], Event::Done);
}

#[tokio::test(start_paused = true)]
async fn events_that_are_ready_together_are_written_together() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a", "b", "c"], None);
    let chunk = response.chunk().await.unwrap();
    assert_eq!(str::from_utf8(&chunk).unwrap().matches("data: ").count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_not_streamed_comes_whole_and_keeps_an_unfinished_stop_string() {
    let mut rig = Rig::start().await;
    let fields = json!({"stream": false, "stop": "END", "return_token_ids": true});
    let (stream, response) = rig.open(&[], fields).await;
    rig.deliver(OWNER, stream, 0, &["The "], None);
    let length = End::Finished(Finish::Length, DraftCounts::default());
    rig.deliver(OWNER, stream, 1, &["E", "N"], Some(length));

    let reply = response.await.unwrap().json().await;
    let choice = json!({
        "index": 0, "message": {"role": "assistant", "content": "The EN", "refusal": null, "annotations": []},

        "logprobs": null, "finish_reason": "length", "token_ids": [0, 1, 2],
    });
    assert_eq!(reply["choices"], json!([choice]));
    assert_eq!((&reply["object"], &reply["seed"]), (&json!("chat.completion"), &json!(-7)));
    assert_eq!(reply["usage"]["total_tokens"], 13);
    assert_eq!(reply["metrics"]["speculative_decoding"]["draft_acceptance_rate"], 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_broken_stream_ends_with_an_error_and_an_aborted_body() {
    for code in ["stream_cancelled", "stream_erased", "stream_contradicted"] {
        let mut rig = Rig::start().await;
        let (stream, mut response) = rig.stream(&[]).await;
        rig.deliver(OWNER, stream, 0, &["a"], None);
        match code {
            "stream_cancelled" => rig.deliver(OWNER, stream, 1, &[""; 0], Some(End::Cancelled)),
            "stream_erased" => rig.say(OWNER, ToGateway::Gone(stream)),
            _ => rig.deliver(OWNER, stream, 0, &["x", "y"], FINISHED),
        }
        let events = response.events().await;
        assert_eq!(tokens(&events), [(1, "a")]);
        assert_eq!(events[1].json()["error"]["code"], code);
        assert_eq!(events[2..], [Event::Aborted]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_reply_that_is_not_streamed_is_an_error() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.open(&[], json!({"stream": false})).await;
    rig.deliver(OWNER, stream, 0, &["half"], Some(End::Cancelled));
    assert_eq!(response.await.unwrap().error_param().await.0, 410);
}

#[tokio::test(start_paused = true)]
async fn metrics_count_what_clients_got() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a"], None);
    response.event().await;
    tokio::time::advance(std::time::Duration::from_millis(80)).await;
    rig.deliver(OWNER, stream, 1, &["b", "c"], FINISHED);
    response.events().await;
    let page = rig.metrics();
    for line in [
        "vllm:time_to_first_token_seconds_count 1",
        "vllm:request_time_per_output_token_seconds_sum 0.04",
        r#"vllm:request_success_total{finished_reason="stop"} 1"#,
        r#"draftmesh_gateway_responses_total{status="200"} 1"#,
        "draftmesh_gateway_tokens_total 3",
        "draftmesh_gateway_followed_streams 0",
        "draftmesh_gateway_anchors_serving 3",
    ] {
        assert!(page.lines().any(|shown| shown == line), "no {line} in\n{page}");
    }
}
