//! What the ledger keeps of a request, so that any gateway can describe its response.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ApiError;

/// Every anchor holds every label for as long as its response is kept.
const MAX_BYTES: usize = 1024;

/// The settings that a response repeats. The input and instructions are not among them: the ledger
/// forgets a prompt when its reply ends.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSettings {
    pub(super) temperature: f32,
    pub(super) top_p: f32,
    pub(super) max_output_tokens: Option<u32>,
    pub(super) background: bool,
    pub(super) store: bool,
    pub(super) metadata: BTreeMap<String, String>,
    /// A gateway that reads the tokens again must cut the text where the first did.
    pub(super) stop: Vec<String>,
}

impl StoredSettings {
    pub(super) fn encode(&self) -> Result<Vec<u8>, ApiError> {
        Some(protocol::encode(self)).filter(|bytes| bytes.len() <= MAX_BYTES).ok_or_else(|| {
            let message =
                format!("`metadata` and `stop` must together fit in about {MAX_BYTES} bytes");
            ApiError::invalid(if self.metadata.is_empty() { "stop" } else { "metadata" }, message)
        })
    }
}
