//! What one caller has asked of one allowance.

use std::time::Duration;

use secrets::Terms;
use tokio::time::Instant;

use super::RETRY_AFTER;
use crate::ApiError;

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(super) struct Tab {
    in_progress: usize,
    /// Each request costs its share of a minute, and a caller may owe one minute.
    paid_off_at: Instant,
}

impl Tab {
    pub(super) fn new(now: Instant) -> Self {
        Self { in_progress: 0, paid_off_at: now }
    }

    pub(super) fn in_progress(&self) -> usize {
        self.in_progress
    }

    pub(super) fn is_settled(&self, now: Instant) -> bool {
        self.in_progress == 0 && self.paid_off_at <= now
    }

    pub(super) fn charge(&mut self, terms: &Terms, now: Instant) -> Result<(), ApiError> {
        if let Some(most) = terms.at_once
            && self.in_progress >= most.get() as usize
        {
            return Err(over_quota(format!("{most} requests at once"), RETRY_AFTER));
        }
        if let Some(most) = terms.per_minute {
            let paid_off_at = self.paid_off_at.max(now) + MINUTE / most.get();
            if paid_off_at > now + MINUTE {
                let wait = paid_off_at - (now + MINUTE);
                return Err(over_quota(format!("{most} requests a minute"), wait));
            }
            self.paid_off_at = paid_off_at;
        }
        self.in_progress += 1;
        Ok(())
    }

    pub(super) fn finish(&mut self) {
        self.in_progress -= 1;
    }

    /// Undoes a charge that was made under these `terms`.
    pub(super) fn refund(&mut self, terms: &Terms) {
        self.finish();
        self.paid_off_at -= terms.per_minute.map_or(Duration::ZERO, |most| MINUTE / most.get());
    }
}

fn over_quota(limit: String, wait: Duration) -> ApiError {
    let message = format!("you may make {limit}; slow down, or ask the operator for more");
    ApiError::over_quota(message, wait)
}
