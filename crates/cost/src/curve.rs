//! What a real model's passes were measured to cost. Unlike a cost profile, this is not a straight
//! line: a CPU's pass is nearly free up to a few tokens, and a mixture of experts flattens later on.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A machine that drifts reaches a new speed after this many passes.
const DRIFT_PASSES: u64 = 100;

/// The time of a pass by its size, at one typical length of context.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Curve {
    /// How many streams each decoded one token, and the seconds that took. Both increase.
    points: Vec<(f64, f64)>,
    /// What a draft token costs, in decoded tokens.
    draft_weight: f64,
    /// What a token of a prompt costs, likewise. It needs no logits, so it is cheaper.
    prompt_weight: f64,
    /// What each cached token adds, if the points leave that out.
    context_token: Duration,
    /// The greatest share by which one pass is quicker or slower than the curve says.
    noise: f64,
    /// The greatest share by which the machine's speed wanders, over many passes.
    #[serde(skip)]
    drift: f64,
    /// Fixes the noise and the drift.
    #[serde(skip)]
    seed: u64,
}

impl Curve {
    /// A curve through two or more measured passes, smallest first, in each of which that many
    /// streams decoded one token. Draft and prompt tokens cost the same as decoded ones until they
    /// are fitted.
    pub fn new(passes: impl IntoIterator<Item = (usize, Duration)>) -> Self {
        // Noise can make a larger pass seem quicker, and the curve must be invertible.
        let rising = |longest: &mut f64, (streams, time): (usize, Duration)| {
            *longest = time.as_secs_f64().max(1.001 * *longest);
            Some((streams as f64, *longest))
        };
        let points: Vec<_> = passes.into_iter().scan(f64::EPSILON, rising).collect();
        assert!(points.len() >= 2, "a curve needs two points");
        Self {
            points,
            draft_weight: 1.0,
            prompt_weight: 1.0,
            context_token: Duration::ZERO,
            noise: 0.0,
            drift: 0.0,
            seed: 0,
        }
    }

    /// The same curve, for passes that also take this long for each cached token.
    pub fn with_context_cost(self, context_token: Duration) -> Self {
        Self { context_token, ..self }
    }

    /// The same curve, for passes whose times are spread evenly over this share above and below it.
    pub fn with_noise(self, noise: f64) -> Self {
        Self { noise, ..self }
    }

    /// The same curve, for a machine whose speed wanders by up to this share in either direction.
    pub fn with_drift(self, drift: f64) -> Self {
        Self { drift, ..self }
    }

    /// The same curve, with another sequence of noise and drift.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// What a model's `number`th pass takes, if its tokens usually take `tokens` and `context` are cached.
    pub(crate) fn imitate(&self, number: u64, tokens: Duration, context: usize) -> Duration {
        let luck = |seed, at| model::noise::hash(seed, at).cast_signed() as f64 / i64::MAX as f64;
        let [from, to] = [0, 1].map(|next| luck(!self.seed, number / DRIFT_PASSES + next));
        let wander = from + (to - from) * (number % DRIFT_PASSES) as f64 / DRIFT_PASSES as f64;
        let factor = (1.0 + self.noise * luck(self.seed, number)) * (1.0 + self.drift * wander);
        (tokens + self.context_token * context as u32).mul_f64(factor)
    }

    /// Learns what draft tokens cost from a large pass that had some.
    pub fn fit_drafts(&mut self, streams: usize, drafts: usize, time: Duration) {
        self.draft_weight = (self.size_of(time) - streams as f64).max(0.0) / drafts as f64;
    }

    /// Learns what prompts cost from a large pass that held nothing else.
    pub fn fit_prompts(&mut self, tokens: usize, time: Duration) {
        self.prompt_weight = self.size_of(time).max(0.0) / tokens as f64;
    }

    /// Makes every pass take `factor` times as long.
    pub fn stretch(&mut self, factor: f64) {
        self.points.iter_mut().for_each(|(_, seconds)| *seconds *= factor);
    }

    /// What a draft token costs, in decoded tokens.
    pub fn draft_weight(&self) -> f64 {
        self.draft_weight
    }

    /// Whether a curve that was read from a file could have been measured.
    pub fn is_sound(&self) -> bool {
        let figures = self.points.iter().flat_map(|&(size, seconds)| [size - 1.0, seconds]);
        let mut figures = figures.chain([self.draft_weight, self.prompt_weight]);
        self.points.len() >= 2
            && self.points.is_sorted_by(|a, b| a.0 + 1.0 <= b.0 && 0.0 < a.1 && a.1 < b.1)
            && figures.all(|figure| (0.0..1e4).contains(&figure))
            && (0.0..1.0).contains(&self.noise)
    }

    /// The time of a pass with so many tokens of each kind.
    pub fn pass(&self, decoded: usize, drafts: usize, prompt: usize) -> Duration {
        self.mean_pass(decoded as f64, drafts as f64, prompt as f64)
    }

    /// The same for numbers that are whole only in each single pass.
    pub fn mean_pass(&self, decoded: f64, drafts: f64, prompt: f64) -> Duration {
        let size = decoded + self.draft_weight * drafts + self.prompt_weight * prompt;
        Duration::from_secs_f64(interpolate(&self.points, size.max(self.points[0].0)))
    }

    /// How many decoded tokens would take this long.
    fn size_of(&self, time: Duration) -> f64 {
        let inverse: Vec<_> = self.points.iter().map(|&(size, time)| (time, size)).collect();
        interpolate(&inverse, time.as_secs_f64())
    }
}

/// Joins the points with straight lines. Beyond the last it follows the slope of their upper half,
/// which noise disturbs less than that of the last two.
fn interpolate(points: &[(f64, f64)], x: f64) -> f64 {
    let last = points.len() - 1;
    let ((x0, y0), (x1, y1)) = match points[1..].iter().position(|point| x <= point.0) {
        Some(below) => (points[below], points[below + 1]),
        None => (points[last / 2], points[last]),
    };
    y0 + (y1 - y0) * (x - x0) / (x1 - x0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_curve_follows_its_measurements_and_prices_each_kind_of_token() {
        let ms = Duration::from_millis;
        let mut curve = Curve::new([(1, ms(50)), (4, ms(49)), (8, ms(80)), (16, ms(160))]);
        let is_near = |time: Duration, expected| time.abs_diff(ms(expected)) < ms(1);
        assert!(is_near(curve.pass(3, 0, 0), 50) && is_near(curve.pass(12, 0, 0), 120));

        curve.fit_drafts(4, 12, ms(100));
        curve.fit_prompts(200, ms(900));
        assert!(is_near(curve.pass(4, 12, 0), 100) && is_near(curve.pass(0, 0, 200), 900));
        assert!(is_near(curve.pass(8, 8, 0), 120), "a draft token costs half of a decoded one");
    }

    #[test]
    fn an_imitated_pass_pays_for_its_context_and_varies_about_the_curve() {
        let ms = Duration::from_millis;
        let curve = Curve::new([(1, ms(50)), (4, ms(60))]).with_context_cost(ms(1)).with_noise(0.1);
        let mut times =
            Vec::from_iter((0..1_000).map(|it| curve.imitate(it, ms(50), 50).as_millis()));
        times.sort_unstable();
        assert_eq!([times[0], times[999]], [90, 109]);
    }
}
