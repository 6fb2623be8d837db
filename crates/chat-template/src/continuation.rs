//! A prompt that ends inside the assistant's last message, so that the reply continues it.
//!
//! As in `transformers`, the chat is rendered with a sentinel after that message's text, and cut there.

use model::Message;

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

/// The text of a message before it was marked.
pub(crate) fn unmarked(content: &str) -> &str {
    content.rsplit_once(SENTINEL).map_or(content, |(said, _)| said)
}
