//! The generic cell rate algorithm (GCRA), with which gateways limit callers and anchors limit peers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

/// A rate limiter in which each action has a cost in time, and one second of cost is allowed each
/// second. For example, a cost of 2 ms allows 500 actions a second.
pub struct RateLimiter {
    burst: Duration,
    created: Instant,
    /// GCRA's theoretical arrival time, in nanoseconds since `created`. It is atomic, so that no
    /// caller waits for a lock.
    arrival_ns: AtomicU64,
}

impl RateLimiter {
    /// A limiter that, after an idle spell, lets up to `burst` of cost be spent at once.
    pub fn new(burst: Duration) -> Self {
        Self { burst, created: Instant::now(), arrival_ns: AtomicU64::new(0) }
    }

    /// Spends `cost`. If that exceeds the limit, returns the time at which it no longer will.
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

    /// Whether it has no recent charges, and so could be dropped and made anew with no effect.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.created + Duration::from_nanos(self.arrival_ns.load(Relaxed)) <= now
    }
}
