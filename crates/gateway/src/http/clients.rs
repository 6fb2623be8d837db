//! Which requests are answered in Anthropic's way, and not in OpenAI's.

use axum::http::HeaderMap;

pub(crate) fn is_anthropics_path(path: &str) -> bool {
    path.starts_with("/v1/messages")
}

/// Whether a request comes from a client of Anthropic's API, which requires this header.
pub(crate) fn is_anthropics_client(headers: &HeaderMap) -> bool {
    headers.contains_key("anthropic-version")
}
