//! What the leader logs. A change here needs `scripts/record-ledger`.
//!
//! Other commands may be applied between the making of a decision and its entry. So each names what
//! it was based on, and has no effect if that has changed.

use std::time::Duration;

use protocol::serving::{End, Refusal};
use protocol::{AccountId, AnchorId, Epoch, StreamId};
use serde::{Deserialize, Serialize};

use crate::Placement;

/// One round of the leader's planner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions {
    pub leader: AnchorId,
    /// A round from before the latest term has no effect.
    pub term: u64,
    /// Moves the ledger's clock, before the decisions are applied.
    pub elapsed: Duration,
    pub decisions: Vec<Decision>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Decision {
    /// Starts a pending stream.
    Admit { stream: StreamId, to: Destination },
    /// Turns a pending stream away.
    Refuse { stream: StreamId, refusal: Refusal },
    /// Ends `epoch`, and gives the stream to an owner under the next.
    Migrate { stream: StreamId, epoch: Epoch, to: Destination },
    /// Names the anchor that a stream's KV cache is mirrored to.
    SetStandby { stream: StreamId, epoch: Epoch, standby: Option<AnchorId> },
    /// Ends an anchor's session, unless it has sent more than this many heartbeats by now.
    Evict { anchor: AnchorId, heartbeats: u64 },
    /// Cancels a stream, unless it has been followed since `followed`.
    Abandon { stream: StreamId, followed: Duration },
    /// Ends a stream that no anchor can run, unless it has moved.
    Abort { stream: StreamId, epoch: Epoch, end: End },
    /// Forgets some records of one kind.
    Expire { records: Records, expired: Expired },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub placement: Placement,
    /// The work that the leader expects of the owner before the next token, in tokens of prefill.
    pub prefill_tokens: u64,
    /// Another anchor that has KV blocks which the owner could use.
    pub cached_at: Option<AnchorId>,
}

/// What the ledger keeps for a while.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Records {
    /// Each leaves a tombstone.
    EndedStreams,
    Tombstones,
    Refusals,
    PrivateChats,
}

/// Which records to forget.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expired {
    /// All that were written up to this time.
    WrittenBy(Duration),
    /// As many of one account's oldest as it takes to free this many bytes.
    OldestOf { account: AccountId, bytes: u64 },
}
