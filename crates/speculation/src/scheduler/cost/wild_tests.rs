//! The fit on a machine so crowded that the times of its passes mean next to nothing.

use model::noise::hash;

use super::*;

/// The most that any pass was expected to take, as a multiple of the longest that had been timed.
fn worst_estimate(seed: u64) -> f32 {
    let mut draws = (0..).map(|it| hash(seed, it) as f32 / u64::MAX as f32);
    let mut draw = || draws.next().unwrap();
    let (fixed, spread, stalls) = (1e-5 * 1e3_f32.powf(draw()), 4.0 * draw(), 0.3 * draw());
    let (mut cost, mut speed, mut longest, mut worst) = (CostModel::default(), 1.0, 0.0, 0.0);
    for _ in 0..400 {
        let streams = 1 + (30.0 * draw() * draw()) as usize;
        let prefill = if draw() < 0.3 { 2_000_f32.powf(draw()) as usize } else { 0 };
        let tokens = streams + prefill + (40.0 * draw() * draw()) as usize;
        let context = (streams as f32 * 400.0 * draw()) as usize;
        let shape = PassShape { tokens, prefill, streams, context, ..PassShape::ONE_TOKEN };
        if draw() < 0.03 {
            speed = 30_f32.powf(draw());
        }
        let stall = if draw() < stalls { 1e-3 * 1e3_f32.powf(draw()) } else { 0.0 };
        let time = (fixed + 2e-5 * tokens as f32) * speed * (spread * draw()).exp() + stall;
        cost.observe(shape, Seconds(time));
        longest = time.max(longest);
        let share = cost.time(shape).0 / longest;
        worst = if share.is_nan() { f32::INFINITY } else { share.max(worst) };
    }
    worst
}

#[test]
fn no_times_make_the_estimates_run_away() {
    for seed in 0..1_000 {
        let worst = worst_estimate(seed);
        assert!(worst < 1e4, "{worst} times the longest pass, with seed {seed}");
    }
}
