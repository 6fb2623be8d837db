//! What the holder of one key or token may do.

use std::fmt;
use std::num::NonZeroU32;

use protocol::{CallerId, JoinTokenId, Privacy};
use serde::{Deserialize, Serialize};

/// What a secret is for. None serves two purposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// The API.
    ApiKey,
    /// Drafting.
    JoinToken,
    /// The operator's pages.
    OperatorKey,
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::ApiKey => "api-key",
            Self::JoinToken => "join-token",
            Self::OperatorKey => "operator-key",
        })
    }
}

/// The limits on a secret. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyLimits {
    /// For an API key: the least privacy that its streams have.
    pub privacy: Privacy,
    /// For an API key: the most streams that it may have running, and requests at one gateway.
    pub at_once: Option<NonZeroU32>,
    /// For an API key: the most requests that one gateway takes from it in a minute.
    pub per_minute: Option<NonZeroU32>,
    /// For a join token: its peers may see streams that are limited to trusted peers.
    pub trusted: bool,
}

/// All that a cluster keeps of one key or token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// What the operator calls it.
    pub name: String,
    /// What it is for.
    pub kind: Kind,
    /// Its limits.
    #[serde(alias = "terms")]
    pub limits: KeyLimits,
    pub(crate) digest: String,
}

impl Grant {
    /// The grant that `secret` will be known by.
    pub fn new(name: &str, kind: Kind, limits: KeyLimits, secret: &str) -> Self {
        Self { name: name.into(), kind, limits, digest: digest(secret) }
    }

    /// Its holder, who has the same id on every gateway.
    pub fn caller(&self) -> CallerId {
        let id = blake3::derive_key("draftmesh caller", self.digest.as_bytes());
        CallerId::of_key(u64::from_le_bytes(*id.first_chunk().expect("a digest has 32 bytes")))
    }

    /// The same id, for a join token.
    pub fn token_id(&self) -> JoinTokenId {
        JoinTokenId(self.caller().0)
    }
}

/// Every secret holds 128 random bits, so a slow hash would add nothing.
pub(crate) fn digest(secret: &str) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("draftmesh secret");
    hasher.update(secret.as_bytes()).finalize().to_string()
}
