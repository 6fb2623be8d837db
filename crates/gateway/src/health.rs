//! `/health`, for load balancers and monitors.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Value, json};

use crate::ApiError;
use crate::state::Gateway;

/// Say whether a new request would be served: an anchor is committing, and one has room. If not, why.
#[utoipa::path(get, path = "/health", security(()), responses((status = OK, body = Value)))]
pub(crate) async fn health(State(gateway): State<Arc<Gateway>>) -> Result<Json<Value>, ApiError> {
    match gateway.upstream.anchors_serving() {
        0 => Err(ApiError::unavailable(gateway.upstream.awaited())),
        _ if gateway.upstream.is_full() => {
            let message = "no anchor has room for even a short request";
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "service_full", message))
        }
        anchors => Ok(Json(json!({"status": "ok", "anchors_serving": anchors}))),
    }
}
