//! What the ledger keeps of a request, so that any gateway can describe or continue its response.

use model::Message;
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
