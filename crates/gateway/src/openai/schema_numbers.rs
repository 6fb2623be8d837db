//! The numbers in a request's schemas that have more digits than a double holds.
//!
//! Parsing a body rounds them, and a reply that fits the rounded schema may not fit the one that was sent.
//! So they are found in the body's text. A bound is rounded into its range. Any other is refused, or
//! its keyword is made an annotation if it belongs to a tool that is not strict.
//! Parsing also loses which of two equally near spellings a listed double had, so that is marked.

use std::cell::LazyCell;
use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use axum::http::StatusCode;
use model::json_text::{magnitude, token_length};
use model::{tie_marker, tie_rounded_down};
use serde_json::Value;

use crate::ApiError;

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
    /// Where the members of its schema begin, after the brace.
    schema_at: usize,
}

/// A number that must be exact, and differs from the spelling that a grammar gives its double.
struct Inexact {
    keyword: Keyword,
    /// The index of its tool, if it belongs to one.
    tool: usize,
    /// Its double, if it is listed and is that double's other shortest spelling.
    tie: Option<f64>,
}

/// The numbers that a request enforces, apart from the ties that it lists rounded down.
#[derive(Default)]
struct OtherNumbers {
    bits: HashSet<u64>,
    /// The most decimal places of any `multipleOf`.
    step_places: usize,
}

impl OtherNumbers {
    fn add(&mut self, number: &[u8], is_step: bool) {
        let Some(double) = read_double(number) else { return };
        self.bits.insert(double.to_bits());
        if is_step {
            self.step_places = self.step_places.max(decimal_places(double));
        }
    }

    /// Whether one of them may allow only the usual spelling of `tie`. A grammar has one spelling for it.
    fn depend_on(&self, tie: f64) -> bool {
        self.bits.contains(&tie.to_bits()) || self.step_places >= decimal_places(tie)
    }
}

impl Place {
    fn member(self, key: &str, at: usize, schema_at: usize) -> Self {
        let exact = |field, name| Self::Exact(Keyword { field, name, at, schema_at });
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
    let (mut others, mut starts) = (OtherNumbers::default(), Vec::new());
    // The index of the item that is being read, in a member of the body such as `tools`.
    let (mut at, mut item) = (0, 0);
    while at < body.len() {
        let span = at..at + token_length(&body[at..]);
        let token = &body[span.clone()];
        match (token[0], containers.last().copied().unwrap_or(Place::Elsewhere)) {
            (b'{' | b'[', _) => {
                containers.push(place);
                starts.push(span.end);
            }
            (b'}' | b']', _) => _ = (containers.pop(), starts.pop()),
            (b'"', _) => string = span,
            (b',', Place::Body) => (place, item) = (Place::Body, 0),
            (b',', container) => {
                (place, item) = (container, item + usize::from(containers.len() == 2))
            }
            (b':', Place::Elsewhere) => {}
            (b':', object) => {
                let key: String = serde_json::from_slice(&body[string.clone()]).unwrap_or_default();
                place = object.member(&key, string.start + 1, starts[starts.len() - 1]);
            }
            (b'-' | b'0'..=b'9', _) => match place {
                Place::Bound(inward) => {
                    others.add(token, false);
                    edits.extend(round(token, inward).map(|bound| (span, format!("{bound:e}"))));
                }
                Place::Exact(keyword) => {
                    let (is_step, is_inexact) =
                        (keyword.name == "multipleOf", rounding(token).is_some());
                    let tie = if is_inexact && !is_step { as_tie(token) } else { None };
                    if tie.is_none() {
                        others.add(token, is_step);
                    }
                    inexact.extend(is_inexact.then_some(Inexact { keyword, tool: item, tie }));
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
    edits.extend(mark_or_drop(body, &inexact, &others)?);
    Ok((!edits.is_empty()).then(|| apply(body, edits)))
}

/// The edits that drop each `inexact` number's keyword if its tool is not strict, or else mark it as a tie.
fn mark_or_drop(
    body: &[u8],
    inexact: &[Inexact],
    others: &OtherNumbers,
) -> Result<Vec<(Range<usize>, String)>, ApiError> {
    let parsed = LazyCell::new(|| serde_json::from_slice::<Value>(body).unwrap_or_default());
    let is_strict = |tool: &Value| tool.get("function").unwrap_or(tool)["strict"] == true;
    let (mut edits, mut ties) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for &Inexact { keyword, tool, tie } in inexact {
        let Keyword { field: (field, code), name, at, schema_at } = keyword;
        if field == "tools" && !is_strict(&parsed["tools"][tool]) {
            edits.push((at..at, "x-".into()));
        } else if let Some(tie) = tie.filter(|it| !others.depend_on(*it)) {
            ties.entry(schema_at).or_default().push(tie);
        } else {
            let fault = match tie {
                Some(_) => "is too close to another that the request's schemas call for",
                None => "has more digits than a double holds",
            };
            let message =
                format!("a number in `{name}` {fault}; shorten it, or write it as a string");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, code, message).about(field));
        }
    }
    edits.extend(ties.into_iter().map(|(at, ties)| (at..at, tie_marker(&ties) + ",")));
    Ok(edits)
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
    let (double, number) = (read_double(number)?, str::from_utf8(number).ok()?);
    let side = magnitude(number).cmp(&magnitude(&format!("{double:e}")));
    side.is_ne().then(|| (double, if number.starts_with('-') { side.reverse() } else { side }))
}

/// The double of a number that is a tie rounded down.
fn as_tie(number: &[u8]) -> Option<f64> {
    let (double, number) = (read_double(number)?, str::from_utf8(number).ok()?);
    (magnitude(&tie_rounded_down(double)?) == magnitude(number)).then_some(double)
}

fn read_double(number: &[u8]) -> Option<f64> {
    str::from_utf8(number).ok()?.parse().ok().filter(|it: &f64| it.abs() < LARGE)
}

fn decimal_places(double: f64) -> usize {
    double.to_string().split_once('.').map_or(0, |(_, fraction)| fraction.len())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::ApiError;
    use crate::openai::json::parse;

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
                let tools = format!(
                    r#"{open}"strict": true{close}, {open}{long}, "strict": {strict}{close}"#
                );
                parse(format!(r#"{{"stop": ["a", "b"], "tools": [{tools}]}}"#).as_bytes())
            };
            let schema = json!({"x-enum": [0.1, 0.2], "maximum": 1_f64.next_down()});
            let pointer = format!("/tools/1{path}/parameters");
            assert_eq!(read(false).unwrap().pointer(&pointer), Some(&schema));
            assert!(format!("{:?}", read(true).unwrap_err()).contains("`enum`"));
        }
    }

    #[test]
    fn a_listed_double_is_accepted_in_either_of_two_spellings_that_are_equally_near() {
        // Both stand for 659.71734619140625. Python and JavaScript print the second.
        read(r#"{"const": 659.7173461914063}"#).unwrap();
        read(r#"{"const": 659.7173461914062}"#).expect("a double's shortest spelling is refused");
    }

    #[test]
    fn a_schema_gets_one_marker_for_all_the_ties_that_it_rounds_down() {
        let listed = r#""enum": [{"a": 659.7173461914062}, 1.5, 600.0000610351563], "const": -659.7173461914062"#;
        let tie = 659.717_346_191_406_3;
        let marked = format!(r#"{{"items": {{{}, {listed}}}}}"#, model::tie_marker(&[tie, -tie]));
        let schema = read(&format!(r#"{{"items": {{{listed}}}}}"#)).unwrap();
        assert_eq!(schema, serde_json::from_str::<Value>(&marked).unwrap());
    }

    /// Bug 658. Until a grammar can have both spellings, each of these must be refused.
    #[test]
    #[should_panic(expected = "3 of 3 were refused")]
    fn a_tie_is_accepted_beside_a_number_that_depends_on_its_other_spelling() {
        let others = [
            r#""const": 659.7173461914063"#,
            r#""minimum": 659.7173461914063"#,
            r#""multipleOf": 3e-13"#,
        ];
        let schemas = others
            .map(|it| format!(r#"{{"prefixItems": [{{"const": 659.7173461914062}}, {{{it}}}]}}"#));
        let refused = schemas.iter().filter(|it| read(it).is_err()).count();
        assert!(refused == 0, "{refused} of 3 were refused");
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
        read(&format!(r#"{{"enum": [0.1, 1.50, 2e3, 9007199254740991], "default": {long}}}"#))
            .unwrap();
        parse(br#"{} "\"#).unwrap_err();
        parse(format!(r#"{{"top_p": {long}, "metadata": {{"const": {long}}}}}"#).as_bytes())
            .unwrap();
    }
}
