//! Generated JSON Schemas, through the trial, the sandbox and a whole reply.
//!
//! Random bytes almost never form a schema, so the input is a tree of keywords, in which one small
//! node can repeat or nest another many times. However costly the result, this process must stay
//! within the fuzzer's limits on time and memory. A reply that finishes must be JSON, and a new owner
//! must draw the same tokens.

#![no_main]

use arbitrary::Arbitrary;
use model::{Chat, Finish, Message, Model, Role};
use serde_json::{Map, Value, json};
use stand_in::{Target, Weights};

/// The most that the copies of one node may take. A request's schemas may take twice this.
const MAX_BYTES: usize = 32 << 10;

#[derive(Arbitrary, Debug)]
enum Schema {
    Any,
    Enum(Vec<i8>),
    Const(String, u8),
    Integer { minimum: Option<i64>, maximum: Option<i64>, multiple_of: Option<u16> },
    Number { minimum: Option<f32>, below: Option<f32> },
    String { least: Option<u16>, most: Option<u16>, pattern: Option<Pattern> },
    Array { prefix: Box<Schema>, copies: u8, items: Box<Schema>, least: Option<u16> },
    Object { properties: Vec<(Schema, u8, bool)>, others: Option<(Pattern, Box<Schema>)> },
    AllOf(Vec<Schema>),
    AnyOf(Vec<Schema>),
    OneOf(Vec<Schema>),
    Root,
    /// `inner` as the items of arrays that must also fit `beside`, so many levels deep.
    Nest { inner: Box<Schema>, beside: Box<Schema>, levels: u8 },
}

#[derive(Arbitrary, Debug)]
enum Pattern {
    Letter(u8),
    Letters,
    Anything,
    Sequence(Vec<Pattern>),
    Either(Box<Pattern>, Box<Pattern>),
    Star(Box<Pattern>),
    Repeat(Box<Pattern>, u16),
    IgnoreCase(Box<Pattern>),
}

impl Schema {
    fn json(&self) -> Value {
        let all = |schemas: &[Self]| schemas.iter().map(Self::json).collect::<Value>();
        let mut schema = match self {
            Self::Any => json!({}),
            Self::Enum(values) => json!({"enum": values}),
            Self::Const(text, copies) => json!({"const": text.repeat((*copies).into())}),
            Self::Integer { minimum, maximum, multiple_of } => json!({
                "type": "integer", "minimum": minimum, "maximum": maximum, "multipleOf": multiple_of,
            }),
            Self::Number { minimum, below } => {
                json!({"type": "number", "minimum": minimum, "exclusiveMaximum": below})
            }
            Self::String { least, most, pattern } => json!({
                "type": "string", "minLength": least, "maxLength": most,
                "pattern": pattern.as_ref().map(Pattern::anchored),
            }),
            Self::Array { prefix, copies, items, least } => json!({
                "type": "array", "prefixItems": repeat(prefix.json(), *copies),
                "items": items.json(), "minItems": least,
            }),
            Self::Object { properties, others } => object(properties, others.as_ref()),
            Self::AllOf(schemas) => json!({"allOf": all(schemas)}),
            Self::AnyOf(schemas) => json!({"anyOf": all(schemas)}),
            Self::OneOf(schemas) => json!({"oneOf": all(schemas)}),
            Self::Root => json!({"$ref": "#"}),
            Self::Nest { inner, beside, levels } => repeat(beside.json(), levels % 16)
                .into_iter()
                .fold(inner.json(), |inner, beside| json!({"allOf": [beside, {"items": inner}]})),
        };
        schema.as_object_mut().expect("each is an object").retain(|_, value| !value.is_null());
        schema
    }
}

/// Each of `properties` is a schema, how many properties have it, and whether they are required.
fn object(properties: &[(Schema, u8, bool)], others: Option<&(Pattern, Box<Schema>)>) -> Value {
    let (mut named, mut required) = (Map::new(), Vec::new());
    for (schema, copies, is_required) in properties {
        for schema in repeat(schema.json(), *copies) {
            let name = format!("p{}", named.len());
            required.extend(is_required.then(|| name.clone()));
            named.insert(name, schema);
        }
    }
    let others = others.map(|(pattern, schema)| json!({pattern.anchored(): schema.json()}));
    json!({"type": "object", "properties": named, "required": required, "patternProperties": others})
}

/// As many of the copies as fit in a request.
fn repeat(schema: Value, copies: u8) -> Vec<Value> {
    let fit = MAX_BYTES / schema.to_string().len();
    vec![schema; fit.min(copies.into())]
}

impl Pattern {
    fn anchored(&self) -> String {
        format!("^{}$", self.text())
    }

    fn text(&self) -> String {
        match self {
            Self::Letter(letter) => char::from(b'a' + letter % 26).into(),
            Self::Letters => "[a-z ]".into(),
            Self::Anything => ".".into(),
            Self::Sequence(parts) => parts.iter().map(Self::text).collect(),
            Self::Either(one, other) => format!("({}|{})", one.text(), other.text()),
            Self::Star(part) => format!("({})*", part.text()),
            Self::Repeat(part, times) => format!("({}){{{times}}}", part.text()),
            Self::IgnoreCase(part) => format!("(?i:{})", part.text()),
        }
    }
}

libfuzzer_sys::fuzz_target!(
    init: sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]),
    |input: (u8, Schema)| {
        let (seed, schema) = input;
        check(&schema.json(), seed);
    }
);

fn check(schema: &Value, seed: u8) {
    let mut model = Target::new(Weights::built_in());
    let tokenizer = model.tokenizer();
    let chat = Chat {
        json_schema: Some(schema.to_string()),
        max_tokens: Some(300),
        ..Chat::new(vec![Message::new(Role::User, "Describe a loan.")])
    };
    let Ok(request) = chat.prepare(&*tokenizer, 8192, seed.into()) else { return };
    let reply = model::generate(&mut model, &request);
    if reply.finish == Finish::Stop {
        let parsed = serde_json::from_str::<serde::de::IgnoredAny>(&reply.text);
        assert!(parsed.is_ok(), "{schema} gave {}", reply.text);
    }

    // The first owner computed a mask at every token. A new owner computes none until it has caught up.
    let (before, _) = reply.tokens.split_at(usize::from(seed) % reply.tokens.len().max(1));
    let mut first_owner = request.sampler(&*tokenizer, &[]);
    for token in before {
        first_owner.can_sample();
        first_owner.extend(&[*token]);
    }
    let mut new_owner = request.sampler(&*tokenizer, before);
    if first_owner.can_sample() && new_owner.can_sample() {
        let every_token = (0..tokenizer.vocabulary_size()).map(|it| (model::Token(it), 0.0)).collect();
        let [first, new] = [&mut first_owner, &mut new_owner].map(|it| it.process(&[], &every_token, 0).1);
        assert!(first == new, "{schema} has two masks after {before:?}");
    }
}
