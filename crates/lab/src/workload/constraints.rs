//! Requests with a JSON schema, penalties, tools or log probabilities.

use model::Chat;
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};

/// More items than fit in any reply, so that a schema never makes a reply end early.
const ENDLESS_ITEMS: u32 = 200;

/// Gives a benchmark's request a schema or else penalties.
pub(super) fn impose(chat: &mut Chat, rng: &mut StdRng) {
    if rng.random() {
        chat.json_schema = Some(books(ENDLESS_ITEMS).to_string());
    } else {
        (chat.processors.frequency_penalty, chat.processors.presence_penalty) = (0.5, 0.5);
        chat.processors.repetition_penalty = 1.1;
    }
}

/// Whether [`impose`] has changed it.
pub(crate) fn is_constrained(chat: &Chat) -> bool {
    chat.json_schema.is_some() || chat.processors != Default::default()
}

pub(super) fn add_to_body(chat: &Chat, body: &mut Value) {
    if let Some(schema) = &chat.json_schema {
        body["response_format"] = response_format(schema.parse().expect("a schema is JSON"));
    }
    if chat.processors != Default::default() {
        body["frequency_penalty"] = chat.processors.frequency_penalty.into();
        body["presence_penalty"] = chat.processors.presence_penalty.into();
        body["repetition_penalty"] = chat.processors.repetition_penalty.into();
    }
}

/// Gives a fault test's request any mixture of them.
pub(crate) fn mix_in(body: &mut Value, rng: &mut StdRng) {
    let schema = books(rng.random_range(0..6));
    let tools = json!([
        {"type": "function", "function": {"name": "reserve", "parameters": schema}},
        {"type": "function", "function": {"name": "opening_hours"}},
    ]);
    let tool_choice = if rng.random() { "auto" } else { "required" };
    for fields in [
        json!({"response_format": response_format(schema)}),
        json!({"tools": tools, "tool_choice": tool_choice}),
        json!({"frequency_penalty": 0.7, "presence_penalty": -0.3, "repetition_penalty": 1.2}),
        json!({"min_p": 0.1, "logit_bias": {"46": 1.5, "44": -100}}),
        json!({"logprobs": true, "top_logprobs": rng.random_range(0..4)}),
        json!({"reasoning_effort": "low"}),
    ] {
        if let (true, Value::Object(fields)) = (rng.random_bool(0.35), fields) {
            body.as_object_mut().expect("a body is an object").extend(fields);
        }
    }
}

fn response_format(schema: Value) -> Value {
    json!({"type": "json_schema", "json_schema": {"name": "books", "schema": schema}})
}

fn books(at_least: u32) -> Value {
    let fields = json!({
        "title": {"type": "string"},
        "summary": {"type": "string"},
        "year": {"type": "integer", "minimum": 1800, "maximum": 2030},
        "format": {"enum": ["hardback", "paperback", "audio"]},
    });
    let required = ["title", "summary", "year", "format"];
    let book = json!({"type": "object", "properties": fields, "required": required});
    let books = json!({"type": "array", "items": book, "minItems": at_least});
    json!({"type": "object", "properties": {"books": books}, "required": ["books"]})
}
