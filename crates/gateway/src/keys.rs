//! Who may ask.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use secrets::{Grant, Kind};

use crate::ApiError;
use crate::routes::Api;
use crate::visits::Visit;

/// Someone who has shown the operator's key.
pub struct Operator;

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let grant = shown(request, api, Kind::OperatorKey).ok_or_else(|| {
            let message = "send the operator's key, as `Authorization: Bearer KEY`";
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_operator_key", message)
        })?;
        Visit::of(request).admit(grant).map(|()| Self)
    }
}

/// What the request's key is granted, if it is of this `kind`.
pub(crate) fn shown(request: &Parts, api: &Api, kind: Kind) -> Option<Arc<Grant>> {
    api.keys.find(kind, bearer_token(request)?)
}

pub(crate) fn bearer_token(request: &Parts) -> Option<&str> {
    let credentials = request.headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = credentials.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
