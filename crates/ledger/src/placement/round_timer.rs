//! Measures how far the next round is to move the clock by which records expire.
//!
//! The clock that detects failures moves by at most [`LONGEST_TICK`] in a round, so on slow disks it runs
//! several times too slowly. Text must still be erased on time, so the expiry clock also counts the rest of
//! each slow round. When commits take seconds, leaders come and go between rounds. So every anchor times the
//! rounds that it applies, and whichever leads next reports the latest.

use std::mem::{replace, take};
use std::time::Duration;

use protocol::integrity::Checked;

use crate::state::State;

/// The most that one round advances the clock that detects failures. A paused leader, an election or a
/// lost quorum therefore passes almost no time on that clock, and does not make anchors look dead.
pub(super) const LONGEST_TICK: Duration = Duration::from_millis(100);
/// An anchor stops serving when nothing has been committed for this long. The rest of a longer round is
/// taken to have been an outage, as is a round with an election in it.
pub(super) const LONGEST_ROUND: Duration = Duration::from_secs(3);
/// If the round before took this long too, the disks are slow, and no outage is assumed.
const SLOW_ROUND: Duration = Duration::from_secs(1);
/// The rest of a longer round is an outage, however slow the disks are.
const LONGEST_SLOW_ROUND: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct RoundTimer {
    /// The state's count of rounds, and the term of the latest.
    seen: (u64, Option<u64>),
    /// How long they have stayed the same. It has a checksum, since a leader that misread it would have
    /// every anchor's clock jump.
    standstill: Checked<Duration>,
    was_slow: bool,
    /// The length of the latest round, and whether it followed a slow one. No leader has reported it yet.
    unreported: (Duration, bool),
}

impl RoundTimer {
    /// `elapsed` is the time since the last call.
    pub(super) fn observe(&mut self, state: &State, elapsed: Duration) {
        self.standstill.edit(|standstill| *standstill += elapsed);
        let (rounds, term) =
            replace(&mut self.seen, (state.clocks().rounds(), state.anchors().term()));
        if rounds == self.seen.0 {
            return;
        }
        // If several rounds have gone by, their leaders have timed them.
        let is_next = rounds + 1 == self.seen.0;
        let length = Some(take(&mut self.standstill).into_verified()).filter(|_| is_next);
        let length = length.unwrap_or_default();
        let follows_a_slow_round = replace(&mut self.was_slow, length >= SLOW_ROUND);
        let longest = match follows_a_slow_round {
            true => LONGEST_SLOW_ROUND,
            false if term == self.seen.1 => LONGEST_ROUND,
            false => Duration::ZERO,
        };
        self.unreported = (length.min(longest), follows_a_slow_round);
    }

    /// How much further a round of this `term` is to move the expiry clock than the other clock.
    pub(super) fn take_overrun(&mut self, term: u64) -> Duration {
        let (length, follows_a_slow_round) = take(&mut self.unreported);
        let is_counted = follows_a_slow_round || self.seen.1 == Some(term);
        if is_counted { length.saturating_sub(LONGEST_TICK) } else { Duration::ZERO }
    }

    /// Lets a test change the time that it has counted, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> &mut Duration {
        self.standstill.damage()
    }
}
