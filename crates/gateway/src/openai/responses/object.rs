//! The response object. All of it comes from the ledger, so every gateway writes the same one.

use std::collections::BTreeMap;

use model::Finish;
use protocol::serving::Opened;
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::ResponseId;
use super::stored::StoredSettings;
use crate::openai::draft_metrics::ReplyMetrics;
use crate::upstream::{Finished, StreamError};

#[derive(Serialize, ToSchema)]
pub(super) struct ResponseObject {
    id: String,
    object: &'static str,
    created_at: u64,
    /// `in_progress`, `completed`, `incomplete` or `cancelled`.
    status: &'static str,
    model: String,
    seed: i64,
    output: Vec<OutputItem>,
    temperature: f32,
    top_p: f32,
    max_output_tokens: Option<u32>,
    background: bool,
    store: bool,
    metadata: BTreeMap<String, String>,
    usage: Option<ResponseUsage>,
    incomplete_details: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metrics: Option<ReplyMetrics>,
    /// Fields that never vary, but that strict clients require.
    #[serde(flatten)]
    #[schema(value_type = BTreeMap<String, Value>)]
    constants: Value,
}

#[derive(Serialize, ToSchema)]
struct ResponseUsage {
    input_tokens: u64,
    input_tokens_details: Value,
    output_tokens: u64,
    output_tokens_details: Value,
    total_tokens: u64,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum OutputItem {
    Message { id: String, role: &'static str, status: &'static str, content: Vec<OutputPart> },
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum OutputPart {
    OutputText { text: String, annotations: Vec<Value>, logprobs: Vec<Value> },
}

/// All that is known of a response before its first token.
pub(super) struct ResponseHead {
    pub(super) name: ResponseId,
    pub(super) model: String,
    pub(super) label: StoredSettings,
    pub(super) opened: Opened,
}

/// How a response that is still kept came to an end.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    Finished(Finished),
    Cancelled,
}

impl Ending {
    pub(super) fn of(end: Result<Finished, StreamError>) -> Result<Self, StreamError> {
        match end {
            Ok(completion) => Ok(Self::Finished(completion)),
            Err(StreamError::Cancelled) => Ok(Self::Cancelled),
            Err(broken) => Err(broken),
        }
    }

    /// The status of the response's one message.
    pub(super) fn status(self) -> &'static str {
        match self {
            Self::Finished(Finished { finish: Finish::Stop, .. }) => "completed",
            _ => "incomplete",
        }
    }
}

impl ResponseHead {
    pub(super) fn in_progress(&self) -> ResponseObject {
        let StoredSettings { temperature, top_p, max_output_tokens, background, store, .. } =
            self.label;
        ResponseObject {
            id: self.name.to_string(),
            object: "response",
            created_at: self.opened.created,
            status: "in_progress",
            model: self.model.clone(),
            seed: self.opened.seed,
            output: Vec::new(),
            temperature,
            top_p,
            max_output_tokens,
            background,
            store,
            metadata: self.label.metadata.clone(),
            usage: None,
            incomplete_details: None,
            metrics: None,
            constants: json!({
                "completed_at": null, "error": null, "instructions": null, "reasoning": null,
                "previous_response_id": null, "text": {"format": {"type": "text"}}, "tools": [],
                "tool_choice": "none", "parallel_tool_calls": false, "max_tool_calls": null,
                "truncation": "disabled", "presence_penalty": 0, "frequency_penalty": 0,
                "top_logprobs": 0, "service_tier": "default", "safety_identifier": null,
                "prompt_cache_key": null,
            }),
        }
    }

    pub(super) fn ended(&self, text: &str, ending: Ending) -> ResponseObject {
        let output = vec![self.message(ending.status(), vec![part(text)])];
        let Ending::Finished(Finished { tokens, finish, drafts }) = ending else {
            return ResponseObject { output, status: "cancelled", ..self.in_progress() };
        };
        let (input_tokens, output_tokens) = (self.opened.prompt_tokens.into(), tokens.0.into());
        let usage = ResponseUsage {
            input_tokens,
            input_tokens_details: json!({"cached_tokens": 0}),
            output_tokens,
            output_tokens_details: json!({"reasoning_tokens": 0}),
            total_tokens: input_tokens + output_tokens,
        };
        ResponseObject {
            output,
            status: ending.status(),
            usage: Some(usage),
            incomplete_details: (finish == Finish::Length)
                .then(|| json!({"reason": "max_output_tokens"})),
            metrics: Some(drafts.into()),
            ..self.in_progress()
        }
    }

    pub(super) fn message(&self, status: &'static str, content: Vec<OutputPart>) -> OutputItem {
        OutputItem::Message { id: self.name.message_id(), role: "assistant", status, content }
    }
}

pub(super) fn part(text: &str) -> OutputPart {
    OutputPart::OutputText { text: text.to_owned(), annotations: Vec::new(), logprobs: Vec::new() }
}
