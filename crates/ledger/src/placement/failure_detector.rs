//! Which anchors are dead.
//!
//! A machine that refuses connections has lost its process, and is evicted at once. Silence proves
//! less, so it is given a lease. The lease is on the ledger's clock, which moves only as the leader's
//! rounds are committed: a stall of the leader or of the quorum uses none of it. And it grows on a
//! network that has lately stalled, as an accrual failure detector's does, but by no more than a
//! wrong eviction would cost. An anchor with few streams is cheap to replace, and is not waited for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use protocol::AnchorId;

use super::loads::{Speeds, failures_to_survive};
use crate::command::Session;
use crate::decision::Decision;
use crate::state::{Anchor, State};

/// The silence that evicts an anchor on a network that has not been stalling.
pub(crate) const LEASE: Duration = Duration::from_millis(400);
/// A longer silence is an outage, and no reason to wait longer next time.
pub(crate) const LONGEST_LEASE: Duration = Duration::from_secs(2);
/// What the old leader is taken to have been silent for when an election ends. The ledger's clock
/// stood still meanwhile.
pub(crate) const ELECTION: Duration = Duration::from_millis(250);
/// A wrong eviction moves an anchor's text this many times: away, to new standbys, and back.
const COPIES_PER_EVICTION: f64 = 3.0;
/// How long a stall is remembered.
pub(crate) const STALL_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct FailureDetector {
    /// Each anchor's session, its count of heartbeats and its silence, when it was last looked at.
    seen: BTreeMap<AnchorId, (Session, u64, Duration)>,
    /// When each recent stall ended, and its length.
    stalls: VecDeque<(Duration, Duration)>,
    /// The last leader before this one, and when it was replaced.
    deposed: Option<(AnchorId, Duration)>,
}

impl FailureDetector {
    /// Notes the silences that have ended without a restart.
    pub(super) fn observe(&mut self, state: &State) {
        for anchor in state.anchors().iter() {
            let latest = (anchor.session, anchor.heartbeats, state.now() - anchor.heard);
            if let Some((session, heartbeats, silence)) = self.seen.insert(anchor.member.id, latest)
                && heartbeats != anchor.heartbeats
                && (session == anchor.session || anchor.after_eviction)
                && (LEASE / 2..LONGEST_LEASE).contains(&silence)
            {
                self.stalls.push_back((state.now(), silence));
            }
        }
        while self.stalls.pop_front_if(|(at, _)| *at + STALL_MEMORY < state.now()).is_some() {}
    }

    pub(super) fn evictions(
        &mut self,
        state: &State,
        leader: AnchorId,
        now: Duration,
        crashed: &BTreeSet<AnchorId>,
    ) -> Vec<Decision> {
        self.observe(state);
        if let Some(previous) = state.leader().filter(|&previous| previous != leader) {
            self.deposed = Some((previous, state.now()));
        }
        let alive = || state.anchors().iter().filter(|anchor| anchor.member.alive);
        let overdue = alive().filter(|anchor| self.silence(anchor, now) >= LEASE / 2).count();
        // More failures than the cluster is built for are likelier a fault of the network.
        let spare = failures_to_survive(state.anchors().iter().count());
        let lease =
            |anchor| if overdue > spare { LONGEST_LEASE } else { self.lease(state, anchor) };
        let is_dead = |anchor: &&Anchor| {
            let (id, silence) = (anchor.member.id, self.silence(anchor, now));
            crashed.contains(&id) || (silence >= LEASE && silence >= lease(id))
        };
        let evict =
            |it: &Anchor| Decision::Evict { anchor: it.member.id, heartbeats: it.heartbeats };
        alive().filter(is_dead).map(evict).collect()
    }

    fn silence(&self, anchor: &Anchor, now: Duration) -> Duration {
        let unheard = |(id, at)| id == anchor.member.id && anchor.heard <= at;
        now - anchor.heard
            + if self.deposed.is_some_and(unheard) { ELECTION } else { Duration::ZERO }
    }

    /// Half as much again as the second longest recent stall. One alone is no pattern.
    fn lease(&self, state: &State, anchor: AnchorId) -> Duration {
        let mut lengths: Vec<Duration> = self.stalls.iter().map(|&(_, length)| length).collect();
        lengths.sort_unstable();
        let second = lengths.iter().nth_back(1).copied().unwrap_or_default();
        let text: u64 = state.streams_of(anchor).map(|(_, stream)| stream.text_tokens()).sum();
        let cost = COPIES_PER_EVICTION * text as f64 / Speeds::of(state).import_per_s;
        let longest =
            Duration::from_secs_f64((LEASE.as_secs_f64() + cost).min(LONGEST_LEASE.as_secs_f64()));
        (second * 3 / 2).clamp(LEASE, longest)
    }
}
