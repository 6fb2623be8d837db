//! Bug 658: a listed double that has two shortest spellings is written as its schema spells it.

use model::{tie_marker, tie_rounded_down};
use serde_json::{Value, json};

use super::{allows, assert_allows_only_the_first, can_write, prepare};

fn marked(ties: &[f64], keyword: &str, value: Value) -> Value {
    serde_json::from_str(&format!(r#"{{{}, "{keyword}": {value}}}"#, tie_marker(ties))).unwrap()
}

#[test]
fn listed_ties_of_every_size_are_written_only_as_their_schema_spells_them() {
    let mut count = 0;
    for places in 2..24 {
        // These have 16 to 18 digits, of which the last is a 5.
        let odd = |step: u64| ((step * 6_625_514_403_662_551) / 5_u64.pow(places)) | 1;
        let double =
            |step| odd(step) as f64 / f64::from(1 << places) * [1.0, -1.0][step as usize % 2];
        let mut ties: Vec<_> = (1..150).map(double).collect();
        ties.retain(|it| tie_rounded_down(*it).is_some());
        let lowered: Vec<_> = ties.iter().copied().step_by(3).collect();
        let request = prepare(&marked(&lowered, "enum", json!(ties))).unwrap();
        for tie in &ties {
            let lower = tie_rounded_down(*tie).unwrap();
            assert_eq!(can_write(&request, &lower), lowered.contains(tie), "{lower}");
            assert_eq!(can_write(&request, &tie.to_string()), !lowered.contains(tie), "{tie}");
            count += 1;
        }
    }
    assert!(count > 500, "{count}");
}

#[test]
fn every_number_that_rounds_to_even_is_spelt_as_usual_or_as_a_tie() {
    for step in 0..100_000 {
        let double = f64::from(f32::from_bits(0.001_f32.to_bits() + step * 2003));
        let even = json!(double).to_string();
        let is_usual = even.trim_end_matches(".0") == double.to_string();
        assert!(is_usual || tie_rounded_down(double) == Some(even), "{double}");
    }
}

#[test]
fn rounding_a_tie_down_changes_no_other_value() {
    let (lower, upper) = ("659.7173461914062", "659.7173461914063");
    let tie: f64 = lower.parse().unwrap();
    let nested = marked(&[tie], "const", json!({"a": [tie]}));
    let range = json!({"type": "number", "minimum": 600, "maximum": 700});
    let schema = json!({"prefixItems": [nested, {"const": upper}, range]});
    let reply = |listed, text, any| format!(r#"[{{"a":[{listed}]}},"{text}",{any}]"#);
    assert!(allows(&schema, &reply(lower, upper, lower)));
    assert_allows_only_the_first(
        schema,
        &[&reply(lower, upper, upper), &reply(upper, upper, upper), &reply(lower, lower, upper)],
    );
}
