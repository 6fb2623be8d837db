//! The limits for which a request can be refused as [full](super::Refusal::Full).

use serde::{Deserialize, Serialize};

/// Which limit a request met. The texts use the names in the table of `docs/placement.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Limit {
    /// All running streams together have reserved too much.
    #[error("the KV cache has no room for this prompt and its max_tokens")]
    KvCache,
    /// There is room, but it is kept for other accounts.
    #[error("this key or address has reserved its fair share of the KV cache")]
    KvShare,
    /// The patrons at one address hold too much context.
    #[error("the patrons at this address have their share of the context, while others are served")]
    AddressContext,
    /// The patrons at one address have brought too many prompt tokens lately.
    #[error("the patrons at this address have had their share of prefill, while others are served")]
    AddressPrefill,
    /// Streams would decode more slowly than the least speed.
    #[error("there is no time in each pass for another stream")]
    PassTime,
    /// The request would wait too long for its prefill to start.
    #[error("every anchor that has room has too much prefill waiting")]
    Prefill,
    /// The ledger's storage for streams.
    #[error("the ledger has no more storage for this caller's streams (--storage-mib)")]
    Storage,
    /// The ledger's records of private chats.
    #[error("the ledger can keep no more records of this caller's private chats")]
    PrivateChats,
    /// The ledger's tombstones.
    #[error("the ledger can keep no more tombstones of this caller's streams")]
    Tombstones,
    /// The directory's claims.
    #[error("the directory can keep no more of this caller's idempotency keys (--storage-mib)")]
    Claims,
    /// No stream is admitted during a change of model.
    #[error("the model is being changed")]
    ModelChange,
    /// The leader's admission policy has panicked.
    #[error("admission has failed, and the leader's log says why")]
    AdmissionFault,
    /// An anchor has no time or place to try the request's grammar.
    #[error("too many schemas are waiting to be compiled")]
    GrammarTrials,
    /// A gateway's requests in progress.
    #[error("this gateway has too many requests in progress")]
    GatewayRequests,
    /// A gateway's memory for requests and replies.
    #[error("this gateway has no memory free for this caller's requests")]
    GatewayMemory,
    /// The places of a key's `--at-once` that one cell has leased.
    #[error(
        "the rest of this key's --at-once is leased to other cells, and they or the directory do not \
         answer; if a cell is lost, an operator can free its share with `draftmesh cells forget`"
    )]
    Lease,
}
