//! `/operator/page`: reads and replaces the chat page's settings, for the whole cluster.
//!
//! The JSON is a [`Page`], with its logo in base64. As with keys, it is the ledger that checks the
//! operator's key, when it applies the change.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use protocol::cluster::names;
use protocol::documents::{MAX_BYTES, MAX_DOCUMENTS};
use protocol::page::{Page, PageRefusal};
use serde_json::{Value, json};

use super::system_prompt;
use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::request::json;
use crate::state::Gateway;

/// `GET /operator/page`.
pub(crate) async fn read(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
) -> Result<impl IntoResponse, ApiError> {
    operator.confirm(&gateway).await?;
    let known = gateway.service.known_page();
    // The operator's next change is made from this answer, and would carry its damage to the ledger.
    let page = known.settings.verified();
    let (logo, documents) = Default::default();
    let mut answer = json!(Page { logo, documents, ..page.clone() });
    answer["logo"] = BASE64_STANDARD.encode(&page.logo).into();
    Ok((NO_STORE, Json(answer)))
}

/// `PUT /operator/page`. The body has the `revision` that it replaces, or none to replace any.
pub(crate) async fn replace(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    request: Body,
) -> Result<StatusCode, ApiError> {
    let body = json::receive(request, &operator.1).await?;
    let mut page: Page = json::read(&body)?;
    if !page.documents.is_empty() {
        return Err(ApiError::invalid("documents", "add each one at /operator/documents"));
    }
    let logo = BASE64_STANDARD.decode(&page.logo);
    page.logo = logo.map_err(|_| ApiError::invalid("logo", "give the logo in base64"))?.into();
    page.check().map_err(|(field, rule)| ApiError::invalid(field, rule))?;
    for (field, texts) in
        [("name", &page.name), ("greeting", &page.greeting), ("terms", &page.terms)]
    {
        if let Some(tag) = texts.keys().find(|tag| !tag.is_empty() && !is_language_tag(tag)) {
            let message = format!("{tag:?} is not a language's tag, such as `es` or `pt-BR`");
            return Err(ApiError::invalid(field, message));
        }
    }
    // If no anchor can count it now, the dashboard says later that it does not fit.
    if let Ok(Some(misfit)) = system_prompt::misfit(&gateway, &page.system_prompt).await {
        return Err(ApiError::invalid("system_prompt", misfit));
    }
    let replaces = body.get("revision").and_then(Value::as_u64);
    // The ledger numbers the new page. A revision's top bits have another meaning on the way there.
    page.revision = 0;

    let outcome = gateway.service.change_page(operator.0, replaces, page).await;
    answer(outcome.map_err(|_| gateway.unavailable())?)
}

/// What an operator is told of a change of the settings, or of a document.
pub(super) fn answer(outcome: Result<(), PageRefusal>) -> Result<StatusCode, ApiError> {
    match outcome {
        Ok(()) => Ok(StatusCode::NO_CONTENT),
        Err(PageRefusal::NotAnOperator) => Err(Operator::refusal()),
        Err(PageRefusal::Unconfirmed(cells)) => {
            let message = format!(
                "the settings are saved, but {} did not answer, and may use the former ones until they \
                 can be reached. Repeat this to check",
                names(&cells)
            );
            let error =
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "cells_unreachable", message);
            Err(error.retry_after(Duration::from_secs(1)))
        }
        Err(PageRefusal::Full) => {
            let message = format!(
                "there is room for {MAX_DOCUMENTS} documents, with {} MiB of text in all, and this one does not fit; \
         shorten it, or remove another",
                MAX_BYTES >> 20
            );
            Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "documents_full", message))
        }
        Err(PageRefusal::NotUpgraded) => {
            let message =
                "documents and terms of use cannot be added until every server has been upgraded";
            Err(ApiError::new(StatusCode::CONFLICT, "not_upgraded", message))
        }
        Err(PageRefusal::Stale | PageRefusal::Invalid) => {
            let message = "someone else has changed these settings; read them again, and make your change to theirs";
            Err(ApiError::new(StatusCode::CONFLICT, "settings_changed", message))
        }
    }
}

/// Whether a browser could ask for `tag`. A text under any other would never be shown.
fn is_language_tag(tag: &str) -> bool {
    let mut parts = tag.split('-');
    let is_language =
        |part: &str| matches!(part.len(), 2 | 3) && part.bytes().all(|it| it.is_ascii_alphabetic());
    parts.next().is_some_and(is_language)
        && parts.all(|part| !part.is_empty() && part.bytes().all(|it| it.is_ascii_alphanumeric()))
}
