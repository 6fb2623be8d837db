//! Sending a reply as server-sent events, whatever they say.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::error::ApiError;
use crate::upstream::StreamError;

/// A comment that keeps an idle connection open. It ends with only one newline: once OpenAI's
/// Python SDK has seen an `id`, it takes a comment followed by a blank line for an event, and fails
/// to parse it.
pub(crate) const KEEP_ALIVE: &[u8] = b": ping\n";
/// How often a waiting client hears from the gateway, whether or not its reply is streamed.
pub(crate) const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(3);
/// How long to wait between sending an error event and cutting the connection. Without a pause,
/// hyper would discard the event before writing it.
const PAUSE_BEFORE_ABORT: Duration = Duration::from_millis(50);

/// How a request's connection would carry a body of unknown length. Every request has this extension.
#[derive(Clone, Copy)]
pub(crate) struct Framing {
    /// Whether a client could tell a body that was cut from a whole one. By HTTP/1.0, either ends with
    /// its connection.
    pub(crate) shows_a_cut: bool,
}

impl Framing {
    /// Refuses a `streamed` request, before anything is started, if half a reply could pass for all of it.
    pub(crate) fn check(self, streamed: bool) -> Result<(), ApiError> {
        if self.shows_a_cut || !streamed {
            return Ok(());
        }
        let message = "a stream needs HTTP/1.1, or a reply that was cut would look complete; \
                       in nginx, set `proxy_http_version 1.1;`";
        Err(ApiError::new(StatusCode::BAD_REQUEST, "http_1_1_required", message).about("stream"))
    }
}

/// The events that were ready together.
pub(crate) struct Batch {
    pub(crate) events: Vec<u8>,
    /// Set if no events follow these. After an error, the connection is cut.
    pub(crate) end: Option<Result<(), StreamError>>,
}

/// A reply, as one API's events.
pub(crate) trait EventSource: Send + 'static {
    /// Waits for more events. Cancelling this loses none.
    fn next(&mut self) -> impl Future<Output = Batch> + Send;
}

/// Streams `source` to the client. Events are made only as fast as the client's socket takes them,
/// so nothing piles up for a slow reader.
pub(crate) fn respond(mut source: impl EventSource) -> Response {
    let body = async_stream::stream! {
        loop {
            let Ok(Batch { events, end }) = timeout(KEEP_ALIVE_EVERY, source.next()).await else {
                yield Ok(KEEP_ALIVE.to_vec());
                continue;
            };
            yield Ok(events);
            match end {
                None => {}
                Some(Ok(())) => return,
                // Cut the connection, because many clients take any clean end of the body for a
                // finished reply.
                Some(Err(error)) => {
                    sleep(PAUSE_BEFORE_ABORT).await;
                    yield Err(io::Error::other(error));
                    return;
                }
            }
        }
    };
    let headers = [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(body)).into_response()
}

/// Ends an event with its data.
pub(crate) fn data(events: &mut Vec<u8>, json: &impl Serialize) {
    events.extend_from_slice(b"data: ");
    serde_json::to_writer(&mut *events, json).expect("every event is valid JSON");
    events.extend_from_slice(b"\n\n");
}
