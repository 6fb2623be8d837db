//! Notices when most voters cannot get their proposals through to the leader. No I/O.
//!
//! Such a leader still serves by itself, so it first looks for a successor that could win. If none says so,
//! the answers may be held up too, so it falls silent and lets the others try. It seldom repeats that, since
//! they may be unable to elect anyone else.

use std::time::Duration;

use tokio::time::Instant;

/// How long the leader counts as unreached once pings come again, so that one ping over a congested link does
/// not call off a handover.
const UNREACHED_FOR: Duration = Duration::from_secs(3);
const FALL_SILENT_AFTER: Duration = Duration::from_millis(700);
const BETWEEN_SILENCES: Duration = Duration::from_secs(60);

/// What a leader has found during one term.
#[derive(Default)]
pub(super) struct Reach {
    /// The first and the latest time at which most voters' pings were overdue.
    overdue: Option<(Instant, Instant)>,
    fell_silent: Option<Instant>,
}

impl Reach {
    pub(super) fn observe(&mut self, are_pings_overdue: bool, now: Instant) {
        self.overdue.take_if(|(_, latest)| now > *latest + UNREACHED_FOR);
        if are_pings_overdue {
            self.overdue = Some((self.overdue.map_or(now, |(first, _)| first), now));
        }
    }

    pub(super) fn is_unreached(&self) -> bool {
        self.overdue.is_some()
    }

    /// Whether the leader should fall silent now. If so, this records that it has.
    pub(super) fn take_silence(&mut self, now: Instant) -> bool {
        let is_due = self.overdue.is_some_and(|(first, latest)| latest > first + FALL_SILENT_AFTER)
            && self.fell_silent.is_none_or(|at| now > at + BETWEEN_SILENCES);
        self.fell_silent = is_due.then_some(now).or(self.fell_silent);
        is_due
    }
}
