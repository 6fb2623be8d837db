//! What one caller is using of one allowance: requests at once, and requests a minute.

use std::time::Duration;

use link::RateLimiter;
use secrets::KeyLimits;
use tokio::time::Instant;

use crate::http::error::ApiError;

pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

pub(super) struct Usage {
    pub(super) in_progress: usize,
    rate: RateLimiter,
}

impl Usage {
    pub(super) fn new() -> Self {
        Self { in_progress: 0, rate: RateLimiter::new(MINUTE) }
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        self.in_progress == 0 && self.rate.is_idle(now)
    }

    pub(super) fn charge(&mut self, limits: &KeyLimits, now: Instant) -> Result<(), ApiError> {
        if let Some(most) = limits.at_once.filter(|most| self.in_progress >= most.get() as usize) {
            return Err(over_quota(format!("{most} requests at once"), RETRY_AFTER));
        }
        if let Some(most) = limits.per_minute
            && let Some(until) = self.rate.charge(cost(limits), now)
        {
            self.rate.refund(cost(limits));
            return Err(over_quota(format!("{most} requests a minute"), until - now));
        }
        self.in_progress += 1;
        Ok(())
    }

    /// Undoes a charge that was made under these `limits`.
    pub(super) fn refund(&mut self, limits: &KeyLimits) {
        self.in_progress -= 1;
        self.rate.refund(cost(limits));
    }
}

fn cost(limits: &KeyLimits) -> Duration {
    limits.per_minute.map_or(Duration::ZERO, |most| MINUTE / most.get())
}

fn over_quota(limit: String, wait: Duration) -> ApiError {
    let message = format!("you may make {limit}; slow down, or ask the operator for more");
    ApiError::over_quota(message, wait)
}
