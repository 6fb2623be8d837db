//! A caller's request, as the ledger records it.

use std::num::NonZeroU32;
use std::sync::Arc;

use bytes::Bytes;
use model::{Chat, Fingerprint, PromptVersion, Request};
use protocol::cells::Routing;
use protocol::cells::leases::Shortage;
use protocol::drafting::TicketKey;
use protocol::serving::{OpenStream, Origin, SealKey, label_after_dropping};
use protocol::{AccountId, CacheScope, CellId, ChatId, ChatTurn, Privacy, StreamId, digest};
use serde::{Deserialize, Serialize};

use crate::text::reply_bytes;

/// The memory that a stream's record and its index entries take, whatever the stream holds.
pub(crate) const STREAM_BYTES: u64 = 880;

/// A digest of a request's body. It shows whether a request with a known `Idempotency-Key` is a
/// true repeat or a different request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BodyDigest(pub(crate) [u8; 16]);

/// All that is needed to find the stream that a request repeats. Making it needs no tokenizer.
#[derive(Clone, Copy, Debug)]
pub struct Lookup {
    pub(crate) stream: StreamId,
    pub(crate) account: AccountId,
    pub(crate) choices: u8,
    pub(crate) body: BodyDigest,
    pub(crate) former_chat: ChatId,
    pub(crate) seal: Option<SealKey>,
    pub(crate) resuming: bool,
    pub(crate) routing: Option<Routing>,
    pub(crate) twin: Option<StreamId>,
}

impl Lookup {
    /// The lookup for a request.
    pub fn of(opening: &OpenStream) -> Self {
        let OpenStream { stream, account, choices, seal, resuming, routing, .. } = *opening;
        let body = BodyDigest::of(opening, &callers_chat(opening));
        let former_chat = opening.turn().former_chat;
        Self { stream, account, choices, body, former_chat, seal, resuming, routing, twin: None }
    }
}

/// What a [`BodyDigest`] covers. Each form has a part in common with the others, so that a reply which an earlier
/// release began can still be repeated.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// All its bytes are a digest of the chat's encoding, the caller, the privacy and the label.
    Plain,
    /// It has eight of those bytes, a mark, and four bytes for the chat's [details](Chat::details).
    WithDetails,
    /// The same, but the second four bytes also cover the [rest](OpenStream::rest_digest) of the request.
    Whole,
}

impl BodyDigest {
    const MARK_OF_DETAILS: [u8; 4] = *b"\xfedt\x01";
    const MARK_OF_WHOLE: [u8; 4] = *b"\xfedt\x02";

    fn of(opening: &OpenStream, chat: &Chat) -> Self {
        let OpenStream { caller, privacy, label, resuming, rest_digest, .. } = opening;
        let plain: [u8; 16] = digest("draftmesh request body", &(caller, chat, privacy, label));
        let details = || -> [u8; 4] { digest("draftmesh request details", &chat.details()) };
        let mut bytes = plain;
        if let Some(rest) = rest_digest {
            let whole: [u8; 4] = digest("draftmesh whole request", &(plain, rest));
            bytes[4..].copy_from_slice(&[whole, Self::MARK_OF_WHOLE, details()].concat());
        } else if chat.settings.prompt_version >= PromptVersion::V2 && !resuming {
            // Release 0.4 sends a resume without its details.
            bytes[8..].copy_from_slice(&[Self::MARK_OF_DETAILS, details()].concat());
        }
        Self(bytes)
    }

    fn form(self) -> Form {
        match self.0[8..12].try_into() {
            Ok(Self::MARK_OF_DETAILS) => Form::WithDetails,
            Ok(Self::MARK_OF_WHOLE) => Form::Whole,
            _ => Form::Plain,
        }
    }

    /// Whether two requests are the same, in all that both digests cover.
    pub(crate) fn matches(self, other: Self) -> bool {
        let forms = [self.form(), other.form()];
        if forms[0] == forms[1] {
            return self == other;
        }
        let common = if forms.contains(&Form::Whole) { 4 } else { 8 };
        self.0[..common] == other.0[..common]
            && (forms.contains(&Form::Plain) || self.0[12..] == other.0[12..])
    }
}

fn callers_chat(opening: &OpenStream) -> Chat {
    Chat { messages: opening.callers_messages().into(), ..opening.chat.clone() }
}

/// What the directory has said of the chat of one request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LevelAnswer {
    pub stream: StreamId,
    /// An idempotency key may have started a turn of another chat, which this answer is not about.
    pub body: BodyDigest,
    /// As in the request's [`ChatTurn`](protocol::ChatTurn). The log may have another id in its place.
    pub former_chat: ChatId,
    pub routing: Routing,
}

impl LevelAnswer {
    /// The answer to the question that a gateway has asked for `request`.
    pub(crate) fn to(request: Lookup, routing: Routing) -> Self {
        let Lookup { stream, body, former_chat, .. } = request;
        Self { stream, body, former_chat, routing }
    }
}

/// A request for a stream, with tokens in place of its text and digests in place of names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamRequest {
    pub(crate) stream: StreamId,
    pub(crate) account: AccountId,
    pub(crate) at_once: Option<NonZeroU32>,
    pub(crate) choices: u8,
    pub(crate) body: BodyDigest,
    /// These two are as in a [`ChatTurn`].
    pub(crate) chat: ChatId,
    pub(crate) former_chat: ChatId,
    pub(crate) cache_scope: CacheScope,
    pub(crate) privacy: Privacy,
    pub(crate) resuming: bool,
    pub(crate) seal: Option<SealKey>,
    pub(crate) routing: Option<Routing>,
    pub(crate) label: Bytes,
    pub(crate) generation: Arc<Request>,
    /// When it was submitted, in seconds since 1970.
    pub(crate) created: u64,
    /// The number that it [was given](Self::numbered_after) as it became pending. A stream's id may be
    /// used again by another request, but this number never is.
    pub(crate) submission: u64,
    pub(crate) ticket_key: TicketKey,
    /// The model that it was tokenized for, once it has been submitted.
    pub(crate) model: Option<Fingerprint>,
    /// The name by which the caller asked for the model. If it gave none, the anchor that submits
    /// the request fills in its own.
    pub(crate) model_name: Option<String>,
    /// The most memory that the ledger can come to need for one choice and its reply.
    pub(crate) most_bytes: u64,
    /// The id that its idempotency key has on the other APIs. A command carries it beside the request, and
    /// the state does not keep it.
    #[serde(skip)]
    pub(crate) twin: Option<StreamId>,
    /// The id that an earlier release gave its chat, if neither of the two above is that. It is not logged.
    #[serde(skip)]
    pub(crate) third_chat: Option<ChatId>,
    /// Its chat has had an earlier turn. Only the anchor that submits it knows that.
    #[serde(skip)]
    pub(crate) is_later_turn: bool,
    /// Its gateway does not know its history to be open. This too is not logged.
    #[serde(skip)]
    pub(crate) has_unknown_history: bool,
}

impl StreamRequest {
    /// What this request lacks if `cell` has no place for it, and its key's limit, if there is one.
    pub fn shortage_in(&self, cell: CellId) -> Option<(Shortage, NonZeroU32)> {
        let (places, stream) = (self.choices.into(), Some(self.stream));
        Some((Shortage { cell, account: self.account, places, stream }, self.at_once?))
    }

    /// Builds the ledger's form of a request. `generation` is its chat, tokenized with the stream's
    /// [`fallback_seed`]. `common_tokens` is as in [`CacheScope`].
    pub fn new(opening: &OpenStream, generation: Request, common_tokens: u32) -> Self {
        let OpenStream { stream, resuming, seal, routing, .. } = *opening;
        let label = opening.recorded_label();
        let ChatTurn { chat, former_chat, privacy } = opening.turn();
        let privacy = privacy.max(routing.and_then(|it| it.chat_privacy).unwrap_or_default());
        let has_unknown_history = opening.has_unknown_history();
        let privacy =
            if has_unknown_history { privacy } else { privacy.max(opening.history_privacy) };
        let most_bytes = most_bytes(label, &generation);
        Self {
            stream,
            account: opening.account,
            at_once: opening.at_once,
            choices: opening.choices.clamp(1, StreamId::MAX_CHOICES),
            body: BodyDigest::of(opening, &callers_chat(opening)),
            chat,
            former_chat,
            cache_scope: CacheScope { id: opening.cache_scope(), common_tokens },
            privacy,
            resuming,
            seal,
            routing,
            label: label.clone(),
            generation: Arc::new(generation),
            created: 0,
            submission: 0,
            ticket_key: TicketKey::default(),
            model: None,
            model_name: opening.model.clone(),
            most_bytes,
            twin: None,
            third_chat: opening.turn_with_third_id().map(|it| it.former_chat),
            is_later_turn: !opening.is_first_turn(),
            has_unknown_history,
        }
    }

    /// Records that so many of the chat's `messages` were dropped to make it fit.
    pub fn after_dropping(self, messages: u32) -> Self {
        let label = label_after_dropping(self.label, messages);
        Self { most_bytes: most_bytes(&label, &self.generation), label, ..self }
    }

    /// Has the request refused if it is new, and `twin` is on record.
    pub fn with_twin(self, twin: Option<StreamId>) -> Self {
        Self { twin, ..self }
    }

    /// Numbers the request by a digest of itself and of the `last` number. The leader can then decide it
    /// before it is pending: if the leader foresaw the wrong number, its decision names no request at all.
    pub(crate) fn numbered_after(self, last: u64) -> Self {
        Self {
            submission: u64::from_le_bytes(digest("draftmesh submission", &(last, &self))),
            ..self
        }
    }

    /// Ties the request to the model whose tokenizer made its prompt.
    pub(crate) fn bind_to(&mut self, model: Fingerprint, name: &str) {
        self.model = Some(model);
        self.most_bytes += self.model_name.get_or_insert_with(|| name.into()).len() as u64;
    }

    pub(crate) fn lookup(&self) -> Lookup {
        let Self {
            stream, account, choices, body, former_chat, seal, resuming, routing, twin, ..
        } = *self;
        Lookup { stream, account, choices, body, former_chat, seal, resuming, routing, twin }
    }

    pub(crate) fn turn(&self) -> ChatTurn {
        let Self { chat, former_chat, privacy, .. } = *self;
        ChatTurn { chat, former_chat, privacy }
    }

    /// The request of each choice, which has its own id, seed and ticket key.
    pub(crate) fn each_choice(&self) -> impl Iterator<Item = Self> {
        (0..self.choices).map(|index| match index {
            0 => self.clone(),
            _ => {
                let seed = self.generation.seed.wrapping_add(index.into());
                Self {
                    stream: self.stream.choice(index),
                    generation: Arc::new(self.generation.with_seed(seed)),
                    ticket_key: TicketKey(digest(
                        "draftmesh choice's ticket key",
                        &(self.ticket_key, index),
                    )),
                    ..self.clone()
                }
            }
        })
    }

    pub(crate) fn is_stored_response(&self) -> bool {
        protocol::serving::is_stored_response(&self.label, self.seal.is_some())
    }

    /// How many tokens of an ordinary prompt take as long as so many `tokens` of this one.
    pub(crate) fn prefill_work(&self, tokens: u64) -> u64 {
        tokens * protocol::LoadReport::scoring_weight(&self.generation) as u64
    }

    pub(crate) fn prompt_tokens(&self) -> u64 {
        self.generation.prompt.len() as u64
    }

    /// How much of a prefill that ends with the `text_tokens` so far is not the operator's system prompt.
    pub(crate) fn callers_part(&self, prefill_tokens: u64, text_tokens: u64) -> u64 {
        prefill_tokens.min(text_tokens.saturating_sub(self.cache_scope.common_tokens.into()))
    }

    /// The most KV cache that the stream can come to need, in whole blocks of `block_tokens`.
    pub(crate) fn reservation(&self, block_tokens: u64) -> u64 {
        let longest = self.prompt_tokens() + u64::from(self.generation.max_tokens);
        longest.next_multiple_of(block_tokens.max(1))
    }
}

/// The most memory that one choice and its reply can come to need, without the model's name.
pub(crate) fn most_bytes(label: &[u8], generation: &Request) -> u64 {
    let longest = generation.longest_record();
    let origins = usize::from(generation.extras.origins) * longest * size_of::<Origin>();
    STREAM_BYTES
        + (label.len() + protocol::encoded_len(generation) + origins) as u64
        + reply_bytes(generation.prompt.len(), None)
        + reply_bytes(longest, generation.logprobs.map(usize::from))
}

/// The seed for a request that does not give one.
///
/// The seed is derived from the stream's id, so a repeated request gets the same text even if the
/// ledger has forgotten the first. The derivation is one-way, because peers are sent a key made
/// from the seed and must not learn the id.
pub fn fallback_seed(stream: StreamId) -> i64 {
    // Keeps the seed within 53 bits, since JavaScript clients would round a larger number.
    const EXACT_IN_JSON: i64 = (1 << 53) - 1;
    i64::from_le_bytes(digest("draftmesh fallback seed", &stream)) & EXACT_IN_JSON
}
