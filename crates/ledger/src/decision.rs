//! The decisions that the leader writes to the log. After changing any type here, run
//! `scripts/record-ledger`.
//!
//! Other commands may be applied between the time that the leader makes a decision and the time
//! that it is applied. So each decision names what it was based on, such as the stream's epoch, and
//! has no effect if that has changed.

use std::time::Duration;

use model::Fingerprint;
use protocol::serving::Refusal;
use protocol::{AccountId, AnchorId, Epoch, StreamId};
use serde::{Deserialize, Serialize};

/// One round of the leader's planner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions {
    pub leader: AnchorId,
    /// The Raft term of the leader that planned the round. A round from an earlier term is ignored.
    pub term: u64,
    /// Moves the ledger's clock, before the decisions are applied.
    pub elapsed: Duration,
    /// The rest of a slow round's time, which moves only the expiry clock.
    pub overrun: Duration,
    pub decisions: Vec<Decision>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Decision {
    /// Starts the choices of the request with this number, one at each destination, if it is still pending.
    Admit { submission: u64, to: Vec<Destination> },
    /// Turns a pending request away.
    Refuse { submission: u64, refusal: Refusal },
    /// Gives the stream to a new owner in the next epoch, if it is still in `epoch`.
    Migrate { stream: StreamId, epoch: Epoch, to: Destination },
    /// Names the anchor that a stream's KV cache is mirrored to.
    SetStandby { stream: StreamId, epoch: Epoch, standby: Option<AnchorId> },
    /// Declares an anchor dead and ends its session. Skipped if the anchor's count of heartbeats
    /// has passed `heartbeats`, since it was then alive after all.
    Evict { anchor: AnchorId, heartbeats: u64 },
    /// Ends a stream that crashes its owners, unless it has migrated since `epoch`.
    Abort { stream: StreamId, epoch: Epoch },
    /// Ends a stream that no anchor has been able to run, unless it has had a token since `last_token`.
    TimeOut { stream: StreamId, last_token: Duration },
    /// Forgets some records of one kind.
    Expire { records: Records, expired: Expired },
    /// Has the cluster serve the model that the operator ordered, unless a stream is running.
    CompleteModelChange { to: Fingerprint },
    /// Lists an orphan that no anchor can run under `at`, so that its last owner can be drained.
    Park { stream: StreamId, epoch: Epoch, at: AnchorId },
    /// Has the old model admit streams although a change of model has been ordered, or ends that.
    PostponeModelChange { is_postponed: bool },
    /// Makes a stream an orphan, if it is still in `epoch`, so that another can have its room. Since version 21.
    Preempt { stream: StreamId, epoch: Epoch },
}

impl Decision {
    /// The running stream that it is about, if any.
    pub(crate) fn running_stream(&self) -> Option<StreamId> {
        match *self {
            Self::Migrate { stream, .. }
            | Self::SetStandby { stream, .. }
            | Self::Abort { stream, .. }
            | Self::TimeOut { stream, .. }
            | Self::Preempt { stream, .. }
            | Self::Park { stream, .. } => Some(stream),
            _ => None,
        }
    }
}

/// Which anchor runs a stream, and which would take it over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The anchor that runs it.
    pub owner: AnchorId,
    /// The anchor that its KV cache is mirrored to.
    pub standby: Option<AnchorId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub placement: Placement,
    /// The work that the leader expects the owner to do before the stream's next token, measured in
    /// tokens of prefill.
    pub prefill_tokens: u64,
    /// Another anchor that has KV blocks which the owner could use.
    pub cached_at: Option<AnchorId>,
    /// Set if the stream is suspected of crashing its owners.
    pub trial: Option<Trial>,
}

/// The conditions under which the leader has placed a stream that it had been holding back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trial {
    /// The cluster had stayed up while the stream was held back.
    pub after_calm: bool,
    /// Its owner runs no other suspect, and no anchor has been lost for an unknown cause since it began.
    /// For a trial that did not follow a calm, only the loss of that same anchor counts.
    pub is_isolated: bool,
    /// If the stream makes tokens for this long, it is cleared of all its losses.
    pub length: Duration,
}

/// The kinds of record that the ledger keeps for a limited time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Records {
    /// Finished streams. Forgetting one leaves a tombstone, so that a resume gets 410.
    EndedStreams,
    Tombstones,
    Refusals,
    PrivateChats,
}

/// Which records to forget. The times are those of the expiry clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expired {
    /// All that were written up to this time.
    WrittenBy(Duration),
    /// As many of one account's oldest as it takes to free this many bytes, but none that was
    /// written after `written_by`.
    OldestOf { account: AccountId, bytes: u64, written_by: Duration },
}
