//! Finding the schemas within a schema, as llguidance does: by their keywords, and by following each `$ref`.

use std::collections::HashSet;

use percent_encoding::percent_decode_str;
use serde_json::{Map, Value};

use super::Fault;
use crate::source::MAX_SOURCE_BYTES;

/// The keywords whose value is an object of schemas, each under a name.
const NAMED: [&str; 4] = ["properties", "patternProperties", "$defs", "definitions"];
/// The keywords whose value is a schema or a list of schemas.
const UNNAMED: [&str; 7] =
    ["allOf", "anyOf", "oneOf", "prefixItems", "items", "additionalItems", "additionalProperties"];
/// The keywords whose value is data, in which `$id` and `$ref` mean nothing.
const DATA: [&str; 4] = ["const", "enum", "default", "examples"];
/// Bounds the time that looking for cycles takes. A longer one is left to the trial.
const LONGEST_CYCLE: usize = 8;

/// `root` and every schema within it, once each.
pub(super) fn all(root: &Value) -> Vec<&Map<String, Value>> {
    within(root, &NAMED)
}

/// [`all`] the schemas but the definitions to which nothing refers.
pub(super) fn in_use(root: &Value) -> Vec<&Map<String, Value>> {
    within(root, &["properties", "patternProperties"])
}

fn within<'a>(root: &'a Value, with_names: &[&str]) -> Vec<&'a Map<String, Value>> {
    let (mut found, mut seen, mut pending) = (Vec::new(), HashSet::new(), vec![root]);
    while let Some(value) = pending.pop() {
        let Some(schema) = value.as_object().filter(|&it| seen.insert(std::ptr::from_ref(it)))
        else {
            continue;
        };
        found.push(schema);
        for (keyword, value) in schema {
            match (keyword.as_str(), value) {
                ("$ref", Value::String(reference)) => pending.extend(look_up(root, reference)),
                (it, Value::Object(named)) if with_names.contains(&it) => {
                    pending.extend(named.values())
                }
                (it, Value::Array(listed)) if UNNAMED.contains(&it) => pending.extend(listed),
                (it, only) if UNNAMED.contains(&it) => pending.push(only),
                _ => {}
            }
        }
    }
    found
}

/// Changes each of [`all`] the schemas.
pub(super) fn change_all(root: &mut Value, mut change: impl FnMut(&mut Map<String, Value>)) {
    // The schemas are known by their addresses. Those stay valid because an object is changed, and
    // so may move its members, only after all that is within it.
    let schemas: HashSet<_> = all(root).into_iter().map(std::ptr::from_ref).collect();
    for_each_object(root, &mut |object| {
        if schemas.contains(&std::ptr::from_ref(object)) {
            change(object);
        }
    });
}

fn for_each_object(value: &mut Value, visit: &mut impl FnMut(&mut Map<String, Value>)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| for_each_object(item, visit)),
        Value::Object(object) => {
            object.values_mut().for_each(|member| for_each_object(member, visit));
            visit(object);
        }
        _ => {}
    }
}

pub(super) fn look_up<'a>(resource: &'a Value, reference: &str) -> Option<&'a Value> {
    if reference == "#" || reference == "#/" {
        return Some(resource);
    }
    reference.strip_prefix("#/")?.split('/').try_fold(resource, |value, segment| match value {
        Value::Array(items) => items.get(segment.parse::<usize>().ok()?),
        _ => value.get(segment),
    })
}

/// llguidance does not undo the escapes in a `$ref`, so it may find another schema than the one meant.
pub(super) fn fault(root: &Value, schema: &Map<String, Value>) -> Option<Fault> {
    let reference = schema.get("$ref")?.as_str().filter(|it| it.contains(['~', '%']))?;
    let pointer = percent_decode_str(reference.strip_prefix('#')?).decode_utf8().ok()?;
    let found = look_up(root, reference)?;
    let is_meant = root.pointer(&pointer).is_some_and(|meant| std::ptr::eq(found, meant));
    let reason = "a `$ref` with an escape, such as `~1` or `%20`, is not supported";
    (!is_meant).then(|| Fault { keyword: "$ref", reason: reason.into() })
}

/// A `$ref` that leads back to its own schema through nothing but references describes no value.
/// llguidance accepts it, and a reply that got there could not go on.
pub(super) fn cycle_fault(root: &Value, schema: &Map<String, Value>) -> Option<Fault> {
    let first = schema.get("$ref")?.as_str()?;
    let chain = std::iter::successors(Some(first), |it| look_up(root, it)?["$ref"].as_str());
    let reason = "circular references that lead only to each other have no value";
    let is_cycle = chain.skip(1).take(LONGEST_CYCLE).any(|it| it == first);
    is_cycle.then(|| Fault { keyword: "$ref", reason: reason.into() })
}

/// Rewrites each `$ref` that is within a nested `$id` so that it starts from the root. JSON Schema
/// resolves it against the schema that has the `$id`, and llguidance against the root.
pub(super) fn rebase_references(root: &mut Value) {
    let is_draft_4 = root["$schema"].as_str().is_some_and(|it| it.contains("draft-04"));
    let id = if is_draft_4 { "id" } else { "$id" };
    let original = root.clone();
    Rebasing { id, pointer: "#".into(), added_bytes: 0 }.visit(root, &original, None, false);
}

struct Rebasing {
    id: &'static str,
    /// The reference to the value that is being visited.
    pointer: String,
    added_bytes: usize,
}

/// The nearest nested schema that has an `$id`, and the length of the reference to it.
type Resource<'a> = Option<(&'a Value, usize)>;

impl Rebasing {
    /// `has_names` is true if the keys of `value` are names, and not keywords.
    fn visit<'a>(
        &mut self,
        value: &mut Value,
        original: &'a Value,
        mut resource: Resource<'a>,
        has_names: bool,
    ) {
        let length = self.pointer.len();
        if length > 1 && original[self.id].as_str().is_some_and(|id| !id.starts_with('#')) {
            resource = Some((original, length));
        }
        // Once this much has been added, the grammar will be refused for its length.
        if let (Some((schema, prefix)), Some(reference)) = (resource, original["$ref"].as_str())
            && look_up(schema, reference).is_some()
            && self.added_bytes <= MAX_SOURCE_BYTES
        {
            value["$ref"] = [&self.pointer[..prefix], &reference[1..]].concat().into();
            self.added_bytes += prefix - 1;
        }
        let mut descend = |key: &str, member: &mut Value, original, has_names| {
            self.pointer.extend(["/", key]);
            self.visit(member, original, resource, has_names);
            self.pointer.truncate(length);
        };
        match value {
            Value::Array(items) => {
                for (index, item) in items.iter_mut().enumerate() {
                    descend(&index.to_string(), item, &original[index], false);
                }
            }
            Value::Object(members) => {
                let is_data = |key: &str| !has_names && DATA.contains(&key);
                for (key, member) in members.iter_mut().filter(|(key, _)| !is_data(key)) {
                    descend(key, member, &original[key], !has_names && NAMED.contains(&&**key));
                }
            }
            _ => {}
        }
    }
}
