//! What a wrapped model is charged.

use std::time::Duration;

use draftmesh_cost::{Charged, Cost, Pacing};
use model::{BlockId, Clock, DraftNode, Model, Segment, SimulatedClock, Token, block_table};
use stand_in::{Target, Weights};

const COST: Cost = Cost { pass_ms: 20.0, token_ms: 1.0, context_token_ms: 0.25, cache_tokens: 0 };

fn charged(cost: Cost, pacing: Pacing) -> Charged {
    Charged::new(Box::new(Target::new(Weights::built_in())), cost, pacing)
}

fn simulated(cost: Cost) -> (Charged, Clock) {
    let clock = SimulatedClock::default();
    (charged(cost, Pacing::Simulated(clock.clone())), Clock::Simulated(clock))
}

/// A pass over one stream that has `cached` tokens already, and gets `tokens` more and `drafts`.
fn pass(model: &mut dyn Model, cached: usize, tokens: usize, drafts: usize) {
    let (blocks, tokens) = (block_table(model, 0, 100), vec![Token(1); tokens]);
    let drafts = vec![DraftNode { token: Token(2), parent: None }; drafts];
    model.forward(&[Segment { blocks, cached, tokens, drafts, samples: true }]);
}

fn micros(clock: &Clock, model: &mut dyn Model, work: impl FnOnce(&mut dyn Model)) -> u64 {
    (clock.time(model, work).1.as_secs_f64() * 1e6).round() as u64
}

#[test]
fn a_pass_is_charged_for_its_tokens_its_drafts_and_its_context() {
    let (mut model, clock) = simulated(COST);
    assert_eq!(micros(&clock, &mut model, |model| pass(model, 0, 40, 0)), 60_000);
    assert_eq!(micros(&clock, &mut model, |model| pass(model, 40, 1, 3)), 34_000);
    assert_eq!(micros(&clock, &mut model, |_| {}), 0);
}

#[test]
fn passes_that_are_timed_together_are_each_charged() {
    let (mut model, clock) = simulated(COST);
    let both = |model: &mut dyn Model| {
        pass(model, 0, 40, 0);
        pass(model, 40, 1, 3);
    };
    assert_eq!(micros(&clock, &mut model, both), 60_000 + 34_000);
}

#[test]
fn a_copy_of_a_block_is_charged_for_each_of_its_sixteen_tokens() {
    let (mut model, clock) = simulated(COST);
    clock.time(&mut model, |model| pass(model, 0, 40, 0));
    let mut bytes = Vec::new();
    assert_eq!(micros(&clock, &mut model, |model| bytes = model.export(BlockId(0))), 48);
    assert_eq!(micros(&clock, &mut model, |model| model.import(BlockId(9), &bytes).unwrap()), 83);
}

#[test]
fn logits_come_late_in_a_pass_and_sampling_them_counts_towards_its_price() {
    let clock = SimulatedClock::default();
    let mut model = charged(COST, Pacing::Simulated(clock.clone()));
    let mut logits_and_end_ms = |sampling_ms| {
        let began = clock.now();
        pass(&mut model, 0, 1, 0);
        let logits = clock.now() - began;
        clock.advance(Duration::from_millis(sampling_ms));
        model.synchronize();
        [logits, clock.now() - began].map(|time| (time.as_secs_f64() * 1e3).round() as u64)
    };
    // The first pass shows how long sampling takes.
    logits_and_end_ms(2);
    assert_eq!(logits_and_end_ms(3), [17, 21]);
    assert_eq!(logits_and_end_ms(50), [15, 65]);
    assert_eq!(logits_and_end_ms(1), [0, 21]);
}

#[test]
fn spinning_and_sleeping_take_real_time() {
    for pacing in [Pacing::Spin, Pacing::Sleep] {
        let mut model = charged(COST, pacing);
        assert!(micros(&Clock::Real, &mut model, |model| pass(model, 0, 1, 0)) >= 21_000);
    }
}

#[test]
fn calibration_gives_every_size_its_cost_without_running_those_that_only_arithmetic_limits() {
    for (pass_ms, most_seconds) in [(2.0, 0.2), (200.0, 5.0)] {
        let cost = Cost { pass_ms, ..COST };
        let (mut model, clock) = simulated(cost);
        let (times, took) = clock.time(&mut model, |model| model::time_passes(model, &clock));
        assert_eq!(times.len(), 9);
        for (tokens, time) in times {
            assert!(time.abs_diff(cost.pass(tokens, 0)) < Duration::from_micros(100), "{tokens}");
        }
        assert!(took.as_secs_f64() < most_seconds, "{took:?}");
    }
}

#[test]
fn calibration_does_not_take_one_slow_size_of_a_mixtures_for_the_limit_of_arithmetic() {
    let passes = [(1, 40), (8, 120), (16, 160), (32, 300), (64, 310), (256, 800)];
    let curve = cost::Curve::new(passes.map(|(size, ms)| (size, Duration::from_millis(ms))));
    let (model, clock) = simulated(COST);
    let times = model::time_passes(&mut model.following(Some(curve)), &clock);
    assert!(
        times[8].1.abs_diff(Duration::from_millis(800)) < Duration::from_millis(1),
        "{times:?}"
    );
}
