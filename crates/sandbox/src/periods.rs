//! How often a worker process checks its own call, and how often its parent checks on the worker.

use std::time::Duration;

/// How often a running call is checked, and so how far it can overrun.
pub(crate) const CHECK_PERIOD: Duration = Duration::from_millis(5);

/// A read or a write times out after this long. Timeouts are counted, and the clock is not read, so that
/// a pause of the whole machine is not taken for a worker's silence.
pub(crate) const TICK: Duration = Duration::from_millis(250);
