//! `/operator/keys`: lists, adds and revokes keys and join tokens, for the whole cluster.
//!
//! This gateway's keyring may be out of date, so it decides nothing here. The ledger finds the key
//! that a name stands for, and checks the key of whoever asks, as it applies each change.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use protocol::keys::{KeyAction, KeyRefusal, check_name};
use secrets::{Grant, KeyLimits, Kind};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::request::json;
use crate::state::Gateway;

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
    let NewKey { name, kind, limits } = json::read(&json::receive(request, &operator.1).await?)?;
    check_name(&name).map_err(|rule| ApiError::invalid("name", rule))?;
    let secret = (gateway.new_secret)(kind, gateway.identity.authority());
    let secret = secrets::with_oldest_valid(secret, gateway.identity.oldest_valid());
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
    let outcome = commit(&gateway, operator, KeyAction::Revoke(name)).await?;
    outcome.map(|()| StatusCode::NO_CONTENT).map_err(to_error)
}

#[derive(Deserialize)]
pub(crate) struct Named {
    name: String,
    id: Option<String>,
}

/// `DELETE /operator/keys?name=NAME`. It can revoke any key, whereas browsers and proxies take a
/// name such as `..` out of a path. With an `id`, it spares any other key that has since taken the name.
pub(crate) async fn revoke_named(
    gateway: State<Arc<Gateway>>,
    operator: Operator,
    named: Result<Query<Named>, QueryRejection>,
) -> Result<StatusCode, ApiError> {
    let Query(Named { name, id }) =
        named.map_err(|_| ApiError::invalid("name", "give one key's name, as `?name=NAME`"))?;
    if let Some(id) = id {
        operator.confirm(&gateway).await?;
        let grants = gateway.keys.all();
        let mut ids = grants.named(&name).map(Grant::caller).peekable();
        if ids.peek().is_some() && !ids.any(|it| it.to_string() == id) {
            let message = "that key has already been revoked, and a new one has its name";
            return Err(ApiError::new(StatusCode::CONFLICT, "key_replaced", message));
        }
    }
    revoke(gateway, operator, Path(name)).await
}

/// Asks the ledger to make a change, which the keyring then shows. If this fails with 503 the change
/// may still be made, and the list of keys shows whether it was.
async fn commit(
    gateway: &Gateway,
    operator: Operator,
    action: KeyAction,
) -> Result<Result<(), KeyRefusal>, ApiError> {
    gateway.service.change_keys(operator.0, action).await.map_err(|_| gateway.unavailable())
}

fn to_error(refusal: KeyRefusal) -> ApiError {
    let error = |status, code| ApiError::new(status, code, refusal.to_string());
    match refusal {
        KeyRefusal::NotAnOperator => Operator::refusal(),
        KeyRefusal::NameTaken => error(StatusCode::CONFLICT, "name_taken").about("name"),
        KeyRefusal::LastOperatorKey => error(StatusCode::CONFLICT, "last_operator_key"),
        KeyRefusal::AskDirectory => ApiError::unavailable(None),
        KeyRefusal::Unconfirmed(_) | KeyRefusal::NotCopied => {
            error(StatusCode::SERVICE_UNAVAILABLE, "cells_unreachable")
                .retry_after(Duration::from_secs(1))
        }
        KeyRefusal::NoSuchName => error(StatusCode::NOT_FOUND, "key_not_found"),
    }
}

fn describe(grant: &Grant) -> Value {
    let Grant { name, kind, limits, .. } = grant;
    json!({"id": grant.caller().to_string(), "name": name, "kind": kind, "limits": limits})
}
