//! What the ledger keeps of a request, so that any gateway can describe or continue its response.

use model::Message;
use protocol::serving::SealKey;
use serde::{Deserialize, Serialize};

use crate::openai::memory_estimate::ReplySize;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSettings {
    /// A JSON object of the settings that the response repeats.
    pub(super) echo: String,
    /// A digest of the request as it was sent. It covers the ids of the responses that the request
    /// refers to, and not their text.
    pub(super) digest: [u8; 32],
    pub(super) size: ReplySize,
    pub(super) background: bool,
    pub(super) store: bool,
    /// The request's stop strings. A gateway that reads the tokens again needs them, to end the
    /// text at the same place.
    pub(super) stop: Vec<String>,
    /// The whole conversation, without `instructions`, so that a later turn needs no response but
    /// this one. Empty unless it is stored.
    pub(super) input: Vec<Message>,
}

impl StoredSettings {
    /// The key that seals this response if it is not to be stored. Only a repeat of the request can
    /// derive it again, since no disk has the API key's `secret` or the `idempotency_key`.
    pub(super) fn seal(&self, secret: &str, idempotency_key: &[u8]) -> SealKey {
        let material = protocol::encode(&(secret, idempotency_key, self.digest));
        SealKey(blake3::derive_key("draftmesh sealed response", &material))
    }
}
