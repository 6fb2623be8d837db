//! Who may ask.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use protocol::Privacy;
use secrets::{Grant, Kind, Terms};

use crate::api::{Api, Caller};
use crate::headers::bearer_token;
use crate::purpose::Purpose;
use crate::visits::Visit;
use crate::{ApiError, patrons};

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (visit, purpose) = (Visit::of(request), Purpose::of(request));
        if let Some(id) = patrons::caller(request).filter(|_| api.patrons) {
            let permit = visit.admit_patron(id, purpose)?;
            return Ok(Self { id, privacy: Privacy::Open, at_once: None, permit });
        }
        let grant = shown(request, api, Kind::ApiKey).ok_or_else(|| {
            let message = "send a valid API key, as `Authorization: Bearer KEY`";
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        })?;
        let Terms { privacy, at_once, .. } = grant.terms;
        Ok(Self { id: grant.caller(), privacy, at_once, permit: visit.admit(grant, purpose)? })
    }
}

/// Someone who has shown the operator's key.
pub struct Operator;

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        let grant = shown(request, api, Kind::OperatorKey).ok_or_else(|| {
            let message = "send the operator's key, as `Authorization: Bearer KEY`";
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_operator_key", message)
        })?;
        Visit::of(request).admit(grant, Purpose::New).map(|_| Self)
    }
}

/// What the request's key is granted, if it is of this `kind`.
fn shown(request: &Parts, api: &Api, kind: Kind) -> Option<Arc<Grant>> {
    api.keys.find(kind, bearer_token(request)?)
}
