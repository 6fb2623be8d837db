//! Stop strings that spell control tokens, and stop strings in JSON.

use draftmesh_model::{
    CallFormat, Chat, Ending, Finish, Message, PromptVersion, Reasoning, ReplyFormat, ReplyParts,
    ReplyReader, Role, Token, TokenText,
};
use stand_in::Weights;

/// The answer, and whether a stop string ended it. `<|x|>` is a control token with no text, and `<|call|>` is one
/// with the text `<tool_call>`.
fn read(format: &ReplyFormat, stop: &[&str], tokens: &[&str]) -> (String, bool) {
    let stop = Vec::from_iter(stop.iter().map(|&it| it.to_owned()));
    let [on_anchor, in_events] = [ReplyReader::push, ReplyReader::push_event].map(|push| {
        let mut reader = ReplyReader::new(format.clone(), &stop, 0, 0);
        let mut parts = ReplyParts::default();
        for &token in tokens {
            let bytes = match token {
                "<|x|>" => TokenText::write([token], ""),
                "<|call|>" => TokenText::write([token], "<tool_call>"),
                text => text.into(),
            };
            parts.extend(&push(&mut reader, bytes.as_bytes()));
        }
        parts.extend(&reader.finish());
        (parts.content, reader.stop_string().is_some())
    });
    assert_eq!(on_anchor, in_events);
    on_anchor
}

#[test]
fn a_control_token_is_matched_by_its_spelling_and_never_shows_it() {
    let calls = Some(CallFormat::fallback().into());
    let with_tools = ReplyFormat { reasoning: Reasoning::Possible, calls, ..Default::default() };
    for format in [ReplyFormat::default(), with_tools] {
        for (stop, tokens, answer, has_stopped) in [
            (&["<|x|>b"][..], &["a", "<|x|>", "c"][..], "ac", false),
            (&["<|x|>b"], &["a", "<|x|>"], "a", false),
            (&["<|x|>b"], &["a", "<|x|>", "bc"], "a", true),
            (&["a<|x|>"], &["ba", "<|x|>", "c"], "b", true),
            (&["<|x|>"], &["<|x|>", "c"], "", true),
            (&["<|x|>"], &["a<", "<|x|>", "c"], "a<", true),
            (&["<|x|>z", "x"], &["a", "<|x|>", "b"], "ab", false),
            (&["<|x|>z", "ab"], &["ca", "<|x|>", "b"], "c", true),
        ] {
            assert_eq!(
                read(&format, stop, tokens),
                (answer.into(), has_stopped),
                "{stop:?} {tokens:?}"
            );
        }
    }
}

#[test]
fn a_control_token_in_the_reasoning_stops_nothing() {
    let format = ReplyFormat { reasoning: Reasoning::Begun, ..Default::default() };
    assert_eq!(read(&format, &["<|x|>"], &["<|x|>", "</think>", "a"]), ("a".into(), false));
}

#[test]
fn a_control_token_that_has_another_text_is_matched_by_either() {
    let (format, tokens) = (ReplyFormat::default(), ["a", "<|call|>", "b"]);
    for stop in ["<|call|>", "<tool_call>", "<|call|>b"] {
        assert_eq!(read(&format, &[stop], &tokens), ("a".into(), true), "{stop}");
    }
    assert_eq!(read(&format, &["<|call|>c"], &tokens), ("a<tool_call>b".into(), false));
}

#[test]
fn a_stop_string_does_not_cut_json() {
    let tokenizer = Weights::built_in().tokenizer();
    let ends = [PromptVersion::V2, PromptVersion::V3].map(|version| {
        let mut chat = Chat::new(vec![Message::new(Role::User, "?")]);
        (chat.json_schema, chat.stop) = (Some("{}".into()), vec!["\n".into()]);
        chat.settings.prompt_version = version;
        let request = chat.prepare_untried(&*tokenizer, 100, 0).unwrap().0;
        let mut ending = Ending::new(&request, tokenizer.clone());
        let end = "{\n}".bytes().find_map(|byte| ending.push(Token(byte.into())));
        (end, read(&request.format, &["\n"], &["{", "\n", "}"]).0)
    });
    assert_eq!(ends, [(Some(Finish::Stop), "{".into()), (None, "{\n}".into())]);
}
