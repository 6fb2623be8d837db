//! What is written in the replicated log. A change here needs `scripts/record-ledger`.
//!
//! A command whose proposer heard no answer may yet be applied, late or beside its retry. Each is
//! harmless then.

use protocol::keys::{Grant, KeyChange, KeyRefusal};
use protocol::operating::AdminError;
use protocol::serving::{Opened, Refusal, StreamAction};
use protocol::{Address, AnchorId, Append, LoadReport, PeerSupply, StreamId};
use serde::{Deserialize, Serialize};

use crate::StreamRequest;
use crate::decision::Decisions;
use crate::state::{TerminalClaim, TerminalCounts};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Join(Join),
    Heartbeat(Heartbeat),
    /// Finds a stream, or queues it for the leader to admit or refuse.
    Submit(StreamRequest),
    /// Finds a stream whose request has been repeated, and notes that it is still wanted.
    Resume(StreamId),
    Decide(Decisions),
    Act(StreamId, StreamAction),
    ChangeAnchor(AnchorId, AnchorChange),
    /// Adds and revokes keys and join tokens, on the word of a node's secrets folder.
    RecordGrants(Vec<Grant>),
    /// The same for the holder of an operator key, if that key is still in force.
    ChangeKeys(KeyChange),
    /// Replaces all of an anchor's earlier claims.
    ClaimTerminals(AnchorId, Vec<TerminalClaim>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Recorded,
    /// What the anchor now holds of what it claimed.
    Terminals(TerminalCounts),
    /// The proposer is alive, in this session.
    Alive(Session),
    /// The proposer's session is over. It owns nothing until it joins again.
    SessionEnded,
    /// The submission awaits the leader's decision.
    Pending,
    Answer(Result<Opened, Refusal>),
    KeysChanged(Result<(), KeyRefusal>),
    AnchorChanged(Result<(), AdminError>),
}

/// An operator's change to an anchor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AnchorChange {
    Drain,
    Resume,
    /// The anchor is no longer in the cluster.
    Forget,
}

/// Counts the times that an anchor has joined. A stream is owned by one session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Session(pub u64);

/// An anchor has caught up and wants streams.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Join {
    pub anchor: AnchorId,
    pub peer_address: Address,
    pub cache_tokens: u64,
    /// It was evicted, although it had been running all along.
    pub after_eviction: bool,
    /// It still has the copies of KV blocks that it had in its last session.
    pub kept_copies: bool,
}

/// All that an anchor has to say since its last heartbeat. Even an empty one shows that it is alive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub anchor: AnchorId,
    pub session: Session,
    pub intent: Intent,
    pub load: Load,
    pub peers: PeerSupply,
    pub appends: Vec<Append>,
    /// Streams whose KV cache has been copied to this standby.
    pub mirrored: Vec<(StreamId, AnchorId)>,
    /// Streams that a gateway has followed through this anchor since it last said so.
    pub followed: Vec<StreamId>,
    pub cancelled: Vec<StreamId>,
}

/// A scheduler's report, which covers the streams that it had been given by `revision`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub report: LoadReport,
    pub revision: u64,
}

/// What an anchor means to do next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Intent {
    #[default]
    Stay,
    /// It has been asked to stop, and runs its streams only until others can take them.
    HandOver,
    /// This is its last heartbeat.
    Leave,
}
