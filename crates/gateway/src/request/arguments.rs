//! The arguments of an earlier call, which a client sends back as a text or as an object.

use std::collections::BTreeMap;

use model::json_text::has_long_number;
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

/// Where the APIs have arguments. A path goes through every item of an array.
const PATHS: [&str; 5] = [
    "messages.content.input",
    "messages.tool_calls.function.arguments",
    "messages.function_call.arguments",
    "input.arguments",
    "tools.input_examples",
];

/// The arguments as a text, which need not be valid JSON.
pub(crate) struct Arguments(pub(crate) String);

impl<'de> Deserialize<'de> for Arguments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Value::deserialize(deserializer)? {
            Value::String(text) => Ok(Self(text)),
            object @ Value::Object(_) => Ok(Self(object.to_string())),
            _ => Err(Error::custom("invalid type: expected an object, or its JSON text")),
        }
    }
}

/// Arguments that must be an object.
pub(crate) struct ObjectArguments(pub(crate) String);

impl<'de> Deserialize<'de> for ObjectArguments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Arguments(text) = Arguments::deserialize(deserializer)?;
        match text.starts_with('{') && serde_json::from_str::<IgnoredAny>(&text).is_ok() {
            true => Ok(Self(text)),
            false => Err(Error::custom("invalid type: expected an object")),
        }
    }
}

/// Where parsing `text` into `body` has rounded a number in a call's arguments, replaces those
/// arguments by their text.
pub(super) fn restore_long_numbers(text: &str, body: &mut Value) -> serde_json::Result<()> {
    restore(text, body, &PATHS)
}

/// `paths` lead from `value` to any arguments within it.
fn restore(text: &str, value: &mut Value, paths: &[&str]) -> serde_json::Result<()> {
    if paths.is_empty() || !has_long_number(text) {
        return Ok(());
    }
    match value {
        Value::Object(_) if paths == [""] => *value = text.into(),
        Value::Object(members) => {
            for (name, raw) in serde_json::from_str::<BTreeMap<String, &RawValue>>(text)? {
                let steps = paths.iter().map(|path| path.split_once('.').unwrap_or((path, "")));
                let inner: Vec<_> = steps.filter(|it| it.0 == name).map(|it| it.1).collect();
                if let Some(member) = members.get_mut(&name) {
                    restore(raw.get(), member, &inner)?;
                }
            }
        }
        Value::Array(items) => {
            let raws = serde_json::from_str::<Vec<&RawValue>>(text)?;
            for (item, raw) in items.iter_mut().zip(raws).filter(|(item, _)| item.is_object()) {
                restore(raw.get(), item, paths)?;
            }
        }
        _ => {}
    }
    Ok(())
}
