//! A limit on requests at once, and one on their rate by the generic cell rate algorithm (GCRA).

use std::time::Duration;

use secrets::KeyLimits;
use tokio::time::Instant;

use super::quotas::RETRY_AFTER;
use crate::ApiError;

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) struct RateLimiter {
    in_progress: usize,
    /// GCRA's theoretical arrival time. It may run one minute ahead, which is the burst.
    arrival_time: Instant,
}

impl RateLimiter {
    pub(super) fn new(now: Instant) -> Self {
        Self { in_progress: 0, arrival_time: now }
    }

    pub(super) fn in_progress(&self) -> usize {
        self.in_progress
    }

    pub(super) fn is_idle(&self, now: Instant) -> bool {
        self.in_progress == 0 && self.arrival_time <= now
    }

    pub(super) fn charge(&mut self, limits: &KeyLimits, now: Instant) -> Result<(), ApiError> {
        if let Some(most) = limits.at_once
            && self.in_progress >= most.get() as usize
        {
            return Err(over_quota(format!("{most} requests at once"), RETRY_AFTER));
        }
        if let Some(most) = limits.per_minute {
            let arrival_time = self.arrival_time.max(now) + MINUTE / most.get();
            if arrival_time > now + MINUTE {
                let wait = arrival_time - (now + MINUTE);
                return Err(over_quota(format!("{most} requests a minute"), wait));
            }
            self.arrival_time = arrival_time;
        }
        self.in_progress += 1;
        Ok(())
    }

    pub(super) fn finish(&mut self) {
        self.in_progress -= 1;
    }

    /// Undoes a charge that was made under these `limits`.
    pub(super) fn refund(&mut self, limits: &KeyLimits) {
        self.finish();
        self.arrival_time -= limits.per_minute.map_or(Duration::ZERO, |most| MINUTE / most.get());
    }
}

fn over_quota(limit: String, wait: Duration) -> ApiError {
    let message = format!("you may make {limit}; slow down, or ask the operator for more");
    ApiError::over_quota(message, wait)
}
