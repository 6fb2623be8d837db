//! The response object. All of it comes from the ledger, so every gateway writes the same one.

use std::collections::BTreeMap;

use model::{Finish, Message, Role, ToolCall};
use protocol::integrity::checksum;
use protocol::serving::{Opened, Summary};
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::id::ResponseId;
use super::request::{Item, call_message};
use super::stored::StoredSettings;
use crate::openai::draft_metrics::ReplyMetrics;
use crate::openai::logprobs::TokenLogprob;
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
    usage: Option<ResponseUsage>,
    incomplete_details: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metrics: Option<ReplyMetrics>,
    /// The request's settings, and fields that never vary but that strict clients require.
    #[serde(flatten)]
    settings: BTreeMap<String, Value>,
}

#[derive(Serialize, ToSchema)]
struct ResponseUsage {
    input_tokens: u64,
    input_tokens_details: Value,
    output_tokens: u64,
    output_tokens_details: Value,
    total_tokens: u64,
}

#[derive(Clone, Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum OutputItem {
    Reasoning {
        id: String,
        status: &'static str,
        summary: Vec<Value>,
        content: Vec<OutputPart>,
    },
    Message {
        id: String,
        status: &'static str,
        role: &'static str,
        content: Vec<OutputPart>,
    },
    FunctionCall {
        id: String,
        status: &'static str,
        call_id: String,
        name: String,
        arguments: String,
    },
}

#[derive(Clone, Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum OutputPart {
    ReasoningText { text: String },
    OutputText { text: String, annotations: Vec<Value>, logprobs: Vec<TokenLogprob> },
}

/// All that is known of a response before its first token.
pub(super) struct ResponseHead {
    pub(super) name: ResponseId,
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
            Ok(finished) => Ok(Self::Finished(finished)),
            Err(StreamError::Cancelled) => Ok(Self::Cancelled),
            Err(error) => Err(error),
        }
    }

    /// The status of the item that was being written.
    pub(super) fn status(self) -> &'static str {
        match self {
            Self::Finished(Finished { finish: Finish::Stop, .. }) => "completed",
            _ => "incomplete",
        }
    }
}

impl ResponseHead {
    pub(super) fn in_progress(&self) -> ResponseObject {
        let mut settings: BTreeMap<String, Value> =
            serde_json::from_str(&self.label.echo).unwrap_or_default();
        let unused =
            ["completed_at", "error", "max_tool_calls", "safety_identifier", "prompt_cache_key"];
        settings.extend(unused.map(|name| (name.into(), Value::Null)));
        settings.entry("truncation".into()).or_insert("disabled".into());
        settings.insert("service_tier".into(), "default".into());
        ResponseObject {
            id: self.name.to_string(),
            object: "response",
            created_at: self.opened.created,
            status: "in_progress",
            model: self.opened.model.clone(),
            seed: self.opened.seed,
            output: Vec::new(),
            usage: None,
            incomplete_details: None,
            metrics: None,
            settings,
        }
    }

    pub(super) fn ended(&self, output: Vec<OutputItem>, ending: Ending) -> ResponseObject {
        let Ending::Finished(finished) = ending else {
            return ResponseObject { output, status: "cancelled", ..self.in_progress() };
        };
        let Finished { tokens, finish, drafts, reasoning_tokens, summary, .. } = finished;
        let (input_tokens, output_tokens) = (self.opened.prompt_tokens.into(), tokens.0.into());
        let usage = ResponseUsage {
            input_tokens,
            input_tokens_details: json!({"cached_tokens": finished.cached_tokens().unwrap_or(0)}),
            output_tokens,
            output_tokens_details: json!({"reasoning_tokens": reasoning_tokens}),
            total_tokens: input_tokens + output_tokens,
        };
        let mut object = self.in_progress();
        if let Some(Summary { max_tokens, completed, .. }) = summary {
            let completed_at = (finish == Finish::Stop).then_some(completed);
            object.settings.insert("completed_at".into(), completed_at.into());
            let limit = object.settings.entry("max_output_tokens".into()).or_default();
            *limit =
                limit.as_u64().map_or(max_tokens.into(), |it| it.min(max_tokens.into())).into();
        }
        ResponseObject {
            output,
            status: ending.status(),
            usage: Some(usage),
            incomplete_details: (finish != Finish::Stop)
                .then(|| json!({"reason": "max_output_tokens"})),
            metrics: Some(drafts.into()),
            ..object
        }
    }
}

impl OutputItem {
    /// This leaves out the log probabilities, which have checksums of their own.
    pub(super) fn checksum(&self) -> u64 {
        match self {
            Self::Reasoning { id, content, .. } | Self::Message { id, content, .. } => {
                checksum(&(id, Vec::from_iter(content.iter().map(OutputPart::text))))
            }
            Self::FunctionCall { .. } => checksum(self),
        }
    }

    /// Its id, and what it adds to a later turn's conversation.
    pub(super) fn into_item(self) -> (String, Item) {
        match self {
            Self::Reasoning { id, content, .. } => {
                (id, Item::Reasoning(content.iter().map(OutputPart::text).collect()))
            }
            Self::Message { id, content, .. } => {
                let text: String = content.iter().map(OutputPart::text).collect();
                (id, Item::Message(Message::new(Role::Assistant, text)))
            }
            Self::FunctionCall { id, call_id, name, arguments, .. } => {
                (id, Item::Message(call_message(ToolCall { id: call_id, name, arguments })))
            }
        }
    }
}

impl OutputPart {
    fn text(&self) -> &str {
        let (Self::ReasoningText { text } | Self::OutputText { text, .. }) = self;
        text
    }
}
