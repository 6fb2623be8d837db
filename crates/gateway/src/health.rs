//! `/health`, for load balancers and monitors.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

use crate::http::error::ApiError;
use crate::limits::connections::ClientConnection;
use crate::state::{ANY_MODEL, Gateway};

/// The query of a health check.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Check {
    /// With `new`, an anchor must also have room for a short request.
    #[serde(rename = "for")]
    #[param(inline)]
    purpose: Option<Purpose>,
    /// In a service with several models, the one that must have that room.
    model: Option<String>,
    /// With `client`, a gateway that is stopping does not take the asker for a load balancer to wait for.
    by: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Purpose {
    New,
}

/// Say whether a stream could be resumed here, which needs an anchor that is committing. If not, why.
///
/// A gateway that is stopping fails this check too.
#[utoipa::path(get, path = "/health", params(Check), security(()),
    responses((status = OK, body = Value)))]
pub(crate) async fn health(
    State(gateway): State<Arc<Gateway>>,
    Extension(client): Extension<ClientConnection>,
    query: Result<Query<Check>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(Check { purpose, model, by }) =
        query.map_err(|_| ApiError::invalid("for", "`for` must be `new`, or be left out"))?;
    let model = model.filter(|name| name != ANY_MODEL);
    if by.as_deref() != Some("client") {
        gateway.shutdown.record_health_check();
    }
    match (gateway.service.anchors_known_to_serve().await, purpose) {
        _ if gateway.shutdown.has_begun() => {
            let message = "this gateway is stopping; use another";
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "gateway_stopping", message))
        }
        (0, _) => Err(gateway.unavailable()),
        (_, Some(Purpose::New)) if gateway.service.is_full(model.as_deref()) => {
            // A model that no cell serves has no room either, but its name is the likelier mistake.
            if model.is_some() {
                gateway.model(model.as_deref()).await?;
            }
            let message = "no anchor has room for even a short request, or commits are too slow";
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "service_full", message))
        }
        (_, Some(Purpose::New)) if !client.has_memory() => {
            let message = "this gateway has no memory for even a short request";
            Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "service_full", message))
        }
        (anchors, _) => Ok(Json(json!({"status": "ok", "anchors_serving": anchors}))),
    }
}
