//! Ends grace periods on time when commits are slow.
//!
//! The state dates a stream's last follower by the ledger's clock, which then runs several times too
//! slowly. So it also adds up the whole length of the rounds, and notes that sum at each reading of the
//! ledger's clock. A stream that was last followed before a reading has been alone for at least as long
//! as that note is old. The notes are replicated, so an anchor that has just restarted has them too.

use std::time::Duration;

use protocol::integrity::Checked;
use serde::{Deserialize, Serialize};

use crate::dated_notes::DatedNotes;
use crate::decision::{Decisions, LONGEST_ROUND};

/// The ledger's own clock decides unless it has fallen this far behind. A client that comes back at
/// the last moment needs some time for its own slow commit.
const ALLOWANCE: Duration = Duration::from_secs(1);
const BETWEEN_NOTES: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GraceBackstop {
    /// The total length of the rounds that have been counted.
    counted: Checked<Duration>,
    /// Times that the ledger's clock had reached, dated by `counted`.
    notes: DatedNotes,
}

impl GraceBackstop {
    /// Counts a round that finds the ledger's clock at `previous`.
    pub(super) fn count(&mut self, round: &Decisions, previous: Duration) {
        // No client can come back during an outage, so no part of one is counted.
        let length = round.elapsed + round.overrun;
        let mut counted = *self.counted.verified();
        if length < LONGEST_ROUND {
            counted += length;
        }
        self.counted = Checked::new(counted);
        // A round is timed only by the next one, so what was just counted may have come before the
        // previous time, and must not add to its age.
        self.notes.add(counted, previous, BETWEEN_NOTES);
        self.notes.forget_beyond(counted, round.grace.saturating_add(ALLOWANCE));
    }

    /// Every grace period that began before this time, by the ledger's clock, is over.
    pub(crate) fn overdue_before(&self, grace: Duration) -> Duration {
        self.notes
            .reading_before(*self.counted.verified(), grace.saturating_add(ALLOWANCE))
            .unwrap_or_default()
    }
}
