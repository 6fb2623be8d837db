//! Completions that begin with their prompt.

use draftmesh_gateway::parse_chat;
use model::{Chat, Finish, Token};
use protocol::Position;
use protocol::serving::{Delivery, End, Opened, Piece, PieceLogprobs, ToGateway};
use serde_json::{Value, json};

use crate::rig::{OWNER, Rig, opened};

/// The answer to `body`, if the ledger has these tokens, of which the first three are the prompt's.
async fn answer(mut body: Value, texts: &[&[u8]]) -> Value {
    let mut rig = Rig::start().await;
    (body["model"], body["echo"], body["logprobs"]) = ("default".into(), true.into(), 1.into());
    let response = rig.send("POST /v1/completions", &[], body.to_string().into());
    let asked = rig.hear_open().await;
    assert!(asked.opening.chat.echo);
    rig.answer(&asked, Ok(Opened { prompt_tokens: 3, ..opened() }));
    rig.hear().await;
    let piece = |(id, bytes): (u32, &&[u8])| {
        let logprobs = PieceLogprobs { logprob: -(id as f32), top: vec![(b"a".into(), -0.3)] };
        Piece {
            token: Token(id),
            bytes: bytes.to_vec(),
            logprobs: Some(logprobs.into()),
            origin: None,
        }
    };
    let (stream, pieces) = (asked.opening.stream, (0..).zip(texts).map(piece).collect());
    let end = Some(End::Finished(Finish::Length, Default::default()));
    rig.say(
        OWNER,
        ToGateway::Deliveries(vec![Delivery { stream, from: Position(0), pieces, end }]),
    );
    response.await.unwrap().json().await
}

#[tokio::test(start_paused = true)]
async fn the_prompt_comes_first_as_it_was_sent_and_is_neither_stopped_nor_counted_twice() {
    let body = json!({"prompt": "<|s|>Hi.", "stop": "."});
    let control = model::TokenText::write(["<|s|>"], "");
    let completion = answer(body, &[control.as_bytes(), b"Hi", b".", b" Yes", b"."]).await;
    let choice = &completion["choices"][0];
    let top = |token: &str, logprob: f32| json!({"a": -0.3, token: logprob});
    assert_eq!(choice["text"], "<|s|>Hi. Yes");
    let expected = json!({
        "tokens": ["", "Hi", ".", " Yes", "."], "token_logprobs": [null, -1.0, -2.0, -3.0, -4.0],
        "top_logprobs": [null, top("Hi", -1.0), top(".", -2.0), top(" Yes", -3.0), top(".", -4.0)],
        "text_offset": [0, 5, 7, 8, 12],
    });
    assert_eq!(choice["logprobs"], expected);
    assert_eq!(
        completion["usage"],
        json!({"prompt_tokens": 3, "completion_tokens": 2, "total_tokens": 5})
    );
}

#[tokio::test(start_paused = true)]
async fn a_prompt_of_tokens_is_decoded_and_may_have_no_reply() {
    let body = json!({"prompt": [[0, 1, 2]], "max_tokens": 0});
    let completion = answer(body, &[b"caf", b"\xc3", b"\xa9"]).await;
    let choice = &completion["choices"][0];
    assert_eq!([&choice["text"], &choice["finish_reason"]], ["caf\u{e9}", "length"]);
    assert_eq!(completion["usage"]["completion_tokens"], 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_completion_is_echoed_and_only_an_echo_may_ask_for_no_tokens() {
    let (rig, messages) = (Rig::start().await, json!([{"role": "user", "content": "Hi"}]));
    for (path, body, field) in [
        ("completions", json!({"prompt": "Hi", "max_tokens": 0}), "max_tokens"),
        ("completions", json!({"prompt": "Hi", "echo": "yes"}), "echo"),
        ("chat/completions", json!({"messages": messages, "echo": true}), "echo"),
        ("responses", json!({"input": "Hi", "echo": true}), "echo"),
    ] {
        let response = rig.send(&format!("POST /v1/{path}"), &[], body.to_string().into());
        assert_eq!(response.await.unwrap().error_param().await, (400, json!(field)));
    }
}

#[test]
fn echo_travels_as_a_detail() {
    let (whole, ..) = parse_chat(br#"{"prompt": "Hi", "echo": true}"#).ok().unwrap();
    let mut received: Chat = protocol::decode(&protocol::encode(&whole)).unwrap();
    received.add_details(whole.details().unwrap());
    assert_eq!(received, whole);
}
