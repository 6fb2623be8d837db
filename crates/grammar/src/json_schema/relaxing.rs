//! Leaving out of a schema the keywords that cannot be enforced, for a tool that is not strict.
//!
//! Most are known beforehand. Only llguidance can tell of the rest, such as a pattern that is too hard for
//! it, so a worker searches for those. Leaving out a keyword never forbids a value that was valid.

use std::collections::BTreeSet;

use regex_syntax::ast::parse::Parser;
use serde_json::{Map, Value};

use super::{CONDITIONS, Faults, subschemas};

/// llguidance refuses these keywords, as it does the [`CONDITIONS`].
const UNSUPPORTED: [&str; 11] = [
    "uniqueItems",
    "contains",
    "minContains",
    "maxContains",
    "propertyNames",
    "unevaluatedItems",
    "unevaluatedProperties",
    "$dynamicRef",
    "$dynamicAnchor",
    "$recursiveRef",
    "$recursiveAnchor",
];

/// The order in which a search puts keywords back. Those that lead to other schemas come first, so
/// that a fault is blamed on the keyword that has it, and not on the way there.
const ORDER: &str = "properties prefixItems items anyOf oneOf allOf $ref patternProperties \
    additionalProperties additionalItems type required enum const pattern format minLength maxLength \
    minItems maxItems minProperties maxProperties minimum maximum exclusiveMinimum exclusiveMaximum \
    multipleOf";

/// Some of a schema's keywords, each by its place in a walk of the schema.
pub(crate) type Keywords = BTreeSet<usize>;

/// Leaves out what is known to be unsupported, or to be enforced wrongly.
pub(super) fn drop_known_faults(root: &mut Value) {
    let original = root.clone();
    let faults = Faults::of(&original);
    subschemas::change_all(root, |schema| {
        schema.retain(|key, _| !UNSUPPORTED.contains(&&**key) && !CONDITIONS.contains(&&**key));
        if let Some(Value::Object(properties)) = schema.get_mut("properties") {
            let malformed =
                properties.values_mut().filter(|it| !it.is_object() && !it.is_boolean());
            malformed.for_each(|property| *property = true.into());
        }
        if let Some(Value::String(pattern)) = schema.get_mut("pattern") {
            *pattern = without_look_around(pattern);
            if Parser::new().parse(&llguidance::regex_to_lark(pattern, "dw")).is_err() {
                schema.shift_remove("pattern");
            }
        }
        while let Some(fault) = faults.first_in(schema) {
            drop_keyword(schema, fault.keyword);
        }
    });
}

/// Also drops the keyword that applies to whatever this one leaves over, since it would apply to more.
pub(super) fn drop_keyword(schema: &mut Map<String, Value>, keyword: &str) {
    schema.shift_remove(keyword);
    match keyword {
        "properties" | "patternProperties" => schema.shift_remove("additionalProperties"),
        "prefixItems" => schema.shift_remove("items"),
        _ => None,
    };
}

/// Empties each look-ahead and look-behind. They consume no text, so the rest of the pattern still holds.
fn without_look_around(pattern: &str) -> String {
    let (mut kept, mut is_escaped, mut is_in_class) = (String::new(), false, false);
    // How many groups are open, counted from the look-around that is being left out.
    let mut depth = 0_usize;
    for (at, character) in pattern.char_indices() {
        let opens = |start| pattern[at..].starts_with(start);
        match character {
            _ if std::mem::take(&mut is_escaped) => {}
            '\\' => is_escaped = true,
            '[' | ']' => is_in_class = character == '[',
            _ if is_in_class => {}
            '(' if depth > 0 => depth += 1,
            '(' if ["(?=", "(?!", "(?<=", "(?<!"].into_iter().any(opens) => {
                kept += "(?:";
                depth = 1;
            }
            ')' => depth = depth.saturating_sub(1),
            _ => {}
        }
        kept.extend((depth == 0).then_some(character));
    }
    kept
}

/// Whether a keyword with this value is of some kind that can be costly.
pub(crate) type CostlyKind = fn(&str, &Value) -> bool;

/// The kinds of keyword of which a single one can exceed a grammar's memory, the likelier first. A worker
/// that exceeds it is stopped, so it cannot search for the one at fault.
pub(crate) const COSTLY_KINDS: [CostlyKind; 2] = [
    // The lexer has a state for each remainder, and their number follows from the step's digits.
    |keyword, step| {
        keyword == "multipleOf" && step.as_f64().is_some_and(|step| step.to_string().len() > 4)
    },
    |keyword, pattern| keyword == "pattern" && pattern.as_str().is_some_and(|it| it.contains('{')),
];

/// Leaves out every keyword of this kind, and says whether there was any.
pub(super) fn drop_all(root: &mut Value, kind: CostlyKind) -> bool {
    let mut has_dropped = false;
    subschemas::change_all(root, |schema| {
        let before = schema.len();
        schema.retain(|keyword, value| !kind(keyword, value));
        has_dropped |= schema.len() < before;
    });
    has_dropped
}

/// `root` without these keywords.
pub(super) fn without(root: &Value, dropped: &Keywords) -> Value {
    let (mut root, mut places) = (root.clone(), 0..);
    subschemas::change_all(&mut root, |schema| {
        let numbered = schema.keys().zip(&mut places).filter(|(_, place)| dropped.contains(place));
        let keywords: Vec<_> = numbered.map(|(keyword, _)| keyword.clone()).collect();
        keywords.iter().for_each(|keyword| drop_keyword(schema, keyword));
    });
    root
}

/// Finds keywords without which `works` is true, and of which none can be put back.
///
/// It leaves out every keyword, and then puts back as many at once as it can, halving any set that
/// fails. So it takes a number of tries that grows with the logarithm of the schema's size.
pub(super) fn search(root: &Value, works: impl Fn(&Keywords) -> bool) -> Keywords {
    let candidates = candidates(root);
    let mut dropped: Keywords = candidates.iter().copied().collect();
    let mut pending = vec![&candidates[..]];
    while let Some(set) = pending.pop() {
        let fewer = &dropped - &set.iter().copied().collect();
        if works(&fewer) {
            dropped = fewer;
        } else if set.len() > 1 {
            let (first, second) = set.split_at(set.len() / 2);
            pending.extend([second, first]);
        }
    }
    dropped
}

/// The keywords that a search may leave out, in [`ORDER`], and with outer schemas before inner ones.
fn candidates(root: &Value) -> Vec<usize> {
    let mut schemas: Vec<Vec<String>> = Vec::new();
    subschemas::change_all(&mut root.clone(), |it| schemas.push(it.keys().cloned().collect()));
    let (mut ranked, mut places) = (Vec::new(), 0..);
    for (index, keywords) in schemas.iter().enumerate() {
        // The root is visited last. A tool's arguments must stay an object, and a reference may
        // lead into any member of the root that is not a keyword.
        let is_root = index + 1 == schemas.len();
        for (keyword, place) in keywords.iter().zip(&mut places) {
            let rank = ORDER.split(' ').position(|it| it == keyword);
            let is_kept = match &**keyword {
                "$defs" | "definitions" => true,
                "type" => is_root && root["type"] == "object",
                _ => is_root && rank.is_none(),
            };
            ranked.extend((!is_kept).then_some((rank.unwrap_or(usize::MAX), place)));
        }
    }
    ranked.sort_by_key(|&(rank, place)| (rank, std::cmp::Reverse(place)));
    ranked.into_iter().map(|(_, place)| place).collect()
}
