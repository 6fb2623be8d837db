//! What a pass costs, learned by timing passes. Nobody tells the planner.

/// How much of its weight an old pass keeps when a new one is timed.
const MEMORY: f64 = 0.998;
/// Tokens and context are counted in these units, so that the three terms are of like size.
const UNITS: [f64; 3] = [1.0, 100.0, 50_000.0];
/// Holds a term where it was while the passes seen say nothing about it.
const INERTIA: f64 = 1e-4;
/// Until this many passes have been timed, the fit is not believed.
const SETTLED_AFTER: u32 = 8;

/// A least-squares fit of `seconds = a + b * tokens + c * context` to recent passes.
#[derive(Debug, Default)]
pub(crate) struct PassCost {
    moments: [[f64; 3]; 3],
    targets: [f64; 3],
    terms: [f64; 3],
    passes: u32,
}

impl PassCost {
    pub(crate) fn seconds(&self, tokens: usize, context: usize) -> f64 {
        features(tokens, context)
            .iter()
            .zip(self.terms)
            .map(|(x, term)| x * term)
            .sum::<f64>()
            .max(0.0)
    }

    /// What one more token adds to a pass, once that is known.
    pub(crate) fn token_seconds(&self) -> Option<f64> {
        (self.passes >= SETTLED_AFTER).then(|| (self.terms[1] / UNITS[1]).max(1e-7))
    }

    pub(crate) fn observe(&mut self, tokens: usize, context: usize, mut seconds: f64) {
        if self.passes >= SETTLED_AFTER {
            // A pass during which the process was stopped says little about the model.
            seconds = seconds.min(1.5 * self.seconds(tokens, context) + 0.001);
        }
        self.passes = self.passes.saturating_add(1);
        let x = features(tokens, context);
        for row in 0..3 {
            self.targets[row] = MEMORY * self.targets[row] + x[row] * seconds;
            for column in 0..3 {
                self.moments[row][column] = MEMORY * self.moments[row][column] + x[row] * x[column];
            }
        }
        self.solve();
    }

    /// Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting.
    fn solve(&mut self) {
        let (mut matrix, mut targets) = (self.moments, self.targets);
        for row in 0..3 {
            matrix[row][row] += INERTIA;
            targets[row] += INERTIA * self.terms[row];
        }
        for pivot in 0..3 {
            for row in (0..3).filter(|&row| row != pivot) {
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

fn features(tokens: usize, context: usize) -> [f64; 3] {
    [1.0, tokens as f64 / UNITS[1], context as f64 / UNITS[2]]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cost_of_a_token_is_learned_despite_a_pause() {
        let truth = |tokens, context| 0.021 + 63e-6 * tokens as f64 + 117e-9 * context as f64;
        let mut cost = PassCost::default();
        for pass in 0..400 {
            let (tokens, context) = (133 + pass * 37 % 500, 70_000 + pass * 53 % 4_000);
            cost.observe(tokens, context, if pass == 200 { 30.0 } else { truth(tokens, context) });
        }
        assert!((cost.token_seconds().unwrap() / 63e-6 - 1.0).abs() < 0.05);
        assert!((cost.seconds(400, 72_000) / truth(400, 72_000) - 1.0).abs() < 0.01);
    }
}
