//! Rewriting what llguidance refuses into forms that it accepts and that mean the same.

use std::collections::HashSet;

use serde_json::{Map, Value, json};

use super::{numbers, subschemas};
use crate::source::MAX_SOURCE_BYTES;
use model::json_text::RESERVED_PREFIX;
use model::tool_parameters::is_enforced_format;

const COUNTS: [&str; 6] =
    ["minLength", "maxLength", "minItems", "maxItems", "minProperties", "maxProperties"];
/// The most values of one branch's discriminator that are compared. It bounds the time that takes.
const MAX_TAGS: usize = 64;
/// References may form a cycle, so only this many are followed.
const MAX_INDIRECTIONS: usize = 8;

pub(super) fn rewrite(root: &mut Value) {
    let (original, mut room_bytes) = (root.clone(), MAX_SOURCE_BYTES);
    subschemas::change_all(root, |schema| {
        schema.retain(|keyword, value| !means_nothing(keyword, value));
        // JSON may write a whole number as `2.0`.
        for (_, count) in schema.iter_mut().filter(|(keyword, _)| COUNTS.contains(&&***keyword)) {
            let is_whole = |it: &f64| count.is_f64() && *it >= 0.0 && it.fract() == 0.0;
            if let Some(whole) = count.as_f64().filter(is_whole) {
                *count = json!(whole as u64);
            }
        }
        numbers::make_step_whole(schema);
        // This is how Zod writes that no value fits, for example in one branch of an optional value.
        if schema.get("not").is_some_and(allows_anything) {
            schema.shift_remove("not");
            schema.insert("enum".into(), json!([]));
        }
        if let Some((keyword, members)) = list_keys(&original, schema, &mut room_bytes) {
            schema.retain(|it, _| it != "propertyNames" && it != "additionalProperties");
            schema.insert(keyword.into(), members);
            schema.insert("additionalProperties".into(), false.into());
        }
    });
}

fn means_nothing(keyword: &str, value: &Value) -> bool {
    match keyword {
        "format" => !is_enforced_format(value),
        "uniqueItems" => *value == false,
        "propertyNames" => allows_anything(value) || constraints_on_strings(value) == Some(vec![]),
        _ => false,
    }
}

fn allows_anything(schema: &Value) -> bool {
    *schema == true || schema.as_object().is_some_and(Map::is_empty)
}

/// The members of a schema that may rule out a string.
fn constraints_on_strings(schema: &Value) -> Option<Vec<(&str, &Value)>> {
    let members = schema.as_object()?.iter().map(|(keyword, value)| (&**keyword, value));
    let constrains = |&(keyword, value): &(&str, &Value)| match keyword {
        "type" => *value != "string",
        "title" | "description" | "default" | "examples" | "deprecated" | "$comment" => false,
        _ => true,
    };
    Some(members.filter(constrains).collect())
}

/// The same for the schema that `names` stands for, if it only refers to another or wraps one.
fn constraints_on_keys<'a>(
    root: &'a Value,
    mut names: &'a Value,
) -> Option<Vec<(&'a str, &'a Value)>> {
    for _ in 0..MAX_INDIRECTIONS {
        let constraints = constraints_on_strings(names)?;
        names = match constraints[..] {
            [("$ref", Value::String(reference))]
                if subschemas::fault(root, names.as_object()?).is_none() =>
            {
                subschemas::look_up(root, reference)?
            }
            [("allOf" | "anyOf", Value::Array(parts))] if parts.len() == 1 => &parts[0],
            _ => return Some(constraints),
        };
    }
    None
}

/// The `properties` or `patternProperties` that mean the same as a dictionary's `propertyNames`, if there
/// are any. Each key gets a copy of the values' schema, and all such copies must fit in `room_bytes`.
fn list_keys(
    root: &Value,
    schema: &Map<String, Value>,
    room_bytes: &mut usize,
) -> Option<(&'static str, Value)> {
    if *room_bytes == 0
        || schema.contains_key("properties")
        || schema.contains_key("patternProperties")
    {
        return None;
    }
    let constraints = constraints_on_keys(root, schema.get("propertyNames")?)?;
    let (keyword, keys) = match constraints[..] {
        [("enum", Value::Array(keys))] => ("properties", &keys[..]),
        [("const", key)] => ("properties", std::slice::from_ref(key)),
        // If required keys were all that matched, llguidance would allow a comma and then no key.
        [("pattern", pattern)] if !schema.contains_key("required") => {
            ("patternProperties", std::slice::from_ref(pattern))
        }
        _ => return None,
    };
    let values = schema.get("additionalProperties").unwrap_or(&Value::Bool(true));
    let value_bytes = values.to_string().len();
    let bytes = keys.iter().map(|key| key.to_string().len() + value_bytes).sum();
    *room_bytes = room_bytes.saturating_sub(bytes);
    let keys = (*room_bytes > 0).then_some(keys)?;
    let can_be_read = |key: &&str| !key.starts_with(RESERVED_PREFIX);
    let members = keys.iter().map(|key| Some((key.as_str().filter(can_be_read)?, values.clone())));
    Some((keyword, members.collect::<Option<Value>>()?))
}

/// Whether a `discriminator` shows that no value fits two branches of the schema's `oneOf`, which then
/// means the same as `anyOf`. llguidance cannot see that if the branches are references.
pub(super) fn is_discriminated(root: &Value, schema: &Map<String, Value>) -> bool {
    let key = schema.get("discriminator").and_then(|it| it["propertyName"].as_str());
    let (Some(key), Some(Value::Array(branches))) = (key, schema.get("oneOf")) else {
        return false;
    };
    let mut seen = HashSet::new();
    branches.iter().all(|branch| {
        tags(root, branch, key).is_some_and(|tags| tags.iter().all(|tag| seen.insert(tag)))
    })
}

/// The strings of which one must be under `key`, in any value that fits `branch`.
fn tags<'a>(root: &'a Value, branch: &'a Value, key: &str) -> Option<&'a [Value]> {
    let resolve = |schema: &'a Value| match schema["$ref"].as_str() {
        Some(reference) => subschemas::look_up(root, reference),
        None => Some(schema),
    };
    let object = resolve(branch).filter(|it| it["type"] == "object")?;
    object["required"].as_array()?.iter().find(|it| *it == key)?;
    let tag = resolve(&object["properties"][key]).filter(|it| it["type"] == "string")?;
    let listed = tag["enum"].as_array().map(Vec::as_slice).filter(|it| it.len() <= MAX_TAGS);
    tag.get("const").map(std::slice::from_ref).or(listed)
}
