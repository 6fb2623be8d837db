//! The Models API. A cluster serves one model, and a service has those of its cells.
//!
//! OpenAI and Anthropic use the same paths. Anthropic's clients get their own fields as well.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use serde::Serialize;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use crate::auth::{Caller, eraser_of};
use crate::http::clients::is_anthropics_client;
use crate::http::error::ApiError;
use crate::state::Gateway;

/// The optional fields are sent if the request has the header `anthropic-version`.
#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
pub(crate) struct ModelList {
    object: &'static str,
    data: Vec<Model>,
    has_more: Option<bool>,
    first_id: Option<String>,
    last_id: Option<String>,
}

/// The optional fields are sent if the request has the header `anthropic-version`.
#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
pub(crate) struct Model {
    id: String,
    object: &'static str,
    created: u64,
    owned_by: &'static str,
    /// The length of a chat model's context, under vLLM's name.
    max_model_len: Option<u32>,
    r#type: Option<&'static str>,
    display_name: Option<String>,
    created_at: Option<&'static str>,
    lifecycle: Option<&'static str>,
}

/// List the models that are served.
#[utoipa::path(get, path = "/v1/models", responses((status = OK, body = ModelList)))]
pub(crate) async fn list(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    gateway.catch_up_for(caller.id).await?;
    let for_anthropic = is_anthropics_client(&headers);
    let mut names = Vec::from_iter(gateway.service.latest_models().await?);
    // These come last, since many clients chat with the first model. Anthropic's API has no use for them.
    names.extend(gateway.own_models().filter(|_| !for_anthropic).map(|it| it.name.clone()));
    // The chat page asks for this list to check its credential.
    let eraser = eraser_of(caller.id).map(|eraser| [("x-draftmesh-eraser", eraser)]);
    let list = ModelList {
        object: "list",
        has_more: for_anthropic.then_some(false),
        first_id: names.first().filter(|_| for_anthropic).cloned(),
        last_id: names.last().filter(|_| for_anthropic).cloned(),
        data: names.into_iter().map(|name| describe(&gateway, name, for_anthropic)).collect(),
    };
    Ok((eraser, Json(list)))
}

/// Describe a model.
#[utoipa::path(get, path = "/v1/models/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Model)))]
pub(crate) async fn retrieve_model(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    headers: HeaderMap,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Model>, ApiError> {
    gateway.catch_up_for(caller.id).await?;
    let name = name.map(|Path(name)| name).unwrap_or_default();
    let own = gateway.own_models().find(|it| it.is_called(&name));
    let id = match own {
        Some(model) => model.name.clone(),
        None => gateway.model(Some(&name)).await?,
    };
    Ok(Json(describe(&gateway, id, is_anthropics_client(&headers))))
}

fn describe(gateway: &Gateway, id: String, for_anthropic: bool) -> Model {
    let is_for_chats = gateway.own_models().all(|it| it.name != id);
    Model {
        object: "model",
        created: 0,
        owned_by: "draftmesh",
        max_model_len: Some(gateway.service.context_tokens(Some(&id)))
            .filter(|&it| is_for_chats && it > 0),
        r#type: for_anthropic.then_some("model"),
        display_name: for_anthropic.then(|| id.clone()),
        created_at: for_anthropic.then_some("1970-01-01T00:00:00Z"),
        lifecycle: for_anthropic.then_some("active"),
        id,
    }
}
