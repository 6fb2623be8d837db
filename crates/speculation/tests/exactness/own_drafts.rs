//! When an anchor runs its own draft model, and when it leaves it idle.

use super::dear_tokens::request;
use super::*;

const REPLY_TOKENS: u32 = 200;

/// Serves `streams` replies at once. Returns what the passes held, and the seconds that they all took.
/// It also checks that the peers are credited with exactly the tokens that they supplied.
fn serve_at_once(mut anchor: Anchor, streams: u32, privacy: Privacy) -> (TokenCounts, f64) {
    let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &[0; 32]);
    for number in 0..streams {
        let owned = OwnedStream {
            privacy,
            ..OwnedStream::new(StreamId(number.into()), request(number.into(), REPLY_TOKENS))
        };
        anchor.engine.take(owned, anchor.now);
    }
    let (mut counts, began) = (TokenCounts::default(), anchor.now);
    while let Some(plan) = anchor.plan() {
        anchor.engine.dispatch(anchor.now);
        anchor.let_peers_answer(rng, 0.0);
        let elapsed = (anchor.price)(&plan);
        anchor.now += elapsed;
        let output = plan.run(&mut *anchor.model, &Clock::stopped());
        let progress = anchor.engine.advance(output, elapsed, anchor.now);
        // Every pass is committed at once.
        anchor.engine.count_accepted(progress.suppliers.concat());
        counts += progress.counts;
    }
    let credited: u64 = anchor.engine.take_accepted_tokens().values().sum();
    assert_eq!(credited as usize, counts.draft_accepted - counts.own_accepted);
    (counts, (anchor.now - began).as_secs_f64())
}

fn anchor(peers: u64) -> Anchor {
    Anchor::new(Policy::default(), 100_000, peers)
}

#[test]
fn private_streams_are_drafted_for_by_the_anchor_and_by_no_peer() {
    for streams in [1, 40] {
        let (_, without) = serve_at_once(anchor(50), streams, Privacy::Private);
        let (counts, with) =
            serve_at_once(anchor(50).with_draft_model(0.8), streams, Privacy::Private);
        assert_eq!(counts.own_accepted, counts.draft_accepted);
        assert!(with < 0.7 * without, "{streams} streams took {with} s, against {without}");
    }
}

#[test]
fn a_pause_of_the_anchor_in_a_draft_pass_does_not_stop_its_drafting() {
    let own_tokens = |pause| {
        let mut anchor = anchor(0).with_draft_model(0.8);
        anchor.pause_in_draft_pass = pause;
        serve_at_once(anchor, 40, Privacy::Open).0.own_accepted
    };
    let (usual, paused) = (own_tokens(None), own_tokens(Some(Duration::from_secs(20))));
    assert!(paused * 2 > usual, "it drafted {paused} tokens, and {usual} with no pause");
}

#[test]
fn the_anchor_stands_aside_for_peers_that_do_better() {
    let own_tokens = |peers| {
        serve_at_once(anchor(peers).with_draft_model(0.8), 40, Privacy::Open).0.own_accepted
    };
    let (alone, beside_peers) = (own_tokens(0), own_tokens(80));
    assert!(beside_peers * 4 < alone, "it drafted {beside_peers} tokens, and {alone} when alone");
}

#[test]
fn a_draft_model_that_is_always_wrong_costs_little() {
    let (_, without) = serve_at_once(anchor(0), 10, Privacy::Open);
    let (_, with) = serve_at_once(anchor(0).with_draft_model(0.0), 10, Privacy::Open);
    assert!(with < 1.05 * without, "{with} s, against {without}");
}

#[test]
fn a_private_reply_that_repeats_itself_is_drafted_with_no_draft_model_unless_that_is_turned_off() {
    let mut request = request(1, REPLY_TOKENS);
    request.processors.logit_bias = vec![(request.prompt[0], 100.0)];
    let accepted = |self_draft, prompt_lookup| {
        let policy = Policy { self_draft, prompt_lookup, ..Policy::default() };
        let mut anchor = Anchor::new(policy, 100_000, 0);
        anchor.privacies = vec![Privacy::Private];
        let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &[0; 32]);
        serve(std::slice::from_ref(&request), &mut anchor, rng, 0.0)
    };
    let (plain, counts) = accepted(false, None);
    assert_eq!(counts.draft_accepted + counts.draft_rejected, 0);
    for (reply, counts) in [accepted(true, None), accepted(false, Some(true))] {
        assert_eq!(reply, plain);
        assert!(counts.own_accepted > REPLY_TOKENS as usize / 4, "{counts:?}");
    }
}

/// Bug 1781. The sizes are those of Qwen3-30B-A3B with the default cache, and of Qwen3-0.6B. The manual allows 2 GB
/// for all that is neither weights, the target's cache nor its copies. The engine cannot yet be told a token's size.
#[test]
#[should_panic(expected = "the draft model's cache outgrew")]
fn the_draft_models_cache_fits_in_the_memory_that_the_manual_allows() {
    let (target_token_bytes, draft_token_bytes) = (98_304, 114_688);
    let cache_tokens = (4 << 30) / target_token_bytes;
    let mut anchor = Anchor::new(Policy::default(), cache_tokens, 0).with_draft_model(0.8);
    for number in 0..32 {
        let owned = OwnedStream::new(StreamId(number), request(number as i64, 1_000));
        anchor.engine.take(owned, anchor.now);
    }
    let ((mut model, clock), mut most_tokens) = (anchor.draft_model.take().unwrap(), 0);
    loop {
        while let Some(plan) = anchor.engine.plan_drafts(anchor.now) {
            let output = plan.run(&mut model, &clock);
            most_tokens = most_tokens.max(output.work.context);
            anchor.now += output.time;
            anchor.engine.add_drafts(output);
        }
        let Some(plan) = anchor.engine.plan(anchor.now) else { break };
        plan.cache_work().run_on_draft_model(&mut model);
        let elapsed = (anchor.price)(&plan);
        anchor.now += elapsed;
        let output = plan.run(&mut *anchor.model, &Clock::stopped());
        anchor.engine.advance(output, elapsed, anchor.now);
    }
    assert!((1..=cache_tokens).contains(&most_tokens), "a draft pass read {most_tokens} tokens");
    let mib = (most_tokens * draft_token_bytes) >> 20;
    assert!(mib <= 2_048, "the draft model's cache outgrew the allowance, with {mib} MiB");
}
