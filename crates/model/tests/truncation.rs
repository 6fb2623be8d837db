//! Chats that have outgrown the context.

use draftmesh_model::{Chat, Message, PromptVersion, Request, Role, ToolCall, Unservable};
use proptest::prelude::*;
use stand_in::Weights;

const CONTEXT: usize = 2048;
const REPLY: u32 = 200;

fn text(name: &str, words: usize) -> String {
    format!("{name};{}", " book".repeat(words))
}

fn chat(messages: &[Message]) -> Chat {
    let system = Message::new(Role::System, text("rules", 50));
    Chat { truncates: true, max_tokens: Some(REPLY), ..Chat::new([&[system], messages].concat()) }
}

fn prepare(chat: &Chat) -> Result<(Request, u32), Unservable> {
    chat.prepare_untried(&*Weights::built_in().tokenizer(), CONTEXT, 1)
}

fn is_prompt_of(request: &Request, messages: &[Message]) -> bool {
    request.prompt == Weights::built_in().tokenizer().encode_chat(&chat(messages).messages)
}

/// Questions and replies of these lengths, by turns.
fn turns(lengths: &[usize]) -> Vec<Message> {
    let roles = [Role::User, Role::Assistant].into_iter().cycle();
    let message = |(index, (role, &words))| Message::new(role, text(&format!("m{index}"), words));
    roles.zip(lengths).enumerate().map(message).collect()
}

fn call(id: usize) -> Message {
    let call = ToolCall { id: format!("c{id}"), name: "find".into(), arguments: "{}".into() };
    Message { tool_calls: vec![call], ..Message::new(Role::Assistant, "") }
}

fn result(id: usize, words: usize) -> Message {
    Message {
        tool_call_id: Some(format!("c{id}")),
        ..Message::new(Role::Tool, text("found", words))
    }
}

#[test]
fn a_chat_that_leaves_room_for_its_reply_is_whole() {
    let messages = turns(&[300; 5]);
    let (request, dropped) = prepare(&chat(&messages)).unwrap();
    assert!(dropped == 0 && is_prompt_of(&request, &messages));
}

#[test]
fn a_long_chat_is_refused_unless_it_asks_and_every_server_can_truncate_it() {
    let asking = chat(&turns(&[300; 9]));
    assert!(prepare(&asking).is_ok());
    let mut too_early = asking.clone();
    too_early.settings.prompt_version = PromptVersion::V1;
    for chat in [too_early, Chat { truncates: false, ..asking }] {
        assert!(prepare(&chat).unwrap_err().message.contains("reduce the length of the messages"));
    }
}

#[test]
fn a_last_question_is_answered_in_whatever_room_it_leaves_or_refused_by_name() {
    let (request, dropped) = prepare(&chat(&turns(&[50, 50, 1900]))).unwrap();
    assert_eq!((dropped, request.prompt.len() + request.max_tokens as usize), (2, CONTEXT));
    let error = prepare(&chat(&turns(&[50, 50, 2100]))).unwrap_err();
    assert!(error.exceeds_context && error.message.contains("The last turn alone"));
}

#[test]
fn a_reply_that_filled_the_context_can_be_continued() {
    let messages = turns(&[1800, 170, 5]);
    let (request, dropped) = prepare(&chat(&messages)).unwrap();
    let kept = [&[Message::new(Role::User, "...")], &messages[1..]].concat();
    assert!(dropped == 1 && is_prompt_of(&request, &kept));
}

#[test]
fn a_long_document_outlasts_the_short_turns_before_it() {
    let messages = turns(&[[100; 6].as_slice(), &[1100, 100, 10, 100, 10]].concat());
    let (request, dropped) = prepare(&chat(&messages)).unwrap();
    assert!(dropped == 6 && is_prompt_of(&request, &messages[6..]));
}

#[test]
fn most_turns_of_a_long_chat_begin_with_the_prompt_before_them() {
    let lengths = Vec::from_iter((0..401).map(|index| 10 + index * 37 % 90));
    let messages = turns(&lengths);
    let prompts = (1..=messages.len()).step_by(2).map(|end| prepare(&chat(&messages[..end])));
    let prompts = Vec::from_iter(prompts.map(|it| it.unwrap().0.prompt));
    let misses = prompts.windows(2).filter(|pair| !pair[1].starts_with(&pair[0])).count();
    assert!((1..prompts.len() / 6).contains(&misses), "{misses} of {}", prompts.len());
    assert!(prompts[20..].iter().all(|prompt| prompt.len() > CONTEXT / 3));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_chat_keeps_its_system_prompt_its_newest_messages_and_room_for_a_reply(
        lengths in prop::collection::vec(prop_oneof![0..5_usize, 0..150_usize, 0..1500_usize], 1..60),
    ) {
        let messages = turns(&lengths[1 - lengths.len() % 2..]);
        let (request, dropped) = prepare(&chat(&messages)).unwrap();
        let question = (dropped % 2 == 1).then(|| Message::new(Role::User, "..."));
        let kept = [question.as_slice(), &messages[dropped as usize..]].concat();
        prop_assert!(is_prompt_of(&request, &kept));
        prop_assert_eq!(request.max_tokens, REPLY);
    }

    /// In each round the agent makes some calls, and a note may come before their results.
    #[test]
    fn an_agent_keeps_its_question_and_every_result_keeps_its_call(
        rounds in prop::collection::vec((1..4_usize, 0..300_usize, any::<bool>()), 20..40),
    ) {
        let (mut messages, mut starts) = (turns(&[40]), vec![1]);
        for (calls, words, has_note) in rounds {
            let ids = messages.len()..messages.len() + calls;
            messages.extend(ids.clone().map(call));
            messages.extend(has_note.then(|| Message::new(Role::Assistant, "Looking.")));
            messages.extend(ids.map(|id| result(id, words)));
            starts.push(messages.len());
        }
        let (request, dropped) = prepare(&chat(&messages)).unwrap();
        let cut = 1 + dropped as usize;
        prop_assert!(starts.contains(&cut) && cut < messages.len());
        prop_assert!(is_prompt_of(&request, &[&messages[..1], &messages[cut..]].concat()));
        prop_assert_eq!(request.max_tokens, REPLY);
    }
}
