//! Every peer of one anchor, and the rules by which a peer is promoted.

mod quarantine;
mod sessions;
mod worth;

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use protocol::drafting::{Job, Ready, Slot};
use protocol::report::JoinTokenUse;
use protocol::{JobId, JoinTokenId, Privacy, StreamId};

pub use self::quarantine::Strike;
use self::sessions::Sessions;
use super::constants::probes::FIRST_RECHECK;
use super::id::PeerId;
use super::index::{PeerCounts, PeerIndex};
use super::newcomers::Newcomers;
use super::outbox::Outbox;
use super::pause::Pause;
use super::peer::{BusySlot, Peer, Stage};
use super::prefixes::Prefixes;
use super::reading_limit::ReadingLimit;
use super::window_costs::WindowCosts;
use crate::seconds::Seconds;

/// How many of the peers that have left are remembered.
const MAX_DEPARTED: usize = 4096;

#[derive(Default)]
pub(super) struct Pool {
    peers: BTreeMap<PeerId, Peer>,
    index: PeerIndex,
    newcomers: Newcomers,
    sessions: Sessions,
    pub(super) reading_limit: ReadingLimit,
    pub(super) pause: Pause,
    windows: WindowCosts,
    /// How long the anchor's model takes over the small batch for which peers are ranked.
    pub(super) small_batch: Seconds,
    /// The model has every core, so each message to or from a peer holds up the running pass.
    pub(super) messages_interrupt: bool,
    /// The last number that was given out to order a queue.
    queued: u64,
    pub(super) join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
    /// How many of each peer's draft tokens have been accepted, until that is collected.
    pub(super) new_accepted_tokens: BTreeMap<PeerId, u64>,
    /// The latest peers to have left. Their last draft tokens may still be accepted.
    departed: VecDeque<(PeerId, JoinTokenId)>,
    /// Each peer's latest strike, until it is collected.
    pub(super) new_strikes: BTreeMap<PeerId, Strike>,
    /// The jobs that were stopped here, and that their streams have yet to drop.
    pub(super) lost_jobs: Vec<(StreamId, PeerId)>,
    pub(super) outbox: Outbox,
}

/// Looking peers up.
impl Pool {
    pub(super) fn get(&self, id: PeerId) -> Option<&Peer> {
        self.peers.get(&id)
    }

    /// Looks up a peer that is known to be in the pool, such as one that has a job.
    pub(super) fn peer(&self, id: PeerId) -> &Peer {
        &self.peers[&id]
    }

    pub(super) fn peer_mut(&mut self, id: PeerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("a job ends when its peer leaves")
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.peers.iter().map(|(&id, peer)| (id, peer))
    }

    /// The ids of the peers that joined no earlier than `first`, in order.
    pub(super) fn ids_from(&self, first: PeerId) -> impl Iterator<Item = PeerId> {
        self.peers.range(first..).map(|(&id, _)| id)
    }

    pub(super) fn index(&self) -> &PeerIndex {
        &self.index
    }
}

/// Moving peers from one [`Stage`] to another.
impl Pool {
    pub(super) fn join(&mut self, id: PeerId, mut peer: Peer) {
        if !self.newcomers.is_proven(peer.conduct.served) {
            let peers = self.peers.len() + 1;
            peer.next_trial =
                self.reading_limit.first_trial(peer.next_trial, peer.credentials, peers);
        }
        self.sessions.connect(id, peer.credentials);
        self.index.insert(id, &peer);
        self.peers.insert(id, peer);
        self.join_token(id).peers += 1;
    }

    /// A peer has disconnected.
    pub(super) fn leave(&mut self, id: PeerId) {
        let Some(&Peer { has_read_for_nothing, next_trial, credentials, .. }) = self.get(id) else {
            return;
        };
        if has_read_for_nothing && !self.reading_limit.has_come(next_trial, credentials) {
            self.reading_limit.left_early(credentials);
        }
        self.judge_leaving(id);
        let peer = self.remove(id);
        self.remember(id, peer);
    }

    /// Leaving in the middle of a job, or under suspicion, counts as failing.
    fn judge_leaving(&mut self, id: PeerId) {
        let peer = &self.peers[&id];
        if !peer.busy.is_empty() || peer.conduct.is_suspect() {
            self.newcomers.failed(peer.conduct.served, peer.chats_read);
        }
    }

    /// Treats a peer as if it had left and joined again, except that any quarantine goes on.
    pub(super) fn start_afresh(&mut self, id: PeerId, now: Instant) {
        self.judge_leaving(id);
        let from = if let Stage::AwaitingProbe(from) = self.peer(id).stage { from } else { now };
        self.erase(id, from);
    }

    /// Stops a peer's jobs and forgets all that it has earned. It may be probed from this time on.
    fn erase(&mut self, id: PeerId, probe_from: Instant) {
        for BusySlot { slot, stream, .. } in std::mem::take(&mut self.peer_mut(id).busy) {
            self.outbox.send(id, slot, Job::Stop);
            self.lost_jobs.push((stream, id));
        }
        self.change(id, |peer| {
            (peer.conduct, peer.cached, peer.chats_read) = Default::default();
            peer.models.forget();
            peer.stage = Stage::AwaitingProbe(probe_from);
        });
    }

    /// Notes what a peer has ready. Any new drafter is probed as soon as the peer has no job.
    pub(super) fn name_drafters(&mut self, id: PeerId, ready: Ready, now: Instant) {
        let peer = self.peer_mut(id);
        peer.models.name(ready.drafters);
        (peer.max_jobs, peer.named_at) = (ready.jobs, now);
        if peer.has_passed_probe() && peer.busy.is_empty() && peer.models.next_to_probe().is_some()
        {
            self.make_available(id);
        }
    }

    /// Has a peer's drafters checked again, if it is free and that is due. A probe that fell in a busy
    /// moment would otherwise keep a drafter, or the whole peer, out of use for as long as it stayed.
    pub(super) fn recheck(&mut self, id: PeerId, now: Instant) {
        let peer = self.peer(id);
        let may_be_misjudged = match peer.stage {
            Stage::InReserve(_) => true,
            Stage::Idle(_) => peer.models.has_several(),
            _ => false,
        };
        let wait = FIRST_RECHECK.saturating_mul(4_u32.saturating_pow(peer.rechecks));
        if may_be_misjudged && now.saturating_duration_since(peer.named_at) > wait {
            let peer = self.peer_mut(id);
            peer.models.recheck();
            peer.rechecks += 1;
            self.make_available(id);
        }
    }

    /// Doubts an idle peer a little less for having been late. It could not clear itself, since a doubted
    /// peer is given no job.
    pub(super) fn fade_lateness(&mut self, id: PeerId) {
        let peer = self.peer_mut(id);
        if matches!(peer.stage, Stage::Idle(_)) && peer.conduct.fade_lateness() {
            self.move_to(id, Stage::Idle(self.rank(id)));
        }
    }

    /// Removes a peer without blaming it.
    pub(super) fn remove(&mut self, id: PeerId) -> Peer {
        self.join_token(id).peers -= 1;
        self.new_strikes.remove(&id);
        let peer = self.peers.remove(&id).expect("it was just looked up");
        self.index.remove(id, &peer);
        self.departed.truncate(MAX_DEPARTED - 1);
        self.departed.push_front((id, peer.credentials.join_token));
        self.sessions.disconnect(peer.credentials);
        peer
    }

    pub(super) fn move_to(&mut self, id: PeerId, stage: Stage) {
        self.change(id, |peer| peer.stage = stage);
    }

    /// Changes a peer, and keeps the index in step.
    fn change(&mut self, id: PeerId, change: impl FnOnce(&mut Peer)) {
        let peer = self.peers.get_mut(&id).expect("a job ends when its peer leaves");
        self.index.remove(id, peer);
        change(peer);
        self.index.insert(id, peer);
    }

    /// A stream has arrived. Says whether newcomers may be tried on it.
    pub(super) fn opens_to_trials(&mut self, privacy: Privacy) -> bool {
        self.reading_limit.count_chat(privacy, self.peers.len());
        // Leave out peers in reserve: they get no trials, so they must not enlarge the share of
        // chats that other newcomers read. If there are no other peers yet, any that come will be
        // newcomers.
        let PeerCounts { idle, drafting, .. } = self.index.counts;
        let share = match idle + drafting - self.index.in_reserve.len() {
            0 => 1.0,
            pool => self.index.newcomers() as f32 / pool as f32,
        };
        self.newcomers.opens_to_trials(share, privacy != Privacy::Private)
    }

    /// Whether a trial would keep a peer within its own share of the chats.
    pub(super) fn may_have_trial(&self, id: PeerId) -> bool {
        let peer = self.peer(id);
        peer.is_owed_a_trial || self.reading_limit.has_come(peer.next_trial, peer.credentials)
    }

    /// The reply for which a peer was drafting has ended before any trial could have been passed.
    pub(super) fn note_short_reply(&mut self, id: PeerId) {
        let &Peer { has_read_for_nothing, next_trial, credentials, .. } = self.peer(id);
        self.peer_mut(id).is_owed_a_trial =
            has_read_for_nothing && self.reading_limit.may_put_off(next_trial, credentials);
    }

    /// Puts a newcomer at the end of the reserve, or of the queue for trials.
    pub(super) fn enqueue(&mut self, id: PeerId, queue: fn(u64) -> Stage) {
        self.queued += 1;
        self.move_to(id, queue(self.queued));
    }

    /// Records that a peer has been given a stream, in place of any job in the same lane. Every peer
    /// that is shown a patron's text goes through here.
    pub(super) fn begin_job(
        &mut self,
        id: PeerId,
        slot: Slot,
        stream: StreamId,
        privacy: Privacy,
    ) -> JobId {
        assert!(self.peer(id).may_see(privacy), "a stream is only for peers cleared to see it");
        let stage = match self.peer(id).stage {
            Stage::AwaitingTrial(_) => Stage::OnTrial,
            Stage::Idle(_) | Stage::Drafting(_) => Stage::Drafting(self.rank(id)),
            stage => panic!("a peer that is {stage:?} may not be shown a patron's text"),
        };
        if stage == Stage::OnTrial {
            let &Peer { next_trial, credentials, .. } = self.peer(id);
            let next = self.reading_limit.next_trial(next_trial, credentials, self.peers.len());
            let peer = self.peer_mut(id);
            (peer.next_trial, peer.is_owed_a_trial, peer.has_read_for_nothing) =
                (next, false, true);
        }
        if !self.peer(id).drafts_for(stream) {
            self.peer_mut(id).chats_read += u32::from(stage != Stage::OnTrial);
        }
        let peer = self.peer_mut(id);
        let replaced = peer.busy.extract_if(.., |busy| busy.slot.lane == slot.lane).next();
        if peer.busy.is_empty() {
            peer.conduct.gather_in(slot.lane);
        }
        peer.busy.push(BusySlot { slot, stream, is_prefilling: true });
        if let Some(replaced) = replaced.filter(|replaced| replaced.slot != slot) {
            self.outbox.send(id, replaced.slot, Job::Stop);
        }
        self.change(id, |peer| (peer.stage, peer.cached) = (stage, Default::default()));
        self.outbox.new_job_id()
    }

    /// Ends one of a peer's jobs without blaming it. That slot's KV cache now holds `cached`.
    pub(super) fn end_job(&mut self, id: PeerId, slot: Slot, cached: Prefixes) {
        self.change(id, |peer| {
            peer.busy.retain(|busy| busy.slot != slot);
            peer.cached = (slot, cached);
        });
        if self.peer(id).busy.is_empty() {
            self.make_available(id);
        }
        self.outbox.send(id, slot, Job::Stop);
    }

    /// Lets a peer that has nothing to do wait for what comes next: a probe, a trial or a job.
    pub(super) fn make_available(&mut self, id: PeerId) {
        let peer = self.peer(id);
        if peer.models.next_to_probe().is_some() {
            // The probe will overwrite its KV cache.
            self.change(id, |peer| {
                (peer.stage, peer.cached) =
                    (Stage::AwaitingProbe(peer.named_at), Default::default());
            });
        } else if self.newcomers.is_proven(peer.conduct.served) && !peer.has_read_for_nothing {
            self.move_to(id, Stage::Idle(self.rank(id)));
        } else {
            self.enqueue(id, Stage::InReserve);
        }
    }

    /// One of a peer's draft tokens has been accepted and committed.
    pub(super) fn count_accepted(&mut self, id: PeerId) {
        let departed = || self.departed.iter().find(|it| it.0 == id).map(|&(_, token)| token);
        if let Some(token) = self.get(id).map(|it| it.credentials.join_token).or_else(departed) {
            self.join_tokens.entry(token).or_default().accepted_tokens += 1;
            *self.new_accepted_tokens.entry(id).or_default() += 1;
        }
    }

    pub(super) fn join_token(&mut self, id: PeerId) -> &mut JoinTokenUse {
        self.join_tokens.entry(self.peers[&id].credentials.join_token).or_default()
    }
}

#[cfg(test)]
mod tests;
