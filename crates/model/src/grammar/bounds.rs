//! Refuses schemas on which llguidance would spend seconds before any of its own limits applied, and
//! those that it would get wrong.

use std::collections::BTreeSet;

use serde_json::Value;

/// Compiling takes time that is quadratic in the number of one object's optional properties...
const MAX_PROPERTIES: usize = 200;
/// ...in the number of its `patternProperties`, and in the length of a pattern.
const MAX_PATTERN_PROPERTIES: usize = 16;
const MAX_PATTERN_BYTES: usize = 1024;
const MAX_BYTES_OF_ALL_PATTERNS: usize = 4096;
/// A number that must be a multiple of several others needs a state for each remainder of all.
const MAX_COMMON_MULTIPLE: u128 = 1 << 17;

/// llguidance holds numbers as doubles, which round any integer beyond this.
pub(super) const EXACT_IN_JSON: i64 = (1 << 53) - 1;

/// What the schemas of one request have used so far.
#[derive(Default)]
pub(super) struct Bounds {
    patterns: BTreeSet<String>,
    pattern_properties: usize,
    common_multiple: u128,
}

impl Bounds {
    /// Looks at every object, since a `$ref` can make a schema of any of them.
    pub(super) fn admit(&mut self, schema: &Value) -> Result<(), String> {
        if schema["properties"].as_object().is_some_and(|it| it.len() > MAX_PROPERTIES) {
            return Err(format!("an object may have {MAX_PROPERTIES} properties"));
        }
        let listed = schema["enum"].as_array().into_iter().flatten().chain([&schema["const"]]);
        if listed.filter_map(Value::as_f64).any(|number| number.abs() > EXACT_IN_JSON as f64) {
            return Err("a listed number must be under 2^53; write a larger one as a string".into());
        }
        schema["pattern"].as_str().map_or(Ok(()), |pattern| self.admit_pattern(pattern))?;
        for (pattern, _) in schema["patternProperties"].as_object().into_iter().flatten() {
            self.pattern_properties += 1;
            if self.pattern_properties > MAX_PATTERN_PROPERTIES {
                return Err(format!("there may be {MAX_PATTERN_PROPERTIES} patternProperties"));
            }
            self.admit_pattern(pattern)?;
        }
        schema["multipleOf"].as_f64().map_or(Ok(()), |factor| self.admit_factor(factor))?;
        let members = schema.as_object().into_iter().flat_map(|object| object.values());
        members.chain(schema.as_array().into_iter().flatten()).try_for_each(|it| self.admit(it))
    }

    fn admit_pattern(&mut self, pattern: &str) -> Result<(), String> {
        self.patterns.insert(pattern.to_owned());
        let all: usize = self.patterns.iter().map(String::len).sum();
        if pattern.len() > MAX_PATTERN_BYTES || all > MAX_BYTES_OF_ALL_PATTERNS {
            return Err(format!(
                "a pattern may take {MAX_PATTERN_BYTES} bytes, and all {MAX_BYTES_OF_ALL_PATTERNS}"
            ));
        }
        // Folding the case of a wide class takes milliseconds. JSON Schema has no such flag anyway.
        let folds_case =
            |group: &str| group.chars().take_while(char::is_ascii_alphabetic).any(|it| it == 'i');
        match pattern.split("(?").skip(1).any(folds_case) {
            true => Err("a pattern may not ignore case".into()),
            false => Ok(()),
        }
    }

    /// A fraction counts by its digits: 0.25 as 25.
    fn admit_factor(&mut self, factor: f64) -> Result<(), String> {
        let digits = factor.abs().to_string().replace('.', "").parse::<u64>().unwrap_or(u64::MAX);
        let (digits, before) = (u128::from(digits.max(1)), self.common_multiple.max(1));
        let (mut divisor, mut rest) = (before, digits);
        while rest > 0 {
            (divisor, rest) = (rest, divisor % rest);
        }
        self.common_multiple = before / divisor * digits;
        match self.common_multiple {
            ..=MAX_COMMON_MULTIPLE => Ok(()),
            _ => Err(format!(
                "all multipleOf must divide one number of {MAX_COMMON_MULTIPLE} or less"
            )),
        }
    }
}
