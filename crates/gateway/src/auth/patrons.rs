//! Patrons, who use the chat page with no API key.
//!
//! A browser makes up a secret for each chat, and sends it where an API key would go. The patron's
//! id is a digest of that secret. So every gateway recognises the patron with nothing stored, and
//! no one without the secret can reach the patron's streams.
//!
//! End chat must also erase the chats of tabs that have been closed, so something of each chat has to be
//! kept where all tabs can read it. That is its *eraser*, a credential that can only erase.

use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use protocol::CallerId;

use crate::http::error::ApiError;
use crate::http::headers::{AGREED_TERMS, bearer_token};
use crate::upstream::KnownPage;

/// The only paths that patrons may use. They are all that the chat page needs.
const PATHS: [&str; 2] = ["/v1/chat/completions", "/v1/models"];
const PREFIX: &str = "patron-";
const ERASER_PREFIX: &str = "eraser-";
/// The length of a patron's secret, in hexadecimal digits. The gateway cannot check that a secret
/// is random, but it can refuse one that is short enough to guess.
const SECRET_DIGITS: usize = 32;

/// The patron who sent `request`, if one did.
pub(crate) fn caller(request: &Parts) -> Option<CallerId> {
    let token = bearer_token(request).filter(|_| PATHS.contains(&request.uri.path()))?;
    if let Some(id) = token.strip_prefix(ERASER_PREFIX).filter(|_| request.method == Method::DELETE)
    {
        return u64::from_str_radix(id, 16).ok().map(CallerId::of_patron);
    }
    let is_secret =
        |it: &&str| it.len() == SECRET_DIGITS && it.bytes().all(|byte| byte.is_ascii_hexdigit());
    let secret = token.strip_prefix(PREFIX).filter(is_secret)?;
    let digest = blake3::derive_key("draftmesh patron", secret.as_bytes());
    Some(CallerId::of_patron(u64::from_le_bytes(*digest.first_chunk()?)))
}

/// The credential that erases the streams of `caller`, if that is a patron. It holds only the patron's
/// id, from which the secret cannot be recovered.
pub(crate) fn eraser_of(caller: CallerId) -> Option<String> {
    (caller == CallerId::of_patron(caller.0)).then(|| format!("{ERASER_PREFIX}{:016x}", caller.0))
}

/// Refuses a request that names the terms of use that its patron has agreed to, if others are in force.
pub(super) fn check_consent(request: &Parts, page: &KnownPage) -> Result<(), ApiError> {
    match (request.headers.get(AGREED_TERMS), &page.terms_version) {
        (Some(agreed), Some(in_force)) if agreed != in_force => {
            let message = "the patron has not agreed to the present terms of use";
            Err(ApiError::new(StatusCode::CONFLICT, "terms_not_agreed", message))
        }
        _ => Ok(()),
    }
}
