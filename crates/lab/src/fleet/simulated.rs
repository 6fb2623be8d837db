//! One simulated peer, with no I/O.
//!
//! It keeps a clock of its own, on which each step takes exactly its simulated time. A poll plays
//! all the events up to the present. So if this process is busy and polls late, one draft is sent
//! late, but the peer's later steps are not delayed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::drafting::{DrafterId, Job, Ready, Slot, ToPeer};
use speculation::Slots;
use stand_in::{StandInDraft, Weights};

use super::hostile::{Adversary, Imposture};
use super::output::Output;
use super::{Class, Cohort, Drafter, RecordedDrafter};

/// Things that happen at the same instant happen in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival,
    StepEnd,
    DraftDue,
    AdversaryTimer { lane: usize },
}

/// A peer of some class, and the network between it and its anchor.
pub struct SimulatedPeer {
    /// Its models, in the order of their ids.
    drafters: Vec<Drafter>,
    recorded: Vec<RecordedDrafter>,
    weights: Arc<Weights>,
    one_way: Duration,
    drafting: Slots,
    /// One for each lane that has had a job.
    adversaries: Vec<Adversary>,
    imposture: Option<Imposture>,
    /// The time of the last event.
    clock: Instant,
    busy_until: Option<Instant>,
    /// In flight to the peer, with their times of arrival.
    inbound: VecDeque<(Instant, Slot, Job)>,
    /// In flight to the anchor, likewise.
    outbound: VecDeque<(Instant, Output)>,
}

impl SimulatedPeer {
    /// A new peer with an empty cache, which starts at `now`.
    pub fn new(
        class: &Class,
        cohort: &Cohort,
        weights: &Arc<Weights>,
        seed: u64,
        now: Instant,
    ) -> Self {
        let (drafters, mut drafting) = (Vec::from_iter(class.drafters()), Slots::default());
        for (id, drafter) in (0..).map(DrafterId).zip(&drafters) {
            let model = StandInDraft::new(weights.clone(), drafter.agreement)
                .replaying(class.recorded.get(id.0 as usize).map(|it| it.recording.clone()));
            drafting.insert(id, Box::new(model.with_windows_that_keep(drafter.windows_keep)));
        }
        Self {
            drafters,
            recorded: class.recorded.clone(),
            weights: weights.clone(),
            one_way: class.one_way(),
            imposture: Imposture::of(class.behaviour, drafting.ready()),
            drafting,
            adversaries: vec![Adversary::new(class, cohort, weights, seed, now)],
            clock: now,
            busy_until: None,
            inbound: VecDeque::new(),
            outbound: VecDeque::new(),
        }
    }

    /// What it tells an anchor that it has, when it joins.
    pub fn ready(&self) -> Ready {
        self.imposture.as_ref().map_or_else(|| self.drafting.ready(), Imposture::claims)
    }

    /// Takes a message that the anchor sent at `now`. Any but a job's is left to the caller, who makes
    /// the connections.
    pub fn receive(&mut self, message: ToPeer, now: Instant) {
        self.inbound.extend(message.into_job().map(|(slot, job)| (now + self.one_way, slot, job)));
    }

    /// The same peer is on a new connection: its jobs, and whatever was in flight, are lost.
    pub fn reconnect(&mut self, now: Instant) {
        self.inbound.clear();
        self.outbound.clear();
        self.adversaries.truncate(1);
        self.adversaries[0].reconnect(now);
        self.drafting.stop_all();
    }

    /// From now on it behaves as `garbage`, on the same connection and with the same jobs.
    pub fn start_lying(&mut self) {
        self.adversaries.iter_mut().for_each(Adversary::start_lying);
    }

    /// The next thing that has reached the anchor by `now`. Call it until it returns `None`.
    pub fn poll(&mut self, now: Instant) -> Option<Output> {
        while let Some((time, event)) = self.next_event().filter(|&(time, _)| time <= now) {
            self.clock = self.clock.max(time);
            self.happen(event);
        }
        self.outbound.pop_front_if(|(arrival, _)| *arrival <= now).map(|(_, output)| output)
    }

    /// The soonest that anything could reach the anchor, and so when to poll next.
    pub fn wake_at(&self) -> Option<Instant> {
        match self.outbound.front() {
            Some(&(arrival, _)) => Some(arrival),
            None => self.next_event().map(|(time, _)| time + self.one_way),
        }
    }

    fn next_event(&self) -> Option<(Instant, Event)> {
        // A deadline in the past is ignored: every event ends by polling for a draft, so whatever
        // was due then has been sent.
        let due = self.drafting.due().filter(|&due| due > self.clock);
        let timers = self.adversaries.iter().enumerate();
        [
            (self.inbound.front().map(|&(arrival, ..)| arrival), Event::Arrival),
            (self.busy_until, Event::StepEnd),
            (due, Event::DraftDue),
        ]
        .into_iter()
        .chain(timers.map(|(lane, adversary)| (adversary.timer, Event::AdversaryTimer { lane })))
        .filter_map(|(time, event)| Some((time?, event)))
        .min()
    }

    fn happen(&mut self, event: Event) {
        let now = self.clock;
        match event {
            Event::Arrival => self.take_job(),
            Event::StepEnd => {
                self.busy_until = None;
                self.drafting.end_step(now);
            }
            Event::DraftDue => {}
            Event::AdversaryTimer { lane } => self.adversaries[lane].on_timer(now),
        }
        while let Some(draft) = self.drafting.poll_draft(now) {
            let adversary = self.adversaries.iter_mut().find(|it| it.job() == draft.job);
            adversary.expect("it has seen the job").on_draft(draft, now);
        }
        let outputs = self.adversaries.iter_mut().flat_map(|it| it.outbox.drain(..));
        self.outbound.extend(outputs.map(|output| (now + self.one_way, output)));
        if self.busy_until.is_none() && self.adversaries.iter().any(|it| it.runs_a_model(now)) {
            let step = self.drafting.begin_step(now);
            self.busy_until = step.map(|(id, work)| now + self.price(id.0 as usize, work));
        }
    }

    fn price(&self, drafter: usize, work: speculation::StepWork) -> Duration {
        let recorded = self.recorded.get(drafter);
        recorded.map_or_else(|| self.drafters[drafter].price(work), |it| it.price(work))
    }

    fn take_job(&mut self) {
        let (_, mut slot, mut job) = self.inbound.pop_front().expect("it was the next event");
        while self.adversaries.len() <= slot.lane.into() {
            self.adversaries.push(self.adversaries[0].for_another_lane(&self.weights));
        }
        let adversary = &mut self.adversaries[usize::from(slot.lane)];
        adversary.on_job(&mut job, self.clock);
        if let Some(imposture) = &mut self.imposture {
            slot.drafter = imposture.drafter(adversary.is_chat());
            if adversary.is_chat() && job == Job::Stop {
                adversary.outbox.extend(imposture.rename().map(Output::Ready));
            }
        }
        self.drafting.handle(slot, job, self.clock);
    }
}
