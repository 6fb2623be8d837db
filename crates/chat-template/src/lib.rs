//! Renders a chat with a real model's Jinja template. Every backend for GGUF files uses this.

mod call_format;
mod tojson;

use aho_corasick::AhoCorasick;
pub use minijinja::Error;
use minijinja::{Environment, ErrorKind, Value};
use model::{
    CallFormat, Message, PromptOptions, Reasoning, ReplyFormat, Role, THINK_CLOSE, THINK_OPEN,
    Tool, ToolCall, tools_as_text,
};
use serde_json::{Value as Json, json};

const NAME: &str = "chat";
const ZERO_WIDTH_SPACE: char = '\u{200b}';

/// How a vocabulary spells the tokens that only a template may write.
pub struct ControlTokens {
    /// The token that begins a text.
    pub bos: String,
    /// The token that ends one.
    pub eos: String,
    /// Every control token.
    pub all: Vec<String>,
}

/// A chat template that has been parsed and tried once.
pub struct ChatTemplate {
    environment: Environment<'static>,
    /// Finds the spellings of control tokens.
    controls: AhoCorasick,
    /// The model's own, if it has one that can be used.
    call_format: Option<CallFormat>,
    /// The model may reason before it answers.
    thinks: bool,
}

impl ChatTemplate {
    /// Fails if `source` cannot render a chat of one question.
    pub fn new(source: String, controls: ControlTokens) -> Result<Self, Error> {
        // Templates are written for the Python library `transformers`, and these are its settings.
        let mut environment = Environment::new();
        environment.set_trim_blocks(true);
        environment.set_lstrip_blocks(true);
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_function("raise_exception", |reason: String| {
            Err::<(), _>(Error::new(ErrorKind::InvalidOperation, reason))
        });
        environment.add_filter("tojson", tojson::tojson);
        environment.add_global("bos_token", controls.bos);
        environment.add_global("eos_token", controls.eos);
        let thinks = source.contains(THINK_OPEN) || source.contains(THINK_CLOSE);
        let thinks = thinks && !controls.all.iter().any(|it| it == THINK_CLOSE);
        environment.add_template_owned(NAME, source)?;
        let controls = AhoCorasick::new(controls.all.iter().filter(|it| it.chars().count() > 1))
            .expect("a vocabulary has few control tokens");
        let template = Self { environment, controls, call_format: None, thinks };
        template.try_render(
            &[Message::new(Role::User, "Hello")],
            &PromptOptions::default(),
            true,
        )?;
        Ok(Self { call_format: template.learn_call_format(), ..template })
    }

    /// The chat as the model expects it, up to where the reply begins, and the format of that reply.
    pub fn render(&self, messages: &[Message], options: &PromptOptions) -> (String, ReplyFormat) {
        // A call in bare JSON could not be told from an answer in JSON.
        let is_distinct =
            |format: &&CallFormat| !(options.json && format.open.starts_with(['{', '[']));
        let own = self.call_format.as_ref().filter(is_distinct);
        let native =
            own.and_then(|own| Some((self.try_render(messages, options, true).ok()?, own.clone())));
        let (prompt, calls) = native
            .unwrap_or_else(|| (self.render_as_text(messages, options), CallFormat::fallback()));
        let reasoning = match prompt.trim_end() {
            end if !self.thinks || end.ends_with(THINK_CLOSE) => Reasoning::None,
            end if end.ends_with(THINK_OPEN) => Reasoning::Begun,
            _ => Reasoning::Possible,
        };
        let calls = (!options.tools.is_empty()).then(|| Box::new(calls));
        (prompt, ReplyFormat { reasoning, calls, json: options.json })
    }

    /// Some templates refuse a system message, or two turns by one speaker. They are given the whole
    /// chat as one question instead.
    fn render_as_text(&self, messages: &[Message], options: &PromptOptions) -> String {
        let messages = tools_as_text(messages, options.tools);
        let options = PromptOptions { tools: &[], ..*options };
        self.try_render(&messages, &options, true).unwrap_or_else(|_| {
            let turns: Vec<&str> = messages.iter().map(|message| &*message.content).collect();
            let question = [Message::new(Role::User, turns.join("\n\n"))];
            self.try_render(&question, &options, true)
                .unwrap_or_else(|_| self.escape(&question[0].content))
        })
    }

    /// Breaks up whatever spells a control token, so that no message can forge another's turn.
    fn escape(&self, text: &str) -> String {
        let mut escaped = String::new();
        self.controls.replace_all_with(text, &mut escaped, |_, spelling, escaped| {
            let mut characters = spelling.chars();
            escaped
                .extend(characters.next().into_iter().chain([ZERO_WIDTH_SPACE]).chain(characters));
            true
        });
        escaped
    }

    fn escape_json(&self, json: Json) -> Json {
        match json {
            Json::String(text) => self.escape(&text).into(),
            Json::Array(items) => items.into_iter().map(|item| self.escape_json(item)).collect(),
            Json::Object(members) => members
                .into_iter()
                .map(|(key, value)| (self.escape(&key), self.escape_json(value)))
                .collect(),
            other => other,
        }
    }

    fn try_render(
        &self,
        messages: &[Message],
        options: &PromptOptions,
        add_generation_prompt: bool,
    ) -> Result<String, Error> {
        let turns: Vec<Json> = messages.iter().map(turn).collect();
        let mut context =
            json!({"messages": turns, "add_generation_prompt": add_generation_prompt});
        if !options.tools.is_empty() {
            context["tools"] = options.tools.iter().map(Tool::to_json).collect();
        }
        if let Some(effort) = options.reasoning_effort {
            context["reasoning_effort"] = effort.into();
            context["enable_thinking"] = (effort != "none").into();
        }
        self.environment
            .get_template(NAME)?
            .render(Value::from_serialize(self.escape_json(context)))
    }
}

/// A message as templates expect it, with a call's arguments as an object.
fn turn(message: &Message) -> Json {
    let role = match message.role {
        Role::System => "system",
        Role::User => "user",
        Role::Assistant => "assistant",
        Role::Tool => "tool",
    };
    let call = |ToolCall { id, name, arguments }: &ToolCall| {
        let arguments = serde_json::from_str(arguments).unwrap_or_else(|_| json!(arguments));
        json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}})
    };
    let mut turn = json!({"role": role, "content": message.content});
    if !message.tool_calls.is_empty() {
        turn["tool_calls"] = message.tool_calls.iter().map(call).collect();
    }
    if let Some(id) = &message.tool_call_id {
        turn["tool_call_id"] = id.as_str().into();
    }
    turn
}
