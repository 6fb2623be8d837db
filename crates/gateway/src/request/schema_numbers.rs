//! The numbers in a request's schemas that have more digits than a double holds.
//!
//! Parsing a body rounds them, and a reply that fits the rounded schema may not fit the one that was sent.
//! So they are found in the body's text. A bound is rounded into its range. Any other is refused, or
//! its keyword is made an annotation if it belongs to a tool that is not strict.

use std::cell::LazyCell;
use std::cmp::Ordering;
use std::ops::Range;

use axum::http::StatusCode;
use model::json_text::{magnitude, token_length};
use serde_json::Value;

use crate::http::error::ApiError;

/// A grammar deals with numbers from this one on by itself, however they were rounded.
const LARGE: f64 = (1_u64 << 53) as f64;

/// The member of the body that holds some schemas, and the code of an error in them.
type Field = (&'static str, &'static str);

/// What a value in the body is.
#[derive(Clone, Copy)]
enum Place {
    Body,
    Elsewhere,
    /// A schema, or something that may hold one.
    Schema(Field),
    /// An object whose keys are names, and not keywords.
    Names(Field),
    /// A bound, whose range lies in this direction from it.
    Bound(Ordering),
    /// A value that must be kept to its last digit.
    Exact(Keyword),
}

/// A keyword whose numbers must be exact.
#[derive(Clone, Copy)]
struct Keyword {
    field: Field,
    name: &'static str,
    /// Where its name begins in the body, after the quote.
    at: usize,
}

impl Place {
    fn member(self, key: &str, at: usize) -> Self {
        let exact = |field, name| Self::Exact(Keyword { field, name, at });
        match (self, key) {
            (Self::Body, "tools") => Self::Schema(("tools", "invalid_function_parameters")),
            (Self::Body, "response_format") => {
                Self::Schema(("response_format", "invalid_json_schema"))
            }
            (Self::Body, "text") => Self::Schema(("text.format", "invalid_json_schema")),
            (Self::Body, "output_config") => {
                Self::Schema(("output_config.format", "invalid_json_schema"))
            }
            (Self::Body, "output_format") => Self::Schema(("output_format", "invalid_json_schema")),
            (Self::Schema(_), "minimum" | "exclusiveMinimum") => Self::Bound(Ordering::Greater),
            (Self::Schema(_), "maximum" | "exclusiveMaximum") => Self::Bound(Ordering::Less),
            (Self::Schema(field), "const") => exact(field, "const"),
            (Self::Schema(field), "enum") => exact(field, "enum"),
            (Self::Schema(field), "multipleOf") => exact(field, "multipleOf"),
            (Self::Schema(field), "properties" | "patternProperties" | "$defs" | "definitions") => {
                Self::Names(field)
            }
            (Self::Schema(_), "default" | "examples" | "input_examples") => Self::Elsewhere,
            (Self::Schema(field) | Self::Names(field), _) => Self::Schema(field),
            (Self::Exact(..), _) => self,
            (Self::Body | Self::Elsewhere | Self::Bound(_), _) => Self::Elsewhere,
        }
    }
}

/// `body`, changed so that parsing it changes nothing that is enforced. `None` if it needs no change.
pub(super) fn round_inward(body: &[u8]) -> Result<Option<Vec<u8>>, ApiError> {
    let (mut edits, mut inexact) = (Vec::new(), Vec::new());
    let (mut containers, mut place, mut string) = (Vec::new(), Place::Body, 0..0);
    // The index of the item that is being read, in a member of the body such as `tools`.
    let (mut at, mut item) = (0, 0);
    while at < body.len() {
        let span = at..at + token_length(&body[at..]);
        let token = &body[span.clone()];
        match (token[0], containers.last().copied().unwrap_or(Place::Elsewhere)) {
            (b'{' | b'[', _) => containers.push(place),
            (b'}' | b']', _) => _ = containers.pop(),
            (b'"', _) => string = span,
            (b',', Place::Body) => (place, item) = (Place::Body, 0),
            (b',', container) => {
                (place, item) = (container, item + usize::from(containers.len() == 2))
            }
            (b':', Place::Elsewhere) => {}
            (b':', object) => {
                let key: String = serde_json::from_slice(&body[string.clone()]).unwrap_or_default();
                place = object.member(&key, string.start + 1);
            }
            (b'-' | b'0'..=b'9', _) => match place {
                Place::Bound(inward) => {
                    edits.extend(round(token, inward).map(|bound| (span, format!("{bound:e}"))));
                }
                Place::Exact(keyword) => {
                    inexact.extend(rounding(token).map(|(double, _)| (keyword, item, double)));
                }
                _ => {}
            },
            _ => {}
        }
        at += token.len();
        if containers.is_empty() && !token[0].is_ascii_whitespace() {
            break;
        }
    }
    check_may_be_dropped(body, &inexact)?;
    edits.extend(inexact.iter().map(|(keyword, ..)| (keyword.at..keyword.at, "x-".into())));
    Ok((!edits.is_empty()).then(|| apply(body, edits)))
}

/// Refuses an `inexact` keyword unless the index beside it is that of a tool which is not strict.
/// Each comes with the double that its number is read as.
fn check_may_be_dropped(body: &[u8], inexact: &[(Keyword, usize, f64)]) -> Result<(), ApiError> {
    let parsed = LazyCell::new(|| serde_json::from_slice::<Value>(body).unwrap_or_default());
    let is_strict = |tool: &Value| tool.get("function").unwrap_or(tool)["strict"] == true;
    let is_needed = |(keyword, index, _): &&(Keyword, usize, f64)| {
        keyword.field.0 != "tools" || is_strict(&parsed["tools"][index])
    };
    let Some((Keyword { field: (field, code), name, .. }, _, double)) =
        inexact.iter().find(is_needed)
    else {
        return Ok(());
    };
    let message = format!(
        "a number in `{name}` cannot be enforced to its last digit; write it as {double:?}, which is \
         the same double, or as a string"
    );
    Err(ApiError::new(StatusCode::BAD_REQUEST, code, message).about(field))
}

/// `body` with each range replaced by its text.
fn apply(body: &[u8], mut edits: Vec<(Range<usize>, String)>) -> Vec<u8> {
    edits.sort_by_key(|(range, _)| range.start);
    edits.dedup();
    let (mut changed, mut copied) = (Vec::new(), 0);
    for (range, text) in edits {
        changed.extend(body[copied..range.start].iter().chain(text.as_bytes()));
        copied = range.end;
    }
    [&changed, &body[copied..]].concat()
}

/// The double that must stand for this bound, if that is not the nearest one.
fn round(bound: &[u8], inward: Ordering) -> Option<f64> {
    let (double, _) = rounding(bound).filter(|(_, side)| *side == inward)?;
    Some(if inward.is_gt() { double.next_up() } else { double.next_down() })
}

/// If a number differs from the shortest spelling of its double, which is what a grammar goes by: that
/// double, and the side of it on which the number lies.
fn rounding(number: &[u8]) -> Option<(f64, Ordering)> {
    let number = str::from_utf8(number).ok()?;
    let double = number.parse().ok().filter(|it: &f64| it.abs() < LARGE)?;
    let side = magnitude(number).cmp(&magnitude(&format!("{double:e}")));
    side.is_ne().then(|| (double, if number.starts_with('-') { side.reverse() } else { side }))
}

#[cfg(test)]
mod tests;
