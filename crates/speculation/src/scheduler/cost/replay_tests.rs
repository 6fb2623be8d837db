//! Replays the passes of a real anchor, on a machine whose other work changed their times by a factor of three.

use super::*;

/// The passes that the model may learn from before it is judged.
const WARM_UP: usize = 300;

fn real_passes() -> Vec<(PassShape, f32)> {
    let lines = include_str!("real-passes.txt").lines().filter(|line| !line.starts_with('#'));
    let pass = |line: &str| {
        let figures = Vec::from_iter(line.split(' ').map(|it| it.parse::<usize>().unwrap()));
        let [streams, drafts, prefill, context, microseconds] = figures.try_into().unwrap();
        let tokens = streams + drafts + prefill;
        let shape = PassShape { tokens, prefill, ..PassShape::plain(streams, context) };
        (shape, microseconds as f32 * 1e-6)
    };
    lines.map(pass).collect()
}

/// What `judge` makes of the model before each pass, least first. Each pass's time is multiplied by a `factor`.
fn replay(
    factor: impl Fn(usize) -> f32,
    judge: impl Fn(&CostModel, PassShape, Seconds) -> f32,
) -> Vec<f32> {
    let (mut cost, mut verdicts) = (CostModel::default(), Vec::new());
    for (number, (shape, time)) in real_passes().into_iter().enumerate() {
        let time = Seconds(time * factor(number));
        verdicts.extend((number >= WARM_UP).then(|| judge(&cost, shape, time)));
        cost.observe(shape, time);
    }
    verdicts.sort_by(f32::total_cmp);
    verdicts
}

/// The share by which eight draft tokens lengthen a pass of eight streams.
fn price_of_drafts(cost: &CostModel, _: PassShape, _: Seconds) -> f32 {
    let plain = PassShape::plain(8, 2_000);
    cost.time(PassShape { tokens: 16, ..plain }) / cost.time(plain) - 1.0
}

fn quantile(sorted: &[f32], share: f32) -> f32 {
    sorted[(sorted.len() as f32 * share) as usize]
}

/// The machine is slower in just those stretches in which passes have more drafts, by up to a half.
fn slower_with_drafts() -> impl Fn(usize) -> f32 {
    let drafts =
        Vec::from_iter(real_passes().iter().map(|(it, _)| it.tokens - it.prefill - it.streams));
    move |number| {
        let near = &drafts[number.saturating_sub(40)..drafts.len().min(number + 40)];
        1.0 + (near.iter().sum::<usize>() as f32 / near.len() as f32 / 30.0).min(0.5)
    }
}

#[test]
fn most_real_passes_take_about_what_was_expected() {
    let errors =
        replay(|_| 1.0, |cost, shape, time| (time / cost.time(shape).nonzero()).ln().abs());
    let [usual, large] = [0.5, 0.9].map(|share| quantile(&errors, share));
    assert!(usual < 0.15 && large < 0.45, "{usual} at the median, and {large} at p90");
}

/// The machine became twice as fast during the first ten passes, while only four streams ran.
#[test]
fn drafts_in_a_batch_that_has_yet_to_run_never_seem_free_or_dearer_than_streams() {
    let prices = replay(|_| 1.0, price_of_drafts);
    let (least, most) = (prices[0], prices[prices.len() - 1]);
    assert!(least > 0.1 && most < 0.7, "from {least} to {most}");
}

#[test]
fn further_noise_and_drift_hardly_change_the_price_of_real_drafts() {
    let real = quantile(&replay(|_| 1.0, price_of_drafts), 0.5);
    let noisy = replay(|number| 0.85 + 0.03 * (number * 7 % 11) as f32, price_of_drafts);
    for prices in [noisy, replay(slower_with_drafts(), price_of_drafts)] {
        let price = quantile(&prices, 0.5);
        assert!((price / real - 1.0).abs() < 0.15, "{price}, where it was {real}");
    }
}
