//! The time per token of all the streams together, and how it changed during a trial.

use serde::{Deserialize, Serialize};

use super::statistics::ratio;
use crate::client::Exchange;

pub(super) const SLICE_S: f64 = 0.5;
const WINDOW_S: f64 = 10.0;

/// Totals for each half second, from the start of the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    /// Tokens that arrived in each slice, other than a reply's first.
    pub(super) tokens: Vec<u32>,
    /// How long streams spent waiting for such tokens in each slice, all added up.
    pub(super) waiting_s: Vec<f64>,
}

impl Timeline {
    /// Covers the whole slices before `end_s`. A stall is spread over the slices that it spans.
    pub(super) fn of(exchanges: &[Exchange], end_s: f64) -> Self {
        let slices = (end_s / SLICE_S) as usize;
        let mut timeline = Self { tokens: vec![0; slices], waiting_s: vec![0.0; slices] };
        for exchange in exchanges {
            let times: Vec<f64> = exchange.arrivals.iter().map(|at| at.as_secs_f64()).collect();
            let [first, .., last] = times[..] else { continue };
            for time in &times[1..] {
                if let Some(tokens) = timeline.tokens.get_mut((time / SLICE_S) as usize) {
                    *tokens += 1;
                }
            }
            for (slice, waiting) in timeline.waiting_s.iter_mut().enumerate() {
                let start = slice as f64 * SLICE_S;
                *waiting += (last.min(start + SLICE_S) - first.max(start)).max(0.0);
            }
        }
        timeline
    }

    /// The mean time per token in each whole 10 s window.
    pub(super) fn windows_ms(&self) -> Vec<f64> {
        let slices = (WINDOW_S / SLICE_S) as usize;
        let windows = self.waiting_s.chunks_exact(slices).zip(self.tokens.chunks_exact(slices));
        // A window with no token at all counts as if it had one, so that it shows as the worst.
        let mean = |(waiting, tokens): (&[f64], &[u32])| {
            1e3 * waiting.iter().sum::<f64>() / f64::from(tokens.iter().sum::<u32>().max(1))
        };
        windows.map(mean).collect()
    }

    /// The highest ratio of one of these windows to `base`'s at the same time.
    ///
    /// If `base` ended sooner, the remaining windows are compared with its last one.
    pub(super) fn worst_window_over(&self, base: &Self) -> Option<f64> {
        let base = base.windows_ms();
        let base = base.iter().chain(std::iter::repeat(base.last()?));
        self.windows_ms().iter().zip(base).map(|(&this, &base)| ratio(this, base)).reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::tests::timed;

    #[test]
    fn a_stall_counts_against_the_window_in_which_it_happens() {
        let every_50_ms = || (0..=600).map(|token| token * 50);
        let steady = Timeline::of(&[timed(0, every_50_ms())], 30.0);
        let stalled = every_50_ms().filter(|at| !(15_000..20_000).contains(at));
        let stalled = Timeline::of(&[timed(0, stalled)], 30.0);
        let rounded: Vec<f64> = stalled.windows_ms().into_iter().map(f64::round).collect();
        assert_eq!(rounded, [50.0, 100.0, 50.0]);
        assert_eq!(stalled.worst_window_over(&steady), Some(2.0));
    }
}
