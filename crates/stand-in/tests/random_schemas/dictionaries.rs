//! Objects whose keys are given by `propertyNames` or by patterns.

use serde_json::{Value, json};

use super::schemas::Dice;
use super::{assert_allows_only_the_first, babble, can_write, prepare, tools, validator};

fn dictionary(keys: Value, values: Value) -> Value {
    json!({"type": "object", "propertyNames": keys, "additionalProperties": values})
}

#[test]
fn a_schema_of_any_depth_is_enforced_or_refused() {
    let of_one_key = |key, values| dictionary(json!({"enum": [key]}), values);
    let nested = |depth| (0..depth).fold(json!({}), |inner, _| of_one_key("a", inner));
    let reserved = of_one_key("$serde_json::private::RawValue", json!({}));
    // llguidance compiles no unused definition, so even the deepest of these is cheap.
    for unused in (0..140).map(nested).chain([reserved]) {
        let schema = json!({"type": "object", "required": ["b"], "$defs": {"unused": unused}});
        match prepare(&schema) {
            Ok(request) => assert!(!can_write(&request, "{}"), "{schema}"),
            Err(error) => assert_eq!(error.field, "response_format"),
        }
        for is_strict in [true, false] {
            match tools::prepare(&schema, is_strict) {
                Ok(request) => assert!(!can_write(&request, &tools::call("{}")), "{schema}"),
                Err(error) => assert_eq!(error.field, "tools"),
            }
        }
    }
}

#[test]
fn listed_keys_are_enforced_however_they_are_reached() {
    let named = json!({"$ref": "#/$defs/key"});
    let definitions = json!({"key": {"enum": ["a"], "default": "a"}, "alias": named});
    for keys in
        [json!({"const": "a"}), json!({"allOf": [named]}), json!({"$ref": "#/$defs/alias"}), named]
    {
        let mut schema = dictionary(keys, json!({"type": "integer"}));
        schema["$defs"] = definitions.clone();
        assert_allows_only_the_first(schema, &[r#"{"a": 1}"#, r#"{"b": 1}"#, r#"{"a": ""}"#]);
    }
}

#[test]
fn no_comma_follows_the_last_key_that_a_pattern_can_match() {
    for pattern in ["^(a1|a2)$", "^a1$|^a2$", "^a[12]$", "^(?:a){1}[1-2]$", "^a[1-3]$"] {
        for properties in [json!({}), json!({"a1": {"minimum": 1}})] {
            let schema = json!({
                "type": "object", "properties": properties, "required": ["a1", "a2"],
                "patternProperties": {pattern: {"enum": [0, 1]}}, "additionalProperties": false,
            });
            let (request, fits) = (prepare(&schema).unwrap(), validator(&schema));
            let replies = Vec::from_iter((0..20).filter_map(|it| babble(&request, &mut Dice(it))));
            assert!(
                replies.len() > 10 && replies.iter().all(|it| fits(it)),
                "{replies:?} under {schema}"
            );
        }
    }
}

#[test]
fn a_key_that_two_patterns_match_fits_both() {
    let schema = json!({
        "type": "object", "required": ["a"], "additionalProperties": false,
        "patternProperties": {"^a$": {"enum": [1, 2]}, "^a+$": {"enum": [2, 3]}},
    });
    assert_allows_only_the_first(schema, &[r#"{"a": 2}"#, r#"{"a": 1}"#, r#"{"a": 3}"#]);
}

#[test]
fn no_comma_follows_the_last_key_although_another_part_requires_it() {
    let patterns = [
        ("^a$", &["a"][..]),
        ("^(?i:a)$", &["a", "A"]),
        ("^((?i)[a-b])c$", &["ac", "bc", "Ac", "Bc"]),
        (r"^[^\x00-`c-\u{10FFFF}]$", &["a", "b"]),
        (r"^[^\P{Lu}C-\u{10FFFF}]$", &["A", "B"]),
    ];
    for (pattern, keys) in patterns {
        let closed =
            json!({"patternProperties": {pattern: {"const": 1}}, "additionalProperties": false});
        let required = json!({"required": keys});
        let same = json!({"$ref": format!("#/allOf/0/patternProperties/{pattern}")});
        for mut schema in [
            json!({"allOf": [closed, required]}),
            json!({"allOf": [closed, required], "$defs": {"same": same}}),
            json!({"anyOf": [closed], "required": keys}),
            json!({"$ref": "#/$defs/closed", "$defs": {"closed": closed}, "required": keys}),
        ] {
            schema["type"] = "object".into();
            let request = prepare(&schema).unwrap_or_else(|error| panic!("{error} in {schema}"));
            let expected = Value::from_iter(keys.iter().map(|&key| (key, 1)));
            let replies = Vec::from_iter((0..10).filter_map(|it| babble(&request, &mut Dice(it))));
            let is_whole = |it: &String| serde_json::from_str::<Value>(it).unwrap() == expected;
            assert!(replies.len() > 5 && replies.iter().all(is_whole), "{replies:?} in {schema}");
        }
    }
}
