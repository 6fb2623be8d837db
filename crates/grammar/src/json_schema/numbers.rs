//! Adjusting the bounds on a number. llguidance holds them as doubles, which round a large integer.

use serde_json::{Map, Value, json};

use super::Fault;

/// A double holds every integer up to this one exactly.
const EXACT: i64 = (1 << 53) - 1;
/// llguidance overflows a 64-bit integer a little beyond this.
const LARGEST: f64 = 9e18;
/// From here on, a double is too coarse to hold even a number's tenths.
const COARSE: f64 = 1e15;
/// llguidance refuses a `multipleOf` with more digits than this, unless its own rounding loses them.
const MULTIPLE_DIGITS: usize = 10;
/// How many numbers such as 0.9 and 0.99 keep their short spelling below an excluded bound such as 1.
const SHORT_SPELLINGS: usize = 6;

/// The keywords for each side of a range, and the sign of the way into the range from that side.
const SIDES: [(&str, &str, f64); 2] =
    [("minimum", "exclusiveMinimum", 1.0), ("maximum", "exclusiveMaximum", -1.0)];

/// Why the schema's numbers cannot be enforced, if they cannot.
pub(super) fn fault(schema: &Map<String, Value>) -> Option<Fault> {
    let lists_inexact = |keyword: &&str| schema.get(*keyword).is_some_and(holds_inexact_number);
    if let Some(keyword) = ["const", "enum"].into_iter().find(lists_inexact) {
        let reason =
            format!("a number in `{keyword}` must be under 2^53; write a larger one as a string");
        return Some(Fault { keyword, reason });
    }
    let multiple = schema.get("multipleOf").and_then(Value::as_f64).unwrap_or_default();
    if multiple.abs().to_string().replace('.', "").trim_start_matches('0').len() > MULTIPLE_DIGITS {
        return Some(Fault {
            keyword: "multipleOf",
            reason: "`multipleOf` has too many digits".into(),
        });
    }
    let range = bounds(schema).map(|(_, bound, inward)| inward * move_inward(bound, inward));
    let is_empty = |(_, bound, inward): &(&str, f64, f64)| {
        let near = inward * move_inward(*bound, *inward);
        let mut others = bounds(schema).zip(range.clone()).filter(|(it, _)| it.2 != *inward);
        near > EXACT as f64 && (near > LARGEST || others.any(|(_, far)| near > -far))
    };
    let (keyword, ..) = bounds(schema).find(is_empty)?;
    let reason =
        format!("`{keyword}` is beyond 2^53, where it is rounded; write such a number as a string");
    Some(Fault { keyword, reason })
}

/// Replaces an integer's fractional `multipleOf` by the least whole multiple of it, as 2.5 by 5. With a
/// fraction, llguidance does not notice a range that holds no value, and a reply can reach a dead end.
pub(super) fn make_step_whole(schema: &mut Map<String, Value>) {
    let is_integer = schema.get("type").is_some_and(|it| it == "integer");
    let step = schema.get("multipleOf").and_then(Value::as_f64).filter(|_| is_integer);
    let Some(step) = step.map(|it| it.to_string()) else { return };
    let Some((whole, fraction)) = step.split_once('.') else { return };
    let Ok(mut numerator) = [whole, fraction].concat().parse::<u64>() else { return };
    // The denominator is a power of ten, so it has a 2 and a 5 to cancel for each decimal place.
    for factor in [2, 5].repeat(fraction.len()) {
        if numerator % factor == 0 {
            numerator /= factor;
        }
    }
    schema["multipleOf"] = numerator.into();
}

fn holds_inexact_number(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(holds_inexact_number),
        Value::Object(members) => members.values().any(holds_inexact_number),
        _ => value.as_f64().is_some_and(|number| number.abs() > EXACT as f64),
    }
}

/// Each bound's keyword and value, and the sign of the way into the range.
fn bounds(schema: &Map<String, Value>) -> impl Iterator<Item = (&'static str, f64, f64)> + Clone {
    let keywords = SIDES.into_iter().flat_map(|(a, b, inward)| [(a, inward), (b, inward)]);
    keywords.filter_map(|(keyword, inward)| Some((keyword, schema.get(keyword)?.as_f64()?, inward)))
}

/// A large bound is rounded once when it is read, and again when llguidance spells it. Two steps
/// make up for both.
fn move_inward(bound: f64, inward: f64) -> f64 {
    if bound.abs() <= EXACT as f64 { bound } else { inward * (inward * bound).next_up().next_up() }
}

/// Narrows the schema's range until llguidance allows nothing outside it.
pub(super) fn narrow(schema: &mut Map<String, Value>) {
    for (inclusive, exclusive, inward) in SIDES {
        // Draft 4 makes a bound exclusive with a flag, which llguidance misses if `enum` or the like
        // stands between the two.
        if schema.get(exclusive) == Some(&Value::Bool(true)) && schema.contains_key(inclusive) {
            schema[exclusive] = schema[inclusive].clone();
        }
        // A bound that was not written as an integer may have lost its fraction when it was read.
        let is_coarse = |bound: &f64| (COARSE..=EXACT as f64).contains(&bound.abs());
        for keyword in [inclusive, exclusive] {
            let written = schema.get(keyword).filter(|it| it.is_f64());
            if let Some(bound) = written.and_then(Value::as_f64).filter(is_coarse) {
                schema[keyword] = json!(inward * (inward * bound).next_up());
            }
        }
        let excluded = schema.get(exclusive).and_then(Value::as_f64);
        let Some(bound) = excluded.filter(|it| it.abs() <= EXACT as f64) else { continue };
        // If the bound that is nearer to zero is a whole number, and the range is shorter than one,
        // llguidance allows that number even if it is excluded.
        let stepped = bound + inward * small_step(schema, bound, inward);
        if inward * bound >= 0.0 && bound.fract() == 0.0 && stepped != bound {
            schema[exclusive] = json!(stepped);
        } else if allows_any_fraction(schema) {
            stop_at_the_next_double(schema, inclusive, bound, inward);
        }
    }
    let is_all_large = bounds(schema).any(|(_, bound, inward)| inward * bound >= EXACT as f64);
    let large: Vec<_> = bounds(schema).filter(|it| it.1.abs() > EXACT as f64).collect();
    for (keyword, bound, inward) in large {
        // Schemas that are generated from 64-bit types often have a huge range around zero.
        schema[keyword] = match is_all_large {
            true => json!(move_inward(bound, inward).clamp(-LARGEST, LARGEST)),
            false => json!(-inward as i64 * EXACT),
        };
    }
    // llguidance overflows on a range that begins with a large number and has no end.
    for (inclusive, _, inward) in SIDES {
        if bounds(schema).any(|(_, bound, other)| other != inward && other * bound >= 1e18) {
            schema.entry(inclusive).or_insert(json!(-inward * LARGEST));
        }
    }
}

fn allows_any_fraction(schema: &Map<String, Value>) -> bool {
    let is_number = |it: &Value| *it == "number";
    let has_numbers = match schema.get("type") {
        Some(Value::Array(types)) => types.iter().any(is_number),
        only => only.is_none_or(is_number),
    };
    has_numbers && !schema.contains_key("const") && !schema.contains_key("enum")
}

/// Ends the range at the double before an `excluded` bound. A number between the two, such as
/// 0.99999999999999999 below 1, would become the bound itself when a client read it.
fn stop_at_the_next_double(
    schema: &mut Map<String, Value>,
    inclusive: &str,
    excluded: f64,
    inward: f64,
) {
    let last = inward * (inward * excluded).next_up();
    let is_looser = |it: &Value| it.as_f64().is_some_and(|it| inward * it < inward * last);
    if !schema.get(inclusive).is_none_or(is_looser) {
        return;
    }
    let spelling = last.to_string();
    let point = spelling.find('.').filter(|_| inward * last < 0.0);
    let Some(point) = point else { return drop(schema.insert(inclusive.into(), json!(last))) };
    // Up to 0.9999999999999999, llguidance allows 0.90 but not 0.9, so such numbers are listed.
    let shortest = excluded.to_string().len().max(point + 2);
    let lengths = (shortest..spelling.len()).take(SHORT_SPELLINGS);
    let short: Vec<f64> = lengths.filter_map(|length| spelling[..length].parse().ok()).collect();
    let limit = match short.is_empty() {
        true => json!({inclusive: last}),
        false => json!({"anyOf": [{inclusive: last}, {"enum": short}]}),
    };
    if let Value::Array(parts) = schema.entry("allOf").or_insert(json!([])) {
        parts.push(limit);
    }
}

/// How far an excluded whole number is moved into its range. A range from zero can be very short.
fn small_step(schema: &Map<String, Value>, bound: f64, inward: f64) -> f64 {
    let ends = bounds(schema).filter(|it| bound == 0.0 && it.2 != inward);
    let steps = ends.map(|(_, end, _)| inward * end / 1000.0).filter(|step| *step > 0.0);
    steps.fold((bound.abs() * 1e-14).clamp(1e-12, 0.25), f64::min)
}
