//! An echoed prompt's log probabilities are those of `generate` too, whatever the cache holds of it.

use super::*;

/// Two thirds are echoed. They share their few texts with the others, so that those are often in the cache.
fn mixed_requests() -> impl Strategy<Value = Request> {
    let length = prop_oneof![4 => Just(usize::MAX), 1 => 1_usize..4];
    (varied_requests(), 0_u8..3, length, any::<bool>()).prop_map(
        |(mut request, kind, length, is_scored)| {
            request.extras.echo = kind > 0;
            request.max_tokens = if kind == 2 { 0 } else { request.max_tokens };
            request.logprobs = request.logprobs.or(is_scored.then_some(1));
            request.prompt.truncate(length);
            request
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]
    #[test]
    fn an_echo_equals_generate_for_any_chunks_cache_and_handovers(
        requests in prop::collection::vec(mixed_requests(), 1..10),
        prefill_tokens in prop_oneof![4_usize..40, 40_usize..1000],
        is_recurrent in any::<bool>(),
        peers in 0_u64..8,
        seed in any::<[u8; 32]>(),
    ) {
        let model = if is_recurrent { Target::recurrent } else { Target::new }(Weights::built_in());
        let mut anchor = Anchor::of(model, Policy { prefill_tokens, ..Policy::default() }, 3_200, peers);
        let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &seed);
        prop_assert_eq!(serve(&requests, &mut anchor, rng, 0.25).0, oracle(&requests));
    }
}

#[test]
fn a_pass_scores_few_tokens_however_many_prompts_are_echoed_and_other_prompts_do_not_wait_for_them()
{
    let mut anchor = Anchor::new(Policy::default(), 100_000, 0);
    for index in 0..21 {
        let messages = vec![Message::new(Role::User, Weights::built_in().prose(index, 1000))];
        let chat = Chat {
            echo: index < 20,
            logprobs: Some(0),
            max_tokens: Some(1),
            ..Chat::new(messages)
        };
        let owned = OwnedStream::new(StreamId(index.into()), prepare(chat));
        anchor.engine.take(OwnedStream { account: AccountId(index / 20), ..owned }, anchor.now);
    }
    let mut finished = Vec::new();
    while let Some(plan) = anchor.plan() {
        let elapsed = (anchor.price)(&plan);
        anchor.now += elapsed;
        let output = plan.run(&mut *anchor.model, &Clock::stopped());
        let appends = anchor.engine.advance(output, elapsed, anchor.now).verified;
        let scores =
            appends.iter().flat_map(|it| it.logprobs.iter().skip(usize::from(it.from.0 == 0)));
        let drawn = appends.iter().filter(|it| it.finish.is_some()).count();
        assert!(scores.count() <= 128 + drawn);
        finished.extend(appends.iter().filter(|it| it.finish.is_some()).map(|it| it.stream.0));
    }
    assert_eq!(finished.len(), 21);
    assert!(finished[..2].contains(&20), "{finished:?}");
}
