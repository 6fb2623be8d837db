//! The Responses API, for text. A response is a stream in the ledger, and nothing else.

mod label;
mod name;
mod object;
mod story;

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use protocol::StreamId;
use protocol::serving::{Errand, Refusal};
use serde::Deserialize;
use serde_json::{Value, json};

use self::label::Label;
use self::name::Name;
use self::object::{Ending, Outline};
use self::story::Story;
use crate::api::{Api, Caller};
use crate::fields::{self, Field};
use crate::headers::{facts, idempotency_key};
use crate::request::{ChatRequest, Dialect};
use crate::streams::{Broken, Reply, Terms};
use crate::{ApiError, body, events};

/// `POST /v1/responses`.
pub(crate) async fn create(
    State(api): State<Arc<Api>>,
    caller: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let (request, label) = read_request(&body::read(body).await?)?;
    let (streamed, background) = (request.streamed, label.background);
    let key = idempotency_key(&headers)?;
    let model = api.model_for(&request).await?;
    let name = Name::new(&api.streams, caller.id, key);
    let terms = Terms {
        stream: name.stream(caller.id),
        repeatable: key.is_some(),
        background,
        unstored: !label.store,
        label: label.encode()?,
        ..Terms::default()
    };
    let reply = api.open(caller, request, terms).await?;

    let outline = Outline { name, model, label, opened: reply.opened.clone() };
    let facts = facts(&outline.opened);
    let response = if streamed {
        events::respond(reply, Story::new(outline, 0))
    } else if background && !outline.opened.ended {
        Json(outline.in_progress()).into_response()
    } else {
        read_to_end(reply, &outline).await?.into_response()
    };
    Ok((facts, response).into_response())
}

fn read_request(body: &[u8]) -> Result<(ChatRequest, Label), ApiError> {
    let body = fields::parse(body)?;
    let request = ChatRequest::read(&Field::top(&body), Dialect::Responses)?;
    let label = Label::read(&Field::top(&body), &request.chat)?;
    Ok((request, label))
}

/// The query of a retrieval.
#[derive(Deserialize)]
pub(crate) struct Retrieval {
    #[serde(default)]
    stream: bool,
    starting_after: Option<u32>,
}

/// `GET /v1/responses/{id}`.
pub(crate) async fn retrieve(
    kept: Kept,
    query: Result<Query<Retrieval>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(query) = query.map_err(|rejection| {
        let message = rejection.body_text();
        let field = if message.contains("starting_after") { "starting_after" } else { "stream" };
        ApiError::invalid(field, message)
    })?;
    let outline = kept.errand(Errand::Find).await?;
    if !query.stream {
        return kept.describe(outline).await;
    }
    let seen = query.starting_after.map_or(0, |last| u64::from(last) + 1);
    let events = story::events_so_far(&outline.opened);
    if seen > events {
        let message = format!("this response's latest event is number {}", events - 1);
        return Err(ApiError::invalid("starting_after", message));
    }
    let (facts, reply) = (facts(&outline.opened), kept.reread(&outline));
    Ok((facts, events::respond(reply, Story::new(outline, seen))).into_response())
}

/// `POST /v1/responses/{id}/cancel`.
pub(crate) async fn cancel(kept: Kept) -> Result<Response, ApiError> {
    let mut outline = kept.errand(Errand::Find).await?;
    if !outline.opened.ended {
        outline = kept.errand(Errand::Cancel).await?;
    }
    kept.describe(outline).await
}

/// `DELETE /v1/responses/{id}`.
pub(crate) async fn delete(kept: Kept) -> Result<Json<Value>, ApiError> {
    kept.errand(Errand::Find).await?;
    kept.api.streams.erase(kept.stream).await?;
    Ok(Json(json!({"id": kept.name.to_string(), "object": "response", "deleted": true})))
}

/// The response that a path names for a caller. The ledger has yet to say whether it exists.
pub(crate) struct Kept {
    api: Arc<Api>,
    name: Name,
    stream: StreamId,
}

impl FromRequestParts<Arc<Api>> for Kept {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let caller = Caller::from_request_parts(request, api).await?;
        let id = Path::<String>::from_request_parts(request, api).await;
        let name = id.ok().and_then(|id| Name::parse(&id)).ok_or_else(not_found)?;
        Ok(Self { api: api.clone(), name, stream: name.stream(caller.id) })
    }
}

impl Kept {
    async fn errand(&self, errand: Errand) -> Result<Outline, ApiError> {
        let opened = match self.api.streams.errand(self.stream, errand).await {
            Err(Refusal::Erased) => return Err(not_found()),
            outcome => outcome?,
        };
        let label = protocol::decode::<Label>(&opened.label).ok().filter(|label| label.store);
        let label = label.ok_or_else(not_found)?;
        Ok(Outline { name: self.name, model: self.api.model(None).await?, label, opened })
    }

    fn reread(&self, outline: &Outline) -> Reply {
        self.api.streams.reread(self.stream, outline.opened.clone(), &outline.label.stop)
    }

    /// The response as it stands. One that is running shows no text, so that polling is cheap.
    async fn describe(&self, outline: Outline) -> Result<Response, ApiError> {
        let response = if outline.opened.ended {
            let whole = read_to_end(self.reread(&outline), &outline).await;
            whole.map_err(
                |broken| if broken == Broken::Erased { not_found() } else { broken.into() },
            )?
        } else {
            Json(outline.in_progress())
        };
        Ok((facts(&outline.opened), response).into_response())
    }
}

async fn read_to_end(mut reply: Reply, outline: &Outline) -> Result<Json<Value>, Broken> {
    let (steps, end) = reply.whole().await;
    let text: String = steps.into_iter().map(|step| step.text).collect();
    Ok(Json(outline.ended(&text, Ending::of(end)?)))
}

fn not_found() -> ApiError {
    let message = "this API key has no such response; it may have been deleted, or have expired";
    ApiError::new(StatusCode::NOT_FOUND, "response_not_found", message)
}
