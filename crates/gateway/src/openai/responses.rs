//! The Responses API. Each response is stored as one stream in the ledger, and the gateway keeps
//! nothing of it.

mod events;
mod history;
mod id;
mod lookup;
mod object;
pub(crate) mod request;
mod stored;

use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use protocol::serving::{SealKey, StreamAction};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::events::{ResponseEvent, ResponseEvents, whole_copies};
use self::id::ResponseId;
use self::lookup::{StoredResponse, read_to_end};
use self::object::{ResponseHead, ResponseObject};
use self::request::{ResponseRequest, add_conversation, reasoning_in};
use self::stored::StoredSettings;
use crate::auth::Caller;
use crate::http::error::ApiError;
use crate::http::headers::{
    LAST_EVENT_ID, ResumeHeaders, idempotency_key, key_to_erase, last_event_id, secret,
    stream_headers, switch,
};
use crate::http::progress::{PROGRESS, WithProgress};
use crate::http::sse::{self, Framing};
use crate::opening::memory_estimate::pay_for;
use crate::opening::{check_model, open, opening};
use crate::request::{ChatRequest, json};
use crate::state::{ANY_MODEL, Gateway};
use crate::upstream::{Reading, Reply};

/// Start a response.
#[utoipa::path(post, path = "/v1/responses", params(ResumeHeaders),
    request_body = ResponseRequest,
    responses((status = OK, content((ResponseObject = "application/json"), (ResponseEvent = "text/event-stream")))))]
pub(crate) async fn create(
    State(gateway): State<Arc<Gateway>>,
    Extension(framing): Extension<Framing>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    // The JSON takes many times the room of its text, so it is not kept.
    let (mut request, mut label, inputs) =
        request::read(&json::receive(body, &caller.permit).await?)?;
    let (streamed, background, key) =
        (request.streamed, label.background, idempotency_key(&headers)?);
    label.cover_rest(request.rest_digest(caller.page.is_some()), &reasoning_in(&inputs));
    framing.check(streamed)?;
    if last_event_id(&headers)?.0 > 0 {
        let message =
            "to resume a response, get it by its id with `stream=true` and `starting_after`";
        return Err(ApiError::invalid(LAST_EVENT_ID, message));
    }
    let wants_progress = switch(&headers, PROGRESS)?;
    check_model(&gateway, &request, key.is_some()).await?;
    let name = ResponseId::new(&gateway.service, caller.id, key);
    let seals = match secret(&headers).zip(key) {
        _ if label.store => Vec::new(),
        Some((secret, key)) => label.seals(secret, key),
        None => vec![gateway.service.fresh_seal()],
    };
    let seal = seals.first().copied();
    let model = request.model.clone().filter(|name| name != ANY_MODEL);
    let started = match history::resolve(&gateway, &caller, inputs).await {
        Ok(conversation) => {
            add_conversation(&mut request, &mut label, conversation)?;
            match start(&gateway, &caller, request, &label, name, seal, key.is_some()).await {
                Err(error) if !error.is_conflict() => return Err(error),
                started => started,
            }
        }
        Err(error) => Err(error),
    };
    let (reply, head) = match started {
        Ok(reply) => {
            let (name, opened) = (name.started_as(&reply, caller.id), reply.opened.clone());
            (reply, ResponseHead { name, label, opened })
        }
        // If the request is a repeat, a response that it refers to may have been deleted since the
        // first request was answered. So compare the requests as they were sent.
        Err(error) if key.is_some() => {
            let earlier = StoredResponse::new(&gateway, name, &caller);
            earlier.repeat(&label, &seals, model, streamed).await?.ok_or(error)?
        }
        Err(error) => return Err(error),
    };
    let stream_headers = stream_headers(&head.opened, reply.cell);
    let response = if streamed {
        let prefill = wants_progress.then(|| reply.prefill());
        sse::respond(WithProgress(ResponseEvents::new(reply, head, 0), prefill))
    } else if background && !head.opened.ended {
        Json(head.in_progress()).into_response()
    } else {
        Json(read_to_end(reply, head).await?.object()).into_response()
    };
    Ok((stream_headers, response).into_response())
}

async fn start(
    gateway: &Gateway,
    caller: &Caller,
    request: ChatRequest,
    label: &StoredSettings,
    name: ResponseId,
    seal: Option<SealKey>,
    repeatable: bool,
) -> Result<Reply, ApiError> {
    let (names, whole_copies) = (request.names, whole_copies(request.streamed));
    let (mut opening, objection) = opening(caller, request, name.stream(caller.id), repeatable)?;
    let request = &mut opening.request;
    (request.seal, request.label) = (seal, label.encode().into());
    let paid = pay_for(&gateway.service, &caller.permit, request, whole_copies)?;
    let reading = Reading { repeatable, background: label.background, ..Reading::default() };
    let replies = open(gateway, caller, opening, names, reading).await;
    let replies = replies.map_err(|error| objection.explain(error))?;
    Ok(paid.settle(&caller.permit, replies)?.swap_remove(0))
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
    Extension(framing): Extension<Framing>,
    stored: StoredResponse,
    headers: HeaderMap,
    query: Result<Query<Retrieval>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(query) = query.map_err(|rejection| {
        let message = rejection.body_text();
        let field = if message.contains("starting_after") { "starting_after" } else { "stream" };
        ApiError::invalid(field, message)
    })?;
    framing.check(query.stream)?;
    let head = stored.act(StreamAction::Find).await?;
    if !query.stream {
        return stored.describe(head).await;
    }
    let seen = query.starting_after.map_or(0, |last| u64::from(last) + 1);
    let beyond_the_end = |total: u64| {
        let message = format!("this response's latest event is number {}", total - 1);
        ApiError::invalid("starting_after", message)
    };
    let total = events::events_so_far(&head.opened);
    if let Some(total) = total.filter(|&total| seen > total) {
        return Err(beyond_the_end(total));
    }
    let reply = stored.reread(&head, whole_copies(true)).await?;
    let stream_headers = stream_headers(&head.opened, reply.cell);
    let prefill = switch(&headers, PROGRESS)?.then(|| reply.prefill());
    let mut events = ResponseEvents::new(reply, head, seen);
    if total.is_none() {
        events.skip_seen().await.map_err(beyond_the_end)?;
    }
    Ok((stream_headers, sse::respond(WithProgress(events, prefill))).into_response())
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
    let deleted = stored.delete().await;
    stored.erase_first_attempt().await.and(deleted)?;
    Ok(Json(Deleted { id: stored.name.to_string(), object: "response", deleted: true }))
}

/// End the response of an `Idempotency-Key`, and erase it, whether or not it is stored.
#[utoipa::path(delete, path = "/v1/responses", params(ResumeHeaders),
    operation_id = "erase_response", responses((status = NO_CONTENT)))]
pub(crate) async fn erase(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
) -> Result<StatusCode, ApiError> {
    let name = ResponseId::keyed(caller.id, key_to_erase(&headers)?);
    StoredResponse::new(&gateway, name, &caller).erase().await?;
    Ok(StatusCode::NO_CONTENT)
}
