//! Patrons, who use the chat page with no API key.
//!
//! A browser makes up a secret for each chat, and sends it where an API key would go. The patron's
//! id is a digest of that secret. So every gateway recognises the patron with nothing stored, and
//! no one without the secret can reach the patron's streams.

use axum::http::request::Parts;
use protocol::CallerId;

use crate::openai::headers::bearer_token;

/// The only paths that patrons may use. They are all that the chat page needs.
const PATHS: [&str; 2] = ["/v1/chat/completions", "/v1/models"];
const PREFIX: &str = "patron-";
/// The length of a patron's secret, in hexadecimal digits. The gateway cannot check that a secret
/// is random, but it can refuse one that is short enough to guess.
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
