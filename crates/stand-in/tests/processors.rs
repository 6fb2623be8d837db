//! Penalties, bias, `min_p` and log probabilities, against values worked out by hand.

use draftmesh_stand_in::Weights;
use model::{Finish, LogitProcessors, Logits, Logprobs, Sampler, Sampling, Token, noise};
use proptest::prelude::*;

const GREEDY: Sampling = Sampling { key: 1, temperature: 0.0, top_k: 0, top_p: 1.0, banned: None };
const PROMPT: [Token; 1] = [Token(0)];
const REPLY: [Token; 3] = [Token(1), Token(1), Token(2)];

fn logits(values: &[f32]) -> Logits<'static> {
    (0..).map(Token).zip(values.iter().copied()).collect()
}

/// The same whether the reply has been verified or is a path of draft tokens.
fn processed(sampling: Sampling, processors: &LogitProcessors, values: &[f32]) -> Logits<'static> {
    let (tokenizer, logits) = (Weights::built_in().tokenizer(), logits(values));
    let [first, rest @ ..] = [0, 1, 3].map(|verified| {
        let mut sampler =
            Sampler::new(sampling, processors, &*tokenizer, &PROMPT, &REPLY[..verified]);
        sampler.process(&[Token(3)], &logits, 9);
        sampler.process(&REPLY[verified..], &logits, 9).1.into_owned()
    });
    assert!(rest.iter().all(|other| *other == first));
    first
}

#[test]
fn frequency_and_presence_count_the_reply_and_repetition_the_prompt_too() {
    let none = LogitProcessors::default;
    for (processors, expected) in [
        (LogitProcessors { frequency_penalty: 0.5, ..none() }, [4.0, 3.0, -4.5, 4.0]),
        (LogitProcessors { presence_penalty: 0.5, ..none() }, [4.0, 3.5, -4.5, 4.0]),
        (LogitProcessors { repetition_penalty: 2.0, ..none() }, [2.0, 2.0, -8.0, 4.0]),
        (LogitProcessors { logit_bias: vec![(Token(3), -1.0)], ..none() }, [4.0, 4.0, -4.0, 3.0]),
    ] {
        assert_eq!(processed(GREEDY, &processors, &[4.0, 4.0, -4.0, 4.0]), logits(&expected));
    }
}

#[test]
fn a_large_bias_forces_even_a_token_that_the_model_does_not_list() {
    let biased = LogitProcessors { logit_bias: vec![(Token(77), 100.0)], ..Default::default() };
    assert_eq!(GREEDY.sample(&processed(GREEDY, &biased, &[9.0]), 0), Token(77));
}

#[test]
fn min_p_is_a_share_of_the_likeliest_allowed_token_after_temperature() {
    let tenth = LogitProcessors { min_p: 0.1, ..Default::default() };
    let kept = |temperature, banned| {
        processed(Sampling { temperature, banned, ..GREEDY }, &tenth, &[5.0, 3.0, 2.0, 0.0])
            .iter()
            .count()
    };
    assert_eq!([kept(0.0, None), kept(1.0, None), kept(2.0, None)], [1, 2, 3]);
    assert_eq!(kept(0.0, Some(Token(0))), 1);
}

#[test]
fn log_probabilities_are_the_softmax_in_whatever_order_the_logits_come() {
    let logits = logits(&[0.2_f32, 0.5, 0.3].map(|share| 7.0 + share.ln()));
    let found = Logprobs::new(&logits, Token(0), 2);
    assert!((found.logprob.exp() - 0.2).abs() < 1e-6 && (found.top[0].1.exp() - 0.5).abs() < 1e-6);
    assert_eq!([found.top[0].0, found.top[1].0], [Token(1), Token(2)]);
    let logits = logits.to_vec().into_iter().rev().collect();
    assert_eq!(Logprobs::new(&logits, Token(0), 2), found);
    assert_eq!(Logprobs::new(&logits, Token(9), 0).logprob, -9999.0);
}

#[test]
fn logits_that_are_not_numbers_end_a_reply_unless_it_has_already_ended() {
    let tokenizer = Weights::built_in().tokenizer();
    let end = tokenizer.end_of_reply();
    for (first, expected) in [(Token(9), Finish::InvalidLogits), (end, Finish::Stop)] {
        let mut sampler = Sampler::new(GREEDY, &Default::default(), &*tokenizer, &PROMPT, &[]);
        sampler.sample(&vec![(first, 0.0)].into(), 1);
        assert_eq!(sampler.sample(&logits(&[1.0, f32::NAN]), 2), end);
        assert_eq!(sampler.finish(end, Finish::Stop), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_dense_row_gives_the_tokens_and_log_probabilities_of_a_list_with_its_scores(
        key: u64,
        size in 300_usize..1000,
        stride in 1_usize..4,
        temperature in prop_oneof![Just(0.0_f32), 0.1_f32..2.0],
        top_k in prop_oneof![Just(0), 1_u32..300],
        top_p in prop_oneof![Just(1.0_f32), 0.0_f32..1.0],
        [has_ban, has_grammar, has_penalty, has_min_p]: [bool; 4],
    ) {
        // Scores are coarse, so that there are ties. Whatever is not part of the row is NaN.
        let score = |id: usize| (4.0 * noise::bell(noise::hash(key, id as u64))).round() / 2.0;
        let (left_out, changed) = (key as usize % 100, 100 + key as usize % 200);
        let mut row = vec![[f32::NAN; 32]; size.div_ceil(32) * stride];
        let ids = (0..size).filter(|&id| id != left_out);
        ids.clone().for_each(|id| row[id / 32 * stride][id % 32] = score(id));
        let mut dense = Logits::dense(&row, stride, size);
        dense.remove(Token(left_out as u32));
        prop_assert_eq!(dense.remove(Token(changed as u32)), Some(score(changed)));
        dense.insert(Token(changed as u32), 5.0);
        let entry = |id| (Token(id as u32), if id == changed { 5.0 } else { score(id) });
        let list = Logits::from_iter(ids.map(entry));

        let free = Sampling { key, temperature, top_k, top_p, banned: None };
        let sampling = Sampling { banned: has_ban.then(|| free.sample(&list, 0)), ..free };
        let processors = LogitProcessors {
            grammar: has_grammar.then(|| "start: /[a-m ]+/".into()),
            frequency_penalty: if has_penalty { 1.5 } else { 0.0 },
            min_p: if has_min_p { 0.05 } else { 0.0 },
            ..LogitProcessors::default()
        };
        let tokenizer = Weights::built_in().tokenizer();
        let [from_row, from_list] = [&dense, &list].map(|logits| {
            let mut sampler = Sampler::new(sampling, &processors, &*tokenizer, &PROMPT, &[]);
            let processed = sampler.process(&[], logits, 0).1.by_token();
            let tokens = [0, 1, 2].map(|index| sampler.sample(logits, index));
            (processed, sampling.leaders(logits, 0, 4), tokens, Logprobs::new(logits, tokens[0], 5))
        });
        prop_assert_eq!(from_row, from_list);
    }
}
