//! Decides which anchors are dead, and evicts them.
//!
//! An anchor whose port refuses connections has lost its process, and is evicted at once. An anchor
//! that is merely silent may still be running, so it is evicted only when its *lease* runs out. The
//! lease is measured on the ledger's clock, which advances only as the leader's rounds are
//! committed, so a stall of the leader or of the quorum does not count against it. Every lease has
//! the leader's [allowance](link::Delays) for recent delays added to it. If heartbeats have lately
//! been later still, the lease grows further, as in an accrual failure detector, but by no more than the
//! time that a wrong eviction would cost. So an anchor with few streams, which is cheap to replace,
//! keeps a short lease.
//!
//! An anchor's heartbeats travel on one connection, which can stall while all else works. So the
//! leader also watches whether a silent anchor still stores the entries that it is sent. One that
//! does is certainly running, and is given time to dial again.
//!
//! When commits are slow, the ledger's clock runs several times too slowly, and even healthy anchors
//! look overdue on it. So a silence is also measured in [missed rounds](super::missed_rounds), which
//! can end a lease sooner.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use protocol::AnchorId;

use super::Round;
use super::loads::{Speeds, failures_to_survive};
use super::missed_rounds::MissedRounds;
use crate::command::Session;
use crate::decision::Decision;
use crate::state::{Anchor, State};

/// The silence that evicts an anchor on a network that has not been stalling.
pub(crate) const LEASE: Duration = Duration::from_millis(400);
/// The lease of an anchor that still stores entries. It takes 500 ms to give up on a stalled
/// connection, and then needs to dial and send its heartbeat again.
pub(crate) const REDIAL_LEASE: Duration = Duration::from_secs(1);
/// The shortest lease when missed rounds are counted. An anchor whose disk stalls during an election
/// is as silent as a dead one, so this is as long as it can be if replies are to resume within 5 s.
const SLOW_LEASE: Duration = Duration::from_millis(1_400);
/// The most that a lease can grow to. A longer silence counts as an outage and not as a stall, so
/// it does not lengthen later leases.
pub(crate) const LONGEST_LEASE: Duration = Duration::from_secs(2);
/// The ledger's clock stands still during an election. So when an election ends, this much and the
/// allowance are added to the previous leader's silence. It is the least time in which a silent leader
/// is replaced. One that has only handed over is storing entries, and so has a longer lease.
pub(crate) const ELECTION: Duration = Duration::from_millis(300);
/// The clock also misses the new leader's first commit, so this is added too.
const FIRST_COMMIT: Duration = Duration::from_millis(50);
/// A wrong eviction copies an anchor's KV cache this many times: to the new owners, to their new
/// standbys, and back when the anchor rejoins.
const COPIES_PER_EVICTION: f64 = 3.0;
/// How long a stall is remembered.
pub(crate) const STALL_MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct FailureDetector {
    /// Each anchor's session, its count of heartbeats and its silence, when it was last looked at.
    seen: BTreeMap<AnchorId, (Session, u64, Duration)>,
    /// How many entries each anchor has stored, and when that number last changed.
    stored: BTreeMap<AnchorId, (u64, Duration)>,
    missed_rounds: MissedRounds,
    /// As in the latest round.
    allowance: Duration,
    /// When each recent stall ended, and its length.
    stalls: VecDeque<(Duration, Duration)>,
    /// The last leader before this one, and when it was replaced.
    deposed: Option<(AnchorId, Duration)>,
}

impl FailureDetector {
    /// Records each stall: a silence after which the same process was heard from again.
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
        round: Round<'_>,
    ) -> Vec<Decision> {
        self.observe(state);
        self.allowance = round.allowance;
        self.observe_stored(round.stored_entries, now);
        let alive = || state.anchors().iter().filter(|anchor| anchor.member.alive);
        let overdue = alive().filter(|anchor| self.silence(anchor, now) >= LEASE / 2).count();
        // If more anchors are silent than the cluster is built to lose, the network is the likelier
        // cause, so every anchor gets the longest lease.
        let spare = failures_to_survive(state);
        self.missed_rounds.observe(state, round.elapsed, spare);
        let lease =
            |anchor| if overdue > spare { LONGEST_LEASE } else { self.lease(state, anchor) };
        let is_dead = |anchor: &&Anchor| {
            let (id, silence) = (anchor.member.id, self.silence(anchor, now));
            let shortest = if self.is_storing(id, now) { REDIAL_LEASE } else { LEASE };
            round.crashed.contains(&id)
                || (silence >= shortest + self.allowance && silence >= lease(id))
                || self.has_missed_too_much(state, anchor, now)
        };
        let evict =
            |it: &Anchor| Decision::Evict { anchor: it.member.id, heartbeats: it.heartbeats };
        let evictions = alive().filter(is_dead).map(evict).collect();
        // This comes last, so that the previous leader has one round in which to be heard.
        if let Some(previous) = state.anchors().leader().filter(|&previous| previous != leader) {
            self.deposed = Some((previous, state.now()));
        }
        evictions
    }

    /// Whether `anchor` missed the last round, and has outlasted its lease if the rounds that it
    /// missed are counted. One that still stores entries may only be slow, so it has the longest.
    fn has_missed_too_much(&self, state: &State, anchor: &Anchor, now: Duration) -> bool {
        let id = anchor.member.id;
        let Some(overrun) = self.missed_rounds.overrun(id) else { return false };
        let shortest = if self.is_storing(id, now) { LONGEST_LEASE } else { SLOW_LEASE };
        let silence = self.silence(anchor, now) + overrun;
        silence >= shortest && silence >= self.lease(state, id)
    }

    fn observe_stored(&mut self, stored_entries: &BTreeMap<AnchorId, u64>, now: Duration) {
        let latest = stored_entries.iter().map(|(&id, &entries)| {
            let unchanged = self.stored.get(&id).filter(|(earlier, _)| *earlier == entries);
            (id, unchanged.copied().unwrap_or((entries, now)))
        });
        self.stored = latest.collect();
    }

    /// Whether `anchor` has stored an entry within half a lease. The leader logs several rounds in
    /// that time, and an anchor that died a lease ago has stored none of them.
    fn is_storing(&self, anchor: AnchorId, now: Duration) -> bool {
        self.stored.get(&anchor).is_some_and(|&(_, changed)| now < changed + LEASE / 2)
    }

    fn silence(&self, anchor: &Anchor, now: Duration) -> Duration {
        let unheard = |(id, at)| id == anchor.member.id && anchor.heard <= at;
        now - anchor.heard
            + if self.deposed.is_some_and(unheard) {
                ELECTION + FIRST_COMMIT + self.allowance
            } else {
                Duration::ZERO
            }
    }

    /// How long `anchor` may be silent: 1.5 times the second longest recent stall, within limits.
    /// The longest stall is ignored, because one stall alone does not show that the network is
    /// unreliable.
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
