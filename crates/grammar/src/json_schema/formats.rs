//! Finding a `format` that a strict schema asks for, and that no grammar enforces.

use model::tool_parameters::is_enforced_format;
use serde_json::{Map, Value};

use super::subschemas;

/// Any string has these formats, which only say what it is for.
const HINTS: [&str; 3] = ["password", "binary", "path"];
/// JSON Schema defines these, so a validator may check them whatever stands beside them.
const DEFINED: [&str; 9] = [
    "idn-email",
    "idn-hostname",
    "iri",
    "iri-reference",
    "uri-reference",
    "uri-template",
    "json-pointer",
    "relative-json-pointer",
    "regex",
];
/// Bounds the time that following references takes. A value that is deeper is taken for a string.
const MOST_VISITS: usize = 64;

/// Why a value could fit the grammar of `root` and not be in its format, if it could.
pub(crate) fn fault(root: &Value) -> Option<String> {
    let format = subschemas::in_use(root).into_iter().find_map(|it| unenforced(root, it))?;
    Some(format!(
        "the format `{format}` cannot be enforced; leave it out, or give a `pattern` in its place"
    ))
}

fn unenforced<'a>(root: &Value, schema: &'a Map<String, Value>) -> Option<&'a str> {
    let format = schema.get("format").filter(|it| !is_enforced_format(it))?.as_str()?;
    // Zod and others name a format of their own, and define it by a pattern.
    let is_its_pattern = schema.contains_key("pattern") && !DEFINED.contains(&format);
    let asks_nothing = is_its_pattern || HINTS.contains(&format);
    (!asks_nothing && leaves_a_string_free(root, schema, &mut 0)).then_some(format)
}

/// Whether the model could write a string that the caller has not spelt out.
fn leaves_a_string_free(root: &Value, schema: &Map<String, Value>, visits: &mut usize) -> bool {
    *visits += 1;
    let may_be_a_string = match schema.get("type") {
        Some(Value::Array(types)) => types.iter().any(|it| it == "string"),
        only => only.is_none_or(|it| it == "string"),
    };
    if !may_be_a_string || schema.contains_key("enum") || schema.contains_key("const") {
        return false;
    }
    let mut is_free = |within: &Value| match within.as_object() {
        Some(within) if *visits < MOST_VISITS => leaves_a_string_free(root, within, visits),
        _ => true,
    };
    let list = |keyword| schema.get(keyword).and_then(Value::as_array);
    let referred = schema.get("$ref").and_then(|it| subschemas::look_up(root, it.as_str()?));
    referred.into_iter().chain(list("allOf").into_iter().flatten()).all(&mut is_free)
        && ["anyOf", "oneOf"].into_iter().filter_map(list).all(|it| it.iter().any(&mut is_free))
}
