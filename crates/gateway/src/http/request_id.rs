//! The id by which a client and an operator can talk about one HTTP request.
//!
//! It is in the answer's headers and in the gateway's log, and decides nothing. A resume is a request of
//! its own, with an id of its own.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::Instant;
use tracing::Level;

use super::clients::is_anthropics_client;
use crate::service::Randomness;

pub(crate) const REQUEST_ID: &str = "x-request-id";
/// The header in which Anthropic's SDKs look for it.
pub(crate) const ANTHROPICS_REQUEST_ID: &str = "request-id";
const MAX_BYTES: usize = 128;

#[derive(Clone)]
struct RequestId {
    text: String,
    is_clients: bool,
}

/// Gives the request the client's id or a new one, and returns that with the answer. An id that could not be
/// logged as it stands is replaced rather than refused, since a proxy may have added it.
pub(crate) async fn assign(
    State(randomness): State<Arc<Randomness>>,
    mut request: Request,
    route: Next,
) -> Response {
    let sent = request.headers().get(REQUEST_ID).and_then(|it| it.to_str().ok());
    let sent = sent.filter(|it| is_acceptable(it));
    let fresh = || format!("req_{:032x}", u128::from_le_bytes(randomness.draw()));
    let id = RequestId { is_clients: sent.is_some(), text: sent.map_or_else(fresh, String::from) };
    request.extensions_mut().insert(id);
    let headers = headers_for(&request);
    let mut response = route.run(request).await;
    response.headers_mut().extend(headers);
    response
}

/// The headers that give a request's id back to its client.
pub(crate) fn headers_for(request: &Request) -> HeaderMap {
    let id = request.extensions().get::<RequestId>().expect("`assign` runs first");
    let value = HeaderValue::from_str(&id.text).expect("it is visible ASCII");
    let anthropics = is_anthropics_client(request.headers()).then_some(ANTHROPICS_REQUEST_ID);
    let names = anthropics.into_iter().chain([REQUEST_ID]).map(HeaderName::from_static);
    names.map(|name| (name, value.clone())).collect()
}

fn is_acceptable(id: &str) -> bool {
    (1..=MAX_BYTES).contains(&id.len()) && id.bytes().all(|byte| byte.is_ascii_graphic())
}

/// Logs how a request was answered. The line has the route rather than the path, which is the client's text.
///
/// The log limits each statement's lines above the debug level. Failures have a statement of their own, so that
/// a busy application's successes cannot crowd them out.
pub(crate) async fn log(request: Request, route: Next) -> Response {
    let id = request.extensions().get::<RequestId>().cloned().expect("`assign` runs first");
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let (method, began) = (request.method().clone(), Instant::now());
    let response = route.run(request).await;
    let (status, ms) = (response.status(), began.elapsed().as_millis());
    let (request_id, route) = (&*id.text, matched.as_ref().map(MatchedPath::as_str));
    let has_failed = !method.is_safe() && (status.is_client_error() || status.is_server_error());
    // Anyone can make up a method, of any length.
    let (method, status) = (format_args!("{:.8}", method.as_str()), status.as_u16());
    if tracing::enabled!(Level::DEBUG) {
        tracing::debug!(request_id, %method, route, status, ms, "answered a request");
    } else if has_failed {
        tracing::info!(request_id, %method, route, status, ms, "a request failed");
    } else if id.is_clients {
        tracing::info!(request_id, %method, route, status, ms, "answered a request");
    }
    response
}
