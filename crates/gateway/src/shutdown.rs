//! What a gateway waits for once it is told to stop: first its load balancer, and then its replies.

use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

use crate::metrics::Metrics;

/// Whether the gateway is stopping, and whether a load balancer has yet to notice that.
pub(crate) struct Shutdown {
    delay: Duration,
    has_begun: AtomicBool,
    checks: Mutex<Option<HealthChecks>>,
}

/// A series of health checks, with no gap longer than the shutdown delay. A balancer that asks more
/// rarely than that could not notice in time anyway.
#[derive(Clone, Copy)]
struct HealthChecks {
    latest: Instant,
    longest_gap: Duration,
}

impl Shutdown {
    pub(crate) fn new(delay: Duration) -> Self {
        Self { delay, has_begun: AtomicBool::new(false), checks: Mutex::new(None) }
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.has_begun.load(Ordering::Relaxed)
    }

    pub(crate) fn record_health_check(&self) {
        let mut checks = self.checks.lock().expect("no holder panics");
        let now = Instant::now();
        let longest_gap = checks.map(|it| it.longest_gap.max(now - it.latest));
        let longest_gap = longest_gap.filter(|gap| *gap <= self.delay).unwrap_or_default();
        *checks = Some(HealthChecks { latest: now, longest_gap });
    }

    /// Makes health checks fail, and waits out the delay so that a load balancer stops sending requests.
    /// It returns as soon as a check is overdue, since no balancer is watching then.
    pub(crate) async fn begin(&self) {
        self.has_begun.store(true, Ordering::Relaxed);
        let began = Instant::now();
        loop {
            let checks = *self.checks.lock().expect("no holder panics");
            let overdue = checks.map_or(began, |it| it.latest + 2 * it.longest_gap);
            let until = began + self.delay.min(overdue.saturating_duration_since(began));
            if until <= Instant::now() {
                return;
            }
            sleep_until(until).await;
        }
    }
}

/// Waits for `replies` to end, one `period` at a time. Returns false after a period in which none advanced.
pub(crate) async fn drain(
    replies: impl Future<Output = ()>,
    period: Duration,
    metrics: &Metrics,
) -> bool {
    let progress = || (metrics.tokens.get(), metrics.other_progress.get());
    let mut replies = pin!(replies);
    loop {
        let before = progress();
        if timeout(period, &mut replies).await.is_ok() {
            return true;
        }
        if progress() == before {
            return false;
        }
    }
}
