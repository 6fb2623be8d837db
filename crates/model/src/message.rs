//! The turns of a conversation.

use serde::{Deserialize, Serialize};

/// The characters with which a tag, such as `<tool_call>` or `[INST]`, begins.
pub const TAG_OPENERS: [char; 2] = ['<', '['];
const MAX_TAG_BYTES: usize = 64;

/// Who spoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The application's instructions.
    System,
    /// The patron.
    User,
    /// The model.
    Assistant,
    /// The result of a tool call.
    Tool,
}

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// Who spoke.
    pub role: Role,
    /// What they said.
    pub content: String,
    /// The tools that an assistant called.
    pub tool_calls: Vec<ToolCall>,
    /// The call that a tool's result answers.
    pub tool_call_id: Option<String>,
    /// The speaker's name. It is one of the [`ChatDetails`](crate::ChatDetails), as is the reasoning.
    #[serde(skip)]
    pub name: Option<String>,
    /// What an assistant thought before it spoke.
    #[serde(skip)]
    pub reasoning: Option<String>,
}

/// Whether a reply continues a chat's last message, or is a turn of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastTurn {
    /// The reply is a turn of its own.
    #[default]
    Closed,
    /// The reply continues the message if it can, and is otherwise a turn of its own.
    OpenIfPossible,
    /// The reply continues the message, or the chat is refused.
    Open,
}

/// The model's request that the application run a function.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToolCall {
    /// The id that pairs the call with its result.
    pub id: String,
    /// The function.
    pub name: String,
    /// A JSON object.
    pub arguments: String,
}

impl Message {
    /// A turn that is only text.
    pub fn new(role: Role, content: impl Into<String>) -> Self {
        let (tool_calls, tool_call_id, name, reasoning) = Default::default();
        Self { role, content: content.into(), tool_calls, tool_call_id, name, reasoning }
    }

    /// Adds to its reasoning, on a new line.
    pub fn add_reasoning(&mut self, more: Option<String>) {
        let parts = self.reasoning.take().into_iter().chain(more).filter(|it| !it.is_empty());
        self.reasoning = parts.reduce(|all, part| all + "\n" + &part);
    }

    /// Every text that it holds.
    pub fn texts(&self) -> impl Iterator<Item = &String> {
        let calls = self.tool_calls.iter().flat_map(|it| [&it.id, &it.name, &it.arguments]);
        let optional = [&self.tool_call_id, &self.name, &self.reasoning].into_iter().flatten();
        [&self.content].into_iter().chain(optional).chain(calls)
    }

    /// The bytes of its name and reasoning, which its encoding leaves out.
    pub fn detail_bytes(&self) -> usize {
        self.name.iter().chain(&self.reasoning).map(String::len).sum()
    }
}

impl Role {
    /// Whether the text may come from someone other than the application and the model.
    pub fn is_untrusted(self) -> bool {
        matches!(self, Self::User | Self::Tool)
    }
}

/// `text`, with a space after the opening bracket of each tag for which `is_marker` holds.
pub fn with_spaced_tags(text: &str, is_marker: impl Fn(&str) -> bool) -> String {
    let (mut spaced, mut done) = (String::new(), 0);
    for (start, _) in text.match_indices(TAG_OPENERS) {
        let length = text[start..].bytes().take(MAX_TAG_BYTES).position(|it| b">]".contains(&it));
        if length.is_some_and(|length| is_marker(&text[start..=start + length])) {
            spaced.extend([&text[done..=start], " "]);
            done = start + 1;
        }
    }
    spaced + &text[done..]
}
