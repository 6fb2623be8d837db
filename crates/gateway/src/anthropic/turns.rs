//! A conversation as the Messages API spells it: turns that are lists of content blocks.

use model::{Message, Role, ToolCall};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::http::error::{ApiError, missing, must_be};
use crate::request::arguments::ObjectArguments;
use crate::request::json::TextOr;
use crate::request::message::TextPart;

#[derive(Deserialize, ToSchema)]
pub(super) struct Turn {
    role: TurnRole,
    /// Texts are joined by newlines, as are consecutive turns of one role.
    content: TextOr<InputBlock>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TurnRole {
    System,
    User,
    Assistant,
}

// This is not an enum, because an error inside a tagged enum would not name the field at fault.
/// A content block. Its `type` says which of the other fields it needs.
#[derive(Default, Deserialize, ToSchema)]
struct InputBlock {
    r#type: BlockKind,
    text: Option<String>,
    /// Earlier reasoning, which the chat template may show.
    thinking: Option<String>,
    id: Option<String>,
    name: Option<String>,
    #[schema(value_type = Option<Object>)]
    input: Option<ObjectArguments>,
    tool_use_id: Option<String>,
    content: Option<TextOr<TextPart>>,
    /// If true, the model is shown `Error: ` before the result.
    is_error: Option<bool>,
    /// `completed`, or `failed`, which means the same as `is_error`.
    status: Option<String>,
}

/// Images, documents and the blocks of server tools are refused.
#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum BlockKind {
    #[default]
    Text,
    ToolUse,
    ToolResult,
    Thinking,
    RedactedThinking,
}

/// The messages that Chat Completions would have for the same conversation, with no turns joined.
pub(super) fn read(
    system: Option<TextOr<TextPart>>,
    turns: Vec<Turn>,
) -> Result<(Vec<Message>, SentTurns), ApiError> {
    let system = system.map(TextOr::into_text).filter(|text| !text.is_empty());
    let mut messages = Vec::from_iter(system.map(|text| Message::new(Role::System, text)));
    let (mut ends, mut parts_of_last) = (vec![0; messages.len()], 0);
    for (turn, Turn { role, content }) in turns.into_iter().enumerate() {
        let role = match role {
            TurnRole::System => Role::System,
            TurnRole::User => Role::User,
            TurnRole::Assistant => Role::Assistant,
        };
        let blocks =
            content.into_list(|text| InputBlock { text: Some(text), ..InputBlock::default() });
        let mut said = Vec::new();
        if blocks.is_empty() {
            current(&mut said, role);
        }
        for (index, block) in blocks.into_iter().enumerate() {
            let field = |member: &str| format!("messages[{turn}].content[{index}].{member}");
            block.add_to(&mut said, role, field)?;
        }
        ends.extend((1..=said.len()).map(|count| u32::from(count == said.len())));
        parts_of_last = said.len();
        messages.append(&mut said);
    }
    let ends = Vec::from_iter(messages.iter().map(|it| it.role).zip(ends));
    let joined = ends.chunk_by(|earlier, later| are_joined(earlier.0, later.0));
    let joined = joined.map(|all| (all[0].0, all.iter().map(|it| it.1).sum())).collect();
    Ok((messages, SentTurns { joined, parts_of_last }))
}

/// How the client's messages relate to the chat's.
pub(super) struct SentTurns {
    /// For each message of the [joined](join) chat, its role and how many of the client's messages end in it.
    joined: Vec<(Role, u32)>,
    /// How many messages the client's last one has become. Each tool's result in it is a message.
    pub(super) parts_of_last: usize,
}

impl SentTurns {
    /// How many of the client's messages are gone if truncation has dropped so many of the chat's. Those are
    /// the oldest, apart from the system prompt and the latest question.
    pub(super) fn lost_with(&self, dropped: u32) -> u32 {
        let question = self.joined.iter().rposition(|it| it.0 == Role::User);
        let history = self.joined.iter().enumerate().skip_while(|(_, it)| it.0 == Role::System);
        let lost = history.filter(|(index, _)| Some(*index) != question).take(dropped as usize);
        lost.map(|(_, it)| it.1).sum()
    }
}

fn are_joined(earlier: Role, later: Role) -> bool {
    earlier == later && later != Role::Tool
}

/// Makes one message of consecutive turns of one role, as Anthropic does.
pub(super) fn join(messages: Vec<Message>) -> Vec<Message> {
    let mut joined: Vec<Message> = Vec::new();
    for message in messages {
        match joined.last_mut().filter(|last| are_joined(last.role, message.role)) {
            Some(last) => {
                if !message.content.is_empty() {
                    add_text(last, &message.content);
                }
                last.add_reasoning(message.reasoning);
                last.tool_calls.extend(message.tool_calls);
            }
            None => joined.push(message),
        }
    }
    joined
}

fn add_text(Message { content, .. }: &mut Message, text: &str) {
    content.extend((!content.is_empty()).then_some('\n'));
    *content += text;
}

/// The last message, which is begun first if another role has spoken since.
fn current(messages: &mut Vec<Message>, role: Role) -> &mut Message {
    if messages.last().is_none_or(|last| last.role != role) {
        messages.push(Message::new(role, ""));
    }
    messages.last_mut().expect("there is one now")
}

impl InputBlock {
    /// `field` gives the full name of one of the block's members, for an error.
    fn add_to(
        self,
        messages: &mut Vec<Message>,
        role: Role,
        field: impl Fn(&str) -> String,
    ) -> Result<(), ApiError> {
        let required = |value: Option<String>, member| value.ok_or_else(|| missing(&field(member)));
        match (self.r#type, role) {
            (BlockKind::Text, _) => {
                add_text(current(messages, role), &required(self.text, "text")?)
            }
            (BlockKind::Thinking | BlockKind::RedactedThinking, Role::Assistant) => {
                current(messages, role).add_reasoning(self.thinking);
            }
            (BlockKind::ToolUse, Role::Assistant) => {
                let arguments = self.input.map(|input| input.0);
                current(messages, role).tool_calls.push(ToolCall {
                    id: required(self.id, "id")?,
                    name: required(self.name, "name")?,
                    arguments: required(arguments, "input")?,
                });
            }
            (BlockKind::ToolResult, Role::User) => {
                let tool_call_id = Some(required(self.tool_use_id, "tool_use_id")?);
                let mut result = self.content.map(TextOr::into_text).unwrap_or_default();
                if self.is_error == Some(true) || self.status.as_deref() == Some("failed") {
                    result.insert_str(0, "Error: ");
                }
                messages.push(Message { tool_call_id, ..Message::new(Role::Tool, result) });
            }
            _ => {
                let rule =
                    "`text`, a user's `tool_result`, or an assistant's `tool_use` or `thinking`";
                return Err(must_be(&field("type"), rule));
            }
        }
        Ok(())
    }
}
