//! Anthropic's Messages API. It presents the same streams as Chat Completions does.

pub(crate) mod error;
mod events;
mod message;
mod request;
mod turns;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use protocol::Position;
use protocol::serving::TokenizerTask;
use serde::Serialize;
use utoipa::ToSchema;

use self::events::{MessageEvent, MessageEvents};
use self::message::{AssistantMessage, MessageReply};
use self::request::{MessagesRequest, Purpose};
use crate::auth::Caller;
use crate::erasing::erase_by_key;
use crate::http::error::ApiError;
use crate::http::headers::{DROPPED_MESSAGES, ResumeHeaders, stream_headers, switch};
use crate::http::progress::{PROGRESS, WithProgress};
use crate::http::sse::{self, Framing};
use crate::keep_alive::cut_off;
use crate::opening::{open_all, prepare};
use crate::request::json;
use crate::state::Gateway;
use crate::tokenizing;
use crate::upstream::Reading;

#[derive(Serialize, ToSchema)]
pub(crate) struct TokenCount {
    input_tokens: usize,
}

/// Reply to a conversation, in Anthropic's form.
#[utoipa::path(post, path = "/v1/messages", params(ResumeHeaders), request_body = MessagesRequest,
    responses((status = OK, content((AssistantMessage = "application/json"), (MessageEvent = "text/event-stream")))))]
pub(crate) async fn create_message(
    State(gateway): State<Arc<Gateway>>,
    Extension(framing): Extension<Framing>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, display, sent_turns) =
        request::read(json::receive(body, &caller.permit).await?, Purpose::Reply)?;
    let (streamed, wants_progress) = (request.streamed, switch(&headers, PROGRESS)?);
    let (stream, reading) = prepare(&gateway, framing, &caller, &headers, &request).await?;
    // A token can make several events or none, so a resumed stream is read again from its start.
    let from_start = Reading { seen: Position(0), ..reading };
    let reply = open_all(&gateway, &caller, request, stream, from_start).await?.remove(0);
    cut_off::note_wait_for(&reply);

    let headers = stream_headers(&reply.opened, reply.cell);
    let dropped = Some(reply.opened.dropped_messages()).filter(|&count| count > 0);
    let dropped = dropped.map(|count| [(DROPPED_MESSAGES, sent_turns.lost_with(count))]);
    let (id, prefill) = (reply.stream, wants_progress.then(|| reply.prefill()));
    let reply = MessageReply::new(reply, id, display);
    let body = match streamed {
        true => {
            sse::respond(WithProgress(MessageEvents::after(reading.seen.0, reply).await?, prefill))
        }
        false => reply.whole().await?,
    };
    Ok((headers, dropped, body).into_response())
}

/// End the stream of an `Idempotency-Key`, and erase it.
#[utoipa::path(delete, path = "/v1/messages", params(ResumeHeaders), responses((status = NO_CONTENT)))]
pub(crate) async fn erase_message(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    erase_by_key(&gateway, caller, &headers).await
}

/// Count the tokens of a conversation's prompt.
#[utoipa::path(post, path = "/v1/messages/count_tokens", request_body = MessagesRequest,
    responses((status = OK, body = TokenCount)))]
pub(crate) async fn count_tokens(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<Json<TokenCount>, ApiError> {
    let (request, ..) = request::read(json::receive(body, &caller.permit).await?, Purpose::Count)?;
    let request = request.check_as_new()?;
    let task = TokenizerTask::Encode(Box::new(request.chat));
    let prompt = tokenizing::run(&gateway, &caller, request.model, task).await?;
    Ok(Json(TokenCount { input_tokens: prompt.tokens.len() }))
}
