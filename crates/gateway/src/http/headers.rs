//! The headers that the APIs share.

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::IntoResponseParts;
use protocol::serving::Opened;
use protocol::{CellId, Position, digest};
use utoipa::IntoParams;

use super::error::ApiError;

pub(crate) const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
pub(crate) const LAST_EVENT_ID: &str = "Last-Event-ID";
/// Where Anthropic's clients send their key.
pub(crate) const API_KEY: &str = "x-api-key";
pub(crate) const AGREED_TERMS: &str = "x-draftmesh-agreed-terms";
pub(crate) const ASSISTANT: &str = "x-draftmesh-assistant";
pub(crate) const CELL: &str = "x-draftmesh-cell";
pub(crate) const DROPPED_MESSAGES: &str = "x-draftmesh-dropped-messages";
pub(crate) const NO_SEARCH: &str = "x-draftmesh-no-search";
pub(crate) const PRIVACY: &str = "x-draftmesh-privacy";
pub(crate) const REPEATS_PRIVACY: &str = "x-draftmesh-repeats-privacy";
pub(crate) const REPLY_TAG: &str = "x-draftmesh-reply";
/// Keeps an answer out of every cache.
pub(crate) const NO_STORE: [(HeaderName, &str); 1] = [(header::CACHE_CONTROL, "no-store")];
const MAX_KEY_BYTES: usize = 255;

/// Describes, for the OpenAPI document, the headers that name a stream.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only documents them")]
pub(crate) struct ResumeHeaders {
    /// Names the stream, in 1 to 255 bytes. Any number of repeats make one stream.
    #[param(rename = "Idempotency-Key")]
    key: Option<String>,
    /// To resume a completion or a message: the `id` of the last event that arrived whole.
    #[param(rename = "Last-Event-ID")]
    seen: Option<u32>,
    /// To resume: this header of the first answer. The request then gets that reply, or 410.
    #[param(rename = "X-Draftmesh-Reply")]
    tag: Option<String>,
}

pub(crate) fn bearer_token(request: &Parts) -> Option<&str> {
    secret(&request.headers)
}

/// The API key, operator key or patron's secret that a request was sent with.
pub(crate) fn secret(headers: &HeaderMap) -> Option<&str> {
    let bearer = || {
        let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then_some(token)
    };
    bearer().or_else(|| headers.get(API_KEY)?.to_str().ok()).map(str::trim)
}

/// Whether a header that switches something on does so.
pub(crate) fn switch(headers: &HeaderMap, name: &str) -> Result<bool, ApiError> {
    match headers.get(name).map(|value| value.as_bytes().to_ascii_lowercase()).as_deref() {
        None | Some(b"" | b"0" | b"false") => Ok(false),
        Some(b"1" | b"true") => Ok(true),
        Some(_) => Err(ApiError::invalid(name, format!("the header `{name}` must be 1 or 0"))),
    }
}

pub(crate) fn idempotency_key(headers: &HeaderMap) -> Result<Option<&[u8]>, ApiError> {
    match headers.get(IDEMPOTENCY_KEY).map(HeaderValue::as_bytes) {
        Some(key) if key.is_empty() || key.len() > MAX_KEY_BYTES => {
            let message = format!("`{IDEMPOTENCY_KEY}` must be 1 to {MAX_KEY_BYTES} bytes long");
            Err(ApiError::invalid(IDEMPOTENCY_KEY, message))
        }
        key => Ok(key),
    }
}

/// The idempotency key of a request that erases the stream which that key names.
pub(crate) fn key_to_erase(headers: &HeaderMap) -> Result<&[u8], ApiError> {
    idempotency_key(headers)?.ok_or_else(|| {
        ApiError::invalid(IDEMPOTENCY_KEY, "send the `Idempotency-Key` of the stream to erase")
    })
}

pub(crate) fn last_event_id(headers: &HeaderMap) -> Result<Position, ApiError> {
    let Some(id) = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty()) else {
        return Ok(Position(0));
    };
    id.to_str().ok().and_then(|id| id.parse().ok()).map(Position).ok_or_else(|| {
        ApiError::invalid(LAST_EVENT_ID, format!("`{LAST_EVENT_ID}` must be an event's `id`"))
    })
}

/// The headers of every answer about a stream.
pub(crate) fn stream_headers(
    opened: &Opened,
    cell: Option<CellId>,
) -> impl IntoResponseParts + use<> {
    let always = [
        ("x-draftmesh-seed", opened.seed.to_string()),
        ("x-draftmesh-anchor", opened.owner.0.to_string()),
        (PRIVACY, opened.privacy.applied().to_string()),
        (REPLY_TAG, reply_tag(opened)),
        ("cache-control", "no-store".to_owned()),
    ];
    let in_a_service = |cell: CellId| [(CELL, cell.0.to_string())];
    let dropped = Some(opened.dropped_messages()).filter(|&count| count > 0);
    (always, cell.map(in_a_service), dropped.map(|count| [(DROPPED_MESSAGES, count)]))
}

/// It is the same at every reading of a stream. Two streams of one key differ at least in when they began.
fn reply_tag(opened: &Opened) -> String {
    let Opened { created, model, seed, prompt_tokens, .. } = opened;
    let tag = digest("draftmesh reply tag", &(created, model, seed, prompt_tokens));
    format!("{:016x}", u64::from_le_bytes(tag))
}
