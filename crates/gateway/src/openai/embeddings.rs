//! The Embeddings API. Its texts stay on the gateway's machine: no anchor or peer is sent them.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::StreamExt;
use model::Embedding;
use protocol::report::Count;
use protocol::usage::Tally;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use crate::auth::Caller;
use crate::embedding_model::EmbeddingModel;
use crate::embedding_queue::EmbeddingQueue;
use crate::http::error::{ApiError, must_be};
use crate::http::headers::NO_STORE;
use crate::request::body;
use crate::request::json::{self, TextOr, Whole};
use crate::request::unsupported::{IN_EMBEDDINGS, refuse};
use crate::state::Gateway;

/// As at OpenAI.
const MAX_TEXTS: usize = 2048;
/// A text is tokenized whole before it is truncated. This is four times what OpenAI's models read.
const MAX_TEXT_BYTES: usize = 128 << 10;
/// A number takes up to 16 bytes as JSON, and is held in its vector and again in the body.
const ANSWER_BYTES_PER_NUMBER: usize = 32;

#[derive(Deserialize, ToSchema)]
pub(crate) struct EmbeddingRequest {
    /// The embedding model that is served. There is no `default`, since stored vectors belong to one model.
    model: String,
    /// Up to 2,048 texts, of up to 128 KiB each.
    input: TextOr<String>,
    encoding_format: Option<VectorEncoding>,
    /// It can only be the model's own number.
    #[schema(value_type = Option<usize>)]
    dimensions: Option<Whole<usize>>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum VectorEncoding {
    Float,
    Base64,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct EmbeddingList {
    object: &'static str,
    model: String,
    data: Vec<EmbeddedText>,
    usage: EmbeddingUsage,
}

#[derive(Serialize, ToSchema)]
struct EmbeddedText {
    object: &'static str,
    index: usize,
    /// An array of numbers, or their little-endian 32-bit floats in base64.
    #[schema(value_type = Value)]
    embedding: Box<RawValue>,
    /// Whether the text was longer than the model reads, so that its end was left out.
    truncated: bool,
}

#[derive(Serialize, ToSchema)]
pub(super) struct EmbeddingUsage {
    prompt_tokens: usize,
    total_tokens: usize,
}

/// Turn texts into vectors.
#[utoipa::path(post, path = "/v1/embeddings", request_body = EmbeddingRequest,
    responses((status = OK, body = EmbeddingList)))]
pub(crate) async fn embed(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let queue = gateway.embeddings.as_ref().ok_or_else(|| {
        no_such_model("this gateway has no embedding model; its operator can set --embedding-model")
    })?;
    let dimensions = queue.model.ready().await?.dimensions;
    let body = json::parse(&body::read(body, body::TEXTS, &caller.permit).await?)?;
    let (texts, encoding) = read(body, &queue.model, dimensions)?;
    caller.permit.reserve_memory(texts.len() * dimensions * ANSWER_BYTES_PER_NUMBER)?;
    let mut data = Vec::new();
    let add = |Embedding { vector, truncated, .. }| {
        let (index, embedding) = (data.len(), encoding.write(&vector));
        data.push(EmbeddedText { object: "embedding", index, embedding, truncated });
    };
    let usage = embed_for(&gateway, &caller, queue, texts, add).await?;
    let model = queue.model.name.clone();
    Ok((NO_STORE, Json(EmbeddingList { object: "list", model, data, usage })))
}

/// Gives `take` the model's answer for each text in order, and counts the tokens as the caller's usage.
pub(super) async fn embed_for<Text>(
    gateway: &Gateway,
    &Caller { id: caller, ref permit, .. }: &Caller,
    queue: &EmbeddingQueue<Text>,
    texts: impl IntoIterator<Item = Text>,
    mut take: impl FnMut(Embedding),
) -> Result<EmbeddingUsage, ApiError> {
    gateway.catch_up_for(caller).await?;
    let (mut embeddings, mut prompt_tokens) = (queue.embed(permit.account(), texts), 0);
    while let Some(embedding) = embeddings.next().await {
        let embedding = embedding.ok_or_else(|| {
            let name = &queue.model.name;
            ApiError::unreachable(format!("the model `{name}` failed; the gateway's log says why"))
        })?;
        gateway.service.metrics().other_progress.inc();
        // Each text is counted at once, since the client may hang up before the last.
        gateway.service.metrics().usage.add(Count::PromptTokens(caller), embedding.tokens);
        let tally = Tally { embedding_tokens: embedding.tokens as u64, ..Tally::default() };
        gateway.service.count_usage(&queue.model.name, caller, tally);
        gateway.check_key(caller)?;
        prompt_tokens += embedding.tokens;
        take(embedding);
    }
    Ok(EmbeddingUsage { prompt_tokens, total_tokens: prompt_tokens })
}

/// This takes `body` so as to free it before the long wait for the vectors.
fn read(
    body: Value,
    served: &EmbeddingModel,
    length: usize,
) -> Result<(Vec<String>, VectorEncoding), ApiError> {
    refuse(&body, IN_EMBEDDINGS)?;
    // LangChain sends the ids of OpenAI's tokenizer, which would mean other words to this model.
    let first = &body["input"][0];
    if first.is_number() || first.is_array() {
        let rule = "text, and not token ids; in LangChain, set `check_embedding_ctx_length=False`";
        return Err(must_be("input", rule));
    }
    let EmbeddingRequest { model, input, encoding_format, dimensions } = json::read(&body)?;
    if !served.is_called(&model) {
        return Err(no_such_model(format!(
            "ask for `{}`, the only embedding model here",
            served.name
        )));
    }
    if dimensions.is_some_and(|asked| asked.0 != length) {
        return Err(must_be("dimensions", format!("{length}, or left out")));
    }
    let texts = checked("input", input)?;
    Ok((texts, encoding_format.unwrap_or(VectorEncoding::Float)))
}

/// The texts of a request's `field`, if they are within the limits.
pub(super) fn checked(field: &str, texts: TextOr<String>) -> Result<Vec<String>, ApiError> {
    let is_list = matches!(texts, TextOr::List(_));
    let texts = texts.into_list(String::from);
    if !(1..=MAX_TEXTS).contains(&texts.len()) {
        return Err(must_be(field, format!("1 to {MAX_TEXTS} texts")));
    }
    if let Some(index) = texts.iter().position(|text| text.len() > MAX_TEXT_BYTES) {
        let field = if is_list { format!("{field}[{index}]") } else { field.into() };
        return Err(must_be(&field, format!("at most {MAX_TEXT_BYTES} bytes long")));
    }
    Ok(texts)
}

pub(super) fn no_such_model(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message).about("model")
}

impl VectorEncoding {
    fn write(self, vector: &[f32]) -> Box<RawValue> {
        let bytes = vector.iter().flat_map(|number| number.to_le_bytes());
        let json = match self {
            Self::Float => to_raw_value(vector),
            Self::Base64 => to_raw_value(&STANDARD.encode(Vec::from_iter(bytes))),
        };
        json.expect("numbers and strings are valid JSON")
    }
}
