//! What the ledger keeps of a request, so that any gateway can describe or continue its response.

use model::Message;
use protocol::serving::SealKey;
use serde::{Deserialize, Serialize};

use crate::opening::memory_estimate::ReplySize;

/// Marks the label of a response that [continues](StoredSettings::continues) a message.
const CONTINUES: u8 = 1;

/// Comes before the digest of the rest of the request, at the end of a label.
const REST: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSettings {
    /// A JSON object of the settings that the response repeats. It must come first, since the ledger
    /// [knows a response by it](protocol::serving::is_stored_response).
    pub(super) echo: String,
    /// A digest of the request, with its `metadata` sorted. It covers the ids of the responses that
    /// the request refers to, and not their text.
    pub(super) digest: [u8; 32],
    /// The digest with the `metadata` in the order sent, if that differs. A response that release
    /// 0.2.0 stored has this one.
    #[serde(skip)]
    pub(super) unsorted_digest: Option<[u8; 32]>,
    /// A digest of the chat's [details](model::Chat::details), such as `truncation`, which the others leave
    /// out. A response that release 0.3 stored has none.
    #[serde(skip)]
    pub(super) details_digest: Option<[u8; 8]>,
    /// A digest of all that those leave out. A response that release 0.4 stored has none.
    #[serde(skip)]
    pub(super) rest_digest: Option<[u8; 8]>,
    pub(super) size: ReplySize,
    pub(super) background: bool,
    pub(super) store: bool,
    /// The request's stop strings. A gateway that reads the tokens again needs them, to end the
    /// text at the same place.
    pub(super) stop: Vec<String>,
    /// The whole conversation, without `instructions`, so that a later turn needs no response but
    /// this one. Empty unless it is stored.
    pub(super) input: Vec<Message>,
    /// The reply is the rest of the last of those messages. Release 0.4.0 did not store this.
    #[serde(skip)]
    pub(super) continues: bool,
}

impl StoredSettings {
    /// The label of its stream. A message's encoding leaves out its reasoning, so a list of that follows
    /// the rest, with the digest of the details. Release 0.3 stops reading before both.
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut reasoning = Vec::from_iter(self.input.iter().map(|message| &message.reasoning));
        if reasoning.iter().all(|it| it.is_none()) {
            reasoning.clear();
        }
        let mut label = protocol::encode(&(self, reasoning, self.details_digest));
        label.extend(self.continues.then_some(CONTINUES));
        label.extend(self.rest_digest.iter().flat_map(|it| [REST].iter().chain(it)));
        label
    }

    /// Reads what [`Self::encode`] wrote.
    pub(super) fn decode(label: &[u8]) -> Option<Self> {
        let mut settings: Self = protocol::decode(label).ok()?;
        let rest = label.get(protocol::encoded_len(&settings)..)?;
        if !rest.is_empty() {
            let reasoning: Vec<Option<String>>;
            (reasoning, settings.details_digest) = protocol::decode(rest).ok()?;
            let length = protocol::encoded_len(&(&reasoning, settings.details_digest));
            settings.continues = rest.get(length) == Some(&CONTINUES);
            let digest =
                rest.get(length + usize::from(settings.continues)..)?.strip_prefix(&[REST]);
            settings.rest_digest = digest.and_then(<[u8]>::first_chunk).copied();
            settings.input.iter_mut().zip(reasoning).for_each(|(it, text)| it.reasoning = text);
        }
        Some(settings)
    }

    /// Adds the rest of its request, and the text of the `reasoning` items in its input.
    pub(super) fn cover_rest(&mut self, request: [u8; 16], reasoning: &[&str]) {
        self.rest_digest =
            Some(protocol::digest("draftmesh rest of a response", &(request, reasoning)));
    }

    /// Whether this request is the same as the one that was stored as `first`.
    pub(super) fn repeats(&self, first: &Self) -> bool {
        self.digests().any(|it| it == first.digest)
            && first.details_digest.is_none_or(|it| self.details_digest == Some(it))
            && first.rest_digest.is_none_or(|it| self.rest_digest == Some(it))
    }

    /// The digests that a response to this request may have. A new one gets the first.
    fn digests(&self) -> impl Iterator<Item = [u8; 32]> {
        [self.digest].into_iter().chain(self.unsorted_digest)
    }

    /// For each of those, the key that seals the response if it is not to be stored. Only a repeat of
    /// the request can derive it again, since no disk has the API key's `secret` or the `idempotency_key`.
    pub(super) fn seals(&self, secret: &str, idempotency_key: &[u8]) -> Vec<SealKey> {
        let materials = self.digests().map(|it| protocol::encode(&(secret, idempotency_key, it)));
        materials.map(|it| SealKey(blake3::derive_key("draftmesh sealed response", &it))).collect()
    }
}
