//! What passes between the ledger and a stream's owner: the stream one way, and its tokens the other.

use std::sync::Arc;
use std::time::Duration;

use model::{Finish, Logprobs, Request, Token};
use serde::{Deserialize, Serialize};

use crate::drafting::TicketKey;
use crate::serving::{DraftCounts, DraftSource};
use crate::{AccountId, CacheScope, Epoch, Position, Privacy, StreamId};

/// A stream that the ledger has given to this anchor, with all that is needed to go on with it.
#[derive(Clone, Debug, PartialEq)]
pub struct OwnedStream {
    /// The stream.
    pub stream: StreamId,
    /// Goes on every [`Append`] for it, so that the ledger can refuse those of earlier owners.
    pub epoch: Epoch,
    /// Whose share of the anchor it uses.
    pub account: AccountId,
    /// Whose KV blocks it may share.
    pub cache_scope: CacheScope,
    /// Which peers may see it.
    pub privacy: Privacy,
    /// Signs the tickets with which its drafters follow it.
    pub ticket_key: TicketKey,
    /// What fixes its text.
    pub request: Arc<Request>,
    /// The tokens that earlier owners committed.
    pub reply: Vec<Token>,
    /// How long its client has waited since.
    pub pause: Duration,
}

/// Tokens that a pass has verified. No client may see them until the ledger has committed them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// Whose they are.
    pub stream: StreamId,
    /// As in the [`OwnedStream`].
    pub epoch: Epoch,
    /// Where the first belongs in the reply.
    pub from: Position,
    /// The tokens, in order. Empty only if the stream ends because its grammar has failed.
    pub tokens: Vec<Token>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// Who drafted each token, if the request asked for origins.
    pub drafted_by: Vec<Option<DraftSource>>,
    /// Set if the reply ends with these tokens.
    pub finish: Option<(Finish, DraftCounts)>,
}
