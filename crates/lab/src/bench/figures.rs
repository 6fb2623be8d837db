//! What one trial measured.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::counters::{Audit, Usage};
use super::failover::Failover;
use super::goodput::Attempt;
use super::timeline::Timeline;
use crate::client::Exchange;
use crate::load::Traffic;

const GOOD_FIRST_TOKEN: Duration = Duration::from_secs(2);
pub(super) const GOOD_PER_TOKEN: Duration = Duration::from_millis(40);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Figures {
    /// Of the measured streams.
    pub(super) all: Latencies,
    /// Of those that were private, if any were.
    pub(super) private: Option<Latencies>,
    /// Of the rest, if any were private.
    pub(super) others: Option<Latencies>,
    /// What the cost formula says that time per token would be with no drafts.
    pub(super) predicted_ms: Option<f64>,
    /// Measured requests that were not served well, by goodput's standard.
    pub(super) misses: usize,

    /// Every request of the trial, measured or not, counts for this and the next three.
    pub(super) requests: usize,
    pub(super) refusals: usize,
    pub(super) broken: Vec<String>,
    pub(super) mismatches: Vec<String>,

    /// When the first measured request was sent, and when the last ended, in seconds.
    pub(super) measured_s: (f64, f64),
    pub(super) timeline: Timeline,
    /// While measuring.
    pub(super) nodes: Vec<Usage>,
    pub(super) audit: Audit,
    /// How late the load generator's own timers fired, which bounds its timestamps' error.
    pub(super) generator_lag_ms: Spread,

    pub(super) failover: Option<Failover>,
    /// The rates that a search tried. The other figures are those of the best.
    pub(super) search: Vec<Attempt>,
}

impl Figures {
    /// A failover's worst may fall on a stream that was not among the measured ones.
    pub(super) fn longest_gap_ms(&self) -> f64 {
        let felt = self.failover.iter().flat_map(|it| [it.moved_gap_ms.max, it.unmoved_gap_ms.max]);
        felt.fold(self.all.longest_gap_ms.max, f64::max)
    }

    /// The highest rate that passed, in requests a second.
    pub(super) fn goodput(&self) -> Option<f64> {
        let passed = self.search.iter().filter(|attempt| attempt.passed);
        (!self.search.is_empty()).then(|| passed.fold(0.0, |best, one| one.per_second.max(best)))
    }
}

/// What the patrons of some finished streams waited for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Latencies {
    pub(super) streams: usize,
    pub(super) per_token_ms: Spread,
    pub(super) per_token_overall_ms: Spread,
    pub(super) first_token_ms: Spread,
    pub(super) longest_gap_ms: Spread,
    /// `per_token_ms` at each percentile from 0 to 100.
    pub(super) per_token_curve_ms: Vec<f64>,
}

impl Latencies {
    pub(super) fn of<'a>(exchanges: impl IntoIterator<Item = &'a Exchange>) -> Self {
        let finished: Vec<_> = exchanges.into_iter().filter(|each| each.is_finished()).collect();
        let sample = |time: fn(&Exchange) -> Option<Duration>| {
            Sample::of(finished.iter().filter_map(|each| time(each)))
        };
        let per_token = sample(Exchange::per_token);
        Self {
            streams: finished.len(),
            per_token_ms: per_token.spread(),
            per_token_overall_ms: sample(Exchange::per_token_overall).spread(),
            first_token_ms: sample(Exchange::first_token).spread(),
            longest_gap_ms: sample(|each| Some(each.longest_gap())).spread(),
            per_token_curve_ms: (0..=100).map(|percent| per_token.percentile(percent)).collect(),
        }
    }

    /// How many times faster than `base` these were, at p50 and p99.
    pub(super) fn speedup_over(&self, base: &Self) -> Speedup {
        let (these, base) = (&self.per_token_ms, &base.per_token_ms);
        Speedup { p50: ratio(base.p50, these.p50), p99: ratio(base.p99, these.p99) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Speedup {
    pub(super) p50: f64,
    pub(super) p99: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Spread {
    pub(super) p50: f64,
    pub(super) p90: f64,
    pub(super) p99: f64,
    pub(super) max: f64,
}

/// Times, in order.
pub(super) struct Sample(Vec<Duration>);

impl Sample {
    pub(super) fn of(times: impl IntoIterator<Item = Duration>) -> Self {
        let mut times: Vec<_> = times.into_iter().collect();
        times.sort_unstable();
        Self(times)
    }

    pub(super) fn spread(&self) -> Spread {
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| self.percentile(percent));
        Spread { p50, p90, p99, max }
    }

    /// By nearest rank, so that it is a time that some stream really had. In milliseconds.
    fn percentile(&self, percent: usize) -> f64 {
        let rank = (self.0.len() * percent).div_ceil(100).max(1);
        self.0.get(rank - 1).copied().map_or(0.0, milliseconds)
    }
}

/// The numbers of the chats that are measured: the same in every arm, whichever finish first.
pub(super) fn measured_chats(traffic: Traffic, streams: usize) -> std::ops::Range<u64> {
    let (warm_up, chats) = match traffic {
        // Two rounds take the clients out of step. A few clients get four, since peers need time.
        Traffic::Closed { clients, turns } => {
            ((4 * clients).min(48).max(2 * clients), streams.div_ceil(turns))
        }
        Traffic::Open { .. } => (streams * 3 / 5, streams),
    };
    warm_up as u64..(warm_up + chats) as u64
}

/// Whether a request counts towards goodput.
pub(super) fn was_served_well(exchange: &Exchange) -> bool {
    exchange.is_finished()
        && exchange.first_token().is_some_and(|wait| wait <= GOOD_FIRST_TOKEN)
        && exchange.per_token().is_none_or(|time| time <= GOOD_PER_TOKEN)
}

pub(super) fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

/// Zero for a ratio to nothing, since JSON has no infinity.
pub(super) fn ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Outcome;
    use crate::client::tests::timed;

    #[test]
    fn the_p99_of_a_thousand_streams_has_ten_above_it() {
        let spread = Sample::of((1..=1_000).rev().map(Duration::from_millis)).spread();
        assert_eq!(spread, Spread { p50: 500.0, p90: 900.0, p99: 990.0, max: 1_000.0 });
    }

    #[test]
    fn a_late_slow_or_refused_request_is_a_miss() {
        assert!(was_served_well(&timed(0, [2_000, 2_040])));
        assert!(!was_served_well(&timed(0, [2_001, 2_040])));
        assert!(!was_served_well(&timed(0, [100, 141])));
        assert!(!was_served_well(&Exchange { outcome: Outcome::Refused(429), ..timed(0, []) }));
    }
}
