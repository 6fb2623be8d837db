//! What passes between the ledger and a stream's owner: the stream one way, and its tokens the other.

use std::sync::Arc;
use std::time::Duration;

use model::{Finish, Logprobs, Request, Token};
use serde::{Deserialize, Serialize};

use crate::drafting::TicketKey;
use crate::serving::{DraftCounts, DraftSource};
use crate::{AccountId, AnchorId, CacheScope, Epoch, Position, Privacy, StreamId};

/// A stream that the ledger has given to this anchor, with all that is needed to go on with it.
#[derive(Clone, Debug, PartialEq)]
pub struct OwnedStream {
    /// The stream.
    pub stream: StreamId,
    /// Goes on every [`Append`] for it, so that the ledger can refuse those of earlier owners.
    pub epoch: Epoch,
    /// The account whose fair share of the anchor the stream uses.
    pub account: AccountId,
    /// Whose KV blocks it may share.
    pub cache_scope: CacheScope,
    /// Which peers may see it.
    pub privacy: Privacy,
    /// It is private only until the ledger has its chat's level.
    pub is_level_pending: bool,
    /// Its place among the choices of its request, which all have the same prompt.
    pub choice: ChoiceRank,
    /// The key that signs the tickets with which the stream's peers follow it to a new owner.
    pub ticket_key: TicketKey,
    /// The prompt and sampling settings, which determine the reply.
    pub request: Arc<Request>,
    /// The tokens that earlier owners committed, which begin with the prompt's if that is echoed.
    pub reply: Vec<Token>,
    /// How long its client has been waiting for the next token.
    pub pause: Duration,
    /// Its last owner crashed, so its client has also waited for a pass that never ended.
    pub lost_a_pass: bool,
}

/// A number that no other choice of the same request has, and how many choices there are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ChoiceRank {
    /// From zero.
    pub rank: u8,
    /// At least one.
    pub choices: u8,
}

impl ChoiceRank {
    /// For a request that has one choice.
    pub const ONLY: Self = Self { rank: 0, choices: 1 };

    /// This choice's part of a `total` that all of them share.
    pub fn share_of(self, total: u16) -> u16 {
        let (rank, choices) = (u16::from(self.rank), u16::from(self.choices));
        total / choices + u16::from(rank < total % choices)
    }
}

impl OwnedStream {
    /// An open stream with no reply yet, in the default account and cache scope. Its ticket key is no
    /// secret, so no real peer may be shown it.
    pub fn new(stream: StreamId, request: Request) -> Self {
        let (epoch, account, cache_scope, privacy, ticket_key, reply, pause) = Default::default();
        let (request, lost_a_pass) = (Arc::new(request), false);
        Self {
            stream,
            epoch,
            account,
            cache_scope,
            privacy,
            is_level_pending: false,
            choice: ChoiceRank::ONLY,
            ticket_key,
            request,
            reply,
            pause,
            lost_a_pass,
        }
    }
}

/// A stream that runs on another anchor, and would move to this one if that failed.
#[derive(Clone, Debug, PartialEq)]
pub struct StandbyStream {
    /// The stream.
    pub stream: StreamId,
    /// Where it runs.
    pub owner: AnchorId,
    /// Whose KV blocks it may share.
    pub cache_scope: CacheScope,
    /// Its prompt, and its committed tokens.
    pub text: Vec<Token>,
    /// Whether the ledger knows that this anchor has most of its KV blocks.
    pub mirrored: bool,
}

/// Tokens that a pass has verified. No client may see them until the ledger has committed them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// The stream that the tokens belong to.
    pub stream: StreamId,
    /// As in the [`OwnedStream`].
    pub epoch: Epoch,
    /// The position of the first token in the reply.
    pub from: Position,
    /// The tokens, in order. Empty only if the stream ends because its grammar has failed.
    pub tokens: Vec<Token>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// Who drafted each token, if the request asked for origins.
    pub drafted_by: Vec<Option<DraftSource>>,
    /// Set if the reply ends with these tokens.
    pub finish: Option<(Finish, DraftCounts)>,
    /// How many tokens of the prompt this anchor read from its KV cache. A command carries this beside the append.
    #[serde(skip)]
    pub cached_tokens: u32,
}
