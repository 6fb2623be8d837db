//! One anchor's peers and streams, for unit tests. A test plays the parts of the model and of the
//! peers' machines: it says what each peer drafts, and what each pass verifies.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use model::DraftToken;
use protocol::drafting::{Draft, DrafterId, Job, Ready, Slot, Step};
use protocol::{JobId, OwnedStream, Position, Privacy, StreamId};
use stand_in::{Target, Weights};

use super::id::Author;
use super::job::DraftJob;
use super::models::Model;
use super::peer::Peer;
use super::yields::Speed;
use super::{Conditions, Credentials, Demand, PeerId, Peers, ProbeText};
use crate::fixtures::{decoding, ms, owned, tokens};
use crate::reputation::{Claim, Reputation};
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

/// A peer's first slot, with the whole text.
pub(super) fn author(peer: PeerId) -> Author {
    Author { peer, slot: Slot::default(), window: Window::WHOLE }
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
        self.add_terminal(&[(speed, 0.8)], 1, served, clearance)
    }

    /// The same, for a peer that takes so many `jobs` at once. Its drafters have these speeds and
    /// accuracies, and are numbered from 0.
    pub(super) fn add_terminal(
        &mut self,
        drafters: &[(Speed, f32)],
        jobs: u8,
        served: u32,
        clearance: Privacy,
    ) -> PeerId {
        let (id, names) = (self.next_id(), (0..drafters.len() as u64).map(DrafterId));
        let credentials = Credentials { clearance, ..Credentials::default() };
        let ready = Ready { drafters: names.clone().collect(), jobs };
        let mut peer = Peer::new(credentials, ready, self.now);
        peer.conduct.served = served;
        for (name, &(speed, accuracy)) in names.zip(drafters) {
            peer.models.admit(Model::new(name, speed, Reputation::referred(accuracy)));
        }
        self.peers.pool.join(id, peer);
        self.peers.pool.make_available(id);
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

    /// A peer's first drafter.
    pub(super) fn model(&mut self, id: PeerId) -> &mut Model {
        self.peers.pool.peer_mut(id).models.get_mut(DrafterId::default()).unwrap()
    }

    /// Scores one of that drafter's first choices, which was in time.
    pub(super) fn score(&mut self, id: PeerId, confidence: f32, right: bool) {
        let evidence = self.model(id).reputation.score(Claim::new(0, confidence), right, true, 1.0);
        self.peers.pool.peer_mut(id).conduct.add(0, evidence);
    }

    /// Gives a new, fast, proven peer a job on the stream's whole text, whatever the assignment thinks.
    pub(crate) fn hire(&mut self, stream: u128) -> PeerId {
        let (peer, stream) = (self.add_proven(FAST), &self.streams[&StreamId(stream)]);
        let Peers { pool, drafters, .. } = &mut self.peers;
        let drafters = drafters.get_mut(&stream.id).unwrap();
        let context = drafters.context(stream, author(peer), pool);
        drafters.begin_job(stream, context, pool, self.now);
        drafters.jobs.last_mut().unwrap().worth = pool.worth(author(peer), None, self.conditions);
        peer
    }

    /// A round of assignment, in which the streams have these weights and about 2 s to go.
    pub(crate) fn assign(&mut self, weights: &[f32]) {
        let demand = |&weight| Demand { weight, starts_in: Seconds::ZERO, horizon: Seconds(2.0) };
        self.assign_for(weights.iter().map(demand));
    }

    pub(super) fn assign_for(&mut self, demands: impl IntoIterator<Item = Demand>) {
        let demands = demands.into_iter().map(Some).collect();
        self.peers.assign(&self.streams, demands, self.conditions, self.now);
    }

    /// The peers that have jobs on a stream.
    pub(crate) fn drafters(&self, stream: u128) -> Vec<PeerId> {
        self.peers.drafters[&StreamId(stream)].jobs.iter().map(|job| job.author.peer).collect()
    }

    pub(super) fn jobs(&self, stream: u128) -> &[DraftJob] {
        &self.peers.drafters[&StreamId(stream)].jobs
    }

    /// A peer's oldest job.
    pub(super) fn job(&self, peer: PeerId) -> &DraftJob {
        let stream = self.peer(peer).busy[0].stream;
        self.jobs(stream.0).iter().find(|job| job.author.peer == peer).unwrap()
    }

    /// A peer sends steps for the present text, each a path and the choices after it, best first.
    pub(crate) fn draft(&mut self, peer: PeerId, steps: &[(&str, &str)]) {
        self.draft_for(self.peer(peer).busy[0].stream.0, self.job(peer).id, steps);
    }

    /// The same, for one of a stream's jobs.
    pub(super) fn draft_for(&mut self, stream: u128, job: JobId, steps: &[(&str, &str)]) {
        let peer = self.jobs(stream).iter().find(|it| it.id == job).unwrap().author.peer;
        let step = |&(path, choices): &(&str, &str)| {
            let ranked = tokens(choices).into_iter().zip([0.8, 0.2, 0.1, 0.1]);
            let choices = ranked.map(|(token, confidence)| DraftToken { token, confidence });
            Step { path: tokens(path), choices: choices.collect() }
        };
        let version = Position::after(&self.streams[&StreamId(stream)].text);
        let draft = Draft { job, version, steps: steps.iter().map(step).collect() };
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
        messages.filter(|(to, ..)| *to == peer).last().map(|(.., job)| job)
    }
}
