//! `/operator/keys`: lists, adds and revokes keys and join tokens, for the whole cluster.
//!
//! A change goes into this gateway's keyring, from which its links take it to the ledger.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use secrets::{Grant, KeyLimits, Keyring, Kind, new_secret};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::limits::body;
use crate::openai::json;
use crate::state::Gateway;
use crate::{ApiError, Operator};

/// Several elections' worth.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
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
    _: Operator,
    request: Body,
) -> Result<impl IntoResponse, ApiError> {
    let NewKey { name, kind, limits } = json::read(&json::parse(&body::read(request).await?)?)?;
    let is_printable = !name.contains(char::is_control) && !name.trim().is_empty();
    if !is_printable || name.chars().count() > MAX_NAME_CHARACTERS {
        return Err(ApiError::invalid("name", "give a name of 1 to 64 printable characters"));
    }
    if gateway.keys.all().named(&name).next().is_some() {
        let message = "a key or token has that name already; choose another, or revoke it first";
        return Err(ApiError::new(StatusCode::CONFLICT, "name_taken", message).about("name"));
    }
    let secret = new_secret(kind, &gateway.authority);
    let grant = Grant::new(&name, kind, limits, &secret);
    if !commit(&gateway.keys, std::slice::from_ref(&grant)).await {
        // No one will ever have its secret, so it must not keep the name.
        gateway.keys.merge([grant.revoked()]);
        return Err(ApiError::unavailable(gateway.upstream.awaited()));
    }
    let mut answer = describe(&grant);
    answer["secret"] = secret.into();
    Ok((StatusCode::CREATED, NO_STORE, Json(answer)))
}

/// `DELETE /operator/keys/{name}`.
pub(crate) async fn revoke(
    State(gateway): State<Arc<Gateway>>,
    _: Operator,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    let (named, rest): (Vec<_>, Vec<_>) =
        gateway.keys.grants().into_iter().partition(|grant| grant.name == name);
    if named.is_empty() {
        let message = "no key or token has that name";
        return Err(ApiError::new(StatusCode::NOT_FOUND, "key_not_found", message));
    }
    if rest.iter().all(|grant| grant.kind != Kind::OperatorKey) {
        let message = "that is the last operator key; add another first";
        return Err(ApiError::new(StatusCode::CONFLICT, "last_operator_key", message));
    }
    let revoked: Vec<_> = named.iter().map(Grant::revoked).collect();
    if commit(&gateway.keys, &revoked).await {
        return Ok(StatusCode::NO_CONTENT);
    }
    let message = "it is revoked at this gateway, and will be everywhere once the anchors serve";
    Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_yet_committed", message))
}

/// Says whether the ledger took `changes` in time.
async fn commit(keys: &Keyring, changes: &[Grant]) -> bool {
    keys.merge(changes.iter().cloned());
    let mut known = keys.subscribe();
    let committed = known.wait_for(|known| changes.iter().all(|it| known.covers(&it.committed())));
    timeout(COMMIT_TIMEOUT, committed).await.is_ok()
}

fn describe(grant: &Grant) -> Value {
    let Grant { name, kind, limits, .. } = grant;
    json!({"id": grant.caller().to_string(), "name": name, "kind": kind, "limits": limits})
}
