//! Percentiles and ratios, as every figure states them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Percentiles {
    pub(super) p50: f64,
    pub(super) p90: f64,
    pub(super) p99: f64,
    pub(super) max: f64,
}

/// Durations, sorted from the shortest.
pub(super) struct Sample(Vec<Duration>);

impl Sample {
    pub(super) fn of(times: impl IntoIterator<Item = Duration>) -> Self {
        let mut times: Vec<_> = times.into_iter().collect();
        times.sort_unstable();
        Self(times)
    }

    pub(super) fn percentiles(&self) -> Percentiles {
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| self.percentile(percent));
        Percentiles { p50, p90, p99, max }
    }

    /// By nearest rank, so that it is a time that some stream really had. In milliseconds.
    pub(super) fn percentile(&self, percent: usize) -> f64 {
        at_percentile(&self.0, percent).copied().map_or(0.0, milliseconds)
    }
}

/// The item of that nearest rank, among some that are sorted from the least.
pub(super) fn at_percentile<T>(sorted: &[T], percent: usize) -> Option<&T> {
    sorted.get((sorted.len() * percent).div_ceil(100).max(1) - 1)
}

pub(super) fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

/// Divides, but gives zero for a denominator of zero, since JSON has no infinity.
pub(super) fn ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_of_a_thousand_streams_has_ten_above_it() {
        let spread = Sample::of((1..=1_000).rev().map(Duration::from_millis)).percentiles();
        assert_eq!(spread, Percentiles { p50: 500.0, p90: 900.0, p99: 990.0, max: 1_000.0 });
    }
}
