//! The clock by which records expire.
//!
//! The ledger's own clock moves by at most [`LONGEST_TICK`] in a round, so that slow commits make no
//! anchor look dead. On slow disks it therefore runs several times too slowly. Text must still be
//! erased on time, so the retention clock also counts the rest of each slow round. Like the
//! ledger's clock, it leaves out elections and outages.

use std::time::Duration;

use super::{LONGEST_TICK, Round};
use crate::decision::LONGEST_ROUND;
use crate::state::State;

/// How much further this round moves the retention clock than the ledger's clock.
pub(super) fn overrun(state: &State, round: Round<'_>) -> Duration {
    let has_led = state.term() == Some(round.term);
    let elapsed = if has_led { round.elapsed.min(LONGEST_ROUND) } else { Duration::ZERO };
    elapsed.saturating_sub(LONGEST_TICK)
}

/// The time against which the age of a record is measured. The leader knows how long a round took
/// only when it plans the next, so a record's time can be up to two rounds too early. Allowing for
/// that, for as long as such a record may be kept, keeps it from expiring before it is due.
pub(super) fn now(state: &State, retention: Duration) -> Duration {
    let now = state.retention_now();
    let recent =
        state.overruns().filter(|&(overrun, end)| now <= retention.saturating_add(end + overrun));
    now.saturating_sub(2 * recent.map(|(overrun, _)| overrun).max().unwrap_or_default())
}
