//! Anthropic's Messages API.

use model::Finish;
use protocol::Privacy;
use protocol::serving::{End, Refusal};
use serde_json::{Value, json};

use crate::rig::{Event, FINISHED, Ledger, Response, Rig, body};
use crate::tools::calling_ledger;

const MESSAGES: &str = "POST /v1/messages";
const KEY: (&str, &str) = ("idempotency-key", "key");

/// Asks a new gateway, with `fields` laid over a plain streamed request.
async fn ask(
    ledger: &mut Ledger,
    headers: &[(&'static str, &str)],
    fields: Value,
) -> (Rig, Response) {
    let (mut rig, body) = (Rig::start().await, serde_json::from_slice(&body(fields)).unwrap());
    let response = ledger.call(&mut rig, MESSAGES, headers, &body).await;
    (rig, response)
}

#[tokio::test(start_paused = true)]
async fn a_conversation_reaches_the_anchor_exactly_as_it_does_from_chat_completions() {
    let text = |text| json!({"type": "text", "text": text, "cache_control": {"type": "ephemeral"}});
    let used = |id| json!({"type": "tool_use", "id": id, "name": "find", "input": {"a": 1}});
    let call = |id| json!({"id": id, "function": {"name": "find", "arguments": r#"{"a":1}"#}});
    let schema = json!({"type": "object"});
    let anthropics = json!({
        "system": [text("Be kind."), text("Be brief.")],
        "messages": [
            {"role": "user", "content": "Hello."},
            {"role": "user", "content": [text("Find it.")]},
            {"role": "assistant", "content": [
                {"type": "thinking", "thinking": "Hm.", "signature": "s"},
                text("Yes."), used("1"), used("2"),
            ]},
            {"role": "user", "content": [
                {"type": "tool_result", "tool_use_id": "1", "content": [text("Shelf 3")]},
                {"type": "tool_result", "tool_use_id": "2", "content": "lost", "is_error": true},
                text("Thanks."),
            ]},
        ],
        "tools": [{"name": "find", "description": "Finds.", "input_schema": schema, "strict": true}],
        "tool_choice": {"type": "tool", "name": "find", "disable_parallel_tool_use": true},
        "thinking": {"type": "enabled", "budget_tokens": 1024},
        "output_config": {"format": {"type": "json_schema", "schema": schema}},
        "stop_sequences": ["END"], "max_tokens": 9, "top_k": 4, "seed": 3, "privacy": "trusted",
        "metadata": {"user_id": "desk"}, "service_tier": "auto",
    });
    let openais = json!({
        "messages": [
            {"role": "system", "content": "Be kind.\nBe brief."},
            {"role": "user", "content": "Hello.\nFind it."},
            {"role": "assistant", "content": "Yes.", "reasoning_content": "Hm.",
                "tool_calls": [call("1"), call("2")]},
            {"role": "tool", "tool_call_id": "1", "content": "Shelf 3"},
            {"role": "tool", "tool_call_id": "2", "content": "Error: lost"},
            {"role": "user", "content": "Thanks."},
        ],
        "tools": [{"type": "function", "function":
            {"name": "find", "description": "Finds.", "parameters": schema, "strict": true}}],
        "tool_choice": {"function": {"name": "find"}}, "parallel_tool_calls": false,
        "reasoning_effort": "low", "response_format": {"type": "json_schema", "schema": schema},
        "stop": "END", "max_tokens": 9, "top_k": 4, "seed": 3,
    });
    let mut rig = Rig::start().await;
    let headers = [("authorization", ""), ("x-api-key", "key"), ("anthropic-beta", "any")];
    let _first = rig.send("POST /v1/messages?beta=true", &headers, body(anthropics));
    let first = rig.hear_open().await.opening;
    let _second = rig.ask(&[], openais);
    let second = rig.hear_open().await.opening;
    assert_eq!((first.chat, first.caller), (second.chat, second.caller));
    assert_eq!(first.privacy, Privacy::Trusted);
}

#[tokio::test(start_paused = true)]
async fn thinking_text_and_calls_are_blocks_in_that_order() {
    let (_rig, response) = ask(&mut calling_ledger(), &[], json!({"stream": false})).await;
    let message = response.json().await;
    let [thinking, text, find, hold] = &message["content"].as_array().unwrap()[..] else {
        panic!("{message}")
    };
    assert_eq!([&thinking["thinking"], &text["text"]], ["Hm.", "I will look."]);
    assert_eq!([&find["name"], &hold["name"]], ["find", "hold"]);
    assert_eq!([&find["input"], &hold["input"]], [&json!({"a": "}"}), &json!({})]);
    assert_eq!(message["stop_reason"], "tool_use");
    assert_eq!(message["usage"], json!({"input_tokens": 10, "output_tokens": 8}));
}

#[tokio::test(start_paused = true)]
async fn a_message_says_why_it_ended_whether_or_not_it_is_streamed() {
    let cut_short = Some(End::Finished(Finish::Length, Default::default()));
    for (end, mut fields, expected) in [
        (FINISHED, json!({"stop_sequences": ["two!"]}), json!(["end_turn", null])),
        (
            FINISHED,
            json!({"stop_sequences": ["x", "e tw", "tw"]}),
            json!(["stop_sequence", "e tw"]),
        ),
        (cut_short, json!({"max_tokens": 2}), json!(["max_tokens", null])),
        (cut_short, json!({"max_tokens": 3}), json!(["model_context_window_exceeded", null])),
    ] {
        let reason = |it: &Value| json!([it["stop_reason"], it["stop_sequence"]]);
        let mut ledger = Ledger::new(&["One t", "wo"], end);
        let events = ask(&mut ledger, &[], fields.clone()).await.1.events().await;
        assert_eq!(reason(&events[events.len() - 3].json()["delta"]), expected);
        fields["stream"] = false.into();
        assert_eq!(reason(&ask(&mut ledger, &[], fields).await.1.json().await), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn another_gateway_resumes_after_any_event_but_not_beyond_the_last() {
    let mut ledger = calling_ledger();
    let all = ask(&mut ledger, &[KEY], json!({})).await.1.events().await;
    let [.., last, Event::Closed] = &all[..] else { panic!("{all:?}") };
    assert_eq!(*last, Event::Data { id: Some(17), json: json!({"type": "message_stop"}) });
    for seen in 1..=all.len() {
        ledger.batch = 1 + seen % 3;
        let headers = [KEY, ("last-event-id", &seen.to_string())];
        let (_rig, mut response) = ask(&mut ledger, &headers, json!({})).await;
        match seen < all.len() {
            true => assert_eq!(response.events().await, all[seen..]),
            false => assert_eq!(response.error_param().await, (400, "Last-Event-ID".into())),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_never_starts_a_stream() {
    let mut ledger = calling_ledger();
    let (_rig, response) = ask(&mut ledger, &[KEY, ("last-event-id", "1")], json!({})).await;
    assert_eq!((response.status, ledger.latest), (410, None));
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_cannot_finish_ends_with_an_error_and_a_cut_connection() {
    let mut ledger = Ledger::new(&["One"], Some(End::Cancelled));
    let events = ask(&mut ledger, &[KEY], json!({})).await.1.events().await;
    let [.., error, Event::Aborted] = &events[..] else { panic!("{events:?}") };
    assert_eq!(error.json()["error"]["code"], "stream_cancelled");
    let resumed = ask(&mut ledger, &[KEY, ("last-event-id", "4")], json!({})).await.1;
    assert_eq!(resumed.status, 410);
}

#[tokio::test(start_paused = true)]
async fn an_errors_message_names_the_field_at_fault() {
    let user = |block| json!({"messages": [{"role": "user", "content": [block]}]});
    let image = json!({"type": "image", "source": {"type": "base64", "data": ""}});
    let rig = Rig::start().await;
    for (fields, field) in [
        (user(image.clone()), "messages[0].content[0].type"),
        (user(json!({"type": "document", "source": {}})), "messages[0].content[0].type"),
        (user(json!({"type": "tool_use"})), "messages[0].content[0].type"),
        (user(json!({"type": "text"})), "messages[0].content[0].text"),
        (user(json!({"type": "tool_result"})), "messages[0].content[0].tool_use_id"),
        (
            user(json!({"type": "tool_result", "content": [image]})),
            "messages[0].content[0].content[0].type",
        ),
        (json!({"messages": [], "system": "Be kind."}), "messages"),
        (json!({"system": 5}), "system"),
        (json!({"tools": [{"type": "web_search_20250305", "name": "web"}]}), "tools[0].type"),
        (json!({"tools": [{"name": "find"}]}), "tools[0].input_schema"),
        (json!({"tool_choice": {"type": "tool"}}), "tool_choice.name"),
        (json!({"tool_choice": {"type": "any"}}), "tool_choice"),
        (json!({"stop_sequences": ["a".repeat(257)]}), "stop_sequences[0]"),
        (json!({"thinking": {"type": "enabled", "budget_tokens": -1}}), "thinking.budget_tokens"),
        (json!({"mcp_servers": [{}]}), "mcp_servers"),
        (json!({"max_tokens": 0}), "max_tokens"),
    ] {
        let response = rig.send(MESSAGES, &[], body(fields)).await.unwrap();
        assert_eq!(response.status, 400, "{field}");
        let error = &response.json().await["error"];
        assert!(error["message"].as_str().unwrap().contains(&format!("`{field}`")), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn errors_have_anthropics_shape_wherever_they_arise() {
    let (mut rig, mut ledger) = (Rig::start().await, calling_ledger());
    ledger.refusal = Some(Refusal::Unavailable);
    let wrong_key = [("authorization", ""), ("x-api-key", "wrong"), ("anthropic-version", "1")];
    for (request, headers, fields, expected) in [
        (MESSAGES, &wrong_key[..2], json!({}), "authentication_error"),
        ("GET /v1/models", &wrong_key, json!({}), "authentication_error"),
        (MESSAGES, &[], json!({"model": "claude"}), "not_found_error"),
        (MESSAGES, &[], json!({"system": "a".repeat(600_000)}), "request_too_large"),
        (MESSAGES, &[], json!({}), "overloaded_error"),
        ("PUT /v1/messages", &[], json!({}), "invalid_request_error"),
        ("POST /v1/messages/batches", &[], json!({}), "not_found_error"),
    ] {
        let body = serde_json::from_slice(&body(fields)).unwrap();
        let answer = ledger.call(&mut rig, request, headers, &body).await.json().await;
        assert_eq!([&answer["type"], &answer["error"]["type"]], ["error", expected], "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_number_in_an_earlier_call_keeps_its_digits_in_every_api() {
    let said = |name: &str, value| {
        let question = json!({"role": "user", "content": "And?"});
        json!({"messages": [question, {"role": "assistant", name: value}, question]})
    };
    let function = json!({"name": "f", "arguments": "ARGUMENTS"});
    let block = json!({"type": "tool_use", "id": "1", "name": "f", "input": "ARGUMENTS"});
    let item =
        json!({"type": "function_call", "call_id": "1", "name": "f", "arguments": "ARGUMENTS"});
    for (route, fields) in [
        (MESSAGES, said("content", json!([block]))),
        (
            "POST /v1/chat/completions",
            said("tool_calls", json!([{"id": "1", "function": function}])),
        ),
        ("POST /v1/chat/completions", said("function_call", function)),
        ("POST /v1/responses", json!({"messages": null, "instructions": "", "input": [item]})),
    ] {
        let long = ["123456789012345678901234", "-9223372036854775809", "0.12345678901234567891"];
        let long = long.map(|number| format!(r#"{{"a":[{{"input":{number}}}]}}"#));
        // A repeat finds its stream by this text, so any other object must be written as it always was.
        let usual =
            (r#"{"b": 1.50, "a": 18446744073709551615}"#, r#"{"b":1.5,"a":18446744073709551615}"#);
        for (sent, expected) in long.iter().map(|it| (&**it, &**it)).chain([usual]) {
            let mut rig = Rig::start().await;
            let text = String::from_utf8(body(fields.clone())).unwrap();
            let _response = rig.send(route, &[], text.replace(r#""ARGUMENTS""#, sent).into());
            let chat = rig.hear_open().await.opening.chat;
            assert_eq!(chat.messages[1].tool_calls[0].arguments, expected, "{route}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_model_is_shown_that_a_tool_failed_and_the_examples_of_its_input() {
    let result =
        json!({"type": "tool_result", "tool_use_id": "1", "content": "lost", "status": "failed"});
    let tool = json!({"name": "f", "description": "Finds.", "input_schema": {}, "input_examples": [{"a": 1}]});
    let mut ledger = calling_ledger();
    ask(
        &mut ledger,
        &[],
        json!({"messages": [{"role": "user", "content": [result]}], "tools": [tool]}),
    )
    .await;
    let chat = ledger.latest.unwrap().chat;
    assert_eq!(chat.messages[0].content, "Error: lost");
    assert_eq!(chat.tools.offered[0].description, "Finds.\nExample input: {\"a\":1}");
}

#[tokio::test(start_paused = true)]
async fn omitted_thinking_has_its_block_but_no_text() {
    for (display, is_shown) in [("summarized", true), ("omitted", false)] {
        let fields = |stream| json!({"stream": stream, "thinking": {"type": "adaptive", "display": display}});
        let whole = ask(&mut calling_ledger(), &[], fields(false)).await.1.json().await;
        assert_eq!(whole["content"][0]["thinking"], if is_shown { "Hm." } else { "" });
        let events = ask(&mut calling_ledger(), &[], fields(true)).await.1.events().await;
        assert_eq!(format!("{events:?}").contains("Hm"), is_shown);
    }
}
