//! From a reply's bytes to its reasoning, its answer and its tool calls.
//!
//! The bytes are decoded, the text is split into those parts, and then the answer is cut at its first
//! stop string. So a stop string means nothing in the reasoning or in a call.

use std::mem;

use serde::Serialize;

use crate::stop_strings::StopStrings;
use crate::{Json, ReplyFormat, ReplyParser, ReplyParts, Request, TokenText};

/// Reads one reply, holding back anything that might later have to be withdrawn, such as half a
/// character or the start of a stop string.
///
/// What it finds does not depend on how the bytes were cut up. Bytes that are not UTF-8 become U+FFFD.
#[derive(Clone, Serialize)]
pub struct ReplyReader {
    /// The start of a character whose other bytes have yet to come.
    partial: Vec<u8>,
    /// Text that [`Self::push_event`] has kept from the parser, since it may begin a stop string.
    unparsed: String,
    parser: ReplyParser,
    stop: StopStrings,
    /// Whether [`Self::push_event`] has met a whole stop string, in the answer or not, or a spelt token.
    /// From then on it keeps nothing from the parser.
    has_met_stop: bool,
}

impl ReplyReader {
    /// The answer will end before the first of `stop` to be completed. Empty ones are ignored.
    pub fn new(format: ReplyFormat, stop: &[String], seed: i64, prompt_tokens: u32) -> Self {
        Self {
            partial: Vec::new(),
            unparsed: String::new(),
            stop: StopStrings::new(if format.json == Json::Whole { &[] } else { stop }),
            parser: ReplyParser::new(format, seed, prompt_tokens),
            has_met_stop: false,
        }
    }

    pub(crate) fn of(request: &Request) -> Self {
        Self::new(
            request.format.clone(),
            request.stop_strings(),
            request.seed,
            request.prompt.len() as u32,
        )
    }

    /// Takes more bytes, and returns the parts that are now certain. The bytes of one of the
    /// [`SpeltTokens`](crate::SpeltTokens) must come by themselves.
    pub fn push(&mut self, bytes: &[u8]) -> ReplyParts {
        let token = TokenText::read(bytes);
        if token.is_spelt() {
            return self.push_spelt(token);
        }
        self.decode(bytes);
        let parts = self.parse(self.unparsed.len());
        self.cut(parts, self.has_reached_calls())
    }

    /// The same for a token that a client gets as one event. The start of a stop string is then held back
    /// outside the answer too. Clients resume by an event's id, so the text up to each event must be the same
    /// in every release.
    pub fn push_event(&mut self, bytes: &[u8]) -> ReplyParts {
        if TokenText::read(bytes).is_spelt() {
            self.has_met_stop = true;
            return self.push(bytes);
        }
        self.decode(bytes);
        let (text, stop) = (&self.unparsed, self.stop.strings());
        self.has_met_stop |= stop.iter().any(|stop| text.contains(stop));
        if self.has_met_stop {
            return self.push(&[]);
        }
        let may_begin_stop = |&at: &usize| stop.iter().any(|it| it.starts_with(&text[at..]));
        let certain = text.char_indices().map(|(at, _)| at).find(may_begin_stop);
        // No stop string begins in this much of the text, so it has nothing to cut.
        self.parse(certain.unwrap_or(text.len()))
    }

    /// The reply is over: returns what was held back. An unfinished call is dropped.
    pub fn finish(&mut self) -> ReplyParts {
        self.unparsed += &String::from_utf8_lossy(&mem::take(&mut self.partial));
        let mut parts = self.parse(self.unparsed.len());
        parts.extend(&self.parser.finish());
        self.cut(parts, true)
    }

    /// Whether the next token is part of the reasoning.
    pub fn is_reasoning(&self) -> bool {
        self.parser.is_reasoning_after(&self.unparsed)
    }

    /// How many characters of a plain reply are held back before the one in which `next` begins.
    pub fn held_before(&self, next: &[u8]) -> usize {
        let next = TokenText::read(next).shown;
        let joined = [&self.partial, &next[..next.len().min(1)]].concat();
        let characters = String::from_utf8_lossy(&joined).chars().count();
        // An unfinished character that `next` does not continue becomes one of its own.
        let held = self.stop.held().chars().chain(self.unparsed.chars()).count();
        held + characters.saturating_sub(next.len().min(1))
    }

    /// The stop string that ended the answer, if one has.
    pub fn stop_string(&self) -> Option<&str> {
        self.stop.found()
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.stop.found().is_some()
    }

    /// Whether a call has begun. No more of the answer follows one.
    pub(crate) fn has_reached_calls(&self) -> bool {
        self.parser.has_reached_calls()
    }

    /// The parser gets the token's text. Its spellings count only if it falls in the answer.
    fn push_spelt(&mut self, token: TokenText) -> ReplyParts {
        let mut parts = self.push(&[]);
        let mut next = ReplyParts::default();
        match self.parser.held_of_answer() {
            Some("") if token.shown.is_empty() => next.content = self.stop.push_token(token),
            // The stop strings have yet to see that text, which proves to be no tag if the answer ends here.
            Some(held) if token.shown.is_empty() => {
                let mut ahead = self.stop.clone();
                let content = ahead.push(held) + &ahead.push_token(token);
                if ahead.found().is_some() {
                    (self.stop, next.content) = (ahead, content);
                }
            }
            _ => {
                self.decode(token.shown);
                next = self.parse(self.unparsed.len());
                if !token.shown.is_empty() && next.content.as_bytes() == token.shown {
                    next.content = self.stop.push_token(token);
                } else {
                    next = self.cut(next, self.has_reached_calls());
                }
            }
        }
        parts.extend(&next);
        parts
    }

    fn decode(&mut self, bytes: &[u8]) {
        self.partial.extend_from_slice(bytes);
        let length = self.partial.len() - unfinished_bytes(&self.partial);
        self.unparsed += &String::from_utf8_lossy(&self.partial[..length]);
        self.partial.drain(..length);
    }

    fn parse(&mut self, length: usize) -> ReplyParts {
        self.parser.push(self.unparsed.drain(..length).collect())
    }

    /// Removes from `parts` a stop string and all that follows it, and holds back what may begin one.
    fn cut(&mut self, mut parts: ReplyParts, is_answer_over: bool) -> ReplyParts {
        if self.stop.strings().is_empty() {
            return parts;
        }
        parts.content = self.stop.push(&parts.content);
        if self.has_stopped() {
            parts.calls.clear();
        } else if is_answer_over {
            parts.content += &self.stop.finish();
        }
        parts
    }
}

/// How many of the last bytes begin a character without completing it.
fn unfinished_bytes(bytes: &[u8]) -> usize {
    let tail = bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
    match str::from_utf8(tail) {
        Err(error) if error.error_len().is_none() => tail.len(),
        _ => 0,
    }
}
