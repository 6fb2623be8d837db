//! A response as numbered events: four that open it, one for each token, and four that close it.
//!
//! The numbers follow from the tokens alone, so they are the same on every gateway and at every
//! reading, however the tokens arrived.

use protocol::serving::Opened;
use serde::Serialize;
use serde_json::{Value, json};

use super::object::{Ending, ResponseHead, part};
use crate::ApiError;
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

#[derive(Serialize)]
struct Event<'a, T> {
    r#type: &'a str,
    sequence_number: u64,
    #[serde(flatten)]
    details: T,
}

/// An event about the one part of the one message.
#[derive(Serialize)]
struct InPart<'a, T> {
    item_id: &'a str,
    output_index: u32,
    content_index: u32,
    #[serde(flatten)]
    details: T,
}

#[derive(Serialize)]
struct Delta<'a> {
    delta: &'a str,
    logprobs: [(); 0],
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
        self.about_part("response.output_text.done", json!({"text": text, "logprobs": []}));
        self.about_part("response.content_part.done", json!({"part": part(&text)}));
        let message = self.head.message(ending.status(), &[part(&text)]);
        self.about_message("response.output_item.done", message);
        let response = self.head.ended(&text, ending);
        self.writer.add(&format!("response.{}", ending.status()), json!({"response": response}));
        self.closed = true;
    }

    fn about_message(&mut self, kind: &str, message: Value) {
        self.writer.add(kind, json!({"output_index": 0, "item": message}));
    }

    fn about_part(&mut self, kind: &str, details: impl Serialize) {
        let item_id = &self.message_id;
        self.writer.add(kind, InPart { item_id, output_index: 0, content_index: 0, details });
    }
}

impl EventEncoder for ResponseEvents {
    fn begin(&mut self) -> Vec<u8> {
        let response = json!({"response": self.head.in_progress()});
        self.writer.add("response.created", &response);
        self.writer.add("response.in_progress", &response);
        self.about_message("response.output_item.added", self.head.message("in_progress", &[]));
        self.about_part("response.content_part.added", json!({"part": part("")}));
        std::mem::take(&mut self.writer.events)
    }

    fn encode(&mut self, progress: &Progress) -> Vec<u8> {
        for step in &progress.steps {
            self.text += &step.text;
            self.about_part(
                "response.output_text.delta",
                Delta { delta: &step.text, logprobs: [] },
            );
        }
        match progress.end.map(Ending::of) {
            None => {}
            Some(Ok(ending)) => self.close(ending),
            Some(Err(broken)) => {
                // It may break before the place at which the client resumed.
                self.writer.next_number = self.writer.next_number.max(self.writer.seen);
                self.writer.add("error", ApiError::from(broken).to_json());
            }
        }
        std::mem::take(&mut self.writer.events)
    }

    fn wrote_terminal_event(&self) -> bool {
        self.closed
    }
}

impl EventWriter {
    fn add(&mut self, kind: &str, details: impl Serialize) {
        if self.next_number >= self.seen {
            self.events.extend_from_slice(format!("event: {kind}\n").as_bytes());
            data(
                &mut self.events,
                &Event { r#type: kind, sequence_number: self.next_number, details },
            );
        }
        self.next_number += 1;
    }
}
