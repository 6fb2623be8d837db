//! The body of a request for a response.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use model::{Message, Role};
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::stored::StoredSettings;
use crate::ApiError;
use crate::openai::json::{self, TextOr, must_be};
use crate::openai::message::InputMessage;
use crate::openai::request::{ChatRequest, FieldNames, refuse};

const NAMES: FieldNames = FieldNames { messages: "input", max_tokens: "max_output_tokens" };

#[derive(Deserialize, ToSchema)]
pub(crate) struct ResponseParams {
    input: TextOr<InputMessage>,
    /// A system message, put first.
    instructions: Option<String>,
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_output_tokens: Option<NonZeroU32>,
    /// Run to the end whether or not anyone reads.
    #[serde(default)]
    background: bool,
    /// If false, the response is erased once it has been sent.
    #[schema(default = true)]
    store: Option<bool>,
    /// Repeated in the response.
    #[serde(default)]
    metadata: BTreeMap<String, String>,
}

pub(crate) fn read(body: &Value) -> Result<(ChatRequest, StoredSettings), ApiError> {
    refuse(body, "prompt", &[])?;
    refuse(body, "text.format", &[r#"{"type":"text"}"#])?;
    refuse(body, "reasoning.effort", &[r#""none""#])?;
    let params: ResponseParams = json::read(body)?;
    let (background, store) = (params.background, params.store.unwrap_or(true));
    if background && !store {
        return Err(must_be("store", "true for a background response"));
    }
    let mut messages = match params.input {
        TextOr::Text(content) => vec![Message::new(Role::User, content)],
        TextOr::List(items) => items.into_iter().map(Message::from).collect(),
    };
    if let Some(content) = params.instructions.filter(|_| !messages.is_empty()) {
        messages.insert(0, Message::new(Role::System, content));
    }
    let request = ChatRequest::new(body, messages, params.max_output_tokens, NAMES)?;
    let settings = StoredSettings {
        temperature: request.chat.temperature,
        top_p: request.chat.top_p,
        max_output_tokens: request.chat.max_tokens,
        background,
        store,
        metadata: params.metadata,
        stop: request.chat.stop.clone(),
    };
    Ok((request, settings))
}
