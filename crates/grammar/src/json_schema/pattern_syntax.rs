//! Respelling a pattern, which JSON Schema writes in JavaScript's syntax, in Rust's, which llguidance reads.
//!
//! The two differ mostly inside a class, where Rust has operators and nested classes. A pattern is refused if
//! it has another dialect's syntax that JavaScript would read as something else, since no one can tell which
//! was meant. Whatever Rust cannot read at all is left for llguidance to refuse.

use serde_json::{Map, Value};

use super::{Fault, strings};

const ANYTHING: &str = r"[\x00-\x{10ffff}]";

/// Respells all of the schema's patterns, unless one of them is refused.
pub(super) fn respell(schema: &mut Map<String, Value>) -> Result<(), Fault> {
    let of_value = schema.get("pattern").and_then(Value::as_str).map(|it| ("pattern", it));
    let keys = schema.get("patternProperties").and_then(Value::as_object).into_iter().flatten();
    for (keyword, pattern) in keys.map(|(it, _)| ("patternProperties", &**it)).chain(of_value) {
        let fault = |reason| Fault { keyword, reason: format!("in a pattern, {reason}") };
        for_rust(pattern).map_err(fault)?;
    }
    let change = |pattern: &str| for_rust(pattern).unwrap_or_else(|_| pattern.into());
    strings::change_patterns(schema, change, change);
    Ok(())
}

fn for_rust(pattern: &str) -> Result<String, &'static str> {
    let (mut rest, mut respelt) = (pattern, String::new());
    // A class has ended at a `]` at which other dialects would not have ended it.
    let mut end_is_disputed = false;
    while let Some(atom) = take_atom(&mut rest)? {
        match atom {
            "[" => {
                let class = rest;
                respelt += &take_class(&mut rest)?;
                let class = &class[..class.len() - rest.len()];
                end_is_disputed |= class == "^]" || class.contains('[');
            }
            "]" if end_is_disputed => {
                return Err("a class ends at its first `]`, and cannot hold another class");
            }
            "{" if is_spaced_count(rest) => return Err("a count in braces cannot have spaces"),
            _ => respelt += atom,
        }
    }
    Ok(respelt)
}

/// Takes one character, or one whole escape.
fn take_atom<'a>(rest: &mut &'a str) -> Result<Option<&'a str>, &'static str> {
    let characters = match rest.as_bytes() {
        [] => return Ok(None),
        [b'\\', b'A' | b'z', ..] => return Err(r"write `^` and `$` for `\A` and `\z`"),
        [b'\\', b'a' | b'U', ..] | [b'\\', b'x', b'{', ..] => {
            return Err(r"write a character's number as `\u0007` or `\u{1f4da}`");
        }
        [b'\\', b'p' | b'P' | b'u', b'{', ..] => {
            rest.chars().take_while(|&it| it != '}').count() + 1
        }
        [b'\\', b'p' | b'P', ..] => return Err(r"write a property in braces, as in `\p{L}`"),
        [b'\\', b'u', ..] => 6,
        [b'\\', b'x', ..] => 4,
        [b'\\', ..] => 2,
        _ => 1,
    };
    let end = rest.char_indices().nth(characters).map_or(rest.len(), |(at, _)| at);
    let atom;
    (atom, *rest) = rest.split_at(end);
    Ok(Some(atom))
}

/// Takes what follows a class's `[`, and returns the whole class.
fn take_class(rest: &mut &str) -> Result<String, &'static str> {
    let is_negated = rest.strip_prefix('^').map(|after| *rest = after).is_some();
    let mut atoms = Vec::new();
    loop {
        match take_atom(rest)?.ok_or("a class has no closing `]`")? {
            "]" => break,
            atom => atoms.push(atom),
        }
    }
    let mut class = String::from(if is_negated { "[^" } else { "[" });
    let mut members = match &atoms[..] {
        [] if is_negated => return Ok(ANYTHING.into()),
        [] => return Err(r"`[]` matches nothing, so write a `]` in a class as `\]`"),
        members => members,
    };
    loop {
        members = match members {
            [] => return Ok(class + "]"),
            [first, "-", last, later @ ..] => {
                // Beside a set such as `\w`, a hyphen stands for itself.
                let hyphen = if is_set(first) || is_set(last) { r"\-" } else { "-" };
                class.extend([as_member(first), hyphen, as_member(last)]);
                later
            }
            [only, later @ ..] => {
                class += as_member(only);
                later
            }
        };
    }
}

fn is_set(atom: &str) -> bool {
    matches!(atom.as_bytes(), [b'\\', letter, ..] if b"dDsSwWpP".contains(letter))
}

/// Escapes the characters of which Rust's operators and nested classes are made.
fn as_member(atom: &str) -> &str {
    match atom {
        "[" => r"\[",
        "&" => r"\&",
        "~" => r"\~",
        "-" => r"\-",
        _ => atom,
    }
}

/// Whether the text after a `{` is what Rust takes for a count, and JavaScript for plain text.
fn is_spaced_count(rest: &str) -> bool {
    let in_count = |it: &char| it.is_ascii_digit() || *it == ',' || it.is_whitespace();
    rest.chars().take_while(in_count).any(char::is_whitespace)
}
