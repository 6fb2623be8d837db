//! A string's `pattern` and `format` mean what JSON Schema says, or a strict schema is refused.

use draftmesh_stand_in::Weights;
use model::{Chat, Message, PromptVersion, Role};
use serde_json::{Value, json};

use super::tools::{self, call, record};
use super::{allows, can_write, prepare};

fn string(keyword: &str, value: &str) -> Value {
    json!({"type": "string", keyword: value})
}

#[test]
fn a_class_is_read_as_javascript_reads_it() {
    for (pattern, allowed, forbidden) in [
        ("^[^;&&|]$", "a", ";&|"),
        ("^[a~~b]$", "a~b", "c"),
        ("^[^--~]$", " !", "-A~"),
        ("^[+--]$", "+,-", "."),
        ("^[a-c-e]$", "b-e", "d"),
        ("^[[a]$", "[a", "]"),
        (r"^[\d-x]$", "5-x", "a"),
        (r"^[\x41-\u0043&&]$", "B&", "D"),
        ("^[^]$", "]a", ""),
    ] {
        let of_keys = json!({"patternProperties": {pattern: true}, "additionalProperties": false});
        for character in allowed.chars().chain(forbidden.chars()) {
            let found = [
                allows(&string("pattern", pattern), &format!(r#""{character}""#)),
                allows(&of_keys, &format!(r#"{{"{character}": 1}}"#)),
            ];
            assert_eq!(found, [allowed.contains(character); 2], "{character} in {pattern}");
        }
    }
}

#[test]
fn patterns_that_come_to_be_spelt_alike_both_hold() {
    let schema =
        json!({"patternProperties": {"^[&]": {"enum": [1, 2]}, r"^[\&]": {"enum": [2, 3]}}});
    assert_eq!(
        [1, 2, 3].map(|it| allows(&schema, &format!(r#"{{"&": {it}}}"#))),
        [false, true, false]
    );
}

/// Checks that only a tool that is not strict is served, and that it loses nothing else.
fn assert_refused_if_strict(mut value: Value, reason: &str) {
    value["maxLength"] = 2.into();
    let schema = record(value);
    for error in [prepare(&schema), tools::prepare(&schema, true)].map(Result::unwrap_err) {
        assert!(error.message.contains(reason), "{error} for {schema}");
    }
    let request = tools::prepare(&schema, false).unwrap();
    let allows = |text| can_write(&request, &call(&json!({"v": text}).to_string()));
    assert!(allows("12") && !allows("123"), "{schema}");
}

#[test]
fn a_pattern_that_javascript_would_read_otherwise_is_refused_if_strict() {
    for pattern in [
        "[[:alpha:]]",
        "[]a]",
        "[^]1]x",
        "[a[b]]",
        r"\Aa",
        r"a\z",
        r"[\a]",
        r"\x{41}",
        r"\pL",
        "a{1, 2}",
    ] {
        assert_refused_if_strict(string("pattern", pattern), "in a pattern");
    }
}

#[test]
fn a_format_that_cannot_be_enforced_is_refused_if_strict() {
    for format in ["json-pointer", "uuid4"] {
        assert_refused_if_strict(string("format", format), format);
    }
    assert_refused_if_strict(json!({"format": "iri", "pattern": "^1"}), "iri");
}

#[test]
fn a_format_that_asks_nothing_more_of_a_string_is_served() {
    for (schema, value) in [
        (string("format", "password"), r#""a""#),
        (json!({"type": "string", "format": "cuid", "pattern": "^c"}), r#""c""#),
        (json!({"type": ["integer", "null"], "format": "int64"}), "1"),
        (json!({"anyOf": [{"type": "integer"}, {"type": "null"}], "format": "int64"}), "1"),
        (json!({"$ref": "#/$defs/n", "format": "int64", "$defs": {"n": {"type": "integer"}}}), "1"),
        (json!({"type": "string", "enum": ["a", "b"], "format": "enum"}), r#""a""#),
        (json!({"type": "integer", "$defs": {"unused": string("format", "byte")}}), "1"),
    ] {
        assert!(allows(&schema, value), "{schema}");
    }
}

/// While such prompts are in force, an anchor of release 0.4 may be the one that gets the request.
#[test]
fn earlier_prompts_keep_their_grammars() {
    let schema = json!({"type": "string", "format": "iri", "pattern": r"\A[a-c&&b]\z"});
    let mut chat = Chat::new(vec![Message::new(Role::User, "Hello")]);
    (chat.json_schema, chat.settings.prompt_version) =
        (Some(schema.to_string()), PromptVersion::V2);
    let request = chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap();
    assert!(can_write(&request, r#""b""#) && !can_write(&request, r#""a""#));
}
