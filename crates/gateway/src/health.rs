//! `/health`, for load balancers and monitors.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde_json::{Value, json};

use crate::ApiError;
use crate::state::Gateway;

/// Say whether any anchor serves, as one does only while the ledger commits; and if none, why.
#[utoipa::path(get, path = "/health", security(()), responses((status = OK, body = Value)))]
pub(crate) async fn health(State(gateway): State<Arc<Gateway>>) -> Result<Json<Value>, ApiError> {
    match gateway.upstream.anchors_serving() {
        0 => Err(ApiError::unavailable(gateway.upstream.awaited())),
        anchors => Ok(Json(json!({"status": "ok", "anchors_serving": anchors}))),
    }
}
