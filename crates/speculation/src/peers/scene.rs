//! One anchor's peers and streams, for unit tests. A test plays the parts of the model and of the
//! peers' machines: it says what each peer drafts, and what each pass verifies.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use model::DraftToken;
use protocol::drafting::{Draft, Job, Step};
use protocol::{OwnedStream, Position, Privacy, StreamId};
use stand_in::{Target, Weights};

use super::job::DraftJob;
use super::peer::Peer;
use super::yields::Speed;
use super::{Conditions, Credentials, Demand, PeerId, Peers, ProbeText};
use crate::fixtures::{decoding, ms, owned, tokens};
use crate::reputation::Reputation;
use crate::seconds::Seconds;
use crate::stream::{Stream, Streams};
use crate::window::Window;

/// Passes of 40 ms, in which a draft token pays if it is right one time in twenty.
pub(crate) const USUAL: Conditions = Conditions { pass: ms(40.0), break_even: 0.05 };
/// Eight steps in such a pass.
pub(crate) const FAST: Speed = speed(200.0);
pub(super) const MIDDLING: Speed = speed(100.0);
/// One step in such a pass, which only keeps up with the anchor.
pub(super) const TOO_SLOW: Speed = speed(25.0);

pub(super) const fn speed(steps_per_s: f32) -> Speed {
    let step = 1.0 / steps_per_s;
    Speed { round_trip: ms(2.0), step: Seconds(step), prefill: Seconds(step / 6.5) }
}

pub(super) fn probe_text() -> ProbeText {
    static TEXT: LazyLock<ProbeText> =
        LazyLock::new(|| ProbeText::new(&mut Target::new(Weights::built_in()), 0));
    TEXT.clone()
}

pub(crate) struct Scene {
    pub(crate) peers: Peers,
    pub(crate) streams: Streams,
    pub(crate) conditions: Conditions,
    pub(crate) now: Instant,
}

impl Scene {
    /// With so many decoding streams, numbered from 0, whose prompts are too short for a window.
    pub(crate) fn new(streams: u128) -> Self {
        let (peers, now) = (Peers::new(probe_text()), Instant::now() + Duration::from_secs(3600));
        let mut scene = Self { peers, streams: Streams::new(), conditions: USUAL, now };
        (0..streams).for_each(|id| scene.add_stream(owned(id, 20)));
        scene
    }

    pub(crate) fn add_stream(&mut self, owned: OwnedStream) {
        let stream = decoding(owned, self.now);
        self.peers.stream_began(&stream, None, self.now);
        self.streams.insert(stream.id, stream);
    }

    pub(super) fn end_stream(&mut self, id: u128) {
        self.peers.stream_ended(&self.streams.remove(&StreamId(id)).unwrap());
    }

    pub(crate) fn stream(&mut self, id: u128) -> &mut Stream {
        self.streams.get_mut(&StreamId(id)).unwrap()
    }

    /// A peer that has passed its probe, and has drafted `served` right tokens since.
    pub(super) fn add_peer(&mut self, speed: Speed, served: u32, clearance: Privacy) -> PeerId {
        let id = self.next_id();
        let peer = Peer::new(Credentials { clearance, ..Credentials::default() }, self.now);
        let reputation = Reputation::referred(0.8, served);
        self.peers.pool.join(id, Peer { speed, reputation, ..peer });
        self.peers.pool.end_job(id, Default::default());
        id
    }

    pub(crate) fn add_proven(&mut self, speed: Speed) -> PeerId {
        self.add_peer(speed, 200, Privacy::Open)
    }

    pub(super) fn add_newcomer(&mut self, speed: Speed) -> PeerId {
        self.add_peer(speed, 0, Privacy::Open)
    }

    /// No two peers have the same id, even on different anchors.
    pub(super) fn next_id(&self) -> PeerId {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        PeerId(CONNECTIONS.fetch_add(1, Ordering::Relaxed))
    }

    pub(super) fn peer(&self, id: PeerId) -> &Peer {
        self.peers.pool.peer(id)
    }

    /// Gives a new, fast, proven peer a job on the stream's whole text, whatever the assignment thinks.
    pub(crate) fn hire(&mut self, stream: u128) -> PeerId {
        let (peer, stream) = (self.add_proven(FAST), &self.streams[&StreamId(stream)]);
        let Peers { pool, drafters, .. } = &mut self.peers;
        let drafters = drafters.get_mut(&stream.id).unwrap();
        let context = drafters.context(stream, peer, Window::WHOLE, pool);
        drafters.begin_job(stream, peer, context, pool, self.now);
        drafters.jobs.last_mut().unwrap().worth = pool.worth(peer, Window::WHOLE, self.conditions);
        peer
    }

    /// A round of assignment, in which the streams have these weights and about 2 s to go.
    pub(super) fn assign(&mut self, weights: &[f32]) {
        let demand = |&weight| Demand { weight, starts_in: Seconds::ZERO, horizon: Seconds(2.0) };
        self.assign_for(weights.iter().map(demand));
    }

    pub(super) fn assign_for(&mut self, demands: impl IntoIterator<Item = Demand>) {
        let demands = demands.into_iter().map(Some).collect();
        self.peers.assign(&self.streams, demands, self.conditions, self.now);
    }

    /// The peers that have jobs on a stream.
    pub(super) fn drafters(&self, stream: u128) -> Vec<PeerId> {
        self.peers.drafters[&StreamId(stream)].jobs.iter().map(|job| job.peer).collect()
    }

    pub(super) fn job(&self, peer: PeerId) -> &DraftJob {
        let drafters = &self.peers.drafters[&self.peer(peer).stream().unwrap()];
        drafters.jobs.iter().find(|job| job.peer == peer).unwrap()
    }

    /// A peer sends steps for the present text, each a path and the choices after it, best first.
    pub(crate) fn draft(&mut self, peer: PeerId, steps: &[(&str, &str)]) {
        let step = |&(path, choices): &(&str, &str)| {
            let ranked = tokens(choices).into_iter().zip([0.8, 0.2, 0.1, 0.1]);
            let choices = ranked.map(|(token, confidence)| DraftToken { token, confidence });
            Step { path: tokens(path), choices: choices.collect() }
        };
        let version = Position::after(&self.streams[&self.peer(peer).stream().unwrap()].text);
        let draft =
            Draft { job: self.job(peer).id, version, steps: steps.iter().map(step).collect() };
        self.peers.hear(&self.streams, peer, &draft, 1_000, self.now);
    }

    /// A pass is planned, and adds `text` to a stream. The drafters are scored and get new orders.
    pub(super) fn pass(&mut self, stream: u128, text: &str) {
        self.peers.mark_planned();
        self.end_pass(stream, text);
    }

    /// The same, for a pass that has been planned already.
    pub(super) fn end_pass(&mut self, stream: u128, text: &str) {
        self.wait(self.conditions.pass);
        let stream = self.streams.get_mut(&StreamId(stream)).unwrap();
        stream.extend(tokens(text), 0, &[]);
        self.peers.verified(stream, &tokens(text), self.conditions, self.now);
        self.peers.score();
        let pass = self.conditions.pass.duration();
        self.peers.renew_jobs(&self.streams, None, pass, self.conditions, self.now);
    }

    pub(super) fn wait(&mut self, time: Seconds) {
        self.now += time.duration();
    }

    /// Empties the outbox, and returns the last message in it for this peer.
    pub(super) fn last_message(&mut self, peer: PeerId) -> Option<Job> {
        let messages = std::iter::from_fn(|| self.peers.poll_job());
        messages.filter(|(to, _)| *to == peer).last().map(|(_, job)| job)
    }
}
