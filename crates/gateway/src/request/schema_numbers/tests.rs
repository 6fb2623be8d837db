use serde_json::{Value, json};

use crate::http::error::ApiError;
use crate::request::json::parse;

fn read(schema: &str) -> Result<Value, ApiError> {
    let body = format!(r#"{{"stop": "\\\" [", "response_format": {{"schema": {schema}}}}}"#);
    Ok(parse(body.as_bytes())?["response_format"]["schema"].take())
}

#[test]
fn a_bound_with_more_digits_than_a_double_holds_is_rounded_into_its_range() {
    for (keyword, written, expected) in [
        ("maximum", "0.99999999999999999", 1_f64.next_down()),
        ("minimum", "0.99999999999999999", 1.0),
        ("minimum", "1.00000000000000001", 1_f64.next_up()),
        ("maximum", "-100000000000000001E-17", -1_f64.next_up()),
        ("minimum", "1e-99999999999", 0_f64.next_up()),
        ("maximum", "-1e-400", 0_f64.next_down()),
        ("minimum", "0.1000000000000000000000", 0.1),
        ("maximum", "0.30000000000000004", 0.1 + 0.2),
        ("minimum", "-0.0", 0.0),
    ] {
        let named = format!(r#"{{"enum": {{"anyOf": [{{}}, {{"{keyword}": {written}}}]}}}}"#);
        let schema = read(&format!(r#"{{"properties": {named}}}"#)).unwrap();
        assert_eq!(schema["properties"]["enum"]["anyOf"][1][keyword], expected, "{written}");
    }
    let escaped = read(r#"{"m\u0061ximum": 1.99999999999999999, "minimum": 1}"#).unwrap();
    assert_eq!(escaped, json!({"maximum": 2_f64.next_down(), "minimum": 1}));
}

#[test]
fn a_listed_number_with_too_many_digits_is_refused_only_in_a_strict_tool() {
    let long = r#""parameters": {"enum": [0.10000000000000001, 0.20000000000000001], "maximum": 0.99999999999999999}"#;
    for (open, close, path) in [("{", "}", ""), (r#"{"function": {"#, "}}", "/function")] {
        let read = |strict: bool| {
            let tools =
                format!(r#"{open}"strict": true{close}, {open}{long}, "strict": {strict}{close}"#);
            parse(format!(r#"{{"stop": ["a", "b"], "tools": [{tools}]}}"#).as_bytes())
        };
        let schema = json!({"x-enum": [0.1, 0.2], "maximum": 1_f64.next_down()});
        let pointer = format!("/tools/1{path}/parameters");
        assert_eq!(read(false).unwrap().pointer(&pointer), Some(&schema));
        assert!(format!("{:?}", read(true).unwrap_err()).contains("`enum`"));
    }
}

#[test]
fn the_refusal_of_a_listed_double_names_the_equal_spelling_that_is_accepted() {
    // Both stand for 659.71734619140625. Python and JavaScript print the first.
    let error = read(r#"{"const": 659.7173461914062}"#).unwrap_err().to_string();
    assert!(error.contains("write it as 659.7173461914063, which is the same"), "{error}");
    read(r#"{"const": 659.7173461914063}"#).unwrap();
}

#[test]
fn a_listed_number_with_more_digits_than_a_double_holds_is_refused_by_its_keyword() {
    let long = "3.14159265358979323846";
    for (keyword, value) in [
        ("const", long.to_owned()),
        ("const", format!(r#"{{"a": 1, "maximum": {long}}}"#)),
        ("enum", format!(r#"[{{"a": []}}, "b", {long}]"#)),
        ("multipleOf", "0.10000000000000001".to_owned()),
    ] {
        let error = read(&format!(r#"{{"{keyword}": {value}}}"#)).unwrap_err();
        assert!(format!("{error:?}").contains(&format!("`{keyword}`")), "{error:?}");
    }
    read(&format!(r#"{{"enum": [0.1, 1.50, 2e3, 9007199254740991], "default": {long}}}"#)).unwrap();
    parse(br#"{} "\"#).unwrap_err();
    parse(format!(r#"{{"top_p": {long}, "metadata": {{"const": {long}}}}}"#).as_bytes()).unwrap();
}
