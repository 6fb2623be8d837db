//! Explains why a pass did not take the time that was expected.
//!
//! Errors that fall on both sides are noise. Errors that keep to one side show that the machine's speed is
//! drifting, or, if they are large, that it has jumped. A large error by itself may be a pause of the process, so
//! it is believed only as far as such errors have recurred.

use crate::seconds::Seconds;

/// A pass is an outlier if it takes this many times longer or shorter than was expected.
pub(super) const OUTLIER: f32 = 1.5;
/// This many outliers in a row, all on one side, show that the machine's speed has jumped.
const LASTING_PASSES: usize = 8;
/// If they are further out than this many times, the fit is wrong and the machine is not to blame.
const GREATEST_JUMP: f32 = 20.0;
/// The share of the difference by which one pass moves the estimates of the machine's noise.
const NOISE_SMOOTHING: f32 = 0.01;
/// Those estimates begin as if this many passes had taken just what was expected.
const PRIOR_PASSES: f32 = 7.0;
/// Noise reaches this many times the mean shortfall, which is two standard deviations if it is normal.
const NOISE_SHORTFALLS: f32 = 5.0;
/// The share of the difference by which one pass moves the mean of the latest errors.
const BIAS_SMOOTHING: f32 = 0.1;
/// By chance, that mean is often this share of the errors' mean size.
const CHANCE_BIAS: f32 = 0.4;
/// Errors are taken to be at least this large, so that the fit's own small errors do not look like drift.
const LEAST_SPREAD: f32 = 0.01;
/// The unrest that each further unit of that share shows.
const UNREST_A_BIAS: f32 = 0.7;
/// The share of the unrest that lasts until the next pass.
const UNREST_KEPT: f32 = 0.98;
/// The unrest of a machine that seems steady.
pub(super) const LEAST_UNREST: f32 = 0.01;

/// What to learn from one pass.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lesson {
    /// How much of its time it counts for.
    pub(super) time: Seconds,
    /// The factor by which the machine's speed has just jumped, which is nearly always 1.
    pub(super) jump: f32,
    /// How far that speed may have drifted since the last pass, as a share of one pass's noise. It is also about
    /// the share of this pass's error that is put down to drift. `None` for a pass that says nothing of drift.
    pub(super) unrest: Option<f32>,
    /// It is an outlier by being slow. Such an error is not noise, so it counts in full however long the pass.
    pub(super) has_overrun: bool,
}

impl Lesson {
    /// For an outlier, or a pass of a new kind. Its error is the fit's, however large, since drift is gradual.
    pub(super) fn at_face_value(time: Seconds) -> Self {
        Self { time, jump: 1.0, unrest: None, has_overrun: false }
    }
}

#[derive(Debug, Default)]
pub(super) struct Surprises {
    passes: u32,
    /// The mean share by which passes have been quicker than expected, with the slower ones counted as zero.
    /// It measures the machine's noise in a way that costly drafts cannot inflate.
    shortfall: f32,
    /// The mean of the latest errors, and the mean of their sizes.
    bias: f32,
    spread: f32,
    /// As in [`Lesson`].
    unrest: f32,
    /// For each of the latest outliers in a row, its time divided by what was expected.
    outliers: Vec<f32>,
    /// How much longer than an outlier a pass may take, and still count in full.
    overrun: Seconds,
}

impl Surprises {
    /// The share by which a pass is often longer or shorter than expected, by chance.
    pub(super) fn noise(&self) -> f32 {
        (NOISE_SHORTFALLS * self.shortfall).min(OUTLIER - 1.0)
    }

    /// Takes in a pass that took this `time`.
    pub(super) fn explain(&mut self, time: Seconds, expected: Seconds) -> Lesson {
        let ratio = time / expected.nonzero();
        self.passes = self.passes.saturating_add(1);
        let rate = NOISE_SMOOTHING.max(1.0 / (self.passes as f32 + PRIOR_PASSES));
        self.shortfall += rate * ((1.0 - ratio).max(0.0) - self.shortfall);
        self.overrun = self.overrun * (1.0 - NOISE_SMOOTHING);
        self.outliers.retain(|&earlier| side(earlier) == side(ratio));
        if side(ratio) == 0 {
            let unrest = Some(self.track(ratio - 1.0, rate));
            return Lesson { unrest, ..Lesson::at_face_value(time) };
        }
        self.outliers.push(ratio);
        let jump = self.jump().unwrap_or(1.0);
        let expected = expected * jump;
        let most = expected * OUTLIER + Seconds(0.001) + self.overrun;
        // If passes overrun again and again the fit is too low, so each time lets the next count for more.
        if time > most && self.outliers.len() <= 1 {
            self.overrun = (most - expected) * 2.0;
        }
        Lesson {
            jump,
            has_overrun: time > expected * OUTLIER,
            ..Lesson::at_face_value(time.min(most))
        }
    }

    /// Takes in an ordinary `error`, and returns the unrest. This is Trigg's tracking signal, with a memory.
    fn track(&mut self, error: f32, rate: f32) -> f32 {
        self.bias += BIAS_SMOOTHING * (error - self.bias);
        self.spread += rate * (error.abs() - self.spread);
        let shown = (self.bias.abs() / self.spread.max(LEAST_SPREAD) - CHANCE_BIAS) * UNREST_A_BIAS;
        self.unrest = shown.max(self.unrest * UNREST_KEPT).clamp(LEAST_UNREST, 1.0);
        self.unrest
    }

    /// The factor by which the latest outliers are out, once there are enough of them.
    fn jump(&mut self) -> Option<f32> {
        if self.outliers.len() < LASTING_PASSES {
            return None;
        }
        self.outliers.sort_by(f32::total_cmp);
        let median = std::mem::take(&mut self.outliers)[LASTING_PASSES / 2];
        // An early fit can expect a pass to take no time at all. No factor mends that, and trying one after
        // another would make every other price infinite.
        (GREATEST_JUMP.recip()..=GREATEST_JUMP).contains(&median).then_some(median)
    }
}

/// 1 for a pass that is an outlier by being slow, -1 for one that is quick, and 0 for any other.
fn side(ratio: f32) -> i8 {
    i8::from(ratio > OUTLIER) - i8::from(ratio < OUTLIER.recip())
}
