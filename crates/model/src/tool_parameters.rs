//! A tool's schema as a list of parameters, for a model that does not write its arguments as JSON.

use std::collections::HashSet;

use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use crate::{Arguments, CallFormat, ParameterTags, PromptOptions, TextParameter, Tool};

/// The formats that llguidance enforces. Any other is an annotation, as JSON Schema allows.
const FORMATS: [&str; 10] =
    ["date", "date-time", "time", "duration", "email", "hostname", "ipv4", "ipv6", "uri", "uuid"];
/// Keywords that describe a value, or name other schemas, and do not constrain it.
const ANNOTATIONS: [&str; 7] =
    ["description", "title", "default", "examples", "$schema", "$defs", "definitions"];
const DEFINITIONS: [&str; 2] = ["$defs", "definitions"];
/// The most bytes of a schema's definitions that are copied for its parameters. More could not fit
/// in a grammar anyway.
const MAX_COPIED_BYTES: usize = 256 << 10;

/// Whether a grammar enforces this value of a schema's `format`.
pub fn is_enforced_format(format: &Value) -> bool {
    format.as_str().is_some_and(|format| FORMATS.contains(&format))
}

/// One property of a tool's schema.
pub struct Parameter {
    /// Its name.
    pub key: String,
    /// Whether every call gives it.
    pub is_required: bool,
    /// Whether it may be `null` instead.
    pub is_nullable: bool,
    /// How its value is written.
    pub kind: Kind,
}

/// How a parameter's value is written.
pub enum Kind {
    /// As a string with no quotes, of so many characters.
    Text {
        /// The fewest.
        least: u64,
        /// The most, if there is a limit.
        most: Option<u64>,
    },
    /// As one of these strings, with no quotes.
    OneOf(Vec<String>),
    /// As JSON's or Python's word for it.
    Boolean,
    /// As JSON or as plain text, whichever the model writes.
    Anything,
    /// As JSON that fits this schema. That includes a string with a pattern or a format, which has
    /// quotes because only JSON's grammar can enforce those.
    Json(Map<String, Value>),
}

impl Parameter {
    /// The parameters of `tool`, in the order in which a call gives them. `None` if its schema asks for
    /// more than a list of properties, or if `tags` cannot spell their keys.
    pub fn all(tool: &Tool, tags: &ParameterTags) -> Option<Vec<Self>> {
        let root: Value = serde_json::from_str(&tool.parameters).ok()?;
        let properties = root["properties"].as_object().cloned().unwrap_or_default();
        let required = root["required"].as_array().map_or(&[][..], Vec::as_slice);
        let is_listed = |key: &Value| key.as_str().is_some_and(|key| properties.contains_key(key));
        let needs_others = root.get("additionalProperties").is_some_and(|it| *it != false);
        let is_a_list =
            has_only(&root, &["type", "properties", "required", "additionalProperties"])
                && required.iter().all(is_listed)
                && !(properties.is_empty() && needs_others)
                && refers_only_to_definitions(&root);
        if !is_a_list || !can_copy_definitions(tool, properties.len()) {
            return None;
        }
        let required: HashSet<_> = required.iter().filter_map(Value::as_str).collect();
        let parameter = |(key, schema): (&String, &Value)| {
            let can_be_spelt = !key.contains(|it| tags.separator.starts_with(it));
            let (kind, is_nullable) = classify(schema, &root, tags).filter(|_| can_be_spelt)?;
            Some(Self {
                key: key.clone(),
                is_required: required.contains(&**key),
                is_nullable,
                kind,
            })
        };
        properties.iter().map(parameter).collect()
    }
}

impl CallFormat {
    /// This format for one request's tools. `None` if it cannot express their arguments, or if a call
    /// could not be told from the JSON answer that the request asks for.
    pub fn for_request(&self, options: &PromptOptions) -> Option<Self> {
        let read = serde_json::from_str::<IgnoredAny>(self.trigger());
        if options.json && !options.tools.is_empty() && read.err().is_none_or(|it| it.is_eof()) {
            return None;
        }
        let mut format = self.clone();
        let Arguments::Tagged(tags) = &mut format.arguments else { return Some(format) };
        for tool in options.tools {
            for Parameter { key, kind, is_nullable, .. } in Parameter::all(tool, tags)? {
                if matches!(kind, Kind::Text { .. } | Kind::OneOf(_)) {
                    tags.texts.push(TextParameter { tool: tool.name.clone(), key, is_nullable });
                }
            }
        }
        Some(format)
    }
}

/// Whether so many `parts` of a tool's schema can each have a copy of its definitions, if they refer to those.
pub fn can_copy_definitions(tool: &Tool, parts: usize) -> bool {
    let copies = tool.parameters.matches("\"$ref\"").count().min(parts);
    copies * tool.parameters.len() <= MAX_COPIED_BYTES
}

/// How a value that fits `schema` is written, and whether it may be null.
fn classify(schema: &Value, root: &Value, tags: &ParameterTags) -> Option<(Kind, bool)> {
    let (plain, is_nullable) = without_null(resolve(schema, root));
    let plain = resolve(&plain, root);
    let kind = match plain["type"].as_str() {
        _ if *schema == true || has_only(schema, &[]) => Kind::Anything,
        Some("boolean") if has_only(plain, &["type"]) => Kind::Boolean,
        Some("string") if let Some(text) = plain_text(plain) => text,
        Some("string") | None if let Some(texts) = listed_texts(plain, tags) => Kind::OneOf(texts),
        _ => Kind::Json(with_definitions(schema, root)?),
    };
    Some((kind, is_nullable))
}

/// The kind of a string that only its length constrains, if a pattern can count to that length.
pub fn plain_text(schema: &Value) -> Option<Kind> {
    // JSON may write a whole number as `2.0`.
    let length = |keyword: &str| schema[keyword].as_f64().map(|it| it as u64);
    let (least, most) = (length("minLength").unwrap_or(0), length("maxLength"));
    let is_countable = (least..=u32::MAX.into()).contains(&most.unwrap_or(least));
    let is_plain = has_only(schema, &["type", "minLength", "maxLength"]);
    (is_plain && is_countable).then_some(Kind::Text { least, most })
}

/// The schema that a lone `$ref` names, or else `schema` itself.
fn resolve<'a>(schema: &'a Value, root: &'a Value) -> &'a Value {
    let target = schema["$ref"].as_str().filter(|_| has_only(schema, &["$ref"]));
    target.and_then(|target| root.pointer(target.strip_prefix('#')?)).unwrap_or(schema)
}

/// Undoes the two usual ways to make a value optional, and says whether either was used.
pub fn without_null(schema: &Value) -> (Value, bool) {
    let is_null = |it: &Value| it["type"] == "null" && has_only(it, &["type"]);
    let pair = |keyword: &str| schema[keyword].as_array().map_or(&[][..], Vec::as_slice);
    match (pair("type"), pair("anyOf")) {
        ([other, null] | [null, other], []) if *null == "null" => {
            let mut schema = schema.clone();
            schema["type"] = other.clone();
            // These keywords constrain values of every type, so they may rule null out again.
            let general = ["enum", "const", "allOf", "anyOf", "oneOf", "not", "if", "$ref"];
            let is_nullable = general.iter().all(|keyword| schema.get(keyword).is_none());
            (schema, is_nullable)
        }
        (_, [other, null] | [null, other]) if is_null(null) && has_only(schema, &["anyOf"]) => {
            (other.clone(), true)
        }
        _ => (schema.clone(), false),
    }
}

/// The strings of an `enum`, if it has nothing else and none of them could be misread without quotes.
fn listed_texts(schema: &Value, tags: &ParameterTags) -> Option<Vec<String>> {
    let is_clear = |text: &&str| !text.contains(tags.close.trim());
    let listed = schema["enum"]
        .as_array()
        .filter(|it| !it.is_empty() && has_only(schema, &["type", "enum"]))?;
    listed.iter().map(|it| it.as_str().filter(is_clear).map(String::from)).collect()
}

/// A part of `root` as a schema that stands alone.
pub fn with_definitions(schema: &Value, root: &Value) -> Option<Map<String, Value>> {
    let mut whole = schema.as_object()?.clone();
    if schema.to_string().contains("\"$ref\"") {
        whole.extend(DEFINITIONS.iter().filter_map(|&it| Some((it.into(), root.get(it)?.clone()))));
    }
    Some(whole)
}

/// A `$ref` to anything else would change its meaning once a property is taken out of its schema, and so
/// would one within a nested `$id`.
pub fn refers_only_to_definitions(schema: &Value) -> bool {
    let is_definition =
        |target: &str| DEFINITIONS.iter().any(|it| target.starts_with(&format!("#/{it}/")));
    let members = schema.as_object().into_iter().flat_map(Map::values);
    schema["$ref"].as_str().is_none_or(is_definition)
        && !(schema["$id"].is_string() && DEFINITIONS.iter().any(|it| schema.get(it).is_some()))
        && members.chain(schema.as_array().into_iter().flatten()).all(refers_only_to_definitions)
}

/// Whether `schema` is an object that constrains a value by no other keywords than these.
pub fn has_only(schema: &Value, keywords: &[&str]) -> bool {
    let is_expected = |(key, value): (&String, &Value)| match &**key {
        "format" => !is_enforced_format(value),
        key => keywords.contains(&key) || ANNOTATIONS.contains(&key),
    };
    schema.as_object().is_some_and(|schema| schema.iter().all(is_expected))
}
