//! The body of a request for a chat completion.

use axum::http::StatusCode;
use model::{Chat, Message, Role};
use serde_json::Value;

use super::fields::Field;
use crate::ApiError;

const MAX_STOP_STRINGS: usize = 16;
const MAX_STOP_BYTES: usize = 256;

/// Fields of OpenAI's and vLLM's that would change the reply, each with the values, in JSON, at
/// which it does not. Any other field that is not read here is ignored.
const UNSUPPORTED: &[(&str, &[&str])] = &[
    ("n", &["1"]),
    ("best_of", &["1"]),
    ("use_beam_search", &["false"]),
    ("tools", &["[]"]),
    ("tool_choice", &[r#""none""#, r#""auto""#]),
    ("functions", &["[]"]),
    ("function_call", &[r#""none""#, r#""auto""#]),
    ("web_search_options", &[]),
    ("logprobs", &["false"]),
    ("top_logprobs", &["0"]),
    ("prompt_logprobs", &[]),
    ("logit_bias", &["{}"]),
    ("frequency_penalty", &["0", "0.0"]),
    ("presence_penalty", &["0", "0.0"]),
    ("repetition_penalty", &["1", "1.0"]),
    ("min_p", &["0", "0.0"]),
    ("min_tokens", &["0"]),
    ("stop_token_ids", &["[]"]),
    ("allowed_token_ids", &[]),
    ("bad_words", &["[]"]),
    ("include_stop_str_in_output", &["false"]),
    ("response_format", &[r#"{"type":"text"}"#]),
    ("structured_outputs", &[]),
    ("guided_json", &[]),
    ("guided_regex", &[]),
    ("guided_choice", &[]),
    ("guided_grammar", &[]),
    ("modalities", &[r#"["text"]"#]),
    ("audio", &[]),
    ("reasoning_effort", &[r#""none""#]),
    ("echo", &["false"]),
    ("chat_template", &[]),
    ("add_generation_prompt", &["true"]),
    ("continue_final_message", &["false"]),
    ("truncate_prompt_tokens", &[]),
];

/// As [`UNSUPPORTED`], within a message.
const UNSUPPORTED_IN_MESSAGE: &[(&str, &[&str])] =
    &[("tool_calls", &["[]"]), ("function_call", &[]), ("audio", &[])];

pub(super) struct ChatRequest {
    pub(super) model: Option<String>,
    pub(super) chat: Chat,
    /// Which of its two names the client gave to the chat's `max_tokens`.
    pub(super) length_field: &'static str,
    pub(super) private: bool,
    pub(super) streamed: bool,
    pub(super) extras: Extras,
}

/// What a response should hold besides the text.
#[derive(Clone, Copy)]
pub(super) struct Extras {
    pub(super) token_ids: bool,
    pub(super) final_usage: bool,
    pub(super) running_usage: bool,
}

/// The chat in a Chat Completions body, read exactly as a gateway reads it.
pub fn parse_chat(body: &[u8]) -> Result<Chat, ApiError> {
    Ok(ChatRequest::parse(body)?.chat)
}

impl ChatRequest {
    pub(super) fn parse(body: &[u8]) -> Result<Self, ApiError> {
        let object = serde_json::from_slice(body).map_err(|error| {
            let message = format!("the body must be a JSON object: {error}");
            ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)
        })?;
        let object = Value::Object(object);
        let body = Field::top(&object);
        refuse(&body, UNSUPPORTED)?;
        let options = body.required("stream_options");
        body.optional("stream_options", |options| options.object().map(drop))?;
        Ok(Self {
            model: body.optional("model", Field::string)?.map(str::to_owned),
            chat: chat(&body)?,
            length_field: length_field(&body),
            private: body.flag("private")?,
            streamed: body.flag("stream")?,
            extras: Extras {
                token_ids: body.flag("return_token_ids")?,
                final_usage: options.flag("include_usage")?,
                running_usage: options.flag("continuous_usage_stats")?,
            },
        })
    }
}

fn refuse(object: &Field, unsupported: &[(&str, &[&str])]) -> Result<(), ApiError> {
    for (name, harmless) in unsupported {
        if let Some(field) = object.get(name)
            && !harmless.contains(&field.value.to_string().as_str())
        {
            return Err(field.unsupported());
        }
    }
    Ok(())
}

fn chat(body: &Field) -> Result<Chat, ApiError> {
    let length = |field: &Field| Ok(field.integer(1..=u32::MAX.into())? as u32);
    // To vLLM, both -1 and 0 mean no limit.
    let top_k = |field: &Field| Ok(field.integer(-1..=u32::MAX.into())?.max(0) as u32);
    Ok(Chat {
        messages: messages(&body.required("messages"))?,
        raw: false,
        temperature: body.optional("temperature", |field| field.number(0.0..=2.0))?.unwrap_or(1.0),
        top_k: body.optional("top_k", top_k)?.unwrap_or(0),
        top_p: body.optional("top_p", |field| field.number(0.0..=1.0))?.unwrap_or(1.0),
        seed: body.optional("seed", |field| field.integer(i64::MIN..=i64::MAX))?,
        max_tokens: body.optional(length_field(body), length)?,
        stop: body.optional("stop", stop_strings)?.unwrap_or_default(),
        ignore_eos: body.flag("ignore_eos")?,
    })
}

fn length_field(body: &Field) -> &'static str {
    if body.get("max_completion_tokens").is_some() { "max_completion_tokens" } else { "max_tokens" }
}

fn messages(field: &Field) -> Result<Vec<Message>, ApiError> {
    let messages = field.each(message)?;
    if messages.is_empty() {
        return Err(field.must_be("an array of at least one message"));
    }
    Ok(messages)
}

fn message(message: &Field) -> Result<Message, ApiError> {
    refuse(message.object()?, UNSUPPORTED_IN_MESSAGE)?;
    let role = message.required("role");
    let role = match role.string()? {
        "system" | "developer" => Role::System,
        "user" => Role::User,
        "assistant" => Role::Assistant,
        _ => return Err(role.must_be("`system`, `developer`, `user` or `assistant`")),
    };
    let content = message.required("content");
    let content = match content.value {
        Value::String(text) => text.clone(),
        Value::Array(_) => content.each(text_part)?.join("\n"),
        _ => return Err(content.must_be("a string or an array of text parts")),
    };
    Ok(Message { role, content })
}

fn text_part<'a>(part: &Field<'a>) -> Result<&'a str, ApiError> {
    let kind = part.object()?.required("type");
    if kind.string()? != "text" {
        return Err(kind.must_be("`text`: this model reads nothing else"));
    }
    part.required("text").string()
}

fn stop_strings(field: &Field) -> Result<Vec<String>, ApiError> {
    match field.value {
        Value::String(_) => Ok(vec![stop_string(field)?]),
        Value::Array(strings) if strings.len() <= MAX_STOP_STRINGS => field.each(stop_string),
        _ => Err(field.must_be(format!("a string or an array of up to {MAX_STOP_STRINGS}"))),
    }
}

fn stop_string(field: &Field) -> Result<String, ApiError> {
    let stop = field.string()?;
    if !(1..=MAX_STOP_BYTES).contains(&stop.len()) {
        return Err(field.must_be(format!("1 to {MAX_STOP_BYTES} bytes long")));
    }
    Ok(stop.to_owned())
}
