//! Sending a reply as server-sent events, whatever they say.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::upstream::{Progress, Reply};

/// With one newline: once it has seen an `id`, OpenAI's Python SDK takes a comment followed by a
/// blank line for an event, and fails to parse it.
const KEEP_ALIVE: &[u8] = b": ping\n";
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(3);
/// hyper discards what it has not yet written when a body fails.
const PAUSE_BEFORE_ABORT: Duration = Duration::from_millis(50);

/// How an API puts a reply into events.
pub(crate) trait EventEncoder: Send + 'static {
    /// The events that come before any token.
    fn begin(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// The events for `progress`.
    fn encode(&mut self, progress: &Progress) -> Vec<u8>;

    /// Whether a failed reply was closed by an event that this API counts as an end.
    fn wrote_terminal_event(&self) -> bool {
        false
    }
}

/// The body is pulled by the client's socket, so a slow reader only falls behind in the transcript.
pub(crate) fn respond(mut reply: Reply, mut encoder: impl EventEncoder) -> Response {
    let body = async_stream::stream! {
        yield Ok(encoder.begin());
        loop {
            let Ok(progress) = timeout(KEEP_ALIVE_EVERY, reply.next()).await else {
                yield Ok(KEEP_ALIVE.to_vec());
                continue;
            };
            yield Ok(encoder.encode(&progress));
            match progress.end {
                None => {}
                // Many clients take any clean end of the body for a finished reply.
                Some(Err(broken)) if !encoder.wrote_terminal_event() => {
                    sleep(PAUSE_BEFORE_ABORT).await;
                    yield Err(io::Error::other(broken));
                    return;
                }
                Some(_) => return,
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
