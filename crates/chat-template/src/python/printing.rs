//! Printing values as Python does.

use std::sync::LazyLock;

use minijinja::value::ValueKind;
use minijinja::{Error, Value};
use regex::{Captures, Regex};

/// Python's `str`.
pub(super) fn str(value: &Value) -> String {
    match value.kind() {
        ValueKind::String | ValueKind::Undefined => value.to_string(),
        _ => repr(value),
    }
}

/// Python's `repr`, which `str` uses for whatever is inside a list or a dictionary.
fn repr(value: &Value) -> String {
    let items = |print: &dyn Fn(Value) -> String| {
        value.try_iter().into_iter().flatten().map(print).collect::<Vec<_>>().join(", ")
    };
    let member = |key: Value| repr(&key) + ": " + &repr(&value.get_item(&key).unwrap_or_default());
    match value.kind() {
        ValueKind::String => quoted(&value.to_string()),
        ValueKind::Number if !value.is_integer() => {
            f64::try_from(value.clone()).map_or_else(|_| value.to_string(), float)
        }
        ValueKind::Seq if value.is_tuple() => {
            let comma = if value.len() == Some(1) { "," } else { "" };
            format!("({}{comma})", items(&|item| repr(&item)))
        }
        ValueKind::Seq | ValueKind::Iterable => format!("[{}]", items(&|item| repr(&item))),
        ValueKind::Map => format!("{{{}}}", items(&member)),
        ValueKind::Undefined => "Undefined".into(),
        _ => value.to_string(),
    }
}

fn quoted(text: &str) -> String {
    static ESCAPED: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"[\\'"\p{C}\p{Z}--[ ]]"#).expect("it is valid"));
    let quote = if text.contains('\'') && !text.contains('"') { '"' } else { '\'' };
    let escape = |character: char| match (character, u32::from(character)) {
        ('\n' | '\r' | '\t' | '\\', _) => character.escape_default().to_string(),
        _ if character == quote => format!("\\{quote}"),
        ('\'' | '"', _) => character.into(),
        (_, code @ ..0x100) => format!("\\x{code:02x}"),
        (_, code @ ..0x1_0000) => format!("\\u{code:04x}"),
        (_, code) => format!("\\U{code:08x}"),
    };
    let escaped = ESCAPED
        .replace_all(text, |found: &Captures| String::from_iter(found[0].chars().map(escape)));
    format!("{quote}{escaped}{quote}")
}

/// Rust and Python choose the same digits, but Python writes `1e-05` and `1e+16`.
pub(super) fn float(number: f64) -> String {
    let text = format!("{number:?}");
    match text.split_once('e').map(|(digits, power)| (digits, power.parse::<i32>())) {
        Some((digits, Ok(power))) => format!("{digits}e{power:+03}"),
        _ => text,
    }
}

/// The indentation that an argument asks for, either as a text or as a number of spaces.
pub(super) fn indentation(width: &Value) -> Result<String, Error> {
    match width.as_str() {
        Some(text) => Ok(text.into()),
        None => Ok(" ".repeat(width.clone().try_into()?)),
    }
}
