//! The Responses API. A response is a stream in the ledger, and nothing else.

mod events;
mod history;
mod id;
mod lookup;
mod object;
pub(crate) mod request;
mod stored;

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use protocol::serving::{OpenStream, StreamAction};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::events::{ResponseEvent, ResponseEvents};
use self::id::ResponseId;
use self::lookup::{StoredResponse, read_to_end};
use self::object::{ResponseHead, ResponseObject};
use self::request::{ResponseParams, ResponseRequest};
use crate::ApiError;
use crate::auth::Caller;
use crate::limits::body;
use crate::openai::headers::{ResumeHeaders, idempotency_key, stream_headers};
use crate::openai::json;
use crate::openai::open::{model_for, open, opening};
use crate::openai::sse;
use crate::state::Gateway;
use crate::upstream::Reading;

/// Start a response.
#[utoipa::path(post, path = "/v1/responses", params(ResumeHeaders),
    request_body = ResponseRequest,
    responses((status = OK, content((ResponseObject = "application/json"), (ResponseEvent = "text/event-stream")))))]
pub(crate) async fn create(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let body = json::parse(&body::read(body).await?)?;
    let (params, inputs) = ResponseParams::read(&body)?;
    let (messages, privacy) = history::resolve(&gateway, caller.id, inputs).await?;
    let (request, label) = params.finish(&body, messages, privacy)?;
    // It takes many times the room of its text, and a reply may take minutes.
    drop(body);
    let (streamed, background) = (request.streamed, label.background);
    let key = idempotency_key(&headers)?;
    let model = model_for(&gateway, &request).await?;
    let name = ResponseId::new(&gateway.upstream, caller.id, key);
    let names = request.names;
    let opening = OpenStream {
        background,
        label: protocol::encode(&label),
        ..opening(&gateway, &caller, request, name.stream(caller.id))?
    };
    let reading =
        Reading { repeatable: key.is_some(), unstored: !label.store, ..Reading::default() };
    let reply = open(&gateway, &caller, opening, names, reading).await?;

    let head = ResponseHead { name, model, label, opened: reply.opened.clone() };
    let stream_headers = stream_headers(&head.opened);
    let response = if streamed {
        sse::respond(ResponseEvents::new(reply, head, 0))
    } else if background && !head.opened.ended {
        Json(head.in_progress()).into_response()
    } else {
        Json(read_to_end(reply, head).await?.object()).into_response()
    };
    Ok((stream_headers, response).into_response())
}

/// The query of a retrieval.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Retrieval {
    #[serde(default)]
    stream: bool,
    /// Send only the events after this `sequence_number`.
    starting_after: Option<u32>,
}

/// Read a response as it stands, or its events.
#[utoipa::path(get, path = "/v1/responses/{id}", params(("id" = String, Path), Retrieval),
    responses((status = OK, content((ResponseObject = "application/json"), (ResponseEvent = "text/event-stream")))))]
pub(crate) async fn retrieve(
    stored: StoredResponse,
    query: Result<Query<Retrieval>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(query) = query.map_err(|rejection| {
        let message = rejection.body_text();
        let field = if message.contains("starting_after") { "starting_after" } else { "stream" };
        ApiError::invalid(field, message)
    })?;
    let head = stored.act(StreamAction::Find).await?;
    if !query.stream {
        return stored.describe(head).await;
    }
    let seen = query.starting_after.map_or(0, |last| u64::from(last) + 1);
    if let Some(total) = events::events_so_far(&head.opened).filter(|&total| seen > total) {
        let message = format!("this response's latest event is number {}", total - 1);
        return Err(ApiError::invalid("starting_after", message));
    }
    let (stream_headers, reply) = (stream_headers(&head.opened), stored.reread(&head));
    Ok((stream_headers, sse::respond(ResponseEvents::new(reply, head, seen))).into_response())
}

/// End a response, and keep its text so far.
#[utoipa::path(post, path = "/v1/responses/{id}/cancel", params(("id" = String, Path)),
    responses((status = OK, body = ResponseObject)))]
pub(crate) async fn cancel(stored: StoredResponse) -> Result<Response, ApiError> {
    let mut head = stored.act(StreamAction::Find).await?;
    if !head.opened.ended {
        head = stored.act(StreamAction::Cancel).await?;
    }
    stored.describe(head).await
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Deleted {
    id: String,
    object: &'static str,
    deleted: bool,
}

/// End a response, and erase it.
#[utoipa::path(delete, path = "/v1/responses/{id}", params(("id" = String, Path)),
    responses((status = OK, body = Deleted)))]
pub(crate) async fn delete(stored: StoredResponse) -> Result<Json<Deleted>, ApiError> {
    stored.act(StreamAction::Find).await?;
    stored.erase().await?;
    Ok(Json(Deleted { id: stored.name.to_string(), object: "response", deleted: true }))
}
