//! The Models API. A cluster serves one model.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use crate::ApiError;
use crate::auth::Caller;
use crate::state::Gateway;

/// `GET /v1/models`.
pub(crate) async fn list(
    State(gateway): State<Arc<Gateway>>,
    _: Caller,
) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({"object": "list", "data": [describe(gateway.model(None).await?)]})))
}

/// `GET /v1/models/{name}`.
pub(crate) async fn retrieve(
    State(gateway): State<Arc<Gateway>>,
    _: Caller,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let name = name.map(|Path(name)| name).unwrap_or_default();
    Ok(Json(describe(gateway.model(Some(&name)).await?)))
}

fn describe(model: String) -> Value {
    json!({"id": model, "object": "model", "created": 0, "owned_by": "draftmesh"})
}
