//! `/operator/documents`: lists, adds and removes the documents that the chat page answers from.
//!
//! A document's name goes in the query, because a browser would take "." or ".." out of a path.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use protocol::documents::{Document, Documents, MAX_BYTES, MAX_NAME_BYTES};
use protocol::page::PageRefusal;
use retrieval::{Extracted, ExtractionError, Format};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::page;
use crate::auth::Operator;
pub use crate::documents::Fault;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::request::body;
use crate::state::Gateway;

/// Says what was left out of a file that was added. Its sentences are percent-encoded, with commas between them.
const LEFT_OUT: &str = "x-draftmesh-left-out";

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
    /// Why it should be added again, if it should.
    #[serde(default)]
    pub fault: Option<Fault>,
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
        let listed = all.get(&as_listed(&all, name)).ok_or_else(no_such_document)?;
        let text =
            gateway.service.read_document(listed).await.map_err(|_| gateway.unavailable())?;
        let as_text = [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
        return Ok(
            (NO_STORE, as_text, retrieval::without_end_mark(&text).to_owned()).into_response()
        );
    }
    // The list is still of use, to remove a document, while this gateway has yet to read them all.
    let faults = gateway.documents.faults_of(&all).await.unwrap_or_default();
    let search = match gateway.embeddings {
        None => Search::Words,
        Some(_) if gateway.documents.has_vectors_of(&all) => Search::WordsAndEmbeddings,
        Some(_) => Search::WordsWhileEmbedding,
    };
    let documents = all.iter().map(|(name, it)| Listed {
        name: name.clone(),
        bytes: it.bytes,
        fault: faults.get(name).copied(),
    });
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
) -> Result<Response, ApiError> {
    let name = name_in(asked)?;
    if name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        let rule = format!("a name may have {MAX_NAME_BYTES} bytes, and no control characters");
        return Err(ApiError::invalid("name", rule));
    }
    let format = Format::of(&name).map_err(refusal)?;
    let file = body::read_file(file, &operator.1).await?;
    operator.confirm(&gateway).await?;
    let extractor = gateway.extractor.clone().lock_owned().await;
    let text = spawn_blocking(move || extractor.extract(format, file.into())).await;
    let Extracted { text, notes } = text.map_err(|_| gateway.unavailable())?.map_err(refusal)?;
    let name = as_listed(&gateway.service.known_page().settings.documents, name);
    let outcome = match text.len() <= MAX_BYTES {
        true => {
            operator.1.pay_for_read(text.len()).await?;
            gateway.service.change_document(operator.0, &name, Some(Document::new(&text))).await
        }
        false => Ok(Err(PageRefusal::Full)),
    };
    // A file that has yet to reach some cell is in use in the others, so that error has the notes too.
    let answer = page::answer(outcome.map_err(|_| gateway.unavailable())?);
    let notes = Vec::from_iter(
        notes.iter().map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC).to_string()),
    );
    Ok(((!notes.is_empty()).then(|| [(LEFT_OUT, notes.join(","))]), answer).into_response())
}

/// What the answer to `PUT` says was left out of the file.
pub fn notes_in(headers: &HeaderMap) -> Vec<String> {
    let notes = headers.get(LEFT_OUT).and_then(|it| it.to_str().ok()).unwrap_or_default();
    notes
        .split_terminator(',')
        .map(|it| percent_decode_str(it).decode_utf8_lossy().into())
        .collect()
}

/// `DELETE /operator/documents?name=NAME`.
pub(crate) async fn remove(
    State(gateway): State<Arc<Gateway>>,
    operator: Operator,
    asked: Asked,
) -> Result<StatusCode, ApiError> {
    let name = name_in(asked)?;
    operator.confirm(&gateway).await?;
    let all = gateway.service.known_page().settings.documents.clone();
    let name = as_listed(&all, name);
    let was_listed = all.get(&name).is_some();
    // The ledger is asked in any case, so that a repeat names the cells that still have the document.
    let outcome = gateway.service.change_document(operator.0, &name, None).await;
    let status = page::answer(outcome.map_err(|_| gateway.unavailable())?)?;
    was_listed.then_some(status).ok_or_else(no_such_document)
}

fn name_in(asked: Asked) -> Result<String, ApiError> {
    let unnamed = |_| ApiError::invalid("name", "name the document, as in ?name=hours.pdf");
    asked.map(|Query(it)| it.name).map_err(unnamed)
}

/// The spelling under which the document with this `name` is listed, if there is one.
fn as_listed(all: &Documents, name: String) -> String {
    let same = all.iter().map(|(listed, _)| listed).find(|it| retrieval::are_same_name(it, &name));
    same.filter(|_| all.get(&name).is_none()).map_or(name, String::clone)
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
