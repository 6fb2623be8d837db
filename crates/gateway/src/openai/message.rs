//! A message in a request, as Chat Completions spells it, and the parts that Responses shares.

use model::{Message, Role, ToolCall};
use serde::Deserialize;
use utoipa::ToSchema;

use super::json::{TextOr, Unsupported};
use super::tools::FunctionKind;

#[derive(Deserialize, ToSchema)]
pub(crate) struct InputMessage {
    role: InputRole,
    /// Only an assistant's message may have no content. Parts are joined by newlines.
    content: Option<TextOr<TextPart>>,
    tool_calls: Option<Vec<InputCall>>,
    /// For the role `tool`: the call that this answers.
    tool_call_id: Option<String>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "function_call")]
    _function_call: Option<Unsupported>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "audio")]
    _audio: Option<Unsupported>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum InputRole {
    System,
    Developer,
    User,
    Assistant,
    Tool,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct TextPart {
    #[serde(rename = "type")]
    _kind: TextKind,
    #[serde(alias = "refusal")]
    text: String,
}

/// Images and audio are refused.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TextKind {
    Text,
    InputText,
    OutputText,
    ReasoningText,
    Refusal,
}

#[derive(Deserialize, ToSchema)]
struct InputCall {
    id: String,
    #[serde(rename = "type")]
    _kind: Option<FunctionKind>,
    function: InputFunction,
}

#[derive(Deserialize, ToSchema)]
struct InputFunction {
    name: String,
    arguments: String,
}

impl InputMessage {
    /// Converts the message. If a required member is missing, the error is its name.
    pub(crate) fn read(self) -> Result<Message, &'static str> {
        let call = |InputCall { id, function: InputFunction { name, arguments }, .. }| ToolCall {
            id,
            name,
            arguments,
        };
        let tool_calls: Vec<_> = self.tool_calls.into_iter().flatten().map(call).collect();
        let role = self.role.into();
        let content = match self.content {
            Some(content) => content.into_text(),
            None if role == Role::Assistant => String::new(),
            None => return Err("content"),
        };
        if role == Role::Tool && self.tool_call_id.is_none() {
            return Err("tool_call_id");
        }
        Ok(Message { role, content, tool_calls, tool_call_id: self.tool_call_id })
    }
}

impl From<InputRole> for Role {
    fn from(role: InputRole) -> Self {
        match role {
            InputRole::System | InputRole::Developer => Self::System,
            InputRole::User => Self::User,
            InputRole::Assistant => Self::Assistant,
            InputRole::Tool => Self::Tool,
        }
    }
}

impl TextOr<TextPart> {
    pub(crate) fn into_text(self) -> String {
        match self {
            Self::Text(text) => text,
            Self::List(parts) => {
                parts.into_iter().map(|part| part.text).collect::<Vec<_>>().join("\n")
            }
        }
    }
}
