//! A request with a history is open to peers only if that history is known to have been.

use protocol::Privacy;
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig};

const CHAT: (&str, &str) = ("POST /v1/chat/completions", "messages");
const MESSAGES: (&str, &str) = ("POST /v1/messages", "messages");
const RESPONSES: (&str, &str) = ("POST /v1/responses", "input");
const APIS: [(&str, &str); 3] = [CHAT, MESSAGES, RESPONSES];
const VOUCHING: (&str, &str) = ("x-draftmesh-repeats-privacy", "1");
const REPLY: &str = "Upstairs.";

struct Desk {
    ledger: Ledger,
    rig: Rig,
    api: (&'static str, &'static str),
    headers: Vec<(&'static str, &'static str)>,
}

impl Desk {
    async fn new(api: (&'static str, &'static str)) -> Self {
        let ledger = Ledger::new(&["Up", "stairs."], FINISHED);
        Self { ledger, rig: Rig::start().await, api, headers: Vec::new() }
    }

    /// The level of a turn whose messages are `texts`. Each [`REPLY`] is the assistant's.
    async fn level(&mut self, texts: &[&str], fields: Value) -> String {
        let role = |text| if text == REPLY { "assistant" } else { "user" };
        let messages = texts.iter().map(|&text| json!({"role": role(text), "content": text}));
        let mut body = json!({"model": "default", self.api.1: Vec::from_iter(messages)});
        body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let answer = self.ledger.call(&mut self.rig, self.api.0, &self.headers, &body).await;
        answer.headers["x-draftmesh-privacy"].to_str().unwrap().to_owned()
    }
}

#[tokio::test(start_paused = true)]
async fn a_chat_stays_open_from_turn_to_turn_and_from_one_api_to_another() {
    let (mut desk, mut texts) = (Desk::new(CHAT).await, Vec::new());
    for api in APIS.into_iter().cycle().take(6) {
        desk.api = api;
        texts.push("And then?");
        assert_eq!(desk.level(&texts, json!({})).await, "open", "{texts:?}");
        texts.push(REPLY);
    }
    assert!(desk.rig.metrics().contains("draftmesh_gateway_known_histories_total 5"));
}

#[tokio::test(start_paused = true)]
async fn a_history_that_may_hold_private_text_is_private_whatever_the_request_says() {
    for api in APIS {
        for fields in [json!({}), json!({"private": false}), json!({"privacy": "open"})] {
            let mut desk = Desk::new(api).await;
            assert_eq!(desk.level(&["Hello"], json!({})).await, "open");
            desk.level(&["Hello", REPLY, "Secret"], json!({"private": true})).await;
            for texts in [
                &["Hello", REPLY, "Secret", REPLY, "More"][..],
                &["Secret", REPLY, "The first exchange was trimmed"],
                &["Hello", REPLY, "Refused", "Are you there?"],
                &["Refused", "Are you there?"],
                &[REPLY, "That was a greeting"],
            ] {
                assert_eq!(desk.level(texts, fields.clone()).await, "private", "{texts:?}");
                let asked = desk.ledger.latest.as_ref().unwrap();
                assert!(asked.has_unknown_history() && !asked.is_first_turn(), "{texts:?}");
            }
            assert!(desk.rig.metrics().contains("draftmesh_gateway_unknown_histories_total 5"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_trusted_history_stays_trusted() {
    let mut desk = Desk::new(CHAT).await;
    desk.level(&["A"], json!({"privacy": "trusted"})).await;
    assert_eq!(desk.level(&["A", REPLY, "B"], json!({"privacy": "open"})).await, "trusted");
    assert_eq!(desk.level(&["A", REPLY, "B", REPLY, "C"], json!({})).await, "trusted");
}

#[tokio::test(start_paused = true)]
async fn an_application_can_vouch_for_a_history_that_it_has_written() {
    let mut desk = Desk::new(CHAT).await;
    desk.headers.push(VOUCHING);
    assert_eq!(desk.level(&[REPLY, "A"], json!({})).await, "open");
    desk.headers.clear();
    assert_eq!(desk.level(&[REPLY, "A", REPLY, "B"], json!({})).await, "open");
}

#[tokio::test(start_paused = true)]
async fn a_history_is_forgotten_with_its_reply() {
    let mut desk = Desk::new(CHAT).await;
    let key = ("idempotency-key", "first");
    desk.headers.push(key);
    desk.level(&["A"], json!({})).await;
    desk.headers.clear();
    assert_eq!(desk.level(&["A", REPLY, "B"], json!({})).await, "open");
    desk.ledger.call(&mut desk.rig, "DELETE /v1/chat/completions", &[key], &Value::Null).await;
    assert_eq!(desk.level(&["A", REPLY, "C"], json!({})).await, "private");
}

#[tokio::test(start_paused = true)]
async fn a_stored_response_is_a_known_history_at_any_gateway_but_only_for_one_new_question() {
    let mut desk = Desk::new(RESPONSES).await;
    let first = json!({"model": "default", "input": "A"});
    let id = desk.ledger.call(&mut desk.rig, RESPONSES.0, &[], &first).await.json().await;
    desk.rig = Rig::with(|settings| settings.seed = Some(2)).await;
    let chained = json!({"previous_response_id": id["id"]});
    assert_eq!(desk.level(&["B"], chained.clone()).await, "open");
    assert_eq!(desk.level(&["Refused", "B"], chained).await, "private");
}

#[tokio::test(start_paused = true)]
async fn users_of_one_key_share_neither_cached_prefixes_nor_histories_unless_they_share_a_salt() {
    let by = |field: &str, name: &str| match field {
        "metadata" => json!({"metadata": {"user_id": name}}),
        _ => json!({field: name}),
    };
    for (api, field) in [
        (CHAT, "user"),
        (CHAT, "prompt_cache_key"),
        (RESPONSES, "safety_identifier"),
        (MESSAGES, "metadata"),
    ] {
        let mut desk = Desk::new(api).await;
        let scope = |desk: &Desk| desk.ledger.latest.as_ref().unwrap().cache_scope();
        desk.level(&["A"], by(field, "ann")).await;
        let anns = scope(&desk);
        for (name, level) in [("ann", "open"), ("bob", "private")] {
            assert_eq!(desk.level(&["A", REPLY, "B"], by(field, name)).await, level);
            assert_eq!(scope(&desk) == anns, name == "ann");
        }
        let mut salted = Vec::new();
        for mut fields in ["ann", "bob"].map(|name| by(field, name)) {
            fields["cache_salt"] = "staff".into();
            desk.level(&["A"], fields).await;
            salted.push(scope(&desk));
        }
        assert_eq!(salted[0], salted[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn users_of_open_webui_are_told_apart_by_its_header() {
    let (mut desk, mut scopes) = (Desk::new(CHAT).await, Vec::new());
    for name in ["ann", "ann", "bob"] {
        desk.headers = vec![("x-openwebui-user-id", name)];
        desk.level(&["A"], json!({})).await;
        scopes.push(desk.ledger.latest.take().unwrap().cache_scope());
    }
    assert_eq!([scopes[0] == scopes[1], scopes[0] == scopes[2]], [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_flag_that_is_not_understood_keeps_the_chat_from_peers() {
    for api in APIS {
        let mut desk = Desk::new(api).await;
        for (fields, level) in [
            (json!({"sensitive": true}), "private"),
            (json!({"vertraulich": "true"}), "private"),
            (json!({"audience": "Private"}), "private"),
            (json!({"sensitive": false, "tag": "blue"}), "open"),
            (json!({"ignore_eos": true, "cache_prompt": true, "do_sample": true}), "open"),
        ] {
            assert_eq!(desk.level(&["A"], fields.clone()).await, level, "{fields}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flag_that_is_not_understood_asks_for_the_record_of_a_private_chat() {
    for (api, vouches) in APIS.into_iter().flat_map(|api| [(api, false), (api, true)]) {
        let (mut desk, mut turns) = (Desk::new(api).await, Vec::new());
        desk.headers.extend(vouches.then_some(VOUCHING));
        for fields in [json!({"private": true}), json!({"sensitive": true, "privacy": "open"})] {
            desk.level(&["A"], fields).await;
            let asked = desk.ledger.latest.take().unwrap();
            turns.push((asked.turn(), asked.has_unknown_history()));
        }
        assert_eq!(turns[0], turns[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_remark_beside_a_tools_result_is_open_only_if_they_are_one_message() {
    let turn = |role, content| json!({"role": role, "content": content});
    let call = json!({"type": "tool_use", "id": "1", "name": "renew", "input": {}});
    let result = json!({"type": "tool_result", "tool_use_id": "1", "content": "Done."});
    let remark = json!({"type": "text", "text": "Go on."});
    let mut desk = Desk::new(MESSAGES).await;
    // The scripted reply joins the call, as the rest of the assistant's turn.
    let mut history = vec![turn("user", json!("A")), turn("assistant", json!([call]))];
    desk.headers.push(VOUCHING);
    desk.level(&[], json!({"messages": history})).await;
    desk.headers.clear();
    history[1] = turn("assistant", json!([{"type": "text", "text": REPLY}, call]));
    for (question, level) in [
        (vec![json!([result, remark])], "open"),
        (vec![json!([result]), json!([remark])], "private"),
        (vec![json!([remark]), json!([result, remark])], "private"),
        (vec![json!([result, result, remark])], "private"),
    ] {
        let question = question.into_iter().map(|blocks| turn("user", blocks));
        let messages = Vec::from_iter(history.iter().cloned().chain(question));
        assert_eq!(desk.level(&[], json!({"messages": messages})).await, level, "{messages:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_stopped_after_all_of_it_was_written_is_a_known_history() {
    let mut desk = Desk::new(CHAT).await;
    desk.ledger.texts.extend([" Turn", " left", " there."].map(Vec::from));
    desk.level(&["A"], json!({})).await;
    assert_eq!(desk.level(&["A", REPLY, "B"], json!({})).await, "open");
}

/// The level of the turn that follows a background response, which ends after the request that started it.
async fn level_after_background(fields: Value, is_read_at_a_new_gateway: bool) -> String {
    let mut desk = Desk::new(RESPONSES).await;
    let mut first = json!({"model": "default", "input": "A", "background": true});
    first.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    desk.ledger.end = None;
    let started = desk.ledger.call(&mut desk.rig, RESPONSES.0, &[], &first).await.json().await;
    desk.ledger.end = FINISHED;
    desk.ledger.streams.values_mut().for_each(|(_, end)| *end = FINISHED);
    if is_read_at_a_new_gateway {
        desk.rig = Rig::with(|settings| settings.seed = Some(2)).await;
    }
    let poll = format!("GET /v1/responses/{}", started["id"].as_str().unwrap());
    let read = desk.ledger.call(&mut desk.rig, &poll, &[], &Value::Null).await.json().await;
    assert_eq!(read["status"], "completed");
    desk.level(&["A", REPLY, "B"], fields).await
}

#[tokio::test(start_paused = true)]
async fn a_background_response_joins_its_history_when_it_is_read_if_its_question_is_known() {
    assert_eq!(level_after_background(json!({}), false).await, "open");
    assert_eq!(level_after_background(json!({}), true).await, "private");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the chat has lost its peers")]
async fn a_background_response_for_a_named_user_joins_its_history() {
    let level = level_after_background(json!({"safety_identifier": "ann"}), false).await;
    assert_eq!(level, "open", "the chat has lost its peers");
}

#[tokio::test(start_paused = true)]
async fn no_flag_that_the_apis_describe_makes_a_chat_private() {
    let document = Rig::start().await.get("/openapi.json").await.json().await;
    let schemas = document["components"]["schemas"].as_object().unwrap();
    let requests = schemas.iter().filter(|(name, _)| name.ends_with("Request"));
    let parts = requests.filter_map(|(_, schema)| schema["allOf"].as_array()).flatten();
    let fields = parts.filter_map(|part| part["properties"].as_object()).flatten();
    let flags =
        fields.filter(|(name, it)| it["type"].to_string().contains("bool") && *name != "private");
    let (mut desk, mut tried) = (Desk::new(CHAT).await, 0);
    for (name, _) in flags {
        let body =
            json!({"model": "default", "messages": [{"role": "user", "content": "A"}], name: true});
        desk.ledger.call(&mut desk.rig, CHAT.0, &[], &body).await;
        assert!(desk.ledger.applied.values().all(|&it| it == Privacy::Open), "{name}");
        tried += 1;
    }
    assert!(tried >= 8, "{tried}");
}
