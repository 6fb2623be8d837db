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

/// The messages of tokens that a gateway has been sent, and has not acknowledged.
pub(super) struct Window {
    /// The weight of each, oldest first.
    unacknowledged: VecDeque<usize>,
    acknowledged: u64,
    /// How long the gateway needed for the last message, once it has said.
    took: Option<Duration>,
    last_change: Instant,
}

impl Window {
    pub(super) fn new() -> Self {
        let last_change = Instant::now();
        Self { unacknowledged: VecDeque::new(), acknowledged: 0, took: None, last_change }
    }

    /// Whether more tokens may be sent.
    pub(super) fn is_open(&self) -> bool {
        let messages = self.unacknowledged.len();
        let is_little_work = |took: Duration| took.saturating_mul(messages as u32) < MAX_WORK;
        messages < MIN_MESSAGES
            || self.took.is_some_and(is_little_work)
                && self.unacknowledged.iter().sum::<usize>() < MAX_WEIGHT
    }

    /// When a message was last sent or acknowledged.
    pub(super) fn last_change(&self) -> Instant {
        self.last_change
    }

    pub(super) fn add(&mut self, weight: usize) {
        self.unacknowledged.push_back(weight);
        self.last_change = Instant::now();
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

    #[test]
    fn a_quick_gateway_may_have_seconds_of_ordinary_passes_on_their_way() {
        assert_eq!(room(400, Duration::from_micros(200)), 164);
    }

    #[test]
    fn little_is_sent_ahead_if_the_messages_are_large_or_the_gateway_is_slow() {
        assert_eq!(room(4096, Duration::ZERO), 16);
        assert_eq!(room(1, Duration::from_millis(200)), MIN_MESSAGES);
    }
}
