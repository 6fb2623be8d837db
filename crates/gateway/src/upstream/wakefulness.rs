//! Notices that this gateway has been paused, as a virtual machine or a stopped process is.
//!
//! When it goes on, the anchors' statuses that it holds are as old as the pause, and so may be those that
//! wait in its sockets. Its links find that out only once they have been silent for a while.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter pause leaves a status young enough for the 3 s that `/health` promises.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// By this long after a pause, every link has brought news or been closed as silent.
const SETTLES_IN: Duration = Duration::from_secs(1);

pub(super) struct Wakefulness {
    last_tick: Instant,
    woke: Option<Instant>,
}

impl Wakefulness {
    pub(super) fn new() -> Self {
        Self { last_tick: Instant::now(), woke: None }
    }

    /// Call this far more often than every [`LONG_PAUSE`].
    pub(super) fn tick(&mut self) {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.last_tick, now) > LONG_PAUSE {
            self.woke = Some(now);
        }
    }

    /// It ticks first, since a request may be handled before any timer has fired after the pause.
    pub(super) fn has_just_woken(&mut self) -> bool {
        self.tick();
        self.woke.is_some_and(|woke| woke.elapsed() < SETTLES_IN)
    }
}
