//! Tool calls and reasoning, and responses that continue earlier ones.

use std::sync::atomic::{AtomicU64, Ordering};

use model::{CallFormat, Message, Reasoning, ReplyFormat, Role, ToolChoice};
use protocol::Privacy;
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig, body};

const RESPONSES: &str = "POST /v1/responses";
/// Reasoning, text and two calls, cut in awkward places.
const TEXTS: [&str; 8] = [
    "Hm.</th",
    "ink>\n\nI will",
    " look.<tool",
    "_call>\n{\"name\": \"find\", \"arguments\": {\"a\": \"}",
    "\"}}\n</tool_call>\n<tool_call>\n{\"name\": \"hold\"",
    ", \"arguments\": {}",
    "}\n</tool_call>",
    "",
];

pub(crate) fn calling_ledger() -> Ledger {
    let mut ledger = Ledger::new(&TEXTS, FINISHED);
    ledger.format = ReplyFormat {
        reasoning: Reasoning::Begun,
        calls: Some(Box::new(CallFormat::fallback())),
        json: false.into(),
    };
    ledger
}

async fn respond(ledger: &mut Ledger, headers: &[(&'static str, &str)], mut body: Value) -> Value {
    body["model"] = "default".into();
    // No two gateways share a seed.
    static SEEDS: AtomicU64 = AtomicU64::new(0);
    let mut rig =
        Rig::with(|settings| settings.seed = Some(SEEDS.fetch_add(1, Ordering::Relaxed))).await;
    ledger.call(&mut rig, RESPONSES, headers, &body).await.json().await
}

#[tokio::test(start_paused = true)]
async fn tools_and_earlier_calls_reach_the_anchor() {
    let mut rig = Rig::start().await;
    let tools =
        ["find", "hold"].map(|name| json!({"type": "function", "function": {"name": name}}));
    let call =
        json!({"id": "7", "type": "function", "function": {"name": "find", "arguments": "{}"}});
    let messages = json!([
        {"role": "assistant", "content": null, "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "7", "content": "Shelf 3"},
    ]);
    let only_hold = json!({"type": "allowed_tools", "allowed_tools": {"mode": "required", "tools": [tools[1]]}});
    for (tool_choice, offered, expected) in [
        (json!(null), 2, ToolChoice::Auto),
        (json!("none"), 0, ToolChoice::Auto),
        (json!("required"), 2, ToolChoice::Required),
        (tools[1].clone(), 2, ToolChoice::Named("hold".into())),
        (only_hold, 1, ToolChoice::Required),
    ] {
        let _response =
            rig.ask(&[], json!({"messages": messages, "tools": tools, "tool_choice": tool_choice}));
        let chat = rig.hear_open().await.opening.chat;
        assert_eq!((chat.tools.offered.len(), chat.tools.choice), (offered, expected));
        assert_eq!(
            (&*chat.messages[0].tool_calls[0].id, chat.messages[1].tool_call_id.as_deref()),
            ("7", Some("7"))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_anchor_is_told_which_tools_are_strict_but_a_chat_is_encoded_alike_either_way() {
    let functions = [("a", json!(true)), ("b", json!(false)), ("c", json!(null))]
        .map(|(name, strict)| json!({"type": "function", "name": name, "strict": strict}));
    let mut ledger = calling_ledger();
    respond(&mut ledger, &[], json!({"input": "Hello", "tools": functions})).await;
    assert_eq!(ledger.latest.unwrap().chat.tools.strict, ["a"]);

    let mut rig = Rig::start().await;
    let tools = functions.map(|function| json!({"type": "function", "function": function}));
    let _response = rig.ask(&[], json!({"tools": tools}));
    let mut chat = rig.hear_open().await.opening.chat;
    let encoded = protocol::encode(&chat);
    assert_eq!(std::mem::take(&mut chat.tools.strict), ["a"]);
    assert_eq!(protocol::encode(&chat), encoded);
}

#[tokio::test(start_paused = true)]
async fn a_named_format_with_no_schema_asks_for_any_object() {
    let mut rig = Rig::start().await;
    let format = json!({"type": "json_schema", "json_schema": {"name": "answer"}});
    let _response = rig.ask(&[], json!({"response_format": format}));
    assert_eq!(rig.hear_open().await.opening.chat.json_schema.unwrap(), r#"{"type":"object"}"#);
}

#[tokio::test(start_paused = true)]
async fn stop_strings_cut_neither_reasoning_nor_calls() {
    let output = async |stop: &[&str]| {
        let body = json!({"input": "Hello", "stop": stop});
        let mut output = respond(&mut calling_ledger(), &[], body).await["output"].take();
        output.as_array_mut().unwrap().iter_mut().for_each(|item| item["id"] = Value::Null);
        output
    };
    let whole = output(&[]).await;
    assert_eq!(whole.as_array().unwrap().len(), 4);
    assert_eq!(output(&["\n", "Hm", "}", "<", ". "]).await, whole);
}

#[tokio::test(start_paused = true)]
async fn a_chat_has_the_same_reasoning_and_calls_whole_streamed_and_resumed() {
    let (mut ledger, mut rig) = (calling_ledger(), Rig::start().await);
    let mut chat = async |stream: bool, seen: usize| {
        let body = serde_json::from_slice(&body(json!({"stream": stream}))).unwrap();
        let headers = [("idempotency-key", "key"), ("last-event-id", &seen.to_string())];
        ledger.call(&mut rig, "POST /v1/chat/completions", &headers, &body).await
    };
    let whole = chat(false, 0).await.json().await;
    let message = &whole["choices"][0]["message"];
    assert_eq!(
        (&message["reasoning_content"], &message["content"]),
        (&json!("Hm."), &json!("I will look."))
    );
    assert_eq!(
        message["tool_calls"][0]["function"],
        json!({"name": "find", "arguments": "{\"a\": \"}\"}"})
    );
    assert_eq!(whole["choices"][0]["finish_reason"], "tool_calls");
    assert_eq!(whole["usage"]["completion_tokens_details"]["reasoning_tokens"], 2);

    let events = chat(true, 0).await.events().await;
    for (index, event) in [(0, 4), (1, 5)] {
        let mut call = message["tool_calls"][index].clone();
        call["index"] = index.into();
        assert_eq!(events[event].json()["choices"][0]["delta"]["tool_calls"], json!([call]));
    }
    for seen in 1..=TEXTS.len() {
        assert_eq!(chat(true, seen).await.events().await, events[seen..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_has_an_item_for_each_part_and_resumes_after_any_event() {
    let (mut ledger, mut rig) = (calling_ledger(), Rig::start().await);
    let body = json!({"model": "default", "input": "Hello", "stream": true});
    let events = ledger.call(&mut rig, RESPONSES, &[], &body).await.events().await;
    let sent = &events[..events.len() - 1];
    let response = &sent[sent.len() - 1].json()["response"];
    let done =
        sent.iter().map(|it| it.json()).filter(|it| it["type"] == "response.output_item.done");
    assert_eq!(Value::from_iter(done.map(|event| event["item"].clone())), response["output"]);
    let kinds = response["output"].as_array().unwrap().iter().map(|item| &item["type"]);
    assert!(kinds.eq(["reasoning", "message", "function_call", "function_call"]));

    for number in 0..sent.len() {
        ledger.batch = 1 + number % 4;
        let get = format!(
            "GET /v1/responses/{}?stream=true&starting_after={number}",
            response["id"].as_str().unwrap()
        );
        assert_eq!(
            ledger.call(&mut rig, &get, &[], &Value::Null).await.events().await,
            events[number + 1..]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_id_references_and_the_items_themselves_continue_a_response_alike() {
    let mut ledger = calling_ledger();
    let key = [("idempotency-key", "first")];
    let first = respond(
        &mut ledger,
        &key,
        json!({"input": "Hello", "instructions": "Be brief", "private": true}),
    )
    .await;
    let items = first["output"].as_array().unwrap();
    let (hello, result) = (
        json!({"role": "user", "content": "Hello"}),
        json!({"type": "function_call_output", "call_id": items[2]["call_id"], "output": "3"}),
    );
    let references = items.iter().map(|item| json!({"type": "item_reference", "id": item["id"]}));
    let around = |items: Vec<Value>| json!({"input": ([vec![hello.clone()], items, vec![result.clone()]].concat())});

    let mut chats = Vec::new();
    for (body, privacy) in [
        (json!({"previous_response_id": first["id"], "input": [result]}), Privacy::Private),
        (around(references.collect()), Privacy::Private),
        (around(items.clone()), Privacy::Open),
    ] {
        respond(&mut ledger, &[], body).await;
        let opening = ledger.latest.take().unwrap();
        assert_eq!(opening.privacy, privacy);
        chats.push(opening.chat.messages);
    }
    assert!(chats.iter().all(|chat| *chat == chats[0]));
    let [
        question,
        Message { role: Role::Assistant, content, tool_calls, .. },
        Message { role: Role::Tool, .. },
    ] = &chats[0][..]
    else {
        panic!("{chats:?}")
    };
    assert_eq!((&*question.content, &**content, tool_calls.len()), ("Hello", "I will look.", 2));
}

#[tokio::test(start_paused = true)]
async fn a_response_can_be_continued_only_by_its_own_key_and_only_while_it_is_kept() {
    let mut ledger = Ledger::new(&["a"], FINISHED);
    let first = respond(&mut ledger, &[("idempotency-key", "1")], json!({"input": "One"})).await;
    let next = |earlier: &Value| json!({"input": "More", "previous_response_id": earlier["id"]});
    let reference = json!({"input": [{"id": first["output"][0]["id"]}]});
    let second = respond(&mut ledger, &[("idempotency-key", "2")], next(&first)).await;

    let other_key = [("authorization", "Bearer other-key")];
    assert_eq!(
        respond(&mut ledger, &other_key, next(&first)).await["error"]["code"],
        "previous_response_not_found"
    );
    assert_eq!(respond(&mut ledger, &other_key, reference).await["error"]["param"], "input[0].id");

    let delete = format!("DELETE /v1/responses/{}", first["id"].as_str().unwrap());
    ledger.call(&mut Rig::start().await, &delete, &[], &Value::Null).await;
    assert_eq!(
        respond(&mut ledger, &[], next(&first)).await["error"]["code"],
        "previous_response_not_found"
    );
    respond(&mut ledger, &[], next(&second)).await;
    assert!(
        ledger
            .latest
            .unwrap()
            .chat
            .messages
            .iter()
            .map(|it| &it.content)
            .eq(["One", "a", "More", "a", "More"])
    );
}

#[tokio::test(start_paused = true)]
async fn an_id_continues_assistant_messages_in_a_row_as_the_history_spelt_out_does() {
    let says = |role, content| json!({"role": role, "content": content});
    let call = json!({"type": "function_call", "call_id": "7", "name": "find", "arguments": "{}"});
    let result = json!({"type": "function_call_output", "call_id": "7", "output": "Shelf 3"});
    for second in ["I will look.", ""] {
        let mut ledger = Ledger::new(&["Here."], FINISHED);
        let mut input = vec![says("assistant", "Hello."), says("assistant", second)];
        input.extend([call.clone(), result.clone()]);
        let first = respond(&mut ledger, &[], json!({"input": input})).await;
        respond(&mut ledger, &[], json!({"previous_response_id": first["id"], "input": "Thanks"}))
            .await;
        let by_id = ledger.latest.take().unwrap().chat.messages;
        input.extend([says("assistant", "Here."), says("user", "Thanks")]);
        respond(&mut ledger, &[], json!({"input": input})).await;
        assert_eq!(by_id, ledger.latest.unwrap().chat.messages);
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_that_continued_a_message_is_one_message_with_it_in_later_turns() {
    let thinking = ["on", "</think>", "Paris."];
    for (begun, status, texts, expected) in [
        ("It is", "in_progress", &[" Paris."][..], &[("It is Paris.", None)][..]),
        ("It is", "completed", &["Paris."], &[("It is", None), ("Paris.", None)]),
        ("<think>So ", "in_progress", &thinking, &[("Paris.", Some("So on"))]),
    ] {
        let mut ledger = Ledger::new(texts, FINISHED);
        ledger.format.reasoning =
            if texts == thinking { Reasoning::Begun } else { Reasoning::None };
        let begun = json!({"role": "assistant", "content": begun, "status": status});
        let mut input = vec![json!({"role": "user", "content": "Which city?"}), begun];
        let first = respond(&mut ledger, &[], json!({"input": input})).await;
        input.extend(
            first["output"].as_array().unwrap().iter().map(|item| json!({"id": item["id"]})),
        );
        for body in [json!({"previous_response_id": first["id"]}), json!({"input": input})] {
            respond(&mut ledger, &[], body).await;
            let messages = ledger.latest.take().unwrap().chat.messages;
            let replies = messages[1..].iter().map(|it| (&*it.content, it.reasoning.as_deref()));
            assert_eq!(Vec::from_iter(replies), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resuming_beyond_the_latest_event_is_refused_when_there_are_tools_too() {
    for end in [FINISHED, None] {
        let (mut ledger, mut rig) = (calling_ledger(), Rig::start().await);
        let body = json!({"model": "default", "input": "Hello", "stream": true});
        let events = ledger.call(&mut rig, RESPONSES, &[], &body).await.events().await;
        let id = events[0].json()["response"]["id"].as_str().unwrap();
        // The last entry is the end of the body, and a running response lacks the event before it.
        let latest = events.len() - if end.is_some() { 2 } else { 3 };
        ledger.streams.values_mut().for_each(|stream| stream.1 = end);
        let after = |number| format!("GET /v1/responses/{id}?stream=true&starting_after={number}");
        let refused = ledger.call(&mut rig, &after(latest + 1), &[], &Value::Null).await;
        assert_eq!(refused.status, 400);
        assert_eq!(refused.error_param().await.1, "starting_after");
        assert_eq!(ledger.call(&mut rig, &after(latest), &[], &Value::Null).await.status, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_has_the_log_probabilities_of_tokens_whose_text_was_held_back() {
    let (held, thought) = (["<to", "ol", "s> ", "too"], ["Hm.", "</think>", "<", "b>"]);
    for (reasoning, texts, expected) in [
        (Reasoning::None, &held[..], &held[..]),
        (Reasoning::None, &["EN", "D"], &["EN", "D"]),
        (Reasoning::Begun, &thought, &thought[2..]),
    ] {
        let mut ledger = Ledger::new(texts, FINISHED);
        ledger.format = ReplyFormat { reasoning, ..calling_ledger().format };
        let body = json!({"input": "Hello", "top_logprobs": 1, "stop": "END"});
        let response = respond(&mut ledger, &[], body).await;
        let message = response["output"].as_array().unwrap().last().unwrap();
        let logprobs = message["content"][0]["logprobs"].as_array().unwrap();
        assert!(logprobs.iter().map(|it| &it["token"]).eq(expected), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn text_offsets_count_text_that_was_held_back() {
    let texts: [&[u8]; 7] = [b"an E", b"N", b"voy \xc3", b"\xa9", b"\xc3", b"E", b"!"];
    let (mut ledger, mut rig) = (Ledger::new(&texts, FINISHED), Rig::start().await);
    let body = json!({"model": "default", "prompt": "Hello", "logprobs": 0, "stop": "END"});
    let whole = ledger.call(&mut rig, "POST /v1/completions", &[], &body).await.json().await;
    assert_eq!(whole["choices"][0]["text"], "an ENvoy é\u{fffd}E!");
    assert_eq!(whole["choices"][0]["logprobs"]["text_offset"], json!([0, 4, 5, 9, 10, 11, 12]));
}

#[tokio::test(start_paused = true)]
async fn a_reply_is_one_turn_of_the_assistant_wherever_it_was_cut_and_however_it_is_sent_back() {
    let says = |role, content| json!({"role": role, "content": content});
    let hello = says("user", "Hello");
    let finished = json!({"role": "assistant", "content": "Well", "status": "completed"});
    for before in [vec![hello.clone()], vec![hello, finished]] {
        for tokens in 1..=TEXTS.len() {
            let mut ledger = calling_ledger();
            ledger.texts.truncate(tokens);
            let first = respond(&mut ledger, &[], json!({"input": before})).await;
            let items = first["output"].as_array().unwrap();
            let references = Vec::from_iter(items.iter().map(|item| json!({"id": item["id"]})));
            for after in [vec![says("user", "Go on")], vec![]] {
                let around =
                    |items: &[Value]| json!({"input": ([&before, items, &after].concat())});
                let by_id = json!({"previous_response_id": first["id"], "input": after});
                for body in [by_id, around(items), around(&references)] {
                    respond(&mut ledger, &[], body.clone()).await;
                    let chat = ledger.latest.take().unwrap().chat.messages;
                    assert_eq!(chat.len(), before.len() + 1 + after.len(), "{body}");
                    assert_eq!(chat[before.len()].role, Role::Assistant);
                    assert_eq!(chat[before.len()].content.is_empty(), tokens == 1);
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_of_an_erased_response_says_so_even_if_its_parent_is_gone_too() {
    let (mut ledger, key) = (Ledger::new(&["a"], FINISHED), ("idempotency-key", "2"));
    let first = respond(&mut ledger, &[], json!({"input": "One"})).await;
    let next = json!({"input": "More", "previous_response_id": first["id"]});
    let second = respond(&mut ledger, &[key], next.clone()).await;
    for response in [first, second] {
        let delete = format!("DELETE /v1/responses/{}", response["id"].as_str().unwrap());
        ledger.call(&mut Rig::start().await, &delete, &[], &Value::Null).await;
    }
    let (unknown_key, tag) = (("idempotency-key", "3"), ("x-draftmesh-reply", "1"));
    for (headers, code) in [
        (&[key][..], "stream_erased"),
        (&[unknown_key, tag], "stream_erased"),
        (&[unknown_key], "previous_response_not_found"),
    ] {
        assert_eq!(respond(&mut ledger, headers, next.clone()).await["error"]["code"], code);
    }
}
