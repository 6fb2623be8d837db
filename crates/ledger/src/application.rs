//! A caller's request, as the ledger is asked to record it.

use std::num::NonZeroU32;
use std::sync::Arc;

use model::{Request, Role};
use protocol::serving::Opening;
use protocol::{CallerId, ChatId, Privacy, StreamId};
use serde::{Deserialize, Serialize};

/// Tells a repeat of a request from another request under the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BodyDigest([u8; 16]);

/// A request for a stream, tokenized and digested.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Application {
    pub(crate) stream: StreamId,
    pub(crate) caller: CallerId,
    pub(crate) at_once: Option<NonZeroU32>,
    pub(crate) body: BodyDigest,
    pub(crate) chat: ChatId,
    /// The conversation holds an earlier reply, which some anchor may still have in its cache.
    pub(crate) later_turn: bool,
    pub(crate) privacy: Privacy,
    pub(crate) resuming: bool,
    pub(crate) background: bool,
    pub(crate) label: Vec<u8>,
    pub(crate) request: Arc<Request>,
    /// The cache that it takes however short it is. Set by the ledger that opens it.
    pub(crate) slot_tokens: u64,
}

impl Application {
    /// `request` is the opening's chat, prepared with the stream's [`fallback_seed`].
    pub fn new(opening: &Opening, request: Request) -> Self {
        let Opening { stream, caller, ref chat, privacy, resuming, background, ref label, .. } =
            *opening;
        let first_question = chat.messages.iter().position(|message| message.role == Role::User);
        let (first_turn, rest) = chat.messages.split_at(first_question.map_or(0, |at| at + 1));
        Self {
            stream,
            caller,
            at_once: opening.at_once,
            body: BodyDigest(digest("draftmesh request body", &(caller, chat, privacy, label))),
            chat: ChatId(u64::from_le_bytes(digest("draftmesh chat", &(caller, first_turn)))),
            later_turn: rest.iter().any(|message| message.role == Role::Assistant),
            privacy,
            resuming,
            background,
            label: label.clone(),
            request: Arc::new(request),
            slot_tokens: 0,
        }
    }

    /// The most cache that the stream can come to need, in tokens.
    pub(crate) fn reservation(&self) -> u64 {
        let text = self.request.prompt.len() as u64 + u64::from(self.request.max_tokens);
        text.max(self.slot_tokens)
    }
}

/// The seed of a request that names none.
///
/// It follows from the stream's id, so that even a repeat which the ledger has forgotten yields the
/// same text. The id cannot be worked out from it, for peers get a key made from the seed.
pub fn fallback_seed(stream: StreamId) -> i64 {
    // JavaScript clients would round a larger one.
    const EXACT_IN_JSON: i64 = (1 << 53) - 1;
    i64::from_le_bytes(digest("draftmesh fallback seed", &stream)) & EXACT_IN_JSON
}

fn digest<const BYTES: usize>(purpose: &str, value: &impl Serialize) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    hasher.update(&protocol::encode(value)).finalize_xof().fill(&mut bytes);
    bytes
}
