//! A message in a request, as both Chat Completions and Responses spell it.

use model::{Message, Role};
use serde::Deserialize;
use utoipa::ToSchema;

use super::json::{TextOr, Unsupported};

#[derive(Deserialize, ToSchema)]
pub(crate) struct InputMessage {
    #[serde(rename = "type")]
    _kind: Option<MessageKind>,
    role: InputRole,
    /// Parts are joined by newlines.
    content: TextOr<TextPart>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "tool_calls")]
    _tool_calls: Option<Unsupported>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "function_call")]
    _function_call: Option<Unsupported>,
    #[schema(ignore, value_type = bool)]
    #[serde(rename = "audio")]
    _audio: Option<Unsupported>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum MessageKind {
    Message,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum InputRole {
    System,
    Developer,
    User,
    Assistant,
}

#[derive(Deserialize, ToSchema)]
struct TextPart {
    #[serde(rename = "type")]
    _kind: TextKind,
    text: String,
}

/// Images and audio are refused.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TextKind {
    Text,
    InputText,
    OutputText,
}

impl From<InputMessage> for Message {
    fn from(message: InputMessage) -> Self {
        let role = match message.role {
            InputRole::System | InputRole::Developer => Role::System,
            InputRole::User => Role::User,
            InputRole::Assistant => Role::Assistant,
        };
        let parts = message.content.into_list(|text| TextPart { _kind: TextKind::Text, text });
        let texts: Vec<_> = parts.into_iter().map(|part| part.text).collect();
        Self::new(role, texts.join("\n"))
    }
}
