//! A model may lay out its JSON as it likes, but cannot go on writing white space.

use draftmesh_stand_in::Weights;
use model::{Logits, Request, Token};
use serde_json::{Value, json};

use super::{can_write, prepare, tools};

fn schema() -> Value {
    let properties = json!({"a": {"type": "array"}, "b": {"const": {"c": null}}});
    json!({"type": "object", "properties": properties, "required": ["a", "b"]})
}

#[test]
fn json_comes_out_unchanged_in_any_usual_layout() {
    let deep = (0..14).fold(json!(1), |inner, _| json!([inner, "x"]));
    let value = json!({"a": [deep, {}], "b": {"c": null}});
    let (compact, indented) = (value.to_string(), format!("{value:#}"));
    for text in [
        compact.replace(':', ": ").replace(',', ", "),
        compact.replace(':', " : ").replace('{', "{ ").replace('}', " }"),
        indented.replace("  ", "    "),
        indented.replace("  ", "\t"),
        indented.replace('\n', "\r\n"),
        indented.replace(",\n", ",\n\n"),
        compact,
        indented,
    ] {
        for schema in [json!({"type": "object"}), schema()] {
            let request = prepare(&schema).unwrap();
            for start in ["", " ", "\n", "\n\n  "] {
                assert!(can_write(&request, &[start, &text].concat()), "{start:?}{text}");
            }
        }
        assert!(
            can_write(&tools::prepare(&schema(), true).unwrap(), &tools::call(&text)),
            "{text}"
        );
    }
}

/// The reply of a model that writes any of these `spaces` wherever it may, and otherwise ends soonest.
fn pad(request: &Request, spaces: &str) -> String {
    let tokenizer = Weights::built_in().tokenizer();
    let ranked = (0..).zip(spaces.bytes().chain(*b"}]"));
    let logits: Logits =
        ranked.map(|(rank, byte)| (Token(byte.into()), -99.0 * rank as f32)).collect();
    let (mut sampler, mut text) = (request.sampler(&*tokenizer, &[]), String::new());
    loop {
        assert!(text.len() < 4000, "{text:?}");
        match sampler.sample(&logits, 0) {
            token if token == tokenizer.end_of_reply() => return text,
            token => text += str::from_utf8(tokenizer.bytes(token)).unwrap(),
        }
    }
}

#[test]
fn a_model_that_prefers_white_space_still_ends_its_json() {
    for spaces in [" ", "\n", "\t", " \n", "\n ", "\r\n\t"] {
        let answer = pad(&prepare(&schema()).unwrap(), spaces);
        let longest = answer.split(|it: char| !it.is_whitespace()).map(str::len).max().unwrap();
        assert!((2..=140).contains(&longest), "{answer:?}");
        assert_eq!(answer.parse::<Value>().unwrap(), json!({"a": [], "b": {"c": null}}));

        // A call's arguments are the same object, with no white space before or after it.
        let call = pad(&tools::prepare(&schema(), true).unwrap(), spaces);
        assert_eq!(call, tools::call(answer.trim_start()));
    }
}
