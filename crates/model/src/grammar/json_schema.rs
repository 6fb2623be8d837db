//! The grammar rules for a JSON schema and for a literal text. A schema is adjusted first, where
//! llguidance would otherwise fail on it or allow replies that applications do not expect.

use serde_json::{Map, Value, json};

/// llguidance holds numbers as doubles, which round any integer beyond this.
pub(super) const EXACT_IN_JSON: i64 = (1 << 53) - 1;

pub(super) fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

/// The rule for a JSON schema. White space is fixed, so that a model cannot loop on it, and more of
/// the text is forced.
pub(super) fn schema_rule(mut schema: Map<String, Value>) -> String {
    close_objects(&mut schema);
    for_each_subschema(&mut schema, &mut narrow_huge_range);
    for_each_subschema(&mut schema, &mut exclude_negative_zero);
    let style =
        json!({"whitespace_flexible": false, "item_separator": ", ", "key_separator": ": "});
    schema.insert("x-guidance".into(), style);
    format!("%json {}", Value::Object(schema))
}

/// Narrows numeric bounds on which llguidance would overflow. Schemas that are generated from
/// 64-bit types often have them.
fn narrow_huge_range(schema: &mut Map<String, Value>) {
    let bound = |keyword| schema.get(keyword).and_then(Value::as_f64);
    let (least, most, limit) = (bound("minimum"), bound("maximum"), EXACT_IN_JSON as f64);
    if least.is_some_and(|it| it < -limit) && most.is_none_or(|it| it > -limit) {
        schema["minimum"] = (-EXACT_IN_JSON).into();
    }
    if most.is_some_and(|it| it > limit) && least.is_none_or(|it| it < limit) {
        schema["maximum"] = EXACT_IN_JSON.into();
    }
}

/// Adjusts an exclusive maximum of zero so that the reply cannot be `-0`, which llguidance takes to
/// be less than zero.
fn exclude_negative_zero(schema: &mut Map<String, Value>) {
    let is_number = schema.get("type").is_some_and(|it| it == "number");
    if is_number && schema.get("exclusiveMaximum").and_then(Value::as_f64) == Some(0.0) {
        schema["exclusiveMaximum"] = json!(-0.000_001);
    }
}

/// Forbids properties that an object's schema does not list. JSON Schema allows them by default,
/// but applications do not expect them. A schema that combines others is left as it is, since
/// closing one part could contradict the next, or make two branches of a `oneOf` look disjoint.
fn close_objects(root: &mut Map<String, Value>) {
    let mut combines = false;
    for_each_subschema(root, &mut |schema| {
        let has = |keywords: &[&str]| keywords.iter().any(|keyword| schema.contains_key(*keyword));
        let shapes = has(&["properties", "required", "minProperties"]);
        combines |= has(&["allOf", "oneOf"]) || shapes && has(&["anyOf", "$ref"]);
    });
    for_each_subschema(root, &mut |schema| {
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

fn for_each_subschema(
    schema: &mut Map<String, Value>,
    visit: &mut impl FnMut(&mut Map<String, Value>),
) {
    visit(schema);
    for (keyword, value) in schema {
        let children: Vec<&mut Value> = match (keyword.as_str(), value) {
            (
                "properties" | "patternProperties" | "$defs" | "definitions",
                Value::Object(named),
            ) => named.values_mut().collect(),
            ("allOf" | "anyOf" | "oneOf" | "prefixItems", Value::Array(listed)) => {
                listed.iter_mut().collect()
            }
            ("items" | "additionalProperties", only) => vec![only],
            _ => continue,
        };
        for child in children.into_iter().filter_map(Value::as_object_mut) {
            for_each_subschema(child, visit);
        }
    }
}
