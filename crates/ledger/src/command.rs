//! The commands that anchors write to the replicated log, and their outcomes. After changing any
//! type here, run `scripts/record-ledger`.
//!
//! If a proposer hears no answer, its command may still be applied, either late or in addition to
//! its retry. Every command is designed to be harmless when that happens.

use std::collections::{BTreeMap, BTreeSet};

use model::{Fingerprint, SettingValues};
use protocol::cells::enrolment::{CellUpdate, CopyStatus, ModelReport, NamedModel, Records};
use protocol::cells::leases::LeaseReport;
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{CellDescription, Layout, RouteRequest, Routing};
use protocol::changes::ChangeCount;
use protocol::cluster::LedgerId;
use protocol::documents::DocumentChange;
use protocol::export::{Export, ServerChange};
use protocol::holdings::PrivateChats;
use protocol::keys::{KeyAction, KeyChange, KeyRefusal};
use protocol::maintenance::{ModelChange, Survivors};
use protocol::operating::AdminError;
use protocol::page::{PageChange, PageRefusal};
use protocol::serving::{Opened, Refusal, StreamAction};
use protocol::terminals::{Retirement, Sighting, Supply};
use protocol::usage::{BatchId, Day, Lines, Sheet, Today};
use protocol::{
    AccountId, Address, AnchorId, Append, CallerId, CellId, JoinTokenId, LoadReport, PeerAccess,
    PeerSupply, Site, StreamId,
};
use serde::{Deserialize, Serialize};

use crate::decision::Decisions;
use crate::request::LevelAnswer;
use crate::state::{AccessNews, Departed};
use crate::{ModelRecord, StreamRequest, TokenTable};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Join(Join),
    Heartbeat(Heartbeat),
    /// Finds the request's streams if they exist. Otherwise queues the request for the leader to
    /// admit or refuse.
    Submit(StreamRequest),
    Decide(Decisions),
    /// Cancels, erases or fences a stream, unless the account that asks has had its key revoked.
    Act(StreamId, StreamAction, AccountId, Option<Routing>),
    ChangeAnchor(AnchorId, AnchorChange),
    /// Takes the keys and the page's settings from secrets folders, at a founding. An operator's choice
    /// between ledgers also logs this, with revocations only.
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
    /// Makes a change in a cell for this generation of its directory.
    UpdateCell(u64, CellUpdate),
    /// Makes the claims that gateways have asked a directory for, and notes their private chats.
    Route(Vec<RouteRequest>),
    ChangeDirectory(DirectoryCommand),
    /// Says what the date is on the leader. Use is counted on that day from now on.
    SetDate(Today),
    /// Adds what a gateway has counted to the daily totals, unless that batch has been added.
    AddUsage(BatchId, Lines),
    /// Notes what an anchor's peers have done, unless that batch has been noted.
    NoteSupply(BatchId, Supply),
    /// Takes in copies of daily totals.
    KeepUsage(Vec<Sheet>),
    /// Takes terminals off the list, if the operator's key is still in force.
    ForgetTerminals(CallerId, Vec<Retirement>),
    /// Records what an anchor's settings let peers have. Since version 21.
    SetAnchorAccess(AnchorId, PeerAccess, Departed),
    /// Takes in what another ledger or a secrets folder lets peers have. Since version 21.
    MergeAccess(AccessNews),
    /// A `Submit` in a cell, for a caller who asked for the model `default`. From version 21.
    SubmitForDefault(StreamRequest),
    /// Begins a timeline of the [history](protocol::history).
    BeginTimeline {
        boot_id: u64,
        accepts_loss: bool,
    },
    /// Records the digest of an embedding model's files, unless its name has one. From version 21.
    RecordEmbeddingModel(String, [u8; 32]),
    /// A `Submit` that is refused if its idempotency key has a stream under its other id. From version 21.
    SubmitKeyed {
        request: StreamRequest,
        is_for_default: bool,
        twin: StreamId,
    },
    /// Takes in the records of private chats that another copy of the ledger had. From version 21.
    KeepPrivate(PrivateChats),
    /// Records that an operator has chosen not to repeat these keys' revocations. From version 21.
    DeclineRevocations(BTreeSet<CallerId>),
    /// Records what the id of the cluster's model stands for, unless that is on record. From version 22.
    RecordModel(Fingerprint, ModelRecord),
    /// Notes the settings that an anchor prefers for new requests. From version 22.
    PreferSettings(AnchorId, SettingValues),
    /// A `Heartbeat` with what the replies' summaries need. From version 22.
    DetailedHeartbeat {
        heartbeat: Heartbeat,
        /// The anchor's clock, in seconds since 1970.
        time: u64,
        /// Those of each append.
        cached_tokens: Vec<u32>,
    },
    /// An `Import` that also erases replies, as the first command of a recovered ledger. From version 22.
    ImportAndErase(Export, Erasure),
    /// Adds or removes one of the page's documents, if the operator's key is still in force. From version 22.
    ChangeDocument(DocumentChange),
    /// Gives a request whose level is pending the directory's answer. From version 22.
    SettleLevel(LevelAnswer),
}

/// The replies that a recovery erases before its ledger serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Erasure {
    /// Every reply, whether it is pending, running or stored.
    All,
    /// Those of these [completions](StreamId::completion) that the ledger has.
    Of(BTreeSet<StreamId>),
}

impl Erasure {
    /// The first ledger version in which a recovery can carry one.
    pub const FIRST_VERSION: u32 = 22;
}

impl Command {
    /// The command that sends `heartbeat` with all the details that the ledger's `version` records.
    pub(crate) fn heartbeat(heartbeat: Heartbeat, time: u64, version: u32) -> Self {
        if version < 22 || heartbeat.appends.is_empty() {
            return Self::Heartbeat(heartbeat);
        }
        let cached_tokens = heartbeat.appends.iter().map(|it| it.cached_tokens).collect();
        Self::DetailedHeartbeat { heartbeat, time, cached_tokens }
    }

    /// Whether this erases a reply or revokes a key.
    pub(crate) fn is_a_withdrawal(&self) -> bool {
        matches!(
            self,
            Self::Act(_, StreamAction::Erase | StreamAction::Supersede, ..)
                | Self::ChangeKeys(KeyChange { action: KeyAction::Revoke(_), .. })
                | Self::ChangeKeysAsServer(ServerChange { action: KeyAction::Revoke(_), .. })
        )
    }

    /// Whether a withdrawal can only hit what it was meant for, in a ledger that has answered these `changes` and has
    /// logged `entries_since` it. A key's name is free once it is revoked, and a reply's id once its tombstone expires.
    pub(crate) fn may_be_repeated(&self, changes: ChangeCount, entries_since: u64) -> bool {
        match self {
            Self::ChangeKeys(change) => change.id.after == changes,
            Self::ChangeKeysAsServer(change) => change.after == changes,
            _ => !crate::may_forget_erasure_within(entries_since),
        }
    }

    /// Whether this is a write that has no chat's text, and does not depend on a command that has.
    pub(crate) fn is_worth_salvaging(&self) -> bool {
        matches!(
            self,
            Self::Act(..)
                | Self::Import(_)
                | Self::ChangeKeys(_)
                | Self::ChangeKeysAsServer(_)
                | Self::ImportAndErase(..)
                | Self::KeepPrivate(_)
                | Self::ChangePage(_)
                | Self::ChangeModel(..)
                | Self::ChangeAnchor(..)
                | Self::Invite(..)
                | Self::NoteRemoval(..)
                | Self::ForgetSurvivors(_)
                | Self::ForgetTerminals(..)
                | Self::UpdateCell(..)
                | Self::Route(_)
                | Self::ChangeDirectory(_)
                | Self::SetDate(_)
                | Self::AddUsage(..)
                | Self::KeepUsage(_)
        )
    }

    /// The command that submits `request` with all the checks that it needs.
    pub(crate) fn submit(mut request: StreamRequest, is_for_default: bool) -> Self {
        match request.twin.take() {
            Some(twin) => Self::SubmitKeyed { request, is_for_default, twin },
            None if is_for_default => Self::SubmitForDefault(request),
            None => Self::Submit(request),
        }
    }
}

/// A change to a directory's ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryCommand {
    /// Says which ledger this is. Every node commits it before it serves.
    Begin {
        /// Its id.
        ledger: LedgerId,
        /// The generations that an operator's order has replaced by it.
        replaced: Vec<u64>,
    },
    /// Says where the directory's nodes take links.
    SetNodes(Vec<Address>),
    /// Adds a cell for an operator.
    Add {
        /// What the cluster says of itself.
        description: CellDescription,
        /// What it has from a directory, if one has enrolled it already.
        enrolled: Option<CopyStatus>,
    },
    /// Changes a cell's stage.
    Change(CellId, CellChange),
    /// Notes what a cell now says of itself.
    Describe(CellDescription),
    /// Takes in part of a cell's inventory.
    ImportRecords(CellId, Records),
    /// Takes in the leases that a cell had when it was enrolled.
    ImportLeases(LeaseReport),
    /// Changes the leases of some accounts in some cells.
    ChangeLeases(Vec<(CellId, AccountId, LeaseChange)>),
    /// Takes in the end of a cell's inventory.
    FinishImport {
        /// The cell.
        cell: CellId,
        /// The layout that it had before it was enrolled.
        former_layout: Option<Layout>,
        /// Its keys and page.
        export: Box<Export>,
    },
    /// Lets a cell that has been imported serve.
    Promote(CellId),
    /// Drops the claims of streams that a cell has no record of, and never will under those claims.
    Release {
        /// The cell.
        cell: CellId,
        /// It has fenced every claim whose number is below this. Any later claim is kept.
        floor: u64,
        /// The streams.
        streams: Vec<StreamId>,
    },
    /// Notes that the directory has copied a cell's totals for every day before this one. From version 21.
    NoteCopiedUsage(CellId, Day),
    /// Replaces the part with this number in the directory's copy of a cell's terminals. An empty part ends
    /// the list. From version 21.
    CopyTerminals(CellId, u32, Vec<Sighting>),
    /// Applies a command only if the directory still has this generation. From version 21, as are all below.
    Under(u64, Box<DirectoryCommand>),
    /// Notes that a cell has seen commits which the directory lacks.
    NoteRollback,
    /// Begins a new generation, since an operator has accepted that commits may be lost.
    AcceptLoss {
        /// Tells the generation from any other that began in the same old copy.
        nonce: u32,
        /// As in `Begin`.
        replaced: Vec<u64>,
    },
    /// Records which model a cell has, or drains the cell if another model has that name.
    NameModel(CellId, ModelReport),
    /// An `Add` that fails if another model has the name of the cluster's.
    AddWithModel(CellDescription, Option<CopyStatus>, NamedModel),
    /// Applies a command only if the layout still has this revision.
    AtRevision(u64, Box<DirectoryCommand>),
    /// Takes in the generations that a cell's directories have replaced.
    ImportAncestors(Vec<u64>),
    /// Has a cell read again, since it has lost its enrolment and may have served on its own.
    MarkUnread(CellId),
}

/// A change to one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseChange {
    /// Allows this many places, or as many as the other cells leave.
    Allow(u32),
    /// Frees the places that the cell has given up.
    Settle {
        /// The revision that the cell had.
        revision: u64,
        /// How many places it was then using.
        in_use: u32,
    },
}

/// The command with which a founding has the new ledger import `export`.
pub fn founding_command(export: Export) -> Vec<u8> {
    protocol::encode(&Command::Import(export))
}

/// The same, for a recovery that also erases replies.
pub fn erasing_command(export: Export, erasure: Erasure) -> Vec<u8> {
    protocol::encode(&Command::ImportAndErase(export, erasure))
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
    /// The choices that the submission repeats, or why it is refused at once.
    Found(Result<Vec<Opened>, Refusal>),
    Answer(Result<Opened, Refusal>),
    KeysChanged(Result<(), KeyRefusal>),
    PageChanged(Result<(), PageRefusal>),
    /// The operator's change is so old that the ledger cannot tell whether it has applied a copy, or
    /// it has reached a cell, or a directory that has yet to read its cells.
    TooLate,
    AnchorChanged(Result<(), AdminError>),
    /// The new anchor's number.
    Invited(AnchorId),
    /// Whether the cluster serves the model that was ordered, or is changing to it.
    ModelOrdered(bool),
    /// The proposer may not join with its model.
    OtherModel(ModelRefusal),
    /// The proposer is to join again, with its [table](Join::table).
    TableWanted,
    Routed(Vec<Result<Routing, Refusal>>),
    CellsChanged(Result<(), CellsError>),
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
    pub site: Site,
    /// The generation of the ledger that it joins.
    pub generation: u64,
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
    /// Its model's tokens. These take megabytes, so they are sent only if the ledger lacks them.
    pub table: Option<TokenTable>,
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
    /// Streams whose clients have hung up, and cannot come back.
    pub cancelled: Vec<StreamId>,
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

#[cfg(test)]
mod repeat_tests {
    use super::*;

    #[test]
    fn a_withdrawal_is_not_repeated_once_its_name_or_id_may_have_been_used_again() {
        let action = KeyAction::Revoke("app".into());
        let revoke =
            Command::ChangeKeysAsServer(ServerChange { after: ChangeCount(4), nonce: 1, action });
        assert!(revoke.may_be_repeated(ChangeCount(4), u64::MAX));
        assert!(!revoke.may_be_repeated(ChangeCount(6), 2));
        let erase = Command::Act(StreamId(1), StreamAction::Erase, AccountId::default(), None);
        assert!(erase.may_be_repeated(ChangeCount(6), 2));
        assert!(!erase.may_be_repeated(ChangeCount(6), 1_000_000));
    }
}
