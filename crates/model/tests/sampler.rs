//! The sampler draws the model's own distribution, and the same tokens everywhere.

use draftmesh_model::{Logits, Sampling, Scores, Token, best_first, noise};
use proptest::prelude::*;

const PLAIN: Sampling = Sampling { key: 1, temperature: 1.0, top_k: 0, top_p: 1.0, banned: None };

/// The probabilities of tokens 0 to 7 at temperature 1.
const CHANCES: [f64; 8] = [0.10, 0.40, 0.001, 0.25, 0.05, 0.15, 0.019, 0.03];

const DRAWS: usize = 200_000;

/// A right sampler exceeds this once in a thousand seeds with seven degrees of freedom, the most
/// that there are here, and less often with fewer.
const CHI_SQUARED_LIMIT: f64 = 24.3;

fn logits() -> Logits<'static> {
    (0..).map(Token).zip(CHANCES.map(|chance| chance.ln() as f32 + 3.0)).collect()
}

/// Pearson's statistic for `draw` against the softmax over `possible`, or infinity if it draws
/// any other token.
fn chi_squared(temperature: f64, possible: &[usize], draw: impl Fn(usize) -> Token) -> f64 {
    let mut counts = [0_u32; 8];
    (0..DRAWS).for_each(|index| counts[draw(index).0 as usize] += 1);
    if possible.iter().map(|&token| counts[token] as usize).sum::<usize>() < DRAWS {
        return f64::INFINITY;
    }
    let weight = |token: usize| CHANCES[token].powf(1.0 / temperature);
    let total: f64 = possible.iter().copied().map(weight).sum();
    let misfit = |&token: &usize| {
        let expected = DRAWS as f64 * weight(token) / total;
        (f64::from(counts[token]) - expected).powi(2) / expected
    };
    possible.iter().map(misfit).sum()
}

/// Checks the draws along one stream, and at one position of many streams.
#[track_caller]
fn assert_draws(sampling: Sampling, possible: &[usize]) {
    let (logits, temperature) = (logits(), sampling.temperature.into());
    let along = chi_squared(temperature, possible, |index| sampling.sample(&logits, index));
    let across = chi_squared(temperature, possible, |key| {
        Sampling { key: key as u64, ..sampling }.sample(&logits, 5)
    });
    println!("{sampling:?}: chi-squared {along:.1} along, {across:.1} across");
    assert!(along.max(across) < CHI_SQUARED_LIMIT, "chi-squared is {along} and {across}");
}

const ALL: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

#[test]
fn draws_follow_the_softmax_at_any_temperature() {
    for temperature in [0.7, 1.0, 2.0] {
        assert_draws(Sampling { temperature, ..PLAIN }, &ALL);
    }
}

#[test]
fn the_statistic_notices_a_temperature_that_is_off_by_a_fiftieth() {
    let (logits, warm) = (logits(), Sampling { temperature: 1.02, ..PLAIN });
    assert!(chi_squared(1.0, &ALL, |index| warm.sample(&logits, index)) > CHI_SQUARED_LIMIT);
}

#[test]
fn top_k_keeps_the_likeliest_in_proportion() {
    assert_draws(Sampling { top_k: 3, temperature: 0.7, ..PLAIN }, &[1, 3, 5]);
    assert_draws(Sampling { top_k: 100, ..PLAIN }, &ALL);
}

#[test]
fn top_p_keeps_the_fewest_that_reach_it_after_temperature_and_top_k() {
    assert_draws(Sampling { top_p: 0.85, ..PLAIN }, &[1, 3, 5, 0]);
    assert_draws(Sampling { top_p: 0.85, temperature: 0.5, ..PLAIN }, &[1, 3]);
    assert_draws(Sampling { top_p: 0.85, top_k: 4, ..PLAIN }, &[1, 3, 5]);
    assert_draws(Sampling { top_p: 0.0, ..PLAIN }, &[1]);
}

#[test]
fn a_banned_tokens_chance_is_shared_among_the_rest() {
    assert_draws(Sampling { banned: Some(Token(1)), ..PLAIN }, &[0, 2, 3, 4, 5, 6, 7]);
    assert_draws(Sampling { banned: Some(Token(1)), top_k: 1, ..PLAIN }, &[3]);
}

#[test]
fn a_draw_says_nothing_about_the_next() {
    let logits = logits();
    let after_the_likeliest: Vec<Token> = (0..3 * DRAWS)
        .filter(|&index| PLAIN.sample(&logits, index) == Token(1))
        .map(|index| PLAIN.sample(&logits, index + 1))
        .collect();
    assert!(chi_squared(1.0, &ALL, |index| after_the_likeliest[index]) < CHI_SQUARED_LIMIT);
}

#[test]
fn temperature_zero_takes_the_likeliest_and_then_the_lowest_token() {
    let logits = vec![(Token(9), 2.0), (Token(1), 1.9), (Token(4), 2.0), (Token(6), 2.0)].into();
    let greedy = Sampling { temperature: 0.0, ..PLAIN };
    assert!((0..100).all(|index| greedy.sample(&logits, index) == Token(4)));
}

/// Changing these changes the text of every seeded request.
#[test]
fn the_noise_is_the_same_on_every_machine() {
    let level: Logits = (0..1000).map(|token| (Token(token), 0.0)).collect();
    let drawn: Vec<u32> = (0..6).map(|index| PLAIN.sample(&level, index).0).collect();
    assert_eq!(drawn, [961, 946, 13, 167, 932, 492]);
}

prop_compose! {
    fn samplings()(
        key: u64,
        temperature in prop_oneof![Just(0.0), 0.0..2.0_f32],
        top_k in 0..6_u32,
        top_p in prop_oneof![Just(1.0), 0.0..1.0_f32],
    ) -> Sampling {
        Sampling { key, temperature, top_k, top_p, banned: None }
    }
}

/// Few distinct values, so that ties are common.
fn tied_logits() -> impl Strategy<Value = Scores> {
    prop::collection::vec(-3..3_i8, 2..20)
        .prop_map(|values| (0..).map(Token).zip(values.into_iter().map(f32::from)).collect())
}

proptest! {
    #[test]
    fn the_order_of_the_logits_does_not_matter(
        sampling in samplings(),
        (logits, shuffled) in
            tied_logits().prop_flat_map(|logits| (Just(logits.clone()), Just(logits).prop_shuffle())),
    ) {
        prop_assert_eq!(sampling.sample(&logits.into(), 3), sampling.sample(&shuffled.into(), 3));
    }

    #[test]
    fn a_ban_changes_only_the_draws_of_the_banned_token(
        sampling in samplings(),
        logits in tied_logits(),
    ) {
        let logits = logits.into();
        let free = sampling.sample(&logits, 3);
        let restricted = Sampling { banned: Some(Token(0)), ..sampling }.sample(&logits, 3);
        prop_assert_ne!(restricted, Token(0));
        prop_assert!(restricted == free || free == Token(0));
    }
}

/// Bell-shaped logits, rounded to multiples of `step`.
fn random_logits(key: u64, size: u32, spread: f32, step: f32) -> Scores {
    let logit = |token: u32| (spread * noise::bell(noise::hash(!key, token.into())) / step).round();
    (0..size).map(|token| (Token(token), logit(token) * step)).collect()
}

proptest! {
    #[test]
    fn pruning_a_large_vocabulary_changes_no_leader_and_no_bit_of_its_score(
        key: u64,
        size in 2_u32..4000,
        spread in 0.0_f32..6.0,
        // Sometimes round the logits coarsely, which makes ties.
        step in prop::sample::select(vec![1e-6_f32, 0.5]),
        temperature in prop_oneof![Just(0.0_f32), 0.01_f32..2.0],
        top_k in prop_oneof![Just(0), Just(0), 1_u32..300, Just(u32::MAX)],
        top_p in prop_oneof![Just(1.0_f32), 0.0_f32..1.0, 0.99_f32..1.0],
        bans_the_winner: bool,
    ) {
        let logits = random_logits(key, size, spread, step).into();
        let free = Sampling { key, temperature, top_k, top_p, banned: None };
        let banned = Some(if bans_the_winner { free.sample(&logits, 9) } else { Token(1) });
        let sampling = Sampling { banned, ..free };

        let mut plain = sampling.scores(&logits, 9);
        plain.sort_unstable_by(best_first);
        prop_assert_eq!(sampling.sample(&logits, 9), plain[0].0);
        plain.truncate(4);
        prop_assert_eq!(sampling.leaders(&logits, 9, 4), plain);
    }

    #[test]
    fn the_nucleus_is_the_one_that_sorting_finds(
        key: u64,
        size in 1_u32..4000,
        spread in 0.0_f32..6.0,
        step in prop::sample::select(vec![1e-6_f32, 0.5]),
        temperature in 0.01_f32..2.0,
        top_p in prop_oneof![0.0_f32..1.0, 0.99_f32..1.0],
    ) {
        let mut logits = random_logits(key, size, spread, step);
        let mut nucleus = Sampling { temperature, top_p, ..PLAIN }.scores(&(&logits).into(), 9);
        logits.sort_unstable_by(best_first);
        let weight = |(_, logit): &(Token, f32)| f64::from((logit - logits[0].1) / temperature).exp();
        let share = |count: usize| {
            logits[..count].iter().map(weight).sum::<f64>() / logits.iter().map(weight).sum::<f64>()
        };
        // The margin allows for the rounding of weights in single precision.
        prop_assert!(share(nucleus.len()) > f64::from(top_p) - 1e-6);
        prop_assert!(share(nucleus.len() - 1) < f64::from(top_p) + 1e-6);

        logits.truncate(nucleus.len());
        logits.sort_unstable_by_key(|&(token, _)| token);
        nucleus.sort_unstable_by_key(|&(token, _)| token);
        prop_assert_eq!(nucleus, Sampling { temperature, ..PLAIN }.scores(&logits.into(), 9));
    }
}
