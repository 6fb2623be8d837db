//! How a reply ends does not depend on what its workers did before.

use model::{Finish, Request, Token};
use serde_json::{Value, json};

use super::{generate, prepare, sampler};

/// The trial never gets past the first property. Each mask for the second adds hundreds of kilobytes
/// to its worker, which is therefore full long before it is due to be replaced.
fn grows_with_every_mask() -> Value {
    let code = json!({"type": "string", "pattern": "^[a-zA-Z .,]*[aeiou][a-zA-Z .,]{24}#$"});
    let properties = json!({"shelf": {"const": "3 ".repeat(64)}, "code": code});
    json!({"type": "object", "properties": properties, "required": ["shelf", "code"]})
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
    assert!((51..60).any(|end| !sampler.forced(&reply[50..end]).is_empty()));
}
