//! A rehearsal runs the real engine, model, placement and simulated peers in virtual time, with no
//! sockets, no replication and no waiting.
//!
//! A rehearsal takes seconds and gives the same answer every time, so it is where policies are
//! compared, and where tests can assert a speed. Published figures come from the benchmark.

mod anchor;
mod clients;
mod disruption;
mod events;
mod peers;
mod waits;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cost::Cost;
use ledger::Unreplicated;
use model::Model;
use protocol::drafting::{TicketKey, ToPeer};
use protocol::{AnchorId, OwnedStream};
use speculation::{Policy, TokenCounts};
use stand_in::{Target, Weights};

use self::anchor::Anchor;
pub use self::anchor::Measured;
use self::clients::Clients;
pub use self::clients::Timing;
pub use self::disruption::{Disruption, DisruptionKind};
use self::events::{Event, EventQueue};
use self::peers::Peers;
pub use self::waits::Waits;
use crate::fleet::Fleet;
use crate::load::Traffic;
use crate::workload::{Replay, Requests, Workload};

const MAINTENANCE_PERIOD: Duration = Duration::from_millis(100);

/// What to rehearse.
#[derive(Clone, Debug)]
pub struct Rehearsal {
    /// How many anchors there are.
    pub anchors: usize,
    /// When requests are sent. None is refused, unless a [`Variation`] says so.
    pub traffic: Traffic,
    /// What they are like.
    pub requests: Requests,
    /// How many streams to measure, after the warm-up.
    pub streams: usize,
    /// The peers, if any.
    pub fleet: Option<Fleet>,
    /// How long after the start they arrive.
    pub fleet_delay: Duration,
    /// What happens to all of them at once, in order of time.
    pub disruptions: Vec<Disruption>,
    /// What passes cost.
    pub cost: Cost,
    /// If this is given, passes cost what it says instead.
    pub measured: Option<Arc<Measured>>,
    /// How the anchors speculate.
    pub policy: Policy,
    /// Fixes the requests and the peers' luck.
    pub seed: u64,
}

/// What the clients saw, and where the anchors' time went.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The measured streams.
    pub timings: Vec<Timing>,
    /// When each chat began, counted from the start.
    pub arrivals: Vec<Duration>,
    /// The mean milliseconds a token in each ten seconds, from when the last client started.
    pub windows: Vec<f64>,
    /// The mean milliseconds a token in each whole second, from the start. It is `NaN` if none came.
    pub seconds: Vec<f64>,
    /// The longest wait between two tokens of any stream, warm-up included.
    pub longest_gap: Duration,
    /// What the passes were spent on, warm-up included.
    pub counts: TokenCounts,
    /// Messages between anchors and peers, per anchor and second.
    pub messages_per_second: f64,
    /// Chats begun, warm-up included.
    pub chats: u64,
    /// How many of the measured requests were refused.
    pub refusals: usize,
    /// The tokens that clients received in each whole second, from the start.
    pub tokens: Vec<usize>,
    /// How many of the chats each class of the fleet read.
    pub chats_read: Vec<u64>,
}

struct Run {
    anchors: Vec<Anchor>,
    ledger: Unreplicated,
    /// When the ledger's leader last planned a round.
    last_round: Instant,
    /// The requests that it has neither admitted nor refused, each with its client.
    undecided: Vec<(usize, OwnedStream)>,
    clients: Clients,
    peers: Peers,
    events: EventQueue,
    counts: TokenCounts,
    /// What each anchor's passes have taken so far.
    waits: Vec<Waits>,
}

/// How a run differs from the usual one.
#[derive(Clone, Debug, Default)]
pub struct Variation {
    /// The trace that gives the requests' lengths, and their times if the traffic is open.
    pub replay: Option<Replay>,
    /// The ledger refuses requests as a real one does, and their clients give up.
    pub refuses: bool,
}

impl Rehearsal {
    /// Runs until the last measured stream has ended.
    pub fn run(&self) -> Outcome {
        self.run_with_drafts_for(self.anchors)
    }

    /// The same, with peers that join only the first `favoured_anchors`, and stay where they have joined.
    pub fn run_with_drafts_for(&self, favoured_anchors: usize) -> Outcome {
        self.play(favoured_anchors, None, Variation::default())
    }

    /// The same, but each chat begins when it did in `other`, which had the same traffic. Clients that
    /// ask again as each reply ends would otherwise offer the faster run more requests.
    pub fn run_with_arrivals_of(&self, other: &Outcome, favoured_anchors: usize) -> Outcome {
        self.play(favoured_anchors, Some(other.arrivals.clone()), Variation::default())
    }

    /// Runs with this variation, until the last measured stream has ended or been refused.
    pub fn run_with(&self, variation: Variation) -> Outcome {
        self.play(self.anchors, None, variation)
    }

    fn play(
        &self,
        favoured_anchors: usize,
        arrivals: Option<Vec<Duration>>,
        Variation { replay, refuses }: Variation,
    ) -> Outcome {
        sandbox::disable();
        let start = Instant::now();
        let mut events = EventQueue::default();
        events.add(start, Event::Maintenance);
        let workload = Workload::new(Weights::built_in(), self.seed).with(self.requests);
        let workload = replay.into_iter().fold(workload, Workload::replaying);
        let block_tokens = Target::new(Weights::built_in()).block_tokens() as u64;
        let mut run = Run {
            ledger: match refuses {
                true => Unreplicated::refusing(
                    self.anchors as u32,
                    block_tokens,
                    self.cost.cache_tokens as u64,
                ),
                false => Unreplicated::new(self.anchors as u32, block_tokens),
            },
            last_round: start,
            undecided: Vec::new(),
            anchors: (0..self.anchors).map(|index| self.anchor(index)).collect(),
            clients: Clients::new(self, workload, arrivals, start, &mut events),
            peers: Peers::new(self, favoured_anchors, start, &mut events),
            events,
            counts: TokenCounts::default(),
            waits: vec![Waits::default(); self.anchors],
        };
        let mut now = start;
        while !run.clients.are_done() {
            let (time, event) = run.events.next();
            now = time;
            run.happen(event, now);
        }
        let messages_per_second =
            run.peers.messages as f64 / self.anchors as f64 / (now - start).as_secs_f64();
        let chats_read = run.peers.cohorts.iter().map(|it| it.chats_read.get()).collect();
        Outcome {
            messages_per_second,
            chats_read,
            counts: run.counts,
            ..run.clients.into_outcome()
        }
    }

    fn anchor(&self, index: usize) -> Anchor {
        let mut anchor = Anchor::new(self, index);
        anchor.engine.set_ticket_key(TicketKey([index as u8; 32]));
        anchor
    }
}

impl Run {
    fn happen(&mut self, event: Event, now: Instant) {
        match event {
            Event::Ask(client) => {
                let (request, assignment) = self.clients.ask(client, &mut self.events, now);
                let elapsed = now - std::mem::replace(&mut self.last_round, now);
                self.ledger.submit(request, elapsed);
                self.undecided.push((client, assignment));
                self.hand_out_streams(now);
            }
            Event::PassEnds(anchor) => {
                self.end_pass(anchor, now);
                self.begin_pass(anchor, now);
            }
            Event::Peer(event) => {
                self.peers.happen(event, &mut self.anchors, &mut self.events, now)
            }
            Event::Maintenance => self.maintain(now),
        }
        for anchor in &mut self.anchors {
            while let Some((peer, slot, job)) = anchor.engine.poll_job() {
                anchor.messages += 1;
                self.peers.deliver(peer, ToPeer::job(slot, job), &mut self.events, now);
            }
        }
    }

    fn hand_out_streams(&mut self, now: Instant) {
        for (client, stream) in std::mem::take(&mut self.undecided) {
            match self.ledger.owner(stream.stream) {
                None => self.undecided.push((client, stream)),
                Some(Err(_)) => self.clients.give_up(client, &mut self.events, now),
                Some(Ok(AnchorId(owner))) => {
                    self.anchors[owner as usize].engine.take(stream, now);
                    self.begin_pass(owner as usize, now);
                }
            }
        }
    }

    fn maintain(&mut self, now: Instant) {
        for (id, anchor) in (0..).map(AnchorId).zip(&mut self.anchors) {
            anchor.engine.tidy(now);
            self.ledger.hear_of_peers(id, anchor.load(), anchor.engine.peer_supply());
        }
        self.ledger.decide(now - std::mem::replace(&mut self.last_round, now));
        self.hand_out_streams(now);
        self.peers.balance(&self.ledger.peer_shares(), &mut self.anchors, &mut self.events, now);
        self.events.add(now + MAINTENANCE_PERIOD, Event::Maintenance);
    }

    fn begin_pass(&mut self, index: usize, now: Instant) {
        if let Some(end) = self.anchors[index].begin(now) {
            self.events.add(end, Event::PassEnds(index));
        }
    }

    fn end_pass(&mut self, index: usize, now: Instant) {
        let anchor = &mut self.anchors[index];
        let Some(mut progress) = anchor.end(now) else { return };
        for verified in &mut progress.verified {
            if self.clients.end_at_its_length(verified) {
                anchor.engine.finish(verified.stream, now);
            }
        }
        self.counts += progress.counts;
        self.waits[index] += Waits::of_pass(&progress);
        self.ledger.hear(AnchorId(index as u32), anchor.load(), progress.verified.clone());
        for verified in progress.verified {
            self.clients.receive(verified, self.waits[index], &mut self.events, now);
        }
    }
}

impl Outcome {
    /// A quantile, over the measured streams, of whatever `figure` picks from them.
    pub fn quantile(&self, share: f64, figure: impl Fn(&Timing) -> Option<f64>) -> f64 {
        let mut figures: Vec<f64> = self.timings.iter().filter_map(figure).collect();
        figures.sort_by(f64::total_cmp);
        let rank = (share * figures.len() as f64).ceil() as usize;
        figures.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }

    /// For how many of these `seconds` the whole speed-up was lost, in effect. The speed-up is that of the
    /// `usual` run over the run that had no peers and took `plain_ms` a token.
    pub fn seconds_lost(&self, usual: &Self, plain_ms: f64, seconds: Range<usize>) -> f64 {
        let gain = |run: &Self| -> f64 {
            run.seconds[seconds.clone()].iter().map(|ms| plain_ms / ms - 1.0).sum()
        };
        seconds.len() as f64 * (1.0 - gain(self) / gain(usual))
    }

    /// A quantile of the milliseconds a token.
    pub fn tpot_ms(&self, share: f64) -> f64 {
        self.quantile(share, |timing| Some(timing.tpot_ms))
    }
}
