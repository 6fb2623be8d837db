//! Where a reply ends: at a stop string, the end token or `max_tokens`.

use std::sync::Arc;

use serde::Serialize;

use crate::{Finish, ReplyReader, Request, SpeltTokens, Token, Tokenizer};

/// Finds the token with which a reply is complete.
#[derive(Clone, Serialize)]
pub struct Ending {
    #[serde(skip)]
    tokenizer: Arc<dyn Tokenizer>,
    spelt: SpeltTokens,
    tokens_left: u32,
    /// Watches for stop strings, for as long as one could come. A gateway cuts the text with the same
    /// code, so the two cannot disagree.
    reader: Option<ReplyReader>,
}

impl Ending {
    /// For a reply that has no tokens yet.
    pub fn new(request: &Request, tokenizer: Arc<dyn Tokenizer>) -> Self {
        let reader = (!request.stop.is_empty()).then(|| ReplyReader::of(request));
        Self { tokenizer, spelt: request.spelt_tokens(), tokens_left: request.max_tokens, reader }
    }

    /// Takes the reply's next token, and says why it is the last, if it is.
    pub fn push(&mut self, token: Token) -> Option<Finish> {
        self.tokens_left = self.tokens_left.saturating_sub(1);
        let wrote_stop_string = self.reader.as_mut().is_some_and(|reader| {
            reader.push(self.spelt.bytes(token).unwrap_or(self.tokenizer.bytes(token)));
            // Text that was held back as the possible start of a call may hold a stop string.
            if self.tokens_left == 0 {
                reader.finish();
            }
            reader.has_stopped()
        });
        // A reader holds a call until it is whole, which would make this state's checksum costly.
        self.reader.take_if(|reader| reader.has_reached_calls());
        if wrote_stop_string || token == self.tokenizer.end_of_reply() {
            Some(Finish::Stop)
        } else {
            (self.tokens_left == 0).then_some(Finish::Length)
        }
    }
}
