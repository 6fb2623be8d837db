//! A request with a history is open to peers only if that history is known to have been.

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
        assert!(desk.ledger.latest.iter().all(|it| !it.has_unknown_history()), "{name}");
        tried += 1;
    }
    assert!(tried >= 8, "{tried}");
}
