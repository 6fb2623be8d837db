//! API keys, operator keys and join tokens, as a cluster knows them.
//!
//! Only the ledger changes them. Within one ledger a grant is never removed and a revocation is never
//! undone, so copies of its [`Grants`] can be merged in any order.

mod grants;
mod merkle_set;

use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

pub use self::grants::{Grants, KeysOutline};
use crate::changes::ChangeId;
use crate::cluster::names;
use crate::{CallerId, CellId, JoinTokenId, Privacy};

const MAX_NAME_CHARACTERS: usize = 64;

/// What a secret is for. Each secret has exactly one purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Lets an application call the API.
    ApiKey,
    /// Lets a peer join and draft.
    JoinToken,
    /// Lets an operator use the dashboard.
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// For a join token: the most peers that may be joined with it, in the whole cluster.
    pub terminals: Option<NonZeroU32>,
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
    pub limits: KeyLimits,
    digest: String,
    is_revoked: bool,
}

impl Grant {
    /// Makes the grant for `secret`. It keeps only the secret's digest.
    pub fn new(name: &str, kind: Kind, limits: KeyLimits, secret: &str) -> Self {
        Self::with_digest(name, kind, limits, digest(secret))
    }

    /// Makes the grant for a secret of which only the digest is known.
    pub fn with_digest(name: &str, kind: Kind, limits: KeyLimits, digest: String) -> Self {
        Self { name: name.into(), kind, limits, digest, is_revoked: false }
    }

    /// Whether its secret is accepted.
    pub fn is_in_force(&self) -> bool {
        !self.is_revoked
    }

    /// The same grant, once it has been revoked.
    pub fn revoked(&self) -> Self {
        Self { is_revoked: true, ..self.clone() }
    }

    /// The id of whoever holds this key. It is the same on every gateway.
    pub fn caller(&self) -> CallerId {
        let id = blake3::derive_key("draftmesh caller", self.digest.as_bytes());
        CallerId::of_key(u64::from_le_bytes(*id.first_chunk().expect("a digest has 32 bytes")))
    }

    /// The id of this join token. It is the same on every anchor.
    pub fn token_id(&self) -> JoinTokenId {
        JoinTokenId(self.caller().0)
    }
}

/// Checks the name of a new key or token, or says what a name may be. Two names that differ must look
/// different, or an operator could revoke the wrong key. `.` and `..` cannot be part of a URL's path.
pub fn check_name(name: &str) -> Result<(), &'static str> {
    // Besides quotes and backslashes, `escape_debug` changes only what cannot be seen.
    let unquoted = name.replace(['"', '\'', '\\'], "");
    let is_visible = unquoted.escape_debug().eq(unquoted.chars());
    let is_plain = name.split(' ').all(|word| !word.is_empty()) && !matches!(name, "." | "..");
    (is_visible && is_plain && name.chars().count() <= MAX_NAME_CHARACTERS).then_some(()).ok_or(
        "give a name of 1 to 64 visible characters, with single spaces only between words, and \
         other than `.` or `..`",
    )
}

/// What an operator asks for through a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// Which request this is, and who made it.
    pub id: ChangeId,
    /// What to do.
    pub action: KeyAction,
}

/// An addition or a revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyAction {
    /// Put this grant in force.
    Add(Grant),
    /// Revoke whatever has this name when the ledger applies the change.
    Revoke(String),
}

/// Why a [`KeyChange`] was not made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum KeyRefusal {
    /// The request's operator key is unknown or has been revoked.
    #[error("the operator key is not in force")]
    NotAnOperator,
    /// Another key or token in force has the new one's name.
    #[error("a key or token has that name already; choose another, or revoke it first")]
    NameTaken,
    /// No operator key would be left.
    #[error(
        "that is the last operator key; first make another, with `draftmesh secrets add DIR operator-key NAME` on a server"
    )]
    LastOperatorKey,
    /// No key or token in force has the name that was to be revoked.
    #[error("no key or token has that name")]
    NoSuchName,
    /// The ledger is a cell's.
    #[error("this cluster is a cell of a larger service, so only its directory can change keys")]
    AskDirectory,
    /// The directory has the revocation, and will send it to these cells when they answer.
    #[error(
        "the key may still work in {}, which did not answer; it is revoked everywhere else, and \
         will be there too once they can be reached. Repeat this to check",
        names(.0)
    )]
    Unconfirmed(Vec<CellId>),
    /// The directory has the new key, but may have been replaced.
    #[error(
        "the directory can reach no cell, so the key may not work; once it can, revoke that name and add it again"
    )]
    NotCopied,
}

/// The digest under which a secret is stored. Every secret holds 128 random bits, so it cannot be
/// guessed and a slow password hash is not needed.
fn digest(secret: &str) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("draftmesh secret");
    hasher.update(secret.as_bytes()).finalize().to_string()
}
