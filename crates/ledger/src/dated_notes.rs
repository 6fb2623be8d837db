//! Notes of when a clock that may run slowly had passed each reading.
//!
//! Whatever happened before a reading is at least as old as the note of that reading.

use std::time::Duration;

use imbl::Vector;
use serde::{Deserialize, Serialize};

/// Dates by a better clock, oldest first, each with a reading that had been passed by then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatedNotes(Vector<(Duration, Duration)>);

impl DatedNotes {
    /// Notes a reading, unless the last note is less than `spacing` old.
    pub(crate) fn add(&mut self, now: Duration, reading: Duration, spacing: Duration) {
        if self.0.back().is_none_or(|&(date, _)| date + spacing <= now) {
            self.0.push_back((now, reading));
        }
    }

    /// The latest reading that is known to have been passed `age` ago.
    pub(crate) fn reading_before(&self, now: Duration, age: Duration) -> Option<Duration> {
        let old = self.0.iter().take_while(|&&(date, _)| date + age <= now);
        old.last().map(|&(_, reading)| reading)
    }

    /// Keeps only the notes that [`Self::reading_before`] needs for this age or a smaller one.
    pub(crate) fn forget_beyond(&mut self, now: Duration, age: Duration) {
        while self.0.get(1).is_some_and(|&(date, _)| date + age <= now) {
            self.0.pop_front();
        }
    }
}
