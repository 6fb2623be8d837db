//! A reply that finishes fits its schema, whatever the model prefers. The validator shares no code
//! with the grammar.

mod dictionaries;
mod schemas;
mod strings;
mod tools;
mod white_space;

use draftmesh_stand_in::Weights;
use model::{Chat, Message, Request, Role, Scores, Token, Unservable};
use serde_json::{Value, json};

use self::schemas::Dice;

const MAX_TOKENS: usize = 300;

fn prepare(schema: &Value) -> Result<Request, Unservable> {
    let json_schema = Some(schema.to_string());
    let chat = Chat { json_schema, ..Chat::new(vec![Message::new(Role::User, "Hello")]) };
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0)
}

fn bytes(text: &str) -> Vec<Token> {
    text.bytes().map(|byte| Token(byte.into())).collect()
}

/// Whether the schema's grammar lets a reply be exactly `text`.
fn allows(schema: &Value, text: &str) -> bool {
    can_write(&prepare(schema).unwrap(), text)
}

fn can_write(request: &Request, text: &str) -> bool {
    let tokenizer = Weights::built_in().tokenizer();
    let mut sampler = request.sampler(&*tokenizer, &[]);
    let mut reply = Vec::new();
    loop {
        // Forced text comes in tokens of the grammar's choosing.
        let wanted = text.as_bytes().get(reply.len()).map(|&byte| Token(byte.into()));
        let token =
            sampler.sample(&vec![(wanted.unwrap_or(tokenizer.end_of_reply()), 0.0)].into(), 0);
        if token == tokenizer.end_of_reply() {
            return reply == text.as_bytes();
        }
        reply.extend(tokenizer.bytes(token));
        if !text.as_bytes().starts_with(&reply) {
            return false;
        }
    }
}

/// The reply of a model that likes quotes, escapes and extreme digits, if it finishes.
fn babble(request: &Request, dice: &mut Dice) -> Option<String> {
    let tokenizer = Weights::built_in().tokenizer();
    let mut favourites = bytes("\"\"\"\\\\\\u000011269-.,,]}}abcnt/: {[Z");
    favourites.push(tokenizer.end_of_reply());
    let (mut sampler, mut reply) = (request.sampler(&*tokenizer, &[]), Vec::new());
    for _ in 0..MAX_TOKENS {
        assert!(sampler.can_sample(), "a dead end after {}", String::from_utf8_lossy(&reply));
        let mut logits: Scores = (0..256).map(|byte| (Token(byte), -5.0)).collect();
        for _ in 0..8 {
            let favourite = favourites[dice.below(favourites.len())];
            logits.retain(|&(token, _)| token != favourite);
            logits.push((favourite, 0.0));
        }
        match sampler.sample(&logits.into(), dice.below(1 << 30)) {
            token if token == tokenizer.end_of_reply() => return String::from_utf8(reply).ok(),
            token => reply.extend(tokenizer.bytes(token)),
        }
    }
    None
}

fn validator(schema: &Value) -> impl Fn(&str) -> bool + use<> {
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.enable_format_assertions();
    compiler.add_resource("urn:schema", schema.clone()).unwrap();
    let index = compiler.compile("urn:schema", &mut schemas).unwrap();
    move |text| match serde_json::from_str(text) {
        Ok(value) => schemas.validate(&value, index).is_ok(),
        // JSON sets no limit on an exponent, but this parser does.
        Err(error) => error.to_string().starts_with("number out of range"),
    }
}

#[test]
fn thousands_of_finished_replies_fit_their_random_schemas() {
    let (mut finished, mut misfits) = (0, Vec::new());
    for seed in 0..1500 {
        let dice = &mut Dice(seed);
        let schema = dice.root();
        let Ok(request) = prepare(&schema) else { continue };
        let fits = validator(&schema);
        for reply in (0..6).filter_map(|_| babble(&request, dice)) {
            finished += 1;
            misfits.extend((!fits(&reply)).then(|| format!("{reply} under {schema}")));
        }
    }
    assert!(misfits.is_empty(), "{} of {finished}, such as {}", misfits.len(), misfits[0]);
    assert!(finished > 5000, "{finished}");
}

#[track_caller]
fn assert_allows_only_the_first(schema: Value, texts: &[&str]) {
    let allowed: Vec<_> = texts.iter().copied().filter(|text| allows(&schema, text)).collect();
    assert_eq!(allowed, texts[..1], "{schema}");
}

#[test]
fn a_negated_class_excludes_quotes_and_backslashes() {
    let name = r#"^[^\\/:*?"<>|]+$"#;
    let texts = [r#""née 1.txt""#, r#""a\\b""#, r#""a\"b""#];
    assert_allows_only_the_first(json!({"type": "string", "pattern": name}), &texts);
    assert_allows_only_the_first(json!({"pattern": r#"^[^"]+$"#}), &[texts[1], texts[2]]);
    let keys = json!({"patternProperties": {name: {}}, "additionalProperties": false});
    assert_allows_only_the_first(keys, &[r#"{"a": 1}"#, r#"{"a\\": 1}"#]);
    let elsewhere = json!({"$ref": "#/components/name", "components": {"name": {"pattern": name}}});
    assert_allows_only_the_first(elsewhere, &texts);
}

/// Bug 542.
#[test]
fn a_dot_or_a_space_allows_only_what_it_does_in_javascript() {
    let allows = |pattern, texts| assert_allows_only_the_first(json!({"pattern": pattern}), texts);
    allows("^a.$", &[r#""a\"""#, r#""a\r""#, r#""a\n""#, "\"a\u{2028}\"", "\"a\u{2029}\""]);
    allows(r"^(.|\r)$", &[r#""\r""#, r#""\n""#]);
    allows("^(?s:.)$", &[r#""\n""#]);
    allows("^(?is:.).$", &[r#""\na""#, r#""\n\r""#]);
    allows(r"^\(?s.$", &[r#""sa""#, r#""s\r""#]);
    allows(r"^\s$", &[r#""\t""#, "\"\u{85}\""]);
    allows(r"^\S$", &["\"é\"", "\"\u{feff}\""]);
    allows(r#"^[^\s"]$"#, &["\"é\"", "\"\u{feff}\"", r#""\"""#]);
}

/// Bug 557.
#[test]
fn a_key_that_matches_a_pattern_in_javascript_gets_that_patterns_schema() {
    for (pattern, key) in [
        (r"^[\s\S]$", '\u{85}'),
        (r"^[\s\S]$", '\u{feff}'),
        (r"^\S$", '\u{85}'),
        (r"^[^\s]$", '\u{85}'),
        (r"^\s$", '\u{feff}'),
    ] {
        let schema =
            json!({"patternProperties": {pattern: {"const": 1}}, "additionalProperties": true});
        let texts = [1, 2].map(|value| format!(r#"{{"{key}": {value}}}"#));
        assert_allows_only_the_first(schema, &[&texts[0], &texts[1]]);
    }
    let closed = json!({"patternProperties": {r"^.\s$": {}}, "additionalProperties": false});
    assert_allows_only_the_first(closed, &[r#"{"a ": 1}"#, r#"{"\r ": 1}"#, "{\"a\u{85}\": 1}"]);
}

#[test]
fn a_date_or_a_time_is_one_that_exists() {
    let format = |name| json!({"type": "string", "format": name});
    for days in [["\"2024-02-29\"", "\"2023-02-29\""], ["\"2000-02-29\"", "\"1900-02-29\""]] {
        assert_allows_only_the_first(format("date"), &days);
    }
    let moments = ["2023-02-28T10:00:59Z", "2023-02-29T10:00:59Z", "2023-02-28T10:00:60Z"];
    let moments = moments.map(|it| format!("\"{it}\""));
    assert_allows_only_the_first(format("date-time"), &moments.each_ref().map(|it| &**it));
    assert_allows_only_the_first(format("time"), &["\"10:00:59Z\"", "\"10:00:60Z\""]);
}

#[test]
fn a_reference_within_a_nested_id_names_that_schemas_definition() {
    let inner = json!({"$id": "urn:inner", "$defs": {"it": {"const": 1}}, "$ref": "#/$defs/it"});
    let schema = json!({"$defs": {"it": {"const": 2}}, "type": "array", "items": inner});
    assert_allows_only_the_first(schema, &["[1]", "[2]"]);
}

#[test]
fn a_further_property_cannot_respell_a_listed_one() {
    let schema = json!({"properties": {"a": {"const": 1}}, "additionalProperties": true});
    assert_allows_only_the_first(schema, &[r#"{"b": 2}"#, r#"{"\u0061": 2}"#]);
    let schema = json!({"required": ["a"], "minProperties": 2});
    assert_allows_only_the_first(schema, &[r#"{"a": 1, "b": 2}"#, r#"{"a": 1, "\u0061": 2}"#]);
}

#[test]
fn a_control_character_that_a_schema_asks_for_is_written_or_refused_but_never_left_out() {
    let object = |value: &Value, is_open| json!({"properties": {"a": value}, "additionalProperties": is_open});
    for (value, keyword) in [
        (json!({"const": "b\u{1b}"}), "`const`"),
        (json!({"enum": ["c", "b\u{1b}"]}), "`enum`"),
        (json!({"pattern": r"^b\x1b$"}), "`pattern`"),
        (json!({"pattern": r"^b[\x1b]$"}), "`pattern`"),
    ] {
        let texts = [r#"{"a": "b\u001b"}"#, r#"{"a": "b"}"#];
        assert_allows_only_the_first(object(&value, false), &texts);
        let error = prepare(&object(&value, true)).map(drop).unwrap_err();
        assert!(error.message.contains(keyword), "{error}");
    }
    assert!(prepare(&json!({"patternProperties": {r"^b\x7f$": {}}})).is_err());
    let ordinary = json!({"enum": ["b\n", "b"], "pattern": r"^[^\x00-\x08][\x00-\x1f]$"});
    assert_allows_only_the_first(object(&ordinary, true), &[r#"{"a": "b\n"}"#, r#"{"a": "b"}"#]);
}

#[test]
fn a_bound_with_seventeen_digits_is_kept() {
    let (least, most) = (4_144_690_299_528_027_i64, 4_144_690_299_528_028.5);
    let schema = json!({"type": "number", "minimum": least, "maximum": most});
    assert!(allows(&schema, "4144690299528028"));
    assert!(!allows(&schema, "4144690299528029"), "the bound was read as the next double");
}

#[test]
fn a_small_bound_with_seventeen_digits_is_kept() {
    for thousandths in 900..960 {
        let bound = (f64::from(thousandths) / 1000.0).next_up();
        let texts = [bound, bound.next_down()].map(|it| it.to_string());
        let schema = json!({"type": "number", "minimum": bound});
        assert!(allows(&schema, &texts[0]) && !allows(&schema, &texts[1]), "{bound}");
    }
}

#[test]
fn a_bound_whose_fraction_no_double_holds_is_kept() {
    let schema = |text| serde_json::from_str::<Value>(text).unwrap();
    let most = schema(r#"{"type": "integer", "maximum": 4503599627370497.5}"#);
    assert!(allows(&most, "4503599627370497") && !allows(&most, "4503599627370498"));
    let least = schema(r#"{"type": "number", "minimum": 4144690299528028.1}"#);
    assert!(allows(&least, "4144690299528029") && !allows(&least, "4144690299528028"));
}

#[test]
fn an_excluded_bound_is_not_written_although_its_double_has_a_shorter_spelling() {
    for (keyword, bound, within) in [
        ("exclusiveMaximum", "999999999999999.25", "999999999999999"),
        ("exclusiveMaximum", "2.00000000000039194", "2"),
        ("exclusiveMinimum", "-560999803679093.05", "-560999803679092"),
    ] {
        let schema = format!(r#"{{"type": "number", "{keyword}": {bound}}}"#);
        let schema = serde_json::from_str(&schema).unwrap();
        assert!(allows(&schema, within) && !allows(&schema, bound), "{schema}");
    }
    assert!(allows(&json!({"exclusiveMaximum": 1.0}), "0.9"));
}

#[test]
fn no_number_is_written_that_a_client_would_read_as_an_excluded_bound() {
    for (keyword, bound, misread, within) in [
        ("exclusiveMaximum", 1.0, "0.99999999999999999", ["0.9", "0.999", "0.9999999999999999"]),
        ("exclusiveMaximum", 0.25, "0.24999999999999999", ["0.24", "0.249", "0"]),
        ("exclusiveMaximum", -0.5, "-0.50000000000000001", ["-0.51", "-0.6", "-1"]),
        ("exclusiveMinimum", 0.3, "0.30000000000000001", ["0.30000000000000004", "0.4", "1"]),
        ("exclusiveMinimum", -90.0, "-89.999999999999999", ["-89.9", "-89", "0.5"]),
    ] {
        assert_eq!(misread.parse(), Ok(bound));
        for schema in [json!({keyword: bound}), json!({"type": ["null", "number"], keyword: bound})]
        {
            assert!(!allows(&schema, misread), "{misread} under {schema}");
            assert!(within.iter().chain(&["null"]).all(|text| allows(&schema, text)), "{schema}");
        }
    }
    let large = json!({"exclusiveMinimum": 4_000_000_000_000_000_i64});
    assert_allows_only_the_first(large, &["4000000000000001", "4000000000000000.1"]);
    let tenths = json!({"minimum": 0.85, "exclusiveMaximum": 1, "multipleOf": 0.1});
    assert_allows_only_the_first(tenths, &["0.9", "0.99", "1", "0.8"]);
    let narrow = json!({"exclusiveMinimum": 0.99, "exclusiveMaximum": 1, "allOf": [{}]});
    assert_allows_only_the_first(narrow, &["0.999", "0.99", "0.9", "0.99999999999999999"]);
}

#[test]
fn numbers_beside_random_excluded_bounds_are_written_only_if_their_doubles_fit() {
    for seed in 0..300 {
        let dice = &mut Dice(seed);
        let mut bounds = [(); 2].map(|()| {
            let (digits, power) = (dice.below(2001) as i64 - 1000, dice.below(17) as i64 - 6);
            format!("{digits}e{power}").parse::<f64>().unwrap()
        });
        bounds.sort_by(f64::total_cmp);
        let [least, most] = bounds;
        let schema = json!({"type": "number", "exclusiveMinimum": least, "exclusiveMaximum": most});
        if least == most {
            continue;
        }
        let doubles = bounds.into_iter().flat_map(|it| [it.next_down(), it, it.next_up()]);
        for text in doubles.flat_map(|it| [it.to_string(), format!("{it:.25}")]) {
            let fits = text.parse().is_ok_and(|it: f64| least < it && it < most);
            assert!(fits || !allows(&schema, &text), "{text} under {schema}");
        }
    }
}

#[test]
fn an_object_of_many_numbers_with_excluded_bounds_is_served() {
    let number = json!({"type": "number", "exclusiveMinimum": -1, "exclusiveMaximum": 1});
    let properties = Value::from_iter((0..100).map(|key| (key.to_string(), number.clone())));
    prepare(&json!({"type": "object", "properties": properties})).unwrap();
}

#[test]
fn a_multiple_whose_remainders_overflow_is_refused_in_a_release_build_too() {
    for multiple in [0.0009765625, 3e-10, 3e-12] {
        prepare(&json!({"type": "number", "multipleOf": multiple, "minimum": 0, "maximum": 1}))
            .unwrap_err();
    }
    // Tests are built with these checks in any case.
    let checks = "[profile.release.package.derivre]\noverflow-checks = true";
    assert!(include_str!("../../../../Cargo.toml").contains(checks));
}

#[test]
fn a_tiny_range_that_excludes_zero_is_served() {
    let above = json!({"exclusiveMinimum": 0, "maximum": 1e-12});
    assert_allows_only_the_first(above, &["0.0000000000005", "0", "0.0", "0.000000000002"]);
    let below = json!({"exclusiveMinimum": -1e-15, "exclusiveMaximum": 0});
    assert_allows_only_the_first(below, &["-0.0000000000000005", "0", "-0", "-0.000000000000001"]);
}

#[test]
fn a_bound_beyond_what_a_double_holds_is_kept() {
    let (least, most) = (1_700_000_000_000_000_001_i64, 1_700_000_000_000_999_999_i64);
    let texts = [least + 5000, least - 1, most + 1].map(|it| it.to_string());
    let schema = json!({"type": "integer", "minimum": least, "maximum": most});
    assert_allows_only_the_first(schema, &texts.each_ref().map(|it| &**it));
    let schema = json!({"type": "integer", "exclusiveMinimum": least - 1});
    assert_allows_only_the_first(schema, &[&texts[0], &texts[1]]);
}

#[test]
fn an_excluded_whole_number_stays_excluded_in_a_short_range() {
    assert_allows_only_the_first(json!({"exclusiveMinimum": 0, "maximum": 0.5}), &["0.1", "0"]);
    assert_allows_only_the_first(json!({"minimum": -7.5, "exclusiveMaximum": -7}), &["-7.1", "-7"]);
}

#[test]
fn what_cannot_be_enforced_is_refused_by_its_keyword() {
    let large = (1_u64 << 53) + 1;
    let nested =
        json!({"$id": "urn:inner", "$ref": "#/$defs/a~1b", "$defs": {"a/b": {"const": 1}}});
    for (schema, keyword) in [
        (json!({"type": "object", "minProperties": 2}), "`minProperties`"),
        (json!({"type": "integer", "minimum": large, "maximum": large + 1}), "`minimum`"),
        (json!({"type": "integer", "exclusiveMaximum": -1e19}), "`exclusiveMaximum`"),
        (json!({"const": {"id": large}}), "`const`"),
        (json!({"enum": [[large]]}), "`enum`"),
        (json!({"multipleOf": 0.9_f64.next_down()}), "`multipleOf`"),
        (json!({"$ref": "#/$defs/a~1b", "$defs": {"a/b": {"const": 1}, "a~1b": {}}}), "`$ref`"),
        (json!({"$defs": {"a~1b": {}}, "items": nested}), "`$ref`"),
        (json!({"$ref": "#/$defs/a%20b", "$defs": {"a b": {"const": 1}, "a%20b": {}}}), "`$ref`"),
    ] {
        let error = prepare(&schema).unwrap_err();
        assert!(error.message.contains(keyword), "{error}");
    }
    prepare(&json!({"required": ["a"], "minProperties": 2})).unwrap();
    prepare(&json!({"properties": {"const": {"maximum": u64::MAX}}})).unwrap();
}
