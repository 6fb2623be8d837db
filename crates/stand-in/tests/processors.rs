//! Penalties, bias, `min_p` and log probabilities, against values worked out by hand.

use draftmesh_stand_in::Weights;
use model::{Finish, LogitProcessors, Logits, Logprobs, Sampler, Sampling, Token};

const GREEDY: Sampling = Sampling { key: 1, temperature: 0.0, top_k: 0, top_p: 1.0, banned: None };
const PROMPT: [Token; 1] = [Token(0)];
const REPLY: [Token; 3] = [Token(1), Token(1), Token(2)];

fn logits(values: &[f32]) -> Logits {
    (0..).map(Token).zip(values.iter().copied()).collect()
}

/// The same whether the reply has been verified or is a path of draft tokens.
fn processed(sampling: Sampling, processors: &LogitProcessors, values: &[f32]) -> Logits {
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
        processed(Sampling { temperature, banned, ..GREEDY }, &tenth, &[5.0, 3.0, 2.0, 0.0]).len()
    };
    assert_eq!([kept(0.0, None), kept(1.0, None), kept(2.0, None)], [1, 2, 3]);
    assert_eq!(kept(0.0, Some(Token(0))), 1);
}

#[test]
fn log_probabilities_are_the_softmax_in_whatever_order_the_logits_come() {
    let mut logits = logits(&[0.2_f32, 0.5, 0.3].map(|share| 7.0 + share.ln()));
    let found = Logprobs::new(&logits, Token(0), 2);
    assert!((found.logprob.exp() - 0.2).abs() < 1e-6 && (found.top[0].1.exp() - 0.5).abs() < 1e-6);
    assert_eq!([found.top[0].0, found.top[1].0], [Token(1), Token(2)]);
    logits.reverse();
    assert_eq!(Logprobs::new(&logits, Token(0), 2), found);
    assert_eq!(Logprobs::new(&logits, Token(9), 0).logprob, -9999.0);
}

#[test]
fn logits_that_are_not_numbers_end_a_reply_unless_it_has_already_ended() {
    let tokenizer = Weights::built_in().tokenizer();
    let end = tokenizer.end_of_reply();
    for (first, expected) in [(Token(9), Finish::InvalidLogits), (end, Finish::Stop)] {
        let mut sampler = Sampler::new(GREEDY, &Default::default(), &*tokenizer, &PROMPT, &[]);
        sampler.sample(&vec![(first, 0.0)], 1);
        assert_eq!(sampler.sample(&logits(&[1.0, f32::NAN]), 2), end);
        assert_eq!(sampler.finish(end, Finish::Stop), expected);
    }
}
