//! Names, reasoning and a last turn that is to be continued, which no digest of a request covers.

use draftmesh_gateway::parse_chat;
use model::{Chat, LastTurn};
use serde_json::{Value, json};

fn chat(body: Value) -> Chat {
    parse_chat(body.to_string().as_bytes()).ok().unwrap().0
}

#[test]
fn names_and_reasoning_are_read_and_travel_beside_an_encoding_that_they_do_not_change() {
    let bare = json!([{"role": "user", "content": "Hi"}, {"role": "assistant", "content": "Yes"}]);
    let mut messages = bare.clone();
    (messages[0]["name"], messages[1]["reasoning_content"]) = ("Ann".into(), "Hm".into());
    let whole = chat(json!({"messages": messages}));
    assert_eq!(whole.messages[0].name.as_deref(), Some("Ann"));
    assert_eq!(whole.messages[1].reasoning.as_deref(), Some("Hm"));

    let sent = protocol::encode(&whole);
    assert_eq!(sent, protocol::encode(&chat(json!({"messages": bare}))));
    let mut received: Chat = protocol::decode(&sent).unwrap();
    received.add_details(whole.details().unwrap());
    assert_eq!(received, whole);
}

#[test]
fn a_reasoning_item_belongs_to_the_call_that_follows_it() {
    let read = chat(json!({"input": [
        {"role": "user", "content": "Hi"},
        {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "Hm"}]},
        {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "1", "output": "Shut"},
    ]}));
    let reasoning = Vec::from_iter(read.messages.iter().map(|it| it.reasoning.as_deref()));
    assert_eq!(reasoning, [None, Some("Hm"), None]);
}

#[test]
fn a_last_turn_of_the_assistants_is_open_unless_the_request_closes_it() {
    let last = json!({"role": "assistant", "content": "One,"});
    let done = json!({"role": "assistant", "content": "One.", "status": "completed"});
    for (body, expected) in [
        (json!({"messages": [last]}), LastTurn::OpenIfPossible),
        (json!({"messages": [last], "continue_final_message": true}), LastTurn::Open),
        (json!({"messages": [last], "add_generation_prompt": true}), LastTurn::Closed),
        (json!({"input": [last]}), LastTurn::OpenIfPossible),
        (json!({"input": [done]}), LastTurn::Closed),
    ] {
        assert_eq!(chat(body.clone()).last_turn, expected, "{body}");
    }
}

#[test]
fn arguments_for_the_template_travel_as_details_and_wait_for_every_server() {
    let with = |arguments: &str| {
        let body = r#"{"messages": [{"role": "user", "content": "Hi"}], "chat_template_kwargs": "#;
        parse_chat(format!("{body}{arguments}}}").as_bytes()).ok().unwrap().0
    };
    let (whole, bare) = (with(r#"{"b": 1, "a": false}"#), with("{}"));
    assert_eq!(whole, with(r#"{"a": false, "b": 1}"#));
    assert_ne!(whole.details(), with(r#"{"a": true, "b": 1}"#).details());
    assert_eq!((bare.details(), protocol::encode(&bare)), (None, protocol::encode(&whole)));

    let mut received = bare;
    received.add_details(whole.details().unwrap());
    assert_eq!(received, whole);
}
