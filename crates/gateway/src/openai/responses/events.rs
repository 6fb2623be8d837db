//! A response as numbered events, and the output items that they build.
//!
//! The events' numbers depend only on the reply's tokens, so they are the same on every gateway and
//! at every reading, however the tokens arrived. A reply that is only text has four events that
//! open it, one for each token, and four that close it.

use model::ToolCall;
use protocol::integrity::{CheckedVec, verify};
use protocol::serving::Opened;
use serde::Serialize;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use super::object::{Ending, OutputItem, OutputPart, ResponseHead, ResponseObject};
use crate::http::error::{ApiError, ErrorDetails};
use crate::http::sse::{Batch, EventSource, data};
use crate::keep_alive::cut_off;
use crate::openai::logprobs::TokenLogprob;
use crate::upstream::{Reply, Step, StreamError};

const OPENING_EVENTS: u64 = 4;
const CLOSING_EVENTS: u64 = 4;

/// How many copies of the whole reply the gateway holds while it answers. A streamed response
/// repeats the reply in each of its closing events.
pub(super) fn whole_copies(streamed: bool) -> usize {
    if streamed { CLOSING_EVENTS as usize } else { 1 }
}

/// The most events that any client can have seen of a stream so far, if that can be known without
/// reading its tokens.
pub(super) fn events_so_far(opened: &Opened) -> Option<u64> {
    let closing = if opened.ended { CLOSING_EVENTS } else { 0 };
    opened.format.is_plain().then_some(OPENING_EVENTS + u64::from(opened.committed.0) + closing)
}

/// Goes through every event from the first, and sends those that the client has not seen.
pub(super) struct ResponseEvents {
    reply: Reply,
    head: ResponseHead,
    writer: EventWriter,
    /// The items that are done, each with its checksum, and the one that is being written.
    output: Vec<(OutputItem, u64)>,
    open: Option<TextItem>,
    /// The log probabilities of tokens whose text is held back, and may yet begin a message.
    held_logprobs: Vec<TokenLogprob>,
    ending: Option<Result<Ending, StreamError>>,
}

/// Reasoning, or a message.
struct TextItem {
    is_reasoning: bool,
    id: String,
    index: usize,
    text: CheckedVec<u8>,
    logprobs: Vec<TokenLogprob>,
}

/// Numbers events, and holds those that are yet to be sent.
struct EventWriter {
    next_number: u64,
    seen: u64,
    events: Vec<u8>,
}

/// An event. Its `type` says which of the other fields it has.
#[skip_serializing_none]
#[derive(Default, Serialize, ToSchema)]
pub(super) struct ResponseEvent<'a> {
    r#type: &'a str,
    sequence_number: u64,
    response: Option<ResponseObject>,
    output_index: Option<usize>,
    item: Option<OutputItem>,
    item_id: Option<&'a str>,
    content_index: Option<usize>,
    part: Option<OutputPart>,
    delta: Option<&'a str>,
    text: Option<&'a str>,
    name: Option<&'a str>,
    arguments: Option<&'a str>,
    logprobs: Option<&'a [TokenLogprob]>,
    error: Option<ErrorDetails>,
}

/// An event that has just these fields.
macro_rules! event {
    ($($field:ident: $value:expr),+) => {
        ResponseEvent { $($field: Some($value),)+ ..ResponseEvent::default() }
    };
}

impl ResponseEvents {
    /// Reads `reply` for a client that has already `seen` this many events.
    pub(super) fn new(reply: Reply, head: ResponseHead, seen: u64) -> Self {
        cut_off::note_wait_for(&reply);
        let mut writer = EventWriter { next_number: 0, seen, events: Vec::new() };
        writer.add("response.created", event!(response: head.in_progress()));
        writer.add("response.in_progress", event!(response: head.in_progress()));
        let (output, open, held_logprobs, ending) = Default::default();
        let mut events = Self { reply, head, writer, output, open, held_logprobs, ending };
        if events.head.opened.format.is_plain() {
            events.open_text(false);
        }
        events
    }

    /// The response as the events so far have left it.
    pub(super) fn object(&self) -> ResponseObject {
        let ended = |ending| self.head.ended(self.verified_output(), ending);
        self.ending.and_then(Result::ok).map_or_else(|| self.head.in_progress(), ended)
    }

    pub(super) fn into_output(self) -> (ResponseHead, Vec<OutputItem>) {
        let output = self.verified_output();
        (self.head, output)
    }

    fn verified_output(&self) -> Vec<OutputItem> {
        self.output.iter().for_each(|(item, expected)| verify(item.checksum() == *expected));
        self.output.iter().map(|(item, _)| item.clone()).collect()
    }

    /// Goes through the events that the client says it has seen. If there are not so many yet, the
    /// error is how many there are.
    pub(super) async fn skip_seen(&mut self) -> Result<(), u64> {
        while self.writer.next_number < self.writer.seen {
            match self.ending {
                Some(Err(_)) => break,
                None if !self.reply.has_caught_up() => self.read_more().await,
                _ => return Err(self.writer.next_number),
            }
        }
        Ok(())
    }

    async fn read_more(&mut self) {
        let progress = self.reply.next().await;
        progress.steps.into_iter().for_each(|step| self.add_token(step));
        match progress.end.map(Ending::of) {
            None => {}
            Some(Ok(ending)) => self.end(ending),
            Some(Err(error)) => self.fail(error),
        }
    }

    fn add_token(&mut self, step: Step) {
        if step.is_reasoning || !step.parts.reasoning.is_empty() {
            self.held_logprobs.clear();
        }
        if !step.parts.reasoning.is_empty() {
            self.add_text(true, &step.parts.reasoning, Vec::new());
        }
        let is_message = !step.parts.content.is_empty()
            || self.open.as_ref().is_some_and(|item| !item.is_reasoning);
        if is_message || !step.is_reasoning {
            self.held_logprobs.extend(step.logprob.map(TokenLogprob));
        }
        if is_message {
            let logprobs = std::mem::take(&mut self.held_logprobs);
            self.add_text(false, &step.parts.content, logprobs);
        }
        step.parts.calls.into_iter().for_each(|call| self.add_call(call));
    }

    fn add_text(&mut self, is_reasoning: bool, delta: &str, logprobs: Vec<TokenLogprob>) {
        if self.open.as_ref().is_none_or(|item| item.is_reasoning != is_reasoning) {
            self.open_text(is_reasoning);
        }
        let item = self.open.as_mut().expect("it has just been opened");
        item.send(&mut self.writer, item.kind("delta"), event!(delta: delta, logprobs: &logprobs));
        item.text.extend(delta.bytes());
        item.logprobs.extend(logprobs);
    }

    fn open_text(&mut self, is_reasoning: bool) {
        self.close_text("completed");
        let index = self.output.len();
        let id = self.head.name.item_id(if is_reasoning { "rs" } else { "msg" }, index);
        let item =
            TextItem { is_reasoning, id, index, text: CheckedVec::default(), logprobs: Vec::new() };
        let added = event!(output_index: index, item: item.to_item("in_progress", Vec::new()));
        self.writer.add("response.output_item.added", added);
        item.send(&mut self.writer, "response.content_part.added", event!(part: item.part()));
        self.open = Some(item);
    }

    fn close_text(&mut self, status: &'static str) {
        let Some(item) = self.open.take() else { return };
        item.send(
            &mut self.writer,
            item.kind("done"),
            event!(text: item.text(), logprobs: &item.logprobs),
        );
        item.send(&mut self.writer, "response.content_part.done", event!(part: item.part()));
        self.complete(item.to_item(status, vec![item.part()]));
    }

    fn add_call(&mut self, ToolCall { id: call_id, name, arguments }: ToolCall) {
        self.close_text("completed");
        let index = self.output.len();
        let id = self.head.name.item_id("fc", index);
        let item = |status, arguments: &str| {
            let (id, call_id, name) = (id.clone(), call_id.clone(), name.clone());
            OutputItem::FunctionCall { id, status, call_id, name, arguments: arguments.into() }
        };
        self.writer.add(
            "response.output_item.added",
            event!(output_index: index, item: item("in_progress", "")),
        );
        let delta = event!(output_index: index, item_id: &id, delta: &arguments);
        self.writer.add("response.function_call_arguments.delta", delta);
        let done = event!(output_index: index, item_id: &id, name: &name, arguments: &arguments);
        self.writer.add("response.function_call_arguments.done", done);
        self.complete(item("completed", &arguments));
    }

    fn complete(&mut self, item: OutputItem) {
        self.writer.add(
            "response.output_item.done",
            event!(output_index: self.output.len(), item: item.clone()),
        );
        let checksum = item.checksum();
        self.output.push((item, checksum));
    }

    fn end(&mut self, ending: Ending) {
        if self.output.is_empty() && self.open.is_none() {
            self.open_text(false);
        }
        if let Some(message) = self.open.as_mut().filter(|item| !item.is_reasoning) {
            message.logprobs.append(&mut self.held_logprobs);
        }
        self.close_text(ending.status());
        self.ending = Some(Ok(ending));
        self.writer.add(&format!("response.{}", ending.status()), event!(response: self.object()));
    }

    fn fail(&mut self, error: StreamError) {
        self.ending = Some(Err(error));
        // The stream may fail before it reaches the event at which the client resumed. The error
        // must still be numbered after that event.
        self.writer.next_number = self.writer.next_number.max(self.writer.seen);
        self.writer.add("error", event!(error: ApiError::from(error).body().error));
    }
}

impl EventSource for ResponseEvents {
    async fn next(&mut self) -> Batch {
        while self.writer.events.is_empty() && self.ending.is_none() {
            self.read_more().await;
        }
        let end = self.ending.map(|ending| ending.map(drop));
        Batch { events: std::mem::take(&mut self.writer.events), end }
    }
}

impl TextItem {
    fn kind(&self, change: &str) -> &'static str {
        match (self.is_reasoning, change) {
            (true, "delta") => "response.reasoning_text.delta",
            (true, _) => "response.reasoning_text.done",
            (false, "delta") => "response.output_text.delta",
            (false, _) => "response.output_text.done",
        }
    }

    /// Sends an event about this item's one part.
    fn send(&self, writer: &mut EventWriter, kind: &str, event: ResponseEvent) {
        let (item_id, output_index, content_index) = (Some(&*self.id), Some(self.index), Some(0));
        let logprobs = event.logprobs.filter(|_| !self.is_reasoning);
        writer.add(kind, ResponseEvent { item_id, output_index, content_index, logprobs, ..event });
    }

    fn text(&self) -> &str {
        str::from_utf8(self.text.all_verified()).expect("only whole strings are added")
    }

    fn part(&self) -> OutputPart {
        let text = self.text().to_owned();
        if self.is_reasoning {
            OutputPart::ReasoningText { text }
        } else {
            OutputPart::OutputText {
                text,
                annotations: Vec::new(),
                logprobs: self.logprobs.clone(),
            }
        }
    }

    fn to_item(&self, status: &'static str, content: Vec<OutputPart>) -> OutputItem {
        let id = self.id.clone();
        if self.is_reasoning {
            OutputItem::Reasoning { id, status, summary: Vec::new(), content }
        } else {
            OutputItem::Message { id, status, role: "assistant", content }
        }
    }
}

impl EventWriter {
    fn add(&mut self, kind: &str, event: ResponseEvent) {
        let sequence_number = self.next_number;
        if sequence_number >= self.seen {
            self.events.extend_from_slice(format!("event: {kind}\n").as_bytes());
            data(&mut self.events, &ResponseEvent { r#type: kind, sequence_number, ..event });
        }
        self.next_number = self.next_number.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::super::id::ResponseId;
    use super::super::stored::StoredSettings;
    use super::*;
    use crate::opening::memory_estimate::ReplySize;
    use crate::upstream::fixtures::{reply, stops};

    fn response_so_far(text: &str) -> ResponseEvents {
        let label = StoredSettings {
            continues: false,
            unsorted_digest: None,
            details_digest: None,
            rest_digest: None,
            echo: "{}".into(),
            digest: [0; 32],
            size: ReplySize { tokens: 1, logprobs: 0 },
            background: false,
            store: true,
            stop: Vec::new(),
            input: Vec::new(),
        };
        let (name, reply) = (ResponseId::parse("resp_1").unwrap(), reply(&["."]));
        let head = ResponseHead { name, label, opened: reply.opened.clone() };
        let mut events = ResponseEvents::new(reply, head, 0);
        events.add_text(false, text, Vec::new());
        events
    }

    #[tokio::test]
    async fn a_response_does_not_end_with_text_or_an_item_that_has_gone_bad() {
        let mut events = response_so_far("Yes");
        events.open.as_mut().unwrap().text.damage()[2] ^= 1;
        assert!(stops(|| events.end(Ending::Cancelled)));

        let mut events = response_so_far("Yes");
        events.add_text(true, "Hmm", Vec::new());
        let OutputItem::Message { content, .. } = &mut events.output[0].0 else { panic!() };
        content[0] = OutputPart::ReasoningText { text: "Yet".into() };
        assert!(stops(|| events.end(Ending::Cancelled)));
    }
}
