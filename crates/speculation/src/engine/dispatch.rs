//! The engine's dealings with peers: their coming and going, their jobs and their drafts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job, Ticket};
use protocol::report::{JoinTokenUse, PeerStats};
use protocol::{AnchorId, JoinTokenId, StreamId};

use super::Engine;
use crate::draft_tree::StepCounts;
use crate::peers::{self, AnchorSupply, Credentials, PeerBalancer, PeerCounts, PeerId};

impl Engine {
    /// A peer has connected.
    pub fn peer_joined(&mut self, peer: PeerId, credentials: Credentials, now: Instant) {
        self.pool.join(peer, credentials, now);
        self.pool.begin_probes(now);
    }

    /// A peer has connected with a ticket, which may be anything at all.
    pub fn peer_followed(
        &mut self,
        peer: PeerId,
        credentials: Credentials,
        ticket: Ticket,
        now: Instant,
    ) {
        self.pool.join(peer, credentials, self.followers.peer_came(peer, ticket, now));
    }

    /// Says which anchor would take a stream over, for its drafters to follow it there.
    pub fn set_standby(&mut self, stream: StreamId, standby: Option<AnchorId>) {
        self.streams.entry(stream).and_modify(|stream| stream.standby = standby);
    }

    /// The drafters that have yet to be told where their streams would go, and their tickets.
    pub fn take_referrals(&mut self) -> Vec<(PeerId, AnchorId, Ticket)> {
        let mut referrals = Vec::new();
        for stream in self.streams.values_mut() {
            let Some(standby) = stream.standby else { continue };
            let tickets = stream.refer_to(standby, &self.pool);
            referrals.extend(tickets.into_iter().map(|(peer, ticket)| (peer, standby, ticket)));
        }
        referrals
    }

    /// Gives up the drafters of a stream that is about to be released to `owner`, with their tickets.
    pub fn send_drafters(&mut self, stream: StreamId, owner: AnchorId) -> Vec<(PeerId, Ticket)> {
        let stream = self.streams.get_mut(&stream);
        stream.map(|stream| stream.send_drafters(owner, &mut self.pool)).unwrap_or_default()
    }

    /// A peer has gone.
    pub fn peer_left(&mut self, peer: PeerId) {
        if let Some(stream) = self.pool.stream_of(peer) {
            self.streams.get_mut(&stream).expect("a job ends with its stream").drafter_left(peer);
        }
        self.pool.leave(peer);
    }

    /// A peer has sent a draft, which may hold anything at all.
    pub fn peer_drafted(&mut self, peer: PeerId, draft: &Draft, now: Instant) {
        let Some(stream) = self.pool.stream_of(peer) else {
            return self.pool.hear_probe(peer, draft, now);
        };
        let stream = self.streams.get_mut(&stream).expect("a job ends with its stream");
        let vocabulary_size = self.tokenizer.vocabulary_size();
        self.steps += stream.hear((peer, draft), vocabulary_size, &mut self.pool, now);
    }

    /// Tells every drafter what the last pass verified, and what to draft for the next. Call it once
    /// a pass has begun, so that the model need not wait for it.
    pub fn dispatch(&mut self, now: Instant) {
        self.followers.reunite(&mut self.streams, &mut self.pool, now);
        self.assign_peers(now);
        let (pass_left, conditions) = (self.pass_left(now), self.scheduler.conditions());
        for stream in self.streams.values_mut() {
            stream.renew_jobs(Some(pass_left), conditions, &mut self.pool, now);
        }
    }

    pub(super) fn assign_peers(&mut self, now: Instant) {
        let (pass_left, conditions) = (self.pass_left(now), self.scheduler.conditions());
        let demands = self.scheduler.demands(&mut self.streams, pass_left, now);
        peers::assign(demands, &mut self.pool, conditions, now);
    }

    fn pass_left(&self, now: Instant) -> Duration {
        self.pass_ends.map_or(Duration::ZERO, |end| end.saturating_duration_since(now))
    }

    /// The next message for a peer.
    pub fn poll_job(&mut self) -> Option<(PeerId, Job)> {
        self.pool.outbox.pop_front()
    }

    /// What this anchor has, for the others to compare themselves with.
    pub fn supply(&self, anchor: AnchorId) -> AnchorSupply {
        let PeerCounts { probing, quarantined, idle, drafting } = self.pool.counts();
        AnchorSupply {
            anchor,
            streams: self.streams.len() as u32,
            peers: (probing + quarantined + idle + drafting) as u32,
            drafting_power: self.pool.drafting_power(),
        }
    }

    /// Gives up a peer that has no job, if another anchor should have it, and says which.
    pub fn give_peer(&mut self, balancer: &mut PeerBalancer) -> Option<(PeerId, AnchorId)> {
        balancer.next_move(&self.pool).inspect(|&(peer, _)| self.pool.leave(peer))
    }

    /// How many peers are doing what.
    pub fn peer_counts(&self) -> PeerCounts {
        self.pool.counts()
    }

    /// What is known of each peer.
    pub fn peer_stats(&self) -> impl Iterator<Item = (PeerId, PeerStats)> {
        self.pool.stats(self.scheduler.conditions())
    }

    /// What each join token's peers have read and delivered.
    pub fn join_tokens(&self) -> &BTreeMap<JoinTokenId, JoinTokenUse> {
        self.pool.join_tokens()
    }

    /// What has become of peers' steps since this was last asked.
    pub fn take_step_counts(&mut self) -> StepCounts {
        std::mem::take(&mut self.steps)
    }
}
