//! Time that counts only while this process runs.

use std::time::Duration;

use tokio::time::sleep;

/// Runs `work` with a timeout of this many seconds. The seconds are counted one at a time, so an
/// hour in which the process was stopped counts as one second, and a pause is never mistaken for a
/// failure.
pub async fn within_uptime<T>(seconds: u64, work: impl Future<Output = T>) -> Option<T> {
    let running_out = async {
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = running_out => None,
    }
}
