//! Whether a request starts, repeats or resumes a stream, as far as its headers can tell.
//!
//! A client can make any request look like a resume, but gains nothing by it: only a request that
//! has been charged to the quota for new streams can start one.

use axum::http::Method;
use axum::http::request::Parts;
use protocol::Position;

use crate::http::headers::{IDEMPOTENCY_KEY, REPLY_TAG, last_event_id};

/// The paths on which an idempotency key names a stream. On any other, no header changes a request's kind.
const REPLY_PATHS: [&str; 4] =
    ["/v1/chat/completions", "/v1/completions", "/v1/responses", "/v1/messages"];

/// The kinds of request. Each has its own allowance, so that a flood of new requests, for example,
/// cannot block resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestKind {
    /// It names no stream.
    New,
    /// It has an idempotency key. Only the ledger knows whether that key has been used before.
    Repeat,
    /// It reads, cancels or erases a stream that its caller has had.
    Resume,
}

impl RequestKind {
    pub(crate) fn of(request: &Parts) -> Self {
        let is_keyed = request.headers.contains_key(IDEMPOTENCY_KEY);
        let has_seen = last_event_id(&request.headers).is_ok_and(|seen| seen > Position(0))
            || request.headers.contains_key(REPLY_TAG);
        match request.method {
            _ if request.uri.path().starts_with("/v1/responses/") => Self::Resume,
            _ if !REPLY_PATHS.contains(&request.uri.path()) => Self::New,
            Method::DELETE if is_keyed => Self::Resume,
            Method::POST if is_keyed && has_seen => Self::Resume,
            Method::POST if is_keyed => Self::Repeat,
            _ => Self::New,
        }
    }
}
