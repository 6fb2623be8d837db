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

/// Why a value could fit the grammar of `root` and not be in its format, if it could.
pub(crate) fn fault(root: &Value) -> Option<String> {
    let format = subschemas::all(root).into_iter().find_map(unenforced)?;
    Some(format!(
        "the format `{format}` cannot be enforced; leave it out, or give a `pattern` in its place"
    ))
}

fn unenforced(schema: &Map<String, Value>) -> Option<&str> {
    let format = schema.get("format").filter(|it| !is_enforced_format(it))?.as_str()?;
    let may_be_a_string = match schema.get("type") {
        Some(Value::Array(types)) => types.iter().any(|it| it == "string"),
        only => only.is_none_or(|it| it == "string"),
    };
    // Zod and others name a format of their own, and define it by a pattern.
    let is_its_pattern = schema.contains_key("pattern") && !DEFINED.contains(&format);
    (may_be_a_string && !is_its_pattern && !HINTS.contains(&format)).then_some(format)
}
