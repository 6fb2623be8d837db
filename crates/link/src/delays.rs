//! The delays that a node has lately seen, and the timeouts that follow them.
//!
//! A timeout by which one node gives up on another is written for a prompt machine on a local
//! network. Two rules then stretch it.
//!
//! 1. Time in which this node was itself stalled does not count, as in Lifeguard (Dadgar et al.,
//!    2018). The answer that it is waiting for may be lying unread in its socket. A node that gets to
//!    run a fifth of the time therefore waits five times as long.
//! 2. An *allowance* is added, which is the longest recent delay: a stall of this node, a silence
//!    that ended on one of its links, or two round trips on one.
//!
//! Neither rule delays the repair of a crash, which the others learn from a refused connection. And
//! no answer depends on a timeout, so a wrong one costs only time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

/// How often a node checks that it is running.
const TICK: Duration = Duration::from_millis(20);
/// A tick that is later than this shows a stall. Timers are often a few milliseconds late.
const SHORTEST_STALL: Duration = Duration::from_millis(20);
/// With this much more, the timeouts outlast another node's stall of half a second. With any more, an
/// anchor that loses power could pause replies for over a second.
const MAX_ALLOWANCE: Duration = Duration::from_millis(250);
/// How long a delay counts towards the allowance.
const MEMORY: Duration = Duration::from_secs(30);
const MAX_STALLS: usize = 1024;

/// One node's record of recent delays. Clones share it. It must be used within a runtime.
#[derive(Clone, Default)]
pub struct Delays(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    /// When this node was last seen to run, once the task that checks that has begun.
    last_ran: Option<Instant>,
    /// This node's own stalls, oldest first.
    stalls: VecDeque<Delay>,
    /// The recent delays that are longer than every later one, so the first is the longest.
    longest: VecDeque<Delay>,
}

#[derive(Clone, Copy)]
struct Delay {
    ended: Instant,
    length: Duration,
}

impl Delays {
    /// How much is added to each timeout at present.
    pub fn allowance(&self) -> Duration {
        self.record().allowance()
    }

    /// For how long this node has run since `start`, leaving out its stalls.
    pub fn uptime_since(&self, start: Instant) -> Duration {
        self.record().uptime_since(start)
    }

    /// When this node last came out of a stall that was longer than `length`.
    pub fn last_stall_over(&self, length: Duration) -> Option<Instant> {
        self.record().stalls.iter().rfind(|stall| stall.length > length).map(|stall| stall.ended)
    }

    /// Whether a timeout that began at `start` is still running.
    pub fn is_within(&self, timeout: Duration, start: Instant) -> bool {
        start.elapsed() < timeout || !self.time_left(timeout, start).is_zero()
    }

    /// Resolves when a timeout that began at `start` has run out.
    pub async fn expiry(&self, timeout: Duration, start: Instant) {
        sleep_until(start + timeout).await;
        while let left = self.time_left(timeout, start)
            && !left.is_zero()
        {
            sleep(left).await;
        }
    }

    /// The outcome of `work`, unless the timeout runs out first.
    pub async fn timeout<T>(&self, timeout: Duration, work: impl Future<Output = T>) -> Option<T> {
        // A node's first timeout is that of a handshake, and its stalls are watched from then on.
        drop(self.record());
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.expiry(timeout, Instant::now()) => None,
        }
    }

    /// Notes a delay that has just ended.
    pub fn observe(&self, length: Duration) {
        self.record().observe(Delay { ended: Instant::now(), length });
    }

    fn time_left(&self, timeout: Duration, start: Instant) -> Duration {
        let record = self.record();
        (timeout + record.allowance()).saturating_sub(record.uptime_since(start))
    }

    /// The record, brought up to date. Every reader does that, because after a stall it may run before
    /// the task that ticks.
    fn record(&self) -> MutexGuard<'_, Record> {
        let (mut record, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        match record.last_ran.replace(now) {
            Some(last) => record.note_lateness(now.saturating_duration_since(last + TICK), now),
            None => drop(tokio::spawn(tick(Arc::downgrade(&self.0)))),
        }
        while record.longest.pop_front_if(|delay| delay.ended + MEMORY < now).is_some() {}
        record
    }
}

async fn tick(record: Weak<Mutex<Record>>) {
    while let Some(record) = record.upgrade() {
        drop(Delays(record).record());
        sleep(TICK).await;
    }
}

impl Record {
    fn note_lateness(&mut self, length: Duration, ended: Instant) {
        if length <= SHORTEST_STALL {
            return;
        }
        if self.stalls.len() == MAX_STALLS {
            self.stalls.pop_front();
        }
        self.stalls.push_back(Delay { ended, length });
        self.observe(Delay { ended, length });
    }

    fn observe(&mut self, delay: Delay) {
        let length = delay.length.min(MAX_ALLOWANCE);
        while self.longest.pop_back_if(|earlier| earlier.length <= length).is_some() {}
        self.longest.push_back(Delay { length, ..delay });
    }

    fn allowance(&self) -> Duration {
        self.longest.front().map_or(Duration::ZERO, |delay| delay.length)
    }

    fn uptime_since(&self, start: Instant) -> Duration {
        let stalls = self.stalls.iter().rev().take_while(|stall| stall.ended > start);
        let stalled = stalls.map(|stall| stall.length.min(stall.ended - start)).sum();
        self.last_ran.map_or(Duration::ZERO, |now| (now - start).saturating_sub(stalled))
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::advance;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(300);

    async fn time_to_give_up(delays: &Delays) -> Duration {
        let began = Instant::now();
        delays.timeout(TIMEOUT, pending::<()>()).await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_timeout_grows_by_the_longest_recent_delay_up_to_a_limit_and_then_shrinks_again() {
        let (delays, short) = (Delays::default(), Duration::from_millis(80));
        assert_eq!(time_to_give_up(&delays).await, TIMEOUT);
        delays.observe(Duration::from_secs(5));
        sleep(MEMORY / 2).await;
        delays.observe(short);
        assert_eq!(time_to_give_up(&delays).await, TIMEOUT + MAX_ALLOWANCE);
        sleep(MEMORY / 2).await;
        assert_eq!(time_to_give_up(&delays).await, TIMEOUT + short);
        sleep(MEMORY / 2).await;
        assert_eq!(time_to_give_up(&delays).await, TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_does_not_hold_its_own_stall_against_another_however_long_it_was() {
        let answer = async {
            advance(Duration::from_secs(3600)).await;
            sleep(TIMEOUT).await;
        };
        assert!(Delays::default().timeout(TIMEOUT, answer).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_runs_a_tenth_of_the_time_gives_up_ten_times_later() {
        let (delays, began) = (Delays::default(), Instant::now());
        while !delays.time_left(TIMEOUT, began).is_zero() {
            advance(10 * TICK).await;
        }
        let stall = 9 * TICK;
        assert_eq!(began.elapsed(), 10 * (TIMEOUT + stall));
    }
}
