//! Every peer of one anchor, and where each stands: quarantined, probing, idle or seated.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job};
use protocol::report::PeerState;
use protocol::{ChatId, JobId, Privacy, StreamId};

use super::probe::{Probe, Turn};
use super::speed::{MIN_WORTH, Speed};
use super::{Claim, DraftJob, PeerId, ProbeTexts, Reputation};
use crate::stream::Stream;

/// Auditions are chatty, so only this many run at once.
const MAX_PROBES: usize = 96;
/// A peer's first spell on the bench. Each further one is four times as long.
const BENCH_TIME: Duration = Duration::from_millis(500);
const MAX_STRIKES: u32 = 5;
/// This many right guesses wipe out one strike.
const GUESSES_TO_FORGIVE: u32 = 1000;

/// Anchors compare their peers as if their passes all took this long.
const STANDARD_PASS: Duration = Duration::from_millis(50);

/// How many peers stand where.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounts {
    /// New, and in or waiting for their first probe.
    pub probing: usize,
    /// Failed or lapsed, and in or waiting for another probe.
    pub quarantined: usize,
    /// Trusted, with no job.
    pub idle: usize,
    /// Trusted, and drafting for a stream.
    pub drafting: usize,
}

/// Where a trusted peer works.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Post {
    Idle,
    Seated(StreamId),
}

#[derive(Default)]
pub(crate) struct Peer {
    /// The most private stream that the operator lets it see. No record raises this.
    pub(super) clearance: Privacy,
    pub(crate) record: Reputation,
    pub(super) speed: Speed,
    /// `None` until it has passed a probe.
    pub(crate) post: Option<Post>,
    memory: Option<Memory>,
    /// Why it was last quarantined.
    pub(super) quarantined: Option<Benching>,
    pub(super) strikes: u32,
    right_since_strike: u32,
}

/// What was known of a peer as it went to the bench, which wipes its record.
#[derive(Clone, Copy, Debug)]
pub(super) struct Benching {
    pub(super) standing: PeerState,
    pub(super) accuracy: Option<f32>,
}

/// The text that a peer last worked on, which it still has in its cache.
struct Memory {
    chat: ChatId,
    tokens: usize,
}

impl Peer {
    pub(super) fn may_see(&self, stream: &Stream) -> bool {
        !stream.is_private() && stream.privacy <= self.clearance
    }

    /// How much of a stream's text it would have to read.
    pub(super) fn unread(&self, stream: &Stream) -> usize {
        // The anchor's own cache shows how far this turn repeats the last.
        let memory = self.memory.as_ref().filter(|memory| memory.chat == stream.chat);
        stream.text.len() - memory.map_or(0, |memory| memory.tokens.min(stream.cached))
    }

    /// The tokens that it could add to a hundred passes. A newcomer is taken to be middling, so
    /// that peers which have just been sent here are not sent for again.
    fn drafting_power(&self) -> f32 {
        match self.post {
            Some(_) => 100.0 * self.worth(STANDARD_PASS),
            None if self.strikes == 0 => 100.0,
            None => 0.0,
        }
    }

    pub(super) fn worth(&self, pass: Duration) -> f32 {
        self.speed.worth(self.record.accuracy(), pass)
    }
}

pub(crate) struct Pool {
    peers: BTreeMap<PeerId, Peer>,
    /// Peers that wait for a probe, by when they may have it.
    bench: BTreeSet<(Instant, PeerId)>,
    probes: BTreeMap<PeerId, Probe>,
    scripts: ProbeTexts,
    jobs_started: u64,
    /// How long the model takes over a single token, as far as is known.
    pub(crate) shortest_pass: Duration,
    pub(crate) outbox: VecDeque<(PeerId, Job)>,
}

impl Pool {
    pub(crate) fn new(scripts: ProbeTexts) -> Self {
        let (peers, bench, probes, shortest_pass, outbox) = Default::default();
        Self { peers, bench, probes, scripts, jobs_started: 0, shortest_pass, outbox }
    }

    pub(crate) fn get(&self, peer: PeerId) -> Option<&Peer> {
        self.peers.get(&peer)
    }

    pub(super) fn worth(&self, peer: PeerId, pass: Duration) -> f32 {
        self.peers[&peer].worth(pass)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.peers.iter().map(|(&id, peer)| (id, peer))
    }

    pub(super) fn idle(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.iter().filter(|(_, peer)| peer.post == Some(Post::Idle))
    }

    pub(crate) fn drafting_power(&self) -> f32 {
        self.peers.values().map(Peer::drafting_power).sum()
    }

    /// An idle peer that another anchor could use, and its drafting power.
    pub(crate) fn spare(&self) -> Option<(PeerId, f32)> {
        let mut powers = self.idle().map(|(id, peer)| (id, peer.drafting_power()));
        powers.find(|&(_, power)| power >= 100.0 * MIN_WORTH)
    }

    /// Of the peers that have failed, the one with longest to wait for another probe.
    pub(crate) fn worst(&self) -> Option<PeerId> {
        self.bench.last().map(|&(_, id)| id).filter(|id| self.peers[id].strikes > 0)
    }

    pub(crate) fn join(&mut self, peer: PeerId, clearance: Privacy, now: Instant) {
        self.peers.insert(peer, Peer { clearance, ..Peer::default() });
        self.bench.insert((now, peer));
    }

    /// Forgets a peer, and says where it worked.
    pub(crate) fn leave(&mut self, id: PeerId) -> Option<Post> {
        let post = self.peers.remove(&id)?.post;
        if post.is_none() && self.probes.remove(&id).is_none() {
            self.bench.retain(|&(_, waiting)| waiting != id);
        }
        post
    }

    /// Fails the probes that have run out of time, and begins those for which there is room.
    pub(crate) fn hold_probes(&mut self, now: Instant) {
        let overdue =
            self.probes.iter().filter(|(_, probe)| probe.is_overdue(self.shortest_pass, now));
        for peer in overdue.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.send_to_bench(peer, now);
        }
        while self.probes.len() < MAX_PROBES
            && let Some(&(from, peer)) = self.bench.first()
            && from <= now
        {
            self.bench.pop_first();
            let (probe, start) = Probe::begin(self.next_job(), &self.scripts, now);
            self.probes.insert(peer, probe);
            self.outbox.push_back((peer, start));
        }
    }

    /// Takes a draft from a peer that has no seat.
    pub(crate) fn hear_probe(&mut self, id: PeerId, draft: &Draft, now: Instant) {
        let (Some(probe), Some(peer)) = (self.probes.get_mut(&id), self.peers.get_mut(&id)) else {
            return;
        };
        match probe.hear(id, draft, &mut peer.record, now) {
            Turn::Waiting => {}
            Turn::Next(renewal) => self.outbox.push_back((id, renewal)),
            Turn::Failed => self.send_to_bench(id, now),
            Turn::Passed(speed) => {
                peer.speed = speed;
                peer.record.enter_shadow();
                peer.post = Some(Post::Idle);
                self.probes.remove(&id);
                self.outbox.push_back((id, Job::Stop));
            }
        }
    }

    pub(crate) fn score(&mut self, peer: PeerId, claim: Claim, right: bool) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        peer.record.score(claim, right);
        peer.right_since_strike += u32::from(right);
        if peer.right_since_strike >= GUESSES_TO_FORGIVE {
            (peer.strikes, peer.right_since_strike) = (peer.strikes.saturating_sub(1), 0);
        }
    }

    /// Gives a trusted peer a job on a stream.
    pub(super) fn seat(&mut self, id: PeerId, stream: &mut Stream, pass: Duration, now: Instant) {
        let job = self.next_job();
        let peer = self.peers.get_mut(&id).expect("only known peers are seated");
        assert!(peer.post.is_some(), "a patron's text is only for peers that have probed");
        assert!(peer.may_see(stream), "a stream is only for peers that are cleared to see it");
        peer.post = Some(Post::Seated(stream.id));
        let mut seat =
            DraftJob::new(id, job, peer.speed, peer.worth(pass), peer.unread(stream), now);
        seat.shadow = peer.record.in_shadow().then(Default::default);
        stream.crew.push(seat);
    }

    /// Ends a peer's job on a stream, with no blame.
    pub(crate) fn unseat(&mut self, id: PeerId, stream: &Stream) {
        let peer = self.peers.get_mut(&id).expect("a seat ends when its peer leaves");
        peer.post = Some(Post::Idle);
        peer.memory = Some(Memory { chat: stream.chat, tokens: stream.text.len() });
        self.outbox.push_back((id, Job::Stop));
    }

    /// Ends a peer's job and all trust in it. It may probe again after a while.
    pub(crate) fn send_to_bench(&mut self, id: PeerId, now: Instant) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.bench.insert((now + BENCH_TIME * 4_u32.pow(peer.strikes), id));
        let quarantined = Some(peer.benching());
        *peer = Peer {
            clearance: peer.clearance,
            quarantined,
            strikes: MAX_STRIKES.min(peer.strikes + 1),
            ..Peer::default()
        };
        self.probes.remove(&id);
        self.outbox.push_back((id, Job::Stop));
    }

    fn next_job(&mut self) -> JobId {
        self.jobs_started += 1;
        JobId(self.jobs_started)
    }

    pub(crate) fn census(&self) -> PeerCounts {
        let mut census = PeerCounts::default();
        for peer in self.peers.values() {
            *match peer.post {
                None if peer.strikes == 0 => &mut census.probing,
                None => &mut census.quarantined,
                Some(Post::Idle) => &mut census.idle,
                Some(Post::Seated(_)) => &mut census.drafting,
            } += 1;
        }
        census
    }
}
