//! A message as server-sent events.
//!
//! An event's `id` counts the events so far. They depend only on the reply's tokens, so a client can
//! resume after any of them, on any gateway.

use model::{ReplyParts, ToolCall};
use serde::Serialize;
use utoipa::ToSchema;

use super::error;
use super::message::{AssistantMessage, ContentBlock, MessageEnd, MessageReply, MessageUsage};
use crate::http::error::{ApiError, ErrorDetails, must_be};
use crate::http::headers::LAST_EVENT_ID;
use crate::http::sse::{Batch, EventSource, data};
use crate::upstream::{Progress, StreamError};

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum MessageEvent<'a> {
    MessageStart { message: AssistantMessage<'a> },
    ContentBlockStart { index: usize, content_block: ContentBlock<'a> },
    ContentBlockDelta { index: usize, delta: BlockDelta<'a> },
    ContentBlockStop { index: usize },
    MessageDelta { delta: MessageEnd<'a>, usage: MessageUsage },
    MessageStop,
    Error { error: ErrorDetails },
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type")]
pub(super) enum BlockDelta<'a> {
    #[serde(rename = "thinking_delta")]
    Thinking { thinking: &'a str },
    #[serde(rename = "signature_delta")]
    Signature { signature: &'a str },
    #[serde(rename = "text_delta")]
    Text { text: &'a str },
    /// A call's whole input comes in one delta.
    #[serde(rename = "input_json_delta")]
    Input { partial_json: &'a str },
}

/// Goes through every event from the first, and sends those that the client has not seen.
pub(super) struct MessageEvents {
    message: MessageReply,
    writer: EventWriter,
    /// The block that later tokens may add to.
    open: Option<OpenBlock>,
    end: Option<Result<(), StreamError>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OpenBlock {
    Thinking,
    Text,
}

/// Numbers events and blocks, and holds the events that are yet to be sent.
#[derive(Default)]
struct EventWriter {
    count: u32,
    seen: u32,
    stopped_blocks: usize,
    unsent: Vec<u8>,
}

impl MessageEvents {
    /// The events after the first `seen`. Fails if no client can have seen so many.
    pub(super) async fn after(seen: u32, message: MessageReply) -> Result<Self, ApiError> {
        let mut writer = EventWriter { seen, ..EventWriter::default() };
        writer.add(MessageEvent::MessageStart { message: message.message(Vec::new(), None) });
        let mut events = Self { message, writer, open: None, end: None };
        while events.writer.count < seen {
            if events.end.is_some() || events.message.reply.has_caught_up() {
                return Err(must_be(LAST_EVENT_ID, format!("at most {}", events.writer.count)));
            }
            let progress = events.message.reply.replay().await;
            events.add(&progress);
            if let Some(Err(error)) = events.end.filter(|_| events.writer.count <= seen) {
                return Err(error.into());
            }
        }
        Ok(events)
    }

    fn add(&mut self, progress: &Progress) {
        progress.steps.iter().for_each(|step| self.add_token(&step.parts));
        match progress.end {
            None => {}
            Some(Ok(finished)) => {
                self.switch_to(None);
                let (delta, usage) =
                    (self.message.end(finished), self.message.usage(Some(finished)));
                self.writer.add(MessageEvent::MessageDelta { delta, usage });
                self.writer.add(MessageEvent::MessageStop);
            }
            Some(Err(error)) => {
                self.writer.add(MessageEvent::Error { error: error::details(&error.into()) });
            }
        }
        self.end = progress.end.map(|end| end.map(drop));
    }

    fn add_token(&mut self, ReplyParts { reasoning, content, calls }: &ReplyParts) {
        if !reasoning.is_empty() {
            self.switch_to(Some(OpenBlock::Thinking));
            // Omitted thinking keeps its events, so that a resume counts them alike whatever it displays.
            let thinking = self.message.shown(reasoning);
            self.writer.extend_block(BlockDelta::Thinking { thinking });
        }
        if !content.is_empty() {
            self.switch_to(Some(OpenBlock::Text));
            self.writer.extend_block(BlockDelta::Text { text: content });
        }
        for ToolCall { id, name, arguments } in calls {
            self.switch_to(None);
            self.writer.start_block(ContentBlock::ToolUse { id, name, input: "{}" });
            self.writer.extend_block(BlockDelta::Input { partial_json: arguments });
            self.writer.stop_block();
        }
    }

    /// Stops the open block and starts the `next`, unless they are of one kind.
    fn switch_to(&mut self, next: Option<OpenBlock>) {
        let open = std::mem::replace(&mut self.open, next);
        if open == next {
            return;
        }
        if open == Some(OpenBlock::Thinking) {
            self.writer.extend_block(BlockDelta::Signature { signature: self.message.signature() });
        }
        if open.is_some() {
            self.writer.stop_block();
        }
        if let Some(next) = next {
            self.writer.start_block(match next {
                OpenBlock::Thinking => ContentBlock::Thinking { thinking: "", signature: "" },
                OpenBlock::Text => ContentBlock::Text { text: "" },
            });
        }
    }
}

impl EventSource for MessageEvents {
    async fn next(&mut self) -> Batch {
        while self.writer.unsent.is_empty() && self.end.is_none() {
            let progress = self.message.reply.next().await;
            self.add(&progress);
        }
        Batch { events: std::mem::take(&mut self.writer.unsent), end: self.end }
    }
}

impl EventWriter {
    fn start_block(&mut self, content_block: ContentBlock) {
        self.add(MessageEvent::ContentBlockStart { index: self.stopped_blocks, content_block });
    }

    fn extend_block(&mut self, delta: BlockDelta) {
        self.add(MessageEvent::ContentBlockDelta { index: self.stopped_blocks, delta });
    }

    fn stop_block(&mut self) {
        self.add(MessageEvent::ContentBlockStop { index: self.stopped_blocks });
        self.stopped_blocks += 1;
    }

    fn add(&mut self, event: MessageEvent) {
        self.count += 1;
        if self.count > self.seen {
            self.unsent.extend(format!("id: {}\nevent: {}\n", self.count, event.name()).bytes());
            data(&mut self.unsent, &event);
        }
    }
}

impl MessageEvent<'_> {
    fn name(&self) -> &'static str {
        match self {
            Self::MessageStart { .. } => "message_start",
            Self::ContentBlockStart { .. } => "content_block_start",
            Self::ContentBlockDelta { .. } => "content_block_delta",
            Self::ContentBlockStop { .. } => "content_block_stop",
            Self::MessageDelta { .. } => "message_delta",
            Self::MessageStop => "message_stop",
            Self::Error { .. } => "error",
        }
    }
}
