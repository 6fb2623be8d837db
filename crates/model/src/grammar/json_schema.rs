//! The grammar rules for a JSON schema and for a literal text. A schema is adjusted first, where
//! llguidance would otherwise fail on it or allow replies that applications do not expect.

mod escapes;
mod numbers;
mod strings;
mod subschemas;

use std::collections::HashSet;

use serde_json::{Map, Value, json};

pub(super) fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

/// The rule for a JSON schema. White space is fixed, so that a model cannot loop on it, and more of
/// the text is forced.
pub(super) fn schema_rule(schema: Map<String, Value>) -> String {
    let mut schema = Value::Object(schema);
    subschemas::rebase_references(&mut schema);
    close_objects(&mut schema);
    let mut style =
        json!({"whitespace_flexible": false, "item_separator": ", ", "key_separator": ": "});
    // With `\u`, a further property could spell a listed one's key anew, and so escape its schema.
    if subschemas::all(&schema).into_iter().any(may_hide_a_key) {
        style["json_allowed_escapes"] = r#"nrbtf\""#.into();
    }
    subschemas::change_all(&mut schema, |schema| {
        numbers::narrow(schema);
        strings::narrow(schema);
        pair_additional_items(schema);
    });
    schema["x-guidance"] = style;
    format!("%json {schema}")
}

/// Why llguidance would accept this schema and yet not enforce it, if it would.
pub(super) fn fault(mut schema: Value) -> Option<String> {
    subschemas::rebase_references(&mut schema);
    close_objects(&mut schema);
    let schemas = subschemas::all(&schema);
    let lacks_unicode_escapes = schemas.iter().copied().any(may_hide_a_key);
    let root = &schema;
    schemas.into_iter().find_map(|schema| {
        numbers::fault(schema)
            .or_else(|| subschemas::fault(root, schema))
            .or_else(|| count_fault(schema))
            .or_else(|| lacks_unicode_escapes.then(|| escapes::fault(schema))?)
    })
}

/// A grammar cannot keep a key from being repeated, so it can count only one that is not required.
fn count_fault(schema: &Map<String, Value>) -> Option<String> {
    let least = schema.get("minProperties")?.as_u64()?;
    let required = schema.get("required").and_then(Value::as_array).into_iter().flatten();
    let required: HashSet<_> = required.filter_map(Value::as_str).collect();
    let reason = "`minProperties` may exceed the number of `required` properties by one at most";
    (least > required.len() as u64 + 1).then(|| reason.into())
}

/// Whether an object may have further properties, beside keys that have schemas of their own or that
/// are counted.
fn may_hide_a_key(schema: &Map<String, Value>) -> bool {
    let is_open = schema.get("additionalProperties").is_none_or(|it| *it != false);
    let has = |keyword| schema.contains_key(keyword);
    let counts_required_keys = has("required") && has("minProperties");
    is_open && (has("properties") || counts_required_keys) || has("patternProperties")
}

/// Puts `additionalItems` right after the list of `items` that it extends, or drops it if there is no
/// list, when it means nothing. llguidance would otherwise lose either it or `prefixItems`.
fn pair_additional_items(schema: &mut Map<String, Value>) {
    let Some(further) = schema.shift_remove("additionalItems") else { return };
    if let Some(at) = schema.iter().position(|(key, it)| key == "items" && it.is_array()) {
        schema.shift_insert(at + 1, "additionalItems".into(), further);
    }
}

/// Forbids properties that an object's schema does not list. JSON Schema allows them by default,
/// but applications do not expect them. A schema that combines others is left as it is, since
/// closing one part could contradict the next, or make two branches of a `oneOf` look disjoint.
fn close_objects(root: &mut Value) {
    let combines = subschemas::all(root).into_iter().any(|schema| {
        let has = |keywords: &[&str]| keywords.iter().any(|keyword| schema.contains_key(*keyword));
        let shapes = has(&["properties", "required", "minProperties"]);
        has(&["allOf", "oneOf"]) || shapes && has(&["anyOf", "$ref"])
    });
    subschemas::change_all(root, |schema| {
        if !combines && schema.get("properties").is_some_and(|it| *it != json!({})) {
            forbid_other_properties(schema);
        }
    });
}

pub(super) fn forbid_other_properties(schema: &mut Map<String, Value>) {
    let is_listed = |name: &Value| schema.get("properties")?.get(name.as_str()?);
    let mut required = schema.get("required").and_then(Value::as_array).into_iter().flatten();
    let may_need_more = ["minProperties", "allOf", "anyOf", "oneOf", "$ref"];
    if required.all(|name| is_listed(name).is_some())
        && !may_need_more.iter().any(|keyword| schema.contains_key(*keyword))
    {
        schema.entry("additionalProperties").or_insert(false.into());
    }
}
