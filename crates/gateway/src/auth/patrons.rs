//! Patrons, who use the chat page with no API key.
//!
//! A browser makes up a secret for each chat, and sends it where a key would go. Nothing is issued
//! or stored, so every gateway knows the patron again, and no one else can reach their streams.

use axum::http::request::Parts;
use protocol::CallerId;

use crate::openai::headers::bearer_token;

/// All that the chat page needs.
const PATHS: [&str; 2] = ["/v1/chat/completions", "/v1/models"];
const PREFIX: &str = "patron-";
/// Nothing can prove that a secret is random, but it can be kept from being too short to be.
const SECRET_DIGITS: usize = 32;

/// The patron who sent `request`, if one did.
pub(crate) fn caller(request: &Parts) -> Option<CallerId> {
    let token = bearer_token(request).filter(|_| PATHS.contains(&request.uri.path()))?;
    let is_secret =
        |it: &&str| it.len() == SECRET_DIGITS && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    let secret = token.strip_prefix(PREFIX).filter(is_secret)?;
    let digest = blake3::derive_key("draftmesh patron", secret.as_bytes());
    Some(CallerId::of_patron(u64::from_le_bytes(*digest.first_chunk()?)))
}
