//! How a resume proves that it continues the same reply.
//!
//! An `Idempotency-Key` is forgotten in the end, and may then start another stream, whose text can differ. So
//! every answer about a stream has a tag, and a request that sends the tag back gets that reply or none.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use protocol::serving::Refusal;

use super::error::ApiError;
use super::headers::{IDEMPOTENCY_KEY, REPLY_TAG};

/// Withholds an answer that is about another reply than the one whose tag the request has.
pub(crate) async fn check(request: Request, next: Next) -> Response {
    let expected = request.headers().get(REPLY_TAG).cloned();
    let names_no_stream = !request.headers().contains_key(IDEMPOTENCY_KEY)
        && !request.uri().path().starts_with("/v1/responses/");
    if expected.is_some() && names_no_stream {
        let message = "to resume, repeat the request with the same `Idempotency-Key`";
        return ApiError::invalid(IDEMPOTENCY_KEY, message).into_response();
    }
    let response = next.run(request).await;
    match expected.zip(response.headers().get(REPLY_TAG)) {
        Some((expected, found)) if expected != found => {
            ApiError::from(Refusal::Erased).into_response()
        }
        _ => response,
    }
}
