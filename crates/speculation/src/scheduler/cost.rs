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
use crate::verify::{PassPlan, TokenCounts};

/// How much of its weight an old pass keeps when a new one is timed.
const MEMORY: f64 = 0.998;
/// The line may bend at 2, 4, and so on, this many times.
const BENDS: usize = 8;
/// A constant, tokens and context; then prefill's difference from other tokens, and the bends.
const LINE_TERMS: usize = 3;
const TERMS: usize = LINE_TERMS + 1 + BENDS;
/// Tokens and context are counted in these units, so that the terms are of like size.
const TOKEN_UNIT: f64 = 100.0;
const CONTEXT_UNIT: f64 = 50_000.0;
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
/// No token is taken to cost less.
const CHEAPEST_TOKEN: Seconds = Seconds(1e-7);

/// What a pass's cost depends on.
#[derive(Clone, Copy, Debug)]
pub(super) struct PassShape {
    pub(super) tokens: usize,
    /// How many of them need no logits.
    pub(super) prefill: usize,
    pub(super) context: usize,
}

impl PassShape {
    pub(super) const ONE_TOKEN: Self = Self { tokens: 1, prefill: 0, context: 0 };

    pub(super) fn of(plan: &PassPlan) -> Self {
        let prefill = plan.batch.iter().map(|it| it.tokens.len() - usize::from(it.samples)).sum();
        Self { tokens: plan.tokens(), prefill, context: plan.context_tokens() }
    }

    pub(super) fn counted(counts: &TokenCounts) -> Self {
        let tokens = counts.prompt + counts.decode + counts.drafts();
        Self { tokens, prefill: counts.prompt, context: counts.context }
    }

    pub(super) fn drafted(work: DraftWork) -> Self {
        Self { tokens: work.tokens, prefill: work.tokens - work.paths, context: work.context }
    }

    fn features(self) -> [f64; TERMS] {
        let tokens = self.tokens as f64;
        std::array::from_fn(|term| match term {
            0 => 1.0,
            1 => tokens / TOKEN_UNIT,
            2 => self.context as f64 / CONTEXT_UNIT,
            3 => self.prefill as f64 / TOKEN_UNIT,
            _ => (tokens / f64::from(1 << (term - 4)) - 1.0).clamp(0.0, 1.0),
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
        let terms = shape.features().into_iter().zip(self.terms);
        Seconds(terms.map(|(feature, term)| feature * term).sum::<f64>().max(0.0) as f32)
    }

    /// What one more draft token adds to a pass of `tokens`.
    pub(super) fn further_token(&self, tokens: usize) -> Seconds {
        let bend = tokens.max(1).ilog2() as usize;
        let bent = self.terms.get(4 + bend).map_or(0.0, |term| term / f64::from(1 << bend));
        Seconds((self.terms[1] / TOKEN_UNIT + bent) as f32).max(CHEAPEST_TOKEN)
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
            self.follow_change_of_speed(time / self.time(shape).nonzero());
            // A pass during which the process was stopped says little about the model.
            time = time.min(self.time(shape) * OUTLIER + Seconds(0.001));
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
mod tests {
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
            context: 70_000 + pass * 53 % 4_000,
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
        for (passes, slowdown, believed) in
            [(7, 5.0, 1.0), (1, 1.0, 1.0), (8, 5.0, 5.0), (8, 1.0, 1.0)]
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
        (0..100).for_each(|_| cost.follow_change_of_speed(1e7));
        assert_near(cost.prefill_token().0, 1e-3);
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
            PassShape { tokens: 300 + pass * 53 % 200 + prefill, prefill, context: 0 }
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
        assert!(
            (1.7e-3..2.3e-3).contains(&cost.further_token(200).0),
            "{:?}",
            cost.further_token(200)
        );
        assert!(
            (0.8e-3..1.2e-3).contains(&cost.further_token(300).0),
            "{:?}",
            cost.further_token(300)
        );
    }

    #[test]
    fn passes_of_less_than_a_millisecond_are_learned_too() {
        let cost = fitted(|_| PassShape::ONE_TOKEN, |_| 5e-4);
        assert_near(cost.time(PassShape::ONE_TOKEN).0, 5e-4);
    }

    #[test]
    fn a_prompts_tokens_are_priced_like_others_again_after_a_long_time_with_no_prompt() {
        let truth = |it: PassShape| 0.02 + 3e-4 * it.tokens as f32 - 2e-4 * it.prefill as f32;
        let shape =
            |pass: usize| PassShape { tokens: 300 + pass * 53 % 200, prefill: 0, context: 0 };
        let mut cost = fitted(|pass| PassShape { prefill: pass * 37 % 300, ..shape(pass) }, truth);
        assert!(cost.prefill_token().0 < 1.5e-4);
        (0..6_000).map(shape).for_each(|it| cost.observe(it, Seconds(truth(it))));
        assert_near(cost.prefill_token().0, 3e-4);
    }
}
