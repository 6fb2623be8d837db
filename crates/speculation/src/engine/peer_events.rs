//! The engine's dealings with peers: their coming and going, their jobs and their drafts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::{Draft, Job, Ready, Slot, Ticket, TicketKey};
use protocol::report::{JoinTokenUse, PeerStats, PeersGain};
use protocol::{AnchorId, JoinTokenId, PeerShare, PeerSupply, Privacy, StreamId};

use super::Engine;
use crate::peers::{Credentials, PeerCounts, PeerId, StepCounts, Strike};

impl Engine {
    /// A peer has connected. It is probed first, unless its session is known or another anchor has vouched for it
    /// with a ticket, which has not been checked yet. Returns the session's earlier connection, if that is still to be closed.
    pub fn peer_joined(
        &mut self,
        peer: PeerId,
        credentials: Credentials,
        ready: Ready,
        ticket: Option<Ticket>,
        now: Instant,
    ) -> Option<PeerId> {
        self.peers.join(peer, credentials, ready, ticket, now)
    }

    /// Sets the least privacy of any stream, and ends the jobs that it forbids. A looser level applies only
    /// to later streams. While the level is unknown, no peer is shown any stream.
    pub fn set_least_privacy(&mut self, level: Option<Privacy>) {
        if level == (!self.is_withholding).then_some(self.policy.privacy) {
            return;
        }
        self.is_withholding = level.is_none();
        self.policy.privacy = level.unwrap_or(self.policy.privacy);
        for stream in self.streams.values_mut() {
            stream.privacy.edit(|privacy| *privacy = self.policy.privacy.max(*privacy));
            self.peers.end_jobs_below(stream, level.unwrap_or(Privacy::Private));
        }
    }

    /// Gives its final level to a stream whose level was pending. No other stream ever becomes less private.
    pub fn settle_level(&mut self, stream: StreamId, privacy: Privacy, now: Instant) {
        let Some(stream) = self.streams.get_mut(&stream).filter(|it| it.is_level_pending) else {
            return;
        };
        stream.privacy.edit(|level| *level = privacy.max(self.policy.privacy));
        stream.is_level_pending = false;
        self.cap.stream_began(stream);
        self.peers.level_settled(stream);
        self.assign_peers(now);
    }

    /// Says that the model keeps every core busy, so that each message to or from a peer holds up a pass.
    /// Teams are then smaller, and their members send their steps together.
    pub fn note_that_messages_interrupt(&mut self) {
        self.peers.note_that_messages_interrupt();
    }

    /// A peer says that it now has these drafters.
    pub fn peer_ready(&mut self, peer: PeerId, ready: Ready, now: Instant) {
        self.peers.set_ready(peer, ready, now);
    }

    /// Says which anchor would take a stream over, for its drafters to follow it there.
    pub fn set_standby(&mut self, stream: StreamId, standby: Option<AnchorId>) {
        self.streams.entry(stream).and_modify(|stream| stream.standby = standby);
    }

    /// The drafters that have yet to be told which anchor would take over their streams, each with
    /// that anchor and a ticket for it.
    pub fn take_referrals(&mut self) -> Vec<(PeerId, AnchorId, Ticket)> {
        let mut referrals = Vec::new();
        for stream in self.streams.values() {
            let Some(standby) = stream.standby else { continue };
            let tickets = self.peers.refer(stream, standby);
            referrals.extend(tickets.into_iter().map(|(peer, ticket)| (peer, standby, ticket)));
        }
        referrals
    }

    /// Gives up the drafters of a stream that is about to be released to `owner`, with their tickets.
    pub fn send_drafters(&mut self, stream: StreamId, owner: AnchorId) -> Vec<(PeerId, Ticket)> {
        let stream = self.streams.get(&stream);
        stream.map(|stream| self.peers.send_drafters(stream, owner)).unwrap_or_default()
    }

    /// A peer has gone.
    pub fn peer_left(&mut self, peer: PeerId) {
        self.peers.leave(peer);
    }

    /// A peer has sent a draft, which is untrusted and has not been checked yet.
    pub fn peer_drafted(&mut self, peer: PeerId, draft: &Draft, now: Instant) {
        self.peers.hear(&self.streams, peer, draft, self.tokenizer.vocabulary_size(), now);
    }

    /// Scores every drafter against what the last pass verified, and tells it what to draft for the
    /// next. Call it once a pass has begun, so that the model need not wait for it.
    pub fn dispatch(&mut self, now: Instant) {
        self.peers.score();
        self.peers.watch_for_pause(&self.streams, now);
        if !self.is_withholding {
            self.peers.reunite_followers(&self.streams, now);
        }
        self.assign_peers(now);
        self.peers.renew_jobs(
            &self.streams,
            self.own.as_ref(),
            self.pass_left(now),
            self.scheduler.conditions(),
            now,
        );
    }

    pub(super) fn assign_peers(&mut self, now: Instant) {
        if self.is_withholding {
            return;
        }
        let demands = self.scheduler.demands(&self.streams, self.pass_left(now), now);
        self.peers.assign(&self.streams, demands, self.scheduler.conditions(), now);
    }

    /// Keeps the streams from peers while those would not make replies faster.
    pub(super) fn review_cap(&mut self, now: Instant) {
        let effect =
            self.scheduler.predict_effect(&self.streams, &self.peers, self.own.as_ref(), now);
        let Some(effect) = effect else { return };
        self.cap.review(effect, &mut self.streams);
        for stream in self.streams.values().filter(|stream| stream.is_capped) {
            self.peers.end_jobs_below(stream, Privacy::Private);
        }
    }

    /// How much faster peers have lately made replies, once that has been measured.
    pub fn peers_gain(&self) -> Option<PeersGain> {
        self.scheduler.gain_meter.report()
    }

    fn pass_left(&self, now: Instant) -> Duration {
        self.pass_ends.map_or(Duration::ZERO, |end| end.saturating_duration_since(now))
    }

    /// The next message for a peer, and the slot that it is for.
    pub fn poll_job(&mut self) -> Option<(PeerId, Slot, Job)> {
        self.peers.poll_job()
    }

    /// From now on, peers that other anchors send here must show tickets signed with this key.
    pub fn set_ticket_key(&mut self, key: TicketKey) {
        self.peers.set_ticket_key(key);
    }

    /// What peers this anchor has, for the ledger.
    pub fn peer_supply(&self) -> PeerSupply {
        self.peers.supply()
    }

    /// Gives up the good peers that another anchor should have, and says where each is to go and what
    /// ticket it is to show there. `own` is this anchor. Call it about ten times a second.
    pub fn give_peers(
        &mut self,
        own: AnchorId,
        shares: &[PeerShare],
    ) -> Vec<(PeerId, AnchorId, Ticket)> {
        self.peers.give_away(own, shares)
    }

    /// How many peers have passed their probes, but not yet their trials.
    pub fn promising_peers(&self) -> usize {
        self.peers.promising()
    }

    /// Of the peers that have passed their probes, one whose trial is furthest off.
    pub fn untried_peer(&self) -> Option<PeerId> {
        self.peers.last_untried()
    }

    /// The good peer that this anchor would miss least.
    pub fn spare_peer(&self) -> Option<PeerId> {
        self.peers.least_missed()
    }

    /// The peers to drop first, if this `share` of them is too many.
    pub fn least_useful_peers(&self, share: f64) -> Vec<PeerId> {
        self.peers.least_useful(share)
    }

    /// How many peers are doing what.
    pub fn peer_counts(&self) -> PeerCounts {
        self.peers.counts()
    }

    /// How much use is being made of each drafter.
    pub fn pool_use(&self) -> crate::PoolUse {
        self.peers.pool_use()
    }

    /// What is known of each peer.
    pub fn peer_stats(&self) -> impl Iterator<Item = (PeerId, PeerStats)> {
        self.peers.stats(self.scheduler.conditions())
    }

    /// What each join token's peers have read and delivered.
    pub fn join_tokens(&self) -> &BTreeMap<JoinTokenId, JoinTokenUse> {
        self.peers.join_tokens()
    }

    /// Counts one token for each of these [suppliers](crate::Progress::suppliers), now that it is committed.
    pub fn count_accepted(&mut self, suppliers: Vec<PeerId>) {
        self.peers.count_accepted(suppliers);
    }

    /// How many of each peer's draft tokens have been accepted since this was last asked.
    pub fn take_accepted_tokens(&mut self) -> BTreeMap<PeerId, u64> {
        self.peers.take_accepted_tokens()
    }

    /// The peers that have been quarantined since this was last asked.
    pub fn take_strikes(&mut self) -> BTreeMap<PeerId, Strike> {
        self.peers.take_strikes()
    }

    /// What has become of peers' steps since this was last asked.
    pub fn take_step_counts(&mut self) -> StepCounts {
        self.peers.take_step_counts()
    }
}
