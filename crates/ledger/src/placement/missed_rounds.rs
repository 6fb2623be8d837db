//! Measures the part of an anchor's silence that the ledger's clock leaves out when commits are slow.
//!
//! An anchor has *missed* a round if the other anchors' heartbeats were committed in it and its own
//! were not. A round in which more anchors were silent than the cluster is built to lose is missed by
//! none of them, since all their heartbeats may have been waiting for the same commit.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::AnchorId;

use super::round_timer::LONGEST_TICK;
use crate::state::{Anchor, State};

/// A longer round counts as this long, so that no single stall uses up a lease.
const LONGEST_MISSED_ROUND: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct MissedRounds(BTreeMap<AnchorId, Silence>);

#[derive(Clone, Copy, Default)]
struct Silence {
    /// The anchor's count of heartbeats, which stays the same for as long as the silence lasts.
    heartbeats: u64,
    /// How much longer the rounds that it has missed took than the ledger's clock says.
    overrun: Duration,
    missed_last_round: bool,
}

impl MissedRounds {
    /// The leader calls this once in each round. `elapsed` is the length of the round before, and
    /// `spare` is how many anchors the cluster is built to lose.
    pub(super) fn observe(&mut self, state: &State, elapsed: Duration, spare: usize) {
        let alive = || state.anchors().iter().filter(|anchor| anchor.member.alive);
        let unbroken = |anchor: &Anchor| {
            self.0.get(&anchor.member.id).filter(|silence| silence.heartbeats == anchor.heartbeats)
        };
        let others_were_heard = alive().filter_map(unbroken).count() <= spare;
        let overrun = elapsed.min(LONGEST_MISSED_ROUND).saturating_sub(LONGEST_TICK);
        let latest = |anchor: &Anchor| match unbroken(anchor) {
            None => Silence { heartbeats: anchor.heartbeats, ..Silence::default() },
            Some(&silence) if others_were_heard => {
                Silence { overrun: silence.overrun + overrun, missed_last_round: true, ..silence }
            }
            Some(&silence) => Silence { missed_last_round: false, ..silence },
        };
        self.0 = alive().map(|anchor| (anchor.member.id, latest(anchor))).collect();
    }

    /// What to add to `anchor`'s silence on the ledger's clock. `None` unless it missed the last
    /// round.
    pub(super) fn overrun(&self, anchor: AnchorId) -> Option<Duration> {
        self.0.get(&anchor).filter(|it| it.missed_last_round).map(|it| it.overrun)
    }
}
