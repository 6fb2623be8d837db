//! The text of a prompt that a reply echoes, a token at a time.

use model::{Chat, PromptForm, TokenText};
use protocol::integrity::{Checked, CheckedVec};
use protocol::serving::Opened;

use super::checked_parser::CheckedParser;

/// How far ahead a token's text is looked for. No control token's spelling is as long.
const SEARCHED_BYTES: usize = 256;

/// Reads an echoed prompt, in which no stop string counts.
pub(super) struct Echo {
    parser: CheckedParser,
    sent: Option<SentText>,
}

impl Echo {
    pub(super) fn new(opened: &Opened, chat: &Chat) -> Self {
        Self { parser: CheckedParser::new(opened, &[]), sent: SentText::of(chat) }
    }

    /// The parser for the next token, which has these `bytes`, and what that parser must be given.
    pub(super) fn next<'a>(
        &'a mut self,
        bytes: &'a [u8],
        is_last: bool,
    ) -> (&'a mut CheckedParser, &'a [u8]) {
        (&mut self.parser, self.sent.as_mut().map_or(bytes, |sent| sent.advance(bytes, is_last)))
    }
}

/// A prompt that was sent as text comes back exactly as it was sent. Its tokens' own bytes would not do, since a
/// control token has none, and a tokenizer may add a space or normalise the text.
struct SentText {
    text: CheckedVec<u8>,
    /// How much of it earlier tokens have been given.
    given: Checked<usize>,
}

impl SentText {
    fn of(chat: &Chat) -> Option<Self> {
        (chat.form == PromptForm::Text).then(|| Self {
            text: chat.messages.iter().flat_map(|it| it.content.bytes()).collect(),
            given: Checked::new(0),
        })
    }

    /// The text up to the end of the next token, which has these `bytes`. Whatever no token accounts for goes with
    /// the token after it. Before version 3 of prompts, that includes a control token's spelling.
    fn advance(&mut self, bytes: &[u8], is_last: bool) -> &[u8] {
        let start = *self.given.verified();
        let rest = &self.text[start..];
        let token = TokenText::read(bytes);
        let spelling = token.spellings().map(str::as_bytes).find(|it| rest.starts_with(it));
        let bytes = spelling.unwrap_or(token.shown);
        let wanted = if rest.starts_with(bytes) { bytes } else { bytes.trim_ascii_start() };
        let found = (0..rest.len().min(SEARCHED_BYTES)).find(|&at| rest[at..].starts_with(wanted));
        let length = if is_last { rest.len() } else { found.map_or(0, |at| at + wanted.len()) };
        self.given = Checked::new(start + length);
        self.text.verified(start..start + length)
    }
}

#[cfg(test)]
mod tests {
    use model::{Message, Role};

    use super::*;

    #[test]
    fn the_text_is_given_back_whole_whatever_the_tokenizer_added_dropped_or_changed() {
        let (start, call) = (TokenText::write(["<|a|>"], ""), TokenText::write(["<|c|>"], "<c>"));
        for (tokens, expected) in [
            (&[&*start, "user", &start, "\n"][..], &["", "user", "<|a|>", "\n"][..]),
            (&[&call, " or ", "<c>"], &["<|c|>", " or ", "<c>"]),
            (&["", " Hi", " and", " Hi"], &["", "Hi", " and", " Hi"]),
            (&["", "user", "\n", "Hi", ""], &["", "<|a|>user", "\n", "Hi", "<|b|>"]),
            (&["caf", "\u{e9}", " au"], &["caf", "", "e\u{301} au"]),
        ] {
            let messages = vec![Message::new(Role::User, expected.concat())];
            let mut text =
                SentText::of(&Chat { form: PromptForm::Text, ..Chat::new(messages) }).unwrap();
            for (at, (token, expected)) in tokens.iter().zip(expected).enumerate() {
                assert_eq!(
                    text.advance(token.as_bytes(), at + 1 == tokens.len()),
                    expected.as_bytes()
                );
            }
        }
    }
}
