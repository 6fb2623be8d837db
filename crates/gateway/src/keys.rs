//! Who may ask.

use std::collections::BTreeSet;

use protocol::CallerId;

/// The API keys that a gateway accepts. It keeps only their digests, so the time that a look-up
/// takes says nothing about a key.
#[derive(Clone, Debug)]
pub struct ApiKeys(BTreeSet<[u8; 32]>);

impl ApiKeys {
    /// Accepts each of `keys`, without the space around it. Blank ones are skipped.
    pub fn new<'a>(keys: impl IntoIterator<Item = &'a str>) -> Self {
        Self(keys.into_iter().map(str::trim).filter(|key| !key.is_empty()).map(digest).collect())
    }

    /// The holder of `key`, who has the same id on every gateway.
    pub(crate) fn caller(&self, key: &str) -> Option<CallerId> {
        let digest = self.0.get(&digest(key))?;
        Some(CallerId(u64::from_le_bytes(*digest.first_chunk()?)))
    }
}

fn digest(key: &str) -> [u8; 32] {
    blake3::derive_key("draftmesh api key", key.as_bytes())
}
