//! The service level objective (SLO) by which goodput is judged.

use std::time::Duration;

use crate::client::Exchange;

const TTFT_SLO: Duration = Duration::from_secs(2);
pub(super) const TPOT_SLO: Duration = Duration::from_millis(40);

/// Whether a request counts towards goodput.
pub(super) fn meets_slo(exchange: &Exchange) -> bool {
    exchange.is_finished()
        && exchange.ttft().is_some_and(|wait| wait <= TTFT_SLO)
        && exchange.tpot().is_none_or(|time| time <= TPOT_SLO)
}

/// One request in a hundred may miss.
pub(super) fn allowed_misses(streams: usize) -> usize {
    streams / 100
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Outcome;
    use crate::client::tests::timed;

    #[test]
    fn a_late_slow_or_refused_request_is_a_miss() {
        assert!(meets_slo(&timed(0, [2_000, 2_040])));
        assert!(!meets_slo(&timed(0, [2_001, 2_040])));
        assert!(!meets_slo(&timed(0, [100, 141])));
        assert!(!meets_slo(&Exchange { outcome: Outcome::Refused(429), ..timed(0, []) }));
    }
}
