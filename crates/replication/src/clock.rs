//! The time of day. It is used for one thing: to tell whether a command was logged before or after
//! an operator ordered a recovery somewhere else.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// The time since 1970, by one machine's clock.
pub(crate) type WallTime = Duration;

/// A smaller difference from the machine's clock is taken for an error of reading.
pub(crate) const LEAST_STEP: Duration = Duration::from_millis(100);

/// A clock that follows tokio's, so that it works in simulated time too, and so that a step of the
/// machine's clock can be measured.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    set_to: WallTime,
    set_at: Instant,
    system: Option<fn() -> SystemTime>,
    /// How far this clock is behind the fastest that it knows of: another replica's, or its own
    /// before it was set back.
    lag: Duration,
}

impl Clock {
    pub(crate) fn new(started: SystemTime, system: Option<fn() -> SystemTime>) -> Self {
        let set_to = since_1970(system.map_or(started, |now| now()));
        Self { set_to, set_at: Instant::now(), system, lag: Duration::ZERO }
    }

    pub(crate) fn now(&self) -> WallTime {
        self.set_to + self.set_at.elapsed()
    }

    /// The time now by the fastest clock that is known. A command is dated by it, since one that is
    /// dated too early could be given up.
    pub(crate) fn latest(&self) -> WallTime {
        self.now() + self.lag
    }

    /// Takes in a time that another replica's clock has already shown.
    pub(crate) fn hear(&mut self, time: WallTime) {
        self.lag = self.lag.max(time.saturating_sub(self.now()));
    }

    /// Follows the machine's clock if that has jumped, and returns how far forward it did.
    pub(crate) fn follow_system(&mut self) -> Duration {
        let Some(system) = self.system else { return Duration::ZERO };
        let (before, time, after) = (self.now(), since_1970(system()), self.now());
        if (before.saturating_sub(LEAST_STEP)..=after + LEAST_STEP).contains(&time) {
            return Duration::ZERO;
        }
        let latest = after + self.lag;
        (self.set_to, self.set_at) = (time, Instant::now());
        self.lag = latest.saturating_sub(time);
        time.saturating_sub(after)
    }
}

/// Whether the clock that gave this time had been set. One with a flat battery starts in 1970.
pub(crate) fn is_plausible(time: WallTime) -> bool {
    time >= since_1970(link::earliest_date())
}

fn since_1970(time: SystemTime) -> WallTime {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
