//! The Models API. A cluster serves one model, and a service has those of its cells.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde::Serialize;
use utoipa::ToSchema;

use crate::ApiError;
use crate::auth::Caller;
use crate::state::Gateway;

#[derive(Serialize, ToSchema)]
pub(crate) struct ModelList {
    object: &'static str,
    data: Vec<Model>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Model {
    id: String,
    object: &'static str,
    created: u64,
    owned_by: &'static str,
}

/// List the models that are served.
#[utoipa::path(get, path = "/v1/models", responses((status = OK, body = ModelList)))]
pub(crate) async fn list(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
) -> Result<Json<ModelList>, ApiError> {
    gateway.catch_up_for(caller.id).await?;
    let data = gateway.service.models().await?.into_iter().map(describe).collect();
    Ok(Json(ModelList { object: "list", data }))
}

/// Describe a model.
#[utoipa::path(get, path = "/v1/models/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Model)))]
pub(crate) async fn retrieve_model(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Model>, ApiError> {
    gateway.catch_up_for(caller.id).await?;
    let name = name.map(|Path(name)| name).unwrap_or_default();
    Ok(Json(describe(gateway.model(Some(&name)).await?)))
}

fn describe(id: String) -> Model {
    Model { id, object: "model", created: 0, owned_by: "draftmesh" }
}
