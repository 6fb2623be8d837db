//! One simulated peer, with no I/O.
//!
//! It keeps a clock of its own, on which each step takes exactly its simulated time. A poll plays
//! all the events up to the present. So if this process is busy and polls late, one draft is sent
//! late, but the peer's later steps are not delayed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job, ToPeer};
use speculation::Drafter;
use stand_in::{StandInDraft, Weights};

use super::hostile::Adversary;
use super::{Class, Cohort};

/// What reaches the anchor.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// A well-formed draft, though its tokens or its position may be wrong.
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
    AdversaryTimer,
}

/// A peer of some class, and the network between it and its anchor.
pub struct SimulatedPeer {
    class: Class,
    one_way: Duration,
    drafting: Drafter,
    adversary: Adversary,
    /// The time of the last event.
    clock: Instant,
    busy_until: Option<Instant>,
    /// In flight to the peer, with their times of arrival.
    inbound: VecDeque<(Instant, Job)>,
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
        Self {
            class: class.clone(),
            one_way: class.one_way(),
            drafting: Drafter::new(Box::new(StandInDraft::new(weights.clone(), class.agreement))),
            adversary: Adversary::new(class, cohort, weights, seed, now),
            clock: now,
            busy_until: None,
            inbound: VecDeque::new(),
            outbound: VecDeque::new(),
        }
    }

    /// Takes a message that the anchor sent at `now`. If it tells the peer to move to another
    /// anchor, the peer only stops its job, and the caller must make the new connection.
    pub fn receive(&mut self, message: ToPeer, now: Instant) {
        let job = match message {
            ToPeer::Job(job) => job,
            ToPeer::Move { .. } | ToPeer::Refused { .. } => Job::Stop,
            ToPeer::Welcome { .. } | ToPeer::Standby { .. } | ToPeer::SlotJob(..) => return,
        };
        self.inbound.push_back((now + self.one_way, job));
    }

    /// The same peer is on a new connection: its job, and whatever was in flight, are lost.
    pub fn reconnect(&mut self, now: Instant) {
        self.inbound.clear();
        self.outbound.clear();
        self.adversary.reconnect(now);
        self.drafting.handle(Job::Stop, now);
    }

    /// From now on it behaves as `garbage`, on the same connection and with the same job.
    pub fn start_lying(&mut self) {
        self.adversary.start_lying();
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
        [
            (self.inbound.front().map(|&(arrival, _)| arrival), Event::Arrival),
            (self.busy_until, Event::StepEnd),
            (due, Event::DraftDue),
            (self.adversary.timer, Event::AdversaryTimer),
        ]
        .into_iter()
        .filter_map(|(time, event)| Some((time?, event)))
        .min()
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrival => {
                let (_, mut job) = self.inbound.pop_front().expect("it was the next event");
                self.adversary.on_job(&mut job, self.clock);
                self.drafting.handle(job, self.clock);
            }
            Event::StepEnd => {
                self.busy_until = None;
                self.drafting.end_step();
            }
            Event::DraftDue => {}
            Event::AdversaryTimer => self.adversary.on_timer(self.clock),
        }
        if let Some(draft) = self.drafting.poll_draft(self.clock) {
            self.adversary.on_draft(draft, self.clock);
        }
        let arrival = self.clock + self.one_way;
        self.outbound.extend(self.adversary.outbox.drain(..).map(|output| (arrival, output)));
        if self.busy_until.is_none() && self.adversary.runs_a_model(self.clock) {
            let work = self.drafting.begin_step();
            self.busy_until = work.map(|work| self.clock + self.class.price(work));
        }
    }
}
