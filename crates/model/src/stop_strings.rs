//! Where a reply ends: at a stop string, the end token or `max_tokens`. Text that may be the start of
//! a stop string is held back until that is known.

use std::mem;
use std::sync::Arc;

use serde::Serialize;

use crate::{Finish, Request, Token, Tokenizer};

/// Finds the token with which a reply is complete.
#[derive(Clone, Serialize)]
pub struct Ending {
    #[serde(skip)]
    tokenizer: Arc<dyn Tokenizer>,
    tokens_left: u32,
    /// Watches for stop strings, if there are any. A gateway cuts the text with the same code, so
    /// the two cannot disagree.
    text: Option<ReplyText>,
}

impl Ending {
    /// For a reply that has no tokens yet.
    pub fn new(request: &Request, tokenizer: Arc<dyn Tokenizer>) -> Self {
        let text = (!request.stop.is_empty()).then(|| ReplyText::new(&request.stop));
        Self { tokenizer, tokens_left: request.max_tokens, text }
    }

    /// Takes the reply's next token, and says why it is the last, if it is.
    pub fn push(&mut self, token: Token) -> Option<Finish> {
        self.tokens_left = self.tokens_left.saturating_sub(1);
        let wrote_stop_string = self.text.as_mut().is_some_and(|text| {
            text.push(self.tokenizer.bytes(token));
            text.stopped
        });
        if wrote_stop_string || token == self.tokenizer.end_of_reply() {
            Some(Finish::Stop)
        } else {
            (self.tokens_left == 0).then_some(Finish::Length)
        }
    }
}

/// Turns a reply's bytes into text, holding back anything that might later have to be withdrawn:
/// half a character, or the start of a stop string.
///
/// The text does not depend on how the bytes were cut up. Bytes that are not UTF-8 become U+FFFD.
#[derive(Clone, Debug, Serialize)]
pub struct ReplyText {
    stop: Vec<String>,
    /// The start of a character whose other bytes are still to come.
    partial: Vec<u8>,
    /// Text that may yet turn out to begin a stop string.
    held: String,
    stopped: bool,
}

impl ReplyText {
    /// The text will end before the first of `stop` to be completed. Empty ones are ignored.
    pub fn new(stop: &[String]) -> Self {
        let stop = stop.iter().filter(|string| !string.is_empty()).cloned().collect();
        Self { stop, partial: Vec::new(), held: String::new(), stopped: false }
    }

    /// Takes more bytes, and returns the text that is now certain.
    pub fn push(&mut self, bytes: &[u8]) -> String {
        self.partial.extend_from_slice(bytes);
        let whole = self.partial.len() - unfinished_bytes(&self.partial);
        self.decode(whole)
    }

    /// How many of the characters that are held back come before the one in which `next` begins.
    pub fn held_before(&self, next: &[u8]) -> usize {
        let joined = [&self.partial, &next[..next.len().min(1)]].concat();
        let characters = String::from_utf8_lossy(&joined).chars().count();
        // An unfinished character that `next` does not continue becomes one of its own.
        self.held.chars().count() + characters.saturating_sub(next.len().min(1))
    }

    /// The reply is over: returns what was held back.
    pub fn finish(&mut self) -> String {
        self.decode(self.partial.len()) + &mem::take(&mut self.held)
    }

    fn decode(&mut self, length: usize) -> String {
        let mut bytes = mem::take(&mut self.partial);
        let mut certain = String::new();
        for character in String::from_utf8_lossy(&bytes[..length]).chars() {
            if !self.stopped {
                self.held.push(character);
                self.release(&mut certain);
            }
        }
        bytes.drain(..length);
        self.partial = bytes;
        certain
    }

    /// Moves to `certain` all the held text that is no part of a stop string.
    fn release(&mut self, certain: &mut String) {
        let completed = self.stop.iter().filter(|stop| self.held.ends_with(*stop));
        if let Some(length) = completed.map(String::len).max() {
            certain.push_str(&self.held[..self.held.len() - length]);
            self.held.clear();
            self.stopped = true;
        }
        while !self.held.is_empty() && !self.stop.iter().any(|stop| stop.starts_with(&self.held)) {
            certain.push(self.held.remove(0));
        }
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
