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
        if self.0.back().is_none_or(|note| is_as_old(note, now, spacing)) {
            self.0.push_back(Checked::new((now, reading)));
        }
    }

    /// The latest reading that is known to have been passed `age` ago.
    pub(crate) fn reading_before(&self, now: Duration, age: Duration) -> Option<Duration> {
        let old = self.0.iter().take_while(|note| is_as_old(note, now, age));
        old.last().map(|note| note.1)
    }

    /// Keeps only the notes that [`Self::reading_before`] needs for this age or a smaller one.
    pub(crate) fn forget_beyond(&mut self, now: Duration, age: Duration) {
        while self.0.get(1).is_some_and(|note| is_as_old(note, now, age)) {
            self.0.pop_front();
        }
    }
}

/// The age comes from a setting, and may be too large to add to a date.
fn is_as_old(note: &Checked<(Duration, Duration)>, now: Duration, age: Duration) -> bool {
    note.verified().0.saturating_add(age) <= now
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn a_note_that_has_gone_bad_gives_no_other_reading_and_gets_into_no_snapshot() {
        let [step, far] = [1, 128].map(Duration::from_secs);
        let mut sound = DatedNotes::default();
        (1..=5).for_each(|n| sound.add(n * step, n * step, step));
        let later = |mut notes: DatedNotes, age| {
            notes.add(6 * step, 6 * step, step);
            notes.forget_beyond(6 * step, age);
            notes.reading_before(6 * step, age)
        };
        for (at, age) in (0..5).flat_map(|at| (0..7).map(move |n| (at, n * step))) {
            let (date, reading) = *sound.0[at];
            for bad in [(Duration::ZERO, reading), (date + far, reading), (date, reading + far)] {
                let mut notes = sound.clone();
                *notes.0[at].damage() = bad;
                assert!(catch_unwind(AssertUnwindSafe(|| protocol::encode(&notes))).is_err());
                if let Ok(found) = catch_unwind(AssertUnwindSafe(|| later(notes, age))) {
                    assert_eq!(found, later(sound.clone(), age), "note {at} became {bad:?}");
                }
            }
        }
    }
}
