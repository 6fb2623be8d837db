//! Flow control for the tokens that go to one gateway.
//!
//! An answer waits on a link behind all the tokens that were sent before it, and the link's buffers
//! can hold seconds' worth. So only a little work may be on its way. The other tokens stay in the
//! ledger, where accounts take turns. Work is measured by the gateway's own speed and not by the
//! round trip, so a long delay alone does not close the window.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// How long the gateway should need to take in all that is unacknowledged.
const MAX_WORK: Duration = Duration::from_millis(50);
/// The most tokens and alternatives that may be unacknowledged. The gateway's speed does not bound
/// these, since large messages may follow the small one on which it was measured.
const MAX_WEIGHT: usize = 65_536;
/// With two, even the slowest gateway has a message waiting when it finishes another.
const MIN_MESSAGES: usize = 2;
/// Acknowledgements may be held up behind large requests, while the gateway has nothing to do. So a
/// closed window still lets a message through now and then, as TCP's persist timer does. That is at
/// half of the gateway's speed, within these bounds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The messages of tokens that a gateway has been sent, and has not acknowledged.
pub(super) struct Window {
    /// The weight of each, oldest first.
    unacknowledged: VecDeque<usize>,
    acknowledged: u64,
    /// How long the gateway needed for the last message, once it has said.
    took: Option<Duration>,
    last_sent: Instant,
    last_change: Instant,
}

impl Window {
    pub(super) fn new() -> Self {
        let (unacknowledged, now) = (VecDeque::new(), Instant::now());
        Self { unacknowledged, acknowledged: 0, took: None, last_sent: now, last_change: now }
    }

    /// Whether more tokens may be sent.
    pub(super) fn is_open(&self) -> bool {
        let messages = self.unacknowledged.len();
        let is_little_work = |took: Duration| took.saturating_mul(messages as u32) < MAX_WORK;
        messages < MIN_MESSAGES
            || self
                .next_probe()
                .is_some_and(|due| self.took.is_some_and(is_little_work) || due <= Instant::now())
    }

    /// When it will open without an acknowledgement, unless too much is on its way for that.
    pub(super) fn next_probe(&self) -> Option<Instant> {
        let interval = self.took.unwrap_or_default().saturating_mul(2);
        let due = self.last_sent + interval.clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        (self.unacknowledged.iter().sum::<usize>() < MAX_WEIGHT).then_some(due)
    }

    /// When a message was last sent or acknowledged.
    pub(super) fn last_change(&self) -> Instant {
        self.last_change
    }

    pub(super) fn add(&mut self, weight: usize) {
        self.unacknowledged.push_back(weight);
        self.last_sent = Instant::now();
        self.last_change = self.last_sent;
    }

    /// Notes that the gateway has taken in so many `messages` in all.
    pub(super) fn acknowledge(&mut self, messages: u64, took: Duration) {
        while self.acknowledged < messages && self.unacknowledged.pop_front().is_some() {
            self.acknowledged += 1;
            (self.took, self.last_change) = (Some(took), Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many messages of this weight may be on their way to a gateway that `took` so long over one.
    fn room(weight: usize, took: Duration) -> usize {
        let mut window = Window::new();
        window.add(1);
        window.acknowledge(1, took);
        std::iter::from_fn(|| window.is_open().then(|| window.add(weight))).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_gateway_may_have_seconds_of_ordinary_passes_on_their_way() {
        assert_eq!(room(400, Duration::from_micros(200)), 164);
    }

    #[tokio::test(start_paused = true)]
    async fn little_is_sent_ahead_if_the_messages_are_large_or_the_gateway_is_slow() {
        assert_eq!(room(4096, Duration::ZERO), 16);
        assert_eq!(room(1, Duration::from_millis(200)), MIN_MESSAGES);
    }
}
