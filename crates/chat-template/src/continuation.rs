//! A prompt that ends inside the assistant's last message, so that the reply continues it.
//!
//! As in `transformers`, the chat is rendered with a sentinel after that message's text, and cut there.

use model::{Message, Reasoning, THINK_CLOSE, THINK_OPEN};

use crate::{Error, Piece};

const SENTINEL: &str = "DRAFTMESH_CONTINUES_HERE";

/// Adds the sentinel to the last message. A space follows it, to show whether the template trims messages.
pub(crate) fn mark(messages: &mut [Message]) {
    if let Some(last) = messages.last_mut() {
        last.content += &format!("{SENTINEL} ");
    }
}

/// Drops the sentinel and all that follows it.
pub(crate) fn cut(prompt: &mut Vec<Piece>) -> Result<(), Error> {
    while let Some(piece) = prompt.pop() {
        if let Some((before, after)) = piece.spelling().rsplit_once(SENTINEL) {
            let kept = if after.starts_with(' ') { before } else { before.trim_end() };
            prompt.push(Piece::Text(kept.into()));
            return Ok(());
        }
    }
    Err(Error::Refused("it leaves out the last message, which was to be continued".into()))
}

/// Whether the reply to `messages` goes on with reasoning that the last of them has begun.
pub(crate) fn reasoning(messages: &[Message]) -> Reasoning {
    match messages.last().map(|last| &last.content) {
        Some(text) if text.rfind(THINK_OPEN) > text.rfind(THINK_CLOSE) => Reasoning::Begun,
        _ => Reasoning::None,
    }
}
