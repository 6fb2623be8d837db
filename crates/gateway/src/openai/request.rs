//! What a request for a reply asks, whichever of the three APIs it came through.

use std::num::NonZeroU32;

use axum::http::StatusCode;
use model::{Chat, Message};
use protocol::Privacy;
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::json::{self, TextOr, must_be, within};
use super::{chat, responses};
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
    ("suffix", &[r#""""#]),
    ("previous_response_id", &[]),
    ("conversation", &[]),
    ("truncation", &[r#""disabled""#]),
];

/// What all three APIs take. Other fields are refused if they would change the reply, and
/// otherwise ignored.
#[derive(Deserialize, ToSchema)]
pub(crate) struct CommonParams {
    /// The model that is served, or `default`, which stands for it.
    #[schema(required, value_type = String)]
    model: Option<String>,
    /// Answer with server-sent events.
    #[serde(default)]
    stream: bool,
    #[schema(minimum = 0, maximum = 2, default = 1)]
    temperature: Option<f64>,
    #[schema(minimum = 0, maximum = 1, default = 1)]
    top_p: Option<f64>,
    /// 0 and -1 mean no limit.
    top_k: Option<i64>,
    /// Fixes the text. If absent, one is chosen.
    seed: Option<i64>,
    /// The text ends before the first of these: at most 16, each of 1 to 256 bytes.
    stop: Option<TextOr<String>>,
    /// Go on where the model would have ended.
    #[serde(default)]
    ignore_eos: bool,
    /// Show this chat to no peer. Otherwise other computers read it.
    #[serde(default)]
    private: bool,
    /// Which peers may read this chat: any (`open`), those that the operator trusts (`trusted`), or
    /// none (`private`). The strictest of the request, its key, the cluster and earlier turns wins.
    privacy: Option<String>,
    /// Share the prefix cache only with this key's other requests that have the same salt.
    cache_salt: Option<String>,
}

/// What the client calls the parts of a [`Chat`] that can prove too long.
#[derive(Clone, Copy)]
pub struct FieldNames {
    pub(crate) messages: &'static str,
    pub(crate) max_tokens: &'static str,
}

pub(crate) struct ChatRequest {
    /// A gateway needs it, and the oracle does not.
    pub(crate) model: Option<String>,
    pub(crate) chat: Chat,
    pub(crate) names: FieldNames,
    pub(crate) privacy: Privacy,
    pub(crate) cache_salt: Option<String>,
    pub(crate) streamed: bool,
}

/// The chat in the body of a request to any of the three APIs, read exactly as a gateway reads it.
pub fn parse_chat(body: &[u8]) -> Result<(Chat, FieldNames), ApiError> {
    let body = json::parse(body)?;
    let request = match ["messages", "input", "prompt"].map(|name| body.get(name).is_some()) {
        [false, true, _] => responses::request::read(&body)?.0,
        [false, false, true] => chat::request::read_completion(&body)?,
        _ => chat::request::read_chat(&body)?,
    };
    Ok((request.chat, request.names))
}

impl ChatRequest {
    /// Adds the fields of `body` that all APIs share to those that one API has read.
    pub(crate) fn new(
        body: &Value,
        messages: Vec<Message>,
        max_tokens: Option<NonZeroU32>,
        names: FieldNames,
    ) -> Result<Self, ApiError> {
        for (name, harmless) in UNSUPPORTED {
            refuse(body, name, harmless)?;
        }
        if messages.is_empty() {
            return Err(must_be(names.messages, "an array of at least one message"));
        }
        let params: CommonParams = json::read(body)?;
        let level = params.privacy.map_or(Ok(Privacy::Open), |level| level.parse());
        let level = level.map_err(|_| must_be("privacy", "open, trusted or private"))?;
        let top_k = within("top_k", params.top_k, -1..=u32::MAX.into())?;
        let chat = Chat {
            temperature: within("temperature", params.temperature, 0.0..=2.0)?.unwrap_or(1.0)
                as f32,
            top_k: top_k.unwrap_or(0).max(0) as u32,
            top_p: within("top_p", params.top_p, 0.0..=1.0)?.unwrap_or(1.0) as f32,
            seed: params.seed,
            max_tokens: max_tokens.map(NonZeroU32::get),
            stop: params.stop.map_or(Ok(Vec::new()), stop_strings)?,
            ignore_eos: params.ignore_eos,
            ..Chat::new(messages)
        };
        let privacy = if params.private { Privacy::Private } else { level };
        Ok(Self {
            model: params.model,
            chat,
            names,
            privacy,
            cache_salt: params.cache_salt,
            streamed: params.stream,
        })
    }
}

impl FieldNames {
    /// An error about a field of the [`Chat`], under the name that the client used.
    pub fn error_for(self, field: &str, message: &str, exceeds_context: bool) -> ApiError {
        let (field, message) = (self.of(field), message.replace("max_tokens", self.max_tokens));
        let code = match field {
            _ if exceeds_context => "context_length_exceeded",
            "response_format" | "text.format" => "invalid_json_schema",
            "tools" => "invalid_function_parameters",
            _ => "invalid_value",
        };
        ApiError::new(StatusCode::BAD_REQUEST, code, message).about(field)
    }

    fn of(self, field: &str) -> &str {
        match field {
            "messages" => self.messages,
            "max_tokens" => self.max_tokens,
            "response_format" if self.messages == "input" => "text.format",
            other => other,
        }
    }
}

/// Refuses the field at a dotted `path`, unless its JSON is among the `harmless`.
pub(crate) fn refuse(body: &Value, path: &str, harmless: &[&str]) -> Result<(), ApiError> {
    let value = path.split('.').fold(body, |value, name| &value[name]);
    let accepted = value.is_null() || harmless.contains(&value.to_string().as_str());
    if accepted { Ok(()) } else { Err(ApiError::unsupported(path)) }
}

fn stop_strings(stop: TextOr<String>) -> Result<Vec<String>, ApiError> {
    let is_list = matches!(stop, TextOr::List(_));
    let stop = stop.into_list(String::from);
    if stop.len() > MAX_STOP_STRINGS {
        return Err(must_be("stop", format!("a string or an array of up to {MAX_STOP_STRINGS}")));
    }
    if let Some(index) = stop.iter().position(|text| !(1..=MAX_STOP_BYTES).contains(&text.len())) {
        let field = if is_list { format!("stop[{index}]") } else { "stop".to_owned() };
        return Err(must_be(&field, format!("1 to {MAX_STOP_BYTES} bytes long")));
    }
    Ok(stop)
}
