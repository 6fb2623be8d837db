//! How Gemma 4 marks its reasoning, and spells a call: `<|tool_call>call:find{title:<|"|>Emma<|"|>}<tool_call|>`.
//!
//! The arguments are like JSON, except that keys have no quotes, and a string is between two [`QUOTE`]s and
//! has no escapes. JSON's own strings are read too.

use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value};

use crate::{Arguments, CallFormat};

/// Opens its reasoning.
pub const THOUGHT_OPEN: &str = "<|channel>thought\n";
/// The token with which that begins.
pub const CHANNEL: &str = "<|channel>";
/// Closes its reasoning.
pub const THOUGHT_CLOSE: &str = "<channel|>";
/// Opens a string, and closes it.
pub const QUOTE: &str = "<|\"|>";
/// A key that has no quotes ends at any of these, as do a number, `true`, `false` and `null`.
pub const PUNCTUATION: [char; 8] = ['{', '}', '[', ']', ',', ':', '"', '<'];

/// A function's name ends at the brace that opens its arguments.
pub fn call_format() -> CallFormat {
    let (open, close) = ("<|tool_call>call:", "<tool_call|>");
    CallFormat {
        open: open.into(),
        middle: String::new(),
        between: Some([close, open].concat()),
        close: close.into(),
        id: None,
        arguments: Arguments::Gemma,
    }
}

/// The `arguments` as JSON, unless they are malformed. Numbers stay as they are written.
pub(crate) fn to_json(mut arguments: &str) -> Option<String> {
    let mut json = String::new();
    while let Some(first) = arguments.chars().next() {
        if let Some(rest) = arguments.strip_prefix(QUOTE) {
            let text;
            (text, arguments) = rest.split_once(QUOTE)?;
            json += &Value::from(text).to_string();
            continue;
        }
        let length = match first {
            '"' => {
                let mut strings = Deserializer::from_str(arguments).into_iter::<IgnoredAny>();
                strings.next()?.ok().map(|_| strings.byte_offset())?
            }
            _ => arguments.find(PUNCTUATION).unwrap_or(arguments.len()).max(1),
        };
        let word;
        (word, arguments) = arguments.split_at(length);
        let is_bare = !PUNCTUATION.contains(&first) && !word.trim().is_empty();
        match is_bare && arguments.starts_with(':') {
            true => json += &Value::from(word.trim()).to_string(),
            false => json += word,
        }
    }
    serde_json::from_str::<IgnoredAny>(&json).is_ok().then_some(json)
}
