//! What an anchor says to a gateway.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CellLoad, Delivery, Opened, Prefill, Refusal, Summary, Tokenized, Traces};
use crate::cells::{Layout, Routing};
use crate::changes::ChangeCount;
use crate::cluster::{Awaited, LedgerId, Membership};
use crate::history::History;
use crate::keys::{Grant, KeyRefusal};
use crate::page::{Page, PageRefusal};
use crate::report::{PeersGain, Report, Supplement};
use crate::terminals::ListRow;
use crate::{Address, AnchorId, CallerId, Epoch, Site, StreamId, usage};

/// A message from an anchor to a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToGateway {
    /// The anchor's status. It is the first message, and is sent again whenever it changes.
    Status(Status),
    /// The answer to an `Open`.
    Opened {
        /// As in the request.
        request_id: u64,
        /// Every choice, in order.
        outcome: Result<Vec<Opened>, Refusal>,
    },
    /// The answer to an `Act`, or the refusal of any request by an anchor that is too busy for it.
    Answer {
        /// As in the request.
        request_id: u64,
        /// What the ledger said.
        outcome: Result<Opened, Refusal>,
    },
    /// These requests are still waiting for the tokenizer, or are in it. The gateway should not send
    /// them to another anchor, which would only repeat the work.
    Working(Vec<u64>),
    /// New tokens and ends of followed streams.
    Deliveries(Vec<Delivery>),
    /// The answer to a `Tokenize`.
    Tokenized {
        /// As in the request.
        request_id: u64,
        /// What the tokenizer made of it.
        outcome: Result<Tokenized, Refusal>,
    },
    /// A followed stream has been erased or has expired, or the follower does not have its key.
    Gone(StreamId),
    /// The answer to a `GetReport`.
    Report {
        /// As in the `GetReport`.
        request_id: u64,
        /// For the operator.
        report: Box<Report>,
    },
    /// Followed streams have new owners. A gateway follows each on its owner, so that the death of
    /// any other anchor does not pause it.
    Migrated(Vec<(StreamId, Epoch, AnchorId)>),
    /// Every anchor of the cluster. Sent only by an anchor that is serving, and again whenever the
    /// list changes.
    Anchors(BTreeMap<AnchorId, Address>),
    /// Every key that the ledger has, or the rest of them after `SomeGrants`. Sent before the anchor first says
    /// that it is serving, and under link version 15 also whenever the keys change.
    Grants(Vec<Grant>),
    /// The answer to a `ChangeKeys`.
    KeysChanged {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<Result<(), KeyRefusal>, Refusal>,
    },
    /// The chat page's settings, if they were ever changed. Sent before the anchor first says that
    /// it is serving, and again after each change.
    Page(Page),
    /// The answer to a `ChangePage`.
    PageChanged {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<Result<(), PageRefusal>, Refusal>,
    },
    /// The answer to a `CatchUp`. It follows the keys and the `Page` that were asked for.
    CaughtUp {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<ChangeCount, Refusal>,
    },
    /// The parts of the service, from a cell or a directory. Sent before the node first says that it is
    /// serving, and again after each change, ahead of any answer that was made after that change.
    Layout(Layout),
    /// The answer to a `Route`. It is [`Refusal::Fenced`] if the cell that was asked for takes no new streams.
    Routed {
        /// As in the request.
        request_id: u64,
        /// What the directory said, if it could be reached.
        outcome: Result<Routing, Refusal>,
    },
    /// The answer to a `Search`.
    Searched {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<Traces, Refusal>,
    },
    /// How busy the cell is. Sent a few times a second, but never by a cluster on its own.
    Load(CellLoad),
    /// The answer to a `Usage`.
    Usage {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<usage::Sheets, Refusal>,
    },
    /// The answer to a `Terminals`.
    Terminals {
        /// As in the request.
        request_id: u64,
        /// The rows that were asked for.
        outcome: Result<Vec<ListRow>, Refusal>,
    },
    /// The ledger's history, from link version 15 on. Sent before the anchor says that it is serving, and
    /// again after each new timeline.
    History(History),
    /// How many writes that history has now. Sent ahead of each answer, and a few times a second.
    Writes(u64),
    /// The answer to a `RecordEmbeddingModel`.
    EmbeddingModel {
        /// As in the request.
        request_id: u64,
        /// The digest that the ledger has for that name, or `None` while its version keeps no such record.
        outcome: Result<Option<[u8; 32]>, Refusal>,
    },
    /// Belongs to the `Report` that follows.
    Supplement(Supplement),
    /// Where the cluster's witnesses are, from link version 15 on. A gateway dials them only while no anchor
    /// serves, so that a recovery on one of them can learn of its revocations.
    Witnesses(Vec<Address>),
    /// An anchor of release 0.3 sends this only under ledger version 20, from which no gateway serves any more.
    Declined(BTreeSet<CallerId>),
    /// A part of a long list of keys, which the next `Grants` completes. From link version 16 on.
    SomeGrants(Vec<Grant>),
    /// The keys that have been added or revoked since the last were sent. From link version 16 on.
    ChangedGrants(Vec<Grant>),
    /// The ledger version that is in force, from link version 16 on. It decides which formats a gateway may write.
    LedgerVersion(u32),
    /// Whether the anchors are about to restart with another model. From link version 16 on, it is sent a few
    /// times a second while that is so, and once when it no longer is.
    ChangingModel(bool),
    /// The summaries of the replies that finish in the `Deliveries` that follow. From link version 16 on.
    Summaries(Vec<(StreamId, Summary)>),
    /// Belongs to the `Report` that follows. From link version 16 on.
    PeersGain(PeersGain),
    /// The followed streams whose long prompts this anchor is prefilling. From link version 16 on.
    Prefills(Vec<(StreamId, Prefill)>),
    /// The answer to a `ReadDocument`.
    DocumentPart {
        /// As in the request.
        request_id: u64,
        /// [`Refusal::Erased`] if the ledger has no such text.
        outcome: Result<Bytes, Refusal>,
    },
    /// What other gateways have told this anchor. From link version 17 on.
    HistoryNews(Vec<super::HistoryNews>),
    /// The highest limit that this anchor gives a reply whose request sets none. From link version 17.
    DefaultLimit(u32),
}

/// How an anchor is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Which anchor this is.
    pub anchor: AnchorId,
    /// The site that it is on.
    pub site: Site,
    /// A random number that changes whenever it restarts.
    pub boot_id: u64,
    /// The name of the model that it serves.
    pub model: String,
    /// The length of that model's context.
    pub context_tokens: u32,
    /// The size of its KV cache.
    pub cache_tokens: u64,
    /// It is in touch with a quorum, has caught up, and is not draining. If not, ask another.
    pub serving: bool,
    /// No anchor has room or time for even a short request from a caller who has nothing running.
    pub full: bool,
    /// The ledger that it holds, if any.
    pub ledger: Option<LedgerId>,
    /// Its list of members, while its replica serves.
    pub membership: Option<Membership>,
    /// What its replica is waiting for, if anything.
    pub awaited: Option<Awaited>,
}
