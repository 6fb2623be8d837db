//! The Rerank API, in the shape that Cohere, Jina and vLLM share. Like those of embeddings, its texts stay on
//! the gateway's machine.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use model::Embedding;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use super::embeddings::{EmbeddingUsage, checked, embed_for, no_such_model};
use crate::auth::Caller;
use crate::embedding_model::EmbeddingModel;
use crate::http::error::{ApiError, must_be};
use crate::http::headers::NO_STORE;
use crate::request::body;
use crate::request::json::{self, TextOr, Whole};
use crate::request::unsupported::{IN_RERANKING, refuse};
use crate::state::{ANY_MODEL, Gateway};

/// A result without its document, in memory and again as JSON.
const BYTES_PER_RESULT: usize = 160;

#[derive(Deserialize, ToSchema)]
pub(crate) struct RerankRequest {
    /// The reranker that is served, or `default`. It may be left out.
    model: Option<String>,
    /// Up to 128 KiB.
    query: String,
    /// Up to 2,048 documents, of up to 128 KiB each. Each is a string, or an object whose `text` is read.
    documents: Vec<Value>,
    /// Return only this many of the best. 0 means all, as in vLLM.
    #[schema(value_type = Option<usize>)]
    top_n: Option<Whole<usize>>,
    /// Repeat each document's text in its result.
    #[schema(default = true)]
    return_documents: Option<bool>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Ranking {
    id: String,
    model: String,
    /// Best first. Documents with equal scores keep their order.
    results: Vec<RankedDocument>,
    usage: EmbeddingUsage,
}

#[skip_serializing_none]
#[derive(Serialize, ToSchema)]
struct RankedDocument {
    /// Its place in the request.
    index: usize,
    /// From 0 to 1, or any number if the model's files ask for its logits.
    relevance_score: f32,
    /// Whether it and the query were longer than the model reads, so that the end of one or both was left out.
    truncated: bool,
    document: Option<DocumentText>,
}

#[derive(Serialize, ToSchema)]
struct DocumentText {
    text: String,
}

/// A request that has been checked.
struct Question {
    query: String,
    documents: Vec<String>,
    most_results: usize,
    returns_documents: bool,
}

/// Order documents by how well they answer a query.
#[utoipa::path(post, path = "/v1/rerank", request_body = RerankRequest,
    responses((status = OK, body = Ranking)))]
pub(crate) async fn rerank(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let queue = gateway.reranker.as_ref().ok_or_else(|| {
        no_such_model("this gateway has no reranker; its operator can set --rerank-model")
    })?;
    queue.model.loaded().await?;
    let body = json::parse(&body::read(body, body::DOCUMENTS, &caller.permit).await?)?;
    let Question { query, mut documents, most_results, returns_documents } =
        read(body, &queue.model)?;
    let repeated = documents.iter().filter(|_| returns_documents).map(String::len).sum::<usize>();
    caller.permit.reserve_memory(documents.len() * BYTES_PER_RESULT + repeated)?;

    let mut results = Vec::new();
    let add = |Embedding { vector, truncated, .. }| {
        let (index, relevance_score) = (results.len(), vector[0]);
        results.push(RankedDocument { index, relevance_score, truncated, document: None });
    };
    // Each pair is made when its turn comes, since a copy of the query for each could take 256 MiB.
    let pairs = (0..documents.len()).map(|index| (query.clone(), documents[index].clone()));
    let usage = embed_for(&gateway, &caller, queue, pairs, add).await?;
    results.sort_by(|first, second| second.relevance_score.total_cmp(&first.relevance_score));
    results.truncate(most_results);
    for result in results.iter_mut().filter(|_| returns_documents) {
        result.document = Some(DocumentText { text: std::mem::take(&mut documents[result.index]) });
    }
    let (id, model) = (format!("rerank-{}", gateway.service.fresh_id()), queue.model.name.clone());
    Ok((NO_STORE, Json(Ranking { id, model, results, usage })))
}

/// This takes `body` so as to free it before the long wait for the scores.
fn read(body: Value, served: &EmbeddingModel) -> Result<Question, ApiError> {
    refuse(&body, IN_RERANKING)?;
    let RerankRequest { model, query, documents, top_n, return_documents } = json::read(&body)?;
    if model.is_some_and(|name| name != ANY_MODEL && !served.is_called(&name)) {
        return Err(no_such_model(format!("ask for `{}`, the only reranker here", served.name)));
    }
    let texts = documents.into_iter().enumerate().map(|(index, document)| {
        text_of(document).ok_or_else(|| {
            must_be(
                &format!("documents[{index}]"),
                "a string, or an object with a string in `text`",
            )
        })
    });
    Ok(Question {
        query: checked("query", TextOr::Text(query))?.remove(0),
        documents: checked("documents", TextOr::List(texts.collect::<Result<_, _>>()?))?,
        most_results: top_n.map(|it| it.0).filter(|&it| it > 0).unwrap_or(usize::MAX),
        returns_documents: return_documents != Some(false),
    })
}

fn text_of(mut document: Value) -> Option<String> {
    match document.get_mut("text").map(Value::take).unwrap_or(document) {
        Value::String(text) => Some(text),
        _ => None,
    }
}
