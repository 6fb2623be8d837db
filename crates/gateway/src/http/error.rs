//! Errors, in the shape that OpenAI's clients read.

use std::fmt::Display;
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use protocol::CellId;
use protocol::cluster::Awaited;
use protocol::serving::{Limit, Refusal};
use serde::Serialize;
use utoipa::ToSchema;

use crate::routing::names::key_prefix;
use crate::upstream::StreamError;

/// The header that offers a client the start of an idempotency key with which it could be served.
pub(crate) const KEY_PREFIX: &str = "x-draftmesh-key-prefix";
/// The longest message or field name in an error. Either may quote what the client sent.
const MAX_TEXT_BYTES: usize = 2048;

/// Why a request was not served.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    status: StatusCode,
    code: &'static str,
    field: Option<String>,
    message: String,
    retry_after: Option<Duration>,
    /// A cell that could serve the request, under a key that names it.
    alternative: Option<CellId>,
}

/// An error on the wire.
#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    pub(crate) error: ErrorDetails,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorDetails {
    pub(crate) message: String,
    pub(crate) r#type: &'static str,
    pub(crate) param: Option<String>,
    pub(crate) code: &'static str,
    /// Only in Anthropic's API, for an error from which its SDKs can recover.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) details: Option<serde_json::Value>,
}

impl ApiError {
    pub(crate) fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self {
            status,
            code,
            field: None,
            message: message.to_string(),
            retry_after: None,
            alternative: None,
        }
    }

    /// The request's `field` is wrong, in the way that `message` says.
    pub(crate) fn invalid(field: &str, message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_value", message).about(field)
    }

    pub(crate) fn unsupported(field: &str) -> Self {
        let message = format!("`{field}` is not supported; leave it out");
        Self::new(StatusCode::BAD_REQUEST, "unsupported_parameter", message).about(field)
    }

    /// The 503 for when no anchor is serving. It says what the anchors are waiting for, if that is
    /// known.
    pub(crate) fn unavailable(awaited: Option<Awaited>) -> Self {
        let message = match awaited {
            Some(awaited) => format!("no anchor is serving: {awaited}"),
            None => {
                "no anchor is serving: each is unreachable, drained or of another cluster".into()
            }
        };
        Self::unreachable(message)
    }

    pub(crate) fn unreachable(message: impl ToString) -> Self {
        Self { message: message.to_string(), ..Refusal::Unavailable.into() }
    }

    pub(crate) fn offering(self, alternative: Option<CellId>) -> Self {
        Self { alternative, ..self }
    }

    pub(crate) fn over_quota(message: impl ToString, wait: Duration) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limit_exceeded", message).retry_after(wait)
    }

    pub(crate) fn about(self, field: &str) -> Self {
        Self { field: Some(field.to_owned()), ..self }
    }

    pub(crate) fn retry_after(self, wait: Duration) -> Self {
        Self { retry_after: Some(wait), ..self }
    }

    pub(crate) fn status(&self) -> StatusCode {
        self.status
    }

    /// Whether the error means that the idempotency key's stream was started by another request.
    pub(crate) fn is_conflict(&self) -> bool {
        self.code == Self::from(Refusal::Conflict).code
    }

    /// Whether the error means that the stream or response never existed, or no longer does.
    pub(crate) fn is_gone(&self) -> bool {
        matches!(self.status, StatusCode::NOT_FOUND | StatusCode::GONE)
    }

    /// The body that tells a client of it.
    pub fn body(&self) -> ErrorBody {
        let kind = match self.status {
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_server_error() => "server_error",
            _ => "invalid_request_error",
        };
        let (message, param) = (shortened(&self.message), self.field.as_deref().map(shortened));
        ErrorBody {
            error: ErrorDetails { message, r#type: kind, param, code: self.code, details: None },
        }
    }
}

pub(crate) fn missing(field: &str) -> ApiError {
    let message = format!("`{field}` is required");
    ApiError::new(StatusCode::BAD_REQUEST, "missing_required_parameter", message).about(field)
}

pub(crate) fn must_be(field: &str, what: impl Display) -> ApiError {
    ApiError::invalid(field, format!("`{field}` must be {what}"))
}

fn shortened(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_TEXT_BYTES);
    [&text[..end], if end < text.len() { "…" } else { "" }].concat()
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let error = |status, code| Self::new(status, code, &refusal);
        match &refusal {
            Refusal::Invalid { field, message } => Self::invalid(field, message),
            Refusal::TooLong { field, .. } => {
                error(StatusCode::BAD_REQUEST, "context_length_exceeded").about(field)
            }
            Refusal::UnknownModel { .. } => {
                error(StatusCode::NOT_FOUND, "model_not_found").about("model")
            }
            // Not 409, which OpenAI's SDKs retry.
            Refusal::Conflict => error(StatusCode::UNPROCESSABLE_ENTITY, "idempotency_key_reused")
                .about("Idempotency-Key"),
            Refusal::Revoked => error(StatusCode::UNAUTHORIZED, "invalid_api_key"),
            Refusal::Erased | Refusal::Unknown => error(StatusCode::GONE, "stream_erased"),
            // The service may have room. It is no 503, since one anchor's failure is enough to cause it.
            Refusal::Full { limit: Limit::Lease, retry_after } => Self::new(
                StatusCode::TOO_MANY_REQUESTS,
                "quota_held_elsewhere",
                Limit::Lease.to_string(),
            )
            .retry_after(*retry_after),
            Refusal::Full { retry_after, .. } => {
                error(StatusCode::TOO_MANY_REQUESTS, "service_full").retry_after(*retry_after)
            }
            Refusal::OverQuota { .. } => Self::over_quota(&refusal, Duration::from_secs(1)),
            Refusal::Unavailable | Refusal::Fenced => {
                error(StatusCode::SERVICE_UNAVAILABLE, "service_unavailable")
                    .retry_after(Duration::from_secs(1))
            }
        }
    }
}

impl From<StreamError> for ApiError {
    fn from(broken: StreamError) -> Self {
        let (status, code) = match broken {
            StreamError::Cancelled => (StatusCode::GONE, "stream_cancelled"),
            StreamError::InvalidLogits => (StatusCode::INTERNAL_SERVER_ERROR, "invalid_logits"),
            // Not a 5xx, which OpenAI's SDKs would send again as a new stream.
            StreamError::Deadly => (StatusCode::UNPROCESSABLE_ENTITY, "stream_crashed_servers"),
            StreamError::GrammarLimit => (StatusCode::BAD_REQUEST, "schema_too_costly"),
            StreamError::Erased => (StatusCode::GONE, "stream_erased"),
            StreamError::Contradicted => (StatusCode::BAD_GATEWAY, "stream_contradicted"),
        };
        Self::new(status, code, broken)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let seconds = self.retry_after.map(|wait| wait.as_secs_f64().ceil().max(1.0));
        let retry_after = seconds.map(|seconds| [(header::RETRY_AFTER, seconds.to_string())]);
        let challenge = (self.status == StatusCode::UNAUTHORIZED)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let offer = self.alternative.map(|cell| [(KEY_PREFIX, key_prefix(cell))]);
        let body = Json(self.body());
        // The error goes with its response, so that a layer can give it another API's shape.
        (self.status, retry_after, challenge, offer, Extension(self), body).into_response()
    }
}
