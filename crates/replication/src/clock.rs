//! The time of day. It is used for one thing: to tell whether a command was logged before or after
//! an operator ordered a recovery somewhere else.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// The time since 1970, by one machine's clock.
pub(crate) type WallTime = Duration;

/// A clock that is set once and then follows tokio's, so that it works in simulated time too.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    set_to: WallTime,
    set_at: Instant,
}

impl Clock {
    pub(crate) fn starting_at(time: SystemTime) -> Self {
        Self { set_to: since_1970(time), set_at: Instant::now() }
    }

    pub(crate) fn now(&self) -> WallTime {
        self.set_to + self.set_at.elapsed()
    }
}

/// Whether the clock that gave this time had been set. One with a flat battery starts in 1970.
pub(crate) fn is_plausible(time: WallTime) -> bool {
    time >= since_1970(link::earliest_date())
}

fn since_1970(time: SystemTime) -> WallTime {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
