//! The grammar rules for a JSON schema and for a literal text. A schema is adjusted first, where
//! llguidance would otherwise fail on it or allow replies that applications do not expect.

mod equivalents;
mod escapes;
pub(super) mod formats;
mod key_patterns;
mod numbers;
mod pattern_syntax;
mod relaxing;
mod strings;
mod subschemas;

use std::collections::HashSet;

use model::PromptVersion;
use serde_json::{Map, Value, json};

pub(super) use self::relaxing::{COSTLY_KINDS, CostlyKind, Keywords};

/// The white space that may come between two tokens of JSON. A model that is denied the white space
/// that it wants writes junk, and one that is allowed any amount may never stop. This allows a few
/// spaces, a blank line, and sixteen levels of indentation by four.
pub(super) const WHITE_SPACE: &str = r"[ \t]{1,8}|[ \t]{0,8}(\r?\n[ \t]{0,64}){1,2}";

/// Keywords that llguidance does not support, and that may call for properties which are not listed.
const CONDITIONS: [&str; 7] =
    ["not", "if", "then", "else", "dependencies", "dependentRequired", "dependentSchemas"];

pub(super) fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { Value::from(text).to_string() }
}

/// The schema of one JSON value in a reply.
pub(super) struct JsonSchema {
    /// It is kept as text, which takes a small part of the memory that the parsed schema does.
    text: String,
    /// Every keyword must be enforced. Otherwise those that cannot be are left out.
    pub(super) is_strict: bool,
}

/// A keyword that llguidance would accept and yet not enforce.
struct Fault {
    keyword: &'static str,
    reason: String,
}

/// Finds the faults in the schemas within one root.
struct Faults<'a> {
    root: &'a Value,
    lacks_unicode_escapes: bool,
}

impl JsonSchema {
    /// Fails if a strict schema's pattern could be misread, or if rewriting has nested it too deeply to be read.
    pub(super) fn new(
        schema: Map<String, Value>,
        is_strict: bool,
        version: PromptVersion,
    ) -> Result<Self, String> {
        let mut root = Value::Object(schema);
        subschemas::rebase_references(&mut root);
        equivalents::rewrite(&mut root);
        // This comes first, since a keyword that is left out may be the reason to leave an object open.
        close_objects(&mut root);
        if version >= PromptVersion::V3 {
            respell_patterns(&mut root, is_strict)?;
        }
        key_patterns::replace_exhausted(&mut root);
        if !is_strict {
            relaxing::drop_known_faults(&mut root);
        }
        let text = root.to_string();
        serde_json::from_str::<Value>(&text).map_err(|error| error.to_string())?;
        Ok(Self { text, is_strict })
    }

    fn root(&self) -> Value {
        serde_json::from_str(&self.text)
            .expect("`new` read it, and it has only lost keywords since")
    }

    /// Why llguidance would accept this schema and yet not enforce it, if it would.
    pub(super) fn fault(&self) -> Option<String> {
        let root = self.root();
        let faults = Faults::of(&root);
        let fault = subschemas::all(&root).into_iter().find_map(|schema| faults.first_in(schema));
        fault.map(|fault| fault.reason)
    }

    /// The body of a grammar's rule for this schema.
    pub(super) fn rule(&self) -> String {
        let mut root = self.root();
        let mut style = json!({"whitespace_pattern": WHITE_SPACE});
        // With `\u`, a further property could spell a listed one's key anew, and so escape its schema.
        if Faults::of(&root).lacks_unicode_escapes {
            style["json_allowed_escapes"] = r#"nrbtf\""#.into();
        }
        let mut unions = subschemas::all(&root);
        unions.retain(|schema| schema.contains_key("oneOf"));
        let may_be_any_of = |it| !self.is_strict || equivalents::is_discriminated(&root, it);
        if !unions.is_empty() && unions.into_iter().all(may_be_any_of) {
            style["coerce_one_of"] = true.into();
        }
        subschemas::change_all(&mut root, |schema| {
            numbers::narrow(schema);
            strings::narrow(schema);
            pair_additional_items(schema);
            // llguidance takes these annotations for constraints, which it refuses beside a recursion.
            schema.retain(|keyword, _| keyword != "discriminator" && keyword != "deprecated");
        });
        root["x-guidance"] = style;
        format!("%json {root}")
    }

    /// The keywords that must be left out for a grammar of this schema to be one that `works`.
    pub(super) fn unenforceable(&self, works: impl Fn(&Self) -> bool) -> Keywords {
        relaxing::search(&self.root(), |dropped| {
            let relaxed = self.without(dropped);
            relaxed.fault().is_none() && works(&relaxed)
        })
    }

    /// Leaves out every keyword of this kind, unless the schema is strict. Says whether any was left out.
    pub(super) fn drop_all(&mut self, kind: CostlyKind) -> bool {
        let mut root = self.root();
        let has_dropped = !self.is_strict && relaxing::drop_all(&mut root, kind);
        self.text = root.to_string();
        has_dropped
    }

    pub(super) fn without(&self, keywords: &Keywords) -> Self {
        Self { text: relaxing::without(&self.root(), keywords).to_string(), ..*self }
    }
}

impl<'a> Faults<'a> {
    fn of(root: &'a Value) -> Self {
        Self { root, lacks_unicode_escapes: subschemas::all(root).into_iter().any(may_hide_a_key) }
    }

    fn first_in(&self, schema: &Map<String, Value>) -> Option<Fault> {
        numbers::fault(schema)
            .or_else(|| subschemas::fault(self.root, schema))
            .or_else(|| subschemas::cycle_fault(self.root, schema))
            .or_else(|| count_fault(schema))
            .or_else(|| self.lacks_unicode_escapes.then(|| escapes::fault(schema))?)
    }
}

/// A schema that is not strict loses any pattern that could be misread.
fn respell_patterns(root: &mut Value, is_strict: bool) -> Result<(), String> {
    let mut refusal = None;
    subschemas::change_all(root, |schema| {
        while let Err(Fault { keyword, reason }) = pattern_syntax::respell(schema) {
            relaxing::drop_keyword(schema, keyword);
            refusal.get_or_insert(reason);
        }
    });
    refusal.filter(|_| is_strict).map_or(Ok(()), Err)
}

/// A grammar cannot keep a key from being repeated, so it can count only one that is not required.
fn count_fault(schema: &Map<String, Value>) -> Option<Fault> {
    let least = schema.get("minProperties")?.as_u64()?;
    let required = schema.get("required").and_then(Value::as_array).into_iter().flatten();
    let required: HashSet<_> = required.filter_map(Value::as_str).collect();
    let reason = "`minProperties` may exceed the number of `required` properties by one at most";
    let fault = || Fault { keyword: "minProperties", reason: reason.into() };
    (least > required.len() as u64 + 1).then(fault)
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
        let shapes = has(&["properties", "required", "minProperties"]) || has(&CONDITIONS);
        let has_parts =
            has(&["allOf", "oneOf", "then", "else", "dependencies", "dependentSchemas"]);
        has_parts || shapes && has(&["anyOf", "$ref"])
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
    let may_need_more =
        ["minProperties", "allOf", "anyOf", "oneOf", "$ref", "$dynamicRef", "$recursiveRef"];
    if required.all(|name| is_listed(name).is_some())
        && !may_need_more.iter().chain(&CONDITIONS).any(|keyword| schema.contains_key(*keyword))
        && schema.get("unevaluatedProperties").is_none_or(|it| *it == false)
    {
        schema.entry("additionalProperties").or_insert(false.into());
    }
}
