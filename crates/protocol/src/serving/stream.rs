//! How a caller asks for a stream, what it is told of one, and what it can have done to one.

use std::fmt;
use std::num::NonZeroU32;

use bytes::Bytes;
use model::{Chat, Message, ReplyFormat};
use serde::{Deserialize, Serialize};

#[cfg(doc)]
use super::Refusal;
use crate::cells::Routing;
use crate::documents::Grounding;
use crate::{AccountId, AnchorId, CallerId, Position, Privacy, StreamId, StreamPrivacy};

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
    /// What the prompt gets from the library's documents. It travels in a message of its own.
    #[serde(skip)]
    pub grounding: Option<Box<Grounding>>,
    /// The least level that its history allows, which is private if the history is unknown. This too travels in
    /// a message of its own. It is no part of the request's body, since a repeat may find the history forgotten.
    #[serde(skip)]
    pub history_privacy: Privacy,
    /// For a request that can be repeated, a digest of whatever else its caller has sent that a repeat must not
    /// change. It travels in a message of its own, and counts from ledger version 23.
    #[serde(skip)]
    pub rest_digest: Option<[u8; 16]>,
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
            grounding: None,
            history_privacy: Privacy::Open,
            rest_digest: None,
        }
    }

    /// The id of its [`CacheScope`](crate::CacheScope).
    pub fn cache_scope(&self) -> u128 {
        u128::from_le_bytes(crate::digest(
            "draftmesh cache scope",
            &(self.caller, &self.cache_salt),
        ))
    }

    /// The messages without the operator's system prompt, which may change at any time. A reply can still
    /// be resumed afterwards, and a private chat stays private, because no digest includes that prompt.
    pub fn callers_messages(&self) -> &[Message] {
        self.chat.messages.get(self.operator_prompt.into()..).unwrap_or_default()
    }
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
