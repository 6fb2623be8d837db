//! Writing JSON as Python's `json.dumps` does.

use std::io::{self, Write};

use minijinja::value::Kwargs;
use minijinja::{Error, ErrorKind, Value};
use serde::Serialize;
use serde_json::Serializer;
use serde_json::ser::{Formatter, PrettyFormatter};

use super::printing::{float, indentation};

/// The `tojson` filter of the `transformers` library, which calls Python's `json.dumps`.
pub(super) fn tojson(value: &Value, options: Kwargs) -> Result<String, Error> {
    let failed = |error| Error::new(ErrorKind::BadSerialization, format!("tojson: {error}"));
    let flag = |name| Ok::<_, Error>(options.get::<Option<bool>>(name)?.unwrap_or_default());
    if value.is_undefined() {
        return Err(ErrorKind::UndefinedError.into());
    }
    let mut json = serde_json::to_value(value).map_err(failed)?;
    if flag("sort_keys")? {
        json.sort_all_objects();
    }
    let indent = options.get::<Option<Value>>("indent")?.as_ref().map(indentation).transpose()?;
    let separators = options.get::<Option<Vec<String>>>("separators")?;
    let (comma, colon) = match separators.as_deref() {
        Some([comma, colon]) => (&**comma, &**colon),
        _ => (if indent.is_some() { "," } else { ", " }, ": "),
    };
    let ensure_ascii = flag("ensure_ascii")?;
    options.assert_all_used()?;
    let lines = indent.as_ref().map(|indent| PrettyFormatter::with_indent(indent.as_bytes()));
    let mut text = Vec::new();
    let style = Dumps { comma, colon, lines, ensure_ascii };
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
