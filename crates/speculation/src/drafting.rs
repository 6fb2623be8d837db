//! A peer's side of its jobs: which of them the next step works on, and when to send what it has.
//!
//! A peer may have several draft models, and a job in any [lane](lane) of any of them. It does one
//! thing at a time. Jobs that draft with the same model share each step, since a further leaf costs
//! much less than a further step. Other jobs take turns, and get equal time.

mod lane;
mod leaf_cost;
mod task;

use std::time::{Duration, Instant};

use model::DraftModel;
use protocol::drafting::{Draft, DrafterId, Job, MAX_JOBS, Ready, Slot};

use self::lane::Lane;
use self::leaf_cost::LeafCost;
use crate::reputation::Calibration;

/// A long text is prefilled in chunks, so that a peer soon notices that its job has changed.
const PREFILL_CHUNK: usize = 32;
/// The chunk beside another job. A whole chunk of a large model could make that job miss a pass.
const SHORT_PREFILL_CHUNK: usize = 12;

/// What one step asked of a draft model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StepWork {
    /// Tokens from the anchor that it had not seen before.
    pub prefilled: usize,
    /// Leaves at which it drafted, for all its jobs together.
    pub extended: usize,
}

/// A peer's drafting logic, with no I/O: it takes in job messages, runs the draft models, and gives
/// out drafts.
#[derive(Default)]
pub struct Slots {
    drafters: Vec<Drafter>,
    /// When the running step began, and what it is.
    running: Option<(Instant, DrafterId, StepWork)>,
}

struct Drafter {
    id: DrafterId,
    model: Box<dyn DraftModel>,
    /// A model's confidence says only how close its choices were. One that is nearly the anchor's own
    /// is right even when they were close, and should spend no time on second choices.
    calibration: Calibration,
    leaf_cost: LeafCost,
    lanes: Vec<Lane>,
}

impl Slots {
    /// A peer that has one unnamed model, and no job.
    pub fn new(model: Box<dyn DraftModel>) -> Self {
        let mut slots = Self::default();
        slots.insert(DrafterId::default(), model);
        slots
    }

    /// Adds a drafter, after those that it has. It replaces any other of the same id.
    pub fn insert(&mut self, id: DrafterId, model: Box<dyn DraftModel>) {
        self.remove(id);
        let lanes = (0..model.lanes().min(MAX_JOBS)).map(Lane::new).collect();
        self.drafters.push(Drafter {
            id,
            model,
            calibration: Calibration::trusting(),
            leaf_cost: LeafCost::default(),
            lanes,
        });
    }

    /// Drops a drafter, with its jobs.
    pub fn remove(&mut self, id: DrafterId) {
        self.drafters.retain(|drafter| drafter.id != id);
    }

    /// What to tell an anchor that this peer has.
    pub fn ready(&self) -> Ready {
        let lanes = self.drafters.iter().map(|drafter| drafter.lanes.len() as u8);
        let drafters = self.drafters.iter().map(|drafter| drafter.id).collect();
        Ready { drafters, jobs: lanes.min().unwrap_or(1) }
    }

    /// Takes in what the anchor said. A message that makes no sense ends that slot's job, and one for
    /// a slot that this peer lacks is ignored. If no drafter is named, the first is meant.
    pub fn handle(&mut self, slot: Slot, job: Job, now: Instant) {
        let is_meant = |it: &Drafter| [it.id, DrafterId::default()].contains(&slot.drafter);
        let Some(meant) = self.drafters.iter().position(is_meant) else { return };
        if matches!(job, Job::Start { .. }) {
            self.make_room_for(meant, slot.lane);
            self.share_time_afresh();
        }
        let Drafter { model, calibration, lanes, .. } = &mut self.drafters[meant];
        if let Some(lane) = lanes.get_mut(usize::from(slot.lane)) {
            lane.handle(job, model.vocabulary(), calibration, now);
            lane.fit_in(model.context_tokens());
        }
    }

    /// Frees the other slots that have no job, and any job beyond the limit. So whatever an anchor
    /// says, a peer holds at most [`MAX_JOBS`] texts.
    fn make_room_for(&mut self, drafter: usize, lane: u8) {
        let mut jobs = 1;
        for (index, Drafter { model, lanes, .. }) in self.drafters.iter_mut().enumerate() {
            for other in lanes.iter_mut().filter(|it| (index, it.number) != (drafter, lane)) {
                if other.task.is_some() && jobs < MAX_JOBS {
                    jobs += 1;
                } else {
                    other.forget(&mut **model);
                }
            }
        }
    }

    /// Ends every job, and keeps the KV caches.
    pub fn stop_all(&mut self) {
        self.lanes_mut().for_each(|lane| lane.task = None);
    }

    /// Ends every job, and drops the texts from here and from the draft models.
    pub fn forget(&mut self) {
        for Drafter { model, lanes, .. } in &mut self.drafters {
            lanes.iter_mut().for_each(|lane| lane.forget(&mut **model));
        }
    }

    /// Runs one draft model once, or returns `None` if there is nothing to do until the next message.
    pub fn begin_step(&mut self, now: Instant) -> Option<(DrafterId, StepWork)> {
        let mut turns = Vec::new();
        for (index, drafter) in self.drafters.iter().enumerate() {
            let working = drafter.lanes.iter().filter(|lane| lane.task.is_some());
            turns.extend(working.map(|lane| (lane.used, index, usize::from(lane.number))));
        }
        turns.sort_unstable();
        let chunk = if turns.len() > 1 { SHORT_PREFILL_CHUNK } else { PREFILL_CHUNK };
        for (_, index, lane) in turns {
            let drafter = &mut self.drafters[index];
            if let Some(work) = drafter.step(lane, chunk, now) {
                self.running = Some((now, drafter.id, work));
                return Some((drafter.id, work));
            }
            self.share_time_afresh();
        }
        None
    }

    /// A job that is new, or had nothing to do, is not owed the time that another has had meanwhile.
    fn share_time_afresh(&mut self) {
        self.lanes_mut().for_each(|lane| lane.used = Duration::ZERO);
    }

    /// Ends the step that [`Self::begin_step`] began, which makes its draft tokens available to
    /// send.
    pub fn end_step(&mut self, now: Instant) {
        let Some((began, drafter, work)) = self.running.take() else { return };
        let time = now - began;
        for Drafter { id, calibration, leaf_cost, lanes, .. } in &mut self.drafters {
            if *id == drafter {
                leaf_cost.learn(work, time);
            }
            lanes.iter_mut().for_each(|lane| lane.end_step(calibration, time));
            let tasks = lanes.iter_mut().filter_map(|lane| lane.task.as_mut());
            tasks.for_each(|task| task.stop_if_out_of_time(leaf_cost, now));
        }
    }

    /// When the steps that are being held are next to be sent.
    pub fn due(&self) -> Option<Instant> {
        let lanes = self.drafters.iter().flat_map(|drafter| &drafter.lanes);
        lanes.filter_map(|lane| lane.task.as_ref()?.due()).min()
    }

    /// A draft to send now. Call it until it returns `None`, since each job sends its own.
    pub fn poll_draft(&mut self, now: Instant) -> Option<Draft> {
        self.poll_draft_before(Duration::ZERO, now)
    }

    /// The same, for a caller that cannot send during a step, and whose next may take this long.
    pub fn poll_draft_before(&mut self, step: Duration, now: Instant) -> Option<Draft> {
        self.lanes_mut().find_map(|lane| lane.poll_draft(step, now))
    }

    fn lanes_mut(&mut self) -> impl Iterator<Item = &mut Lane> {
        self.drafters.iter_mut().flat_map(|drafter| &mut drafter.lanes)
    }
}

impl Drafter {
    /// Works for the job in `lane`. One that has nothing to draft still keeps up with its text.
    fn step(&mut self, lane: usize, chunk: usize, now: Instant) -> Option<StepWork> {
        let drafted = if self.lanes[lane].can_draft(chunk) { self.draft(chunk, now) } else { None };
        drafted.or_else(|| self.lanes[lane].prefill(&mut *self.model, chunk))
    }

    /// Extends the best leaves of all the jobs that have at most `chunk` tokens left to prefill.
    fn draft(&mut self, chunk: usize, now: Instant) -> Option<StepWork> {
        let mut leaves: Vec<_> = self.lanes.iter_mut().map(|lane| lane.leaves(chunk)).collect();
        let best = leaves.iter().flatten().map(|leaf| leaf.value).reduce(f32::max)?;
        let (mut work, mut paths) = (StepWork::default(), Vec::new());
        for (lane, leaves) in self.lanes.iter_mut().zip(&mut leaves) {
            // A job's first step in each pass is always made, since it shows that the peer is alive.
            let is_owed = lane.task.as_ref().is_some_and(|task| !task.has_stepped());
            let worthy = leaves.partition_point(|leaf| leaf.value >= self.leaf_cost.share() * best);
            let fitting =
                lane.task.as_ref().map_or(0, |task| task.leaves_in_time(&self.leaf_cost, now));
            leaves.truncate(worthy.min(fitting).max(is_owed.into()));
            let (lane_paths, prefilled) = lane.prepare(leaves, &mut *self.model);
            work.prefilled += prefilled;
            work.extended += lane_paths.len();
            paths.push(lane_paths);
        }
        if work.extended == 0 {
            return None;
        }
        let steps = self.lanes.iter_mut().zip(&paths).filter_map(|(lane, paths)| lane.step(paths));
        let choices = self.model.draft_lanes(&mut steps.collect::<Vec<_>>());
        let drafted = self.lanes.iter_mut().zip(paths).filter(|(_, paths)| !paths.is_empty());
        for ((lane, paths), choices) in drafted.zip(choices) {
            lane.task.as_mut().expect("only a job has leaves").begin_step(paths, choices);
        }
        Some(work)
    }
}

#[cfg(test)]
mod tests;
