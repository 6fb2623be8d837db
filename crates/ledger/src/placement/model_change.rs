//! When the leader completes or postpones a change of model, which restarts every anchor.

use std::time::Duration;

use crate::decision::Decision;
use crate::state::State;

/// After the last stream ends, the anchors stay up for this long, so that its last tokens need not wait for
/// their restart.
const DELIVERY_TIME: Duration = Duration::from_secs(2);
/// How long the change waits after an anchor has died. One that is only restarting is back by then,
/// and one that is dead has usually lost its vote.
const DEMOTION_TIME: Duration = Duration::from_secs(15);
/// How long requests are refused after the last stream has ended, before a change that still waits for
/// an anchor is postponed.
const LONGEST_IDLE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct ModelChangeTimer {
    /// Since when a change has been waiting with no stream running.
    idle_since: Option<Duration>,
}

impl ModelChangeTimer {
    /// A voter that restarts waits for every other voter, so no change is completed unless
    /// `can_all_restart`.
    pub(super) fn due(&mut self, state: &State, can_all_restart: bool) -> Option<Decision> {
        let now = state.now();
        let change =
            state.settings().target().change.filter(|_| state.streams().running().is_empty());
        self.idle_since = change.map(|_| self.idle_since.unwrap_or(now));
        let idle = self.idle_since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        let can_restart = can_all_restart
            && (state.anchors().iter())
                .all(|anchor| anchor.member.alive || now - anchor.heard >= DEMOTION_TIME);
        let is_held_up = state.settings().target().change.is_some() && !can_restart;
        let is_overdue = change.is_some() && idle >= LONGEST_IDLE;
        let is_postponed = is_held_up && (state.settings().target().is_postponed || is_overdue);
        if is_postponed != state.settings().target().is_postponed {
            return Some(Decision::PostponeModelChange { is_postponed });
        }
        let is_delivered = idle >= DELIVERY_TIME;
        (is_delivered && can_restart).then_some(Decision::CompleteModelChange { to: change?.to })
    }
}
