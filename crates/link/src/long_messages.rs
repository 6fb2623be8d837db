//! Gives a long message the time that it needs, without making anyone wait longer for a short one.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

/// The slowest network that is allowed for, which is 1 Mbit/s. One that has failed is noticed by its silence.
const LEAST_BYTES_PER_S: f64 = 125_000.0;
/// A shorter message fits in any ordinary timeout.
const LONG_BYTES: usize = 64 << 10;

/// When the long messages on one link will have crossed it at the latest.
#[derive(Clone, Default)]
pub struct LongMessages(Arc<Mutex<Option<Instant>>>);

impl LongMessages {
    /// Notes that a message is under way, with this many bytes still to cross.
    pub(crate) fn note(&self, bytes: usize) {
        if bytes > LONG_BYTES {
            let time = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S);
            *self.0.lock().expect("no holder panics") = Some(Instant::now() + time);
        }
    }

    /// Notes that a message has arrived, and so that the request before it has too.
    pub(crate) fn clear(&self) {
        *self.0.lock().expect("no holder panics") = None;
    }

    /// Gives up on an `exchange` over the link after `time`, not counting what its long messages take.
    pub async fn timeout<T>(&self, time: Duration, exchange: impl Future<Output = T>) -> Option<T> {
        let (mut exchange, mut deadline) = (std::pin::pin!(exchange), Instant::now() + time);
        loop {
            if let Ok(outcome) = timeout_at(deadline, &mut exchange).await {
                return Some(outcome);
            }
            let crossed = *self.0.lock().expect("no holder panics");
            deadline = crossed.map(|it| it + time).filter(|later| *later > deadline)?;
        }
    }
}

/// Does `work`. If that `may_be_slow`, as it is with all the keys, other tasks move to another thread meanwhile, or
/// the keep-alives of every link could stop. A simulation has one thread, and its clock stands still during the work.
pub fn without_stalling<T>(may_be_slow: bool, work: impl FnOnce() -> T) -> T {
    let has_threads = || Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
    if may_be_slow && has_threads() { block_in_place(work) } else { work() }
}
