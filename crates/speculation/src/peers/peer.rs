//! What an anchor knows about one peer.

use std::time::{Duration, Instant};

use protocol::drafting::{Ready, Slot};
use protocol::report::{PeerState, PeerStats};
use protocol::{Privacy, StreamId};

use super::constants::assignment::MIN_YIELD;
use super::constants::sharing::{IN_ONE_STEP, IN_TURNS, LEAST_SERVED};
use super::credentials::Credentials;
use super::models::{Model, Models};
use super::prefixes::Prefixes;
use super::reading_limit::Rounds;
use super::yields::{Ability, Conditions, Speed};
use crate::reputation::Conduct;

/// What a peer is doing. A new peer moves through these stages in order, and one that fails goes
/// back to the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It is new, is quarantined or has a new drafter, and may be probed from this time on.
    AwaitingProbe(Instant),
    Probing,
    /// It has passed its probe, but is not known to be fast enough to help with passes of the present
    /// length, or has had its share of the chats for now. It has this number in the queue to be looked at again.
    InReserve(u64),
    /// It is fast enough, and has this number in the queue for a trial.
    AwaitingTrial(u64),
    /// It drafts for a stream, but the stream does not rely on it yet.
    OnTrial,
    /// It is proven, and waits for a job with this rank. The highest rank is offered first.
    Idle(u32),
    /// It is proven, and has a job or two. This was its rank when the latest began.
    Drafting(u32),
}

/// One of a peer's slots that has a job.
#[derive(Clone, Copy, Debug)]
pub(super) struct BusySlot {
    pub(super) slot: Slot,
    pub(super) stream: StreamId,
    pub(super) is_prefilling: bool,
}

pub(super) struct Peer {
    pub(super) credentials: Credentials,
    pub(super) stage: Stage,
    pub(super) conduct: Conduct,
    pub(super) models: Models,
    /// When it last named its drafters.
    pub(super) named_at: Instant,
    /// How many times its drafters have been checked again since their probes.
    pub(super) rechecks: u32,
    /// How many jobs it says that it takes at once.
    pub(super) max_jobs: u8,
    /// Its jobs, oldest first. No two have the same lane, even with different drafters.
    pub(super) busy: Vec<BusySlot>,
    /// The slot whose job ended last, and what that still holds, unless a job has begun since.
    pub(super) cached: (Slot, Prefixes),
    /// The chats that it has been shown since its trial.
    pub(super) chats_read: u32,
    /// When it may next be given a trial.
    pub(super) next_trial: Rounds,
    /// It may have one sooner, since the reply in its last was too short to show anything.
    pub(super) is_owed_a_trial: bool,
    /// It has been given a trial or has dropped a job, and has drafted no right token since.
    pub(super) has_read_for_nothing: bool,
    /// How many times it has been quarantined, less those that have been forgiven.
    pub(super) strikes: u32,
    /// Why it was last quarantined, and its accuracy then.
    pub(super) failure: Option<(PeerState, Option<f32>)>,
}

impl Peer {
    pub(super) fn new(credentials: Credentials, ready: Ready, probe_from: Instant) -> Self {
        let mut models = Models::default();
        models.name(ready.drafters);
        Self {
            credentials,
            stage: Stage::AwaitingProbe(probe_from),
            conduct: Conduct::default(),
            models,
            named_at: probe_from,
            rechecks: 0,
            max_jobs: ready.jobs,
            busy: Vec::new(),
            cached: Default::default(),
            chats_read: 0,
            next_trial: Rounds::default(),
            is_owed_a_trial: false,
            has_read_for_nothing: false,
            strikes: 0,
            failure: None,
        }
    }

    pub(super) fn may_see(&self, privacy: Privacy) -> bool {
        privacy != Privacy::Private && privacy <= self.credentials.clearance
    }

    /// Whether `ready` offers less than it has before.
    pub(super) fn takes_back(&self, ready: &Ready) -> bool {
        ready.jobs < self.max_jobs || self.models.are_withdrawn_by(&ready.drafters)
    }

    pub(super) fn has_passed_probe(&self) -> bool {
        !matches!(self.stage, Stage::AwaitingProbe(_) | Stage::Probing)
    }

    pub(super) fn is_on_trial(&self) -> bool {
        self.stage == Stage::OnTrial
    }

    /// The streams that it drafts for.
    pub(super) fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.busy.iter().map(|busy| busy.stream)
    }

    pub(super) fn drafts_for(&self, stream: StreamId) -> bool {
        self.streams().any(|it| it == stream)
    }

    /// The drafter of a slot that has a job, or is being considered for one.
    pub(super) fn model(&self, slot: Slot) -> &Model {
        self.models.get(slot.drafter).expect("only a drafter that has passed its probe gets jobs")
    }

    /// Whether it may be given a second job. That doubles what its failure would cost, so it must have
    /// a good record. One that has a new drafter is left to finish its jobs, so that it can be probed.
    pub(super) fn has_room(&self) -> bool {
        self.busy.len() < self.max_jobs.into()
            && self.conduct.served >= LEAST_SERVED
            && !self.conduct.is_suspect()
            && self.models.next_to_probe().is_none()
    }

    /// The job that would share its time with one in `slot`.
    pub(super) fn job_beside(&self, slot: Slot) -> Option<&BusySlot> {
        self.busy.iter().find(|busy| busy.slot.lane != slot.lane)
    }

    /// How many times as long the steps of a job for `stream` take, because of the peer's other job.
    /// `None` if there is no other.
    pub(super) fn slowdown(&self, slot: Slot, stream: StreamId) -> Option<f32> {
        let is_prefilling = self.busy.iter().any(|it| it.slot == slot && it.is_prefilling);
        self.job_beside(slot).map(|other| match other.stream == stream {
            // Of two jobs for one stream, the worse ends as soon as both are ready. So only one that
            // drafts while the other prefills is slowed.
            true if is_prefilling || !other.is_prefilling => 1.0,
            false if other.slot.drafter == slot.drafter => IN_ONE_STEP,
            _ => IN_TURNS,
        })
    }

    /// The time until a new job's first draft, if it must prefill `tokens` first.
    pub(super) fn latency(&self, slot: Slot, tokens: usize) -> Duration {
        let alone = self.model(slot).speed.latency(tokens);
        if self.job_beside(slot).is_some() { alone.mul_f32(IN_TURNS) } else { alone }
    }

    /// A job's prefill is over. Returns its drafter's speed, to be corrected.
    pub(super) fn end_prefill(&mut self, slot: Slot) -> &mut Speed {
        self.busy.iter_mut().for_each(|busy| busy.is_prefilling &= busy.slot != slot);
        &mut self.models.get_mut(slot.drafter).expect("it has a job").speed
    }

    /// What the dashboard shows of this peer, and of the drafter that it has used most.
    pub(super) fn stats(&self, conditions: Conditions) -> PeerStats {
        let model = self.models.most_used();
        let accuracy = model.and_then(|model| model.reputation.measured_accuracy());
        let is_too_slow = |model: &Model| {
            let ability = Ability { speed: model.speed, accuracy: self.models.accuracy(model) };
            let tokens = ability.predict(self.models.delivery(model), conditions);
            conditions.pass.0 > 0.0 && tokens.net(conditions) < MIN_YIELD
        };
        let (status, accuracy) = match self.stage {
            Stage::AwaitingProbe(_) | Stage::Probing => {
                self.failure.filter(|_| model.is_none()).unwrap_or((PeerState::Probing, accuracy))
            }
            Stage::OnTrial => (PeerState::Shadow, accuracy),
            Stage::Drafting(_) => (PeerState::Drafting, accuracy),
            _ if self.models.usable().iter().all(is_too_slow) => (PeerState::TooSlow, accuracy),
            _ => (PeerState::Ready, accuracy),
        };
        PeerStats {
            status,
            accuracy,
            steps_per_second: model.map(|model| model.speed.step.0.recip()),
            round_trip_ms: model.map(|model| 1e3 * model.speed.round_trip.0),
            clearance: self.credentials.clearance,
            strikes: self.strikes,
            drafter: model.map(|model| model.id).or(self.models.first_named()),
        }
    }
}
