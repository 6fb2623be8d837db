//! Stops the anchor if its model hangs in a pass.
//!
//! Its streams [have left](super::stalls) long before. Only a restart can give it a working model again.

use std::time::Duration;

use replication::within_uptime;
use tokio::time::Instant;

use crate::Error;

/// The time that every pass is allowed, whatever its size.
const GRACE: Duration = Duration::from_secs(60);
/// A pass is also allowed this many times the duration that the last pass suggests for it.
const SLACK: u32 = 10;

/// Sets a time limit for each pass. The limit is based on the last pass and not on the scheduler's
/// cost model, which may be far off for a new kind of pass.
pub(super) struct Watchdog {
    last_tokens: usize,
    last_time: Duration,
}

impl Watchdog {
    /// Until it has seen a pass, it expects a very slow model.
    pub(super) fn new() -> Self {
        Self { last_tokens: 1, last_time: Duration::from_secs(1) }
    }

    /// Waits for a pass over `tokens`, and fails if it takes far longer than expected.
    pub(super) async fn watch<T>(
        &mut self,
        tokens: usize,
        pass: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let outcome = self.limit(tokens, pass).await?;
        *self = Self { last_tokens: tokens, last_time: began.elapsed() };
        Ok(outcome)
    }

    /// Like `watch`, but does not record how long the pass took. This is for passes of the anchor's
    /// draft model, which are quicker than the target's.
    pub(super) fn limit<F: Future>(
        &self,
        tokens: usize,
        pass: F,
    ) -> impl Future<Output = Result<F::Output, Error>> + use<F> {
        // Assume the worst: a larger pass takes longer in proportion, and a smaller one takes just
        // as long.
        let growth = tokens.div_ceil(self.last_tokens) as u32;
        let seconds = (GRACE + self.last_time * growth * SLACK).as_secs();
        async move { within_uptime(seconds, pass).await.ok_or(Error::Hung { tokens, seconds }) }
    }
}

/// Waits for a copy of a few KV blocks, and fails if it takes far longer than expected.
pub(super) async fn watch_copy<T>(copy: impl Future<Output = T>) -> Result<T, Error> {
    let seconds = GRACE.as_secs();
    within_uptime(seconds, copy).await.ok_or(Error::Hung { tokens: 0, seconds })
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{advance, sleep};

    use super::*;

    async fn after_a_pass_of(milliseconds: u64) -> Watchdog {
        let mut watchdog = Watchdog::new();
        watchdog.watch(1, sleep(Duration::from_millis(milliseconds))).await.unwrap();
        watchdog
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_model_that_hangs_is_given_up_after_a_minute() {
        let outcome = after_a_pass_of(20).await.watch(1, pending::<()>()).await;
        assert!(matches!(outcome, Err(Error::Hung { seconds: 60, .. })), "{outcome:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_hour_in_which_the_process_was_stopped_is_not_held_against_the_model() {
        let pass = async {
            sleep(Duration::from_secs(1)).await;
            advance(Duration::from_secs(3600)).await;
            sleep(Duration::from_secs(5)).await;
        };
        after_a_pass_of(20).await.watch(1, pass).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_model_may_take_an_hour_over_a_long_prompt_first_or_later() {
        for mut watchdog in [Watchdog::new(), after_a_pass_of(5_000).await] {
            watchdog.watch(768, sleep(Duration::from_secs(3600))).await.unwrap();
        }
    }
}
