//! Keep-alives before an answer that is not streamed, for a client that asks for them.
//!
//! Such an answer may take minutes, in which a client cannot tell a gateway that is working from one
//! that has lost power. A client that accepts [`MEDIA_TYPE`] gets a quick answer as usual. For a slow
//! one it gets status 200 and that type, a newline every few seconds, and then the real answer: one
//! line of JSON with its status and headers, followed by its body.

pub(crate) mod cut_guard;
pub(crate) mod cut_off;

use std::collections::BTreeMap;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde_json::json;
use tokio::time::timeout;

use crate::http::request_id;
use crate::http::sse::KEEP_ALIVE_EVERY;

const MEDIA_TYPE: &str = "application/vnd.draftmesh.keep-alive";
const KEEP_ALIVE: &[u8] = b"\n";

/// Runs the request's handler, and sends keep-alives meanwhile if the client has asked for them.
pub(crate) async fn while_waiting(request: Request, route: Next) -> Response {
    if !asks_for_keep_alives(&request) {
        return route.run(request).await;
    }
    let ids = request_id::headers_for(&request);
    let mut answer = Box::pin(route.run(request));
    if let Ok(response) = timeout(KEEP_ALIVE_EVERY, &mut answer).await {
        return response;
    }
    let body = async_stream::stream! {
        let mut response = loop {
            yield Ok(Bytes::from_static(KEEP_ALIVE));
            if let Ok(response) = timeout(KEEP_ALIVE_EVERY, &mut answer).await {
                break response;
            }
        };
        response.headers_mut().extend(ids);
        yield Ok(head_line(&response));
        for await chunk in response.into_body().into_data_stream() {
            yield chunk;
        }
    };
    let headers =
        [("content-type", MEDIA_TYPE), ("cache-control", "no-store"), ("x-accel-buffering", "no")];
    (headers, Body::from_stream(body)).into_response()
}

/// A wildcard does not count, since stock clients send one and would not understand the answer.
fn asks_for_keep_alives(request: &Request) -> bool {
    let lines = request.headers().get_all(header::ACCEPT).iter().flat_map(|it| it.to_str());
    lines.flat_map(|line| line.split(',')).any(|it| it.trim().eq_ignore_ascii_case(MEDIA_TYPE))
}

/// It gives the body's length too, because a proxy may end a body cleanly for a gateway that has died.
fn head_line(response: &Response) -> Bytes {
    let headers = response.headers().iter();
    let headers: BTreeMap<_, _> =
        headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?))).collect();
    let (status, length) = (response.status().as_u16(), response.body().size_hint().exact());
    format!("{}\n", json!({"status": status, "headers": headers, "length": length})).into()
}
