//! What a gateway says to an anchor.

use std::time::Duration;

use model::{Chat, ChatDetails};
use serde::{Deserialize, Serialize};

use super::{HistoryNews, OpenStream, SealKey, StreamAction, TokenizerTask};
#[cfg(doc)]
use super::{Opened, Refusal, ToGateway};
use crate::cells::{RouteRequest, Routing};
use crate::documents::{DocumentChange, Grounding, TextDigest};
use crate::keys::{Grant, KeyChange};
use crate::page::PageChange;
use crate::report::GatewayReport;
use crate::terminals::{ListRequest, ListSource};
use crate::{AccountId, CallerId, ChatTurn, Position, Privacy, StreamId, usage};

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
    /// The grounding of the `Open` that follows. From link version 16.
    Grounding(Box<Grounding>),
    /// Adds or removes a document for an operator. Answered by `PageChanged`. From link version 16.
    ChangeDocument {
        /// Comes back with the answer.
        request_id: u64,
        /// What to change, and who asks.
        change: DocumentChange,
    },
    /// Asks for a part of a document's text. Answered by `DocumentPart`. From link version 16.
    ReadDocument {
        /// Comes back with the answer.
        request_id: u64,
        /// The text.
        digest: TextDigest,
        /// The part's number, from 0.
        part: usize,
    },
    /// Replaces the [pending](Routing::pending) routing of an `Open` that has yet to be answered. From ledger
    /// version 22.
    Level {
        /// As in the `Open`.
        request_id: u64,
        /// What the directory has said, or the default if it has not answered.
        routing: Routing,
    },
    /// The [`OpenStream::history_privacy`] of the `Open` that follows. From link version 17.
    HistoryPrivacy(Privacy),
    /// News for the anchor to pass on to its other gateways. There is no answer. From link version 17.
    HistoryNews(HistoryNews),
    /// The [`OpenStream::rest_digest`] of the `Open` that follows. From link version 17.
    RestDigest([u8; 16]),
}

impl FromGateway {
    /// The [`OpenStream::rest_digest`] of a request that opens a stream.
    pub fn rest_digest_mut(&mut self) -> Option<&mut Option<[u8; 16]>> {
        match self {
            Self::Open { opening, .. } | Self::OpenKeyed { opening, .. } => {
                Some(&mut opening.rest_digest)
            }
            _ => None,
        }
    }

    /// The chat of a request that may be tokenized or compared, and that request's id.
    pub fn chat_mut(&mut self) -> Option<(u64, &mut Chat)> {
        match self {
            Self::Open { request_id, opening } | Self::OpenKeyed { request_id, opening, .. } => {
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
