//! Who may ask.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use protocol::CallerId;

use crate::ApiError;
use crate::routes::Api;

/// The API keys that a gateway accepts. It keeps only their digests, so the time that a look-up
/// takes says nothing about a key.
#[derive(Clone, Debug)]
pub struct ApiKeys {
    callers: BTreeSet<[u8; 32]>,
    operator: Option<[u8; 32]>,
}

impl ApiKeys {
    /// Accepts each of `keys`, without the space around it. Blank ones are skipped.
    pub fn new<'a>(keys: impl IntoIterator<Item = &'a str>) -> Self {
        let keys = keys.into_iter().map(str::trim).filter(|key| !key.is_empty());
        Self { callers: keys.map(digest).collect(), operator: None }
    }

    /// Also accepts `key` for the operator's pages, and for nothing else.
    pub fn with_operator(self, key: &str) -> Self {
        Self { operator: Some(digest(key)), ..self }
    }

    /// The holder of `key`, who has the same id on every gateway.
    pub(crate) fn caller(&self, key: &str) -> Option<CallerId> {
        let digest = self.callers.get(&digest(key))?;
        Some(CallerId(u64::from_le_bytes(*digest.first_chunk()?)))
    }
}

fn digest(key: &str) -> [u8; 32] {
    blake3::derive_key("draftmesh api key", key.as_bytes())
}

/// Someone who has shown the operator's key.
pub struct Operator;

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        match bearer_token(request) {
            Some(key) if api.keys.operator == Some(digest(key)) => Ok(Self),
            _ => {
                let message = "send the operator's key, as `Authorization: Bearer KEY`";
                Err(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_operator_key", message))
            }
        }
    }
}

pub(crate) fn bearer_token(request: &Parts) -> Option<&str> {
    let credentials = request.headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, token) = credentials.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
