//! The Responses API, each request going to a gateway that has never seen the response.

use model::Finish;
use protocol::Privacy;
use protocol::serving::{DraftCounts, End};
use serde_json::{Value, json};

use crate::rig::{Event, FINISHED, Ledger, Response, Rig};

const CREATE: &str = "POST /v1/responses";
const KEY: (&str, &str) = ("idempotency-key", "once");
/// Tokens that split one character, and a stop string whose start is held back before it is
/// completed.
const TEXTS: [&[u8]; 5] = [b"Caf\xc3", b"\xa9", b" EN", b"d E", b"ND"];

fn request(fields: Value) -> Value {
    let mut body = json!({"model": "default", "input": "Hello", "stop": "END", "temperature": 0.7});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

async fn create(ledger: &mut Ledger, rig: &mut Rig, fields: Value) -> Response {
    ledger.call(rig, CREATE, &[], &request(fields)).await
}

async fn elsewhere(ledger: &mut Ledger, method_and_path: &str) -> Response {
    ledger.call(&mut Rig::start().await, method_and_path, &[], &Value::Null).await
}

fn path(response: &Value) -> String {
    format!("/v1/responses/{}", response["id"].as_str().unwrap())
}

fn text(response: &Value) -> &Value {
    &response["output"][0]["content"][0]["text"]
}

#[tokio::test(start_paused = true)]
async fn resuming_after_any_event_gives_exactly_the_events_that_followed() {
    let (mut ledger, mut rig) = (Ledger::new(&TEXTS, FINISHED), Rig::start().await);
    let fields = json!({"stream": true, "metadata": {"desk": "3"}});
    let events = create(&mut ledger, &mut rig, fields).await.events().await;
    let (last, told) = (events.len() - 2, &events[..events.len() - 1]);
    assert!(told.iter().zip(0..).all(|(event, number)| event.json()["sequence_number"] == number));
    let deltas: Vec<_> = told.iter().filter_map(|event| event.json()["delta"].as_str()).collect();
    assert_eq!(deltas, ["Caf", "é", " ", "ENd ", ""]);
    assert_eq!(events[last].json()["type"], "response.completed");
    let response = &events[last].json()["response"];
    assert_eq!(text(response), "Café ENd ");
    assert_eq!(
        (&response["temperature"], &response["metadata"]["desk"]),
        (&json!(0.7), &json!("3"))
    );

    let get = format!("GET {}", path(response));
    assert_eq!(&elsewhere(&mut ledger, &get).await.json().await, response);
    assert_eq!(elsewhere(&mut ledger, &format!("{get}?stream=true")).await.events().await, events);
    let after = |number| format!("{get}?stream=true&starting_after={number}");
    for number in 0..=last {
        ledger.batch = 1 + number % 5;
        assert_eq!(
            elsewhere(&mut ledger, &after(number)).await.events().await,
            events[number + 1..]
        );
    }
    for wrong in [after(last + 1), format!("{get}?stream=true&starting_after=-1")] {
        assert_eq!(
            elsewhere(&mut ledger, &wrong).await.error_param().await,
            (400, json!("starting_after"))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_quotes_a_response_inherits_the_privacy_that_the_ledger_applied_to_it() {
    let (mut ledger, mut rig) = (Ledger::new(&TEXTS, FINISHED), Rig::start().await);
    let earlier = create(&mut ledger, &mut rig, json!({})).await.json().await;
    ledger.applied.values_mut().for_each(|level| *level = Privacy::Private);
    let item = json!({"type": "item_reference", "id": earlier["output"][0]["id"]});
    for fields in [json!({"previous_response_id": earlier["id"]}), json!({"input": [item]})] {
        assert_eq!(create(&mut ledger, &mut rig, fields).await.status, 200);
        assert_eq!(ledger.latest.take().unwrap().privacy, Privacy::Private);
    }
}

/// Adds a turn to a chain, and returns the reasoning that the anchor is given.
async fn think_on(
    ledger: &mut Ledger,
    rig: &mut Rig,
    previous: &mut Value,
    input: Value,
) -> Vec<String> {
    ledger.format.reasoning = model::Reasoning::Begun;
    let fields = json!({"previous_response_id": previous, "input": input});
    let response = create(ledger, rig, fields).await.json().await;
    assert_eq!(response["status"], "completed", "{}", response["error"]);
    *previous = response["id"].clone();
    let messages = ledger.latest.take().unwrap().chat.messages;
    messages.into_iter().filter_map(|message| message.reasoning).collect()
}

fn turn_with_reasoning(text: &str) -> Value {
    json!([
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": text}]},
        {"role": "assistant", "content": "Yes"},
        {"role": "user", "content": "Go on"},
    ])
}

/// Bug 1311.
#[tokio::test(start_paused = true)]
async fn a_chain_of_responses_keeps_the_reasoning_of_every_turn() {
    let (mut ledger, mut id) = (Ledger::new(&["Hm", "</think>", "a"], FINISHED), Value::Null);
    let mut rig = Rig::start().await;
    assert_eq!(
        think_on(&mut ledger, &mut rig, &mut id, turn_with_reasoning("Sent")).await,
        ["Sent"]
    );
    assert_eq!(think_on(&mut ledger, &mut rig, &mut id, "Why?".into()).await, ["Sent", "Hm"]);
    assert_eq!(think_on(&mut ledger, &mut rig, &mut id, "How?".into()).await, ["Sent", "Hm", "Hm"]);
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_only_its_reasoning_makes_too_long_loses_the_oldest_reasoning() {
    let (mut ledger, mut id) = (Ledger::new(&["</think>", "a"], FINISHED), Value::Null);
    let mut rig = Rig::start().await;
    let mut kept = Vec::new();
    for letter in ["a", "b", "c"] {
        kept =
            think_on(&mut ledger, &mut rig, &mut id, turn_with_reasoning(&letter.repeat(400_000)))
                .await;
    }
    assert_eq!(Vec::from_iter(kept.iter().map(|it| &it[..1])), ["b", "c"]);
}

#[tokio::test(start_paused = true)]
async fn a_response_that_reaches_its_limit_is_incomplete() {
    let length = Some(End::Finished(Finish::Length, DraftCounts::default()));
    let (mut ledger, mut rig) = (Ledger::new(&["a", "E"], length), Rig::start().await);
    let response =
        create(&mut ledger, &mut rig, json!({"max_output_tokens": 2})).await.json().await;
    assert_eq!((&response["status"], text(&response)), (&json!("incomplete"), &json!("aE")));
    assert_eq!(response["incomplete_details"]["reason"], "max_output_tokens");
    assert_eq!(response["usage"]["total_tokens"], 12);
}

#[tokio::test(start_paused = true)]
async fn hanging_up_cancels_a_response_unless_it_is_in_the_background() {
    for background in [false, true] {
        let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
        let mut events =
            create(&mut ledger, &mut rig, json!({"stream": true, "background": background})).await;
        let get = format!("GET {}", path(&events.event().await.json()["response"]));
        drop(events);
        ledger.settle(&mut rig).await;
        let status = if background { "in_progress" } else { "cancelled" };
        assert_eq!(elsewhere(&mut ledger, &get).await.json().await["status"], status);
    }
}

#[tokio::test(start_paused = true)]
async fn cancelling_keeps_the_text_and_deleting_breaks_off_every_reader() {
    let (mut ledger, mut rig) = (Ledger::new(&["a", "b"], None), Rig::start().await);
    let mut readers = Vec::new();
    for (method, suffix) in [("POST", "/cancel"), ("DELETE", "")] {
        let response =
            create(&mut ledger, &mut rig, json!({"background": true})).await.json().await;
        assert_eq!(response["status"], "in_progress");
        let path = path(&response);
        let mut reader =
            ledger.call(&mut rig, &format!("GET {path}?stream=true"), &[], &Value::Null).await;
        let answer =
            ledger.call(&mut rig, &format!("{method} {path}{suffix}"), &[], &Value::Null).await;
        let afterwards = elsewhere(&mut ledger, &format!("GET {path}")).await.status;
        readers.push((answer.json().await, reader.events().await, afterwards));
    }
    let [(cancelled, events, 200), (deleted, broken, 404)] = &readers[..] else {
        panic!("{readers:?}")
    };
    assert_eq!((&cancelled["status"], text(cancelled)), (&json!("cancelled"), &json!("ab")));
    let [.., last, Event::Closed] = &events[..] else { panic!("{events:?}") };
    assert_eq!(
        (&last.json()["type"], &last.json()["response"]),
        (&json!("response.incomplete"), cancelled)
    );

    assert_eq!(deleted["deleted"], true);
    let [.., last, Event::Aborted] = &broken[..] else { panic!("{broken:?}") };
    assert_eq!(last.json()["error"]["code"], "stream_erased");
}

#[tokio::test(start_paused = true)]
async fn another_api_key_cannot_read_resume_cancel_or_delete_a_response() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
    let path = path(&create(&mut ledger, &mut rig, json!({"background": true})).await.json().await);
    let before = ledger.streams.clone();
    for (method, suffix) in
        [("GET", ""), ("GET", "?stream=true"), ("POST", "/cancel"), ("DELETE", "")]
    {
        let (route, other) =
            (format!("{method} {path}{suffix}"), [("authorization", "Bearer other-key")]);
        assert_eq!(
            ledger.call(&mut rig, &route, &other, &Value::Null).await.status,
            404,
            "{route}"
        );
    }
    assert_eq!(ledger.streams, before);
}

#[tokio::test(start_paused = true)]
async fn repeats_of_an_idempotency_key_make_one_response() {
    let mut ledger = Ledger::new(&["a"], FINISHED);
    let mut responses = Vec::new();
    for seed in 0..2 {
        let mut rig = Rig::with(|settings| settings.seed = Some(seed)).await;
        let (key, body) = ([("idempotency-key", "once")], request(json!({"background": true})));
        responses.push(ledger.call(&mut rig, CREATE, &key, &body).await.json().await);
    }
    assert_eq!((ledger.streams.len(), &responses[0]), (1, &responses[1]));
    assert_eq!(responses[1]["status"], "completed");
}

#[tokio::test(start_paused = true)]
async fn a_response_is_erased_by_its_idempotency_key_whether_or_not_it_is_stored() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
    for (store, key) in [(true, "stored"), (false, "sealed")] {
        let (key, erase) = (("idempotency-key", key), "DELETE /v1/responses");
        let body = request(json!({"store": store, "stream": true}));
        drop(ledger.call(&mut rig, CREATE, &[key], &body).await);
        let other = [key, ("authorization", "Bearer other-key")];
        for (headers, status, left) in [(&[][..], 400, 1), (&other, 204, 1), (&[key], 204, 0)] {
            let answer = ledger.call(&mut rig, erase, headers, &Value::Null).await;
            assert_eq!((answer.status, ledger.streams.len()), (status, left));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_honoured_is_refused_by_name() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let image = json!([{"role": "user", "content": [{"type": "input_image"}]}]);
    for (fields, name) in [
        (json!({"previous_response_id": "resp_1"}), "previous_response_id"),
        (json!({"tools": [{"type": "web_search"}]}), "tools[0].type"),
        (json!({"text": {"format": {"type": "json_schema"}}}), "text.format"),
        (json!({"model": null}), "model"),
        (json!({"input": null}), "input"),
        (json!({"input": image}), "input[0].content[0].type"),
        (json!({"input": [{"type": "computer_call"}]}), "input[0].type"),
        (json!({"background": true, "store": false}), "store"),
        (json!({"metadata": {"a": 1}}), "metadata.a"),
        (json!({"metadata": {"a": "b".repeat(2000)}}), "metadata"),
    ] {
        assert_eq!(
            create(&mut ledger, &mut rig, fields).await.error_param().await,
            (400, json!(name))
        );
    }
    assert!(ledger.streams.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_answered_even_after_the_response_that_it_continues_has_been_deleted() {
    for store in [true, false] {
        let (mut ledger, mut rig) = (Ledger::new(&["a", "b"], FINISHED), Rig::start().await);
        let (create, key) = ("POST /v1/responses", [("idempotency-key", "second turn")]);
        let mut request = json!({"model": "default", "input": "Hello"});
        let first = ledger.call(&mut rig, create, &[], &request).await.json().await;
        (request["previous_response_id"], request["store"]) = (first["id"].clone(), store.into());
        let second = ledger.call(&mut rig, create, &key, &request).await.json().await;
        let delete = format!("DELETE /v1/responses/{}", first["id"].as_str().unwrap());
        assert_eq!(ledger.call(&mut rig, &delete, &[], &Value::Null).await.status, 200);

        assert_eq!(ledger.call(&mut rig, create, &key, &request).await.json().await, second);
        let new_key = [("idempotency-key", "third turn")];
        assert_eq!(ledger.call(&mut rig, create, &new_key, &request).await.status, 400);
        request["input"] = "Goodbye".into();
        assert_eq!(ledger.call(&mut rig, create, &key, &request).await.status, 422);
    }
}

#[tokio::test(start_paused = true)]
async fn a_turn_can_be_repeated_although_the_conversation_that_it_continues_now_reads_differently()
{
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let first = create(&mut ledger, &mut rig, json!({})).await.json().await;
    let key = [("idempotency-key", "second turn")];
    let body = request(json!({"previous_response_id": first["id"]}));
    let second = ledger.call(&mut rig, CREATE, &key, &body).await.json().await;

    ledger.texts.push("b".into());
    let repeat = ledger.call(&mut rig, CREATE, &key, &body).await.json().await;
    assert_eq!(repeat["id"], second["id"], "{repeat}");
    for change in [json!({"input": "Goodbye"}), json!({"model": "another"})] {
        let mut other = request(change);
        other["previous_response_id"] = first["id"].clone();
        assert_eq!(ledger.call(&mut rig, CREATE, &key, &other).await.status, 422);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_may_be_repeated_but_a_response_that_never_was_is_not_found() {
    let (mut ledger, mut rig) = (Ledger::new(&TEXTS, FINISHED), Rig::start().await);
    let path = path(&create(&mut ledger, &mut rig, json!({})).await.json().await);
    for _ in 0..2 {
        let answer = elsewhere(&mut ledger, &format!("DELETE {path}")).await;
        assert_eq!(answer.json().await["deleted"], true);
        assert_eq!(elsewhere(&mut ledger, &format!("GET {path}")).await.status, 404);
    }
    let unknown = format!("DELETE /v1/responses/resp_{:032}", 1);
    assert_eq!(elsewhere(&mut ledger, &unknown).await.status, 404);
}

#[tokio::test(start_paused = true)]
async fn a_response_whose_text_is_all_braces_can_be_continued_read_and_erased() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let mut fields = json!({"truncation": "auto", "input": "{".repeat(450_000)});
    let first = create(&mut ledger, &mut rig, fields.clone()).await.json().await;
    fields["previous_response_id"] = first["id"].as_str().expect("it was accepted").into();
    let second = create(&mut ledger, &mut rig, fields).await.json().await;
    for (method, status) in [("GET", 200), ("DELETE", 200), ("GET", 404)] {
        let answer = elsewhere(&mut ledger, &format!("{method} {}", path(&second))).await;
        assert_eq!(answer.status, status, "{method}");
    }
}

/// Settings that can change the prompt, and that release 0.3 did not read.
fn details() -> [Value; 2] {
    [json!({"truncation": "auto"}), json!({"chat_template_kwargs": {"enable_thinking": false}})]
}

/// Bug 1482.
#[tokio::test(start_paused = true)]
async fn a_request_with_other_truncation_or_template_arguments_is_no_repeat() {
    for (detail, store) in details().into_iter().flat_map(|it| [(it.clone(), true), (it, false)]) {
        let (mut with, without) = (request(detail), request(json!({"store": store})));
        with["store"] = store.into();
        for (first, other) in [(&with, &without), (&without, &with)] {
            let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
            assert_eq!(ledger.call(&mut rig, CREATE, &[KEY], first).await.status, 200);
            assert_eq!(ledger.call(&mut rig, CREATE, &[KEY], other).await.status, 422, "{other}");
            assert_eq!(ledger.call(&mut rig, CREATE, &[KEY], first).await.status, 200);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_that_release_0_3_stored_is_found_whatever_its_requests_details() {
    /// An empty list of reasoning, and the digest of the details.
    const ADDED_BYTES: usize = 10;
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let first = ledger.call(&mut rig, CREATE, &[KEY], &request(json!({}))).await.json().await;
    ledger.store_responses_as_release_0_4();
    assert_eq!(
        ledger.call(&mut rig, CREATE, &[KEY], &request(json!({}))).await.json().await,
        first
    );
    ledger.streams.values_mut().for_each(|(label, _)| label.truncate(label.len() - ADDED_BYTES));
    for fields in details().into_iter().chain([json!({})]) {
        let repeat = ledger.call(&mut rig, CREATE, &[KEY], &request(fields)).await;
        assert_eq!(repeat.json().await, first);
    }
}

/// Bug 1452. Each response stores the whole conversation, although the model reads only its end.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the chain was refused")]
async fn a_chain_that_may_be_truncated_goes_on_beyond_1_mib() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let mut fields = json!({"truncation": "auto", "input": "shelf ".repeat(50_000)});
    for turn in 0..4 {
        let response = create(&mut ledger, &mut rig, fields.clone()).await.json().await;
        let is_too_long = response["error"]["code"] == "context_length_exceeded";
        assert!(!is_too_long || turn < 3, "the chain was refused");
        fields["previous_response_id"] = response["id"].as_str().expect("it has an id").into();
    }
}
