//! What a gateway and an anchor say to each other.
//!
//! Every anchor holds a replica of the ledger, so a gateway may open or follow any stream through
//! any anchor. Each message can be repeated without harm.

mod cells;
mod chat_identity;
mod delivery;
mod limit;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use model::{Chat, ChatDetails, Message, ReplyFormat, Token};
use serde::{Deserialize, Serialize};

pub use self::cells::{CellLoad, Traces};
pub use self::chat_identity::first_turn;
pub use self::delivery::{
    Delivery, DraftCounts, DraftSource, End, Origin, Piece, PieceLogprobs, Summary,
};
pub use self::limit::Limit;
use crate::cells::{Layout, RouteRequest, Routing};
use crate::changes::ChangeCount;
use crate::cluster::{Awaited, LedgerId, Membership};
use crate::history::History;
use crate::keys::{Grant, KeyChange, KeyRefusal};
use crate::page::{Page, PageChange, PageRefusal};
use crate::report::{GatewayReport, PeersGain, Report, Supplement};
use crate::terminals::{ListRequest, ListRow, ListSource};
use crate::{
    AccountId, Address, AnchorId, CallerId, ChatTurn, Epoch, Position, Privacy, Site, StreamId,
    StreamPrivacy, usage,
};

/// A message from a gateway to an anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Start every choice of a completion, or find them if they have been started. Answered by
    /// [`ToGateway::Opened`].
    Open {
        /// Comes back with the answer.
        request_id: u64,
        /// What to start.
        opening: OpenStream,
    },
    /// Send a stream's committed tokens, now and as they come. Replaces an earlier `Follow`.
    Follow {
        /// The stream.
        stream: StreamId,
        /// The first token wanted, counted from the start of the reply.
        from: Position,
        /// As in its [`Opened`].
        key: Option<SealKey>,
    },
    /// Stop sending a stream's tokens. The stream runs on.
    Unfollow(StreamId),
    /// End a stream that no client can come back to. There is no answer.
    Cancel(StreamId),
    /// Finds, cancels or erases a stream, and never starts one. The [`ToGateway::Answer`] says what
    /// the ledger holds once that is committed: [`Refusal::Erased`] if it holds nothing.
    ///
    /// A gateway derives the stream's id from the caller's identity, so a caller can name only its
    /// own streams.
    Act {
        /// Comes back with the answer.
        request_id: u64,
        /// The stream.
        stream: StreamId,
        /// What to do.
        action: StreamAction,
        /// Who asks, so that the ledger can refuse a revoked key.
        caller: CallerId,
        /// As in the [`OpenStream`], if the caller may be repeating the request of a sealed stream.
        seal: Option<SealKey>,
        /// As in the [`OpenStream`]. A cell needs it to erase or fence a stream that it does not have.
        routing: Option<Routing>,
    },
    /// Run the tokenizer. Answered by [`ToGateway::Tokenized`].
    Tokenize {
        /// Comes back with the answer.
        request_id: u64,
        /// The account that asks. Accounts take turns at the tokenizer.
        account: AccountId,
        /// What to do.
        task: TokenizerTask,
    },
    /// Asks for a status report. Answered by [`ToGateway::Report`], unless too many are asking.
    GetReport {
        /// Comes back with the report.
        request_id: u64,
        /// List only the peers whose names hold this. With `None`, they are only counted.
        named: Option<String>,
    },
    /// This gateway's status, which the anchor adds to its own reports so that other gateways see
    /// it.
    Publish(GatewayReport),
    /// Add or revoke keys for an operator. Answered by [`ToGateway::KeysChanged`].
    ChangeKeys {
        /// Comes back with the answer.
        request_id: u64,
        /// What to change, and who asks.
        change: KeyChange,
    },
    /// Replace the chat page's settings for an operator. Answered by [`ToGateway::PageChanged`].
    ChangePage {
        /// Comes back with the answer.
        request_id: u64,
        /// The new settings, and who asks.
        change: PageChange,
    },
    /// Asks for every change of the keys and the page that has been committed so far. Answered by
    /// [`ToGateway::CaughtUp`].
    CatchUp {
        /// Comes back with the answer.
        request_id: u64,
    },
    /// Send a stream's committed tokens although another anchor does so too, in case the link to that
    /// one fails. This is independent of any `Follow`, and brings no news of migration or erasure.
    Backup {
        /// The stream.
        stream: StreamId,
        /// The first token wanted, counted from the start of the reply.
        from: Position,
        /// As in its [`Opened`].
        key: Option<SealKey>,
    },
    /// Undo a `Backup`.
    EndBackup(StreamId),
    /// Acknowledges [`ToGateway::Deliveries`]. An anchor sends only so many that are unacknowledged.
    Acknowledge {
        /// How many of those messages the gateway has taken in on this link.
        messages: u64,
        /// How long it needed for the last of them.
        took: Duration,
    },
    /// Asks a node of the directory where a stream belongs. Answered by [`ToGateway::Routed`].
    Route {
        /// Comes back with the answer.
        request_id: u64,
        /// The question.
        request: RouteRequest,
    },
    /// Asks a cell what it has on record, while the directory cannot say. Answered by [`ToGateway::Searched`].
    Search {
        /// Comes back with the answer.
        request_id: u64,
        /// Any choice of the completion to look for.
        stream: Option<StreamId>,
        /// A turn of the chat to look for.
        turn: Option<ChatTurn>,
        /// The anchor must first catch up, since the gateway will rely on a record's absence.
        is_exact: bool,
    },
    /// Reads the daily totals, or adds to them. Answered by [`ToGateway::Usage`].
    Usage {
        /// Comes back with the answer.
        request_id: u64,
        /// What to do.
        request: usage::Request,
    },
    /// Reads the list of terminals, or takes some off it. Answered by [`ToGateway::Terminals`].
    Terminals {
        /// Comes back with the answer.
        request_id: u64,
        /// Which of the anchor's two lists is meant.
        source: ListSource,
        /// What to do.
        request: ListRequest,
    },
    /// The revocations that the gateway knows of and the anchor lacks. It replaces any earlier list, and is
    /// sent only to an anchor that has sent a [`ToGateway::History`].
    Revocations(Vec<Grant>),
    /// Has the ledger record which files an embedding model's name means, unless it has a record for that
    /// name. Answered by [`ToGateway::EmbeddingModel`]. From link version 15.
    RecordEmbeddingModel {
        /// Chosen by the gateway.
        request_id: u64,
        /// What clients call the model.
        name: String,
        /// The digest of its files.
        digest: [u8; 32],
    },
    /// The [`GatewayReport::process`] of the `Publish` that follows. From link version 15.
    Process(u64),
    /// An `Open` for an idempotency key. From link version 15.
    OpenKeyed {
        /// Comes back with the answer.
        request_id: u64,
        /// What to start.
        opening: OpenStream,
        /// The id that the key has on the other APIs. Nothing is started if that is on record.
        twin: StreamId,
    },
    /// An exact `Search`, which overlooks a stream that is or was sealed. From link version 15.
    SearchStored {
        /// Comes back with the answer.
        request_id: u64,
        /// The stream to look for.
        stream: StreamId,
    },
    /// The details of the chat in the message that follows. From link version 16.
    Details(ChatDetails),
}

impl FromGateway {
    /// The first link version that has [`Self::Details`].
    pub const DETAILS_VERSION: u8 = 16;

    /// The chat of a request that may be tokenized, and that request's id.
    pub fn chat_mut(&mut self) -> Option<(u64, &mut Chat)> {
        match self {
            Self::Open { request_id, opening } | Self::OpenKeyed { request_id, opening, .. }
                if !opening.resuming =>
            {
                Some((*request_id, &mut opening.chat))
            }
            Self::Tokenize { request_id, task: TokenizerTask::Encode(chat), .. } => {
                Some((*request_id, chat))
            }
            _ => None,
        }
    }

    /// An exact `Search` for a stream alone.
    pub fn search(request_id: u64, stream: StreamId) -> Self {
        Self::Search { request_id, stream: Some(stream), turn: None, is_exact: true }
    }

    /// The nearest message that a link of this version can carry.
    pub fn for_link_version(mut self, version: u8) -> Self {
        if let Self::Act { action, .. } = &mut self
            && version < 16
        {
            *action = action.for_previous_release();
        }
        self
    }

    /// Parts an `OpenKeyed` into a plain `Open` and its twin. Any other message is left as it is.
    pub fn without_twin(self) -> (Self, Option<StreamId>) {
        match self {
            Self::OpenKeyed { request_id, opening, twin } => {
                (Self::Open { request_id, opening }, Some(twin))
            }
            other => (other, None),
        }
    }
}

/// Work for an anchor's tokenizer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TokenizerTask {
    /// Give the tokens of this chat's prompt.
    Encode(Box<Chat>),
    /// Give the text of these tokens.
    Decode(Vec<Token>),
}

/// The result of a [`TokenizerTask`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tokenized {
    /// What was encoded.
    pub tokens: Vec<Token>,
    /// What was decoded.
    pub text: String,
    /// The length of the model's context.
    pub context_tokens: u32,
}

/// What a caller can have done about a stream that it opened earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamAction {
    /// Change nothing.
    Find,
    /// End it if it is running, and keep its tokens.
    Cancel,
    /// End it and forget it, with the other [choices](StreamId::choice) of its completion. An `Open`
    /// that is still on its way will not start any of them.
    Erase,
    /// Bar its claim for ever, unless the cell has a record of it. Only the answer [`Refusal::Fenced`] means
    /// that this was done.
    Fence,
    /// As `Erase`, for a reply that its caller asks for again in another stream. Only that one then counts as a
    /// chat in the daily totals. From link version 16 and ledger version 22.
    Supersede,
}

impl StreamAction {
    /// The nearest action that release 0.3 has.
    pub fn for_previous_release(self) -> Self {
        if self == Self::Supersede { Self::Erase } else { self }
    }
}

/// A secret that a sealed reply cannot be read without.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 32]);

impl fmt::Debug for SealKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SealKey(..)")
    }
}

/// A caller's request for a completion, which has one stream for each choice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenStream {
    /// The first [choice](StreamId::choice). It is derived from the caller and its idempotency key if
    /// it gave one, and is otherwise random.
    pub stream: StreamId,
    /// Who asks.
    pub caller: CallerId,
    /// The account whose fair share the stream uses.
    pub account: AccountId,
    /// The most streams that the account may have running, these included.
    pub at_once: Option<NonZeroU32>,
    /// How many choices to make. All of them are admitted, or none. Each has the seed of the one
    /// before it, plus one.
    pub choices: u8,
    /// The name of the model that they ask for, unless any model will do.
    pub model: Option<String>,
    /// What they ask.
    #[serde(with = "model::with_strict_tools")]
    pub chat: Chat,
    /// It shares KV blocks only with the caller's other requests that have the same salt.
    pub cache_salt: Option<String>,
    /// The chat's first message is the operator's system prompt.
    pub operator_prompt: bool,
    /// Which peers may see it.
    pub privacy: Privacy,
    /// Only find the stream, and never start it. Set if the caller has already seen part of the
    /// reply, or is over its quota for new streams.
    pub resuming: bool,
    /// Set if the reply is not to be stored. The ledger seals the reply with this key when it ends, and
    /// then forgets the key.
    pub seal: Option<SealKey>,
    /// Data that a gateway will need to describe the stream later, or [the chat's id](Self::identify_by).
    pub label: Bytes,
    /// Set by a gateway that knows of a directory. A cell starts no stream without it.
    pub routing: Option<Routing>,
}

impl OpenStream {
    /// A key's request for a new stream, with no limits or options.
    pub fn new(stream: StreamId, caller: CallerId, chat: Chat) -> Self {
        Self {
            stream,
            caller,
            account: caller.into(),
            at_once: None,
            choices: 1,
            model: None,
            chat,
            cache_salt: None,
            operator_prompt: false,
            privacy: Privacy::Open,
            resuming: false,
            seal: None,
            label: Bytes::new(),
            routing: None,
        }
    }

    /// The messages without the operator's system prompt, which may change at any time. A reply can still
    /// be resumed afterwards, and a private chat stays private, because no digest includes that prompt.
    pub fn callers_messages(&self) -> &[Message] {
        self.chat.messages.get(self.operator_prompt.into()..).unwrap_or_default()
    }
}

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

/// A stream that the ledger holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opened {
    /// The anchor that runs it for now.
    pub owner: AnchorId,
    /// The name of the model that makes it, or made it.
    pub model: String,
    /// The seed that fixes its text.
    pub seed: i64,
    /// The length of its prompt.
    pub prompt_tokens: u32,
    /// When it was first opened, in seconds since 1970.
    pub created: u64,
    /// How many tokens had been committed when this answer was made.
    pub committed: Position,
    /// The stream has ended, so no more tokens will be committed.
    pub ended: bool,
    /// The level that the ledger applied. It is stricter than the request's if an earlier turn of
    /// the chat was, or if the anchors' settings were.
    pub privacy: StreamPrivacy,
    /// How to find reasoning and tool calls in its text.
    pub format: ReplyFormat,
    /// As in the [`OpenStream`]. It is empty if the stream is sealed, and the asker lacks its key.
    pub label: Bytes,
    /// The reply is not stored, and only a repeat of its request can read it.
    pub sealed: bool,
    /// What a `Follow` of a sealed stream must supply. It is set only for an asker that has shown it.
    pub key: Option<SealKey>,
}

/// Why there is no stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request can never be served.
    #[error("{message}")]
    Invalid {
        /// The field of the request that is at fault.
        field: String,
        /// What is wrong with it.
        message: String,
    },
    /// The request does not fit in the model's context.
    #[error("{message}")]
    TooLong {
        /// The field of the request to shorten.
        field: String,
        /// A message that says by how much it is too long.
        message: String,
    },
    /// The request names a model that is not served.
    #[error("there is no such model; this service has `{served}`")]
    UnknownModel {
        /// The names of the models that are served.
        served: String,
    },
    /// The stream exists, but was started by a different request with the same idempotency key.
    #[error("this idempotency key was used for a different request")]
    Conflict,
    /// The stream has been erased. A [`StreamAction`] also gets this if there never was one.
    #[error("this stream has been erased, has expired, or was lost with its servers")]
    Erased,
    /// There is no room, for anyone or for this caller.
    #[error("the service is full: {limit}")]
    Full {
        /// What there is no more of.
        limit: Limit,
        /// When there is likely to be room.
        retry_after: Duration,
    },
    /// The caller has as many streams running as it may.
    #[error("you may have {at_once} streams running at once; wait for one, or cancel it")]
    OverQuota {
        /// As in the [`OpenStream`].
        at_once: NonZeroU32,
    },
    /// There is no answer for now, as when an anchor cannot reach a quorum. The stream may or may not have
    /// been opened.
    #[error("the servers that this request needs did not answer in time; try again")]
    Unavailable,
    /// The caller's key has been revoked, although its gateway had not heard of that.
    #[error("this API key has been revoked")]
    Revoked,
    /// The request was only to find its stream, and the ledger has no trace of one.
    #[error("this stream has been erased or lost, or was never started")]
    Unknown,
    /// The cell has no record of the stream, and will never make one under the request's routing. The
    /// gateway must route the request again.
    #[error("no cell would take this request")]
    Fenced,
}

impl Refusal {
    /// The refusal of a request for a model that is not among those `served`.
    pub fn unknown_model(served: impl IntoIterator<Item = String>) -> Self {
        Self::UnknownModel { served: Vec::from_iter(served).join("`, `") }
    }
}
