//! The tokens that an anchor sends to a gateway, and how their stream ends.

use model::{Finish, Logprobs, Token, Tokenizer};
use serde::{Deserialize, Serialize};

use crate::{AnchorId, Position, StreamId};

/// Committed tokens of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    /// The stream.
    pub stream: StreamId,
    /// Where the first piece belongs, counted from the start of the reply.
    pub from: Position,
    /// The tokens, in order.
    pub pieces: Vec<Piece>,
    /// Set if no token will follow these. A finished reply's last piece always comes with its end.
    pub end: Option<End>,
}

/// A token and its text, so that a gateway needs no tokenizer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The token.
    pub token: Token,
    /// Its bytes, which may end inside a UTF-8 character.
    pub bytes: Vec<u8>,
    /// If the request asked for them.
    pub logprobs: Option<Box<PieceLogprobs>>,
    /// If the request asked for it.
    pub origin: Option<Origin>,
}

/// Which anchor produced a token, and who drafted it. Unlike the token itself, this can differ from
/// one run to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The anchor that decided it.
    pub anchor: AnchorId,
    /// Whose draft token it equalled, if anyone's.
    pub drafted_by: Option<DraftSource>,
}

/// Who made a draft token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DraftSource {
    /// A peer.
    Peer,
    /// The anchor's own draft model, or a grammar that allowed no other token.
    Anchor,
}

/// A token's [`Logprobs`], with bytes in place of tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PieceLogprobs {
    /// The log probability of the chosen token.
    pub logprob: f32,
    /// The likeliest tokens in its place, best first.
    pub top: Vec<(Vec<u8>, f32)>,
}

/// How a stream ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The reply is complete.
    Finished(Finish, DraftCounts),
    /// It was cancelled, or no anchor could give it a token for a whole retention period. The reply is
    /// not complete.
    Cancelled,
    /// Every anchor that ran it crashed, so it is not run again.
    Deadly,
}

/// What the ledger recorded of a reply as it finished. Every reading of the reply gets the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The tokens of its prompt that were read from the KV cache, on the anchor that made its first token.
    pub cached_tokens: u32,
    /// The limit that was applied to its length, which may be the default or the room in the context.
    pub max_tokens: u32,
    /// When it finished, in seconds since 1970.
    pub completed: u64,
}

/// How far a stream's owner has come with its prompt. No ledger records it, and it can fall after a failover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefill {
    /// The tokens that are in the KV cache.
    pub done: u32,
    /// The length of the prompt.
    pub tokens: u32,
}

/// Statistics of a stream's drafts, counted only on the anchor that finished it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftCounts {
    /// Passes that gave it tokens.
    pub passes: u32,
    /// Draft tokens that entered a pass.
    pub drafted: u32,
    /// Those of them that were accepted.
    pub accepted: u32,
    /// How many passes accepted no draft token, one, two and so on.
    pub passes_by_accepted: [u32; LONGEST_RUN],
}

/// A pass that gives a stream more tokens than this counts as several, so that the counts add up.
const LONGEST_RUN: usize = 32;

impl Piece {
    /// Looks up the bytes of a token, and of its alternatives.
    pub fn new(token: Token, logprobs: Option<&Logprobs>, tokenizer: &dyn Tokenizer) -> Self {
        Self::with_bytes(token, logprobs, |token| tokenizer.bytes(token))
    }

    /// The same, with any source of tokens' bytes.
    pub fn with_bytes<'a>(
        token: Token,
        logprobs: Option<&Logprobs>,
        bytes: impl Fn(Token) -> &'a [u8],
    ) -> Self {
        let bytes = |token| bytes(token).to_vec();
        let logprobs = logprobs.map(|Logprobs { logprob, top }| {
            let top = top.iter().map(|&(token, logprob)| (bytes(token), logprob)).collect();
            Box::new(PieceLogprobs { logprob: *logprob, top })
        });
        Self { token, bytes: bytes(token), logprobs, origin: None }
    }
}

impl DraftCounts {
    /// Counts a pass that verified `drafted` draft tokens and gave the stream `tokens`.
    pub fn count_pass(&mut self, drafted: usize, tokens: &[Token]) {
        self.drafted += drafted as u32;
        for run in tokens.chunks(LONGEST_RUN) {
            let accepted = run.len() - 1;
            self.passes += 1;
            self.accepted += accepted as u32;
            self.passes_by_accepted[accepted] += 1;
        }
    }
}
