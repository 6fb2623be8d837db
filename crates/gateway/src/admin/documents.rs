//! `/operator/documents`: lists, adds and removes the documents that the chat page answers from.
//!
//! A document's name goes in the query, because a browser would take "." or ".." out of a path.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use protocol::documents::{Document, MAX_BYTES, MAX_NAME_BYTES};
use protocol::page::PageRefusal;
use retrieval::{ExtractionError, Format};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::page;
use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::request::body;
use crate::state::Gateway;

/// The answer to `GET /operator/documents`.
#[derive(Serialize, Deserialize)]
pub struct List {
    /// In the order of their names.
    pub documents: Vec<Listed>,
    /// The length of all their texts.
    pub bytes: usize,
    /// The most that that may be.
    pub max_bytes: usize,
    /// How this gateway searches them just now.
    pub search: Search,
}

/// One document.
#[derive(Serialize, Deserialize)]
pub struct Listed {
    /// The name of its file, which patrons see.
    pub name: String,
    /// The length of its text.
    pub bytes: usize,
}

/// How a gateway finds passages.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Search {
    /// It has no embedding model.
    Words,
    /// It has yet to embed some of the passages.
    WordsWhileEmbedding,
    /// It uses both.
    WordsAndEmbeddings,
}

#[derive(Deserialize)]
pub(crate) struct Named {
    name: String,
}

type Asked = Result<Query<Named>, QueryRejection>;

/// `GET /operator/documents`. With a `name`, it answers with the text that was extracted from that file.
pub(crate) async fn read(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    asked: Asked,
) -> Result<Response, ApiError> {
    operator.confirm(&gateway).await?;
    let all = gateway.service.known_page().settings.documents.clone();
    if let Ok(Query(Named { name })) = asked {
        let text =
            gateway.service.read_document(all.get(&name).ok_or_else(no_such_document)?).await;
        let as_text = [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
        return Ok((NO_STORE, as_text, text.map_err(|_| gateway.unavailable())?).into_response());
    }
    let search = match gateway.embeddings {
        None => Search::Words,
        Some(_) if gateway.documents.has_vectors_of(&all) => Search::WordsAndEmbeddings,
        Some(_) => Search::WordsWhileEmbedding,
    };
    let documents = all.iter().map(|(name, it)| Listed { name: name.clone(), bytes: it.bytes });
    let list =
        List { documents: documents.collect(), bytes: all.bytes(), max_bytes: MAX_BYTES, search };
    Ok((NO_STORE, Json(list)).into_response())
}

/// `PUT /operator/documents?name=NAME`. The body is the file. It replaces any document of that name.
pub(crate) async fn add(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    asked: Asked,
    file: Body,
) -> Result<StatusCode, ApiError> {
    let name = name_in(asked)?;
    if name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        let rule = format!("a name may have {MAX_NAME_BYTES} bytes, and no control characters");
        return Err(ApiError::invalid("name", rule));
    }
    let format = Format::of(&name).map_err(refusal)?;
    let file = body::read(file, body::DOCUMENT, &operator.1).await?;
    operator.confirm(&gateway).await?;
    let extractor = gateway.extractor.clone().lock_owned().await;
    let text = spawn_blocking(move || extractor.extract(format, file.into())).await;
    let text = text.map_err(|_| gateway.unavailable())?.map_err(refusal)?;
    let outcome = match text.len() <= MAX_BYTES {
        true => {
            gateway.service.change_document(operator.0, &name, Some(Document::new(&text))).await
        }
        false => Ok(Err(PageRefusal::Full)),
    };
    page::answer(outcome.map_err(|_| gateway.unavailable())?)
}

/// `DELETE /operator/documents?name=NAME`.
pub(crate) async fn remove(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    asked: Asked,
) -> Result<StatusCode, ApiError> {
    let name = name_in(asked)?;
    operator.confirm(&gateway).await?;
    let was_listed = gateway.service.known_page().settings.documents.get(&name).is_some();
    // The ledger is asked in any case, so that a repeat names the cells that still have the document.
    let outcome = gateway.service.change_document(operator.0, &name, None).await;
    let status = page::answer(outcome.map_err(|_| gateway.unavailable())?)?;
    was_listed.then_some(status).ok_or_else(no_such_document)
}

fn name_in(asked: Asked) -> Result<String, ApiError> {
    let unnamed = |_| ApiError::invalid("name", "name the document, as in ?name=hours.pdf");
    asked.map(|Query(it)| it.name).map_err(unnamed)
}

fn no_such_document() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "no_such_document", "there is no document of that name")
}

fn refusal(error: ExtractionError) -> ApiError {
    match error {
        ExtractionError::Unavailable(_) => ApiError::unreachable(error),
        _ => ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "unreadable_document", error),
    }
}
