//! Erases text on time when commits take seconds.
//!
//! Leaders then come and go between rounds, and the [retention clock](super::retention_clock) takes
//! most of the time for elections and outages. So every anchor also times the rounds that it
//! applies, whoever leads, and notes when it saw the retention clock pass each reading. A reply that
//! had ended by a reading is at least as old as that note, so this never erases one early.

use std::time::Duration;

use protocol::integrity::Checked;

use super::LONGEST_TICK;
use crate::dated_notes::DatedNotes;
use crate::decision::{Decision, Expired, Records};
use crate::state::State;

/// A long wait for a round is an outage, unless the round before it took this long too.
const SLOW_ROUND: Duration = Duration::from_secs(1);
/// The rest of a longer wait is an outage, however slow the disks are.
const LONGEST_SLOW_ROUND: Duration = Duration::from_secs(30);
const BETWEEN_NOTES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct RetentionBackstop {
    /// The time for which this anchor has seen rounds being committed. It has a checksum, since a
    /// leader that misread it would have every anchor erase its replies.
    watched: Checked<Duration>,
    /// The retention clock's latest reading.
    reading: Duration,
    /// How long it has stood at that reading.
    standstill: Duration,
    was_slow: bool,
    /// Readings that had been passed, dated by `watched`.
    notes: DatedNotes,
}

impl RetentionBackstop {
    /// `elapsed` is the time since the last call.
    pub(super) fn observe(&mut self, state: &State, elapsed: Duration, retention: Duration) {
        self.standstill += elapsed;
        let passed = std::mem::replace(&mut self.reading, state.retention_now());
        if self.reading < passed {
            // The replica has replaced its state, so the notes are of another history.
            *self = Self::default();
        } else if self.reading > passed {
            let round = std::mem::take(&mut self.standstill);
            let watched = *self.watched.verified()
                + round.min(if self.was_slow { LONGEST_SLOW_ROUND } else { LONGEST_TICK });
            self.watched = Checked::new(watched);
            self.was_slow = round >= SLOW_ROUND;
            self.notes.add(watched, passed, BETWEEN_NOTES);
            self.notes.forget_beyond(watched, retention);
        }
    }

    pub(super) fn expiry(&self, state: &State, retention: Duration) -> Option<Decision> {
        let records = Records::EndedStreams;
        let oldest = state.records(records).0?;
        let overdue = self.notes.reading_before(*self.watched.verified(), retention)?;
        (oldest <= overdue)
            .then_some(Decision::Expire { records, expired: Expired::WrittenBy(overdue) })
    }
}

#[cfg(test)]
impl super::Planner {
    /// Lets a test change the time that the backstop has counted, as faulty memory would.
    pub(crate) fn damage_watched_time(&mut self) -> &mut Duration {
        self.retention_backstop.watched.damage()
    }
}
