//! Noticing that this process was paused while it waited for something.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// This long between two checks shows that the gateway was not running.
pub(super) const SIGN_OF_PAUSE: Duration = Duration::from_secs(1);

/// Waits for `work`. Also returns when the gateway last woke from a pause meanwhile, if it did.
pub(super) async fn watch<T>(work: impl Future<Output = T>) -> (T, Option<Instant>) {
    let (mut work, mut woke) = (pin!(work), None);
    loop {
        let checked = Instant::now();
        let outcome = timeout(CHECK_EVERY, &mut work).await;
        if checked.elapsed() > SIGN_OF_PAUSE {
            woke = Some(Instant::now());
        }
        if let Ok(outcome) = outcome {
            return (outcome, woke);
        }
    }
}
