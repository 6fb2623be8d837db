//! Whether an anchor whose model keeps stalling can be done without.

use std::time::Duration;

use super::Ledger;
use crate::state::Anchor;

impl Ledger {
    /// Whether all streams would fit on other anchors whose passes take under `longest_pass`, and that have
    /// not had to join again, as a stalled anchor does, within the last `period`.
    pub fn can_rely_on_others(&self, period: Duration, longest_pass: Duration) -> bool {
        let (mut planner, state) = (self.local.planner(), self.local.state());
        let is_reliable = |it: &&Anchor| {
            it.member.id != self.local.anchor
                && it.member.is_available()
                && it.returned.is_none_or(|at| at + period < state.now())
                && it.load.report.recent_pass.seconds < longest_pass.as_secs_f32()
        };
        let caches = state.anchors().iter().filter(is_reliable).map(|it| it.cache_tokens);
        let room = caches.reduce(u64::saturating_add);
        room.is_some_and(|room| room >= planner.usage(&state).reserved_tokens)
    }
}
