//! What may be asked, and how the rest is refused.

use std::time::Duration;

use model::{Chat, LogitProcessors, Message, PromptForm, Role, Token};
use protocol::Privacy;
use protocol::serving::{Limit, Refusal};
use serde_json::{Value, json};

use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn the_anchor_is_asked_for_what_the_client_asked_for() {
    let mut rig = Rig::start().await;
    let parts = json!([{"type": "text", "text": "One"}, {"type": "text", "text": "Two"}]);
    let _response = rig.ask(&[], json!({
        "messages": [{"role": "developer", "content": "Be brief"}, {"role": "user", "content": parts}],
        "temperature": 0.5, "top_k": 40, "top_p": 0.25, "seed": -3, "stop": ["a", "b"],
        "max_tokens": 1, "max_completion_tokens": 9, "ignore_eos": true, "private": true,
        "n": 1, "frequency_penalty": 0.5, "presence_penalty": -1, "repetition_penalty": 1.5, "min_p": 0.25,
        "logit_bias": {"7": -100}, "reasoning_effort": "low", "tools": [], "logprobs": null, "user": "x", "novel": 1,
        "response_format": {"type": "text"},
    }));
    let opening = rig.hear_open().await.opening;
    let messages =
        vec![Message::new(Role::System, "Be brief"), Message::new(Role::User, "One\nTwo")];
    let chat = Chat {
        temperature: 0.5,
        top_k: 40,
        top_p: 0.25,
        seed: Some(-3),
        max_tokens: Some(9),
        stop: vec!["a".into(), "b".into()],
        ignore_eos: true,
        processors: LogitProcessors {
            grammar: None,
            logit_bias: vec![(Token(7), -100.0)],
            repetition_penalty: 1.5,
            frequency_penalty: 0.5,
            presence_penalty: -1.0,
            min_p: 0.25,
        },
        reasoning_effort: Some("low".into()),
        ..Chat::new(messages)
    };
    assert_eq!((opening.chat, opening.privacy, opening.resuming), (chat, Privacy::Private, false));
}

#[tokio::test(start_paused = true)]
async fn a_bad_or_unsupported_field_is_named_and_reaches_no_anchor() {
    let mut rig = Rig::start().await;
    let said = |content: Value| json!([{"role": "user", "content": content}]);
    for (field, value, path) in [
        ("n", json!(17), ""),
        ("tools", json!([{"type": "function"}]), "[0].function"),
        ("tools", json!([{"type": "function", "function": {"name": "a b"}}]), "[0]"),
        ("tool_choice", json!("required"), ""),
        ("top_logprobs", json!(21), ""),
        ("presence_penalty", json!(2.5), ""),
        ("logit_bias", json!({"5": 101}), ""),
        ("response_format", json!({"type": "json_schema"}), ""),
        ("response_format", json!({"type": "json_schema", "json_schema": {"type": "null"}}), ""),
        ("response_format", json!({"type": "json_schema", "json_schema": {"shema": {}}}), ""),
        ("nvext", json!({"guided_choice": ["yes"]}), ""),
        ("best_of", json!(2), ""),
        ("logit_bias", json!([[5, 1]]), ""),
        ("random_seed", json!(7), ""),
        ("max_length", json!(7), ""),
        ("modalities", json!(["audio"]), ""),
        ("chat_template_kwargs", json!("enable_thinking"), ""),
        ("chat_template_kwargs", json!({"messages": []}), ".messages"),
        ("chat_template_kwargs", json!({"eos_token": ""}), ".eos_token"),
        ("chat_template_kwargs", json!({"text": "x".repeat(70_000)}), ""),
        ("grammar", json!("root ::= \"yes\""), ""),
        ("json_schema", json!({"type": "boolean"}), ""),
        ("regex", json!("yes|no"), ""),
        ("mirostat", json!(2), ""),
        ("typical_p", json!(0.9), ""),
        ("options", json!({"temperature": 0}), ""),
        ("instructions", json!("Be brief"), ""),
        ("n_predict", json!(0), ""),
        ("repeat_penalty", json!(0), ""),
        ("n", json!(1.5), ""),
        ("temperature", json!(-1), ""),
        ("top_p", json!("high"), ""),
        ("top_k", json!(-2), ""),
        ("seed", json!(u64::MAX), ""),
        ("max_tokens", json!(0), ""),
        ("max_completion_tokens", json!(1.5), ""),
        ("private", json!("yes"), ""),
        ("privacy", json!("secret"), ""),
        ("stop", json!(["fine", "x".repeat(257)]), "[1]"),
        ("stop", json!(vec!["x"; 17]), ""),
        ("stream_options", json!(true), ""),
        ("stream_options", json!({"include_usage": 1}), ".include_usage"),
        ("model", json!(null), ""),
        ("messages", json!(null), ""),
        ("messages", json!([]), ""),
        ("messages", json!(["Hello"]), "[0]"),
        ("messages", json!([{"role": "tool", "content": ""}]), "[0].tool_call_id"),
        ("messages", json!([{"role": "assistant", "tool_calls": [{}]}]), "[0].tool_calls[0].id"),
        ("messages", json!([{"role": "user", "content": "", "images": ["aGk="]}]), "[0].images"),
        (
            "messages",
            json!([{"role": "assistant", "content": "", "prefix": true}, {"role": "user", "content": ""}]),
            "[0].prefix",
        ),
        ("messages", said(json!(null)), "[0].content"),
        ("messages", said(json!([{"type": "image_url"}])), "[0].content[0].type"),
    ] {
        let response = rig.ask(&[], json!({field: value})).await.unwrap();
        assert_eq!(response.error_param().await, (400, json!(format!("{field}{path}"))));
    }
    let unknown = rig.ask(&[], json!({"model": "gpt"})).await.unwrap();
    assert_eq!(unknown.error_param().await, (404, json!("model")));
    let huge = rig.ask(&[], json!({"messages": said(json!("long ".repeat(200_000)))}));
    assert_eq!(huge.await.unwrap().error_param().await, (413, json!("messages")));
    assert_eq!(rig.all_heard().await, []);
}

#[tokio::test(start_paused = true)]
async fn each_refusal_has_its_status() {
    let mut rig = Rig::start().await;
    let invalid = Refusal::Invalid { field: "max_tokens".into(), message: "Too long".into() };
    let full = Refusal::Full { limit: Limit::KvCache, retry_after: Duration::from_millis(2100) };
    for (refusal, error_param, retry_after) in [
        (invalid, (400, json!("max_completion_tokens")), None),
        (Refusal::Conflict, (422, json!("Idempotency-Key")), None),
        (Refusal::Erased, (410, json!(null)), None),
        (Refusal::Unknown, (410, json!(null)), None),
        (full, (429, json!(null)), Some("3")),
    ] {
        let response = rig.ask(&[], json!({"max_completion_tokens": 9000}));
        let asked = rig.hear_open().await;
        rig.answer(&asked, Err(refusal));
        let response = response.await.unwrap();
        assert_eq!(
            response.headers.get("retry-after").map(|wait| wait.to_str().unwrap()),
            retry_after
        );
        assert_eq!(response.error_param().await, error_param);
    }
}

#[tokio::test(start_paused = true)]
async fn only_health_can_be_had_without_a_key() {
    let rig = Rig::start().await;
    for credentials in ["", "Bearer ", "Bearer wrong", "Basic key", "key"] {
        let send = |route| rig.send(route, &[("authorization", credentials)], Vec::new());
        for route in ["POST /v1/chat/completions", "GET /v1/models", "GET /v1/models/stand-in"] {
            assert_eq!(send(route).await.unwrap().error_param().await.0, 401);
        }
        assert_eq!(send("GET /health").await.unwrap().status, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn the_model_is_the_anchors_and_other_paths_get_errors_in_the_usual_shape() {
    let rig = Rig::start().await;
    assert_eq!(rig.get("/v1/models").await.json().await["data"][0]["id"], "stand-in");
    assert_eq!(rig.get("/v1/models/stand-in").await.json().await["object"], "model");
    assert_eq!(rig.get("/v1/models/%ff").await.error_param().await.0, 404);
    assert_eq!(rig.get("/v1/images").await.error_param().await.0, 404);
    assert_eq!(rig.get("/v1/chat/completions").await.error_param().await.0, 405);
}

#[tokio::test(start_paused = true)]
async fn a_completion_continues_its_bare_prompt_and_errors_name_the_prompt() {
    let mut rig = Rig::start().await;
    let send =
        |rig: &Rig, body: Value| rig.send("POST /v1/completions", &[], body.to_string().into());
    let response = send(&rig, json!({"model": "default", "prompt": ["Once"]}));
    let asked = rig.hear_open().await;
    let chat = &asked.opening.chat;
    assert_eq!((&chat.form, &*chat.messages[0].content), (&PromptForm::Text, "Once"));
    assert_eq!(chat.max_tokens, Some(16));
    rig.answer(&asked, Err(Refusal::Invalid { field: "messages".into(), message: "long".into() }));
    assert_eq!(response.await.unwrap().error_param().await, (400, json!("prompt")));

    for prompt in [json!(["one", "two"]), json!([[1], [2]]), json!([]), json!([-1]), Value::Null] {
        let response = send(&rig, json!({"prompt": prompt})).await.unwrap();
        assert_eq!(response.error_param().await, (400, json!("prompt")));
    }
}

/// The chat that a gateway reads from `body`, which gets a question unless it has a prompt.
fn read(mut body: Value) -> Result<Chat, String> {
    if ["messages", "prompt", "input", "instructions"].iter().all(|name| body.get(name).is_none()) {
        body["messages"] = json!([{"role": "user", "content": "Hi"}]);
    }
    let parsed = draftmesh_gateway::parse_chat(body.to_string().as_bytes());
    parsed.map(|(chat, ..)| chat).map_err(|error| json!(error.body())["error"]["param"].to_string())
}

#[test]
fn a_request_means_the_same_however_a_client_spells_it() {
    let turns = |call: Value, result: Value| json!({"messages": [call, result]});
    let function = json!({"name": "f", "arguments": "{}"});
    for (spelling, plain) in [
        (
            json!({"max_tokens": 2e3, "top_k": 40.0, "seed": 7.0, "n": 1.0, "best_of": 1.0}),
            json!({"max_tokens": 2000, "top_k": 40, "seed": 7}),
        ),
        (
            json!({"logprobs": true, "top_logprobs": 2.0}),
            json!({"logprobs": true, "top_logprobs": 2}),
        ),
        (json!({"seed": -1, "stop": ""}), json!({})),
        (json!({"stop": ["", "a"]}), json!({"stop": "a"})),
        (json!({"n_predict": 5, "max_tokens": 9}), json!({"max_tokens": 5})),
        (json!({"max_new_tokens": 9, "max_tokens": 5}), json!({"max_tokens": 5})),
        (json!({"max_tokens": -1}), json!({"max_tokens": 1e30})),
        (json!({"repeat_penalty": 1.5}), json!({"repetition_penalty": 1.5})),
        (json!({"grammar": "", "mirostat": 0, "typical_p": 1.0, "repeat_last_n": 64}), json!({})),
        (
            json!({"input": "Hi", "max_tokens": 5.0, "truncation": "auto"}),
            json!({"max_tokens": 5, "truncation": "auto"}),
        ),
        (json!({"instructions": "Hi"}), json!({"messages": [{"role": "system", "content": "Hi"}]})),
        (
            json!({"response_format": {"type": "json_object", "value": {"type": "null"}}}),
            json!({"response_format": {"type": "json_object", "schema": {"type": "null"}}}),
        ),
        (
            json!({"messages": [{"role": "user", "content": "Hi", "images": [], "prefix": false}]}),
            json!({}),
        ),
        (json!({"logit_bias": [], "n": 2, "best_of": 2}), json!({})),
        (
            json!({"input": "Hi", "tools": [{"name": "f"}], "tool_choice": "any"}),
            json!({"input": "Hi", "tools": [{"name": "f"}], "tool_choice": "required"}),
        ),
        (
            turns(
                json!({"role": "assistant", "function_call": {"name": "f", "arguments": {}}}),
                json!({"role": "tool", "tool_call_id": "f", "content": null}),
            ),
            turns(
                json!({"role": "assistant", "function_call": function}),
                json!({"role": "tool", "tool_call_id": "f", "content": ""}),
            ),
        ),
        (json!({"prompt": [[5.0, 6]]}), json!({"prompt": [5, 6]})),
        (
            json!({"messages": [{"role": "assistant", "content": null, "refusal": "No"}]}),
            json!({"messages": [{"role": "assistant", "content": "No"}]}),
        ),
        (
            turns(
                json!({"role": "assistant", "function_call": function}),
                json!({"role": "function", "name": "f", "content": null}),
            ),
            turns(
                json!({"role": "assistant", "tool_calls": [{"id": "f", "function": function}]}),
                json!({"role": "tool", "tool_call_id": "f", "name": "f", "content": ""}),
            ),
        ),
    ] {
        assert_eq!(read(spelling.clone()), Ok(read(plain).unwrap()), "{spelling}");
    }
    assert_eq!(read(json!({"reasoning_effort": "max"})).unwrap().reasoning_effort.unwrap(), "max");
    assert_eq!(read(json!({"prompt": [5]})).unwrap().form, PromptForm::Tokens(vec![Token(5)]));
}

#[test]
fn a_field_of_another_api_or_a_penaltys_window_is_refused() {
    for (body, field) in [
        (json!({"input": "Hi", "response_format": {"type": "json_object"}}), "response_format"),
        (json!({"input": "Hi", "reasoning_effort": "none"}), "reasoning_effort"),
        (json!({"prompt": "Hi", "add_special_tokens": false}), "add_special_tokens"),
        (json!({"prompt": "Hi", "top_logprobs": 2}), "top_logprobs"),
        (json!({"repeat_penalty": 1.1, "repeat_last_n": 64}), "repeat_last_n"),
        (json!({"repeat_penalty": 1.1, "repetition_penalty": 1.2}), "repeat_penalty"),
    ] {
        assert_eq!(read(body), Err(json!(field).to_string()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_text_is_not_tokenized_in_another_way_than_was_asked_for() {
    let rig = Rig::start().await;
    for field in ["parse_special", "add_special", "add_special_tokens"] {
        let body = json!({"prompt": "</s>", field: false}).to_string();
        let response = rig.send("POST /tokenize", &[], body.into()).await.unwrap();
        assert_eq!(response.error_param().await, (400, json!(field)));
    }
}

#[test]
fn half_of_a_character_becomes_the_replacement_character() {
    for (escaped, text) in [
        (r"a\ud83d", "a\u{fffd}"),
        (r"\uDCDA\ud83d\uD83D\uDCDA\ud83d\n", "\u{fffd}\u{fffd}📚\u{fffd}\n"),
        (r"\\ud83d\\\ud83d", "\\ud83d\\\u{fffd}"),
    ] {
        let body = format!(r#"{{"prompt": "{escaped}"}}"#);
        let (chat, ..) = draftmesh_gateway::parse_chat(body.as_bytes()).unwrap();
        assert_eq!(chat.messages[0].content, text);
    }
}
