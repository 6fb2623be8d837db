//! The Chat Completions API.

mod fields;
mod request;
mod response;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use protocol::Position;
use protocol::serving::Refusal;
use tokio::time::{sleep, timeout};

pub use request::parse_chat;
pub use response::finish_reason;

use self::request::ChatRequest;
use self::response::Format;
use crate::routes::{Api, Caller};
use crate::streams::{Progress, Reply, Wish, keyed_stream};
use crate::{ApiError, body};

const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
const LAST_EVENT_ID: &str = "Last-Event-ID";
const MAX_KEY_BYTES: usize = 255;

/// With one newline: once it has seen an `id`, OpenAI's Python SDK takes a comment followed by a
/// blank line for an event, and fails to parse it.
const KEEP_ALIVE: &[u8] = b": ping\n";
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(3);
/// hyper discards what it has not yet written when a body fails.
const PAUSE_BEFORE_ABORT: Duration = Duration::from_millis(50);

/// `POST /v1/chat/completions`.
pub(crate) async fn complete(
    State(api): State<Arc<Api>>,
    Caller(caller): Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let ChatRequest { model, chat, length_field, private, streamed, extras } =
        ChatRequest::parse(&body::read(body).await?)?;
    let idempotency_key = idempotency_key(&headers)?;
    let seen = last_event_id(&headers)?;
    if seen > Position(0) && (idempotency_key.is_none() || !streamed) {
        let message = "to resume, repeat a streamed request with the same `Idempotency-Key`";
        return Err(ApiError::invalid(LAST_EVENT_ID, message));
    }
    let model = api.model(model.as_deref()).await?;
    let wish = Wish { caller, chat, private, idempotency_key, seen };
    let reply = api.streams.open(wish).await.map_err(|refusal| match refusal {
        Refusal::Invalid { field, message } if field == "max_tokens" => {
            ApiError::invalid(length_field, message.replace(&field, length_field))
        }
        refusal => refusal.into(),
    })?;

    let facts = [
        ("x-draftmesh-seed", reply.opened.seed.to_string()),
        ("x-draftmesh-anchor", reply.opened.owner.0.to_string()),
    ];
    let format = Format::new(reply.stream, &reply.opened, model, extras);
    let response = if streamed { in_events(reply, format) } else { in_one(reply, format).await? };
    Ok((facts, [(header::CACHE_CONTROL, "no-store")], response).into_response())
}

/// `DELETE /v1/chat/completions`: ends the stream of an `Idempotency-Key`, and erases it.
pub(crate) async fn erase(
    State(api): State<Arc<Api>>,
    Caller(caller): Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    let key = idempotency_key(&headers)?.ok_or_else(|| {
        ApiError::invalid(IDEMPOTENCY_KEY, "send the `Idempotency-Key` of the stream to erase")
    })?;
    api.streams.erase(keyed_stream(caller, &key)).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<Vec<u8>>, ApiError> {
    match headers.get(IDEMPOTENCY_KEY).map(HeaderValue::as_bytes) {
        Some(key) if key.is_empty() || key.len() > MAX_KEY_BYTES => {
            let message = format!("`{IDEMPOTENCY_KEY}` must be 1 to {MAX_KEY_BYTES} bytes long");
            Err(ApiError::invalid(IDEMPOTENCY_KEY, message))
        }
        key => Ok(key.map(<[u8]>::to_vec)),
    }
}

fn last_event_id(headers: &HeaderMap) -> Result<Position, ApiError> {
    let Some(id) = headers.get(LAST_EVENT_ID).filter(|id| !id.is_empty()) else {
        return Ok(Position(0));
    };
    id.to_str().ok().and_then(|id| id.parse().ok()).map(Position).ok_or_else(|| {
        ApiError::invalid(LAST_EVENT_ID, format!("`{LAST_EVENT_ID}` must be an event's `id`"))
    })
}

async fn in_one(mut reply: Reply, format: Format) -> Result<Response, ApiError> {
    let mut all_steps = Vec::new();
    loop {
        let Progress { steps, end } = reply.next().await;
        all_steps.extend(steps);
        if let Some(end) = end {
            let json = [(header::CONTENT_TYPE, "application/json")];
            return Ok((json, format.whole(&all_steps, end?)).into_response());
        }
    }
}

/// The body is pulled by the client's socket, so a slow reader only falls behind in the transcript.
fn in_events(mut reply: Reply, format: Format) -> Response {
    let body = async_stream::stream! {
        loop {
            let Ok(progress) = timeout(KEEP_ALIVE_EVERY, reply.next()).await else {
                yield Ok(KEEP_ALIVE.to_vec());
                continue;
            };
            yield Ok(format.events(&progress));
            match progress.end {
                None => {}
                Some(Ok(_)) => return,
                // Many clients take any clean end of the body for a finished reply.
                Some(Err(broken)) => {
                    sleep(PAUSE_BEFORE_ABORT).await;
                    yield Err(io::Error::other(broken));
                    return;
                }
            }
        }
    };
    let headers = [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(body)).into_response()
}
