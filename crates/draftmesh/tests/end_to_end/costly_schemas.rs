//! Small schemas on which llguidance takes minutes or gigabytes, in the real sandbox.

mod cluster;
mod failover;
mod history;
#[cfg(target_os = "linux")]
mod pauses;

use model::{Chat, Finish, LogitProcessors, Message, Request, Role, Sampler, Token, Unservable};
use serde_json::{Map, Value, json};
use stand_in::{Target, Weights};

/// Each level multiplies the size of the grammar by ten.
fn nested_arrays(levels: usize) -> Value {
    let nine = json!({"type": "array", "prefixItems": vec![json!({}); 9]});
    (0..levels).fold(json!({}), |inner, _| json!({"allOf": [nine, {"items": inner}]}))
}

/// After `digits` cheap items it forces 18 MB of text, which llguidance tries to work out at once.
fn forces_megabytes_after(digits: usize) -> Value {
    json!({
        "type": "array", "minItems": digits + 2000,
        "prefixItems": vec![json!({"enum": [0, 1, 2, 3]}); digits],
        "items": {"type": "string", "pattern": "^(a{6000}){3000}$"},
    })
}

/// About 28 KB, and valid. Its replies are long.
fn wide_object() -> Value {
    let names = || (0..800).map(|number| format!("p{number}"));
    let properties: Map<_, _> = names().map(|name| (name, json!({"type": "integer"}))).collect();
    json!({"type": "object", "properties": properties, "required": names().collect::<Vec<_>>()})
}

fn prepare(schema: &Value) -> Result<Request, Unservable> {
    let chat = Chat {
        json_schema: Some(schema.to_string()),
        max_tokens: Some(4000),
        ..Chat::new(vec![Message::new(Role::User, "Describe a loan.")])
    };
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, 1)
}

fn generate(request: &Request) -> model::Reply {
    model::generate(&mut Target::new(Weights::built_in()), request)
}

fn sampler(request: &Request, reply: &[Token]) -> Sampler {
    request.sampler(&*Weights::built_in().tokenizer(), reply)
}

#[test]
fn a_costly_schema_is_refused_whatever_its_shape() {
    let many = |count| (0..count).map(|at| (format!("^{at}$"), json!(true))).collect::<Map<_, _>>();
    for schema in [
        nested_arrays(10),
        nested_arrays(7),
        forces_megabytes_after(3),
        json!({"const": "ab ".repeat(20_000)}),
        json!({"type": "string", "pattern": "^[a-z ]*[aeiou ][a-z ]{40}$"}),
        json!({"pattern": r"(?i)[\x00-\u{10FFFF}]".repeat(2000)}),
        json!({"patternProperties": many(3000)}),
        json!({"allOf": [{"multipleOf": 65_521}, {"multipleOf": 65_519}, {"multipleOf": 65_497}]}),
    ] {
        let Unservable { field, message, .. } = prepare(&schema).unwrap_err();
        assert!(field == "response_format" && message.contains("takes too much"), "{message}");
    }
}

/// An object whose one key must fit every one of these patterns.
fn one_key_matching(patterns: impl Iterator<Item = String>) -> Value {
    let patterns: Map<_, _> = patterns.map(|it| (it, json!({"type": "null"}))).collect();
    json!({
        "type": "object", "required": ["k"], "additionalProperties": false, "patternProperties": patterns,
    })
}

#[test]
fn a_key_that_patterns_match_in_many_ways_is_served() {
    let in_many_ways = one_key_matching(std::iter::once("^k$(|){11}".into()));
    let many_patterns = one_key_matching((0..300).map(|at| format!("^(?<n{at}>k)$")));
    for schema in [in_many_ways, many_patterns] {
        assert_eq!(generate(&prepare(&schema).unwrap()).finish, Finish::Stop);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn schemas_that_are_costly_to_rewrite_take_no_time_outside_the_sandbox() {
    // Folding the case of such a class takes milliseconds, and each tool has many.
    let schema = one_key_matching(('a'..='h').map(|from| format!("(?i)[{from}-\u{10ffff}]")));
    let tool = |at| model::Tool {
        name: format!("tool{at}"),
        description: String::new(),
        parameters: schema.to_string(),
    };
    let mut chat = Chat::new(vec![Message::new(Role::User, "Describe a loan.")]);
    chat.tools.offered.extend((0..128).map(tool));
    let tokenizer = Weights::built_in().tokenizer();
    let own_cpu_nanos = || {
        let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
        times.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let before = own_cpu_nanos();
    let Unservable { field, message, .. } = chat.prepare(&*tokenizer, 1 << 16, 1).unwrap_err();
    assert!(field == "tools" && message.contains("takes too much"), "{message}");
    assert!(own_cpu_nanos() - before < 1_000_000_000);
}

#[test]
fn a_large_schema_that_is_cheap_is_served() {
    let optional: Map<_, _> = (0..300).map(|at| (at.to_string(), json!({"const": at}))).collect();
    for schema in [
        json!({"type": "object", "properties": optional}),
        json!({"type": "string", "pattern": "^(?i)central$"}),
        json!({"const": "ab ".repeat(600)}),
    ] {
        assert_eq!(generate(&prepare(&schema).unwrap()).finish, Finish::Stop);
    }
}

/// llguidance keeps about 7 KB for each token of this reply, which would exceed a reply's memory
/// limit halfway through.
#[test]
fn a_long_string_is_served_although_its_grammar_grows_with_every_token() {
    let request = prepare(&json!({"type": "string", "minLength": 60_000, "maxLength": 90_000}));
    assert_eq!(generate(&request.unwrap()).finish, Finish::Length);
}

#[test]
fn a_grammar_that_turns_costly_late_fails_there_and_also_on_a_new_owner() {
    let request = prepare(&forces_megabytes_after(60)).unwrap();
    let reply = generate(&request);
    assert!(reply.finish == Finish::GrammarLimit && reply.tokens.len() > 100);
    assert!(sampler(&request, &reply.tokens[..reply.tokens.len() - 1]).can_sample());
    assert!(!sampler(&request, &reply.tokens).can_sample());
}

#[test]
fn a_draft_that_leads_into_a_costly_part_does_not_end_the_reply() {
    let request = prepare(&forces_megabytes_after(60)).unwrap();
    let path = generate(&request).tokens;
    let sampler = sampler(&request, &[]);
    assert_eq!(sampler.forced(&path), []);
    assert!(sampler.can_sample() && !sampler.grammar().unwrap().has_failed());
}

/// A peer runs no trial, and goes on drafting without the grammar.
#[test]
fn a_peer_survives_a_grammar_that_no_anchor_should_have_accepted() {
    let (tokenizer, sampling) =
        (Weights::built_in().tokenizer(), prepare(&json!({})).unwrap().sampling);
    let grammar = Some(format!("start: %json {}", nested_arrays(10)));
    let processors = LogitProcessors { grammar, ..LogitProcessors::default() };
    let mut sampler = Sampler::new(sampling, &processors, &*tokenizer, &[], &[]);
    let logits = vec![(Token(5), 1.0)].into();
    assert_eq!(*sampler.process(&[], &logits, 0).1, logits);
    assert!(sampler.grammar().unwrap().has_failed());
}
