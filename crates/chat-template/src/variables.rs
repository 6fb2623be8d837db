//! A chat as the variables that a template reads.

use model::{Dialect, Message, PromptOptions, PromptVersion, Role, Tool, ToolCall};
use serde_json::{Map, Value, json};

use crate::control_tokens::SpareMarks;
use crate::jinja::Rendering;
use crate::long_numbers::LongNumbers;
use crate::{ChatTemplate, Error};

/// Mistral's templates refuse a call whose id has any other length.
const SHORT_ID_LENGTH: usize = 9;
/// The most JSON values in all the arguments of a chat's calls. They are parsed outside the sandbox,
/// where each can take hundreds of bytes.
const MAX_ARGUMENT_VALUES: usize = 32 << 10;

impl ChatTemplate {
    /// A rendering with the variables that `transformers` sets. Nothing in them can become a control
    /// token. With `has_reasoning`, each turn of the assistant's has a `reasoning_content`, if only an empty one.
    pub(crate) fn rendering(
        &self,
        messages: &[Message],
        options: &PromptOptions,
        add_generation_prompt: bool,
        has_reasoning: bool,
    ) -> Result<Rendering, Error> {
        check_arguments(messages)?;
        let mut numbers = LongNumbers::new(messages, options.tools);
        let tools: Vec<_> =
            options.tools.iter().map(|tool| self.tool(tool, options.version)).collect();
        let mut variables = json!({
            "messages": messages.iter().map(|message| self.turn(message, options.version, &mut numbers)).collect::<Vec<_>>(),
            "tools": (!tools.is_empty()).then_some(tools),
            "documents": null,
            "add_generation_prompt": add_generation_prompt && !options.continues,
        });
        if let Some(effort) = options.reasoning_effort {
            variables["reasoning_effort"] = effort.into();
            variables["enable_thinking"] = (effort != "none").into();
        }
        if let Some(arguments) = options.arguments {
            let parsed = serde_json::from_str::<Map<_, _>>(arguments);
            for (name, value) in parsed.map_err(|error| Error::Broken(error.to_string()))? {
                variables[name] = value;
            }
        }
        // By now the effort is the one that the caller's own variables ask for.
        if let Some(effort) =
            options.reasoning_effort.filter(|_| options.version >= PromptVersion::V3)
        {
            variables["reasoning_effort"] = self.habits.nearest_effort(effort).into();
        }
        let spare_marks = SpareMarks::for_chat(&variables.to_string())?;
        let marked = |text: &str| spare_marks.map_or_else(|| text.into(), |it| it.swap(text));
        for (index, message) in messages.iter().enumerate() {
            let turn = &mut variables["messages"][index];
            turn["role"] = marked(&self.marks.role(role(message.role))).into();
            if has_reasoning
                && message.role == Role::Assistant
                && turn.get("reasoning_content").is_none()
            {
                turn["reasoning_content"] = "".into();
            }
        }
        let named = if options.is_sample() { &self.named_in_samples } else { &self.named_tokens };
        for (name, spelling) in named {
            if variables.get(name).is_none() {
                variables[name] = marked(spelling).into();
            }
        }
        Ok(Rendering {
            variables: variables.to_string(),
            numbers,
            spare_marks,
            date: options.date.0,
            is_sample: options.is_sample(),
        })
    }

    fn tool(&self, tool: &Tool, version: PromptVersion) -> Value {
        let mut json = tool.to_json();
        // Harmony's template fails on a function that has no description.
        if self.dialect == Dialect::Harmony {
            json["function"]["description"] = tool.description.as_str().into();
            if version >= PromptVersion::V3 {
                spell_defaults(&mut json["function"]["parameters"]);
            }
        }
        json
    }

    /// A message as templates expect it, with a call's arguments as an object.
    fn turn(&self, message: &Message, version: PromptVersion, numbers: &mut LongNumbers) -> Value {
        let call = |ToolCall { id, name, arguments }: &ToolCall| {
            let arguments = match numbers.parse(arguments) {
                Ok(object @ Value::Object(_)) => object,
                // Many templates can write only an object.
                _ if version >= PromptVersion::V3 => json!({"invalid_json": arguments}),
                other => other.unwrap_or_else(|_| json!(arguments)),
            };
            let function = json!({"name": name, "arguments": arguments});
            json!({"id": self.call_id(id), "type": "function", "function": function})
        };
        let mut turn = json!({"role": role(message.role), "content": message.content});
        if !message.tool_calls.is_empty() {
            turn["tool_calls"] = message.tool_calls.iter().map(call).collect();
        }
        if let Some(id) = &message.tool_call_id {
            turn["tool_call_id"] = self.call_id(id).into();
        }
        // Clients send reasoning under either name, and templates read either.
        let Message { name, reasoning, .. } = message;
        let other_name = if self.dialect == Dialect::Harmony { "thinking" } else { "reasoning" };
        for (key, part) in
            [("name", name), ("reasoning_content", reasoning), (other_name, reasoning)]
        {
            if let Some(part) = part.as_deref().filter(|_| version >= PromptVersion::V2) {
                turn[key] = part.into();
            }
        }
        turn
    }

    /// The id to give the template for a call. If the template needs short ids, a digest is used,
    /// which pairs a call with its result just as well.
    fn call_id(&self, id: &str) -> String {
        let is_short =
            id.len() == SHORT_ID_LENGTH && id.bytes().all(|it| it.is_ascii_alphanumeric());
        if is_short || !self.needs_short_ids {
            return id.into();
        }
        blake3::hash(id.as_bytes()).to_hex()[..SHORT_ID_LENGTH].into()
    }
}

/// Harmony's template expects the default of a parameter that has `enum` or `oneOf` to be a string.
fn spell_defaults(schema: &mut Value) {
    let properties = schema.get_mut("properties").and_then(Value::as_object_mut);
    for property in properties.into_iter().flat_map(Map::values_mut) {
        let has_choices = ["enum", "oneOf"].iter().any(|keyword| property.get(keyword).is_some());
        if let Some(default) =
            property.get_mut("default").filter(|it| has_choices && !it.is_string())
        {
            *default = default.to_string().into();
        }
    }
}

/// Refuses a chat whose calls' arguments would take too much memory to parse.
fn check_arguments(messages: &[Message]) -> Result<(), Error> {
    let calls = messages.iter().flat_map(|message| &message.tool_calls);
    if calls.map(|call| count_values(&call.arguments)).sum::<usize>() > MAX_ARGUMENT_VALUES {
        return Err(Error::Refused("the arguments of its calls hold too many values".into()));
    }
    Ok(())
}

/// About how many values a JSON text holds, judging by the brackets and commas outside its strings.
fn count_values(json: &str) -> usize {
    let (mut bytes, mut is_in_string, mut values) = (json.bytes(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' | b',' if !is_in_string => values += 1,
            _ => {}
        }
    }
    values
}

fn role(role: Role) -> &'static str {
    match role {
        Role::System => "system",
        Role::User => "user",
        Role::Assistant => "assistant",
        Role::Tool => "tool",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_are_refused_for_holding_many_values_but_not_for_a_long_string() {
        let check = |arguments: Value| {
            let (id, name) = Default::default();
            let tool_calls = vec![ToolCall { id, name, arguments: arguments.to_string() }; 2];
            check_arguments(&[Message { tool_calls, ..Message::new(Role::Assistant, "") }])
        };
        assert!(check(json!({"rows": vec![json!([]); 10_000]})).is_err());
        assert!(check(json!({"text": "\"[],".repeat(50_000)})).is_ok());
    }
}
