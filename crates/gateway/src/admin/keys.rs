//! `/operator/keys`: lists, adds and revokes keys and join tokens, for the whole cluster.
//!
//! This gateway's keyring may be out of date, so it decides nothing here. The ledger finds the key
//! that a name stands for, and checks the key of whoever asks, as it applies each change.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use protocol::keys::{KeyAction, KeyChange, KeyRefusal};
use protocol::serving::Refusal;
use secrets::{Grant, KeyLimits, Kind};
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
pub(crate) async fn list(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
) -> Result<impl IntoResponse, ApiError> {
    operator.confirm(&gateway).await?;
    let keys: Vec<_> = gateway.keys.grants().iter().map(describe).collect();
    Ok((NO_STORE, Json(json!({"keys": keys}))))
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
    let secret = (gateway.new_secret)(kind, &gateway.authority);
    let grant = Grant::new(&name, kind, limits, &secret);
    commit(&gateway, operator, KeyAction::Add(grant.clone())).await?.map_err(to_error)?;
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
    let outcome = commit(&gateway, operator, KeyAction::Revoke(name.clone())).await?;
    // The gateway may accept a key of this name that the ledger lacks, and is about to commit: one
    // from its folder, or one that a forced recovery has lost. Asking again will revoke that too.
    let is_uncommitted = |grant: &Grant| match outcome {
        Ok(()) => !grant.is_committed(),
        Err(refusal) => refusal == KeyRefusal::NoSuchName,
    };
    if gateway.keys.all().named(&name).any(is_uncommitted) {
        return Err(Refusal::Unavailable.into());
    }
    outcome.map(|()| StatusCode::NO_CONTENT).map_err(to_error)
}

/// Asks the ledger to make a change, which the keyring then shows. If this fails with 503 the change
/// may still be made, and the list of keys shows whether it was.
async fn commit(
    gateway: &Gateway,
    operator: Operator,
    action: KeyAction,
) -> Result<Result<(), KeyRefusal>, ApiError> {
    let id = gateway.upstream.change_id(operator.0).await.map_err(|_| gateway.unavailable())?;
    gateway.upstream.change_keys(&KeyChange { id, action }).await.map_err(|_| gateway.unavailable())
}

fn to_error(refusal: KeyRefusal) -> ApiError {
    let conflict = |code, message| ApiError::new(StatusCode::CONFLICT, code, message);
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
        KeyRefusal::NoSuchName => {
            ApiError::new(StatusCode::NOT_FOUND, "key_not_found", "no key or token has that name")
        }
    }
}

fn describe(grant: &Grant) -> Value {
    let Grant { name, kind, limits, .. } = grant;
    json!({"id": grant.caller().to_string(), "name": name, "kind": kind, "limits": limits})
}
