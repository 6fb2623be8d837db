//! The text of a key or a join token.
//!
//! A join token is a secret, a dot, and the certificate of the cluster's authority. With the whole
//! certificate, rather than its fingerprint, any TLS library's ordinary checks tell an anchor from an
//! impostor, and they do so before the token is sent.
//!
//! Once certificates have been revoked, the secret ends with `-g` and the oldest generation that is still valid.
//! A terminal keeps its token through any wipe, so it then refuses the revoked ones from its first connection.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

use crate::Kind;

/// A new secret for the cluster whose `authority` this is, in DER.
pub fn new_secret(kind: Kind, authority: &[u8]) -> String {
    let random = rand::random::<u128>();
    match kind {
        Kind::ApiKey => format!("sk-{random:032x}"),
        Kind::OperatorKey => format!("operator-{random:032x}"),
        Kind::JoinToken => {
            format!("join-{random:032x}.{}", BASE64_URL_SAFE_NO_PAD.encode(authority))
        }
    }
}

/// Has a new join token say that the generations before `oldest_valid` are revoked. A key stays as it is.
pub fn with_oldest_valid(secret: String, oldest_valid: u32) -> String {
    match secret.split_once('.').filter(|_| oldest_valid > 0) {
        Some((random, authority)) => format!("{random}-g{oldest_valid}.{authority}"),
        None => secret,
    }
}

/// The oldest generation of certificates that was valid when a join token was made.
pub fn oldest_valid_in(join_token: &str) -> u32 {
    let generation = || join_token.split_once('.')?.0.split_once("-g")?.1.parse().ok();
    generation().unwrap_or(0)
}

/// Whether `text` begins as a new API key or operator key would.
pub fn looks_like_key(text: &str) -> bool {
    text.starts_with("sk-") || text.starts_with("operator-")
}

/// The certificate that a join token carries, in DER.
pub fn authority_in(join_token: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(join_token.split_once('.')?.1).ok()
}
