//! A reply as one of Anthropic's messages. All of it comes from the ledger, so every gateway writes
//! the same bytes.

use axum::Json;
use axum::response::{IntoResponse, Response};
use model::{Finish, ReplyParts, ToolCall};
use protocol::StreamId;
use serde::ser::Error;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::request::ThinkingDisplay;
use crate::upstream::{Finished, Reply, StreamError};

/// A stream that is being read as a message.
pub(super) struct MessageReply {
    pub(super) reply: Reply,
    id: String,
    display: ThinkingDisplay,
}

#[derive(Serialize, ToSchema)]
pub(super) struct AssistantMessage<'a> {
    id: &'a str,
    r#type: &'static str,
    role: &'static str,
    model: &'a str,
    content: Vec<ContentBlock<'a>>,
    stop_reason: Option<&'static str>,
    stop_sequence: Option<&'a str>,
    usage: MessageUsage,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum ContentBlock<'a> {
    Thinking {
        thinking: &'a str,
        signature: &'a str,
    },
    Text {
        text: &'a str,
    },
    ToolUse {
        id: &'a str,
        name: &'a str,
        #[serde(serialize_with = "verbatim")]
        #[schema(value_type = Object)]
        input: &'a str,
    },
}

/// Why a message ended.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct MessageEnd<'a> {
    stop_reason: Option<&'static str>,
    stop_sequence: Option<&'a str>,
}

/// The counts of cached tokens come with a message's end. Until then, `input_tokens` is the whole prompt.
#[serde_with::skip_serializing_none]
#[derive(Serialize, ToSchema)]
pub(super) struct MessageUsage {
    /// The tokens of the prompt that were not read from the cache.
    input_tokens: u32,
    cache_read_input_tokens: Option<u32>,
    /// Caching is never asked for, so no tokens are counted apart for it.
    cache_creation_input_tokens: Option<u32>,
    output_tokens: u32,
}

impl MessageReply {
    pub(super) fn new(reply: Reply, stream: StreamId, display: ThinkingDisplay) -> Self {
        Self { reply, id: format!("msg_{stream}"), display }
    }

    /// Waits for the end, and answers with the whole message.
    pub(super) async fn whole(mut self) -> Result<Response, StreamError> {
        let (steps, end) = self.reply.whole().await;
        let mut parts = ReplyParts::default();
        steps.all_verified().iter().for_each(|step| parts.extend(&step.parts));
        let ReplyParts { reasoning: thinking, content: text, calls } = &parts;
        let mut content = Vec::new();
        if !thinking.is_empty() {
            let thinking = self.shown(thinking);
            content.push(ContentBlock::Thinking { thinking, signature: self.signature() });
        }
        if !text.is_empty() {
            content.push(ContentBlock::Text { text });
        }
        for ToolCall { id, name, arguments } in calls {
            content.push(ContentBlock::ToolUse { id, name, input: arguments });
        }
        Ok(Json(self.message(content, Some(end?))).into_response())
    }

    pub(super) fn message<'a>(
        &'a self,
        content: Vec<ContentBlock<'a>>,
        finished: Option<Finished>,
    ) -> AssistantMessage<'a> {
        let end = finished.map(|finished| self.end(finished)).unwrap_or_default();
        AssistantMessage {
            id: &self.id,
            r#type: "message",
            role: "assistant",
            model: &self.reply.opened.model,
            content,
            stop_reason: end.stop_reason,
            stop_sequence: end.stop_sequence,
            usage: self.usage(finished),
        }
    }

    /// What the client is sent of this `thinking`.
    pub(super) fn shown<'a>(&self, thinking: &'a str) -> &'a str {
        if self.display == ThinkingDisplay::Omitted { "" } else { thinking }
    }

    /// Clients expect a thinking block to have a signature. It is never checked, since a caller may
    /// write any earlier turn.
    pub(super) fn signature(&self) -> &str {
        &self.id
    }

    pub(super) fn end(&self, finished: Finished) -> MessageEnd<'_> {
        let stop_sequence = self.reply.stop_string().filter(|_| finished.finish == Finish::Stop);
        let reason = match finished.finish {
            Finish::Length if finished.tokens.0 < self.reply.limit => {
                "model_context_window_exceeded"
            }
            Finish::Length => "max_tokens",
            _ if stop_sequence.is_some() => "stop_sequence",
            _ if finished.has_calls => "tool_use",
            _ => "end_turn",
        };
        MessageEnd { stop_reason: Some(reason), stop_sequence }
    }

    pub(super) fn usage(&self, finished: Option<Finished>) -> MessageUsage {
        let cached = finished.and_then(Finished::cached_tokens);
        MessageUsage {
            input_tokens: self.reply.opened.prompt_tokens.saturating_sub(cached.unwrap_or(0)),
            cache_read_input_tokens: cached,
            cache_creation_input_tokens: cached.map(|_| 0),
            output_tokens: finished.map_or(0, |finished| finished.tokens.0),
        }
    }
}

/// Writes JSON as the model wrote it. Parsing it would round its long numbers.
fn verbatim<S: Serializer>(json: &str, serializer: S) -> Result<S::Ok, S::Error> {
    serde_json::from_str::<&RawValue>(json).map_err(Error::custom)?.serialize(serializer)
}
