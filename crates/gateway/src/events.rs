//! Sending a reply as server-sent events, whatever they say.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::streams::{Progress, Reply};

/// With one newline: once it has seen an `id`, OpenAI's Python SDK takes a comment followed by a
/// blank line for an event, and fails to parse it.
const KEEP_ALIVE: &[u8] = b": ping\n";
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(3);
/// hyper discards what it has not yet written when a body fails.
const PAUSE_BEFORE_ABORT: Duration = Duration::from_millis(50);

/// How an API puts a reply into events.
pub(crate) trait Narrator: Send + 'static {
    /// The events that come before any token.
    fn begin(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// The events that tell of `progress`.
    fn tell(&mut self, progress: &Progress) -> Vec<u8>;

    /// Whether what has been told of a reply that broke is a proper end in this API.
    fn ended_properly(&self) -> bool {
        false
    }
}

/// The body is pulled by the client's socket, so a slow reader only falls behind in the transcript.
pub(crate) fn respond(mut reply: Reply, mut narrator: impl Narrator) -> Response {
    let body = async_stream::stream! {
        yield Ok(narrator.begin());
        loop {
            let Ok(progress) = timeout(KEEP_ALIVE_EVERY, reply.next()).await else {
                yield Ok(KEEP_ALIVE.to_vec());
                continue;
            };
            yield Ok(narrator.tell(&progress));
            match progress.end {
                None => {}
                // Many clients take any clean end of the body for a finished reply.
                Some(Err(broken)) if !narrator.ended_properly() => {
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
