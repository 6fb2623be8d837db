//! The engine in front of a model on a CPU, where each token adds much to the time of a pass.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;

/// Room for one of these tests' streams.
const STREAM_TOKENS: usize = 1024;

/// For a reply of exactly `max_tokens`.
pub(super) fn request(seed: i64, max_tokens: u32) -> Request {
    let tokenizer = Weights::built_in().tokenizer();
    let banned = Some(tokenizer.end_of_reply());
    Request {
        processors: Default::default(),
        logprobs: None,
        extras: Default::default(),
        format: Default::default(),
        prompt: tokenizer.encode_text("How do I renew a book, and when is the library open?"),
        seed,
        sampling: Sampling { key: seed as u64, temperature: 0.7, top_k: 0, top_p: 1.0, banned },
        max_tokens,
        stop: Vec::new(),
    }
}

/// Serves `streams` long replies exactly, with a cache and a peer for each of `at_once`. Returns the
/// depth of the deepest draft in each pass, and the share of the time in which the peers
/// were not told to draft.
fn run(streams: i64, at_once: usize, lies: f64, price_ms: fn(usize) -> usize) -> (Vec<usize>, f64) {
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let request = |seed| request(seed, 800 / streams.min(8) as u32);
    let requests: Vec<Request> = (0..streams).map(request).collect();
    let mut anchor = Anchor::new(Policy::default(), at_once * STREAM_TOKENS, at_once as u64);
    let depths = Rc::<RefCell<Vec<usize>>>::default();
    let noted = Rc::clone(&depths);
    anchor.price = Box::new(move |plan| {
        noted.borrow_mut().extend(plan.batch().iter().map(depth).max());
        Duration::from_millis(price_ms(plan.tokens()) as u64)
    });
    assert_eq!(serve(&requests, &mut anchor, runner.rng(), lies).0, oracle(&requests));
    let depths = depths.take();
    let resting = 1.0 - anchor.renewals as f64 / (at_once * depths.len()) as f64;
    (depths, resting)
}

fn depth(segment: &model::Segment) -> usize {
    let path = |node| std::iter::successors(Some(node), |&at: &usize| segment.drafts[at].parent);
    (0..segment.drafts.len()).map(|node| path(node).count()).max().unwrap_or(0)
}

fn share(depths: &[usize], wanted: impl Fn(usize) -> bool) -> f64 {
    depths.iter().filter(|&&depth| wanted(depth)).count() as f64 / depths.len() as f64
}

#[test]
fn drafts_are_used_however_dear_a_token_is() {
    let (depths, _) = run(1, 1, 0.0, |tokens| 400 + 60 * tokens);
    assert!(share(&depths, |depth| depth > 1) > 0.3, "{depths:?}");
}

#[test]
fn speculation_fades_out_when_a_batch_leaves_it_nothing_to_gain() {
    let (depths, resting) = run(16, 16, 0.2, |tokens| 20 + 10 * tokens);
    assert!(resting > 0.5, "peers rested for only {resting} of the time");
    assert!(share(&depths, |depth| depth > 0) < 0.1, "{depths:?}");
}
