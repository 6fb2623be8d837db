//! Notes of when a clock that may run slowly had passed each reading.
//!
//! Whatever happened before a reading is at least as old as the note of that reading.

use std::time::Duration;

use imbl::Vector;
use protocol::integrity::Checked;
use serde::{Deserialize, Serialize};

/// Dates by a better clock, oldest first, each with a reading that had been passed by then. Each has
/// its own checksum, since a long grace has thousands of them and a round reads only a few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatedNotes(Vector<Checked<(Duration, Duration)>>);

impl DatedNotes {
    /// Notes a reading, unless the last note is less than `spacing` old.
    pub(crate) fn add(&mut self, now: Duration, reading: Duration, spacing: Duration) {
        if self.0.back().is_none_or(|note| note.verified().0 + spacing <= now) {
            self.0.push_back(Checked::new((now, reading)));
        }
    }

    /// The latest reading that is known to have been passed `age` ago.
    pub(crate) fn reading_before(&self, now: Duration, age: Duration) -> Option<Duration> {
        let old = self.0.iter().take_while(|note| note.verified().0 + age <= now);
        old.last().map(|note| note.1)
    }

    /// Keeps only the notes that [`Self::reading_before`] needs for this age or a smaller one.
    pub(crate) fn forget_beyond(&mut self, now: Duration, age: Duration) {
        while self.0.get(1).is_some_and(|note| note.verified().0 + age <= now) {
            self.0.pop_front();
        }
    }
}
