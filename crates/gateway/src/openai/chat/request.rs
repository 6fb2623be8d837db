//! The bodies of Chat Completions and Completions requests.

use model::{LastTurn, Message, PromptForm, Role, Token};
use protocol::StreamId;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;
use utoipa::ToSchema;

use crate::documents::Sources;
use crate::http::error::{ApiError, missing, must_be};
use crate::http::spec::all_of;
use crate::request::json::{self, Whole, within};
use crate::request::message::InputMessage;
use crate::request::tools::{ChatTool, ResponseFormat, ToolParams};
use crate::request::unsupported::{
    IN_COMPLETIONS, OUTSIDE_CHAT_COMPLETIONS, OUTSIDE_MESSAGES, WITH_A_TEXT, WITHOUT_A_TEMPLATE,
    WITHOUT_SOURCES, refuse,
};
use crate::request::{
    ChatRequest, CommonParams, FieldNames, ReasoningEffort, template_arguments, top_logprobs,
};

/// The default `max_tokens` of the Completions API, as at OpenAI and in vLLM.
const DEFAULT_COMPLETION_TOKENS: u32 = 16;

all_of!(ChatCompletionRequest: CommonParams, OutputParams, ToolParams, ChatParams);
all_of!(CompletionRequest: CommonParams, OutputParams, CompletionParams);

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChatParams {
    messages: Vec<InputMessage>,
    /// Whether the reply continues the last message. By default it does if that is an assistant's text.
    continue_final_message: Option<bool>,
    /// The opposite of `continue_final_message`. It may be false only if that is true.
    add_generation_prompt: Option<bool>,
    #[serde(default)]
    tools: Vec<ChatTool>,
    response_format: Option<ResponseFormat>,
    reasoning_effort: Option<ReasoningEffort>,
    /// Give each token's log probability.
    #[serde(default)]
    logprobs: bool,
    /// Also give the log probabilities of this many of the likeliest tokens at each position.
    #[schema(value_type = Option<u8>, maximum = 20)]
    top_logprobs: Option<Whole<u8>>,
    /// For the chat page's assistant: the `sources` of an earlier reply, to use in place of a new search.
    reuse_sources: Option<Sources>,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct CompletionParams {
    /// One text or one array of token ids, continued as it stands. A text may spell control tokens.
    prompt: Value,
    response_format: Option<ResponseFormat>,
    /// Give each token's log probability, and those of this many of the likeliest in its place.
    #[schema(value_type = Option<u8>, maximum = 20)]
    logprobs: Option<Whole<u8>>,
    /// Begin each choice with the prompt, whose tokens then have log probabilities too. `max_tokens` may then be 0.
    #[serde(default)]
    echo: bool,
}

/// How many choices a completion has, how long they may be, and what they hold besides the text.
#[derive(Clone, Copy, Deserialize, ToSchema)]
pub(crate) struct OutputParams {
    /// Choice `i` is the reply to the same request with `seed + i`.
    #[schema(value_type = Option<u8>, minimum = 1, maximum = 16, default = 1)]
    n: Option<Whole<u8>>,
    /// The reply ends with `length` after this many tokens, or when the context is full. It may be 0 only with `echo`.
    #[schema(value_type = Option<u32>)]
    #[serde(rename = "max_tokens")]
    _max_tokens: Option<IgnoredAny>,
    /// Overrides `max_tokens`.
    #[schema(value_type = Option<u32>, minimum = 1)]
    #[serde(rename = "max_completion_tokens")]
    _max_completion_tokens: Option<IgnoredAny>,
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

impl ChatParams {
    /// Whether the last message is to be continued, if the request says.
    fn last_turn(&self) -> Result<Option<LastTurn>, ApiError> {
        let Some((last, earlier)) = self.messages.split_last() else { return Ok(None) };
        if let Some(index) = earlier.iter().position(|it| it.prefix == Some(true)) {
            return Err(must_be(
                &format!("messages[{index}].prefix"),
                "false before the last message",
            ));
        }
        match (self.continue_final_message.or(last.prefix), self.add_generation_prompt) {
            (Some(true), None | Some(false)) => Ok(Some(LastTurn::Open)),
            (Some(false), None) | (None | Some(false), Some(true)) => Ok(Some(LastTurn::Closed)),
            (None, None) => Ok(None),
            _ => Err(must_be("add_generation_prompt", "the opposite of `continue_final_message`")),
        }
    }
}

pub(crate) fn read_chat(body: &Value) -> Result<ChatRequest, ApiError> {
    refuse(body, &[("prompt", &[])])?;
    let params: ChatParams = json::read(body)?;
    let last_turn = params.last_turn()?;
    let messages = params.messages.into_iter().enumerate().map(|(index, message)| {
        message.read().map_err(|member| missing(&format!("messages[{index}].{member}")))
    });
    let mut request =
        read(body, "messages", messages.collect::<Result<_, _>>()?, params.response_format)?;
    request.reused_sources = params.reuse_sources.map(Sources::checked).transpose()?;
    let chat = &mut request.chat;
    let ends_in_reply = chat.messages.last().is_some_and(|last| last.role == Role::Assistant);
    chat.last_turn =
        last_turn.or(ends_in_reply.then_some(LastTurn::OpenIfPossible)).unwrap_or_default();
    request.names.require_some(&chat.messages)?;
    let functions = params.tools.into_iter().map(|tool| tool.function).collect();
    chat.tools = json::read::<ToolParams>(body)?.apply(functions)?;
    chat.reasoning_effort = params.reasoning_effort.map(ReasoningEffort::name);
    let top = top_logprobs("top_logprobs", params.top_logprobs)?.unwrap_or(0);
    if top > 0 && !params.logprobs {
        return Err(must_be("logprobs", "true if `top_logprobs` is set"));
    }
    chat.logprobs = params.logprobs.then_some(top);
    Ok(request)
}

pub(crate) fn read_completion(body: &Value) -> Result<ChatRequest, ApiError> {
    refuse(body, &[("tools messages", &["[]"]), ("top_logprobs", &["0"])])?;
    refuse(body, template_arguments::NONE)?;
    refuse(body, WITH_A_TEXT)?;
    refuse(body, OUTSIDE_CHAT_COMPLETIONS)?;
    let params: CompletionParams = json::read(body)?;
    let (form, messages) = prompt(&params.prompt)
        .ok_or_else(|| must_be("prompt", "one string, or one array of token ids; send each prompt of a batch in a request of its own"))?;
    let mut request = read(body, "prompt", messages, params.response_format)?;
    request.start_only_if(refuse(body, WITHOUT_A_TEMPLATE));
    request.start_only_if(refuse(body, WITHOUT_SOURCES));
    let chat = &mut request.chat;
    (chat.form, chat.echo) = (form, params.echo);
    chat.max_tokens = chat.max_tokens.or(Some(DEFAULT_COMPLETION_TOKENS));
    chat.logprobs = top_logprobs("logprobs", params.logprobs)?;
    Ok(request)
}

/// A completion's prompt, which may also come as a batch of one.
fn prompt(given: &Value) -> Option<(PromptForm, Vec<Message>)> {
    let one = match given.as_array().map(Vec::as_slice) {
        Some([only]) if !only.is_number() => only,
        _ => given,
    };
    if let Some(text) = one.as_str() {
        return Some((PromptForm::Text, vec![Message::new(Role::User, text)]));
    }
    let ids = Vec::<Whole<u32>>::deserialize(one).ok().filter(|ids| !ids.is_empty())?;
    Some((PromptForm::Tokens(ids.into_iter().map(|id| Token(id.0)).collect()), Vec::new()))
}

fn read(
    body: &Value,
    field: &'static str,
    messages: Vec<Message>,
    format: Option<ResponseFormat>,
) -> Result<ChatRequest, ApiError> {
    refuse(body, IN_COMPLETIONS)?;
    let OutputParams { n, return_token_origins, .. } = json::read(body)?;
    let names = FieldNames {
        messages: field,
        max_tokens: "max_completion_tokens",
        format: "response_format",
    };
    let mut request = ChatRequest::new(body, messages, names)?;
    request.start_only_if(refuse(body, OUTSIDE_MESSAGES));
    request.choices = within("n", n.map(|it| it.0), 1..=StreamId::MAX_CHOICES)?.unwrap_or(1);
    request.chat.origins = return_token_origins;
    request.chat.json_schema = format.map_or(Ok(None), |it| it.json_schema("response_format"))?;
    Ok(request)
}
