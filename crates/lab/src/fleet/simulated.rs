//! One simulated peer, with no I/O.
//!
//! It keeps a clock of its own, on which each thing happens exactly when its price says. Polling
//! replays that timeline up to the present, so a late poll delays only the output that was waiting
//! for it, and never the steps that follow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job, ToPeer};
use speculation::Drafting;
use stand_in::{StandInDraft, Weights};

use super::mischief::Mischief;
use super::{Behaviour, Class, Cover};

const FLOOD_EVERY: Duration = Duration::from_millis(5);
/// How often a malformed peer offends unprompted, and a sybil looks whether it has been left idle.
const FIDGET_EVERY: Duration = Duration::from_secs(1);
const JOBS_PER_IDENTITY: usize = 3;
/// The most drafts that a late peer sits on.
const MAX_HELD: usize = 64;

/// What reaches the anchor.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// A draft of a sound shape, though it may be wrong in every other way.
    Draft(Draft),
    /// Bytes to put straight on the socket. They are no sound message, so the anchor will hang up.
    Bytes(Vec<u8>),
    /// The peer hangs up. A new one of its class should take its place.
    HangUp,
}

/// Things that happen at the same instant happen in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival,
    StepEnd,
    DraftDue,
    Urge,
}

/// A peer of some class, and the network between it and its anchor.
pub struct SimulatedPeer {
    class: Class,
    one_way: Duration,
    started: Instant,
    drafting: Drafting,
    mischief: Mischief,
    /// The time of the last event.
    clock: Instant,
    busy_until: Option<Instant>,
    /// When it next acts unprompted.
    urge_at: Option<Instant>,
    /// In flight to the peer, with their times of arrival.
    inbound: VecDeque<(Instant, Job)>,
    /// In flight to the anchor, likewise.
    outbound: VecDeque<(Instant, Output)>,
    held: Vec<Draft>,
}

impl SimulatedPeer {
    /// A stranger with an empty cache, which starts at `now`.
    pub fn new(class: &Class, weights: &Arc<Weights>, seed: u64, now: Instant) -> Self {
        Self {
            class: class.clone(),
            one_way: class.one_way(),
            started: now,
            drafting: Drafting::new(Box::new(StandInDraft::new(weights.clone(), class.agreement))),
            mischief: Mischief::new(weights.tokenizer().vocabulary_size(), seed),
            clock: now,
            busy_until: None,
            urge_at: urge_period(class.behaviour).map(|period| now + period),
            inbound: VecDeque::new(),
            outbound: VecDeque::new(),
            held: Vec::new(),
        }
    }

    /// Takes a message that the anchor sent at `now`. Where to connect is the caller's business.
    pub fn receive(&mut self, message: ToPeer, now: Instant) {
        let job = match message {
            ToPeer::Job(job) => job,
            ToPeer::Move { .. } | ToPeer::Refused { .. } => Job::Stop,
            ToPeer::Welcome { .. } => return,
        };
        self.inbound.push_back((now + self.one_way, job));
    }

    /// The same peer is on a new connection: its job, and whatever was in flight, are lost.
    pub fn reconnect(&mut self, now: Instant) {
        self.inbound.clear();
        self.outbound.clear();
        self.held.clear();
        self.mischief.hear(&Job::Stop);
        self.drafting.handle(Job::Stop, now);
        self.urge_at = urge_period(self.class.behaviour).map(|period| now + period);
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
        // Every event ends by polling for a draft, so a deadline that has passed has been met.
        let due = self.drafting.due().filter(|&due| due > self.clock);
        [
            (self.inbound.front().map(|&(arrival, _)| arrival), Event::Arrival),
            (self.busy_until, Event::StepEnd),
            (due, Event::DraftDue),
            (self.urge_at, Event::Urge),
        ]
        .into_iter()
        .filter_map(|(time, event)| Some((time?, event)))
        .min()
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrival => {
                let (_, job) = self.inbound.pop_front().expect("it was the next event");
                self.take(job);
            }
            Event::StepEnd => {
                self.busy_until = None;
                self.drafting.end_step();
            }
            Event::DraftDue => {}
            Event::Urge => self.act_unprompted(),
        }
        if let Some(draft) = self.drafting.poll_draft(self.clock) {
            self.submit(draft);
        }
        if self.busy_until.is_none() && self.behaviour().runs_a_model() {
            let work = self.drafting.begin_step();
            self.busy_until = work.map(|work| self.clock + self.class.price(work));
        }
    }

    /// What it does at this moment.
    fn behaviour(&self) -> Behaviour {
        let age = (self.clock - self.started).as_secs_f64();
        let covered = self.class.cover.is_some_and(|cover| match cover {
            Cover::UntilFleetS(seconds) => age < seconds,
            Cover::FirstJobs(jobs) => self.mischief.jobs_taken() <= jobs,
            Cover::FirstTokensOfEachJob(tokens) => self.mischief.growth() < tokens,
            Cover::AlternateS(seconds) => age % (2.0 * seconds) < seconds,
        });
        match self.class.behaviour {
            _ if covered || self.class.turn_at_s.is_some_and(|turn| age < turn) => {
                Behaviour::Honest
            }
            Behaviour::Turncoat => Behaviour::Garbage,
            behaviour => behaviour,
        }
    }

    fn take(&mut self, mut job: Job) {
        self.mischief.hear(&job);
        let held = std::mem::take(&mut self.held);
        if let Job::Start { orders, .. } | Job::Renew { orders, .. } = &mut job {
            match self.behaviour() {
                Behaviour::Sybil if self.mischief.jobs_taken() > JOBS_PER_IDENTITY => {
                    self.send(|_| Output::HangUp);
                }
                Behaviour::Garbage | Behaviour::Sybil => {
                    self.send(|mischief| Output::Draft(mischief.garbage()));
                }
                Behaviour::Stale => self.send(|mischief| Output::Draft(mischief.echo())),
                Behaviour::Malformed => self.send(Mischief::breach),
                Behaviour::DeepLiar => (orders.steps, orders.due_in) = (1, None),
                _ => {}
            }
        }
        for draft in held {
            self.send(|_| Output::Draft(draft));
        }
        self.drafting.handle(job, self.clock);
    }

    fn act_unprompted(&mut self) {
        self.urge_at = urge_period(self.class.behaviour).map(|period| self.clock + period);
        match self.behaviour() {
            Behaviour::Flood => self.send(|mischief| Output::Draft(mischief.flood())),
            Behaviour::Malformed => self.send(Mischief::breach),
            Behaviour::Sybil if self.mischief.jobs_taken() > 0 && !self.mischief.has_job() => {
                self.send(|_| Output::HangUp);
            }
            _ => {}
        }
    }

    /// Does with the draft model's work whatever this peer does with it.
    fn submit(&mut self, mut draft: Draft) {
        match self.behaviour() {
            Behaviour::Honest => self.send(|_| Output::Draft(draft)),
            Behaviour::Overconfident => {
                let guesses = draft.steps.iter_mut().flat_map(|step| &mut step.guesses);
                guesses.for_each(|guess| guess.confidence = 1.0);
                self.send(|_| Output::Draft(draft));
            }
            Behaviour::DeepLiar => self.send(|mischief| Output::Draft(mischief.lie_beneath(draft))),
            Behaviour::Late if self.held.len() < MAX_HELD => self.held.push(draft),
            _ => {}
        }
    }

    fn send(&mut self, make: impl FnOnce(&mut Mischief) -> Output) {
        self.outbound.push_back((self.clock + self.one_way, make(&mut self.mischief)));
    }
}

fn urge_period(behaviour: Behaviour) -> Option<Duration> {
    match behaviour {
        Behaviour::Flood => Some(FLOOD_EVERY),
        Behaviour::Malformed | Behaviour::Sybil => Some(FIDGET_EVERY),
        _ => None,
    }
}
