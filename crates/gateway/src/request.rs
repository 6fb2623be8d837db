//! What a request for a reply asks, whichever API it came through.

pub(crate) mod arguments;
pub(crate) mod attachments;
pub(crate) mod body;
pub(crate) mod end_user;
pub(crate) mod json;
pub(crate) mod message;
pub(crate) mod privacy_requests;
mod schema_numbers;
pub(crate) mod template_arguments;
pub(crate) mod tools;
pub(crate) mod unsupported;

use std::collections::BTreeMap;

use axum::http::StatusCode;
use model::{Chat, LogitProcessors, MAX_TOP_LOGPROBS, Message, Token};
use protocol::Privacy;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use self::json::{TextOr, Whole, within};
use self::unsupported::{
    IN_A_NEW_REQUEST, IN_ANY_REQUEST, WITH_A_PENALTY, WITH_MESSAGES, refuse, refuse_best_of,
};
use crate::http::error::{ApiError, must_be};

const MAX_STOP_STRINGS: usize = 16;
const MAX_STOP_BYTES: usize = 256;
const MAX_BIASED_TOKENS: usize = 1024;

/// The names under which servers take the reply's greatest length. A request that has several gets
/// the least, except that the first replaces the second, as at OpenAI.
const LENGTH_FIELDS: [&str; 6] = [
    "max_completion_tokens",
    "max_tokens",
    "max_output_tokens",
    "max_new_tokens",
    "n_predict",
    "num_predict",
];

/// What every API for replies takes. Other fields are refused if they would change the reply, and
/// otherwise ignored.
#[derive(Deserialize, ToSchema)]
pub(crate) struct CommonParams {
    /// A model that is served, or `default`.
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
    #[schema(value_type = Option<i64>)]
    top_k: Option<Whole<i64>>,
    /// Only tokens with at least this fraction of the likeliest token's probability can be drawn.
    #[schema(minimum = 0, maximum = 1, default = 0)]
    min_p: Option<f32>,
    #[schema(minimum = -2, maximum = 2, default = 0)]
    frequency_penalty: Option<f32>,
    #[schema(minimum = -2, maximum = 2, default = 0)]
    presence_penalty: Option<f32>,
    /// Penalises tokens that have appeared before. As in vLLM, that includes the prompt's.
    #[schema(minimum = 0.01, maximum = 100, default = 1)]
    repetition_penalty: Option<f32>,
    /// llama.cpp's name for `repetition_penalty`.
    #[serde(alias = "rep_pen")]
    #[schema(minimum = 0.01, maximum = 100, default = 1)]
    repeat_penalty: Option<f32>,
    /// From token ids to what is added to their logits, from -100 to 100.
    #[serde(default, deserialize_with = "json::map_or_empty_array")]
    logit_bias: BTreeMap<String, f32>,
    /// Fixes the text. If it is absent or -1, one is chosen.
    #[schema(value_type = Option<i64>)]
    seed: Option<Whole<i64>>,
    /// The answer ends before the first of these: at most 16, each of up to 256 bytes. An empty one is
    /// ignored.
    stop: Option<TextOr<String>>,
    /// Go on where the model would have ended.
    #[serde(default)]
    ignore_eos: bool,
    // This and `privacy` keep the chat from peers. They are off because they cost speed: with a
    // tenth of chats private, the peak's speed-up at p99 fell from 1.39 to as little as 1.25. Turn one on for
    // confidential text. See journal/placing-by-tpot.md, and docs/results.md for the figures.
    /// Show this chat to no peer. Otherwise other computers read it.
    #[serde(default)]
    private: bool,
    /// Which peers may read this chat: any (`open`), those that the operator trusts (`trusted`), or
    /// none (`private`). The strictest of the request, its key, the cluster and earlier turns wins.
    privacy: Option<String>,
    /// Share the prefix cache only with this key's other requests that have the same salt. With no salt, they
    /// must have the same `user`, `safety_identifier`, `prompt_cache_key` and `metadata.user_id`.
    cache_salt: Option<String>,
    /// With `auto`, a chat that leaves too little room for a reply loses its oldest messages. With any other
    /// value the model reads all of it, or it is refused.
    #[schema(value_type = Option<String>, default = "disabled")]
    #[serde(default)]
    truncation: Value,
    /// Variables for the chat template, such as `{"enable_thinking": false}`.
    #[schema(value_type = Option<Object>)]
    #[serde(rename = "chat_template_kwargs")]
    _template_arguments: Option<serde::de::IgnoredAny>,
}

/// Passed to the chat template. `none` turns a thinking model's reasoning off.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ReasoningEffort {
    None,
    Minimal,
    Low,
    Medium,
    High,
    Xhigh,
    Max,
}

/// The names that the client's API uses for the parts of a [`Chat`] that an anchor may refuse, for error
/// messages.
#[derive(Clone, Copy)]
pub struct FieldNames {
    pub(crate) messages: &'static str,
    pub(crate) max_tokens: &'static str,
    pub(crate) format: &'static str,
}

/// A request's body, checked and with the differences between the APIs removed.
pub(crate) struct ChatRequest {
    /// The model that the request names. A gateway requires it, but `draftmesh generate` does not.
    pub(crate) model: Option<String>,
    pub(crate) chat: Chat,
    /// The messages as they were sent, if its API has joined some of them.
    pub(crate) messages_as_sent: Option<Vec<Message>>,
    /// How many messages of the chat its API has made of the last one that was sent.
    pub(crate) last_message_parts: usize,
    /// All but its new question comes from a stored response, whose level is in `earlier_privacy`.
    pub(crate) has_stored_history: bool,
    pub(crate) names: FieldNames,
    pub(crate) privacy: Privacy,
    /// The strictest level at which the responses that it continues have run.
    pub(crate) earlier_privacy: Privacy,
    pub(crate) cache_salt: Option<String>,
    /// It sets a flag that may be a request for privacy.
    pub(crate) has_unknown_flag: bool,
    /// The passages and the date of an earlier reply, which it asks for in place of a new search.
    pub(crate) reused_sources: Option<crate::documents::Sources>,
    pub(crate) streamed: bool,
    /// The model's reasoning is kept from the client.
    pub(crate) hides_reasoning: bool,
    /// Its `n`.
    pub(crate) choices: u8,
    /// Why it may not start a stream, although it may find one that it started earlier.
    pub(crate) objection: Option<ApiError>,
}

impl ChatRequest {
    /// Adds the fields of `body` that all APIs share to the `messages` that one API has read.
    pub(crate) fn new(
        body: &Value,
        messages: Vec<Message>,
        mut names: FieldNames,
    ) -> Result<Self, ApiError> {
        refuse(body, IN_ANY_REQUEST)?;
        if names.messages != "prompt" {
            refuse(body, WITH_MESSAGES)?;
        }
        refuse_best_of(body)?;
        let params: CommonParams = json::read(body)?;
        let processors = params.processors()?;
        let LogitProcessors { repetition_penalty, frequency_penalty, presence_penalty, .. } =
            processors;
        if (repetition_penalty, frequency_penalty, presence_penalty) != (1.0, 0.0, 0.0) {
            refuse(body, WITH_A_PENALTY)?;
        }
        let length = greatest_length(body)?;
        names.max_tokens = length.map_or(names.max_tokens, |(_, field)| field);
        let level = params.privacy.map_or(Ok(Privacy::Open), |level| level.parse());
        let level = level.map_err(|_| must_be("privacy", "open, trusted or private"))?;
        let top_k = within("top_k", params.top_k.map(|it| it.0), -1..=u32::MAX.into())?;
        let chat = Chat {
            temperature: within("temperature", params.temperature, 0.0..=2.0)?.unwrap_or(1.0)
                as f32,
            top_k: top_k.unwrap_or(0).max(0) as u32,
            top_p: within("top_p", params.top_p, 0.0..=1.0)?.unwrap_or(1.0) as f32,
            seed: params.seed.map(|it| it.0).filter(|&seed| seed != -1),
            max_tokens: length.map(|(tokens, _)| tokens),
            stop: params.stop.map_or(Ok(Vec::new()), |stop| stop_strings("stop", stop))?,
            ignore_eos: params.ignore_eos,
            processors,
            template_arguments: template_arguments::read(body)?,
            truncates: params.truncation == "auto",
            ..Chat::new(messages)
        };
        let privacy = if params.private { Privacy::Private } else { level };
        let unread_privacy = match privacy {
            Privacy::Private => None,
            _ => privacy_requests::check_body(body).err(),
        };
        Ok(Self {
            model: params.model,
            chat,
            names,
            privacy,
            reused_sources: None,
            messages_as_sent: None,
            last_message_parts: 1,
            has_stored_history: false,
            earlier_privacy: Privacy::Open,
            cache_salt: params.cache_salt.or_else(|| end_user::salt(body)),
            has_unknown_flag: privacy_requests::has_unknown_flag(body),
            streamed: params.stream,
            hides_reasoning: false,
            choices: 1,
            objection: refuse(body, IN_A_NEW_REQUEST).err().or(unread_privacy),
        })
    }

    /// A digest of all that a repeat must not change, and that the ledger cannot digest for itself. It is stored,
    /// so what it covers for any one request must stay the same in later releases.
    ///
    /// The reply of a single choice records its sources, which are [compared](crate::documents::fits) instead.
    pub(crate) fn rest_digest(&self, is_for_assistant: bool) -> [u8; 16] {
        let sources = self.reused_sources.as_ref().filter(|_| self.choices > 1);
        let switches = [is_for_assistant, self.hides_reasoning, self.objection.is_some()];
        let rest = (&self.chat.tools.strict, &self.cache_salt, sources, switches);
        protocol::digest("draftmesh rest of a request", &rest)
    }

    /// Keeps the request from starting a stream if `check` has failed.
    pub(crate) fn start_only_if(&mut self, check: Result<(), ApiError>) {
        self.objection = self.objection.take().or(check.err());
    }

    /// For a use in which the request cannot be a repeat.
    pub(crate) fn check_as_new(self) -> Result<Self, ApiError> {
        self.objection.clone().map_or(Ok(self), Err)
    }
}

impl CommonParams {
    fn processors(&self) -> Result<LogitProcessors, ApiError> {
        let bias = |(token, bias): (&String, &f32)| {
            Some((Token(token.parse().ok()?), *bias)).filter(|_| bias.abs() <= 100.0)
        };
        let logit_bias: Option<Vec<_>> = self.logit_bias.iter().map(bias).collect();
        let logit_bias =
            logit_bias.filter(|biases| biases.len() <= MAX_BIASED_TOKENS).ok_or_else(|| {
                must_be(
                    "logit_bias",
                    format!(
                        "up to {MAX_BIASED_TOKENS} token ids, each with a number from -100 to 100"
                    ),
                )
            })?;
        let repetition = |field, penalty| within(field, penalty, 0.01..=100.0);
        let repetition_penalty = match (
            repetition("repetition_penalty", self.repetition_penalty)?.unwrap_or(1.0),
            repetition("repeat_penalty", self.repeat_penalty)?.unwrap_or(1.0),
        ) {
            (penalty, 1.0) | (1.0, penalty) => penalty,
            (penalty, other) if penalty == other => penalty,
            _ => return Err(must_be("repeat_penalty", "the same as `repetition_penalty`")),
        };
        Ok(LogitProcessors {
            grammar: None,
            logit_bias,
            repetition_penalty,
            frequency_penalty: within("frequency_penalty", self.frequency_penalty, -2.0..=2.0)?
                .unwrap_or(0.0),
            presence_penalty: within("presence_penalty", self.presence_penalty, -2.0..=2.0)?
                .unwrap_or(0.0),
            min_p: within("min_p", self.min_p, 0.0..=1.0)?.unwrap_or(0.0),
        })
    }
}

impl ReasoningEffort {
    pub(crate) fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl FieldNames {
    /// An error about a field of the [`Chat`], under the name that the client used.
    pub fn error_for(self, field: &str, message: &str, exceeds_context: bool) -> ApiError {
        let mut message = message.replace("max_tokens", self.max_tokens);
        // Clients of the Responses API recognise this error by other words than those of Chat Completions.
        if exceeds_context && self.of(field) == "input" {
            message.insert_str(0, "Your input exceeds the context window of this model. ");
        }
        let code = match field {
            _ if exceeds_context => "context_length_exceeded",
            "response_format" => "invalid_json_schema",
            "tools" => "invalid_function_parameters",
            _ => "invalid_value",
        };
        ApiError::new(StatusCode::BAD_REQUEST, code, message).about(self.of(field))
    }

    pub(crate) fn require_some<T>(self, messages: &[T]) -> Result<(), ApiError> {
        match messages {
            [] => Err(must_be(self.messages, "an array of at least one message")),
            _ => Ok(()),
        }
    }

    fn of(self, field: &str) -> &str {
        match field {
            "messages" => self.messages,
            "max_tokens" => self.max_tokens,
            "response_format" => self.format,
            other => other,
        }
    }
}

/// How many alternatives `field` asks for at each position.
pub(crate) fn top_logprobs(field: &str, count: Option<Whole<u8>>) -> Result<Option<u8>, ApiError> {
    within(field, count.map(|it| it.0), 0..=MAX_TOP_LOGPROBS)
}

/// The most tokens that `body` wants, and the field that says so. As in llama.cpp, -1 and -2 leave
/// only the context's limit.
fn greatest_length(body: &Value) -> Result<Option<(u32, &'static str)>, ApiError> {
    let [newer, older, ..] = LENGTH_FIELDS;
    let has = |field| body.get(field).is_some();
    let given = LENGTH_FIELDS.into_iter().filter(|&it| has(it) && !(it == older && has(newer)));
    let lengths = given.map(|field| match Whole::<i128>::deserialize(&body[field]) {
        Ok(Whole(-1 | -2)) => Ok((u32::MAX, field)),
        Ok(Whole(tokens @ 1..)) => Ok((tokens.try_into().unwrap_or(u32::MAX), field)),
        Ok(Whole(0)) if body["echo"] == true => Ok((0, field)),
        _ => Err(must_be(field, "a whole number, 1 or more")),
    });
    Ok(lengths.collect::<Result<Vec<_>, _>>()?.into_iter().min())
}

pub(crate) fn stop_strings(field: &str, stop: TextOr<String>) -> Result<Vec<String>, ApiError> {
    let is_list = matches!(stop, TextOr::List(_));
    let mut stop = stop.into_list(String::from);
    if stop.len() > MAX_STOP_STRINGS {
        return Err(must_be(field, format!("at most {MAX_STOP_STRINGS} strings")));
    }
    if let Some(index) = stop.iter().position(|text| text.len() > MAX_STOP_BYTES) {
        let field = if is_list { format!("{field}[{index}]") } else { field.to_owned() };
        return Err(must_be(&field, format!("at most {MAX_STOP_BYTES} bytes long")));
    }
    stop.retain(|text| !text.is_empty());
    Ok(stop)
}
