//! Learning how a model spells tool calls, by having its template render some.

use model::{CallFormat, Message, PromptOptions, Role, THINK_CLOSE, Tool, ToolCall};

use crate::ChatTemplate;

const NAMES: [&str; 2] = ["probe_first", "probe_second"];
const ARGUMENTS: &str = r#"{"probe_key": 1}"#;
const DESCRIPTION: &str = "probe description";

impl ChatTemplate {
    /// `None` unless the template shows the model its tools, and spells a call as a name and then a
    /// JSON object, with no control token: a client is sent no text for those.
    pub(crate) fn learn_call_format(&self) -> Option<CallFormat> {
        let (open, rest) = split(&self.render_calls(&NAMES[..1])?, NAMES[0])?;
        let (middle, close) = split(&rest, ARGUMENTS)?;
        let between = self.render_calls(&NAMES).and_then(|two| {
            let (_, rest) = split(&two, ARGUMENTS)?;
            Some(split(&rest, NAMES[1])?.0)
        });
        // Some templates put empty reasoning before the last turn.
        let open = open.rsplit(THINK_CLOSE).next()?.trim_start().to_owned();
        let can_be_found = !open.is_empty() && middle.starts_with(['"', '>', '(', ' ', '\n']);
        can_be_found.then(|| CallFormat { open, middle, between, close: close.trim_end().into() })
    }

    /// The text of a reply that calls these functions, up to its first control token.
    fn render_calls(&self, names: &[&str]) -> Option<String> {
        let tools = NAMES.map(|name| Tool {
            name: name.into(),
            description: DESCRIPTION.into(),
            parameters: r#"{"type": "object", "properties": {}}"#.into(),
        });
        let options = PromptOptions { tools: &tools, ..PromptOptions::default() };
        let call = |&name: &&str| ToolCall {
            id: "123456789".into(),
            name: name.into(),
            arguments: ARGUMENTS.into(),
        };
        let reply = Message {
            tool_calls: names.iter().map(call).collect(),
            ..Message::new(Role::Assistant, "")
        };
        let chat = [Message::new(Role::User, "Hello"), reply];
        let prompt = self.try_render(&chat[..1], &options, true).ok()?;
        let prompt = prompt.trim_end().trim_end_matches(model::THINK_OPEN);
        let whole = self.try_render(&chat, &options, false).ok()?;
        let reply = whole.strip_prefix(prompt).filter(|_| prompt.contains(DESCRIPTION))?;
        Some(reply[..self.controls.find(reply).map_or(reply.len(), |found| found.start())].into())
    }
}

fn split(text: &str, at: &str) -> Option<(String, String)> {
    text.split_once(at).map(|(before, after)| (before.into(), after.into()))
}
