//! Reading a request's body, within limits of size and time.

use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use futures::StreamExt;
use tokio::time::timeout;

use crate::ApiError;

/// Room for a whole context even with every character escaped.
const MAX_BYTES: usize = 512 << 10;
/// A socket that is closed with bytes unread is reset, and its client never reads the answer.
/// So this much of a body that is too long is read anyway, and thrown away.
const MAX_DISCARDED_BYTES: usize = 32 << 20;
const TIME_LIMIT: Duration = Duration::from_secs(30);

pub(crate) async fn read(body: Body) -> Result<Vec<u8>, ApiError> {
    timeout(TIME_LIMIT, collect(body)).await.map_err(|_| {
        ApiError::new(StatusCode::REQUEST_TIMEOUT, "body_too_slow", "the body came too slowly")
    })?
}

async fn collect(body: Body) -> Result<Vec<u8>, ApiError> {
    let mut chunks = body.into_data_stream();
    let (mut bytes, mut length) = (Vec::new(), 0);
    while length <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|_| {
            ApiError::new(StatusCode::BAD_REQUEST, "body_unreadable", "the body was cut short")
        })?;
        length += chunk.len();
        if length <= MAX_BYTES {
            bytes.extend_from_slice(&chunk);
        }
    }
    if length > MAX_BYTES {
        let message =
            format!("the body is longer than {MAX_BYTES} bytes; shorten the conversation");
        let error = ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_long", message);
        return Err(error.about("messages"));
    }
    Ok(bytes)
}
