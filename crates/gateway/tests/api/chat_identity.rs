//! Every API gives a chat the same id, under which its privacy is recorded.

use proptest::prelude::*;
use protocol::ChatTurn;
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig};

const CHAT: (&str, &str) = ("POST /v1/chat/completions", "messages");
const MESSAGES: (&str, &str) = ("POST /v1/messages", "messages");
const RESPONSES: (&str, &str) = ("POST /v1/responses", "input");

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn turn_of((path, field): (&str, &str), messages: &[Value]) -> ChatTurn {
    let mut ledger = Ledger::new(&["a"], FINISHED);
    let body = json!({"model": "default", "max_tokens": 5, field: messages});
    assert_eq!(ledger.call(&mut Rig::start().await, path, &[], &body).await.status, 200);
    ledger.latest.unwrap().turn()
}

fn user(text: &str) -> Value {
    json!({"role": "user", "content": text})
}

fn messages_of(roles: &'static [&str]) -> impl Strategy<Value = Vec<Value>> {
    let message = (prop::sample::select(roles), "[ab]{1,2}");
    prop::collection::vec(
        message.prop_map(|(role, text)| json!({"role": role, "content": text})),
        0..4,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn whatever_follows_the_first_question_the_chat_keeps_its_id(
        before in messages_of(&["system", "assistant"]),
        after in messages_of(&["user", "assistant"]),
    ) {
        let first = [before, vec![user("First")]].concat();
        let later = [first.clone(), after, vec![user("Last")]].concat();
        let id = turn_of(CHAT, &first).chat;
        for api in [CHAT, MESSAGES, RESPONSES] {
            prop_assert_eq!([turn_of(api, &first).chat, turn_of(api, &later).chat], [id; 2], "{}", api.0);
        }
    }
}

#[test]
fn a_chat_that_the_last_release_recorded_under_its_joined_turns_is_still_found() {
    let recorded = turn_of(MESSAGES, &[user("a\nb")]).chat;
    assert_eq!(turn_of(MESSAGES, &[user("a"), user("b")]).former_chat, recorded);
}

#[test]
fn the_first_question_of_a_chat_that_the_assistant_opened_finds_the_record_of_that_opening() {
    let system = json!({"role": "system", "content": "Greet the patron."});
    let greeting = json!({"role": "assistant", "content": "Hello."});
    let messages = [system, greeting, user("a"), user("b")];
    let opening = turn_of(CHAT, &messages[..1]).chat;
    for api in [CHAT, MESSAGES, RESPONSES] {
        for length in [3, 4] {
            assert_eq!(turn_of(api, &messages[..length]).former_chat, opening, "{}", api.0);
        }
    }
}
