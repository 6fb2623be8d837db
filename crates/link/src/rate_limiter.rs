//! The generic cell rate algorithm (GCRA), with which gateways limit callers and anchors limit peers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// Everything costs some time, and a second of cost is allowed in each second.
pub struct RateLimiter {
    burst: Duration,
    created: Instant,
    /// The theoretical arrival time, since `created`. Atomic, so that no one waits for a lock.
    arrival_ns: AtomicU64,
}

impl RateLimiter {
    /// After a rest, `burst` may be spent at once.
    pub fn new(burst: Duration) -> Self {
        Self { burst, created: Instant::now(), arrival_ns: AtomicU64::new(0) }
    }

    /// Spends `cost`. If that exceeds the limit, says until when.
    pub fn charge(&self, cost: Duration, now: Instant) -> Option<Instant> {
        self.arrival_ns.fetch_max((now - self.created).as_nanos() as u64, Relaxed);
        let before = self.arrival_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
        let arrival = self.created + Duration::from_nanos(before) + cost;
        (arrival > now + self.burst).then(|| arrival - self.burst)
    }

    /// Takes back an earlier charge.
    pub fn refund(&self, cost: Duration) {
        self.arrival_ns.fetch_sub(cost.as_nanos() as u64, Relaxed);
    }

    /// Whether a new limiter would act alike.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.created + Duration::from_nanos(self.arrival_ns.load(Relaxed)) <= now
    }
}
