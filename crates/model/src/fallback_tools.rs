//! How tools are shown to a model that has no format of its own for calls.

use serde_json::Value;

use crate::json_text::respell;
use crate::tools::Tool;
use crate::{CallFormat, Message, PromptOptions, PromptVersion, Role, ToolCall, with_spaced_tags};

/// The longest listing of tools in a system prompt. A longer one leaves out their schemas, which
/// the grammar enforces anyway. Open WebUI's three dozen tools would otherwise fill a context of
/// 8,192 tokens.
const FULL_LISTING_BYTES: usize = 4 << 10;

/// The tags of the fallback format.
const TAGS: [&str; 4] = ["<tool_call>", "</tool_call>", "<tool_response>", "</tool_response>"];
/// Ends the listing. Without it, a small model calls a function at every turn, even after its result.
const MAY_ANSWER: &str =
    "\nCall a function only if you need its result. Otherwise, answer in plain words.";
/// Follows the last results if no tool is offered any more, or the model would invent another result.
const MUST_ANSWER: &str = "\nNow answer my question in plain words, using that result.";

/// The tags that would give this chat its structure in the [fallback](CallFormat::fallback) format.
pub fn fallback_tags(messages: &[Message], options: &PromptOptions) -> &'static [&'static str] {
    let has_tags = !options.tools.is_empty() || messages.iter().any(|it| it.role == Role::Tool);
    if has_tags { &TAGS } else { &[] }
}

/// A tool's result, as a user's message holds it.
pub fn tagged_result(text: &str) -> String {
    format!("<tool_response>\n{text}\n</tool_response>")
}

/// The conversation with its tools, calls and results written into ordinary turns, in the
/// [fallback](CallFormat::fallback) format. One that has none of them is unchanged.
pub fn tools_as_text(messages: &[Message], options: &PromptOptions) -> Vec<Message> {
    let (tools, is_corrected) = (options.tools, options.version >= PromptVersion::V2);
    let tags = fallback_tags(messages, options);
    let text = |it: &Message| match is_corrected && it.role.is_untrusted() {
        true => with_spaced_tags(&it.content, |tag| tags.contains(&tag)),
        false => it.content.clone(),
    };
    let CallFormat { open, middle, close, .. } = CallFormat::fallback();
    let spell = |name: &str, arguments: &str| format!("{open}{name}{middle}{arguments}{close}");
    let mut turns = Vec::new();
    for run in messages.chunk_by(|a, b| a.role == Role::Tool && b.role == Role::Tool) {
        let Message { role, tool_calls, name, reasoning, .. } = &run[0];
        turns.push(if *role == Role::Tool {
            Message::new(Role::User, lines(run.iter().map(|it| tagged_result(&text(it)))))
        } else {
            let call = |it: &ToolCall| spell(&it.name, &respell(&it.arguments));
            let text = Some(text(&run[0])).filter(|text| !text.is_empty());
            let content = lines(text.into_iter().chain(tool_calls.iter().map(call)));
            let (name, reasoning) = (name.clone(), reasoning.clone());
            Message { name, reasoning, ..Message::new(*role, content) }
        });
    }
    let ends_in_result = messages.last().is_some_and(|last| last.role == Role::Tool);
    if let Some(last) =
        turns.last_mut().filter(|_| is_corrected && ends_in_result && tools.is_empty())
    {
        last.content += MUST_ANSWER;
    }
    if !tools.is_empty() {
        let is_marker = |tag: &str| options.version >= PromptVersion::V3 && tags.contains(&tag);
        let list = |briefly| {
            with_spaced_tags(&lines(tools.iter().map(|tool| tool.describe(briefly))), is_marker)
        };
        let listing = Some(list(false)).filter(|it| it.len() <= FULL_LISTING_BYTES);
        let offer = format!(
            "These functions are available:\n{}\nTo call one, write:\n{}{}",
            listing.unwrap_or_else(|| list(true)),
            spell("NAME", "{ARGUMENTS}"),
            if is_corrected { MAY_ANSWER } else { "" },
        );
        match turns.first_mut().filter(|first| first.role == Role::System) {
            Some(system) => system.content += &format!("\n\n{offer}"),
            None => turns.insert(0, Message::new(Role::System, offer)),
        }
    }
    turns
}

impl Tool {
    /// Describes the tool for a system prompt: its signature and purpose, and, unless `briefly`,
    /// its parameters' schemas.
    fn describe(&self, briefly: bool) -> String {
        let Self { name, description, parameters } = self;
        let schema: Value = serde_json::from_str(parameters).unwrap_or_default();
        let names: Vec<&str> = schema["properties"]
            .as_object()
            .into_iter()
            .flatten()
            .map(|(name, _)| &**name)
            .collect();
        let details = if briefly { String::new() } else { format!("\n  {parameters}") };
        format!("{name}({}): {description}{details}", names.join(", "))
    }
}

fn lines(texts: impl Iterator<Item = String>) -> String {
    texts.collect::<Vec<_>>().join("\n")
}
