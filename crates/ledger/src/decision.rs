//! The decisions that the leader writes to the log. After changing any type here, run
//! `scripts/record-ledger`.
//!
//! Other commands may be applied between the time that the leader makes a decision and the time
//! that it is applied. So each decision names what it was based on, such as the stream's epoch, and
//! has no effect if that has changed.

use std::time::Duration;

use model::Fingerprint;
use protocol::serving::{End, Refusal};
use protocol::{AccountId, AnchorId, Epoch, GatewayId, StreamId};
use serde::{Deserialize, Serialize};

use crate::Placement;
use crate::state::Trial;

/// An anchor stops serving when nothing has been committed for this long. The rest of a longer round
/// may therefore have been an outage.
pub(crate) const LONGEST_ROUND: Duration = Duration::from_secs(3);

/// One round of the leader's planner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions {
    pub leader: AnchorId,
    /// The Raft term of the leader that planned the round. A round from an earlier term is ignored.
    pub term: u64,
    /// Moves the ledger's clock, before the decisions are applied.
    pub elapsed: Duration,
    /// The rest of a slow round's time, which moves only the retention clock.
    pub overrun: Duration,
    /// The leader's grace period, which says how far back the state must keep its notes of the time.
    pub grace: Duration,
    pub decisions: Vec<Decision>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Decision {
    /// Starts a pending stream, unless another request has taken its id since `submission`.
    Admit { stream: StreamId, submission: u64, to: Destination },
    /// Turns a pending stream away, on the same condition.
    Refuse { stream: StreamId, submission: u64, refusal: Refusal },
    /// Gives the stream to a new owner in the next epoch, if it is still in `epoch`.
    Migrate { stream: StreamId, epoch: Epoch, to: Destination },
    /// Names the anchor that a stream's KV cache is mirrored to.
    SetStandby { stream: StreamId, epoch: Epoch, standby: Option<AnchorId> },
    /// Declares an anchor dead and ends its session. Skipped if the anchor's count of heartbeats
    /// has passed `heartbeats`, since it was then alive after all.
    Evict { anchor: AnchorId, heartbeats: u64 },
    /// Stops a stream that no gateway follows, unless one has followed it since the time
    /// `followed`.
    Abandon { stream: StreamId, followed: Duration },
    /// Runs an abandoned stream again, if it still awaits that.
    Revive { stream: StreamId, to: Destination },
    /// Erases an unstored stream whose readers have left, unless it has been wanted since
    /// `last_wanted`.
    Erase { stream: StreamId, last_wanted: Duration },
    /// Ends a stream that no anchor can run, unless it has migrated since `epoch`.
    Abort { stream: StreamId, epoch: Epoch, end: End },
    /// Forgets some records of one kind.
    Expire { records: Records, expired: Expired },
    /// Has the cluster serve the model that the operator ordered, unless a stream is running.
    CompleteModelChange { to: Fingerprint },
    /// Lists an orphan that no anchor can run under `at`, so that its last owner can be drained.
    Park { stream: StreamId, epoch: Epoch, at: AnchorId },
    /// Ends the grace period that a gateway's exit began. Its streams are released, and its clients
    /// are no longer awaited.
    EndGrace { gateway: GatewayId },
    /// Has the old model admit streams although a change of model has been ordered, or ends that.
    PostponeModelChange { is_postponed: bool },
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

/// The kinds of record that the ledger keeps for a limited time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Records {
    /// Finished streams. Forgetting one leaves a tombstone, so that a resume gets 410.
    EndedStreams,
    Tombstones,
    Refusals,
    PrivateChats,
}

/// Which records to forget. The times are those of the retention clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Expired {
    /// All that were written up to this time.
    WrittenBy(Duration),
    /// As many of one account's oldest as it takes to free this many bytes, but none that was
    /// written after `written_by`.
    OldestOf { account: AccountId, bytes: u64, written_by: Duration },
}
