//! Holds each API to the manual's table of fields, and checks that a repeat cannot change one.

use std::collections::BTreeSet;

use protocol::page::Page;
use protocol::serving::{FromGateway, Opened, ToGateway};
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig, opened, settle};

const MANUAL: &str = include_str!("../../../../docs/other-apis.md");
/// In the order of the table's columns.
const APIS: [(&str, &str); 4] = [
    ("chat/completions", "ChatCompletionRequest"),
    ("completions", "CompletionRequest"),
    ("responses", "ResponseRequest"),
    ("messages", "MessagesRequest"),
];
/// These decide only how a reply is sent.
const REPEAT_MAY_CHANGE: [&str; 3] = ["stream", "stream_options", "return_token_ids"];
const ASSISTANT: &str = "x-draftmesh-assistant";

/// Each field, with what each API does with it.
fn table() -> Vec<(&'static str, Vec<&'static str>)> {
    let section = MANUAL.split("## Which API takes which field").nth(1).unwrap();
    let rows = section.lines().skip_while(|it| !it.starts_with("| `"));
    let cells = rows
        .take_while(|it| it.starts_with('|'))
        .map(|row| Vec::from_iter(row.split('|').map(str::trim)));
    let fields = |row: Vec<&'static str>| {
        row[1].split(", ").map(move |field| (field.trim_matches('`'), row[2..6].to_vec()))
    };
    cells.flat_map(fields).collect()
}

fn sources(text: &str) -> Value {
    json!({"date": "2027-03-15", "passages": [{"document": "a.md", "page": null, "text": text}]})
}

/// A value that asks for something, in the form that `api` would have it.
fn sample(api: &str, field: &str) -> Value {
    let (object, format) = (json!({"type": "object"}), json!({"type": "json_object"}));
    match (field, api) {
        ("model", _) => "stand-in".into(),
        ("temperature" | "top_p" | "min_p" | "frequency_penalty" | "presence_penalty", _) => {
            0.5.into()
        }
        ("logprobs", "completions") => 2.into(),
        ("top_k" | "seed" | "n" | "repetition_penalty" | "repeat_penalty" | "top_logprobs", _) => {
            2.into()
        }
        ("max_tokens" | "max_completion_tokens" | "max_output_tokens", _) => 2.into(),
        ("logit_bias", _) => json!({"1": 2}),
        ("stop" | "stop_sequences", _) => json!(["x"]),
        ("privacy", _) => "trusted".into(),
        ("cache_salt" | "instructions" | "system" | "prompt" | "input", _) => "Other".into(),
        ("messages", _) => json!([{"role": "user", "content": "Other"}]),
        ("truncation", _) => "auto".into(),
        ("chat_template_kwargs" | "metadata", _) => json!({"a": "b"}),
        ("stream_options", _) => json!({"include_usage": true}),
        ("tools", "messages") => json!([{"name": "g", "input_schema": object}]),
        ("tools", "responses") => json!([{"type": "function", "name": "g"}]),
        ("tools", _) => json!([{"type": "function", "function": {"name": "g"}}]),
        ("tool_choice", "messages") => json!({"type": "any"}),
        ("tool_choice", _) => "required".into(),
        ("response_format" | "output_format", _) => format,
        ("text" | "output_config", _) => json!({"format": format}),
        ("reasoning_effort", _) => "low".into(),
        ("reasoning", _) => json!({"effort": "low"}),
        ("thinking", _) => json!({"type": "adaptive"}),
        ("include", _) => json!(["message.output_text.logprobs"]),
        ("reuse_sources", _) => sources("We close at four."),
        ("continue_final_message" | "parallel_tool_calls" | "store", _) => false.into(),
        _ => true.into(),
    }
}

/// A request in which `field` would matter.
fn plain(api: &str, field: &str) -> Value {
    let mut messages = vec![json!({"role": "user", "content": "Hi"})];
    let is_about_turns = ["continue_final_message", "add_generation_prompt"].contains(&field);
    messages.extend(is_about_turns.then(|| json!({"role": "assistant", "content": "Well"})));
    let mut body = match api {
        "completions" => json!({"model": "default", "prompt": "Hi"}),
        "responses" => json!({"model": "default", "input": messages}),
        _ => json!({"model": "default", "messages": messages}),
    };
    if ["tool_choice", "parallel_tool_calls"].contains(&field) && api != "completions" {
        body["tools"] = sample(api, "tools");
    }
    if (field, api) == ("top_logprobs", "chat/completions") {
        body["logprobs"] = true.into();
    }
    if field == "reuse_sources" && api == "chat/completions" {
        body["n"] = 2.into();
    }
    body
}

/// All that the ledger compares of a request that has started a stream, or else the field that was refused.
async fn compared(
    rig: &mut Rig,
    api: &str,
    body: &Value,
    assistant: &str,
) -> Result<Vec<u8>, Value> {
    let mut ledger = Ledger::new(&["a"], FINISHED);
    let headers = [("idempotency-key", "once"), (ASSISTANT, assistant)];
    let response = ledger.call(rig, &format!("POST /v1/{api}"), &headers, body).await;
    if response.status == 400 {
        return Err(response.error_param().await.1);
    }
    let it = ledger.latest.unwrap_or_else(|| panic!("{api} gave {} to {body}", response.status));
    let chat = (&it.chat, it.chat.details());
    Ok(protocol::encode(&(chat, &it.model, it.privacy, &it.label, it.rest_digest)))
}

#[tokio::test(start_paused = true)]
async fn every_field_that_any_api_reads_is_in_the_table() {
    let document = Rig::start().await.get("/openapi.json").await.json().await;
    let parts = APIS
        .iter()
        .flat_map(|it| document["components"]["schemas"][it.1]["allOf"].as_array().unwrap());
    let read = parts.flat_map(|part| part["properties"].as_object().unwrap().keys());
    let listed = BTreeSet::from_iter(table().into_iter().map(|it| it.0));
    assert_eq!(BTreeSet::from_iter(read.map(String::as_str)), listed);
}

#[tokio::test(start_paused = true)]
async fn each_api_does_with_each_field_what_the_table_says_and_a_repeat_cannot_change_it() {
    let (mut rig, mut wrong) = (Rig::start().await, Vec::new());
    for (field, uses) in table() {
        for ((api, _), listed) in APIS.into_iter().zip(uses) {
            let (without, mut with) = (plain(api, field), plain(api, field));
            with[field] =
                if field == "previous_response_id" { "resp_0".into() } else { sample(api, field) };
            let without = compared(&mut rig, api, &without, "1").await.unwrap();
            let found = match compared(&mut rig, api, &with, "1").await {
                // There is no such response.
                Err(_) if (field, api) == ("previous_response_id", "responses") => "yes",
                Err(param) if param == field => "400",
                Err(param) => panic!("{api} refused {param} for {field}"),
                Ok(with) if with != without => "yes",
                Ok(_) if REPEAT_MAY_CHANGE.contains(&field) && listed == "yes" => "yes",
                Ok(_) => "ignored",
            };
            if found != listed {
                wrong.push((field, api, found));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_cannot_change_what_is_nested_in_a_field() {
    let mut rig = Rig::start().await;
    let function =
        |strict| json!([{"type": "function", "function": {"name": "f", "strict": strict}}]);
    let custom =
        |strict| json!([{"name": "f", "input_schema": {"type": "object"}, "strict": strict}]);
    let shown = |display| json!({"type": "adaptive", "display": display});
    for (api, field, values) in [
        ("chat/completions", "tools", [false, true].map(function)),
        ("messages", "tools", [false, true].map(custom)),
        ("messages", "thinking", ["summarized", "omitted"].map(shown)),
    ] {
        let [mut first, mut second] = [plain(api, field), plain(api, field)];
        [first[field], second[field]] = values;
        let first = compared(&mut rig, api, &first, "0").await.unwrap();
        assert_ne!(first, compared(&mut rig, api, &second, "0").await.unwrap(), "{api} {field}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_of_a_response_cannot_change_its_earlier_reasoning() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    for (thought, status) in [("Be brief.", 200), ("Be long.", 422), ("Be brief.", 200)] {
        let says = |role| json!({"role": role, "content": "Hi"});
        let thought = json!({"type": "reasoning", "content": thought});
        let body = json!({"model": "default", "input": [says("user"), thought, says("assistant"), says("user")]});
        let key = [("idempotency-key", "once")];
        assert_eq!(ledger.call(&mut rig, "POST /v1/responses", &key, &body).await.status, status);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_header_that_says_so_switches_the_assistant_on_and_a_repeat_cannot_switch_it() {
    let (mut rig, body) = (Rig::start().await, plain("responses", ""));
    for system_prompt in ["", "Be kind."] {
        let page = Page {
            revision: 1 + system_prompt.len() as u64,
            system_prompt: system_prompt.into(),
            ..Page::default()
        };
        (0..3).for_each(|anchor| rig.say(anchor, ToGateway::Page(page.clone())));
        settle().await;
        let mut outcomes = Vec::new();
        for value in ["", "0", "false", "1", "no"] {
            outcomes.push(compared(&mut rig, "responses", &body, value).await);
        }
        assert!(outcomes[0].is_ok() && outcomes[1..3].iter().all(|it| *it == outcomes[0]));
        assert!(outcomes[3].is_ok() && outcomes[3] != outcomes[0]);
        assert_eq!(outcomes[4], Err(ASSISTANT.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_cannot_change_its_sources_or_leave_them_out() {
    let (mut rig, mut label) = (Rig::start().await, None);
    let response = rig.ask(&[], json!({"reuse_sources": sources("Four.")})).await.unwrap();
    assert_eq!(response.error_param().await, (400, "reuse_sources".into()));
    for (sent, status) in [(sources("Four."), 200), (sources("Five."), 422), (Value::Null, 422)] {
        let response = rig
            .ask(&[("idempotency-key", "once"), (ASSISTANT, "1")], json!({"reuse_sources": sent}));
        let (anchor, request_id) = loop {
            match rig.hear().await {
                (_, FromGateway::Grounding(it)) => _ = label.get_or_insert(it.label),
                (anchor, FromGateway::Open { request_id, .. }) => break (anchor, request_id),
                _ => {}
            }
        };
        let outcome = Ok(vec![Opened { label: label.clone().unwrap(), ..opened() }]);
        rig.say(anchor, ToGateway::Opened { request_id, outcome });
        assert_eq!(response.await.unwrap().status, status);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a repeat has switched the search")]
async fn a_repeat_cannot_switch_the_search_off() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    for (is_off, status) in [("0", 200), ("1", 422), ("0", 200)] {
        let headers =
            [("idempotency-key", "once"), (ASSISTANT, "1"), ("x-draftmesh-no-search", is_off)];
        let response =
            ledger.call(&mut rig, "POST /v1/responses", &headers, &plain("responses", "")).await;
        assert_eq!(response.status, status, "a repeat has switched the search");
    }
}
