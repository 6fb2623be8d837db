//! How a reply ends does not depend on what its workers did before.

use model::{Finish, Request, Token};
use serde_json::{Value, json};
use stand_in::Weights;

use super::{generate, prepare, sampler};

/// The trial never gets past the first property. Each mask for the second adds hundreds of kilobytes
/// to its worker, which is therefore full long before it is due to be replaced.
pub(super) fn grows_with_every_mask() -> Value {
    let code = json!({"type": "string", "pattern": "^[a-zA-Z .,]*[aeiou][a-zA-Z .,]{24}#$"});
    let properties = json!({"shelf": {"const": "3 ".repeat(64)}, "code": code});
    json!({"type": "object", "properties": properties, "required": ["shelf", "code"]})
}

/// An object whose first property keeps the trial from reaching the second, which has this `schema`.
pub(super) fn after_a_shelf(schema: Value) -> Value {
    let properties = json!({"shelf": {"const": "3 ".repeat(64)}, "code": schema});
    json!({"type": "object", "properties": properties, "required": ["shelf", "code"]})
}

/// Whether a new owner can go on with a reply to such a schema, whose second value begins with `text`.
fn can_go_on(schema: Value, text: &str) -> bool {
    sampler(&prepare(&after_a_shelf(schema)).unwrap(), &up_to_the_code(text)).can_sample()
}

fn up_to_the_code(text: &str) -> Vec<Token> {
    let tokenizer = Weights::built_in().tokenizer();
    let tokens = || (0..tokenizer.vocabulary_size()).map(Token);
    let spell = |byte| tokens().find(|&token| tokenizer.bytes(token) == [byte]).unwrap();
    let text = format!(r#"{{"shelf": "{}", "code": {text}"#, "3 ".repeat(64));
    text.bytes().map(spell).collect()
}

fn request() -> Request {
    Request { max_tokens: 400, ..prepare(&grows_with_every_mask()).unwrap() }
}

/// How many of the reply's tokens get a mask, on an owner that takes over after `moved_at` of them, and
/// is asked about `drafts` after each.
fn masks_given(reply: &[Token], moved_at: usize, drafts: &[Token]) -> usize {
    let mut sampler = sampler(&request(), &reply[..moved_at]);
    let has_mask = |&&token: &&Token| {
        drafts.iter().for_each(|&draft| _ = sampler.forced(&[draft]));
        let can_sample = sampler.can_sample();
        sampler.extend(&[token]);
        can_sample
    };
    moved_at + reply[moved_at..].iter().take_while(has_mask).count()
}

#[test]
fn a_reply_whose_worker_fills_again_and_again_completes_whatever_its_drafts_and_failovers() {
    let reply = generate(&request());
    assert_eq!((reply.tokens.len(), reply.finish), (400, Finish::Length));
    let drafts = &reply.tokens[390..];
    for (moved_at, drafts) in [(0, drafts), (100, &[]), (150, drafts), (399, &[])] {
        assert_eq!(masks_given(&reply.tokens, moved_at, drafts), 400, "moved at {moved_at}");
    }
}

#[test]
fn drafts_get_masks_again_some_time_after_they_have_exceeded_a_limit() {
    let request = prepare(&super::forces_megabytes_after(60)).unwrap();
    let reply = generate(&request).tokens;
    let mut sampler = sampler(&request, &[]);
    assert_eq!(sampler.forced(&reply), []);
    assert!(sampler.can_sample());
    sampler.extend(&reply[..50]);
    // Only a mask would remove this letter, which may not come among the digits.
    let letter = vec![(Token(b'x'.into()), 0.0)].into();
    assert!((51..60).all(|end| *sampler.process(&reply[50..end], &letter, 0).1 != letter));
}

#[test]
fn a_replay_is_not_held_to_the_fuel_that_compiling_has_left() {
    let words = json!({"type": "string", "pattern": "^([a-z ]{1,30} ?){1,30}$"});
    assert!(can_go_on(words, &format!("\"{}", "ab cd ".repeat(60))));
}

/// The mask takes 1.7 s on a fast machine, where a fresh worker is first given 1.2 s.
#[test]
fn a_mask_is_given_although_it_takes_longer_than_the_usual_limit() {
    let window = |class, length| json!({"pattern": format!("^[a-z]*[{class}][a-z]{{{length}}}$")});
    let schema = json!({"type": "string", "allOf": [window("aeiou", 230), window("a-m", 229)]});
    assert!(can_go_on(schema, "\"abcdefgh"));
}

/// Bug 185. Each costly reply is in a cache scope of its own, so no two share a grammar.
#[test]
fn a_reply_that_rebuilds_does_not_wait_for_its_accounts_costlier_replies() {
    let window = |class, length| json!({"pattern": format!("^[a-z]*[{class}][a-z]{{{length}}}$")});
    let costly = json!({"type": "string", "allOf": [window("aeiou", 230), window("a-m", 229)]});
    let (costly, cheap) = (prepare(&after_a_shelf(costly)).unwrap(), request());
    let reply = generate(&cheap).tokens;
    let begin = |request, reply: &[Token], scope| {
        let mut sampler = sampler(request, reply);
        sampler.never_wait(1, scope);
        sampler
    };
    let others =
        Vec::from_iter((0..30).map(|scope| begin(&costly, &up_to_the_code("\"abcdefgh"), scope)));
    assert!(!others.iter().any(|other| other.can_sample()));
    let mut sampler = begin(&cheap, &[], 0);
    for &token in &reply {
        while !sampler.can_sample() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        sampler.extend(&[token]);
    }
    assert!(!others.iter().any(|other| other.can_sample()), "it waited for a costly mask");
}
