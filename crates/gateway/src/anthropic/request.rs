//! The body of a request to the Messages API.

use model::{LastTurn, Role};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use utoipa::ToSchema;

use super::turns::{self, SentTurns, Turn};
use crate::http::error::{ApiError, missing};
use crate::http::spec::all_of;
use crate::request::arguments::ObjectArguments;
use crate::request::json::{self, TextOr, Whole};
use crate::request::message::TextPart;
use crate::request::tools::{Function, ResponseFormat, ToolParams};
use crate::request::unsupported::{
    IN_COMPLETIONS, IN_MESSAGES, OUTSIDE_CHAT_COMPLETIONS, WITHOUT_CHOICES, WITHOUT_LOGPROBS,
    WITHOUT_SOURCES, refuse, refuse_new_turn,
};
use crate::request::{ChatRequest, CommonParams, FieldNames, ReasoningEffort, stop_strings};

all_of!(MessagesRequest: CommonParams, MessagesParams);

/// What is wanted for a conversation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Reply,
    Count,
}

#[derive(Deserialize, ToSchema)]
struct MessagesParams {
    /// If the last is the assistant's, the reply continues it.
    messages: Vec<Turn>,
    system: Option<TextOr<TextPart>>,
    #[schema(value_type = Option<u32>, minimum = 1, default = 1024)]
    #[serde(rename = "max_tokens")]
    _max_tokens: Option<serde::de::IgnoredAny>,
    /// Replaces `stop`, and has the same limits.
    stop_sequences: Option<Vec<String>>,
    #[serde(default)]
    tools: Vec<CustomTool>,
    tool_choice: Option<ToolUseChoice>,
    thinking: Option<Thinking>,
    #[serde(default)]
    output_config: OutputConfig,
    /// The older name of `output_config.format`.
    output_format: Option<ResponseFormat>,
}

#[derive(Deserialize, ToSchema)]
struct CustomTool {
    #[serde(rename = "type")]
    _kind: Option<CustomKind>,
    name: String,
    description: Option<String>,
    #[schema(value_type = Object)]
    input_schema: Map<String, Value>,
    /// If true, the request is refused unless the whole schema can be enforced.
    strict: Option<bool>,
    /// The model is shown these after the description.
    #[schema(value_type = Option<Vec<Object>>)]
    input_examples: Option<Vec<ObjectArguments>>,
}

/// Tools that Anthropic defines or runs, such as web search, are refused.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum CustomKind {
    Custom,
}

#[derive(Default, Deserialize, ToSchema)]
struct ToolUseChoice {
    r#type: ToolUseMode,
    /// For the type `tool`: the one to call.
    name: Option<String>,
    disable_parallel_tool_use: Option<bool>,
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ToolUseMode {
    #[default]
    Auto,
    Any,
    Tool,
    None,
}

#[derive(Deserialize, ToSchema)]
struct Thinking {
    r#type: ThinkingMode,
    /// Chooses the effort that the chat template is given. Only `max_tokens` limits the thinking.
    #[schema(value_type = Option<u32>)]
    budget_tokens: Option<Whole<u32>>,
    display: Option<ThinkingDisplay>,
}

/// Whether thinking blocks have their text, which is whole if they do. A model here writes no progress
/// updates or titles, so `updates` and `titles` mean `omitted`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum ThinkingDisplay {
    #[default]
    Summarized,
    #[serde(alias = "updates", alias = "titles")]
    Omitted,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ThinkingMode {
    Enabled,
    Adaptive,
    Disabled,
}

#[derive(Default, Deserialize, ToSchema)]
struct OutputConfig {
    /// Applies if `thinking` is on, and then overrides its budget.
    effort: Option<ReasoningEffort>,
    format: Option<ResponseFormat>,
}

/// This takes `body` so as to free it. It needs many times the memory of its text.
pub(super) fn read(
    mut body: Value,
    purpose: Purpose,
) -> Result<(ChatRequest, ThinkingDisplay, SentTurns), ApiError> {
    refuse(&body, IN_MESSAGES)?;
    refuse(&body, OUTSIDE_CHAT_COMPLETIONS)?;
    refuse(&body, IN_COMPLETIONS)?;
    let params: MessagesParams = json::read(&body)?;
    // The fields that all APIs share are read next, and these would be refused among them.
    if let Some(members) = body.as_object_mut() {
        members.retain(|name, _| !["system", "stop_sequences", "thinking"].contains(&&**name));
    }
    let (format_field, format) = match params.output_config.format {
        Some(format) => ("output_config.format", Some(format)),
        None => ("output_format", params.output_format),
    };
    let names = FieldNames { messages: "messages", max_tokens: "max_tokens", format: format_field };
    names.require_some(&params.messages)?;
    let (sent, sent_turns) = turns::read(params.system, params.messages)?;
    let messages_as_sent = sent.windows(2).any(|it| it[0].role == it[1].role).then(|| sent.clone());
    let last_message_parts = sent_turns.parts_of_last;
    let mut request = ChatRequest {
        messages_as_sent,
        last_message_parts,
        ..ChatRequest::new(&body, turns::join(sent), names)?
    };
    for fields in [WITHOUT_CHOICES, WITHOUT_SOURCES, WITHOUT_LOGPROBS] {
        request.start_only_if(refuse(&body, fields));
    }
    let chat = &mut request.chat;
    if chat.messages.last().is_some_and(|last| last.role == Role::Assistant) {
        chat.last_turn = match purpose {
            Purpose::Reply => LastTurn::Open,
            Purpose::Count => LastTurn::OpenIfPossible,
        };
    }
    if let Some(sequences) = params.stop_sequences {
        chat.stop = stop_strings("stop_sequences", TextOr::List(sequences))?;
    }
    let functions = params.tools.into_iter().map(CustomTool::into_function).collect();
    chat.tools = params.tool_choice.unwrap_or_default().into_params()?.apply(functions)?;
    chat.json_schema = format.map_or(Ok(None), |it| it.json_schema(format_field))?;
    let display = params.thinking.as_ref().and_then(|it| it.display).unwrap_or_default();
    chat.reasoning_effort = params.thinking.map(|it| it.effort(params.output_config.effort).name());
    request.hides_reasoning = display == ThinkingDisplay::Omitted;
    request.start_only_if(refuse_new_turn(&body, &request.chat));
    Ok((request, display, sent_turns))
}

impl CustomTool {
    fn into_function(self) -> Function {
        let examples = self.input_examples.into_iter().flatten();
        let examples = examples.map(|ObjectArguments(input)| format!("Example input: {input}"));
        let description = Vec::from_iter(self.description.into_iter().chain(examples)).join("\n");
        Function::new(self.name, Some(description), self.input_schema, self.strict == Some(true))
    }
}

impl ToolUseChoice {
    fn into_params(self) -> Result<ToolParams, ApiError> {
        let choice = match self.r#type {
            ToolUseMode::Auto => json!("auto"),
            ToolUseMode::Any => json!("required"),
            ToolUseMode::None => json!("none"),
            ToolUseMode::Tool => {
                json!({"name": self.name.ok_or_else(|| missing("tool_choice.name"))?})
            }
        };
        let parallel_tool_calls = self.disable_parallel_tool_use.map(|disabled| !disabled);
        Ok(ToolParams { tool_choice: Some(choice), parallel_tool_calls })
    }
}

impl Thinking {
    fn effort(&self, asked: Option<ReasoningEffort>) -> ReasoningEffort {
        match (&self.r#type, asked, self.budget_tokens) {
            (ThinkingMode::Disabled, ..) => ReasoningEffort::None,
            (_, Some(effort), _) => effort,
            (_, None, Some(Whole(..4096))) => ReasoningEffort::Low,
            (_, None, Some(Whole(16_384..))) => ReasoningEffort::High,
            (_, None, _) => ReasoningEffort::Medium,
        }
    }
}
