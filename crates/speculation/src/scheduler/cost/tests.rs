use super::*;
use crate::fixtures::assert_near;

fn fitted(shapes: impl Fn(usize) -> PassShape, truth: impl Fn(PassShape) -> f32) -> CostModel {
    let mut cost = CostModel::default();
    for (pass, shape) in (0..400).map(shapes).enumerate() {
        cost.observe(shape, Seconds(if pass == 200 { 30.0 } else { truth(shape) }));
    }
    cost
}

#[test]
fn the_cost_of_a_token_is_learned_despite_a_pause() {
    let truth = |it: PassShape| 0.021 + 63e-6 * it.tokens as f32 + 117e-9 * it.context as f32;
    let shape = |pass| PassShape {
        tokens: 133 + pass * 37 % 500,
        prefill: pass * 37 % 500 * (pass % 2),
        streams: 133,
        context: 70_000 + pass * 53 % 4_000,
        ..PassShape::ONE_TOKEN
    };
    let cost = fitted(shape, truth);
    assert!((cost.further_token(400).0 / 63e-6 - 1.0).abs() < 0.05);
    assert!((cost.prefill_token().0 / 63e-6 - 1.0).abs() < 0.05);
    assert!((cost.time(shape(7)).0 / truth(shape(7)) - 1.0).abs() < 0.01);
}

#[test]
fn a_lasting_change_in_the_machines_speed_is_followed_within_a_few_passes() {
    let truth = |it: PassShape| 0.02 + 1e-3 * it.tokens as f32;
    let shape = |pass| PassShape { tokens: 1 + pass * 37 % 300, ..PassShape::ONE_TOKEN };
    let mut cost = fitted(shape, truth);
    for (passes, slowdown, believed) in [(7, 5.0, 1.0), (1, 1.0, 1.0), (8, 5.0, 5.0), (8, 1.0, 1.0)]
    {
        (0..passes).map(shape).for_each(|it| cost.observe(it, Seconds(slowdown * truth(it))));
        let error = cost.time(shape(4)).0 / (believed * truth(shape(4)));
        assert!((0.9..1.1).contains(&error), "{error} after {passes} passes at {slowdown}");
    }
}

#[test]
fn a_fit_that_expects_passes_to_take_no_time_is_not_taken_for_a_slower_machine() {
    let shape = |pass| PassShape { tokens: 300 + pass % 100, ..PassShape::ONE_TOKEN };
    let mut cost = fitted(shape, |it| 1e-3 * (it.tokens - 250) as f32);
    assert_eq!(cost.time(PassShape::ONE_TOKEN), Seconds::ZERO);
    for _ in 0..100 {
        cost.jumps += f64::from(cost.surprises.explain(Seconds(0.01), Seconds::ZERO).jump).ln();
    }
    cost.solve(1.0);
    assert_near(cost.prefill_token().0, 1e-3);
}

#[test]
fn a_fit_that_is_far_too_low_for_some_passes_is_soon_mended() {
    let prompt = PassShape { tokens: 200, prefill: 199, ..PassShape::ONE_TOKEN };
    let shapes = [prompt].into_iter().chain([PassShape::ONE_TOKEN; 9]).cycle();
    let mut cost = CostModel::default();
    for (passes, token) in [(10, 1e-5), (120, 3e-3)] {
        let time = |it: PassShape| Seconds(0.02 + token * it.prefill as f32);
        shapes.clone().take(passes).for_each(|it| cost.observe(it, time(it)));
    }
    assert!(cost.time(prompt) > Seconds(0.35), "{:?} of 0.62 s", cost.time(prompt));
}

#[test]
fn a_draft_token_is_priced_like_a_prompts_until_some_have_been_timed() {
    let truth = |it: PassShape| 0.02 + 8e-4 * it.tokens as f32 + 4e-4 * it.streams as f32;
    let shape = |pass: usize| {
        let (streams, prefill) = (1 + pass.min(127), pass * 37 % 300 * (pass % 2));
        PassShape { tokens: streams + prefill, prefill, streams, ..PassShape::ONE_TOKEN }
    };
    let token = fitted(shape, truth).further_token(128);
    assert!((token.0 / 8e-4 - 1.0).abs() < 0.1, "{token:?}");
}

#[test]
fn a_guess_that_would_keep_every_draft_from_being_timed_is_given_up() {
    // A prompt's token costs as much as a decoded one, and a draft token is first priced like it.
    let truth =
        |it: PassShape| Seconds(0.008 + 45e-5 * it.prefill as f32 + 4e-4 * it.streams as f32);
    let shape = |pass: usize| {
        let (streams, prefill) = (1 + pass.min(127), pass * 37 % 300 * (pass % 2));
        PassShape { tokens: streams + prefill, prefill, streams, ..PassShape::ONE_TOKEN }
    };
    let mut cost = fitted(shape, |it| truth(it).0);
    let decoded = truth(shape(200)) / 128.0;
    assert!(cost.further_token(128) > decoded * 0.9);
    for pass in (400..450).map(shape) {
        cost.doubt_dear_drafts(pass);
        cost.observe(pass, truth(pass));
    }
    assert!(cost.further_token(128) < decoded * 0.82, "{:?}", cost.further_token(128));
    for pass in [200, 201].map(shape) {
        assert!((cost.time(pass) / truth(pass) - 1.0).abs() < 0.05);
    }
}

#[test]
fn tokens_that_a_memory_bound_pass_takes_for_nothing_are_priced_so() {
    let truth = |it: PassShape| 0.038_f32.max(0.0024 * it.tokens as f32);
    let cost =
        fitted(|pass| PassShape { tokens: 1 + pass * 7 % 64, ..PassShape::ONE_TOKEN }, truth);
    assert!(cost.further_token(10).0 < 0.0006 && cost.further_token(40).0 > 0.002);
}

#[test]
fn an_anchor_that_runs_only_small_passes_still_knows_that_large_ones_are_cheap() {
    // Each token uses a sixteenth of the experts, and reading them all takes 0.3 s.
    let truth = |tokens: usize| {
        0.02 + 0.3 * (1.0 - (15.0f32 / 16.0).powi(tokens as i32)) + 0.001 * tokens as f32
    };
    let mut cost = CostModel::default();
    let sizes = (0..=BENDS).map(|power| 1 << power);
    cost.calibrate(&sizes.map(|it| (it, Seconds(truth(it)).duration())).collect::<Vec<_>>());
    for tokens in (0..20_000).map(|pass| 1 + pass % 4) {
        cost.observe(PassShape { tokens, ..PassShape::ONE_TOKEN }, Seconds(truth(tokens)));
    }
    assert!(cost.further_token(2).0 > 0.015 && cost.further_token(100).0 < 0.002);
    assert!((cost.overhead().0 / 0.32 - 1.0).abs() < 0.2, "{:?}", cost.overhead());
}

#[test]
fn a_prompts_tokens_are_priced_apart_from_those_that_need_logits() {
    let truth = |it: PassShape| 0.02 + 3e-4 * it.tokens as f32 - 2e-4 * it.prefill as f32;
    let shape = |pass| {
        let prefill = pass * 37 % 500;
        PassShape { tokens: 300 + pass * 53 % 200 + prefill, prefill, ..PassShape::ONE_TOKEN }
    };
    let cost = fitted(shape, truth);
    assert_near(cost.prefill_token().0, 1e-4);
    assert!((cost.further_token(400).0 / 3e-4 - 1.0).abs() < 0.05);
}

#[test]
fn a_pass_that_is_larger_than_any_before_is_believed_however_long_it_took() {
    let mut cost = fitted(|_| PassShape::ONE_TOKEN, |_| 0.02);
    let large = PassShape { tokens: cost.largest_safe_pass(), ..PassShape::ONE_TOKEN };
    cost.observe(large, Seconds(5.0));
    assert!(cost.time(large) > Seconds(3.0) && cost.largest_safe_pass() == 4 * large.tokens);
}

#[test]
fn the_line_can_bend_as_late_as_256_tokens() {
    let truth = |it: PassShape| 0.02 + 1e-3 * (it.tokens + it.tokens.min(256)) as f32;
    let cost =
        fitted(|pass| PassShape { tokens: 1 + pass * 37 % 600, ..PassShape::ONE_TOKEN }, truth);
    assert!((1.7e-3..2.3e-3).contains(&cost.further_token(200).0), "{:?}", cost.further_token(200));
    assert!((0.8e-3..1.2e-3).contains(&cost.further_token(300).0), "{:?}", cost.further_token(300));
}

#[test]
fn passes_of_less_than_a_millisecond_are_learned_too() {
    let cost = fitted(|_| PassShape::ONE_TOKEN, |_| 5e-4);
    assert_near(cost.time(PassShape::ONE_TOKEN).0, 5e-4);
}

#[test]
fn a_prompts_tokens_are_priced_like_others_again_after_a_long_time_with_no_prompt() {
    let truth = |it: PassShape| 0.02 + 3e-4 * it.tokens as f32 - 2e-4 * it.prefill as f32;
    let shape = |pass: usize| PassShape { tokens: 300 + pass * 53 % 200, ..PassShape::ONE_TOKEN };
    let mut cost = fitted(|pass| PassShape { prefill: pass * 37 % 300, ..shape(pass) }, truth);
    assert!(cost.prefill_token().0 < 1.5e-4);
    (0..6_000).map(shape).for_each(|it| cost.observe(it, Seconds(truth(it))));
    assert_near(cost.prefill_token().0, 3e-4);
}

/// How far the fit is out on the ratio of two passes' times, if the machine slows whenever passes have more drafts.
fn error_under_drift() -> f32 {
    let mut cost = CostModel::default();
    for pass in 0..1_000 {
        let wave = (pass as f32 / 40.0).sin();
        let tokens = (60.0 + 15.0 * wave) as usize + pass * 37 % 23;
        let speed = (1.0 + 0.25 * wave) * (0.95 + 0.01 * (pass * 7 % 11) as f32);
        let time = Seconds((0.3 + 2e-3 * tokens as f32) * speed);
        cost.observe(PassShape { tokens, ..PassShape::ONE_TOKEN }, time);
    }
    let time = |tokens| cost.time(PassShape { tokens, ..PassShape::ONE_TOKEN });
    (time(90) / time(50) - 0.48 / 0.4).abs()
}

/// A fit that does not follow drift is out by 0.7.
#[test]
fn drift_adds_under_a_quarter_to_what_drafts_seem_to_cost() {
    let error = error_under_drift();
    assert!(error < 0.05, "some drift was put down to the drafts: {error}");
}

#[test]
fn a_noisy_machine_does_not_lead_a_fit_astray_that_began_with_the_wrong_shape() {
    let mut cost = CostModel::default();
    let sizes = [1, 2, 4, 8, 16, 32, 64, 128, 256];
    cost.calibrate(&sizes.map(|it| (it, Duration::from_millis(30 + 9 * it as u64))));
    let truth = |it: PassShape| 0.03 + 0.045 * (it.tokens as f32).sqrt();
    let shape = |pass: usize| {
        let streams = (pass / 12).min(16);
        let prefill = if pass < 400 || pass % 40 < 4 { 40 - 2 * streams + pass % 7 } else { 0 };
        PassShape { tokens: streams + prefill, prefill, ..PassShape::plain(streams, 450 * streams) }
    };
    for pass in 0..5_000 {
        let speed =
            (1.0 + 0.2 * (pass as f32 / 30.0).sin()) * (0.8 + 0.04 * (pass * 7 % 11) as f32);
        cost.observe(shape(pass), Seconds(truth(shape(pass)) * speed));
        let error = cost.time(shape(pass)).0 / truth(shape(pass));
        assert!(pass < 64 || (0.6..1.5).contains(&error), "{error} after {pass} passes");
    }
}

#[test]
fn a_token_deep_in_a_text_is_dear_until_a_pass_has_shown_its_price() {
    for pair in [0.0, 3e-7] {
        let truth = |it: PassShape| 0.02 + 1e-3 * it.tokens as f32 + pair * it.far_pairs() as f32;
        let prompt = |pass: usize| PassShape {
            tokens: 1 + pass % 90,
            prefill: pass % 90,
            ..PassShape::ONE_TOKEN
        };
        let mut cost = fitted(prompt, truth);
        assert_eq!(cost.attention(1_000), Seconds::ZERO);
        assert!(cost.in_tokens(cost.attention(60_000)) >= 10);
        let deep = PassShape { far: [59_000.0, 0.0], ..prompt(20) };
        cost.observe(deep, Seconds(truth(deep)));
        assert_eq!(cost.in_tokens(cost.attention(60_000)), if pair > 0.0 { 18 } else { 0 });
    }
}
