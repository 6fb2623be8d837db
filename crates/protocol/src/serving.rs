//! What a gateway and an anchor say to each other.
//!
//! Every anchor holds a replica of the ledger, so a gateway may open or follow any stream through
//! any anchor. Each message can be repeated without harm.

mod limit;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use model::{Chat, Finish, Logprobs, ReplyFormat, Token, Tokenizer};
use serde::{Deserialize, Serialize};

pub use self::limit::Limit;
use crate::changes::ChangeCount;
use crate::cluster::{Awaited, LedgerId, Membership};
use crate::keys::{Grant, KeyChange, KeyRefusal};
use crate::page::{Page, PageChange, PageRefusal};
use crate::report::{GatewayReport, Report};
use crate::{
    AccountId, Address, AnchorId, CallerId, Epoch, GatewayId, Position, Privacy, ReaderId, StreamId,
};

/// A message from a gateway to an anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would only add an allocation to each `Open`")]
pub enum FromGateway {
    /// Start a stream, or find it if it has been started. Answered by [`ToGateway::Answer`].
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
    },
    /// As `Follow`, but if the stream has been [abandoned](End::Abandoned), run it again. A gateway
    /// sends this only for a client that has been connected since before the stream was abandoned.
    Revive {
        /// The stream.
        stream: StreamId,
        /// The first token wanted, counted from the start of the reply.
        from: Position,
    },
    /// Stop sending a stream's tokens. If no one follows it for a while, it is abandoned.
    Unfollow(StreamId),
    /// End a stream that no client can come back to.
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
        /// Who asks, so that the ledger can refuse a revoked key. `None` if the gateway acts for
        /// itself, to erase a stream that was not to be stored.
        caller: Option<CallerId>,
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
        /// List only the peers whose names hold this.
        named: String,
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
    /// The first message on every link. It names the holder of the streams that are opened and
    /// followed through that link. It is sent again if the gateway takes a new id.
    Hello {
        /// The gateway's id.
        gateway: GatewayId,
        /// Which of its connections this link is for. Each has one link at a time.
        connection: usize,
        /// As in [`Ticks`](Self::Ticks).
        ticks: u64,
    },
    /// The part of a [`ToGateway::Abandoned`] that no client of this gateway waits for.
    Release(Vec<(StreamId, Epoch)>),
    /// The part of a [`ToGateway::Neighbours`] whose processes have ended.
    Exited(Vec<Exit>),
    /// A count that grows while the gateway is linked, and is sent on every link whenever it does.
    /// It shows an anchor that a copy of this process has fallen behind, or runs beside it.
    Ticks(u64),
}

/// What a node on its machine can see of a gateway whose process has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Exit {
    /// The gateway whose lock is free.
    pub gateway: GatewayId,
    /// Whether it is known to have had a link to a serving anchor when it last ran.
    pub was_linked: bool,
    /// The last count that it reached, as in [`FromGateway::Ticks`], if that is known.
    pub ticks: Option<u64>,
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
    /// Note that it is not to be stored, and that it must be kept while this reader is present.
    Attach(ReaderId),
    /// Note that a reader of an unstored stream is done. Its `Attach` is ignored if it comes later.
    Detach {
        /// As in the `Attach`.
        reader: ReaderId,
        /// How far it got.
        sent: Sent,
    },
    /// Note that a client of this gateway is about to read its tokens. If it is unfinished, it is then not
    /// given up before that gateway has been asked. The reader is as in [`OpenStream::reader`].
    Hold(GatewayId, Option<ReaderId>),
}

/// What a reader of an unstored stream had been sent when it was done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sent {
    /// Its client left, or was refused, before the [`StreamAction::Attach`] had been answered. So it may be
    /// older than any other reader.
    Nothing,
    /// Its client was still there when it had been attached, and has the grace period to return.
    Part,
    /// The whole reply, so the stream can be erased.
    Everything,
}

/// A caller's request for a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenStream {
    /// Derived from the caller and its idempotency key if it gave one; otherwise random.
    pub stream: StreamId,
    /// Who asks.
    pub caller: CallerId,
    /// The account whose fair share the stream uses.
    pub account: AccountId,
    /// The most streams that the account may have running, this one included.
    pub at_once: Option<NonZeroU32>,
    /// How many [choices](StreamId::choice) its completion has, this one included.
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
    /// Run it to its end even if no one follows it.
    pub background: bool,
    /// The reader that will be [attached](StreamAction::Attach), if the stream is not to be stored and its
    /// client can come back for it.
    pub reader: Option<ReaderId>,
    /// Data that a gateway will need to describe the stream later. The ledger stores it without
    /// reading it.
    pub label: Bytes,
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
            background: false,
            reader: None,
            label: Bytes::new(),
        }
    }
}

/// A message from an anchor to a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToGateway {
    /// The anchor's status. It is the first message, and is sent again whenever it changes.
    Status(Status),
    /// The answer to an `Open` or an `Act`.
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
    /// A followed stream is not in the ledger: it has been erased.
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
    /// Every key that the ledger has. Sent before the anchor first says that it is serving, and
    /// again whenever the keys change.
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
    /// The answer to a `CatchUp`. It follows the `Grants` and the `Page` that were asked for.
    CaughtUp {
        /// As in the request.
        request_id: u64,
        /// What the ledger said, if it could be reached.
        outcome: Result<ChangeCount, Refusal>,
    },
    /// Abandoned streams that this gateway has opened or followed, with their last epochs. This is
    /// repeated until the gateway has released each of them, or had it revived.
    Abandoned(Vec<(StreamId, Epoch)>),
    /// Other gateways on this gateway's machine that have not been seen to exit.
    Neighbours(Vec<GatewayId>),
    /// Another process has this gateway's id, since a virtual machine was copied while it ran.
    /// The gateway is to take a new one.
    Copied {
        /// The id that both have.
        gateway: GatewayId,
        /// A number that the other process is not told.
        nonce: u64,
    },
    /// What the ledger has heard under this gateway's id. If that is more than the gateway has said,
    /// another process has said it, and this is to be taken as [`Copied`](Self::Copied).
    Heard {
        /// The id.
        gateway: GatewayId,
        /// The highest count of [`FromGateway::Ticks`] on each connection.
        ticks: BTreeMap<usize, u64>,
        /// A number that no other process is told.
        nonce: u64,
    },
}

/// How an anchor is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Which anchor this is.
    pub anchor: AnchorId,
    /// A random number that changes whenever it restarts.
    pub boot_id: u64,
    /// How long it lets a stream run with no reader.
    pub grace: Duration,
    /// The name of the model that it serves.
    pub model: String,
    /// It is in touch with a quorum, has caught up, and is not draining. If not, ask another.
    pub serving: bool,
    /// No anchor has room for even a short request from a caller who has nothing running.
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
    /// It has been [abandoned](End::Abandoned) and may yet be revived, so it has not ended.
    pub abandoned: bool,
    /// It is abandoned, and the gateway whose `Open` or `Hold` this answers had asked for it before that.
    pub held_by_asker: bool,
    /// The level that the ledger applied. It is stricter than the request's if an earlier turn of
    /// the chat was.
    pub privacy: Privacy,
    /// How to find reasoning and tool calls in its text.
    pub format: ReplyFormat,
    /// As in the [`OpenStream`].
    pub label: Bytes,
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
        /// The name of the model that is served.
        served: String,
    },
    /// The stream exists, but was started by a different request with the same idempotency key.
    #[error("this idempotency key was used for a different request")]
    Conflict,
    /// The stream existed and has been erased, or was to be resumed and is unknown.
    #[error("this stream has been erased")]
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
    /// This anchor could not reach a quorum. The stream may or may not have been opened.
    #[error("the ledger has no quorum")]
    Unavailable,
    /// The caller's key has been revoked, although its gateway had not heard of that.
    #[error("this API key has been revoked")]
    Revoked,
}

/// Committed tokens of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    /// The stream.
    pub stream: StreamId,
    /// Where the first piece belongs, counted from the start of the reply.
    pub from: Position,
    /// The tokens, in order.
    pub pieces: Vec<Piece>,
    /// Set if no token will follow these. A finished reply's last piece always comes with its end.
    pub end: Option<End>,
}

/// A token and its text, so that a gateway needs no tokenizer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The token.
    pub token: Token,
    /// Its bytes, which may end inside a UTF-8 character.
    pub bytes: Vec<u8>,
    /// If the request asked for them.
    pub logprobs: Option<Box<PieceLogprobs>>,
    /// If the request asked for it.
    pub origin: Option<Origin>,
}

/// Which anchor produced a token, and who drafted it. Unlike the token itself, this can differ from
/// one run to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The anchor that decided it.
    pub anchor: AnchorId,
    /// Whose draft token it equalled, if anyone's.
    pub drafted_by: Option<DraftSource>,
}

/// Who made a draft token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DraftSource {
    /// A peer.
    Peer,
    /// The anchor's own draft model, or a grammar that allowed no other token.
    Anchor,
}

/// A token's [`Logprobs`], with bytes in place of tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PieceLogprobs {
    /// The log probability of the chosen token.
    pub logprob: f32,
    /// The likeliest tokens in its place, best first.
    pub top: Vec<(Vec<u8>, f32)>,
}

/// How a stream ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The reply is complete.
    Finished(Finish, DraftCounts),
    /// It was cancelled, and the reply is not complete.
    Cancelled,
    /// Every anchor that ran it crashed, so it is not run again.
    Deadly,
    /// No gateway followed it for the grace period, and the reply is not complete. This is the only
    /// end that can be undone, by [`FromGateway::Revive`]. It becomes `Cancelled` once no gateway can
    /// have a client for it.
    Abandoned,
}

/// Statistics of a stream's drafts, counted only on the anchor that finished it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftCounts {
    /// Passes that gave it tokens.
    pub passes: u32,
    /// Draft tokens that entered a pass.
    pub drafted: u32,
    /// Those of them that were accepted.
    pub accepted: u32,
    /// How many passes accepted no draft token, one, two and so on.
    pub passes_by_accepted: [u32; LONGEST_RUN],
}

/// A pass that gives a stream more tokens than this counts as several, so that the counts add up.
const LONGEST_RUN: usize = 32;

impl Piece {
    /// Looks up the bytes of a token, and of its alternatives.
    pub fn new(token: Token, logprobs: Option<&Logprobs>, tokenizer: &dyn Tokenizer) -> Self {
        let bytes = |token| tokenizer.bytes(token).to_vec();
        let logprobs = logprobs.map(|Logprobs { logprob, top }| {
            let top = top.iter().map(|&(token, logprob)| (bytes(token), logprob)).collect();
            Box::new(PieceLogprobs { logprob: *logprob, top })
        });
        Self { token, bytes: bytes(token), logprobs, origin: None }
    }
}

impl DraftCounts {
    /// Counts a pass that verified `drafted` draft tokens and gave the stream `tokens`.
    pub fn count_pass(&mut self, drafted: usize, tokens: &[Token]) {
        self.drafted += drafted as u32;
        for run in tokens.chunks(LONGEST_RUN) {
            let accepted = run.len() - 1;
            self.passes += 1;
            self.accepted += accepted as u32;
            self.passes_by_accepted[accepted] += 1;
        }
    }
}
