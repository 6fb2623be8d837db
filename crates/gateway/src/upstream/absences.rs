//! When each stream's last client left this gateway, so that one that comes back late can be told from
//! one that never left. A client that is not on record counts as in time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::StreamId;

use super::SWEEP_EVERY;

/// Older absences are forgotten. A gateway that is linked has released their streams long before.
const MAX_REMEMBERED: usize = 16_384;

#[derive(Default)]
pub(super) struct Absences {
    /// For how long this gateway has run. A pause does not count, since a client that came back
    /// during one is noticed only afterwards.
    awake: Duration,
    /// The longest that any anchor has given.
    grace: Duration,
    /// When the client left, by [`StreamId::completion`].
    left: BTreeMap<StreamId, Duration>,
    /// The same, oldest first, and including clients that have come back.
    history: VecDeque<(StreamId, Duration)>,
}

impl Absences {
    pub(super) fn note_sweep(&mut self) {
        self.awake += SWEEP_EVERY;
    }

    pub(super) fn note_grace(&mut self, grace: Duration) {
        self.grace = self.grace.max(grace);
    }

    pub(super) fn add(&mut self, stream: StreamId) {
        if self.history.len() == MAX_REMEMBERED
            && let Some((oldest, left)) = self.history.pop_front()
            && self.left.get(&oldest) == Some(&left)
        {
            self.left.remove(&oldest);
        }
        self.left.insert(stream.completion(), self.awake);
        self.history.push_back((stream.completion(), self.awake));
    }

    pub(super) fn forget(&mut self, stream: StreamId) {
        self.left.remove(&stream.completion());
    }

    /// Whether the stream's client left this gateway over a grace ago. It may have used another since.
    pub(super) fn is_overdue(&self, stream: StreamId) -> bool {
        let left = self.left.get(&stream.completion());
        left.is_some_and(|&left| self.awake - left > self.grace + SWEEP_EVERY)
    }
}
