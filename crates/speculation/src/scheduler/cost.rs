//! What a pass costs, learned by timing passes. Nobody tells the scheduler.
//!
//! The model is a line in the pass's tokens and its context, which may bend at each power of two: a
//! dense model on a CPU does eight tokens in the time of one, and pays for each only after that. A
//! mixture of experts bends the other way: each of its first tokens brings new experts to be read, and
//! later tokens find them read already.
//!
//! The bends are fitted by ridge regression. Wherever recent passes say nothing about one, it returns to
//! what was measured at start-up, or to zero if nothing was. Otherwise an anchor that had run only small
//! passes would price large ones by them, and so never run one and learn better.

use std::time::Duration;

use model::DraftWork;

use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::verify::{PassPlan, TokenCounts};

/// How much of its weight an old pass keeps when a new one is timed.
const MEMORY: f64 = 0.998;
/// The line may bend at 2, 4, and so on, this many times.
const BENDS: usize = 8;
/// A constant, tokens and context.
const LINE_TERMS: usize = 3;
/// Two terms follow those: what a prompt's token and a stream's own token cost beyond a draft token.
const FIRST_BEND: usize = LINE_TERMS + 2;
const TERMS: usize = FIRST_BEND + BENDS;
/// Tokens and context are counted in these units, so that the terms are of like size.
const TOKEN_UNIT: f64 = 100.0;
const CONTEXT_UNIT: f64 = 50_000.0;
/// Streams have a smaller unit, so the ridge holds their term less. While passes have no drafts, a draft token
/// is then priced like a prompt's. If it were priced like a stream's, none would pay, and the fit could not learn.
const STREAM_UNIT: f64 = 20.0;
/// Holds a term of the line where it was while the passes seen say nothing about it.
const INERTIA: f64 = 1e-4;
/// Any other term is drawn towards its prior value, as if by this many passes.
const RIDGE: f64 = 2.0;
/// The same at start-up, when there is one pass of each size and the fit must follow it.
const CALIBRATION_RIDGE: f64 = 0.01;
/// Until this many passes have been timed, no draft is priced by the fit.
const SETTLED_AFTER: u32 = 8;
/// A pass is an outlier if it takes this many times longer or shorter than was expected.
const OUTLIER: f32 = 1.5;
/// This many outliers in a row, all on one side, show that the machine's speed has changed.
const LASTING_PASSES: usize = 8;
/// If they are further out than this many times, the fit is wrong and the machine is not to blame.
const GREATEST_CHANGE: f32 = 20.0;
/// The share of the difference by which one pass moves the estimate of the machine's noise.
const NOISE_SMOOTHING: f32 = 0.01;
/// Noise reaches this many times the mean shortfall, which is two standard deviations if it is normal.
const NOISE_SHORTFALLS: f32 = 5.0;
/// The share of a pass's error that is put down to a drift in the machine's speed, as far as it is within the noise.
const DRIFT_SMOOTHING: f32 = 0.2;
/// Until this many passes have been timed, an error is more likely the fit's than the machine's.
const DRIFT_AFTER: u32 = 64;
/// Until drafts show otherwise, a draft token costs at most this share of a decoded one. It needs the same
/// arithmetic, but no further read of the weights or of a KV cache. On a busy CPU the share is about 0.65.
const DEAREST_DRAFT: f64 = 0.75;
/// Each pass with hardly any drafts adds this many passes' weight to that belief, while the fit contradicts it.
const OPTIMISM: f64 = 0.1;
/// No token is taken to cost less.
const CHEAPEST_TOKEN: Seconds = Seconds(1e-7);

/// What a pass's cost depends on.
#[derive(Clone, Copy, Debug)]
pub(super) struct PassShape {
    pub(super) tokens: usize,
    /// How many of them need no logits.
    pub(super) prefill: usize,
    /// How many of them are the first in a stream's tree. Each also pays for reaching its KV cache, and for sampling.
    pub(super) streams: usize,
    pub(super) context: usize,
}

impl PassShape {
    pub(super) const ONE_TOKEN: Self = Self { tokens: 1, prefill: 0, streams: 1, context: 0 };

    pub(super) fn of(plan: &PassPlan) -> Self {
        let prefill = plan.batch.iter().map(|it| it.tokens.len() - usize::from(it.samples)).sum();
        let streams = plan.batch.iter().filter(|segment| segment.samples).count();
        Self { tokens: plan.tokens(), prefill, streams, context: plan.context_tokens() }
    }

    /// A pass that gives each of these streams one token.
    pub(super) fn decoding<'a>(streams: impl Iterator<Item = &'a Stream> + Clone) -> Self {
        let (tokens, context) = (streams.clone().count(), streams.map(|it| *it.cached).sum());
        Self { tokens, prefill: 0, streams: tokens, context }
    }

    pub(super) fn counted(counts: &TokenCounts) -> Self {
        let tokens = counts.prompt + counts.decode + counts.drafts();
        Self { tokens, prefill: counts.prompt, streams: counts.decode, context: counts.context }
    }

    pub(super) fn drafted(work: DraftWork) -> Self {
        let DraftWork { tokens, paths, context } = work;
        Self { tokens, prefill: tokens - paths, context, ..Self::ONE_TOKEN }
    }

    fn features(self) -> [f64; TERMS] {
        let tokens = self.tokens as f64;
        std::array::from_fn(|term| match term {
            0 => 1.0,
            1 => tokens / TOKEN_UNIT,
            2 => self.context as f64 / CONTEXT_UNIT,
            3 => self.prefill as f64 / TOKEN_UNIT,
            4 => self.streams.saturating_sub(1) as f64 / STREAM_UNIT,
            _ => (tokens / f64::from(1 << (term - FIRST_BEND)) - 1.0).clamp(0.0, 1.0),
        })
    }
}

#[derive(Debug, Default)]
pub(super) struct CostModel {
    moments: [[f64; TERMS]; TERMS],
    targets: [f64; TERMS],
    terms: [f64; TERMS],
    /// The terms that fitted the passes at start-up.
    prior: [f64; TERMS],
    passes: u32,
    largest_pass: usize,
    /// For each of the latest outliers in a row, its time divided by what was expected.
    outliers: Vec<f32>,
    /// The mean share by which passes have been quicker than expected, with the slower ones counted as zero.
    /// It measures the machine's noise in a way that costly drafts cannot inflate.
    shortfall: f32,
    /// How much longer than an outlier a pass may take, and still count in full.
    overrun: Seconds,
    /// The logarithm of the factor by which all that has been learned is scaled, for the machine's present speed.
    drift: f32,
}

impl CostModel {
    pub(super) fn is_settled(&self) -> bool {
        self.passes >= SETTLED_AFTER
    }

    /// The fit is not believed far beyond the passes that it has seen, so that a cold anchor with a
    /// slow model never stalls its streams.
    pub(super) fn largest_safe_pass(&self) -> usize {
        4 * self.largest_pass.max(16)
    }

    pub(super) fn time(&self, shape: PassShape) -> Seconds {
        Seconds(self.fitted(shape.features()).max(0.0) as f32)
    }

    fn fitted(&self, features: [f64; TERMS]) -> f64 {
        features.into_iter().zip(self.terms).map(|(feature, term)| feature * term).sum()
    }

    /// The share by which a pass is often longer or shorter than expected, by chance.
    pub(super) fn noise(&self) -> f32 {
        (NOISE_SHORTFALLS * self.shortfall).min(OUTLIER - 1.0)
    }

    /// Whether passes of this shape often take as long or as short a `time` by chance.
    pub(super) fn is_within_noise(&self, shape: PassShape, time: Seconds) -> bool {
        (time / self.time(shape).nonzero() - 1.0).abs() <= self.noise()
    }

    /// What one more draft token adds to a pass of `tokens`.
    pub(super) fn further_token(&self, tokens: usize) -> Seconds {
        let bend = tokens.max(1).ilog2() as usize;
        let bent =
            self.terms.get(FIRST_BEND + bend).map_or(0.0, |term| term / f64::from(1 << bend));
        Seconds((self.terms[1] / TOKEN_UNIT + bent) as f32).max(CHEAPEST_TOKEN)
    }

    /// What some draft `tokens` of this total `price` take of the reserve against wrong prices. The fit is least
    /// sure where it says that further tokens are nearly free, so none counts for less than a prompt's.
    pub(super) fn at_risk(&self, tokens: usize, price: Seconds) -> Seconds {
        price.max(self.prefill_token() * tokens as f32)
    }

    /// The least that one more draft token adds to any pass of `tokens` or more.
    pub(super) fn cheapest_further_token(&self, tokens: usize) -> Seconds {
        let sizes = (0..=BENDS).map(|bend| tokens.max(1 << bend));
        sizes.map(|size| self.further_token(size)).fold(Seconds::FOREVER, Seconds::min)
    }

    /// What a token of a long prompt costs.
    pub(super) fn prefill_token(&self) -> Seconds {
        Seconds(((self.terms[1] + self.terms[3]) / TOKEN_UNIT) as f32).max(CHEAPEST_TOKEN)
    }

    /// What a large pass costs apart from its tokens, such as reading every weight once.
    pub(super) fn overhead(&self) -> Seconds {
        let tokens = 1 << BENDS;
        self.time(PassShape { tokens, ..PassShape::ONE_TOKEN })
            - self.further_token(tokens) * tokens as f32
    }

    /// What a cached token adds to a pass.
    pub(super) fn context_token(&self) -> Seconds {
        Seconds((self.terms[2] / CONTEXT_UNIT).max(0.0) as f32)
    }

    /// Takes in the tokens and the time of each pass that was run at start-up, smallest first.
    pub(super) fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        for &(tokens, time) in passes {
            self.observe(PassShape { tokens, ..PassShape::ONE_TOKEN }, time.into());
        }
        self.solve(CALIBRATION_RIDGE);
        self.prior = self.terms;
    }

    pub(super) fn observe(&mut self, shape: PassShape, mut time: Seconds) {
        if self.is_settled() && shape.tokens <= self.largest_pass {
            let ratio = time / self.time(shape).nonzero();
            let rate = NOISE_SMOOTHING.max(1.0 / self.passes as f32);
            self.shortfall += rate * ((1.0 - ratio).max(0.0) - self.shortfall);
            self.follow_change_of_speed(ratio);
            self.follow_drift(ratio);
            time = self.believed(time, self.time(shape));
        }
        self.passes = self.passes.saturating_add(1);
        self.largest_pass = self.largest_pass.max(shape.tokens);
        let features = shape.features();
        for (row, feature) in features.into_iter().enumerate() {
            self.targets[row] = MEMORY * self.targets[row] + feature * f64::from(time);
            for (moment, other) in self.moments[row].iter_mut().zip(features) {
                *moment = MEMORY * *moment + feature * other;
            }
        }
        self.solve(RIDGE);
    }

    /// Draws the fit towards [`DEAREST_DRAFT`], if it prices a draft token for each stream of this pass above
    /// that. At such a price no draft is verified, so no later pass would show that the price is wrong.
    pub(super) fn doubt_dear_drafts(&mut self, shape: PassShape) {
        let plain = PassShape { tokens: shape.streams, prefill: 0, ..shape }.features();
        let drafted = PassShape { tokens: shape.tokens + shape.streams, ..shape }.features();
        let undrafted = shape.features();
        let excess: [f64; TERMS] =
            std::array::from_fn(|it| drafted[it] - undrafted[it] - DEAREST_DRAFT * plain[it]);
        if self.fitted(excess) > 0.0 {
            for (row, feature) in self.moments.iter_mut().zip(excess) {
                for (moment, other) in row.iter_mut().zip(excess) {
                    *moment += OPTIMISM * feature * other;
                }
            }
        }
    }

    /// How much of its `time` a pass counts for. One that overruns says little about the model, since the
    /// process may have been stopped. But if passes overrun again and again the fit is too low, so each time
    /// lets the next count for more. Overruns in a row count as one time, until they have scaled the fit.
    fn believed(&mut self, time: Seconds, expected: Seconds) -> Seconds {
        let most = expected * OUTLIER + Seconds(0.001) + self.overrun;
        if time > most && self.outliers.len() <= 1 {
            self.overrun = (most - expected) * 2.0;
        }
        self.overrun = self.overrun * (1.0 - NOISE_SMOOTHING);
        time.min(most)
    }

    /// Scales all that has been learned if the machine has become much slower or faster. The regression
    /// alone would take over a thousand passes to follow. A pass has taken `ratio` times what was expected.
    fn follow_change_of_speed(&mut self, ratio: f32) {
        let side = |ratio: f32| i8::from(ratio > OUTLIER) - i8::from(ratio < OUTLIER.recip());
        self.outliers.retain(|&earlier| side(earlier) == side(ratio));
        self.outliers.extend((side(ratio) != 0).then_some(ratio));
        if self.outliers.len() < LASTING_PASSES {
            return;
        }
        self.outliers.sort_by(f32::total_cmp);
        let median = std::mem::take(&mut self.outliers)[LASTING_PASSES / 2];
        // An early fit can expect a pass to take no time at all. No factor mends that, and trying one after
        // another would make every other price infinite.
        if !(GREATEST_CHANGE.recip()..=GREATEST_CHANGE).contains(&median) {
            return;
        }
        // The prior is not scaled, since a gradual recovery would never scale it back.
        for value in self.targets.iter_mut().chain(&mut self.terms) {
            *value *= f64::from(median);
        }
    }

    /// Follows the lesser changes of speed that a shared machine has from one minute to the next. The regression
    /// would put them down to whatever the passes held meanwhile, and could then price drafts out of the passes
    /// that would correct it. An overrun counts only up to the noise, so that it is still blamed on its drafts.
    fn follow_drift(&mut self, ratio: f32) {
        if self.passes < DRIFT_AFTER || !(OUTLIER.recip()..=OUTLIER).contains(&ratio) {
            return;
        }
        let step = DRIFT_SMOOTHING * (ratio - 1.0).clamp(-self.noise(), self.noise());
        // The fit's own errors look like drift too, and would lead it astray if their sum had no bound.
        let drift = (self.drift * MEMORY as f32 + step).clamp(-OUTLIER.ln(), OUTLIER.ln());
        let factor = f64::from(drift - std::mem::replace(&mut self.drift, drift)).exp();
        for value in self.targets.iter_mut().chain(&mut self.terms).chain(&mut self.prior) {
            *value *= factor;
        }
    }

    /// Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting.
    fn solve(&mut self, ridge: f64) {
        let (mut matrix, mut targets) = (self.moments, self.targets);
        for row in 0..TERMS {
            let (pull, towards) = if row < LINE_TERMS {
                (INERTIA, self.terms[row])
            } else {
                (ridge, self.prior[row])
            };
            matrix[row][row] += pull;
            targets[row] += pull * towards;
        }
        for pivot in 0..TERMS {
            for row in (0..TERMS).filter(|&row| row != pivot) {
                let ratio = matrix[row][pivot] / matrix[pivot][pivot];
                matrix[row] = std::array::from_fn(|column| {
                    matrix[row][column] - ratio * matrix[pivot][column]
                });
                targets[row] -= ratio * targets[pivot];
            }
        }
        self.terms = std::array::from_fn(|row| targets[row] / matrix[row][row]);
    }
}

#[cfg(test)]
mod tests;
