//! A message in a request, as Chat Completions spells it, and the parts that Responses shares.

use model::{Message, Role, ToolCall};
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::arguments::Arguments;
use super::json::{TextOr, Unsupported};
use super::tools::FunctionKind;

#[derive(Deserialize, ToSchema)]
pub(crate) struct InputMessage {
    role: InputRole,
    /// Only the roles `assistant`, `tool` and `function` may have no content. Parts are joined by newlines.
    content: Option<TextOr<TextPart>>,
    tool_calls: Option<Vec<InputCall>>,
    /// For the role `tool`: the call that this answers.
    tool_call_id: Option<String>,
    /// The older form of one call. The message that answers it has the role `function`.
    function_call: Option<InputFunction>,
    /// Who spoke, which the chat template may show. For the role `function`: the function that was called.
    name: Option<String>,
    /// What an assistant thought first, which the chat template may show.
    #[schema(value_type = Option<String>)]
    reasoning_content: Option<Value>,
    /// Another name for `reasoning_content`.
    #[schema(value_type = Option<String>)]
    reasoning: Option<Value>,
    /// What an assistant said in place of `content`.
    refusal: Option<String>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "audio")]
    _audio: Option<Unsupported>,
    /// Where Ollama's clients put a message's pictures.
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "images")]
    _images: Option<Unsupported>,
    /// In the last message, the same as the request's `continue_final_message`.
    #[serde(alias = "partial")]
    pub(crate) prefix: Option<bool>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum InputRole {
    System,
    Developer,
    User,
    Assistant,
    Tool,
    Function,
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
    /// A JSON object, or its text.
    #[schema(value_type = Value)]
    arguments: Arguments,
}

impl InputMessage {
    /// Converts the message. If a required member is missing, the error is its name.
    pub(crate) fn read(self) -> Result<Message, &'static str> {
        let call = |id, InputFunction { name, arguments: Arguments(arguments) }| ToolCall {
            id,
            name,
            arguments,
        };
        let calls = self.tool_calls.into_iter().flatten().map(|it| call(it.id, it.function));
        // The older form has no ids, so the function's name pairs a call with its result.
        let older_call = self.function_call.map(|it| call(it.name.clone(), it));
        let tool_call_id = match self.role {
            InputRole::Tool => Some(self.tool_call_id.ok_or("tool_call_id")?),
            InputRole::Function => Some(self.name.clone().ok_or("name")?),
            _ => self.tool_call_id,
        };
        let content = match (self.content, &self.role) {
            (Some(content), _) => content.into_text(),
            (None, InputRole::Assistant | InputRole::Tool | InputRole::Function) => {
                self.refusal.unwrap_or_default()
            }
            (None, _) => return Err("content"),
        };
        let tool_calls = calls.chain(older_call).collect();
        let (role, name) = (Role::from(self.role), self.name);
        let mut thoughts = self.reasoning_content.iter().chain(&self.reasoning);
        let reasoning = thoughts.find_map(Value::as_str).filter(|_| role == Role::Assistant);
        let reasoning = reasoning.map(String::from);
        Ok(Message { role, content, tool_calls, tool_call_id, name, reasoning })
    }
}

impl From<InputRole> for Role {
    fn from(role: InputRole) -> Self {
        match role {
            InputRole::System | InputRole::Developer => Self::System,
            InputRole::User => Self::User,
            InputRole::Assistant => Self::Assistant,
            InputRole::Tool | InputRole::Function => Self::Tool,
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
