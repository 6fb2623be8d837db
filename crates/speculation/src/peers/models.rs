//! The drafters that one peer has ready, and what the anchor has measured of each.
//!
//! A drafter's id is only a label that the peer chose. Nothing is assumed from it, and nothing that
//! other peers have shown under the same id counts for this one. So a peer gains nothing by naming a
//! better model than it runs: each of its drafters is probed, and then judged by its own drafts.

use std::collections::BTreeSet;

use protocol::drafting::DrafterId;

use super::constants::assignment::HYSTERESIS;
use super::constants::probes::ROUNDS;
use super::constants::trust::{MAX_ACCURACY, PRIOR_WEIGHT};
use super::yields::Speed;
use crate::reputation::Reputation;
use crate::seconds::Seconds;

/// One of a peer's drafters that has passed its probe.
#[derive(Clone, Debug)]
pub(super) struct Model {
    pub(super) id: DrafterId,
    pub(super) speed: Speed,
    pub(super) reputation: Reputation,
    /// Its accuracy before it had drafted for any stream.
    first_accuracy: f32,
    /// How many of its first choices for streams have been scored.
    pub(super) scored: u32,
}

impl Model {
    pub(super) fn new(id: DrafterId, speed: Speed, reputation: Reputation) -> Self {
        Self { id, speed, first_accuracy: reputation.accuracy(), reputation, scored: 0 }
    }
}

#[derive(Default)]
pub(super) struct Models {
    /// What the peer says that it has, in its own order.
    named: Vec<DrafterId>,
    usable: Vec<Model>,
    /// Those that failed their probes.
    failed: Vec<DrafterId>,
    /// The usable ones that are to be timed again.
    untimed: BTreeSet<DrafterId>,
}

/// Which drafters there are.
impl Models {
    /// Whether `drafters` leaves out any that the peer has named before.
    pub(super) fn are_withdrawn_by(&self, drafters: &[DrafterId]) -> bool {
        self.named.iter().any(|id| !drafters.contains(id))
    }

    pub(super) fn name(&mut self, drafters: Vec<DrafterId>) {
        self.named = drafters;
    }

    pub(super) fn named(&self) -> &[DrafterId] {
        &self.named
    }

    pub(super) fn first_named(&self) -> Option<DrafterId> {
        self.named.first().copied()
    }

    /// The next drafter that needs a probe, and whether it is the first that the peer named.
    pub(super) fn next_to_probe(&self) -> Option<(DrafterId, bool)> {
        let is_unknown = |id: &DrafterId| self.get(*id).is_none() && !self.failed.contains(id);
        let index = self.named.iter().position(|id| is_unknown(id) || self.untimed.contains(id))?;
        Some((self.named[index], index == 0))
    }

    /// Makes a drafter usable, if the peer has named it.
    pub(super) fn admit(&mut self, model: Model) {
        if self.named.contains(&model.id) && self.get(model.id).is_none() {
            self.usable.push(model);
        }
    }

    pub(super) fn reject(&mut self, id: DrafterId) {
        self.failed.push(id);
    }

    pub(super) fn has_several(&self) -> bool {
        self.named.len() > 1
    }

    /// Gives the drafters that failed another probe, and has the others timed again.
    pub(super) fn recheck(&mut self) {
        self.failed.clear();
        self.untimed = self.usable.iter().map(|model| model.id).collect();
    }

    /// A drafter has been timed again, unless it did not answer. Other work on its machine can only
    /// have slowed it, so only a clearly quicker time counts.
    pub(super) fn retime(&mut self, id: DrafterId, speed: Option<Speed>) {
        self.untimed.remove(&id);
        if let (Some(model), Some(speed)) = (self.get_mut(id), speed)
            && speed.step * HYSTERESIS < model.speed.step
        {
            model.speed = speed;
        }
    }

    /// Whether another drafter is clearly quicker than this one.
    pub(super) fn has_quicker(&self, id: DrafterId) -> bool {
        let step = self.get(id).map(|model| model.speed.step);
        self.usable.iter().any(|other| Some(other.speed.step * HYSTERESIS) < step)
    }

    /// A drafter is not keeping up with passes of this length. If the peer has a quicker one, this one is
    /// taken to be too slow for them until it has been timed again. So its job ends before the whole peer
    /// is quarantined, and the evidence against the peer stays.
    pub(super) fn doubt_speed(&mut self, id: DrafterId, pass: Seconds) {
        if self.has_quicker(id)
            && let Some(model) = self.get_mut(id)
        {
            model.speed.step = model.speed.step.max(pass);
            self.untimed.insert(id);
        }
    }

    /// Forgets all that has been measured.
    pub(super) fn forget(&mut self) {
        (self.usable, self.failed, self.untimed) = Default::default();
    }

    pub(super) fn usable(&self) -> &[Model] {
        &self.usable
    }

    pub(super) fn get(&self, id: DrafterId) -> Option<&Model> {
        self.usable.iter().find(|model| model.id == id)
    }

    pub(super) fn get_mut(&mut self, id: DrafterId) -> Option<&mut Model> {
        self.usable.iter_mut().find(|model| model.id == id)
    }
}

/// What to expect of them. A drafter that has hardly been used is compared with the one that has been
/// used most. Otherwise the first to be used would keep every job, wherever a probe's questions are
/// harder than the patrons' text. And a peer that delivers little could start afresh under each new label.
impl Models {
    /// The drafter of which most is known.
    pub(super) fn most_used(&self) -> Option<&Model> {
        self.usable.iter().rev().max_by_key(|model| model.scored)
    }

    /// How often a drafter's first choice is right, when it has the whole text.
    pub(super) fn accuracy(&self, model: &Model) -> f32 {
        let known = self.most_used().filter(|known| known.id != model.id);
        let surprise = known.map_or(0.0, |it| it.reputation.accuracy() - it.first_accuracy);
        let assumed = PRIOR_WEIGHT + ROUNDS as f32;
        let untried = assumed / (assumed + model.scored as f32);
        (model.reputation.accuracy() + untried * surprise).clamp(0.0, MAX_ACCURACY)
    }

    /// What a drafter delivers, as a multiple of what its speed and accuracy predict.
    pub(super) fn delivery(&self, model: &Model) -> f32 {
        let known = self.most_used().filter(|known| known.id != model.id);
        model.reputation.delivery_given(known.map_or(1.0, |it| it.reputation.delivery()))
    }
}

#[cfg(test)]
mod tests;
