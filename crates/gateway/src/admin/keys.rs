//! `/operator/keys`: lists, adds and revokes keys and join tokens, for the whole cluster.
//!
//! This gateway's keyring may be out of date, so it decides nothing here. The ledger checks each
//! change, and the key of whoever asks for it, as it applies the change.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use protocol::keys::{KeyChange, KeyRefusal};
use secrets::{Grant, KeyLimits, Kind, new_secret};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::limits::body;
use crate::openai::json;
use crate::state::Gateway;
use crate::{ApiError, Operator};

const MAX_NAME_CHARACTERS: usize = 64;
const NO_STORE: [(header::HeaderName, &str); 1] = [(header::CACHE_CONTROL, "no-store")];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewKey {
    name: String,
    kind: Kind,
    #[serde(default)]
    limits: KeyLimits,
}

/// `GET /operator/keys`.
pub(crate) async fn list(State(gateway): State<Arc<Gateway>>, _: Operator) -> impl IntoResponse {
    let keys: Vec<_> = gateway.keys.grants().iter().map(describe).collect();
    (NO_STORE, Json(json!({"keys": keys})))
}

/// `POST /operator/keys`. The answer is the only copy of the secret.
pub(crate) async fn add(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    request: Body,
) -> Result<impl IntoResponse, ApiError> {
    let NewKey { name, kind, limits } =
        json::read(&json::parse(&body::read(request, &operator.1).await?)?)?;
    let is_printable = !name.contains(char::is_control) && !name.trim().is_empty();
    if !is_printable || name.chars().count() > MAX_NAME_CHARACTERS {
        return Err(ApiError::invalid("name", "give a name of 1 to 64 printable characters"));
    }
    let secret = new_secret(kind, &gateway.authority);
    let grant = Grant::new(&name, kind, limits, &secret);
    commit(&gateway, operator, vec![grant.clone()]).await?;
    let mut answer = describe(&grant);
    answer["secret"] = secret.into();
    Ok((StatusCode::CREATED, NO_STORE, Json(answer)))
}

/// `DELETE /operator/keys/{name}`.
pub(crate) async fn revoke(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    let revoked: Vec<_> = gateway.keys.all().named(&name).map(Grant::revoked).collect();
    if revoked.is_empty() {
        let message = "no key or token has that name";
        return Err(ApiError::new(StatusCode::NOT_FOUND, "key_not_found", message));
    }
    commit(&gateway, operator, revoked).await.map(|()| StatusCode::NO_CONTENT)
}

/// Asks the ledger to make a change. If this fails with 503 the change may still be made, and the
/// list of keys shows whether it was.
async fn commit(gateway: &Gateway, operator: Operator, grants: Vec<Grant>) -> Result<(), ApiError> {
    let change = KeyChange { operator: operator.0, grants };
    let outcome = gateway.upstream.change_keys(&change).await;
    let conflict = |code, message| ApiError::new(StatusCode::CONFLICT, code, message);
    outcome.map_err(|_| ApiError::unavailable(gateway.upstream.awaited()))?.map_err(|refusal| {
        match refusal {
            KeyRefusal::NotAnOperator => Operator::refusal(),
            KeyRefusal::NameTaken => {
                let message =
                    "a key or token has that name already; choose another, or revoke it first";
                conflict("name_taken", message).about("name")
            }
            KeyRefusal::LastOperatorKey => {
                conflict("last_operator_key", "that is the last operator key; add another first")
            }
        }
    })?;
    // Update this gateway's keyring now, since the anchors' announcement of the change may arrive
    // after the answer.
    gateway.keys.merge(change.grants.iter().map(Grant::committed));
    Ok(())
}

fn describe(grant: &Grant) -> Value {
    let Grant { name, kind, limits, .. } = grant;
    json!({"id": grant.caller().to_string(), "name": name, "kind": kind, "limits": limits})
}
