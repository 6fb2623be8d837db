//! The bodies of Chat Completions and Completions requests.

use std::num::NonZeroU32;

use model::{MAX_TOP_LOGPROBS, Message, Role};
use protocol::StreamId;
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use crate::ApiError;
use crate::openai::json::{self, TextOr, missing, must_be, within};
use crate::openai::message::InputMessage;
use crate::openai::request::{ChatRequest, CommonParams, FieldNames, ReasoningEffort, refuse};
use crate::openai::spec::all_of;
use crate::openai::tools::{ChatTool, ResponseFormat, ToolParams};

/// The default `max_tokens` of the Completions API, as at OpenAI and in vLLM.
const DEFAULT_COMPLETION_TOKENS: u32 = 16;

all_of!(ChatCompletionRequest: CommonParams, OutputParams, ToolParams, ChatParams);
all_of!(CompletionRequest: CommonParams, OutputParams, CompletionParams);

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChatParams {
    messages: Vec<InputMessage>,
    #[serde(default)]
    tools: Vec<ChatTool>,
    response_format: Option<ResponseFormat>,
    reasoning_effort: Option<ReasoningEffort>,
    /// Give each token's log probability.
    #[serde(default)]
    logprobs: bool,
    /// Also give the log probabilities of this many of the likeliest tokens at each position.
    #[schema(maximum = 20)]
    top_logprobs: Option<u8>,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct CompletionParams {
    /// One text, continued as it stands.
    prompt: TextOr<String>,
    response_format: Option<ResponseFormat>,
    /// Give each token's log probability, and those of this many of the likeliest in its place.
    #[schema(maximum = 20)]
    logprobs: Option<u8>,
}

/// How many choices a completion has, how long they may be, and what they hold besides the text.
#[derive(Clone, Copy, Deserialize, ToSchema)]
pub(crate) struct OutputParams {
    /// Choice `i` is the reply to the same request with `seed + i`.
    #[schema(minimum = 1, maximum = 16, default = 1)]
    n: Option<u8>,
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_tokens: Option<NonZeroU32>,
    /// Overrides `max_tokens`.
    #[schema(value_type = Option<u32>, minimum = 1)]
    max_completion_tokens: Option<NonZeroU32>,
    /// Adds `token_ids` to each choice.
    #[serde(default)]
    pub(super) return_token_ids: bool,
    /// Adds `token_origins` to each choice: which anchor decided each token, and who drafted it.
    #[serde(default)]
    pub(super) return_token_origins: bool,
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
    let params: ChatParams = json::read(body)?;
    let messages = params.messages.into_iter().enumerate().map(|(index, message)| {
        message.read().map_err(|member| missing(&format!("messages[{index}].{member}")))
    });
    let mut request =
        read(body, "messages", messages.collect::<Result<_, _>>()?, params.response_format)?;
    let chat = &mut request.chat;
    let functions = params.tools.into_iter().map(|tool| tool.function).collect();
    chat.tools = json::read::<ToolParams>(body)?.apply(functions)?;
    chat.reasoning_effort = params.reasoning_effort.map(ReasoningEffort::name);
    let top = within("top_logprobs", params.top_logprobs, 0..=MAX_TOP_LOGPROBS)?.unwrap_or(0);
    if top > 0 && !params.logprobs {
        return Err(must_be("logprobs", "true if `top_logprobs` is set"));
    }
    chat.logprobs = params.logprobs.then_some(top);
    Ok(request)
}

pub(crate) fn read_completion(body: &Value) -> Result<ChatRequest, ApiError> {
    refuse(body, "tools", &["[]"])?;
    let is_text =
        |prompt: &Value| prompt.is_string() || prompt[0].is_string() && prompt.get(1).is_none();
    if !is_text(&body["prompt"]) {
        return Err(must_be("prompt", "one string"));
    }
    let params: CompletionParams = json::read(body)?;
    let messages = vec![Message::new(Role::User, params.prompt.into_list(String::from).concat())];
    let mut request = read(body, "prompt", messages, params.response_format)?;
    let chat = &mut request.chat;
    chat.raw = true;
    chat.max_tokens = chat.max_tokens.or(Some(DEFAULT_COMPLETION_TOKENS));
    chat.logprobs = within("logprobs", params.logprobs, 0..=MAX_TOP_LOGPROBS)?;
    Ok(request)
}

fn read(
    body: &Value,
    field: &'static str,
    messages: Vec<Message>,
    format: Option<ResponseFormat>,
) -> Result<ChatRequest, ApiError> {
    refuse(body, "previous_response_id", &[])?;
    let OutputParams { n, max_tokens, max_completion_tokens: newer, return_token_origins, .. } =
        json::read(body)?;
    let length_field = if newer.is_some() { "max_completion_tokens" } else { "max_tokens" };
    let names = FieldNames { messages: field, max_tokens: length_field };
    names.require_some(&messages)?;
    let mut request = ChatRequest::new(body, messages, newer.or(max_tokens), names)?;
    request.choices = within("n", n, 1..=StreamId::MAX_CHOICES)?.unwrap_or(1);
    request.chat.origins = return_token_origins;
    request.chat.json_schema = format.map_or(Ok(None), |it| it.json_schema("response_format"))?;
    Ok(request)
}
