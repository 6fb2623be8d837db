//! Doubles that lie exactly between two shortest spellings, as 659.71734619140625 does.
//!
//! llguidance always rounds such a *tie* up, to 659.7173461914063, but a schema may list it as
//! 659.7173461914062. Parsing loses that, so the gateway adds a [marker](tie_marker) to the schema.
//! The marker becomes a comment in the grammar, by which the compiled lexemes are then corrected.

use std::collections::BTreeSet;

use serde_json::{Map, Value, json};

use crate::Request;

/// With no `if` beside it, this keyword means nothing to a validator. Release 0.2 refuses it, whereas
/// it would ignore an unknown keyword and write the wrong digit.
const KEYWORD: &str = "else";
const MARKER: &str = "x-rounded-down";
const COMMENT: &str = "\n// rounded down: ";

/// The spelling of `double` that is nearer to zero, if it is a tie.
pub fn tie_rounded_down(double: f64) -> Option<String> {
    let usual = double.to_string();
    let places = usual.split_once('.')?.1.len() + 1;
    // An odd multiple of 2^-n has exactly n decimal places, and the last is a 5.
    let is_halfway = libm::scalbn(double.abs(), places as i32) % 2.0 == 1.0;
    let mut lower = is_halfway.then(|| format!("{double:.places$}"))?;
    lower.pop();
    (lower != usual && lower.parse() == Ok(double)).then_some(lower)
}

/// The member of a schema, as JSON text, which says that the schema lists these `ties` rounded down.
/// It holds for the request's whole grammar.
pub fn tie_marker(ties: &[f64]) -> String {
    format!(r#""{KEYWORD}":{}"#, json!({MARKER: ties}))
}

/// Removes the schema's marker, and returns the spellings that it asks for.
pub(super) fn take_marker(schema: &mut Map<String, Value>) -> Option<Vec<String>> {
    let marker = schema.get(KEYWORD)?.as_object().filter(|it| it.len() == 1)?;
    let ties = marker.get(MARKER)?.as_array()?.iter();
    let spellings = ties.map(|tie| tie_rounded_down(tie.as_f64()?)).collect::<Option<_>>()?;
    schema.shift_remove(KEYWORD);
    Some(spellings)
}

/// What must follow a grammar's rule for it to have these `spellings`.
pub(super) fn comments(spellings: &BTreeSet<String>) -> String {
    spellings.iter().flat_map(|spelling| [COMMENT, spelling]).collect()
}

/// For each tie that a grammar rounds down, llguidance's spelling and the one that must replace it.
pub(super) fn replacements(source: &str) -> BTreeSet<(String, String)> {
    let ties = source.split(COMMENT).skip(1).filter_map(|rest| rest.lines().next()?.parse().ok());
    ties.filter_map(|tie: f64| Some((tie.to_string(), tie_rounded_down(tie)?))).collect()
}

impl Request {
    /// Whether its grammar has a number that release 0.2 would write with another last digit.
    pub fn rounds_a_tie_down(&self) -> bool {
        self.processors.grammar.as_ref().is_some_and(|source| source.contains(COMMENT))
    }
}
