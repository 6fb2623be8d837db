//! Working on JSON as text, where parsing it would change its meaning.

use std::borrow::Cow;

use serde::de::IgnoredAny;
use serde_json::Value;

/// serde_json gives a meaning of its own to names that begin like this. For example, it parses the
/// string under one of them as more JSON.
pub const RESERVED_PREFIX: &str = "$serde_json::";

/// `json` with a space after each comma and colon and nowhere else, and with each string and number in
/// its usual spelling. Clients that parse a call and write it again differ in just these ways. A number
/// that parsing would round keeps its digits, and a text that is not JSON is left as it is.
pub fn respell(json: &str) -> Cow<'_, str> {
    if serde_json::from_str::<IgnoredAny>(json).is_err() {
        return json.into();
    }
    let mut respelt = String::new();
    for token in tokens(json) {
        match token {
            " " | "\t" | "\r" | "\n" => {}
            "," | ":" => respelt.extend([token, " "]),
            _ if token.len() == 1 || is_long_number(token) => respelt += token,
            // Half of a surrogate pair cannot be parsed, and stays an escape.
            _ => {
                respelt += &token.parse().map_or_else(|_| token.into(), |it: Value| it.to_string())
            }
        }
    }
    respelt.into()
}

/// `json` with `change` applied to each of its strings, keys included. A text that is not JSON is one string.
pub fn map_strings(json: &str, change: impl Fn(&str) -> String) -> String {
    if serde_json::from_str::<IgnoredAny>(json).is_err() {
        return change(json);
    }
    let changed = |token: &str| match token.starts_with('"').then(|| serde_json::from_str(token)) {
        None => token.to_owned(),
        Some(Ok::<String, _>(text)) => Value::from(change(&text)).to_string(),
        // It has half of a surrogate pair, so nothing will parse its escapes.
        Some(Err(_)) => change(token),
    };
    tokens(json).map(changed).collect()
}

/// Whether `json` has a number that would lose digits if it were parsed and written again.
pub fn has_long_number(json: &str) -> bool {
    tokens(json).any(is_long_number)
}

fn is_long_number(token: &str) -> bool {
    if !token.starts_with(|first: char| first == '-' || first.is_ascii_digit()) {
        return false;
    }
    match token.parse::<serde_json::Number>() {
        Ok(parsed) if !token.contains(['.', 'e', 'E']) => parsed.is_f64() && token != "-0",
        Ok(parsed) => magnitude(&parsed.to_string()) != magnitude(token),
        Err(_) => true,
    }
}

/// Each string and number of `json`, and each other character.
fn tokens(mut json: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let length = (!json.is_empty()).then(|| token_length(json.as_bytes()))?;
        let token;
        (token, json) = json.split_at(json.ceil_char_boundary(length));
        Some(token)
    })
}

/// The length of the string or number that `text` begins with, or else one.
pub fn token_length(text: &[u8]) -> usize {
    match text[0] {
        b'"' => {
            let mut end = 1;
            while text.get(end).is_some_and(|it| *it != b'"') {
                end += if text[end] == b'\\' { 2 } else { 1 };
            }
            text.len().min(end + 1)
        }
        b'-' | b'0'..=b'9' => {
            text.iter().take_while(|it| it.is_ascii_digit() || b"+-.eE".contains(it)).count()
        }
        _ => 1,
    }
}

/// A number's power of ten and its significant digits, which sort as its size does. `None` for zero.
pub fn magnitude(number: &str) -> Option<(i64, String)> {
    let number = number.trim_start_matches('-');
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let zeros = digits.find(|digit| digit != '0')?;
    // An exponent that is this long is a negative one, since the number is not large.
    let exponent = i64::from(exponent.parse().unwrap_or(i32::MIN));
    Some((exponent + whole.len() as i64 - zeros as i64, digits.trim_matches('0').into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_value_becomes_the_same_one() {
        for spelling in [
            r#"{"café":[1.5,100.0,true],"a/b":"x,  \"y\":"}"#,
            "{ \"caf\\u00E9\" : [1.50,\n\t1e2, true ],\r\n \"a\\/b\": \"x,  \\u0022y\\\":\"}\n",
        ] {
            assert_eq!(respell(spelling), r#"{"café": [1.5, 100.0, true], "a/b": "x,  \"y\":"}"#);
        }
    }

    #[test]
    fn what_parsing_would_change_is_kept() {
        let numbers = "[100000000000000000000, -0.12345678901234567891, 1e-999, 1e999]";
        for text in [numbers, r#"["\ud83d"]"#, "not  JSON,é", r#"{"cut":"#, ""] {
            assert_eq!(respell(text), text);
        }
    }
}
