//! The bodies of Chat Completions and Completions requests.

use std::num::NonZeroU32;

use model::{Message, Role};
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use crate::ApiError;
use crate::openai::json::{self, TextOr, must_be};
use crate::openai::message::InputMessage;
use crate::openai::request::{ChatRequest, FieldNames};

/// As at OpenAI and in vLLM.
const DEFAULT_COMPLETION_TOKENS: Option<NonZeroU32> = NonZeroU32::new(16);

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChatParams {
    messages: Vec<InputMessage>,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct CompletionParams {
    /// One text, continued as it stands.
    prompt: TextOr<String>,
}

/// How long a completion may be, and what it should hold besides the text.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
pub(crate) struct OutputParams {
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_tokens: Option<NonZeroU32>,
    /// Overrides `max_tokens`.
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_completion_tokens: Option<NonZeroU32>,
    /// Adds `token_ids` to each choice.
    #[serde(default)]
    pub(super) return_token_ids: bool,
    #[serde(default)]
    pub(super) stream_options: StreamParams,
}

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
pub(super) struct StreamParams {
    /// Send a last chunk with `usage` and no choices.
    pub(super) include_usage: Option<bool>,
    /// Send `usage` in every chunk.
    pub(super) continuous_usage_stats: Option<bool>,
}

pub(crate) fn read_chat(body: &Value) -> Result<ChatRequest, ApiError> {
    let ChatParams { messages } = json::read(body)?;
    read(body, "messages", messages.into_iter().map(Message::from).collect(), None)
}

pub(crate) fn read_completion(body: &Value) -> Result<ChatRequest, ApiError> {
    let prompts =
        json::read(body).map(|CompletionParams { prompt }| prompt.into_list(String::from));
    let Ok(Ok([content])) = prompts.map(<[String; 1]>::try_from) else {
        return Err(must_be("prompt", "one string"));
    };
    let messages = vec![Message::new(Role::User, content)];
    let mut request = read(body, "prompt", messages, DEFAULT_COMPLETION_TOKENS)?;
    request.chat.raw = true;
    Ok(request)
}

fn read(
    body: &Value,
    field: &'static str,
    messages: Vec<Message>,
    default_length: Option<NonZeroU32>,
) -> Result<ChatRequest, ApiError> {
    let OutputParams { max_tokens, max_completion_tokens: newer, .. } = json::read(body)?;
    let length_field = if newer.is_some() { "max_completion_tokens" } else { "max_tokens" };
    let names = FieldNames { messages: field, max_tokens: length_field };
    ChatRequest::new(body, messages, newer.or(max_tokens).or(default_length), names)
}
