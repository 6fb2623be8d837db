//! Every peer of one anchor, and what each is doing. Nothing here takes longer with more peers than
//! a look-up in an ordered index does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job};
use protocol::report::{JoinTokenUse, PeerState, PeerStats};
use protocol::{JobId, JoinTokenId, Privacy, StreamId};

use super::newcomers::{HALF_PROVEN, Newcomers};
use super::prefixes::PrefixIndex;
use super::probe::{Probe, Progress};
use super::referral::Referral;
use super::reputation::Failure;
use super::yields::{Ability, MIN_YIELD, Speed, Window, Yield};
use super::{Conditions, PeerId, Prefixes, ProbeText, Reputation};
use crate::draft_tree::Outcome;

/// Probes take many messages, so only this many may be busy at once. One that is waiting for a slow
/// peer takes none, and must not keep others out.
const MAX_BUSY_PROBES: usize = 96;
const MAX_PROBES: usize = 1024;
/// A peer's first quarantine. Each further one is four times as long.
const QUARANTINE: Duration = Duration::from_millis(500);
const MAX_STRIKES: u32 = 5;
/// This many right tokens wipe out one strike.
const TOKENS_TO_FORGIVE: u32 = 1000;
/// Idle peers are ranked, and anchors compare their pools, as if under these conditions.
const STANDARD: Conditions = Conditions { pass: 0.04, break_even: 0.05 };
const STANDARD_REPLY: Duration = Duration::from_millis(500);
/// The clearances that a peer can have.
const CLEARANCES: [Privacy; 2] = [Privacy::Open, Privacy::Trusted];

/// What a peer's join token says of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credentials {
    /// The most private stream that it may see. No reputation raises this.
    pub clearance: Privacy,
    /// Which token it was.
    pub join_token: JoinTokenId,
}

/// How many peers are doing what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounts {
    /// New, and in or waiting for their first probe.
    pub probing: usize,
    /// Failed, and in or waiting for another probe.
    pub quarantined: usize,
    /// Past their probes, with no job.
    pub idle: usize,
    /// Drafting for a stream.
    pub drafting: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// It may be probed from then on.
    Waiting(Instant),
    Probing,
    /// It waits for a trial, with this number in the queue.
    Newcomer(u64),
    /// It waits for a job, with this rank.
    Idle(u32),
    OnTrial(StreamId),
    Drafting(StreamId, u32),
}

pub(super) struct Peer {
    pub(super) credentials: Credentials,
    place: Place,
    pub(super) reputation: Reputation,
    pub(super) speed: Speed,
    /// What it was told to prefill for its latest job.
    pub(super) window: Window,
    /// What its KV cache holds while it is idle.
    pub(super) cached: Prefixes,
    /// The jobs that it has had since its trial.
    jobs: u32,
    strikes: u32,
    /// Why it was last quarantined, and its accuracy then.
    failure: Option<(PeerState, Option<f32>)>,
}

impl Peer {
    pub(super) fn may_see(&self, privacy: Privacy) -> bool {
        privacy != Privacy::Private && privacy <= self.credentials.clearance
    }

    pub(super) fn ability(&self, window: Window) -> Ability {
        Ability { speed: self.speed, accuracy: self.reputation.accuracy() * window.accuracy_kept() }
    }

    /// What it should deliver, unless it fails.
    pub(super) fn predict(&self, window: Window, conditions: Conditions) -> Yield {
        self.ability(window).predict(self.reputation.delivery(), conditions)
    }
}

pub(crate) struct Pool {
    peers: BTreeMap<PeerId, Peer>,
    waiting: BTreeSet<(Instant, PeerId)>,
    probes: BTreeMap<PeerId, Probe>,
    /// By clearance, then first come first served.
    queue: [BTreeSet<(u64, PeerId)>; 2],
    /// By clearance, then by rank.
    idle: [BTreeSet<(u32, PeerId)>; 2],
    holders: PrefixIndex,
    newcomers: Newcomers,
    probe_text: ProbeText,
    counts: PeerCounts,
    pub(super) on_trial: usize,
    /// The ranks of all proven peers, added up.
    ranks: u64,
    /// Numbers both jobs and places in the queue.
    sequence: u64,
    join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
    pub(crate) outbox: VecDeque<(PeerId, Job)>,
}

impl Pool {
    pub(crate) fn new(probe_text: ProbeText) -> Self {
        let (peers, waiting, probes, queue, idle, holders, newcomers) = Default::default();
        let (counts, on_trial, ranks, sequence, join_tokens, outbox) = Default::default();
        Self {
            peers,
            waiting,
            probes,
            queue,
            idle,
            holders,
            newcomers,
            probe_text,
            counts,
            on_trial,
            ranks,
            sequence,
            join_tokens,
            outbox,
        }
    }

    pub(super) fn peer(&self, id: PeerId) -> &Peer {
        &self.peers[&id]
    }

    pub(super) fn peer_mut(&mut self, id: PeerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("a job ends when its peer leaves")
    }

    /// The stream that a peer drafts for.
    pub(crate) fn stream_of(&self, id: PeerId) -> Option<StreamId> {
        match self.peers.get(&id)?.place {
            Place::OnTrial(stream) | Place::Drafting(stream, _) => Some(stream),
            _ => None,
        }
    }

    /// What a peer is expected to deliver, given the chance that it has failed or soon will.
    pub(super) fn worth(&self, id: PeerId, window: Window, conditions: Conditions) -> Yield {
        let peer = self.peer(id);
        let trust = self.newcomers.trust(peer.reputation.served) * peer.reputation.soundness();
        peer.predict(window, conditions).times(trust)
    }

    /// Hundredths of a token a pass, less for the time that it takes to start on the narrowest window.
    fn rank(&self, id: PeerId) -> u32 {
        let start = self.peer(id).speed.latency(Window::NARROWEST.tokens(usize::MAX));
        let running = STANDARD_REPLY.div_duration_f32(STANDARD_REPLY + start);
        (100.0 * running * self.worth(id, Window::WHOLE, STANDARD).best()) as u32
    }

    fn move_to(&mut self, id: PeerId, place: Place) {
        self.index(id, false);
        self.peer_mut(id).place = place;
        self.index(id, true);
    }

    /// Enters a peer in the indexes and totals for its place, or takes it out of them.
    fn index(&mut self, id: PeerId, enter: bool) {
        fn toggle<T: Ord>(set: &mut BTreeSet<T>, key: T, enter: bool) {
            _ = if enter { set.insert(key) } else { set.remove(&key) };
        }
        let peer = &self.peers[&id];
        let cleared = usize::from(peer.credentials.clearance > Privacy::Open);
        let change = if enter { 1 } else { -1 };
        match peer.place {
            Place::Waiting(from) => toggle(&mut self.waiting, (from, id), enter),
            Place::Probing if !enter => _ = self.probes.remove(&id),
            Place::Newcomer(number) => toggle(&mut self.queue[cleared], (number, id), enter),
            Place::Idle(rank) => {
                toggle(&mut self.idle[cleared], (rank, id), enter);
                let update = if enter { PrefixIndex::insert } else { PrefixIndex::remove };
                update(&mut self.holders, &peer.cached, rank, id);
            }
            Place::OnTrial(_) => self.on_trial = self.on_trial.strict_add_signed(change),
            Place::Probing | Place::Drafting(..) => {}
        }
        if let Place::Idle(rank) | Place::Drafting(_, rank) = peer.place {
            self.ranks = self.ranks.strict_add_signed(change as i64 * i64::from(rank));
        }
        let count = match peer.place {
            Place::Waiting(_) | Place::Probing if peer.strikes == 0 => &mut self.counts.probing,
            Place::Waiting(_) | Place::Probing => &mut self.counts.quarantined,
            Place::Newcomer(_) | Place::Idle(_) => &mut self.counts.idle,
            Place::OnTrial(_) | Place::Drafting(..) => &mut self.counts.drafting,
        };
        *count = count.strict_add_signed(change);
        let token = self.join_tokens.entry(peer.credentials.join_token).or_default();
        token.peers = token.peers.strict_add_signed(change as i32);
    }

    pub(crate) fn join(&mut self, id: PeerId, credentials: Credentials, probe_from: Instant) {
        let (reputation, speed, window, cached, jobs, strikes, failure) = Default::default();
        let place = Place::Waiting(probe_from);
        let peer =
            Peer { credentials, place, reputation, speed, window, cached, jobs, strikes, failure };
        self.peers.insert(id, peer);
        self.index(id, true);
    }

    /// Forgets a peer. To leave in the middle of a job, or under suspicion, is to fail.
    pub(crate) fn leave(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        if self.stream_of(id).is_some() || peer.reputation.soundness() < 0.9 {
            self.newcomers.failed(peer.reputation.served, peer.jobs);
        }
        self.forget(id);
    }

    pub(super) fn forget(&mut self, id: PeerId) {
        self.index(id, false);
        self.peers.remove(&id);
    }

    /// Spares a peer that is waiting for its first probe that and its trial, on another anchor's word.
    pub(super) fn accept_referral(
        &mut self,
        id: PeerId,
        referral: &Referral,
        privacy: Privacy,
    ) -> bool {
        let is_new =
            |peer: &&mut Peer| matches!(peer.place, Place::Waiting(_)) && peer.strikes == 0;
        let peer = self.peers.get_mut(&id).filter(is_new).filter(|peer| peer.may_see(privacy));
        let peer = peer.filter(|peer| peer.credentials.join_token == referral.join_token);
        let Some(peer) = peer else { return false };
        let served = referral.served.min(HALF_PROVEN as u32);
        (peer.speed, peer.reputation) =
            (referral.speed, Reputation::referred(referral.accuracy, served));
        self.move_to(id, Place::Idle(self.rank(id)));
        true
    }

    /// Fails the probes that have run out of time, and begins those for which there is room.
    pub(crate) fn run_probes(&mut self, shortest_pass: Duration, now: Instant) {
        let overdue = self.probes.iter().filter(|(_, probe)| probe.is_overdue(shortest_pass, now));
        for id in overdue.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.quarantine(id, Failure::Unresponsive, now);
        }
        self.begin_probes(now);
    }

    pub(crate) fn begin_probes(&mut self, now: Instant) {
        let busy = self.probes.values().filter(|probe| probe.is_busy(now)).count();
        let most = MAX_PROBES.min(self.probes.len() + MAX_BUSY_PROBES.saturating_sub(busy));
        while self.probes.len() < most
            && let Some(&(from, id)) = self.waiting.first()
            && from <= now
        {
            self.move_to(id, Place::Probing);
            let (probe, start) = Probe::begin(JobId(self.next()), self.probe_text.clone(), now);
            self.probes.insert(id, probe);
            self.outbox.push_back((id, start));
        }
    }

    /// Takes a draft from a peer that has no stream.
    pub(crate) fn hear_probe(&mut self, id: PeerId, draft: &Draft, now: Instant) {
        let (Some(probe), Some(peer)) = (self.probes.get_mut(&id), self.peers.get_mut(&id)) else {
            return;
        };
        match probe.hear(draft, &mut peer.reputation, now) {
            Progress::Waiting => return,
            Progress::Next(renewal) => return self.outbox.push_back((id, renewal)),
            Progress::Failed => self.quarantine(id, Failure::Inaccurate, now),
            Progress::Passed(speed) => {
                peer.speed = speed;
                self.end_job(id, Prefixes::default());
            }
        }
        self.begin_probes(now);
    }

    /// A stream has arrived. Says whether newcomers may be tried on it.
    pub(crate) fn opens_to_trials(&mut self, privacy: Privacy) -> bool {
        let newcomers = self.queue.iter().map(BTreeSet::len).sum::<usize>() + self.on_trial;
        // With no peers yet, any that come will be newcomers.
        let share = match self.counts.idle + self.counts.drafting {
            0 => 1.0,
            pool => newcomers as f32 / pool as f32,
        };
        self.newcomers.opens_to_trials(share, privacy != Privacy::Private)
    }

    /// The newcomer that has waited longest, of those that may see such a stream.
    pub(super) fn next_newcomer(&self, privacy: Privacy) -> Option<PeerId> {
        cleared_for(privacy).filter_map(|index| self.queue[index].first()).min().map(|&(_, id)| id)
    }

    pub(super) fn requeue(&mut self, id: PeerId) {
        let number = self.next();
        self.move_to(id, Place::Newcomer(number));
    }

    /// The idle peers that a stream should consider: the best of each clearance, and the best of
    /// those that hold the start of its text.
    pub(super) fn candidates(
        &self,
        privacy: Privacy,
        text: &Prefixes,
    ) -> impl Iterator<Item = PeerId> {
        let best = cleared_for(privacy).filter_map(|index| self.idle[index].last());
        let holder = self.holders.find(text).filter(|&id| self.peer(id).may_see(privacy));
        best.map(|&(_, id)| id).chain(holder)
    }

    pub(super) fn is_on_trial(&self, id: PeerId) -> bool {
        matches!(self.peer(id).place, Place::OnTrial(_))
    }

    pub(super) fn begin_job(&mut self, id: PeerId, stream: StreamId, privacy: Privacy) -> JobId {
        assert!(self.peer(id).may_see(privacy), "a stream is only for peers cleared to see it");
        let place = match self.peer(id).place {
            Place::Newcomer(_) => Place::OnTrial(stream),
            Place::Idle(_) | Place::Drafting(..) => Place::Drafting(stream, self.rank(id)),
            place => panic!("a peer that is {place:?} may not be shown a patron's text"),
        };
        if self.stream_of(id) != Some(stream) {
            let peer = self.peers.get_mut(&id).expect("it was just looked up");
            peer.jobs += u32::from(place != Place::OnTrial(stream));
            self.join_tokens.entry(peer.credentials.join_token).or_default().chats_read += 1;
        }
        self.move_to(id, place);
        JobId(self.next())
    }

    /// Ends a peer's job, with no blame.
    pub(super) fn end_job(&mut self, id: PeerId, cached: Prefixes) {
        self.peer_mut(id).cached = cached;
        if self.newcomers.is_proven(self.peer(id).reputation.served) {
            self.move_to(id, Place::Idle(self.rank(id)));
        } else {
            self.requeue(id);
        }
        self.outbox.push_back((id, Job::Stop));
    }

    /// Credits or blames a peer for what verified tokens have shown.
    pub(super) fn score(&mut self, id: PeerId, outcome: Outcome, conditions: Conditions) {
        // A draft token may outlast its author's job, and so be scored while that peer is probed.
        let is_scored =
            |peer: &&mut Peer| !matches!(peer.place, Place::Waiting(_) | Place::Probing);
        let Some(peer) = self.peers.get_mut(&id).filter(is_scored) else { return };
        match outcome {
            Outcome::Token { claim, right, in_time, depth } => {
                peer.reputation.score(claim, right, in_time, peer.window.accuracy_kept());
                if right && (in_time || depth > 0) {
                    peer.reputation.served += 1;
                    self.newcomers.served(peer.reputation.served);
                }
            }
            Outcome::Held { time, delivered } => {
                // Where no choice was right, the stream gains its next token only by a pass.
                let seconds = time.as_secs_f32().min(conditions.pass).max(peer.speed.step)
                    + if delivered { 0.0 } else { conditions.pass };
                let predicted = seconds / peer.ability(peer.window).team_seconds(conditions);
                peer.reputation.deliver(delivered.into(), true, predicted);
            }
        }
        if let Place::OnTrial(stream) = peer.place
            && self.newcomers.is_proven(peer.reputation.served)
        {
            self.move_to(id, Place::Drafting(stream, self.rank(id)));
        }
    }

    /// A pass has accepted one of a peer's draft tokens.
    pub(super) fn count_accepted(&mut self, id: PeerId) {
        if let Some(peer) = self.peers.get(&id) {
            self.join_tokens.entry(peer.credentials.join_token).or_default().accepted_tokens += 1;
        }
    }

    /// Ends a peer's job and its reputation. It is probed again after a while.
    pub(super) fn quarantine(&mut self, id: PeerId, failure: Failure, now: Instant) {
        self.index(id, false);
        let peer = self.peers.get_mut(&id).expect("it was just looked up");
        let reputation = std::mem::take(&mut peer.reputation);
        let state = match (peer.place, failure) {
            (Place::Probing, Failure::Inaccurate) => PeerState::ProbeWrong,
            (Place::Probing, Failure::Unresponsive) => PeerState::ProbeLate,
            (_, Failure::Inaccurate) => PeerState::Inaccurate,
            (_, Failure::Unresponsive) => PeerState::Unresponsive,
        };
        self.newcomers.failed(reputation.served, std::mem::take(&mut peer.jobs));
        let strikes = peer.strikes.saturating_sub(reputation.served / TOKENS_TO_FORGIVE);
        peer.place = Place::Waiting(now + QUARANTINE * 4_u32.pow(strikes));
        peer.strikes = MAX_STRIKES.min(strikes + 1);
        peer.failure = Some((state, reputation.measured_accuracy()));
        self.index(id, true);
        self.outbox.push_back((id, Job::Stop));
    }

    fn next(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    /// The ranks of its proven peers, added up, and how many peers have yet to be judged.
    pub(super) fn supply(&self) -> (u64, usize) {
        let newcomers = self.queue.iter().map(BTreeSet::len).sum::<usize>() + self.on_trial;
        (self.ranks, self.counts.probing + newcomers)
    }

    /// An idle peer that another anchor could use, and its rank.
    pub(super) fn spare(&self) -> Option<(PeerId, u32)> {
        let useful = ((100.0 * MIN_YIELD) as u32, PeerId(0))..;
        let best = self.idle.iter().filter_map(|idle| idle.range(useful.clone()).next_back());
        best.max().map(|&(rank, id)| (id, rank))
    }

    /// The peer with longest to wait for a probe, or else for a trial.
    pub(super) fn least_wanted(&self) -> Option<PeerId> {
        let newest = self.queue.iter().filter_map(BTreeSet::last).max().map(|&(_, id)| id);
        self.waiting.last().map(|&(_, id)| id).or(newest)
    }

    pub(crate) fn counts(&self) -> PeerCounts {
        self.counts
    }

    pub(crate) fn join_tokens(&self) -> &BTreeMap<JoinTokenId, JoinTokenUse> {
        &self.join_tokens
    }

    /// What is known of each peer, for the operator.
    pub(crate) fn stats(&self, now: Conditions) -> impl Iterator<Item = (PeerId, PeerStats)> {
        self.peers.iter().map(move |(&id, peer)| (id, peer.stats(now)))
    }
}

/// The indexes of the clearances that may see such a stream.
fn cleared_for(privacy: Privacy) -> impl Iterator<Item = usize> {
    (0..CLEARANCES.len()).filter(move |&index| privacy <= CLEARANCES[index])
}

impl Peer {
    fn stats(&self, conditions: Conditions) -> PeerStats {
        let accuracy = self.reputation.measured_accuracy();
        let is_too_slow = || {
            conditions.pass > 0.0
                && self.predict(Window::WHOLE, conditions).net(conditions) < MIN_YIELD
        };
        let (status, accuracy) = match self.place {
            Place::Waiting(_) | Place::Probing => {
                self.failure.unwrap_or((PeerState::Probing, accuracy))
            }
            Place::OnTrial(_) => (PeerState::Shadow, accuracy),
            Place::Drafting(..) => (PeerState::Drafting, accuracy),
            Place::Newcomer(_) | Place::Idle(_) if is_too_slow() => (PeerState::TooSlow, accuracy),
            Place::Newcomer(_) | Place::Idle(_) => (PeerState::Ready, accuracy),
        };
        let is_timed = !matches!(self.place, Place::Waiting(_) | Place::Probing);
        PeerStats {
            status,
            accuracy,
            steps_per_second: is_timed.then(|| self.speed.step.recip()),
            round_trip_ms: is_timed.then_some(1e3 * self.speed.round_trip),
            clearance: self.credentials.clearance,
            strikes: self.strikes,
        }
    }
}
