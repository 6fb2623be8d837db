//! A response as numbered events: four that open it, one for each token, and four that close it.
//!
//! The numbers follow from the tokens alone, so they are the same on every gateway and at every
//! reading, however the tokens arrived.

use protocol::serving::Opened;
use serde::Serialize;
use serde_json::Value;
use serde_with::skip_serializing_none;
use utoipa::ToSchema;

use super::object::{Ending, OutputItem, OutputPart, ResponseHead, ResponseObject, part};
use crate::ApiError;
use crate::openai::error::ErrorDetails;
use crate::openai::sse::{EventEncoder, data};
use crate::upstream::Progress;

const OPENING_EVENTS: u64 = 4;
const CLOSING_EVENTS: u64 = 4;

/// How many events anyone can have seen of a stream.
pub(super) fn events_so_far(opened: &Opened) -> u64 {
    OPENING_EVENTS + u64::from(opened.committed.0) + if opened.ended { CLOSING_EVENTS } else { 0 }
}

/// Goes through every event from the first, and sends those that the client has not seen.
pub(super) struct ResponseEvents {
    head: ResponseHead,
    message_id: String,
    text: String,
    writer: EventWriter,
    closed: bool,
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
    logprobs: Option<&'a [Value]>,
    error: Option<ErrorDetails>,
}

/// An event that has just these fields.
macro_rules! event {
    ($($field:ident: $value:expr),+) => {
        ResponseEvent { $($field: Some($value),)+ ..ResponseEvent::default() }
    };
}

impl ResponseEvents {
    /// For a client that has `seen` so many events.
    pub(super) fn new(head: ResponseHead, seen: u64) -> Self {
        Self {
            message_id: head.name.message_id(),
            head,
            text: String::new(),
            writer: EventWriter { next_number: 0, seen, events: Vec::new() },
            closed: false,
        }
    }

    fn close(&mut self, ending: Ending) {
        let text = std::mem::take(&mut self.text);
        self.about_part("response.output_text.done", event!(text: &text, logprobs: &[]));
        self.about_part("response.content_part.done", event!(part: part(&text)));
        let item = self.head.message(ending.status(), vec![part(&text)]);
        self.writer.add("response.output_item.done", event!(output_index: 0, item: item));
        let response = self.head.ended(&text, ending);
        self.writer.add(&format!("response.{}", ending.status()), event!(response: response));
        self.closed = true;
    }

    fn about_part(&mut self, kind: &str, event: ResponseEvent) {
        let (item_id, output_index, content_index) = (Some(&*self.message_id), Some(0), Some(0));
        self.writer.add(kind, ResponseEvent { item_id, output_index, content_index, ..event });
    }
}

impl EventEncoder for ResponseEvents {
    fn begin(&mut self) -> Vec<u8> {
        self.writer.add("response.created", event!(response: self.head.in_progress()));
        self.writer.add("response.in_progress", event!(response: self.head.in_progress()));
        let item = self.head.message("in_progress", Vec::new());
        self.writer.add("response.output_item.added", event!(output_index: 0, item: item));
        self.about_part("response.content_part.added", event!(part: part("")));
        std::mem::take(&mut self.writer.events)
    }

    fn encode(&mut self, progress: &Progress) -> Vec<u8> {
        for step in &progress.steps {
            self.text += &step.text;
            self.about_part("response.output_text.delta", event!(delta: &step.text, logprobs: &[]));
        }
        match progress.end.map(Ending::of) {
            None => {}
            Some(Ok(ending)) => self.close(ending),
            Some(Err(broken)) => {
                // It may break before the place at which the client resumed.
                self.writer.next_number = self.writer.next_number.max(self.writer.seen);
                self.writer.add("error", event!(error: ApiError::from(broken).body().error));
            }
        }
        std::mem::take(&mut self.writer.events)
    }

    fn wrote_terminal_event(&self) -> bool {
        self.closed
    }
}

impl EventWriter {
    fn add(&mut self, kind: &str, event: ResponseEvent) {
        let sequence_number = self.next_number;
        if sequence_number >= self.seen {
            self.events.extend_from_slice(format!("event: {kind}\n").as_bytes());
            data(&mut self.events, &ResponseEvent { r#type: kind, sequence_number, ..event });
        }
        self.next_number += 1;
    }
}
