//! Runs the probes of new and quarantined peers, a bounded number at a time. A peer's drafters are
//! probed one after another, and it is quarantined only if none of them passes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job, Slot};

use super::constants::probes::{LARGER_DRAFTER, MAX_AT_ONCE, MAX_BUSY, MAX_RECHECKS, QUICK_PASS};
use super::id::PeerId;
use super::models::Model;
use super::peer::Stage;
use super::pool::Pool;
use super::probe::{Probe, ProbeState, ProbeText};
use super::yields::Speed;
use crate::reputation::{Failure, Reputation};

pub(super) struct Prober {
    text: ProbeText,
    probes: BTreeMap<PeerId, Running>,
    /// Where the search for peers to check again goes on from.
    next_to_recheck: PeerId,
}

/// The probe of one drafter.
struct Running {
    probe: Probe,
    slot: Slot,
    /// It is the peer's smallest.
    is_first: bool,
    reputation: Reputation,
}

impl Prober {
    pub(super) fn new(text: ProbeText) -> Self {
        Self { text, probes: BTreeMap::new(), next_to_recheck: PeerId(0) }
    }

    /// Begins as many of the probes that are due as there is room for. A probe that is waiting for a
    /// slow peer makes no work, so it does not count as busy and cannot keep other peers waiting.
    pub(super) fn begin(&mut self, pool: &mut Pool, now: Instant) {
        let busy = self.probes.values().filter(|it| it.probe.is_busy(now)).count();
        let most = MAX_AT_ONCE.min(self.probes.len() + MAX_BUSY.saturating_sub(busy));
        while self.probes.len() < most
            && let Some(&(from, id)) = pool.index().awaiting_probe.first()
            && from <= now
        {
            pool.move_to(id, Stage::Probing);
            let next = pool.peer(id).models.next_to_probe();
            let (drafter, is_first) = next.expect("a peer awaits a probe only if it needs one");
            let (mut probe, start) = Probe::begin(pool.outbox.new_job_id(), self.text.clone(), now);
            if pool.peer(id).models.get(drafter).is_some() {
                probe.only_time();
            }
            let (slot, reputation) = (Slot { drafter, lane: 0 }, Reputation::default());
            self.probes.insert(id, Running { probe, slot, is_first, reputation });
            pool.outbox.send(id, slot, start);
        }
    }

    /// Looks at the next few peers for any that may have been misjudged. They are probed again only while few
    /// probes are running.
    pub(super) fn recheck(&mut self, pool: &mut Pool, now: Instant) {
        let mut ids: Vec<_> = pool.ids_from(self.next_to_recheck).take(MAX_RECHECKS + 1).collect();
        let is_unfinished = ids.len() > MAX_RECHECKS;
        self.next_to_recheck = ids.pop_if(|_| is_unfinished).unwrap_or(PeerId(0));
        ids.iter().for_each(|&id| pool.fade_lateness(id));
        if self.probes.len() < MAX_RECHECKS {
            ids.into_iter().for_each(|id| pool.recheck(id, now));
        }
    }

    /// Fails the probes that have run out of time.
    pub(super) fn end_overdue(&mut self, shortest_pass: Duration, pool: &mut Pool, now: Instant) {
        let for_larger = shortest_pass.max(QUICK_PASS) * LARGER_DRAFTER;
        let is_overdue = |_: &PeerId, it: &mut Running| {
            it.probe.is_overdue(if it.is_first { shortest_pass } else { for_larger }, now)
        };
        for (id, running) in self.probes.extract_if(.., is_overdue) {
            running.end(id, Err(Failure::Unresponsive), pool, now);
        }
    }

    /// Takes a draft from a peer that has no stream. It is ignored unless the peer is being probed.
    pub(super) fn hear(&mut self, id: PeerId, draft: &Draft, pool: &mut Pool, now: Instant) {
        let Some(running) = self.probes.get_mut(&id) else { return };
        let result = match running.probe.hear(draft, &mut running.reputation, now) {
            ProbeState::Waiting => return,
            ProbeState::Next(renewal) => return pool.outbox.send(id, running.slot, renewal),
            ProbeState::Failed => Err(Failure::Inaccurate),
            ProbeState::Passed(speed) => Ok(speed),
        };
        self.probes.remove(&id).expect("it was just found").end(id, result, pool, now);
        self.begin(pool, now);
    }

    /// Drops a peer's probe, if it has one, and returns its slot.
    pub(super) fn cancel(&mut self, id: PeerId) -> Option<Slot> {
        self.probes.remove(&id).map(|running| running.slot)
    }
}

impl Running {
    fn end(self, id: PeerId, result: Result<Speed, Failure>, pool: &mut Pool, now: Instant) {
        pool.outbox.send(id, self.slot, Job::Stop);
        let models = &mut pool.peer_mut(id).models;
        match result {
            _ if models.get(self.slot.drafter).is_some() => {
                models.retime(self.slot.drafter, result.ok())
            }
            Ok(speed) => models.admit(Model::new(self.slot.drafter, speed, self.reputation)),
            Err(failure) => {
                models.reject(self.slot.drafter);
                if models.usable().is_empty() && models.next_to_probe().is_none() {
                    return pool.quarantine(id, failure, self.reputation.measured_accuracy(), now);
                }
            }
        }
        pool.make_available(id);
    }
}
