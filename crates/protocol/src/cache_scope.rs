//! Whose streams may share KV blocks, and the names of those blocks.

use model::{Fingerprint, Token};
use serde::{Deserialize, Serialize};

/// Streams share KV blocks only within one scope, so that no caller can tell from its TTFT what
/// another has asked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheScope {
    /// A digest of the API key or the patron's session, and of the request's `cache_salt`.
    pub id: u128,
    /// This many leading tokens are the operator's own system prompt, which is no one's secret.
    pub common_tokens: u32,
}

/// Names a full KV block, by the model's fingerprint, the scope, and every token up to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockDigest(pub [u8; 32]);

impl CacheScope {
    /// The scope of blocks that hold nothing but the operator's system prompt.
    pub const COMMON: u128 = u128::MAX;

    /// A scope with no common part.
    pub fn new(id: u128) -> Self {
        Self { id, common_tokens: 0 }
    }

    /// The scope of the block that ends at position `end`.
    pub fn of_block(&self, end: usize) -> u128 {
        if end <= self.common_tokens as usize { Self::COMMON } else { self.id }
    }
}

impl BlockDigest {
    /// What precedes the first block of every text.
    pub fn root(model: Fingerprint) -> Self {
        Self(blake3::derive_key("draftmesh KV block", &model.0))
    }

    /// The digest of the block of `tokens` that follows this one, within `scope`.
    pub fn then(&self, scope: u128, tokens: &[Token]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&scope.to_le_bytes());
        tokens.iter().for_each(|token| _ = hasher.update(&token.0.to_le_bytes()));
        Self(hasher.finalize().into())
    }
}
