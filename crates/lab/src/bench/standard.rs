//! The standard of service by which goodput is judged.

use std::time::Duration;

use crate::client::Exchange;

const GOOD_FIRST_TOKEN: Duration = Duration::from_secs(2);
pub(super) const GOOD_PER_TOKEN: Duration = Duration::from_millis(40);

/// Whether a request counts towards goodput.
pub(super) fn was_served_well(exchange: &Exchange) -> bool {
    exchange.is_finished()
        && exchange.first_token().is_some_and(|wait| wait <= GOOD_FIRST_TOKEN)
        && exchange.per_token().is_none_or(|time| time <= GOOD_PER_TOKEN)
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
        assert!(was_served_well(&timed(0, [2_000, 2_040])));
        assert!(!was_served_well(&timed(0, [2_001, 2_040])));
        assert!(!was_served_well(&timed(0, [100, 141])));
        assert!(!was_served_well(&Exchange { outcome: Outcome::Refused(429), ..timed(0, []) }));
    }
}
