//! How late a fleet's own process runs its peers. That lateness is the machine's fault, and no part of any peer's class.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use metrics::add;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

/// A draft is timed to arrive about this long before the end of a pass at the peak, so one that is later misses it.
pub const TOO_LATE: Duration = Duration::from_millis(10);

pub(super) struct Lateness {
    timers: Counter,
    too_late: Counter,
    seconds: Counter<f64, AtomicU64>,
}

impl Lateness {
    pub(super) fn register(registry: &mut Registry) -> Self {
        Self {
            timers: add(
                registry,
                "timers",
                "Times that a peer was due to take a step or send a draft",
            ),
            too_late: add(registry, "late_timers", "Those at which it ran over 10 ms late"),
            seconds: add(registry, "lateness_seconds", "How late it ran, added up"),
        }
    }

    pub(super) fn record(&self, late_by: Duration) {
        self.timers.inc();
        self.too_late.inc_by((late_by > TOO_LATE).into());
        self.seconds.inc_by(late_by.as_secs_f64());
    }
}
