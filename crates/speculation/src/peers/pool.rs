//! Every peer of one anchor, and the rules by which a peer is promoted.

mod quarantine;

use std::collections::BTreeMap;

use protocol::drafting::Job;
use protocol::report::JoinTokenUse;
use protocol::{JobId, JoinTokenId, Privacy, StreamId};

pub use self::quarantine::Strike;
use super::draft_tree::Outcome;
use super::id::PeerId;
use super::index::{PeerCounts, PeerIndex};
use super::newcomers::Newcomers;
use super::outbox::Outbox;
use super::peer::{Peer, Stage};
use super::prefixes::Prefixes;
use super::yields::{Conditions, Yield, time_saved};
use crate::peers::constants::assignment::RANKING_REPLY;
use crate::seconds::Seconds;
use crate::window::Window;

/// The conditions under which peers' ranks are computed. They are fixed, so that ranks do not
/// change with the load.
const RANKING_CONDITIONS: Conditions = Conditions { pass: Seconds(0.04), break_even: 0.05 };

#[derive(Default)]
pub(super) struct Pool {
    peers: BTreeMap<PeerId, Peer>,
    index: PeerIndex,
    newcomers: Newcomers,
    /// The last number that was given out to order a queue.
    queued: u64,
    pub(super) join_tokens: BTreeMap<JoinTokenId, JoinTokenUse>,
    /// Each peer's latest strike, until it is collected.
    pub(super) new_strikes: BTreeMap<PeerId, Strike>,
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

    pub(super) fn index(&self) -> &PeerIndex {
        &self.index
    }

    /// What a peer is expected to deliver, allowing for the chance that it has failed or soon will.
    pub(super) fn worth(&self, id: PeerId, window: Window, conditions: Conditions) -> Yield {
        let peer = self.peer(id);
        let trust = self.newcomers.trust(peer.reputation.served) * peer.reputation.soundness();
        peer.predict(window, conditions).times(trust)
    }

    /// How good a peer is, for ordering the idle ones: the accepted tokens that it would add to each
    /// pass, in hundredths. A peer that is slow to start counts for less.
    pub(super) fn rank(&self, id: PeerId) -> u32 {
        let start = self.peer(id).speed.latency(Window::NARROWEST.tokens(usize::MAX));
        let running = RANKING_REPLY.div_duration_f32(RANKING_REPLY + start);
        let worth = self.worth(id, Window::WHOLE, RANKING_CONDITIONS).best();
        let saved = running * time_saved(worth);
        (100.0 * saved / (1.0 - saved)) as u32
    }
}

/// Moving peers from one [`Stage`] to another.
impl Pool {
    pub(super) fn join(&mut self, id: PeerId, peer: Peer) {
        self.index.insert(id, &peer);
        self.peers.insert(id, peer);
        self.join_token(id).peers += 1;
    }

    /// A peer has disconnected. Leaving in the middle of a job, or under suspicion, counts as failing.
    pub(super) fn leave(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        if peer.stream().is_some() || peer.reputation.soundness() < 0.9 {
            self.newcomers.failed(peer.reputation.served, peer.chats_read);
        }
        self.remove(id);
    }

    /// Removes a peer without blaming it.
    pub(super) fn remove(&mut self, id: PeerId) {
        self.join_token(id).peers -= 1;
        self.new_strikes.remove(&id);
        let peer = self.peers.remove(&id).expect("it was just looked up");
        self.index.remove(id, &peer);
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

    /// Puts a newcomer at the end of the reserve, or of the queue for trials.
    pub(super) fn enqueue(&mut self, id: PeerId, queue: fn(u64) -> Stage) {
        self.queued += 1;
        self.move_to(id, queue(self.queued));
    }

    /// Records that a peer has been given a stream. Every peer that is shown a patron's text goes
    /// through here.
    pub(super) fn begin_job(&mut self, id: PeerId, stream: StreamId, privacy: Privacy) -> JobId {
        assert!(self.peer(id).may_see(privacy), "a stream is only for peers cleared to see it");
        let stage = match self.peer(id).stage {
            Stage::AwaitingTrial(_) => Stage::OnTrial(stream),
            Stage::Idle(_) | Stage::Drafting(..) => Stage::Drafting(stream, self.rank(id)),
            stage => panic!("a peer that is {stage:?} may not be shown a patron's text"),
        };
        if self.peer(id).stream() != Some(stream) {
            self.peer_mut(id).chats_read += u32::from(stage != Stage::OnTrial(stream));
            self.join_token(id).chats_read += 1;
        }
        self.move_to(id, stage);
        self.outbox.new_job_id()
    }

    /// Ends a peer's job or probe without blaming it. Its KV cache now holds `cached`.
    pub(super) fn end_job(&mut self, id: PeerId, cached: Prefixes) {
        self.peer_mut(id).cached = cached;
        if self.newcomers.is_proven(self.peer(id).reputation.served) {
            self.move_to(id, Stage::Idle(self.rank(id)));
        } else {
            self.enqueue(id, Stage::InReserve);
        }
        self.outbox.send(id, Job::Stop);
    }
}

/// Keeping score.
impl Pool {
    /// Credits or blames a peer for what verified tokens have shown, and ends its trial once it has
    /// proved itself.
    pub(super) fn score(&mut self, id: PeerId, outcome: Outcome, conditions: Conditions) {
        // A draft token can outlast its author's job, so the author may have left or been quarantined.
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.has_passed_probe()) else {
            return;
        };
        match outcome {
            Outcome::Token { claim, right, in_time, depth } => {
                peer.reputation.score(claim, right, in_time, peer.window.accuracy_kept());
                if right && (in_time || depth > 0) {
                    peer.reputation.served += 1;
                    self.newcomers.served(peer.reputation.served);
                }
            }
            Outcome::Held { time, delivered } => {
                // If none of its choices was right, the stream needed a whole pass for that token.
                let time = Seconds::from(time).min(conditions.pass).max(peer.speed.step)
                    + if delivered { Seconds::ZERO } else { conditions.pass };
                let predicted = time / peer.ability(peer.window).time_in_team(conditions);
                peer.reputation.deliver(delivered.into(), true, predicted);
            }
        }
        if let Stage::OnTrial(stream) = peer.stage
            && self.newcomers.is_proven(peer.reputation.served)
        {
            self.move_to(id, Stage::Drafting(stream, self.rank(id)));
        }
    }

    /// A pass has accepted one of a peer's draft tokens.
    pub(super) fn count_accepted(&mut self, id: PeerId) {
        if self.peers.contains_key(&id) {
            self.join_token(id).accepted_tokens += 1;
        }
    }

    fn join_token(&mut self, id: PeerId) -> &mut JoinTokenUse {
        self.join_tokens.entry(self.peers[&id].credentials.join_token).or_default()
    }
}

#[cfg(test)]
mod tests;
