//! Fields at any depth that would change the answer, and are not supported.

use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig};

const CHAT: &str = "POST /v1/chat/completions";
const RESPONSES: &str = "POST /v1/responses";
const MESSAGES: &str = "POST /v1/messages";
const KEY: (&str, &str) = ("idempotency-key", "key");

/// A request that is served, with a tool and an earlier call to it.
fn plain(route: &str) -> Value {
    let mut body = match route {
        CHAT => json!({"messages": [
            {"role": "user", "name": "Ann", "content": "Hello"},
            {"role": "assistant", "name": "Desk", "content": "Yes?"},
            {"role": "user", "name": "Ann", "content": "Who am I?"},
        ]}),
        RESPONSES => json!({
            "input": [{"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"}],
            "tools": [{"type": "function", "name": "f"}],
        }),
        MESSAGES => json!({
            "messages": [
                {"role": "system", "content": "Be brief."},
                {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "1"}]},
            ],
            "tools": [{"name": "f", "input_schema": {}}, {"name": "g", "input_schema": {}}],
        }),
        _ => json!({"prompt": "Once"}),
    };
    body["model"] = "default".into();
    body
}

fn with(route: &str, field: &str, value: Value) -> Value {
    let mut body = plain(route);
    let steps = field.split(['.', '[', ']']).filter(|step| !step.is_empty());
    *steps.fold(&mut body, |outer, step| match step.parse::<usize>() {
        Ok(index) => &mut outer[index],
        Err(_) => &mut outer[step],
    }) = value;
    body
}

#[tokio::test(start_paused = true)]
async fn a_harmful_value_starts_no_stream_but_finds_one_that_was_started_without_heeding_it() {
    for (route, field, harmless, harmful) in [
        (CHAT, "extra_body", json!({}), json!({"private": true})),
        (CHAT, "verbosity", json!("medium"), json!("low")),
        (CHAT, "num_ctx", json!(null), json!(16)),
        (CHAT, "reasoning_format", json!("parsed"), json!("raw")),
        (CHAT, "include_reasoning", json!(true), json!(false)),
        (CHAT, "is_private", json!(false), json!(true)),
        (CHAT, "Privacy", json!("open"), json!("trusted")),
        (CHAT, "confidential", json!(0), json!(1)),
        (CHAT, "messages[2].private", json!(null), json!(true)),
        (CHAT, "metadata.privacyLevel", json!("public"), json!("high")),
        (CHAT, "provider.data_collection", json!("allow"), json!("deny")),
        ("POST /v1/completions", "privte", json!(false), json!(true)),
        (RESPONSES, "input[0].private_mode", json!(false), json!(true)),
        (MESSAGES, "metadata.private", json!("false"), json!("true")),
        (MESSAGES, "messages[1].content[0].private", json!(false), json!(true)),
        ("POST /v1/completions", "tool_choice", json!("none"), json!("required")),
        (RESPONSES, "extra_body", json!(null), json!({"privacy": "trusted"})),
        (RESPONSES, "tools[0].allowed_callers", json!(["direct"]), json!(["programmatic"])),
        (RESPONSES, "prompt_cache_options.prewarm", json!(false), json!(true)),
        (RESPONSES, "input[0].namespace", json!(null), json!("loans")),
        (RESPONSES, "return_token_ids", json!(false), json!(true)),
        (MESSAGES, "extra_body", json!({}), json!({"private": true})),
        (MESSAGES, "tools[1].defer_loading", json!(false), json!(true)),
        (MESSAGES, "messages[0].clear_at", json!("never"), json!("next_user_message")),
        (MESSAGES, "messages[1].content[0].status", json!("completed"), json!("running")),
    ] {
        let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
        let [harmless, harmful] = [harmless, harmful].map(|value| with(route, field, value));
        for headers in [&[][..], &[KEY]] {
            let refusal = ledger.call(&mut rig, route, headers, &harmful).await;
            assert_eq!(refusal.status, 400, "{field}");
            assert_eq!(refusal.error_param().await.1, field);
        }
        assert!(ledger.streams.is_empty());
        assert_eq!(ledger.call(&mut rig, route, &[KEY], &harmless).await.status, 200, "{harmless}");
        if route == RESPONSES {
            assert_eq!(
                ledger.call(&mut rig, route, &[KEY], &harmful).await.status,
                422,
                "{harmful}"
            );
            ledger.store_responses_as_release_0_4();
        }
        assert_eq!(ledger.call(&mut rig, route, &[KEY], &harmful).await.status, 200, "{harmful}");
    }
}

#[tokio::test(start_paused = true)]
async fn privacy_that_is_asked_for_in_a_header_or_the_query_is_refused_unless_the_body_has_it() {
    for route in [CHAT, RESPONSES, MESSAGES, "POST /v1/completions"] {
        let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
        for (query, headers, field) in [
            ("?private=true", &[][..], "private"),
            ("?beta=true&isPrivate", &[], "isPrivate"),
            ("", &[("x-draftmesh-privacy", "private")], "x-draftmesh-privacy"),
            ("", &[("x-private-chat", "1")], "x-private-chat"),
        ] {
            let path = format!("{route}{query}");
            let refusal = ledger.call(&mut rig, &path, headers, &plain(route)).await;
            assert_eq!(refusal.error_param().await, (400, field.into()));
            let mut private = with(route, "private", true.into());
            private["is_private"] = true.into();
            assert_eq!(ledger.call(&mut rig, &path, headers, &private).await.status, 200);
        }
        let harmless = [("x-private-ip", "10.0.0.1"), ("x-draftmesh-repeats-privacy", "1")];
        assert_eq!(ledger.call(&mut rig, route, &harmless, &plain(route)).await.status, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_schema_or_a_call_may_have_a_member_called_private() {
    let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
    let schema = json!({"type": "object", "properties": {"private": {"type": "boolean"}}});
    let arguments = json!({"private": true});
    let call = json!({"type": "tool_use", "id": "1", "name": "f", "input": arguments});
    for (route, field, value) in [
        (
            CHAT,
            "response_format",
            json!({"type": "json_schema", "json_schema": {"name": "a", "schema": schema}}),
        ),
        (CHAT, "messages[1].parsed", arguments.clone()),
        (RESPONSES, "tools[0].parameters", schema.clone()),
        (RESPONSES, "input[0].arguments", arguments.clone()),
        (MESSAGES, "tools[0].input_schema", schema.clone()),
        (MESSAGES, "messages[0]", json!({"role": "assistant", "content": [call]})),
    ] {
        let answer = ledger.call(&mut rig, route, &[], &with(route, field, value)).await;
        assert_eq!(answer.status, 200, "{field}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_read_is_refused_and_not_taken_for_its_default() {
    let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
    for (route, field, value) in [
        (RESPONSES, "tools[0].strict", json!("true")),
        (
            RESPONSES,
            "tool_choice",
            json!({"type": "allowed_tools", "mode": "auto", "tools": ["f"]}),
        ),
        (RESPONSES, "tool_choice", json!({"type": "mcp", "name": "f"})),
        ("POST /tokenize", "with_pieces", json!(true)),
    ] {
        let refusal = ledger.call(&mut rig, route, &[], &with(route, field, value)).await;
        assert_eq!(refusal.error_param().await, (400, field.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_is_not_sent_again_from_its_start_to_a_client_that_asks_for_the_rest() {
    let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
    let (body, headers) = (with(RESPONSES, "stream", true.into()), [("last-event-id", "2"), KEY]);
    for headers in [&headers[..1], &headers] {
        let refusal = ledger.call(&mut rig, RESPONSES, headers, &body).await;
        assert_eq!(refusal.error_param().await, (400, "Last-Event-ID".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_may_list_its_metadata_in_another_order() {
    for store in [true, false] {
        let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
        for (metadata, status) in [
            (json!({"b": "2", "a": "1", "c": "3"}), 200),
            (json!({"a": "1", "b": "2", "c": "3"}), 200),
            (json!({"c": "3", "b": "2", "a": "1"}), 200),
            (json!({"c": "1", "b": "2", "a": "3"}), 422),
        ] {
            let mut body = with(RESPONSES, "metadata", metadata);
            body["store"] = store.into();
            let answer = ledger.call(&mut rig, RESPONSES, &[KEY], &body).await;
            assert_eq!(answer.status, status, "{body}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reasoning_that_adds_a_turn_makes_another_request() {
    let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
    let (user, reasoning) =
        (json!({"role": "user", "content": "Hi"}), json!({"type": "reasoning", "summary": []}));
    for (input, status) in [(json!([user, user]), 200), (json!([user, reasoning, user]), 422)] {
        let body = json!({"model": "default", "input": input});
        assert_eq!(ledger.call(&mut rig, RESPONSES, &[KEY], &body).await.status, status);
    }
}
