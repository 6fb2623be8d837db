//! Ends grace periods on time when commits are slow.
//!
//! The state dates a stream's last follower by the ledger's clock, which then runs several times too
//! slowly. So every anchor notes how much time the [retention clock](super::retention_clock) had
//! counted when it saw each reading of the ledger's clock. A stream that was last followed before a
//! reading has been alone for at least as long as that note is old.

use std::time::Duration;

use super::retention_clock::LONGEST_ROUND;
use crate::dated_notes::DatedNotes;
use crate::state::State;

/// The ledger's own clock decides unless it has fallen this far behind. A client that comes back at
/// the last moment needs some time for its own slow commit.
const ALLOWANCE: Duration = Duration::from_secs(1);
const BETWEEN_NOTES: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct GraceBackstop {
    /// The total length of the rounds that have been counted.
    counted: Duration,
    /// The retention clock's latest reading.
    reading: Duration,
    /// The ledger's clock at that reading.
    time: Duration,
    /// Times that the ledger's clock had reached, dated by `counted`.
    notes: DatedNotes,
    overdue_before: Duration,
}

impl GraceBackstop {
    pub(super) fn observe(&mut self, state: &State, grace: Duration) {
        let passed = std::mem::replace(&mut self.reading, state.retention_now());
        let Some(round) = self.reading.checked_sub(passed) else {
            // The replica has replaced its state, so the notes are of another history.
            *self = Self::default();
            return;
        };
        if round.is_zero() {
            return;
        }
        // No client can come back during an outage, so no part of one is counted.
        if round < LONGEST_ROUND {
            self.counted += round;
        }
        // A round is timed only by the next one, so what was just counted may have come before the
        // previous time, and must not add to its age.
        let previous = std::mem::replace(&mut self.time, state.now());
        self.notes.add(self.counted, previous, BETWEEN_NOTES);
        let life = grace + ALLOWANCE;
        self.notes.forget_beyond(self.counted, life);
        self.overdue_before = self.notes.reading_before(self.counted, life).unwrap_or_default();
    }

    /// Whether a grace period that began at this time, by the ledger's clock, is over.
    pub(super) fn is_overdue(&self, since: Duration) -> bool {
        since < self.overdue_before
    }
}
