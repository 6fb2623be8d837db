//! What the directory and a cell say to each other. Each request can be repeated without harm.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use model::Fingerprint;
use serde::{Deserialize, Serialize};

use super::leases::{LeaseReport, LeaseRequest, LeaseUpdate};
use super::peers::{Census, PeerFigures};
use super::{CellDescription, Layout};
use crate::export::{EmbeddingDigests, Export, Outline};
use crate::history::WriteId;
use crate::terminals::{Sighting, TerminalId};
use crate::usage::{Day, Sheet, SheetId, Sheets};
use crate::{
    AccountId, AnchorId, CallerId, CellChoices, CellId, ChatId, ChatTurn, ClusterId, PeerAccess,
    Privacy, StreamId,
};

/// A message from the directory to any anchor of a cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToCell {
    /// The cluster that it is meant for, if that is known. Another may have taken over the address.
    pub cluster: Option<ClusterId>,
    /// The generation of the directory, as in its layout.
    pub generation: u64,
    /// What is asked.
    pub request: CellRequest,
}

/// What the directory asks of a cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellRequest {
    /// Answered by [`CellReply::Status`].
    Status,
    /// Has the cell commit a change. Answered by [`CellReply::Status`].
    Commit(Box<CellUpdate>),
    /// Asks for all that the directory must know of the cell's past. Answered by any number of
    /// [`CellReply::Records`], and then by [`CellReply::Settings`].
    Inventory,
    /// Fences every claim whose number is below `floor`. Answered by [`CellReply::Unknown`].
    Sweep {
        /// The first number that is left as it is.
        floor: u64,
        /// The completions to look for, once that is committed.
        streams: Vec<StreamId>,
    },
    /// Tells this one anchor how the service's peers are spread. Answered by [`CellReply::Peers`].
    Peers(Census),
    /// Answered by [`CellReply::Leases`].
    Leases(LeaseRequest),
    /// Says what the anchors of the cells let peers have. Answered by [`CellReply::PeerAccess`].
    /// Since link version 15.
    PeerAccess {
        /// What the cells that are answering say now.
        heard: BTreeMap<ClusterId, PeerAccess>,
        /// The directory's record of what operators have chosen.
        choices: CellChoices,
        /// Whether that includes the records of every cell.
        is_complete: bool,
    },
    /// Asks for the daily totals from this sheet on, from link version 15. Answered by [`CellReply::Usage`].
    Usage(SheetId),
    /// Asks for the next rows of the list of terminals, from link version 15. Answered by
    /// [`CellReply::Records`], which is empty at the end.
    Terminals(Option<TerminalId>),
    /// From link version 15. Answered by [`CellReply::Model`].
    Model,
    /// From link version 15. Answered by [`CellReply::LastWrite`].
    LastWrite,
    /// Asks for its copies of claims from this number on, from link version 15. Answered by [`CellReply::Claims`].
    Claims(u64),
    /// From link version 15. Answered by [`CellReply::Ancestors`].
    Ancestors,
    /// From link version 16. Answered by [`CellReply::MissedTurns`].
    MissedTurns,
    /// From link version 17. Answered by [`CellReply::Outline`].
    Outline,
    /// Has the cell record any of these that it lacks, from link version 17. Answered by
    /// [`CellReply::EmbeddingModels`].
    EmbeddingModels(EmbeddingDigests),
}

impl CellRequest {
    /// The link version from which an anchor understands this.
    pub fn first_link_version(&self) -> u8 {
        if matches!(self, Self::Outline | Self::EmbeddingModels(_)) { 17 } else { 16 }
    }
}

/// A change that the directory makes in a cell's ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellUpdate {
    /// Makes a cluster a cell of this generation of the directory.
    Enrol {
        /// Its number.
        cell: CellId,
        /// The generations that this one has replaced. A cell of any other refuses.
        ancestors: Vec<u64>,
        /// As in [`CellRequest::Sweep`].
        floor: u64,
        /// The directory's layout.
        layout: Layout,
    },
    /// Brings the cell's copies of the layout, the keys and the page up to date. Stored logs have it, and a
    /// directory of the last release sends it.
    Copy(Layout, Box<Export>),
    /// Fences every claim whose number is below this.
    RaiseFloor(u64),
    /// Takes over tombstones, private chats or daily totals from a cell that is leaving.
    TakeOver(Records),
    /// Changes how many places some keys and join tokens have in the cell.
    Leases(LeaseUpdate),
    /// Notes the directory's latest write, by which the directory can tell later that it was rolled back.
    NoteWrite(WriteId),
    /// Lets the cell serve this model under this name, and no other. While any of these cells serves, the name
    /// stands for their model, and the cell takes only requests for `default`.
    PermitModel(NamedModel, BTreeSet<CellId>),
    /// Keeps copies of other cells' claims for so long, in case one of those is lost together with the directory.
    KeepClaims(Vec<ClaimCopy>, Duration),
    /// Notes whether the cell is drained only because another model has its model's name.
    NoteWithheld(bool),
    /// A `Copy` with only the changes between two [revisions](Export::revision) of the keys and the page. A cell
    /// ignores it if it has not reached the first.
    CopyChanges(Layout, Box<Export>, Range<u64>),
    /// Drops the cell's notes of these turns, since the directory has taken them in.
    ForgetMissedTurns(Vec<MissedTurn>),
    /// Records the ids of declines whose keys have been revoked again. A gateway that hears of such a revocation
    /// from the cell then knows that those declines were not about it.
    NoteDeclines(BTreeSet<CallerId>),
}

/// An anchor's answer, which it gives only once it has caught up with its ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CellReply {
    /// How the cell is doing.
    Status(CellStatus),
    /// Part of its inventory.
    Records(Records),
    /// The end of its inventory: the layout that it had before its latest enrolment, and its keys and page.
    Settings(Option<Layout>, Box<Export>),
    /// Those of the completions in a sweep of which it has no record.
    Unknown(Vec<StreamId>),
    /// The anchor's own figures, unless it takes no peers. It need not have caught up for this.
    Peers(Option<(AnchorId, PeerFigures)>),
    /// The places that it is using.
    Leases(LeaseReport),
    /// Why there is no answer. A change may still be made.
    Failed(String),
    /// What the cell's own anchors let peers have, if that is known, and its record of what operators have chosen.
    PeerAccess(Option<PeerAccess>, CellChoices),
    /// The first of those sheets, and the day for which the cell is now counting.
    Usage(Sheets, Day),
    /// The anchor's model.
    Model(ModelReport),
    /// The latest write that this generation of the directory has had it note.
    LastWrite(WriteId),
    /// A cell of release 0.4 has made no change, since its upgrade from 0.3 is unfinished.
    Outdated,
    /// The next copies, each with its number. It is empty at the end.
    Claims(Vec<(u64, ClaimCopy)>),
    /// The generations that the cell's directories have replaced, oldest first.
    Ancestors(Vec<u64>),
    /// All the turns that the directory has yet to take in.
    MissedTurns(Vec<MissedTurn>),
    /// What the cell has of the keys and the page.
    Outline(Outline),
    /// All that the cell has on record.
    EmbeddingModels(EmbeddingDigests),
}

/// A turn that a cell has run without hearing its chat's level from the directory.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissedTurn {
    /// The turn. If its chat is [`LOST_CHATS`](crate::holdings::LOST_CHATS), it stands for turns of any chats.
    pub turn: ChatTurn,
    /// The account that would be charged for the chat's record.
    pub account: AccountId,
    /// When it ran, by the cell's clock. This tells it from the same chat's next turn.
    pub at: Duration,
}

/// A model, and what clients call it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedModel {
    /// The name.
    pub name: String,
    /// The model.
    pub fingerprint: Fingerprint,
}

impl NamedModel {
    /// Whether the two are different models with one name.
    pub fn clashes_with(&self, other: &Self) -> bool {
        self.name == other.name && self.fingerprint != other.fingerprint
    }
}

/// What an anchor says of its model. A new directory learns from it what the former one had decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelReport {
    /// The model.
    pub model: NamedModel,
    /// Whether the cell may serve it.
    pub permission: Permission,
    /// As in [`CellUpdate::PermitModel`], if the cell has had one for this model.
    pub rivals: Option<BTreeSet<CellId>>,
    /// As in [`CellUpdate::NoteWithheld`].
    pub is_withheld: bool,
}

/// Whether a cell has a directory's leave to serve its model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Permission {
    /// It has.
    Granted,
    /// It has not.
    Lacking,
    /// It has for the name, and `draftmesh model` has since replaced the model. That command changes the
    /// other cells of the name next.
    Replaced,
}

/// Some of a cell's records, each with any account that is charged for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Records {
    /// Completions that are running or stored, or have left a tombstone.
    Streams(Vec<(StreamId, AccountId)>),
    /// Chats that have been stricter than their keys.
    PrivateChats(Vec<PrivateChat>),
    /// Daily totals. Only cells keep these.
    Usage(Vec<Sheet>),
    /// Rows of the list of terminals.
    Terminals(Vec<Sighting>),
}

/// A completion, the cell that has the claim for it, and the account that is charged for that.
pub type ClaimCopy = (StreamId, CellId, AccountId);

/// A chat, the strictest level that it has had, and the account that is charged for it.
pub type PrivateChat = (ChatId, Privacy, AccountId);

/// How a cell is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellStatus {
    /// What belongs in the layout.
    pub description: CellDescription,
    /// `None` if it is a cluster on its own.
    pub copy: Option<CopyStatus>,
    /// How many of its anchors take new streams.
    pub available_anchors: u32,
    /// How many streams are running.
    pub running_streams: u32,
    /// How many have ended, and can still be read.
    pub kept_streams: u32,
}

/// How much a cell has committed of what its directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The cell's number.
    pub cell: CellId,
    /// The generation of the directory that enrolled it.
    pub generation: u64,
    /// The revision of its layout.
    pub layout: u64,
    /// The [revision](Export::revision) of the keys and the page that it was last sent.
    pub export: u64,
}
