//! Writing values as Python does. Models were trained on prompts that Python rendered, so a tool's
//! schema must have Python's spacing, quotes and numbers.

use std::io::{self, Write};

use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Error, ErrorKind, Value};
use serde::Serialize;
use serde_json::ser::{Formatter, PrettyFormatter};
use serde_json::{Serializer, Value as Json};

/// The `tojson` filter of the `transformers` library, which calls Python's `json.dumps`.
pub(crate) fn tojson(value: &Value, options: Kwargs) -> Result<String, Error> {
    let failed = |error| Error::new(ErrorKind::BadSerialization, format!("tojson: {error}"));
    let flag = |name| Ok::<_, Error>(options.get::<Option<bool>>(name)?.unwrap_or_default());
    if value.is_undefined() {
        return Err(ErrorKind::UndefinedError.into());
    }
    let mut json = serde_json::to_value(value).map_err(failed)?;
    if flag("sort_keys")? {
        json.sort_all_objects();
    }
    let indent = options.get::<Option<usize>>("indent")?.map(|width| " ".repeat(width));
    let separators = options.get::<Option<Vec<String>>>("separators")?;
    let (comma, colon) = match separators.as_deref() {
        Some([comma, colon]) => (&**comma, &**colon),
        _ => (if indent.is_some() { "," } else { ", " }, ": "),
    };
    let lines = indent.as_ref().map(|indent| PrettyFormatter::with_indent(indent.as_bytes()));
    let mut text = Vec::new();
    let style = Dumps { comma, colon, lines, ensure_ascii: flag("ensure_ascii")? };
    json.serialize(&mut Serializer::with_formatter(&mut text, style)).map_err(failed)?;
    Ok(String::from_utf8_lossy(&text).into_owned())
}

struct Dumps<'a> {
    comma: &'a str,
    colon: &'a str,
    /// Set if each item has a line of its own.
    lines: Option<PrettyFormatter<'a>>,
    ensure_ascii: bool,
}

/// Passes these methods on to the formatter that indents, or else writes the given text.
macro_rules! indented_or {
    ($($method:ident => $text:literal),*) => {$(
        fn $method<W: ?Sized + Write>(&mut self, out: &mut W) -> io::Result<()> {
            match &mut self.lines {
                Some(lines) => lines.$method(out),
                None => out.write_all($text),
            }
        }
    )*};
}

impl Formatter for Dumps<'_> {
    indented_or!(
        begin_array => b"[", end_array_value => b"", end_array => b"]",
        begin_object => b"{", end_object_value => b"", end_object => b"}"
    );

    fn begin_array_value<W: ?Sized + Write>(&mut self, out: &mut W, first: bool) -> io::Result<()> {
        out.write_all(if first { b"" } else { self.comma.as_bytes() })?;
        self.lines.as_mut().map_or(Ok(()), |lines| lines.begin_array_value(out, true))
    }

    fn begin_object_key<W: ?Sized + Write>(&mut self, out: &mut W, first: bool) -> io::Result<()> {
        self.begin_array_value(out, first)
    }

    fn begin_object_value<W: ?Sized + Write>(&mut self, out: &mut W) -> io::Result<()> {
        out.write_all(self.colon.as_bytes())
    }

    fn write_f64<W: ?Sized + Write>(&mut self, out: &mut W, number: f64) -> io::Result<()> {
        out.write_all(float(number).as_bytes())
    }

    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        out: &mut W,
        text: &str,
    ) -> io::Result<()> {
        if !self.ensure_ascii {
            return out.write_all(text.as_bytes());
        }
        text.encode_utf16().try_for_each(|unit| match unit {
            ..0x7f => out.write_all(&[unit as u8]),
            _ => write!(out, "\\u{unit:04x}"),
        })
    }
}

/// Python's `str`.
pub(crate) fn str(value: &Value) -> String {
    let is_plain = !matches!(value.kind(), ValueKind::Number | ValueKind::Seq | ValueKind::Map);
    let json = (!is_plain).then(|| serde_json::to_value(value).ok()).flatten();
    json.map_or_else(|| value.to_string(), |json| repr(&json))
}

/// Python's `repr`, which `str` uses for whatever is inside a list or a dictionary.
fn repr(json: &Json) -> String {
    match json {
        Json::Null => "None".into(),
        Json::Bool(true) => "True".into(),
        Json::Bool(false) => "False".into(),
        Json::Number(number) => {
            number.as_f64().filter(|_| number.is_f64()).map_or_else(|| number.to_string(), float)
        }
        Json::String(text) => quoted(text),
        Json::Array(items) => {
            format!("[{}]", items.iter().map(repr).collect::<Vec<_>>().join(", "))
        }
        Json::Object(members) => {
            let members = members.iter().map(|(key, value)| quoted(key) + ": " + &repr(value));
            format!("{{{}}}", members.collect::<Vec<_>>().join(", "))
        }
    }
}

fn quoted(text: &str) -> String {
    let quote = if text.contains('\'') && !text.contains('"') { '"' } else { '\'' };
    let escape = |character: char| match (character, u32::from(character)) {
        ('\n' | '\r' | '\t' | '\\', _) => character.escape_default().to_string(),
        _ if character == quote => format!("\\{quote}"),
        (_, code @ (..0x20 | 0x7f..=0xa0 | 0xad)) => format!("\\x{code:02x}"),
        _ => character.into(),
    };
    format!("{quote}{}{quote}", text.chars().map(escape).collect::<String>())
}

/// Rust and Python choose the same digits, but Python writes `1e-05` and `1e+16`.
fn float(number: f64) -> String {
    let text = format!("{number:?}");
    match text.split_once('e').map(|(digits, power)| (digits, power.parse::<i32>())) {
        Some((digits, Ok(power))) => format!("{digits}e{power:+03}"),
        _ => text,
    }
}
