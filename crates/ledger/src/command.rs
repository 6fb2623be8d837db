//! The commands that anchors write to the replicated log, and their outcomes. After changing any
//! type here, run `scripts/record-ledger`.
//!
//! If a proposer hears no answer, its command may still be applied, either late or in addition to
//! its retry. Every command is designed to be harmless when that happens.

use std::collections::{BTreeMap, BTreeSet};

use model::Fingerprint;
use protocol::export::{Export, ServerChange};
use protocol::keys::{KeyChange, KeyRefusal};
use protocol::maintenance::{ModelChange, Survivors};
use protocol::operating::AdminError;
use protocol::page::{PageChange, PageRefusal};
use protocol::serving::{Exit, Opened, Refusal, StreamAction};
use protocol::{
    AccountId, Address, AnchorId, Append, Epoch, GatewayId, JoinTokenId, LoadReport, PeerSupply,
    ReaderId, StreamId,
};
use serde::{Deserialize, Serialize};

use crate::StreamRequest;
use crate::decision::Decisions;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Join(Join),
    Heartbeat(Heartbeat),
    /// Finds the request's stream if it exists. Otherwise queues the request for the leader to
    /// admit or refuse.
    Submit(StreamRequest),
    /// Finds a stream whose request has been repeated, and notes that it is still wanted, and by
    /// which gateway and reader.
    Resume(StreamId, AccountId, GatewayId, Option<ReaderId>),
    Decide(Decisions),
    /// Cancels or erases a stream, unless the account that asks has had its key revoked.
    Act(StreamId, StreamAction, Option<AccountId>),
    ChangeAnchor(AnchorId, AnchorChange),
    /// Takes the keys and the page's settings from secrets folders. Only a founding logs this.
    /// The export's ledger is the one that a recovery replaces.
    Import(Export),
    /// Adds and revokes keys for an operator, if the operator's own key is still in force.
    ChangeKeys(KeyChange),
    /// Adds and revokes keys for a command that runs on a server.
    ChangeKeysAsServer(ServerChange),
    /// Says how many peers an anchor wants to admit with each limited join token. Replaces all of
    /// that anchor's earlier claims.
    ClaimTerminals(AnchorId, Vec<TerminalClaim>),
    /// Chooses the number of a new anchor at this address, which is to be above these.
    Invite(Address, Vec<AnchorId>),
    /// Notes that an operator has ordered an anchor's removal, and which anchors were then listed.
    NoteRemoval(AnchorId, BTreeMap<AnchorId, Address>),
    /// Notes that the certificates of the anchors that were removed have been revoked.
    ForgetSurvivors(Survivors),
    /// Has the ledger check a learner's model as a `Join` would. In a small cluster a learner cannot
    /// join until it votes, and it must not vote with the wrong model.
    CheckModel(Join),
    /// Begins a change of the target model, which these anchors have tried.
    ChangeModel(ModelChange, BTreeSet<AnchorId>),
    /// Replaces the chat page's settings, if the operator's key is still in force.
    ChangePage(PageChange),
}

impl Command {
    /// See [`replication::Machine::is_from_client`].
    pub(crate) fn is_from_client(&self) -> bool {
        match self {
            Self::Submit(_)
            | Self::Resume(..)
            | Self::Act(..)
            | Self::ChangeKeys(..)
            | Self::ChangeKeysAsServer(..)
            | Self::ChangeModel(..)
            | Self::ChangePage(_) => true,
            Self::Join(_)
            | Self::Heartbeat(_)
            | Self::Decide(_)
            | Self::ChangeAnchor(..)
            | Self::Import(..)
            | Self::ClaimTerminals(..)
            | Self::Invite(..)
            | Self::NoteRemoval(..)
            | Self::ForgetSurvivors(_)
            | Self::CheckModel(_) => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Recorded,
    /// How many of the claimed places for terminals the anchor was granted.
    Terminals(TerminalCounts),
    /// The proposer is alive, in this session.
    Alive(Session),
    /// The proposer's session is over. It owns nothing until it joins again.
    SessionEnded,
    /// The submission awaits the leader's decision.
    Pending,
    Answer(Result<Opened, Refusal>),
    KeysChanged(Result<(), KeyRefusal>),
    PageChanged(Result<(), PageRefusal>),
    /// The operator's change is so old that the ledger cannot tell whether it has applied a copy.
    TooLate,
    AnchorChanged(Result<(), AdminError>),
    /// The new anchor's number.
    Invited(AnchorId),
    /// Whether the cluster serves the model that was ordered, or is changing to it.
    ModelOrdered(bool),
    /// The proposer may not join with its model.
    OtherModel(ModelRefusal),
}

/// Why an anchor may not join with the model that it has loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelRefusal {
    /// It may join only with this model.
    Serves(Fingerprint),
    /// The anchors were restarted with another file before the old model had finished its streams.
    Unfinished {
        /// How many there are.
        streams: u32,
        /// That model.
        model: Fingerprint,
    },
}

/// An operator's change to an anchor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AnchorChange {
    Drain,
    Resume,
    /// The anchor is no longer in the cluster.
    Forget,
}

/// One period of an anchor's membership, from joining until it leaves or is evicted. The number
/// goes up at each join. A stream is owned by one session, so a restarted anchor owns nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Session(pub u64);

/// Says that an anchor has caught up with the log and is ready to be given streams.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Join {
    pub anchor: AnchorId,
    pub peer_address: Address,
    pub cache_tokens: u64,
    /// The process did not restart: it was evicted for being silent, and is joining again.
    pub after_eviction: bool,
    /// It still has the copies of KV blocks that it had in its last session.
    pub kept_copies: bool,
    /// `None` only in a ledger that has no real anchors, such as an [`Unreplicated`](crate::Unreplicated).
    pub model: Option<LoadedModel>,
    /// See [`Settings::cancel_replies_of`](crate::Settings::cancel_replies_of).
    pub cancel_replies_of: Option<Fingerprint>,
}

/// The model that an anchor has loaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoadedModel {
    pub fingerprint: Fingerprint,
    pub vocabulary: Fingerprint,
    pub name: String,
    /// See [`Settings::changeable_model`](crate::Settings::changeable_model).
    pub is_changeable: bool,
    /// See [`Settings::tried_models`](crate::Settings::tried_models).
    pub tried: Vec<Fingerprint>,
    /// See [`Settings::gave_up_new_model`](crate::Settings::gave_up_new_model).
    pub is_fallback: bool,
}

/// Everything that an anchor has to tell the ledger since its last heartbeat, including new tokens.
/// Even an empty heartbeat shows that the anchor is alive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub anchor: AnchorId,
    pub session: Session,
    pub intent: Intent,
    /// The anchor's model is far overdue, so it asks to be evicted.
    pub is_stalled: bool,
    pub load: Load,
    pub peers: PeerSupply,
    pub appends: Vec<Append>,
    /// Streams whose KV cache has now been copied, each with the standby that has the copy.
    pub mirrored: Vec<(StreamId, AnchorId)>,
    /// Streams that a gateway has read through this anchor since the last such report. A stream
    /// that no one reads is eventually abandoned.
    pub followed: Vec<StreamId>,
    pub cancelled: Vec<StreamId>,
    /// Abandoned streams whose gateways have returned, and still hold their clients' connections.
    pub to_revive: Vec<StreamId>,
    /// Streams that have been resumed or read through a gateway which did not hold them yet.
    pub held: Vec<(StreamId, GatewayId)>,
    /// Streams that were abandoned in these epochs, and for which these gateways have no client.
    pub released: Vec<(StreamId, Epoch, GatewayId)>,
    /// Gateways that have had a link to this anchor since the last such report.
    pub linked: Vec<GatewayId>,
    /// The counts that gateways have said to this anchor since then, each with its connection.
    pub ticks: Vec<((GatewayId, usize), u64)>,
    /// Gateways whose links to this anchor have ended, and how.
    pub unlinked: Vec<(GatewayId, LinkEnd)>,
    /// Gateways whose locks a node on their machine has found free.
    pub exited: Vec<Exit>,
    /// Gateways that made a link although their locks were already free, or that run as two processes.
    pub copied: Vec<GatewayId>,
}

/// How a gateway's link to an anchor ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkEnd {
    /// It was closed or reset while the gateway was still heard. A crash does that, as can a firewall.
    Closed,
    /// The anchor gave it up. The gateway may hang, or be cut off.
    TimedOut,
}

/// An anchor's load, as its scheduler reported it. The report includes only the streams that the
/// anchor had been given up to `revision`.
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

/// The places that one anchor wants for one token's peers, those that it holds included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TerminalClaim {
    /// The token.
    pub token: JoinTokenId,
    /// How many places.
    pub wanted: u32,
    /// The most that all anchors together may hold.
    pub limit: u32,
}

/// The places that one anchor holds. A token with none is left out.
pub type TerminalCounts = BTreeMap<JoinTokenId, u32>;
