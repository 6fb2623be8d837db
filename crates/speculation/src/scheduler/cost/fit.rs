//! Least squares with a fading memory, whose last term may wander from one observation to the next.
//!
//! This is a Kalman filter in information form. Priors are added only when it is solved, so they do not fade.

/// The sums of the normal equations, for `N` terms.
#[derive(Debug)]
pub(super) struct Evidence<const N: usize> {
    moments: [[f64; N]; N],
    targets: [f64; N],
}

/// What a term is taken to be where the evidence says nothing about it, and how many observations that is worth.
#[derive(Clone, Copy)]
pub(super) struct Prior {
    pub(super) value: f64,
    pub(super) weight: f64,
}

impl<const N: usize> Default for Evidence<N> {
    fn default() -> Self {
        Self { moments: [[0.0; N]; N], targets: [0.0; N] }
    }
}

impl<const N: usize> Evidence<N> {
    /// Notes that the terms, each multiplied by its feature, added up to `target`.
    pub(super) fn add(&mut self, features: [f64; N], target: f64, weight: f64) {
        for (row, feature) in features.into_iter().enumerate() {
            self.targets[row] += weight * feature * target;
            for (moment, other) in self.moments[row].iter_mut().zip(features) {
                *moment += weight * feature * other;
            }
        }
    }

    /// Keeps this `share` of the weight of all that has been observed.
    pub(super) fn fade(&mut self, share: f64) {
        self.moments.iter_mut().flatten().chain(&mut self.targets).for_each(|sum| *sum *= share);
    }

    /// Lets the last term take a random step. That it has not moved is worth observations of this `weight`.
    pub(super) fn wander(&mut self, weight: f64) {
        let (last, target) = (self.moments[N - 1], self.targets[N - 1]);
        self.add(last, target, -(last[N - 1] + weight).max(f64::MIN_POSITIVE).recip());
    }

    /// Gauss-Jordan elimination. The matrix is positive definite, so it needs no pivoting.
    pub(super) fn solve(&self, priors: [Prior; N]) -> [f64; N] {
        let (mut matrix, mut targets) = (self.moments, self.targets);
        for (row, Prior { value, weight }) in priors.into_iter().enumerate() {
            matrix[row][row] += weight;
            targets[row] += weight * value;
        }
        for pivot in 0..N {
            for row in (0..N).filter(|&row| row != pivot) {
                let ratio = matrix[row][pivot] / matrix[pivot][pivot];
                matrix[row] = std::array::from_fn(|column| {
                    matrix[row][column] - ratio * matrix[pivot][column]
                });
                targets[row] -= ratio * targets[pivot];
            }
        }
        std::array::from_fn(|row| targets[row] / matrix[row][row])
    }
}
