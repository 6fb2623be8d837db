//! A tool that is not strict is served whatever keywords its schema has, and loses only those that cannot
//! be enforced.

use draftmesh_stand_in::Weights;
use model::{CallFormat, Chat, Message, Request, Role, Tool, ToolChoice, Tools, Unservable};
use serde_json::{Value, json};

use super::schemas::Dice;
use super::{babble, can_write, validator};

/// A schema and a valid value on each line. Most were written by Pydantic 2.14, by Zod 4.7, or by
/// zod-to-json-schema for Zod 3. The rest have rarer keywords, older drafts' forms and common mistakes.
const CORPUS: &str = include_str!("tool_schemas.jsonl");

/// A request that must call a tool with these `parameters`.
pub(crate) fn prepare(parameters: &Value, is_strict: bool) -> Result<Request, Unservable> {
    let (name, description) = ("f".to_owned(), String::new());
    let strict = Vec::from_iter(is_strict.then(|| name.clone()));
    let offered = vec![Tool { name, description, parameters: parameters.to_string() }];
    let tools = Tools { offered, choice: ToolChoice::Required, parallel: false, strict };
    let chat = Chat { tools, ..Chat::new(vec![Message::new(Role::User, "Hello")]) };
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0)
}

pub(crate) fn call(arguments: &str) -> String {
    let CallFormat { open, middle, close, .. } = CallFormat::fallback();
    format!("{open}f{middle}{arguments}{close}")
}

/// The arguments of a few calls by a model that tries to break the schema.
fn babbled_arguments(request: &Request, dice: &mut Dice) -> Vec<String> {
    let arguments = |text| {
        let mut parts = model::ReplyParser::new(request.format.clone(), 0, 0).push(text);
        parts.calls.pop().expect("a finished reply has its call").arguments
    };
    (0..6).filter_map(|_| babble(request, dice)).map(arguments).collect()
}

fn corpus() -> impl Iterator<Item = Value> {
    CORPUS.lines().map(|line| line.parse().unwrap())
}

pub(crate) fn record(value: Value) -> Value {
    json!({"type": "object", "properties": {"v": value}, "required": ["v"]})
}

#[test]
fn every_schema_of_the_corpus_is_served_and_allows_its_valid_value() {
    let failure = |case: Value| match prepare(&case["schema"], false) {
        Ok(request) if can_write(&request, &call(&format!("{:#}", case["valid"]))) => None,
        Ok(_) => Some(format!("{} forbids its value", case["name"])),
        Err(error) => Some(format!("{}: {error}", case["name"])),
    };
    assert_eq!(corpus().filter_map(failure).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_schema_of_the_corpus_that_a_strict_tool_may_have_is_enforced_whether_or_not_it_is_strict() {
    let mut calls = 0;
    // The validator refuses these schemas.
    let is_irregular = |name: &str| name.starts_with("malformed") || name.ends_with("openapi-3.0");
    for case in corpus().filter(|case| !is_irregular(case["name"].as_str().unwrap())) {
        let Ok(strict) = prepare(&case["schema"], true) else { continue };
        let fits = validator(&case["schema"]);
        for request in [strict, prepare(&case["schema"], false).unwrap()] {
            for arguments in babbled_arguments(&request, &mut Dice(1)) {
                assert!(fits(&arguments), "{arguments} under {}", case["name"]);
                calls += 1;
            }
        }
    }
    assert!(calls > 1000, "{calls}");
}

#[test]
fn a_random_schema_is_never_refused_and_stays_enforced_beside_one_that_cannot_be() {
    let unenforceable = json!({"uniqueItems": true, "pattern": r"\bword", "$ref": "#/gone"});
    let mut calls = 0;
    for seed in 0..400 {
        let dice = &mut Dice(seed);
        let schema = dice.root();
        let mut extended = schema.clone();
        extended["properties"]["other"] = unenforceable.clone();
        let request = prepare(&extended, false).unwrap_or_else(|it| panic!("{it}: {extended}"));
        if prepare(&schema, true).is_ok() {
            let fits = validator(&schema);
            for arguments in babbled_arguments(&request, dice) {
                assert!(fits(&arguments), "{arguments} under {schema}");
                calls += 1;
            }
        }
    }
    assert!(calls > 1000, "{calls}");
}

#[test]
fn only_the_keyword_that_cannot_be_enforced_is_left_out_and_a_strict_tool_is_told_why() {
    let integer = json!({"type": "integer"});
    for (value, reason, allowed, forbidden) in [
        (json!({"items": integer, "uniqueItems": true}), "uniqueItems", "[1, 1]", r#"["a"]"#),
        (json!({"pattern": "^(?!x([)]|\\)))[a-z]+$"}), "look-around", r#""x""#, r#""X""#),
        (json!({"pattern": r"^(a)\1$", "maxLength": 2}), "backreferences", r#""ab""#, r#""abc""#),
        (json!({"pattern": r"\bcat", "maxLength": 3}), "", r#""dog""#, r#""cats""#),
        (json!({"type": "integer", "not": {"const": 1}}), "not", "1", "1.5"),
        (json!({"maximum": 1, "multipleOf": 0.9_f64.next_down()}), "multipleOf", "0.5", "2"),
        (json!({"oneOf": [{"type": "number"}, integer]}), "oneOf", "1", "null"),
        (json!({"type": "integer", "$ref": "urn:elsewhere"}), "$ref", "1", "null"),
    ] {
        let schema = record(value);
        let Unservable { field, message, .. } = prepare(&schema, true).unwrap_err();
        assert!(
            field == "tools" && message.contains("`f`") && message.contains(reason),
            "{message}"
        );
        let request = prepare(&schema, false).unwrap();
        let allows = |value| can_write(&request, &call(&format!(r#"{{"v": {value}}}"#)));
        assert!(allows(allowed) && !allows(forbidden), "{schema}");
    }
}

#[test]
#[should_panic(expected = "a call may break its schema")]
fn a_call_fits_its_whole_schema_even_if_its_tool_is_not_strict() {
    let request = prepare(&record(json!({"type": "array", "uniqueItems": true})), false).unwrap();
    assert!(!can_write(&request, &call(r#"{"v": [1, 1]}"#)), "a call may break its schema");
}

#[test]
fn what_means_the_same_as_something_supported_is_enforced_even_in_a_strict_tool() {
    let named = |name: &str| corpus().find(|it| it["name"] == name).unwrap()["schema"].take();
    for (schema, allowed, forbidden) in [
        (named("Pydantic Path"), r#""/a""#, "1"),
        (named("Pydantic enum keys"), r#"{"a.b": 1}"#, r#"{"a-b": 1}"#),
        (named("Pydantic discriminated"), r#"{"kind": "dog", "good": true}"#, r#"{"kind": "dog"}"#),
        (named("Zod 4 record"), r#"{"a": 1}"#, r#"{"a": "b"}"#),
        (named("Zod 3 optional items"), r#"["a"]"#, "[1]"),
        (named("count with a point"), r#""abc""#, r#""abcd""#),
    ] {
        let request = prepare(&schema, true).unwrap();
        let allows = |value| can_write(&request, &call(&format!(r#"{{"v": {value}}}"#)));
        assert!(allows(allowed) && !allows(forbidden), "{schema}");
    }
}

#[test]
fn a_discriminator_whose_values_overlap_does_not_make_a_union_enforceable() {
    let mut case = corpus().find(|it| it["name"] == "Pydantic discriminated").unwrap();
    case["schema"]["$defs"]["Cat"]["properties"]["kind"]["const"] = "puppy".into();
    assert!(prepare(&case["schema"], true).unwrap_err().message.contains("oneOf"));
}

#[test]
fn a_tool_is_served_although_its_references_only_lead_to_each_other() {
    let mut schema = record(json!({"$ref": "#/$defs/a"}));
    schema["$defs"] = json!({"a": {"$ref": "#/$defs/b"}, "b": {"$ref": "#/$defs/a"}});
    assert!(can_write(&prepare(&schema, false).unwrap(), &call(r#"{"v": 1}"#)));
    assert!(prepare(&schema, true).unwrap_err().message.contains("circular"));
}

#[test]
fn an_integer_with_a_fractional_step_has_no_dead_end() {
    let within = |step, least, most| {
        record(json!({"type": "integer", "multipleOf": step, "minimum": least, "maximum": most}))
    };
    for step in [2.5, 1.23456, 0.75, 3.3] {
        let request = prepare(&within(step, 1, 4), false).unwrap();
        assert!(!babbled_arguments(&request, &mut Dice(1)).is_empty());
    }
    let request = prepare(&within(0.000032, 1, 4), true).unwrap();
    assert!(can_write(&request, &call(r#"{"v": 3}"#)));
    let request = prepare(&within(2.5, 1, 9), true).unwrap();
    let allowed = (0..11).filter(|it| can_write(&request, &call(&format!(r#"{{"v": {it}}}"#))));
    assert_eq!(Vec::from_iter(allowed), [5]);
}
