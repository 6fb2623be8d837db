//! The tools that a request offers, and the format that it asks of the answer.

use std::collections::{BTreeMap, BTreeSet};

use model::{Tool, ToolChoice, Tools};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Map, Value, json};
use utoipa::ToSchema;

use crate::http::error::{ApiError, must_be};

const MAX_TOOLS: usize = 128;
const MAX_NAME_BYTES: usize = 128;

/// Tools that the service itself would run, such as web search, are refused.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FunctionKind {
    Function,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct ChatTool {
    #[serde(rename = "type")]
    _kind: FunctionKind,
    pub(crate) function: Function,
}

/// A function that the model may call. The Responses API puts these fields directly beside `type`,
/// and Chat Completions nests them.
#[derive(Deserialize, ToSchema)]
pub(crate) struct Function {
    #[serde(rename = "type")]
    _kind: Option<FunctionKind>,
    name: String,
    description: Option<String>,
    /// A JSON schema. Arguments always fit every keyword of it that can be enforced.
    #[schema(value_type = Option<Object>)]
    parameters: Option<Map<String, Value>>,
    /// If true, the request is refused unless the whole schema can be enforced.
    #[schema(default = false)]
    strict: Option<bool>,
}

/// How the tools may be used.
#[derive(Deserialize, ToSchema)]
pub(crate) struct ToolParams {
    /// `auto`, `none`, `required`, one function, or `allowed_tools`.
    pub(crate) tool_choice: Option<Value>,
    #[schema(default = true)]
    pub(crate) parallel_tool_calls: Option<bool>,
}

/// Chat Completions puts the schema inside `json_schema`, and Responses beside `type`.
#[derive(Deserialize, ToSchema)]
pub(crate) struct ResponseFormat {
    r#type: FormatKind,
    json_schema: Option<NamedSchema>,
    name: Option<String>,
    /// TGI's clients call it `value`.
    #[serde(alias = "value")]
    #[schema(value_type = Option<Object>)]
    schema: Option<Map<String, Value>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FormatKind {
    Text,
    JsonObject,
    JsonSchema,
}

#[derive(Deserialize, ToSchema)]
struct NamedSchema {
    #[serde(rename = "name")]
    _name: Option<String>,
    #[schema(value_type = Option<Object>)]
    schema: Option<Map<String, Value>>,
    #[serde(flatten)]
    #[schema(value_type = BTreeMap<String, Value>)]
    others: BTreeMap<String, IgnoredAny>,
}

impl NamedSchema {
    /// Whether a schema may have been written in its place, or under another name than `schema`.
    fn has_unknown_members(&self) -> bool {
        self.others.keys().any(|name| name != "description" && name != "strict")
    }
}

impl ToolParams {
    /// Combines the functions with `tool_choice`. With `none`, the model is not told of the tools
    /// at all.
    pub(crate) fn apply(self, functions: Vec<Function>) -> Result<Tools, ApiError> {
        let strict = functions.iter().filter(|function| function.strict == Some(true));
        let strict = strict.map(|function| function.name.clone()).collect();
        let mut offered: Vec<Tool> = functions.into_iter().map(Tool::from).collect();
        check_names(&offered)?;
        let asked = self.tool_choice.unwrap_or_else(|| "auto".into());
        let mut mode = &asked;
        if asked["type"] == "allowed_tools" {
            let allowed = asked.get("allowed_tools").unwrap_or(&asked);
            let listed = allowed["tools"].as_array();
            let names: Option<BTreeSet<_>> =
                listed.and_then(|it| it.iter().map(function_name).collect());
            let names =
                names.ok_or_else(|| must_be("tool_choice", "given functions as its `tools`"))?;
            offered.retain(|tool| names.contains(&*tool.name));
            mode = &allowed["mode"];
        }
        let choice = match (mode.as_str(), function_name(mode)) {
            (Some("none"), _) => return Ok(Tools::default()),
            (Some("auto"), _) if offered.is_empty() => return Ok(Tools::default()),
            (Some("auto"), _) => ToolChoice::Auto,
            (Some("required" | "any"), _) if !offered.is_empty() => ToolChoice::Required,
            (_, Some(name)) if offered.iter().any(|tool| tool.name == name) => {
                ToolChoice::Named(name.into())
            }
            _ => {
                return Err(must_be(
                    "tool_choice",
                    "`none`, `auto`, or else `required` or a function, with that among the `tools`",
                ));
            }
        };
        Ok(Tools { offered, choice, parallel: self.parallel_tool_calls.unwrap_or(true), strict })
    }
}

fn function_name(choice: &Value) -> Option<&str> {
    let is_function =
        choice["type"].is_null() || choice["type"] == "function" || choice["type"] == "tool";
    choice.get("function").unwrap_or(choice)["name"].as_str().filter(|_| is_function)
}

fn check_names(tools: &[Tool]) -> Result<(), ApiError> {
    if tools.len() > MAX_TOOLS {
        return Err(must_be("tools", format!("at most {MAX_TOOLS} functions")));
    }
    for (index, Tool { name, .. }) in tools.iter().enumerate() {
        let is_plain =
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.:".contains(&byte));
        let is_taken = tools[..index].iter().any(|earlier| earlier.name == *name);
        if !is_plain || is_taken || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            let rule = format!(
                "given a name of its own, in 1 to {MAX_NAME_BYTES} letters, digits and `_-.:`"
            );
            return Err(must_be(&format!("tools[{index}]"), rule));
        }
    }
    Ok(())
}

impl From<Function> for Tool {
    fn from(Function { name, description, parameters, .. }: Function) -> Self {
        let parameters =
            parameters.map_or_else(|| json!({"type": "object", "properties": {}}), Value::Object);
        Self {
            name,
            description: description.unwrap_or_default(),
            parameters: parameters.to_string(),
        }
    }
}

impl Function {
    pub(crate) fn new(
        name: String,
        description: Option<String>,
        parameters: Map<String, Value>,
        strict: bool,
    ) -> Self {
        Self { _kind: None, name, description, parameters: Some(parameters), strict: strict.into() }
    }

    /// The JSON with which a response object repeats these settings.
    pub(crate) fn echo(&self) -> Value {
        let Self { name, description, parameters, strict, .. } = self;
        json!({
            "type": "function", "name": name, "description": description,
            "parameters": parameters, "strict": *strict == Some(true),
        })
    }
}

impl ResponseFormat {
    /// The schema that the answer must fit, if any. `field` is what the request calls the format.
    pub(crate) fn json_schema(&self, field: &str) -> Result<Option<String>, ApiError> {
        let given = self
            .json_schema
            .as_ref()
            .and_then(|named| named.schema.as_ref())
            .or(self.schema.as_ref());
        match (&self.r#type, given) {
            (FormatKind::Text, _) => Ok(None),
            // llama.cpp's clients send a schema with `json_object` too.
            (_, Some(schema)) => Ok(Some(json!(schema).to_string())),
            (FormatKind::JsonSchema, None) if self.json_schema.is_none() => {
                Err(must_be(field, "given a `schema`"))
            }
            (_, None)
                if self.json_schema.as_ref().is_some_and(NamedSchema::has_unknown_members) =>
            {
                Err(must_be(field, "given its schema as `json_schema.schema`"))
            }
            (_, None) => Ok(Some(json!({"type": "object"}).to_string())),
        }
    }

    /// The JSON with which a response object repeats this format.
    pub(crate) fn echo(&self) -> Value {
        match self.r#type {
            FormatKind::Text => json!({"type": "text"}),
            FormatKind::JsonObject => json!({"type": "json_object"}),
            FormatKind::JsonSchema => json!({
                "type": "json_schema", "name": self.name.as_deref().unwrap_or_default(),
                "description": null, "schema": self.schema, "strict": true,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_calls_a_tool_strict_only_if_its_request_did() {
        for (asked, echoed) in [(json!(true), true), (json!(false), false), (Value::Null, false)] {
            let function = Function::deserialize(json!({"name": "renew", "strict": asked}));
            assert_eq!(function.unwrap().echo()["strict"], echoed);
        }
    }
}
