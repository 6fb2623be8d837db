//! Makes the stock SDKs raise an error for a stream that is cut, even if a proxy has hidden the cut.
//!
//! Those SDKs do not require a last event, and a gateway that is killed sends nothing more. So each write ends
//! with a *guard*: an unfinished line on which the SDK's parser fails if the body ends there. The next write
//! finishes that line, as one that every parser of server-sent events ignores.

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;

use super::cut_off::FAILS_OVER;
use crate::http::clients::is_anthropics_path;
use crate::http::headers::LAST_EVENT_ID;

/// The header in which OpenAI's and Anthropic's SDKs name their language.
const SDK_LANGUAGE: &str = "x-stainless-lang";

#[derive(Clone, Copy)]
struct Guard {
    begin: &'static [u8],
    finish: &'static [u8],
}

/// A comment that stops in the middle of the character `·`, which Python cannot decode.
const FOR_PYTHON: Guard = Guard { begin: b": \xC2", finish: b"\xB7\n" };
/// Node drops a byte order mark from each line. So at the body's end this is an event whose data is empty, and is not
/// JSON. Otherwise it adds a newline before the next event's JSON. `[DONE]` is never the first event of a write.
const FOR_NODE: Guard = Guard { begin: "data\n\u{feff}".as_bytes(), finish: b":\n" };
/// Anthropic's SDK skips an event that has no data, unless it is an error. The next event's own type replaces this one.
const FOR_ANTHROPICS_NODE: Guard =
    Guard { begin: "event: error\n\u{feff}".as_bytes(), finish: b":\n" };

/// Runs the request's handler, and guards its answer if that is a stream for a stock SDK.
pub(crate) async fn add(request: Request, route: Next) -> Response {
    let guard = Guard::for_request(&request);
    let response = route.run(request).await;
    let is_stream =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    let Some(Guard { begin, finish }) = guard.filter(|_| is_stream) else { return response };
    let (head, body) = response.into_parts();
    let body = async_stream::stream! {
        yield Ok(Bytes::from_static(begin));
        for await events in body.into_data_stream() {
            yield events.map(|events| [finish, &events, begin].concat().into());
        }
        yield Ok(Bytes::from_static(finish));
    };
    Response::from_parts(head, Body::from_stream(body))
}

impl Guard {
    fn for_request(request: &Request) -> Option<Self> {
        let headers = request.headers();
        // A client that resumes replies looks for their last events itself.
        if headers.contains_key(FAILS_OVER) || headers.contains_key(LAST_EVENT_ID) {
            return None;
        }
        match headers.get(SDK_LANGUAGE)?.as_bytes() {
            b"python" => Some(FOR_PYTHON),
            b"js" if is_anthropics_path(request.uri().path()) => Some(FOR_ANTHROPICS_NODE),
            b"js" => Some(FOR_NODE),
            _ => None,
        }
    }
}
