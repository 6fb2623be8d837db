//! Templates that describe their format for calls in words, and write no call themselves, as SmolLM3's and
//! Granite 3's do. They expect an earlier call to be in its message's text.

use model::json_text::respell;
use model::{CallFormat, Message, ToolCall};

/// The format that a `prompt` with tools asks for, if it is a known one.
pub(crate) fn format(prompt: &str) -> Option<CallFormat> {
    let in_tags = CallFormat::fallback();
    if prompt.contains("<|tool_call|> followed by a JSON list") {
        // Some Granites write that token, and others spell its synonym. A reply has the same text either way.
        let (open, between) = (r#"<tool_call>[{"name": ""#.into(), Some(r#"}, {"name": ""#.into()));
        return Some(CallFormat { open, between, close: "}]".into(), ..in_tags });
    }
    prompt.contains("<tool_call>\n{\"name\": ").then_some(in_tags)
}

/// The chat with each message's calls at the end of its text.
pub(crate) fn write(messages: &[Message], format: &CallFormat) -> Vec<Message> {
    let CallFormat { open, middle, between, close, .. } = format;
    let spell = |call: &ToolCall| format!("{}{middle}{}", call.name, respell(&call.arguments));
    let mut messages = messages.to_vec();
    for Message { content, tool_calls, .. } in &mut messages {
        let calls = Vec::from_iter(std::mem::take(tool_calls).iter().map(spell));
        if !calls.is_empty() {
            let gap = if content.is_empty() || content.ends_with('\n') { "" } else { "\n" };
            *content += &[gap, open, &calls.join(between.as_deref().unwrap_or("")), close].concat();
        }
    }
    messages
}
