//! The Chat Completions API, and the older Completions API, whose replies differ only in a few names.

mod choices;
pub(crate) mod request;
mod response;

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};

use self::choices::Choices;
use self::request::{ChatCompletionRequest, CompletionRequest};
use self::response::{Completion, CompletionEncoder, CompletionEvent, CompletionEvents, Endpoint};
use crate::auth::Caller;
use crate::erasing::erase_by_key;
use crate::http::error::ApiError;
use crate::http::headers::{self, ResumeHeaders};
use crate::http::progress::{PROGRESS, WithProgress};
use crate::http::sse::{self, Framing};
use crate::keep_alive::cut_off;
use crate::opening::{open_all, prepare};
use crate::request::json;
use crate::state::Gateway;

/// Reply to a conversation.
#[utoipa::path(post, path = "/v1/chat/completions", params(ResumeHeaders),
    request_body = ChatCompletionRequest,
    responses((status = OK, content((Completion = "application/json"), (CompletionEvent = "text/event-stream")))))]
pub(crate) async fn complete(
    State(gateway): State<Arc<Gateway>>,
    Extension(framing): Extension<Framing>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    answer(&gateway, framing, caller, &headers, body, Endpoint::ChatCompletions).await
}

/// Continue a text, with no chat template.
#[utoipa::path(post, path = "/v1/completions", params(ResumeHeaders),
    request_body = CompletionRequest,
    responses((status = OK, content((Completion = "application/json"), (CompletionEvent = "text/event-stream")))))]
pub(crate) async fn complete_text(
    State(gateway): State<Arc<Gateway>>,
    Extension(framing): Extension<Framing>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    answer(&gateway, framing, caller, &headers, body, Endpoint::Completions).await
}

async fn answer(
    gateway: &Gateway,
    framing: Framing,
    caller: Caller,
    headers: &HeaderMap,
    body: Body,
    endpoint: Endpoint,
) -> Result<Response, ApiError> {
    let body = json::receive(body, &caller.permit).await?;
    let request = match endpoint {
        Endpoint::ChatCompletions => request::read_chat(&body)?,
        Endpoint::Completions => request::read_completion(&body)?,
    };
    let output = json::read(&body)?;
    // Free the parsed JSON now. It takes many times the memory of its text, and the reply may take
    // minutes.
    drop(body);
    let (streamed, wants_progress) = (request.streamed, headers::switch(headers, PROGRESS)?);
    let (stream, reading) = prepare(gateway, framing, &caller, headers, &request).await?;
    let replies = open_all(gateway, &caller, request, stream, reading).await?;
    cut_off::note_wait_for(&replies[0]);

    let stream_headers = headers::stream_headers(&replies[0].opened, replies[0].cell);
    let mut encoder =
        CompletionEncoder::new(endpoint, replies[0].stream, &replies[0].opened, output);
    encoder.echoed = replies.iter().map(|reply| reply.echoed.0).sum();
    if streamed {
        let prefill = wants_progress.then(|| replies[0].prefill());
        let events = CompletionEvents(encoder, Choices::new(replies, reading.seen));
        return Ok((stream_headers, sse::respond(WithProgress(events, prefill))).into_response());
    }
    let json = [(header::CONTENT_TYPE, "application/json")];
    Ok((stream_headers, json, encoder.whole(replies).await?).into_response())
}

/// End the stream of an `Idempotency-Key`, and erase it.
#[utoipa::path(delete, path = "/v1/chat/completions", params(ResumeHeaders),
    responses((status = NO_CONTENT)))]
pub(crate) async fn erase(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    erase_by_key(&gateway, caller, &headers).await
}

/// End the stream of an `Idempotency-Key`, and erase it.
#[utoipa::path(delete, path = "/v1/completions", params(ResumeHeaders),
    responses((status = NO_CONTENT)))]
pub(crate) async fn erase_text(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    erase_by_key(&gateway, caller, &headers).await
}
