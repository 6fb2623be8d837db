//! The Chat Completions API, and the older Completions API, whose replies differ only in a few names.

mod response;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use protocol::Position;

use self::response::{Extras, Format};
use crate::api::{Api, Caller};
use crate::fields::{self, Field};
use crate::headers::{self, IDEMPOTENCY_KEY, LAST_EVENT_ID, idempotency_key, last_event_id};
use crate::request::{ChatRequest, Dialect};
use crate::streams::{Terms, keyed_stream};
use crate::{ApiError, body, events};

/// `POST /v1/chat/completions`.
pub(crate) async fn complete(
    State(api): State<Arc<Api>>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    answer(&api, caller, &headers, body, Dialect::ChatCompletions).await
}

/// `POST /v1/completions`.
pub(crate) async fn complete_text(
    State(api): State<Arc<Api>>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    answer(&api, caller, &headers, body, Dialect::Completions).await
}

async fn answer(
    api: &Api,
    caller: Caller,
    headers: &HeaderMap,
    body: Body,
    dialect: Dialect,
) -> Result<Response, ApiError> {
    let body = fields::parse(&body::read(body).await?)?;
    let request = ChatRequest::read(&Field::top(&body), dialect)?;
    let extras = Extras::read(&Field::top(&body))?;
    // It takes many times the room of its text, and a reply may take minutes.
    drop(body);
    let streamed = request.streamed;
    let key = idempotency_key(headers)?;
    let seen = last_event_id(headers)?;
    if seen > Position(0) && (key.is_none() || !streamed) {
        let message = "to resume, repeat a streamed request with the same `Idempotency-Key`";
        return Err(ApiError::invalid(LAST_EVENT_ID, message));
    }
    let model = api.model_for(&request).await?;
    let stream = key.map_or_else(|| api.streams.fresh_id(), |key| keyed_stream(caller.id, key));
    let terms = Terms { stream, repeatable: key.is_some(), seen, ..Terms::default() };
    let mut reply = api.open(caller, request, terms).await?;

    let facts = headers::facts(&reply.opened);
    let format = Format::new(dialect, stream, &reply.opened, model, extras);
    if streamed {
        return Ok((facts, events::respond(reply, format)).into_response());
    }
    let (steps, end) = reply.whole().await;
    let json = [(header::CONTENT_TYPE, "application/json")];
    Ok((facts, json, format.whole(&steps, end?)).into_response())
}

/// `DELETE` on either path: ends the stream of an `Idempotency-Key`, and erases it.
pub(crate) async fn erase(
    State(api): State<Arc<Api>>,
    Caller { id: caller, .. }: Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    let key = idempotency_key(&headers)?.ok_or_else(|| {
        ApiError::invalid(IDEMPOTENCY_KEY, "send the `Idempotency-Key` of the stream to erase")
    })?;
    api.streams.erase(keyed_stream(caller, key)).await?;
    Ok(StatusCode::NO_CONTENT)
}
