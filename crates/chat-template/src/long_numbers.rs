//! Showing a model the numbers in its earlier calls as it wrote them.
//!
//! A template's numbers have 64 bits, and JSON's have any length. So a number that would be rounded
//! is given to the template as a placeholder, which is an integer too, and its text is put back into
//! the rendered prompt.

use std::sync::LazyLock;

use model::{Message, Tool};
use regex::{Captures, Regex};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// A placeholder is a prefix of 12 digits and then an index, which together fit an `i64`.
const PREFIXES: std::ops::Range<u64> = 100_000_000_000..900_000_000_000;
const INDEX_DIGITS: usize = 7;

/// The numbers of one chat that have been replaced by placeholders.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LongNumbers {
    prefix: String,
    /// Each is without its sign, which stays in front of the placeholder.
    texts: Vec<String>,
}

impl LongNumbers {
    /// The prefix is a digest of the whole chat, so that no text in the chat spells a placeholder.
    pub(crate) fn new(messages: &[Message], tools: &[Tool]) -> Self {
        if messages.iter().all(|message| message.tool_calls.is_empty()) {
            return Self::default();
        }
        let chat = serde_json::to_vec(&(messages, tools)).expect("a chat is JSON");
        let digest = *blake3::hash(&chat).as_bytes().first_chunk().expect("it has 32 bytes");
        let prefix = PREFIXES.start + u64::from_le_bytes(digest) % (PREFIXES.end - PREFIXES.start);
        Self { prefix: prefix.to_string(), texts: Vec::new() }
    }

    /// Parses `json`, with a placeholder for each number that would be rounded.
    pub(crate) fn parse(&mut self, json: &str) -> serde_json::Result<serde_json::Value> {
        static STRING_OR_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r#""(?:[^"\\]|\\.)*"|-?[0-9][-+.0-9eE]*"#).expect("it is valid")
        });
        // This checks the syntax, but not the size of numbers.
        serde_json::from_str::<IgnoredAny>(json)?;
        serde_json::from_str(&STRING_OR_NUMBER.replace_all(json, |found: &Captures| {
            let text = &found[0];
            if text.starts_with('"') || is_exact(text) {
                return text.into();
            }
            let (sign, digits) = text.split_at(usize::from(text.starts_with('-')));
            let index = self.texts.len();
            self.texts.push(digits.into());
            format!("{sign}{}{index:0INDEX_DIGITS$}", self.prefix)
        }))
    }

    /// Puts the numbers back in place of their placeholders.
    pub(crate) fn restore(&self, prompt: String) -> String {
        if self.texts.is_empty() {
            return prompt;
        }
        let mut parts = prompt.split(&self.prefix);
        let mut restored = String::from(parts.next().unwrap_or_default());
        for part in parts {
            let number = part.split_at_checked(INDEX_DIGITS).and_then(|(index, rest)| {
                Some([&**self.texts.get(index.parse::<usize>().ok()?)?, rest])
            });
            restored.extend(number.unwrap_or([&self.prefix, part]));
        }
        restored
    }
}

/// Whether a JSON number keeps its value, and an integer stays one, when it is parsed and printed.
fn is_exact(number: &str) -> bool {
    if !number.contains(['.', 'e', 'E']) {
        return number.parse::<i64>().is_ok() || number.parse::<u64>().is_ok();
    }
    let printed = number.parse::<f64>().map(|it| format!("{it:e}"));
    printed.is_ok_and(|it| significant_digits(&it) == significant_digits(number))
}

fn significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['-', '.'], "").trim_matches('0').into()
}
