//! What a request for a reply asks, whichever of the three APIs it came through.

use model::{Chat, Message, Role};
use protocol::Privacy;
use serde_json::Value;

use crate::ApiError;
use crate::openai::fields::{self, Field};

/// As at OpenAI and in vLLM.
const DEFAULT_COMPLETION_TOKENS: u32 = 16;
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

/// As [`UNSUPPORTED`], within a message.
const UNSUPPORTED_IN_MESSAGE: &[(&str, &[&str])] =
    &[("type", &[r#""message""#]), ("tool_calls", &["[]"]), ("function_call", &[]), ("audio", &[])];

/// Which API a request came through.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Endpoint {
    ChatCompletions,
    Completions,
    Responses,
}

/// What the client calls the parts of a [`Chat`] that can prove too long.
#[derive(Clone, Copy)]
pub struct FieldNames {
    messages: &'static str,
    max_tokens: &'static str,
}

pub(crate) struct ChatRequest {
    /// A gateway needs it, and the oracle does not.
    pub(crate) model: Option<String>,
    pub(crate) chat: Chat,
    pub(crate) names: FieldNames,
    pub(crate) privacy: Privacy,
    pub(crate) streamed: bool,
}

/// The chat in the body of a request to any of the three APIs, read exactly as a gateway reads it.
pub fn parse_chat(body: &[u8]) -> Result<(Chat, FieldNames), ApiError> {
    let body = fields::parse(body)?;
    let body = Field::top(&body);
    let endpoint = match ["messages", "input", "prompt"].map(|name| body.get(name).is_some()) {
        [false, true, _] => Endpoint::Responses,
        [false, false, true] => Endpoint::Completions,
        _ => Endpoint::ChatCompletions,
    };
    ChatRequest::read(&body, endpoint).map(|request| (request.chat, request.names))
}

impl ChatRequest {
    pub(crate) fn read(body: &Field, endpoint: Endpoint) -> Result<Self, ApiError> {
        body.refuse(UNSUPPORTED)?;
        if endpoint == Endpoint::Responses {
            body.refuse(&[("prompt", &[])])?;
            body.required("text").refuse(&[("format", &[r#"{"type":"text"}"#])])?;
            body.required("reasoning").refuse(&[("effort", &[r#""none""#])])?;
        }
        let names = FieldNames::of(body, endpoint);
        Ok(Self {
            model: body.optional("model", Field::string)?.map(str::to_owned),
            chat: chat(body, endpoint, names)?,
            names,
            privacy: privacy(body)?,
            streamed: body.flag("stream")?,
        })
    }
}

impl FieldNames {
    fn of(body: &Field, endpoint: Endpoint) -> Self {
        let newer = body.get("max_completion_tokens").is_some();
        let length = if newer { "max_completion_tokens" } else { "max_tokens" };
        let (messages, max_tokens) = match endpoint {
            Endpoint::ChatCompletions => ("messages", length),
            Endpoint::Completions => ("prompt", length),
            Endpoint::Responses => ("input", "max_output_tokens"),
        };
        Self { messages, max_tokens }
    }

    /// An error about a field of the [`Chat`], under the name that the client used.
    pub fn error_for(self, field: &str, message: &str) -> ApiError {
        let field = match field {
            "messages" => self.messages,
            "max_tokens" => self.max_tokens,
            other => other,
        };
        ApiError::invalid(field, message.replace("max_tokens", self.max_tokens))
    }
}

/// `"private": true` is short for `"privacy": "private"`. Given both, the stricter wins.
fn privacy(body: &Field) -> Result<Privacy, ApiError> {
    let read = |level: &Field| {
        level.string()?.parse().map_err(|_| level.must_be("open, trusted or private"))
    };
    let level = body.optional("privacy", read)?.unwrap_or_default();
    Ok(if body.flag("private")? { Privacy::Private } else { level })
}

fn chat(body: &Field, endpoint: Endpoint, names: FieldNames) -> Result<Chat, ApiError> {
    let text = body.required(names.messages);
    let raw = endpoint == Endpoint::Completions;
    let length = |field: &Field| Ok(field.integer(1..=u32::MAX.into())? as u32);
    // To vLLM, both -1 and 0 mean no limit.
    let top_k = |field: &Field| Ok(field.integer(-1..=u32::MAX.into())?.max(0) as u32);
    Ok(Chat {
        messages: match endpoint {
            Endpoint::ChatCompletions => messages(&text)?,
            Endpoint::Completions => vec![prompt(&text)?],
            Endpoint::Responses => input(&text, body.optional("instructions", Field::string)?)?,
        },
        raw,
        temperature: body.optional("temperature", |field| field.number(0.0..=2.0))?.unwrap_or(1.0),
        top_k: body.optional("top_k", top_k)?.unwrap_or(0),
        top_p: body.optional("top_p", |field| field.number(0.0..=1.0))?.unwrap_or(1.0),
        seed: body.optional("seed", |field| field.integer(i64::MIN..=i64::MAX))?,
        max_tokens: body
            .optional(names.max_tokens, length)?
            .or(raw.then_some(DEFAULT_COMPLETION_TOKENS)),
        stop: body.optional("stop", stop_strings)?.unwrap_or_default(),
        ignore_eos: body.flag("ignore_eos")?,
    })
}

fn prompt(field: &Field) -> Result<Message, ApiError> {
    let text = match field.value.as_array().map(Vec::as_slice) {
        Some([only]) => only.as_str(),
        _ => field.value.as_str(),
    };
    let text = text.ok_or_else(|| field.must_be("one string"))?;
    Ok(Message { role: Role::User, content: text.to_owned() })
}

fn input(field: &Field, instructions: Option<&str>) -> Result<Vec<Message>, ApiError> {
    let input = match field.value {
        Value::String(text) => vec![Message { role: Role::User, content: text.clone() }],
        Value::Array(_) => messages(field)?,
        _ => return Err(field.must_be("a string or an array of messages")),
    };
    let instructions =
        instructions.map(|text| Message { role: Role::System, content: text.to_owned() });
    Ok(instructions.into_iter().chain(input).collect())
}

fn messages(field: &Field) -> Result<Vec<Message>, ApiError> {
    let messages = field.each(message)?;
    if messages.is_empty() {
        return Err(field.must_be("an array of at least one message"));
    }
    Ok(messages)
}

fn message(message: &Field) -> Result<Message, ApiError> {
    message.object()?.refuse(UNSUPPORTED_IN_MESSAGE)?;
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
    if !["text", "input_text", "output_text"].contains(&kind.string()?) {
        return Err(
            kind.must_be("`text`, `input_text` or `output_text`: this model reads nothing else")
        );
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
