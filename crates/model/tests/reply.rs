//! From a chat to a request, and from a reply's tokens to its end and its text.

use draftmesh_model::{
    CallFormat, Chat, Ending, Finish, Message, Reasoning, ReplyFormat, ReplyParts, ReplyReader,
    Request, Role, Token, Tool, ToolCall, ToolChoice, Tools, Unservable,
};
use proptest::prelude::*;
use stand_in::Weights;

/// A chat whose prompt is four tokens long, including the template's.
fn chat() -> Chat {
    Chat::new(vec![Message::new(Role::User, "?")])
}

fn prepare(chat: Chat, context_tokens: usize) -> Result<Request, Unservable> {
    chat.prepare(&*Weights::built_in().tokenizer(), context_tokens, 77)
}

#[test]
fn a_reply_may_fill_the_context_but_not_overflow_it() {
    let limit = |max_tokens, context_tokens| {
        let prepared = prepare(Chat { max_tokens, ..chat() }, context_tokens);
        prepared.map(|request| request.max_tokens).map_err(|error| error.field)
    };
    assert_eq!(limit(None, 8192), Ok(1024));
    assert_eq!(limit(None, 5), Ok(1));
    assert_eq!(limit(None, 4), Err("messages"));
    assert_eq!(limit(Some(6), 10), Ok(6));
    assert_eq!(limit(Some(7), 10), Ok(6));
    assert_eq!(limit(Some(0), 10), Err("max_tokens"));
}

#[test]
fn a_bad_setting_is_refused_by_name() {
    let field = |chat| prepare(chat, 100).unwrap_err().field;
    assert_eq!(field(Chat { messages: Vec::new(), ..chat() }), "messages");
    for bad in [-0.1, f32::NAN, f32::INFINITY] {
        assert_eq!(field(Chat { temperature: bad, ..chat() }), "temperature");
        assert_eq!(field(Chat { top_p: bad, ..chat() }), "top_p");
    }
}

#[test]
fn a_chat_without_a_seed_is_given_one_that_replays_it() {
    let with_seed = |seed| prepare(Chat { seed, ..chat() }, 100).unwrap();
    assert_eq!(with_seed(None), with_seed(Some(77)));
    assert_ne!(with_seed(None).sampling.key, with_seed(Some(-77)).sampling.key);
}

/// The position and the reason at which a reply of these tokens ends.
fn end(chat: Chat, tokens: impl IntoIterator<Item = Token>) -> Option<(usize, Finish)> {
    let mut ending = Ending::new(&prepare(chat, 100).unwrap(), Weights::built_in().tokenizer());
    tokens.into_iter().enumerate().find_map(|(at, token)| Some((at, ending.push(token)?)))
}

/// One token for each byte of `text`. The stand-in's first 256 tokens are the bytes.
fn spelt(text: &str) -> impl Iterator<Item = Token> {
    text.bytes().map(|byte| Token(byte.into()))
}

#[test]
fn a_reply_ends_at_its_limit_unless_that_token_stops_it() {
    let three = Chat { max_tokens: Some(3), stop: vec!["!".to_owned()], ..chat() };
    let end_of_reply = Weights::built_in().tokenizer().end_of_reply();
    assert_eq!(end(three.clone(), spelt("ab")), None);
    assert_eq!(end(three.clone(), spelt("abcd")), Some((2, Finish::Length)));
    assert_eq!(end(three.clone(), spelt("ab!")), Some((2, Finish::Stop)));
    assert_eq!(end(three, spelt("ab").chain([end_of_reply])), Some((2, Finish::Stop)));
}

#[test]
fn a_reply_ends_with_the_last_byte_of_a_stop_string() {
    let chat = Chat { stop: vec![String::new(), "fé".to_owned()], ..chat() };
    assert_eq!(end(chat, spelt("a café here")), Some((6, Finish::Stop)));
}

fn plain_reader(stop: &[String]) -> ReplyReader {
    ReplyReader::new(ReplyFormat::default(), stop, 0, 0)
}

#[test]
fn a_split_character_waits_for_its_last_byte() {
    let mut text = plain_reader(&[]);
    assert_eq!(text.push(b"a\xf0\x9f").content, "a");
    assert_eq!(text.push(b"\x93").content, "");
    assert_eq!(text.push(b"\x9a\xc3").content, "📚");
    assert_eq!(text.finish().content, "\u{fffd}");
}

#[test]
fn text_is_held_back_only_while_it_could_begin_a_stop_string() {
    let mut text = plain_reader(&["aab".to_owned()]);
    assert_eq!(text.push(b"xa").content, "x");
    assert_eq!(text.push(b"aa").content, "a");
    assert_eq!(text.push(b"c a").content, "aac ");
    assert_eq!(text.clone().finish().content, "a");
    assert_eq!(text.push(b"ab and more").content, "");
    assert_eq!(text.finish().content, "");
}

const CALL: &str =
    "<tool_call>\n{\"name\": \"f\", \"arguments\": {\n\"a\": \"END\"}}\n</tool_call>";

/// Reads `text` as the reply of a thinking model that has tools. Returns how many bytes the anchor
/// lets it have, why it ends, and the parts that a gateway finds in those bytes.
fn read_with_stop(text: &str, stop: &str) -> (usize, Finish, ReplyParts) {
    let calls = Some(CallFormat::fallback().into());
    let format = ReplyFormat { reasoning: Reasoning::Possible, calls, json: false.into() };
    let (stop, max_tokens) = (vec![stop.to_owned()], text.len() as u32);
    let request = Request { format, stop, max_tokens, ..prepare(chat(), 100).unwrap() };
    let mut ending = Ending::new(&request, Weights::built_in().tokenizer());
    let ends = |(length, token)| Some((length, ending.push(token)?));
    let (length, finish) = (1..).zip(spelt(text)).find_map(ends).unwrap();
    let read = |bytes: &[u8], size| {
        let mut reader = ReplyReader::new(request.format.clone(), &request.stop, 0, 0);
        let mut parts = ReplyParts::default();
        bytes.chunks(size).for_each(|piece| parts.extend(&reader.push(piece)));
        parts.extend(&reader.finish());
        parts
    };
    let parts = read(&text.as_bytes()[..length], 1);
    // The token that completes a stop string may hold any amount of further text.
    for size in 1..=text.len() {
        assert_eq!(read(text.as_bytes(), size), parts, "in pieces of {size}");
    }
    (length, finish, parts)
}

#[test]
fn a_stop_string_means_nothing_in_reasoning_or_in_a_call() {
    let text = format!("<think>\nEND \"a\"</think>\n\nYes{CALL}\n{CALL}");
    for stop in ["\n", "\n\n", "END", "\"", "}", "<", ">", "</think>", "<tool_call>", "s<", "\nY"] {
        let (length, _, parts) = read_with_stop(&text, stop);
        assert_eq!((&*parts.reasoning, &*parts.content), ("\nEND \"a\"", "Yes"), "{stop}");
        assert_eq!((length, parts.calls.len()), (text.len(), 2), "{stop}");
        assert_eq!(parts.calls[1].arguments, "{\n\"a\": \"END\"}");
    }
}

#[test]
fn a_stop_string_in_the_answer_ends_the_reply_before_any_call() {
    let (length, finish, parts) = read_with_stop(&format!("<think>END</think>a END{CALL}"), "END");
    assert_eq!((length, finish, &*parts.content, parts.calls), (23, Finish::Stop, "a ", vec![]));
}

#[test]
fn a_stop_string_that_looks_like_a_marker_counts_once_it_proves_to_be_none() {
    for (text, expected_length) in [("a<top>", 5), ("a<to", 4)] {
        let (length, finish, parts) = read_with_stop(text, "<");
        assert_eq!((length, finish, &*parts.content), (expected_length, Finish::Stop, "a"));
    }
}

#[test]
fn the_end_of_an_answer_is_not_held_back_once_a_call_begins() {
    let format = ReplyFormat { calls: Some(CallFormat::fallback().into()), ..Default::default() };
    let mut reader = ReplyReader::new(format, &["sir".to_owned()], 0, 0);
    assert_eq!(reader.push(b"Yes").content, "Ye");
    assert_eq!(reader.push(b"<tool_call>").content, "s");
}

proptest! {
    #[test]
    fn however_the_bytes_are_cut_the_text_is_what_precedes_the_first_stop_string(
        pieces in prop::collection::vec(
            prop::collection::vec(prop::sample::select(&b"aab\xc3\xa9\xf0\x9f\xff"[..]), 0..4),
            0..30,
        ),
        stop in prop::collection::vec("[abé]{1,4}", 0..3),
    ) {
        let whole = String::from_utf8_lossy(&pieces.concat()).into_owned();
        let first_completed =
            stop.iter().filter_map(|stop| whole.find(stop).map(|at| (at + stop.len(), at))).min();
        let expected = &whole[..first_completed.map_or(whole.len(), |(_, at)| at)];

        let mut text = plain_reader(&stop);
        let streamed: String = pieces.iter().map(|piece| text.push(piece).content).collect();
        prop_assert_eq!(streamed + &text.finish().content, expected);
    }
}

fn reasoning_reader(stop: &[String]) -> ReplyReader {
    let format = ReplyFormat { reasoning: Reasoning::Possible, ..ReplyFormat::default() };
    ReplyReader::new(format, stop, 0, 0)
}

/// A client that resumes after an upgrade has had its first events from the earlier release.
#[test]
fn events_divide_the_reasoning_where_they_do_at_5c974819() {
    let mut reader = reasoning_reader(&["and then".to_owned()]);
    let tokens = ["<think>", "Salt", " and", " pepper"];
    let events = tokens.map(|token| reader.push_event(token.as_bytes()).reasoning);
    assert_eq!(events.concat(), "Salt and pepper");
    assert!(events[3].contains("and pepper"), "{events:?}");
}

#[test]
fn an_event_holds_back_only_what_may_still_begin_a_stop_string() {
    let mut reader = plain_reader(&["ry.".to_owned(), " and the".to_owned()]);
    let events = [" for", " an", " idea"].map(|token| reader.push_event(token.as_bytes()).content);
    assert_eq!(events, [" fo", "r", " an idea"]);
}

proptest! {
    #[test]
    fn a_replys_events_add_up_to_its_parts(
        tokens in prop::collection::vec("<think>|</think>|[ab é>\n]{1,3}", 0..12),
        stop in prop::collection::vec("[ab é>\n]{1,3}", 0..3),
    ) {
        let [whole, in_events] = [ReplyReader::push, ReplyReader::push_event].map(|push| {
            let (mut reader, mut parts) = (reasoning_reader(&stop), ReplyParts::default());
            tokens.iter().for_each(|token| parts.extend(&push(&mut reader, token.as_bytes())));
            parts.extend(&reader.finish());
            (parts.reasoning, parts.content, reader.stop_string().map(String::from))
        });
        prop_assert_eq!(whole, in_events);
    }
}

proptest! {
    #[test]
    fn events_end_at_the_same_stop_string_as_the_anchor_even_among_broken_characters(
        tokens in prop::collection::vec(
            prop::collection::vec(prop::sample::select(&b"ab\xc3\xa9\xff"[..]), 1..3),
            0..12,
        ),
        stop in prop::collection::vec("[aé\u{fffd}]{1,2}", 1..3),
    ) {
        let [whole, in_events] = [ReplyReader::push, ReplyReader::push_event].map(|push| {
            let mut reader = plain_reader(&stop);
            let text: String = tokens.iter().map(|it| push(&mut reader, it).content).collect();
            (text + &reader.finish().content, reader.stop_string().map(String::from))
        });
        prop_assert_eq!(whole, in_events);
    }
}

#[test]
fn a_stop_string_that_never_comes_does_not_change_which_tokens_are_reasoning() {
    for stop in ["!", ">!", "</think>!", "<think>Hm!"] {
        let mut reader = reasoning_reader(&[stop.to_owned()]);
        let states = ["<think>", "Hm", "</think>", "Yes"].map(|token| {
            reader.push_event(token.as_bytes());
            reader.is_reasoning()
        });
        assert_eq!(states, [true, true, false, false], "{stop}");
    }
}

#[test]
fn a_required_call_that_is_cut_anywhere_shows_no_text_and_ends_with_length() {
    let tool = Tool { name: "f".into(), description: String::new(), parameters: "{}".into() };
    let tools = Tools { offered: vec![tool], choice: ToolChoice::Required, ..Tools::default() };
    for stop in [vec![], vec!["<".to_owned()]] {
        let request = prepare(Chat { tools: tools.clone(), stop, ..chat() }, 1000).unwrap();
        for length in 1..CALL.len() {
            let request = Request { max_tokens: length as u32, ..request.clone() };
            let mut ending = Ending::new(&request, Weights::built_in().tokenizer());
            assert_eq!(spelt(CALL).find_map(|token| ending.push(token)), Some(Finish::Length));
            let mut reader = ReplyReader::new(request.format, &request.stop, 0, 0);
            let shown = reader.push_event(&CALL.as_bytes()[..length]).content;
            assert_eq!(shown + &reader.finish().content, "");
        }
    }
}

#[test]
fn an_earlier_call_makes_one_prompt_however_its_client_spells_the_arguments() {
    let [compact, spread] =
        [r#"{"a":"é","b":1}"#, "{\n  \"a\": \"\\u00e9\",\n  \"b\": 1\n}"].map(|it| {
            let tool_calls =
                vec![ToolCall { id: "1".into(), name: "f".into(), arguments: it.into() }];
            let said = Message { tool_calls, ..Message::new(Role::Assistant, "") };
            prepare(Chat::new(vec![said]), 1000).unwrap().prompt
        });
    assert_eq!(compact, spread);
}
