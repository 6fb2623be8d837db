//! Runs the probes of new and quarantined peers, a bounded number at a time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::Draft;

use super::id::PeerId;
use super::peer::Stage;
use super::pool::Pool;
use super::prefixes::Prefixes;
use super::probe::{Probe, ProbeState, ProbeText};
use crate::peers::constants::probes::{MAX_AT_ONCE, MAX_BUSY};
use crate::reputation::Failure;

pub(super) struct Prober {
    text: ProbeText,
    probes: BTreeMap<PeerId, Probe>,
}

impl Prober {
    pub(super) fn new(text: ProbeText) -> Self {
        Self { text, probes: BTreeMap::new() }
    }

    /// Begins as many of the probes that are due as there is room for. A probe that is waiting for a
    /// slow peer makes no work, so it does not count as busy and cannot keep other peers waiting.
    pub(super) fn begin(&mut self, pool: &mut Pool, now: Instant) {
        let busy = self.probes.values().filter(|probe| probe.is_busy(now)).count();
        let most = MAX_AT_ONCE.min(self.probes.len() + MAX_BUSY.saturating_sub(busy));
        while self.probes.len() < most
            && let Some(&(from, id)) = pool.index().awaiting_probe.first()
            && from <= now
        {
            pool.move_to(id, Stage::Probing);
            let (probe, start) = Probe::begin(pool.outbox.new_job_id(), self.text.clone(), now);
            self.probes.insert(id, probe);
            pool.outbox.send(id, start);
        }
    }

    /// Quarantines the peers whose probes have run out of time.
    pub(super) fn end_overdue(&mut self, shortest_pass: Duration, pool: &mut Pool, now: Instant) {
        let overdue = self.probes.extract_if(.., |_, probe| probe.is_overdue(shortest_pass, now));
        overdue.for_each(|(id, _)| pool.quarantine(id, Failure::Unresponsive, now));
    }

    /// Takes a draft from a peer that has no stream. It is ignored unless the peer is being probed.
    pub(super) fn hear(&mut self, id: PeerId, draft: &Draft, pool: &mut Pool, now: Instant) {
        let Some(probe) = self.probes.get_mut(&id) else { return };
        match probe.hear(draft, &mut pool.peer_mut(id).reputation, now) {
            ProbeState::Waiting => return,
            ProbeState::Next(renewal) => return pool.outbox.send(id, renewal),
            ProbeState::Failed => pool.quarantine(id, Failure::Inaccurate, now),
            ProbeState::Passed(speed) => {
                pool.peer_mut(id).speed = speed;
                pool.end_job(id, Prefixes::default());
            }
        }
        self.cancel(id);
        self.begin(pool, now);
    }

    pub(super) fn cancel(&mut self, id: PeerId) {
        self.probes.remove(&id);
    }
}
