//! OpenAI's Harmony format, in which a reply is a series of messages.
//!
//! Each has a header, which names a channel and perhaps a recipient, as in
//! `<|channel|>commentary to=functions.find <|constrain|>json<|message|>`. The channel `analysis` holds
//! reasoning, `commentary` holds calls and what is said before them, and `final` holds the answer.

use crate::call_reader::begins_with;
use crate::{Arguments, CallFormat};

/// Comes before the name of a channel.
pub const CHANNEL: &str = "<|channel|>";
/// Comes before the name of a function, either before the channel or after it.
pub const RECIPIENT: &str = " to=functions.";
/// Says that a message is JSON.
pub const JSON: &str = "<|constrain|>json";
/// Ends a header.
pub const MESSAGE: &str = "<|message|>";
/// Comes between one message and the header of the next.
pub const NEXT: &str = "<|end|><|start|>assistant";
/// With this, [`NEXT`] begins.
pub(crate) const END: &str = "<|end|>";
/// A longer text is no header. This is far more than a function's name can take.
const MOST_HEADER_BYTES: usize = 512;

/// What a header says of its message.
pub(crate) enum Header<'a> {
    Reasoning,
    /// Text for the user, which another message follows.
    Preamble,
    /// The rest of the reply is its answer.
    Answer,
    /// The arguments for this function follow.
    Call(&'a str),
}

impl<'a> Header<'a> {
    /// The header with which `text` begins, and its length. `None` if more text must come first. A text that
    /// has no header is an answer.
    pub(crate) fn read(text: &'a str, has_tools: bool) -> Option<(Self, usize)> {
        if [CHANNEL, " to="].iter().all(|start| begins_with(text, start) == Some(false)) {
            return Some((Self::Answer, 0));
        }
        let Some((header, _)) =
            text[..text.floor_char_boundary(MOST_HEADER_BYTES)].split_once(MESSAGE)
        else {
            return (text.len() >= MOST_HEADER_BYTES).then_some((Self::Answer, 0));
        };
        let word_after = |marker| header.split_once(marker)?.1.split([' ', '<']).next();
        let this = match (word_after(RECIPIENT), word_after(CHANNEL)) {
            (Some(name), _) if has_tools => Self::Call(name),
            (_, Some("analysis")) => Self::Reasoning,
            // It addresses a tool that it was trained with, and has not been offered.
            _ if header.contains(" to=") => Self::Reasoning,
            (_, Some("commentary")) if has_tools => Self::Preamble,
            // Clients expect no reasoning after content, and only the tools' grammar would ensure that.
            (_, Some("commentary")) => Self::Reasoning,
            _ => Self::Answer,
        };
        Some((this, header.len() + MESSAGE.len()))
    }
}

/// A call that follows a message. A reply has one call at most, since the token after it ends the reply.
pub fn call_format() -> CallFormat {
    CallFormat {
        open: format!("{NEXT}{CHANNEL}commentary{RECIPIENT}"),
        middle: format!(" {JSON}{MESSAGE}"),
        between: None,
        close: String::new(),
        id: None,
        arguments: Arguments::Json,
    }
}
