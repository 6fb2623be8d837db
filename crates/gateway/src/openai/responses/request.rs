//! The body of a request for a response.

use std::collections::BTreeMap;

use model::{LastTurn, Message, Role, ToolCall};
use protocol::Privacy;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use super::stored::StoredSettings;
use crate::http::error::{ApiError, missing, must_be};
use crate::http::spec::all_of;
use crate::opening::memory_estimate::ReplySize;
use crate::request::arguments::Arguments;
use crate::request::json::{self, TextOr, Whole};
use crate::request::message::{InputRole, TextPart};
use crate::request::tools::{Function, ResponseFormat, ToolParams};
use crate::request::unsupported::{
    IN_RESPONSES, OUTSIDE_CHAT_COMPLETIONS, OUTSIDE_MESSAGES, WITHOUT_CHOICES, WITHOUT_SOURCES,
    refuse, refuse_new_turn,
};
use crate::request::{ChatRequest, CommonParams, FieldNames, ReasoningEffort, top_logprobs};

const NAMES: FieldNames =
    FieldNames { messages: "input", max_tokens: "max_output_tokens", format: "text.format" };
/// The most pairs in `metadata`, as at OpenAI.
const MAX_METADATA: usize = 16;
const MAX_METADATA_CHARACTERS: usize = 64 + 512;

all_of!(ResponseRequest: CommonParams, ToolParams, ResponseParams);

#[derive(Deserialize, ToSchema)]
pub(crate) struct ResponseParams {
    /// It may be left out if there are `instructions` or a `previous_response_id`.
    input: Option<TextOr<InputItem>>,
    /// A system message, put first. A later turn does not inherit it.
    instructions: Option<String>,
    /// Puts that response's input and output before this input.
    previous_response_id: Option<String>,
    #[schema(value_type = Option<u32>, minimum = 1)]
    #[serde(rename = "max_output_tokens")]
    _max_output_tokens: Option<IgnoredAny>,
    #[serde(default)]
    tools: Vec<Function>,
    text: Option<TextParams>,
    reasoning: Option<ReasoningParams>,
    /// `message.output_text.logprobs` asks for log probabilities. Other entries are ignored.
    #[serde(default)]
    include: Vec<String>,
    #[schema(value_type = Option<u8>, maximum = 20)]
    top_logprobs: Option<Whole<u8>>,
    /// Answer at once, and leave the response to be fetched.
    #[serde(default)]
    background: bool,
    /// If false, the response cannot be fetched, and only a repeat of this request can read it.
    #[schema(default = true)]
    store: Option<bool>,
    /// Repeated in the response.
    #[serde(default)]
    metadata: BTreeMap<String, String>,
}

#[derive(Deserialize, ToSchema)]
struct TextParams {
    format: Option<ResponseFormat>,
}

#[derive(Deserialize, ToSchema)]
struct ReasoningParams {
    effort: Option<ReasoningEffort>,
    /// Repeated in the response. Reasoning is returned whole, and never summarised.
    summary: Option<String>,
}

/// Its `type` says which of the other fields it needs.
#[derive(Default, Deserialize, ToSchema)]
struct InputItem {
    /// If absent, the item is a message if it has a `role`, and otherwise a reference.
    r#type: Option<ItemKind>,
    id: Option<String>,
    role: Option<InputRole>,
    content: Option<TextOr<TextPart>>,
    call_id: Option<String>,
    name: Option<String>,
    /// A JSON object, or its text.
    #[schema(value_type = Option<Value>)]
    arguments: Option<Arguments>,
    output: Option<TextOr<TextPart>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ItemKind {
    Message,
    FunctionCall,
    FunctionCallOutput,
    Reasoning,
    ItemReference,
}

/// A part of the conversation, as the request gives it.
#[derive(Serialize)]
pub(super) enum Input {
    Message(Message),
    /// A kept response's input and output, by its id.
    PreviousResponse(String),
    /// A reference to one output item of a stored response: the item's id, and the field of the
    /// request that names it.
    Reference {
        id: String,
        field: String,
    },
    /// Earlier reasoning. Earlier releases did not read its text, so only the digest of the rest covers that.
    Reasoning(#[serde(skip)] String),
}

/// What one item adds to a conversation.
#[derive(Clone)]
pub(super) enum Item {
    Message(Message),
    Reasoning(String),
}

impl Item {
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Message(message) => protocol::encoded_len(message),
            Self::Reasoning(text) => text.len(),
        }
    }
}

/// Reads a body that refers to no kept response.
pub(crate) fn read_alone(body: &Value) -> Result<ChatRequest, ApiError> {
    let (mut request, mut settings, inputs) = read(body)?;
    let mut turns = Turns::default();
    for input in inputs {
        match input {
            Input::Message(message) => turns.add(Item::Message(message)),
            Input::Reasoning(text) => turns.add(Item::Reasoning(text)),
            Input::PreviousResponse(_) => {
                return Err(ApiError::unsupported("previous_response_id"));
            }
            Input::Reference { field, .. } => return Err(ApiError::unsupported(&field)),
        }
    }
    add_conversation(
        &mut request,
        &mut settings,
        Conversation { messages: turns.finish(), ..Conversation::default() },
    )?;
    Ok(request)
}

/// Reads a body into three parts: the request, the settings to store with its response, and the
/// inputs from which the conversation is still to be built.
pub(super) fn read(body: &Value) -> Result<(ChatRequest, StoredSettings, Vec<Input>), ApiError> {
    let (params, inputs) = ResponseParams::read(body)?;
    let (request, settings) = params.finish(body, &inputs)?;
    Ok((request, settings, inputs))
}

/// Completes what [`read`] began. `privacy` is the strictest of the responses that `messages` quote.
pub(super) fn add_conversation(
    request: &mut ChatRequest,
    settings: &mut StoredSettings,
    Conversation { messages, earlier_privacy, quoted_privacy, has_stored_history }: Conversation,
) -> Result<(), ApiError> {
    if settings.store {
        settings.input = messages.clone();
    }
    request.chat.messages.extend(messages);
    settings.continues = settings.store && request.chat.continues(Default::default()) == Ok(true);
    request.privacy = request.privacy.max(quoted_privacy);
    (request.earlier_privacy, request.has_stored_history) = (earlier_privacy, has_stored_history);
    NAMES.require_some(&request.chat.messages)
}

/// A request's input, with the text of the responses that it refers to.
#[derive(Default)]
pub(super) struct Conversation {
    pub(super) messages: Vec<Message>,
    /// The strictest level of those that are earlier turns of the same chat.
    pub(super) earlier_privacy: Privacy,
    /// The strictest level of the others, which this chat must now take on.
    pub(super) quoted_privacy: Privacy,
    /// It is a previous response and one new question.
    pub(super) has_stored_history: bool,
}

/// Gathers items into messages. The Responses API lists a reply's reasoning, text and calls as separate
/// items, but chat templates expect one message of the assistant's.
#[derive(Default)]
pub(super) struct Turns {
    messages: Vec<Message>,
    /// The turn that the last items began, if they were reasoning. A reply that was cut there is still a
    /// turn, as in the other APIs.
    reasoning: Option<Message>,
}

impl Turns {
    /// Goes on from `messages` that have been gathered already.
    pub(super) fn after(messages: Vec<Message>) -> Self {
        Self { messages, reasoning: None }
    }

    /// The last message so far, if it is the assistant's.
    pub(super) fn last_reply(&mut self) -> Option<&mut Message> {
        self.messages.last_mut().filter(|last| last.role == Role::Assistant)
    }

    pub(super) fn add(&mut self, item: Item) {
        let mut message = match item {
            Item::Message(message) => message,
            Item::Reasoning(text) => {
                let turn = self.reasoning.get_or_insert_with(|| Message::new(Role::Assistant, ""));
                return turn.add_reasoning(Some(text));
            }
        };
        if matches!(message.role, Role::User | Role::System) {
            self.end_reply();
        }
        let thought = self.reasoning.take().filter(|_| message.role == Role::Assistant);
        message.add_reasoning(thought.and_then(|it| it.reasoning));
        match self.messages.last_mut() {
            Some(last) if last.role == Role::Assistant && !message.tool_calls.is_empty() => {
                last.add_reasoning(message.reasoning);
                last.tool_calls.extend(message.tool_calls);
            }
            _ => self.messages.push(message),
        }
    }

    pub(super) fn finish(mut self) -> Vec<Message> {
        self.end_reply();
        self.messages
    }

    fn end_reply(&mut self) {
        self.messages.extend(self.reasoning.take());
    }
}

/// The inputs that a request's digest covers. Every release must compute the same digest for one prompt, so
/// reasoning is left out unless it makes a turn of its own.
fn digested(inputs: &[Input]) -> Vec<&Input> {
    let counts = |&(index, input): &(usize, &Input)| match (input, inputs.get(index + 1)) {
        (Input::Reasoning(_), Some(Input::Message(next))) => {
            matches!(next.role, Role::User | Role::System)
        }
        (Input::Reasoning(_), next) => next.is_none(),
        _ => true,
    };
    inputs.iter().enumerate().filter(counts).map(|(_, input)| input).collect()
}

pub(super) fn reasoning_in(inputs: &[Input]) -> Vec<&str> {
    let texts =
        inputs.iter().map(|input| if let Input::Reasoning(text) = input { text } else { "" });
    texts.collect()
}

pub(super) fn call_message(call: ToolCall) -> Message {
    Message { tool_calls: vec![call], ..Message::new(Role::Assistant, "") }
}

impl ResponseParams {
    /// The settings, and the input that the caller must turn into messages.
    fn read(body: &Value) -> Result<(Self, Vec<Input>), ApiError> {
        refuse(body, IN_RESPONSES)?;
        refuse(body, OUTSIDE_CHAT_COMPLETIONS)?;
        let mut params: Self = json::read(body)?;
        let question = |text| InputItem {
            role: Some(InputRole::User),
            content: Some(TextOr::Text(text)),
            ..InputItem::default()
        };
        let items = params.input.take().map(|input| input.into_list(question)).unwrap_or_default();
        let mut inputs =
            Vec::from_iter(params.previous_response_id.clone().map(Input::PreviousResponse));
        for (index, item) in items.into_iter().enumerate() {
            inputs.push(
                item.read(index).map_err(|member| missing(&format!("input[{index}].{member}")))?,
            );
        }
        Ok((params, inputs))
    }

    fn finish(
        self,
        body: &Value,
        inputs: &[Input],
    ) -> Result<(ChatRequest, StoredSettings), ApiError> {
        let (background, store) = (self.background, self.store.unwrap_or(true));
        if background && !store {
            return Err(must_be("store", "true for a background response"));
        }
        let is_long = |(key, value): (&String, &String)| {
            key.chars().chain(value.chars()).count() > MAX_METADATA_CHARACTERS
        };
        if self.metadata.len() > MAX_METADATA || self.metadata.iter().any(is_long) {
            return Err(must_be(
                "metadata",
                format!(
                    "at most {MAX_METADATA} pairs, of {MAX_METADATA_CHARACTERS} characters each"
                ),
            ));
        }
        let system =
            self.instructions.iter().map(|text| Message::new(Role::System, text)).collect();
        let mut request = ChatRequest::new(body, system, NAMES)?;
        request.start_only_if(refuse(body, WITHOUT_CHOICES));
        request.start_only_if(refuse(body, WITHOUT_SOURCES));
        request.start_only_if(refuse(body, OUTSIDE_MESSAGES));
        let (mut echo, chat) = (self.echo(body), &mut request.chat);
        let unsorted_echo = echo.to_string();
        echo["metadata"].sort_all_objects();
        let digested_echo = echo.to_string();
        // Release 0.3 ignored this setting, so only the digest of the details covers it.
        if chat.truncates {
            echo["truncation"] = "auto".into();
        }
        let echo = echo.to_string();
        chat.tools = json::read::<ToolParams>(body)?.apply(self.tools)?;
        // An earlier response's output says that it is complete, and the next reply is then a new turn.
        let last = body["input"].as_array().and_then(|items| items.last());
        if last.is_some_and(|it| it["role"] == "assistant" && it["status"] != "completed") {
            chat.last_turn = LastTurn::OpenIfPossible;
        }
        let format = self.text.and_then(|text| text.format);
        chat.json_schema = format.map_or(Ok(None), |format| format.json_schema("text.format"))?;
        chat.reasoning_effort = self.reasoning.and_then(|it| it.effort).map(ReasoningEffort::name);
        let top = top_logprobs("top_logprobs", self.top_logprobs)?.unwrap_or(0);
        let included = self.include.iter().any(|it| it == "message.output_text.logprobs");
        chat.logprobs = (included || top > 0).then_some(top);
        let (stop, privacy) = (chat.stop.clone(), request.privacy);
        let inputs = &digested(inputs);
        let hash = |echo| blake3::hash(&protocol::encode(&(&*chat, echo, privacy, inputs))).into();
        let digest = hash(&digested_echo);
        let unsorted_digest = (unsorted_echo != digested_echo).then(|| hash(&unsorted_echo));
        let settings = StoredSettings {
            echo,
            digest,
            unsorted_digest,
            details_digest: Some(protocol::digest("draftmesh response details", &chat.details())),
            rest_digest: None,
            size: ReplySize::of(chat),
            background,
            store,
            stop,
            input: Vec::new(),
            continues: false,
        };
        request.start_only_if(refuse_new_turn(body, &request.chat));
        Ok((request, settings))
    }

    /// The settings that a response repeats, with OpenAI's defaults.
    fn echo(&self, body: &Value) -> Value {
        let format = self.text.as_ref().and_then(|text| text.format.as_ref());
        let reasoning =
            self.reasoning.as_ref().map(|it| json!({"effort": it.effort, "summary": it.summary}));
        let mut echo = json!({
            "instructions": null, "previous_response_id": null, "max_output_tokens": null,
            "temperature": 1, "top_p": 1, "presence_penalty": 0, "frequency_penalty": 0,
            "top_logprobs": 0, "tool_choice": "auto", "parallel_tool_calls": true, "metadata": {},
            "background": false, "store": true,
        });
        for (name, value) in echo.as_object_mut().into_iter().flatten() {
            *value = body.get(name).unwrap_or(value).clone();
        }
        echo["tools"] = self.tools.iter().map(Function::echo).collect();
        echo["text"] =
            json!({"format": format.map_or(json!({"type": "text"}), ResponseFormat::echo)});
        echo["reasoning"] = reasoning.into();
        echo
    }
}

impl InputItem {
    /// Converts the item. If a required member is missing, the error is its name.
    fn read(self, index: usize) -> Result<Input, &'static str> {
        let implied = if self.role.is_none() && self.id.is_some() {
            ItemKind::ItemReference
        } else {
            ItemKind::Message
        };
        let message = match self.r#type.unwrap_or(implied) {
            ItemKind::Message => Message::new(
                self.role.ok_or("role")?.into(),
                self.content.ok_or("content")?.into_text(),
            ),
            ItemKind::FunctionCall => call_message(ToolCall {
                id: self.call_id.ok_or("call_id")?,
                name: self.name.ok_or("name")?,
                arguments: self.arguments.ok_or("arguments")?.0,
            }),
            ItemKind::FunctionCallOutput => Message {
                tool_call_id: Some(self.call_id.or(self.name).ok_or("call_id")?),
                ..Message::new(Role::Tool, self.output.ok_or("output")?.into_text())
            },
            ItemKind::Reasoning => {
                return Ok(Input::Reasoning(
                    self.content.map(TextOr::into_text).unwrap_or_default(),
                ));
            }
            ItemKind::ItemReference => {
                return Ok(Input::Reference {
                    id: self.id.ok_or("id")?,
                    field: format!("input[{index}].id"),
                });
            }
        };
        Ok(Input::Message(message))
    }
}
