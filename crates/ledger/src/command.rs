//! What is written in the replicated log.
//!
//! Every setting that a decision depends on travels in the command, so that replicas with different
//! settings still decide alike. A command whose proposer heard no answer may yet be applied, late
//! or beside its retry; each is harmless then.

use std::time::Duration;

use model::{Finish, Token};
use protocol::operating::Objection;
use protocol::serving::{DraftCounts, Errand, Opened, Refusal};
use protocol::{Address, AnchorId, Epoch, Position, StreamId};
use serde::{Deserialize, Serialize};

use crate::Application;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Join(Join),
    Beat(Beat),
    Open(Open),
    Errand(StreamId, Errand),
    Reseat(AnchorId, Reseat),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// The proposer is alive, under this tenure.
    Seated(Tenure),
    /// The proposer's tenure is over. It owns nothing until it joins again.
    Unseated,
    Answer(Result<Opened, Refusal>),
    Reseated(Result<(), Objection>),
}

/// An operator's change to an anchor's seat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Reseat {
    Drain,
    Resume,
    /// The anchor is no longer in the cluster.
    Forget,
}

/// Counts the times that an anchor has joined, to tell this run's seat from an earlier one's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure(pub u64);

/// An anchor has caught up and wants streams.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Join {
    pub anchor: AnchorId,
    pub peer_address: Address,
    pub cache_tokens: u64,
}

/// All that an anchor has to say since its last beat. Even an empty one shows that it is alive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub anchor: AnchorId,
    pub tenure: Tenure,
    pub drafting_power: u32,
    pub peers: u32,
    pub appends: Vec<Append>,
    /// Streams that a gateway has followed through this anchor since it last said so.
    pub followed: Vec<StreamId>,
    pub cancelled: Vec<StreamId>,
    /// Only in the leader's beats.
    pub tick: Option<Tick>,
    pub intent: Intent,
}

/// What an anchor means to do next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Intent {
    #[default]
    Stay,
    /// It has been asked to stop, and runs its streams only until others can take them.
    HandOver,
    /// This is its last beat.
    Leave,
}

/// The leader moves the ledger's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub term: u64,
    pub elapsed: Duration,
    pub retention: Duration,
    pub grace: Duration,
}

/// Start a stream, or find it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Open {
    pub application: Application,
    /// Seconds since 1970.
    pub created: u64,
}

/// Verified tokens, on their way to being committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// The stream.
    pub stream: StreamId,
    /// The epoch under which this anchor was told to take it.
    pub epoch: Epoch,
    /// Where the first token belongs, counted from the start of the reply.
    pub from: Position,
    /// The tokens, in order.
    pub tokens: Vec<Token>,
    /// Comes with the reply's last token, never after it.
    pub finish: Option<(Finish, DraftCounts)>,
}
