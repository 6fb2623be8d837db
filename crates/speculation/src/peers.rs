//! An anchor's peers: who they are, what each is worth, and which stream each drafts for.
//!
//! A new peer takes a [probe] with each of its [drafters](models), then drafts on [trial](trials), and is then given jobs by the
//! [assignment]. Its [reputation](crate::reputation) decides how far its drafts are believed, and the [pool] quarantines
//! it if it fails. This module reads streams, and never changes one.

mod assignment;
mod balancing;
mod cap;
pub(crate) mod constants;
mod credentials;
mod draft_tree;
mod drafter_use;
mod drafters;
mod id;
mod index;
mod job;
mod models;
mod newcomers;
mod outbox;
mod pause;
mod peer;
mod pool;
mod prefixes;
mod probe;
mod prober;
mod reading_limit;
mod referral;
mod reports;
#[cfg(test)]
pub(crate) mod scene;
mod shedding;
mod team;
mod trials;
mod window_costs;
mod yields;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use model::Token;
use protocol::drafting::{Draft, Job, Ready, Slot, Ticket, TicketKey};
use protocol::{AnchorId, Epoch, PeerShare, PeerSupply, Privacy, StreamId};

pub(crate) use self::assignment::Demand;
use self::balancing::Balancer;
pub(crate) use self::cap::{Cap, Effect, Prospect, Supply};
use self::constants::trials::LEAST_SERVED;
pub use self::credentials::Credentials;
pub(crate) use self::draft_tree::Node;
pub use self::draft_tree::StepCounts;
pub use self::drafter_use::{DrafterUse, PoolUse};
use self::drafters::Drafters;
pub use self::id::PeerId;
pub use self::index::PeerCounts;
use self::peer::Peer;
use self::pool::Pool;
pub use self::pool::Strike;
pub use self::probe::ProbeText;
use self::prober::Prober;
use self::referral::Followers;
pub(crate) use self::yields::Conditions;
use crate::own_drafts::OwnDrafts;
use crate::stream::{Stream, Streams};

pub(crate) struct Peers {
    pool: Pool,
    prober: Prober,
    /// One for each of the anchor's streams.
    drafters: BTreeMap<StreamId, Drafters>,
    followers: Followers,
    balancer: Balancer,
    steps: StepCounts,
    /// The conditions of the latest pass, by which its drafters are scored.
    scored_under: Conditions,
}

/// What happens to streams.
impl Peers {
    pub(crate) fn new(probe_text: ProbeText) -> Self {
        let (pool, drafters, followers, balancer, steps, scored_under) = Default::default();
        Self {
            pool,
            prober: Prober::new(probe_text),
            drafters,
            followers,
            balancer,
            steps,
            scored_under,
        }
    }

    pub(crate) fn stream_began(&mut self, stream: &Stream, max_readers: Option<u16>, now: Instant) {
        let open_to_trials = !stream.is_level_pending && self.pool.opens_to_trials(*stream.privacy);
        self.drafters.insert(stream.id, Drafters::new(stream, open_to_trials, max_readers));
        if stream.epoch > Epoch::default() {
            self.followers.stream_came(stream, now);
        }
    }

    /// A stream whose level was pending counts towards the newcomers' share of the chats only now.
    pub(crate) fn level_settled(&mut self, stream: &Stream) {
        let drafters = self.drafters.get_mut(&stream.id).expect("every stream has drafters");
        drafters.open_to_trials = self.pool.opens_to_trials(*stream.privacy);
    }

    pub(crate) fn stream_ended(&mut self, stream: &Stream) {
        self.score_stream(stream.id);
        let mut drafters = self.drafters.remove(&stream.id).expect("every stream has drafters");
        if stream.text.len() < stream.request.prompt.len() + LEAST_SERVED as usize {
            drafters.jobs.iter().for_each(|job| self.pool.note_short_reply(job.author.peer));
        }
        for index in (0..drafters.jobs.len()).rev() {
            drafters.end_job(stream, index, &mut self.pool);
        }
    }

    /// Ends a stream's jobs of the peers that are not cleared for `privacy`.
    pub(crate) fn end_jobs_below(&mut self, stream: &Stream, privacy: Privacy) {
        self.score_stream(stream.id);
        let drafters = self.drafters.get_mut(&stream.id).expect("every stream has drafters");
        for index in (0..drafters.jobs.len()).rev() {
            if !self.pool.peer(drafters.jobs[index].author.peer).may_see(privacy) {
                drafters.end_job(stream, index, &mut self.pool);
            }
        }
    }

    pub(crate) fn of(&self, stream: &Stream) -> &Drafters {
        &self.drafters[&stream.id]
    }

    /// A pass is being planned. Draft tokens that arrive from now on are too late for it.
    pub(crate) fn mark_planned(&mut self) {
        self.drafters.values_mut().for_each(Drafters::mark_planned);
    }

    /// A pass has added `tokens` to a stream, which shows how good its drafters were. The model is
    /// waiting for its next plan, so they are not [scored](Self::score) yet.
    pub(crate) fn verified(
        &mut self,
        stream: &Stream,
        tokens: &[Token],
        conditions: Conditions,
        now: Instant,
    ) {
        self.score_stream(stream.id);
        let drafters = self.drafters.get_mut(&stream.id).expect("every stream has drafters");
        drafters.verified(stream, tokens, now);
        self.scored_under = conditions;
    }

    /// One draft token from each of `authors` has been accepted and committed.
    pub(crate) fn count_accepted(&mut self, authors: impl IntoIterator<Item = PeerId>) {
        authors.into_iter().for_each(|peer| self.pool.count_accepted(peer));
    }

    /// Scores all the drafters against what the latest pass verified, unless that has been done.
    pub(crate) fn score(&mut self) {
        self.drafters.values_mut().for_each(|it| it.score(self.scored_under, &mut self.pool));
        self.drop_lost_jobs();
    }

    fn score_stream(&mut self, stream: StreamId) {
        let drafters = self.drafters.get_mut(&stream).expect("every stream has drafters");
        drafters.score(self.scored_under, &mut self.pool);
        self.drop_lost_jobs();
    }

    /// A peer that loses its reputation through one job loses its other job too.
    fn drop_lost_jobs(&mut self) {
        for (stream, peer) in self.pool.lost_jobs.drain(..) {
            self.drafters.get_mut(&stream).expect("a job ends with its stream").disown(peer);
        }
    }

    /// Drops the jobs of a peer that is leaving.
    fn drop_jobs_of(&mut self, id: PeerId) {
        for stream in self.pool.get(id).into_iter().flat_map(Peer::streams) {
            self.drafters.get_mut(&stream).expect("a job ends with its stream").remove(id);
        }
    }

    /// Begins, moves and ends jobs. `demands` has an entry for each of `streams`, which is `None` if
    /// that stream wants no peers.
    pub(crate) fn assign(
        &mut self,
        streams: &Streams,
        demands: Vec<Option<Demand>>,
        conditions: Conditions,
        now: Instant,
    ) {
        self.score();
        if self.pool.pause.is_on() {
            return;
        }
        // Start trials first. Otherwise a stream that only a few peers may read would fill up with
        // proven peers, and never host a trial.
        trials::review_reserve(&mut self.pool, conditions);
        let all = streams.values().zip(self.drafters.values_mut());
        trials::begin(all.filter(|(it, _)| it.wants_peers()), &mut self.pool, conditions, now);
        let all = streams.values().zip(self.drafters.values_mut()).zip(demands);
        let bidders = all.filter_map(|((stream, drafters), it)| Some((stream, drafters, it?)));
        assignment::assign(bidders, &mut self.pool, conditions, now);
    }

    /// Tells every drafter what the last pass verified, and what to draft for the next.
    pub(crate) fn renew_jobs(
        &mut self,
        streams: &Streams,
        own: Option<&OwnDrafts>,
        pass_left: Duration,
        conditions: Conditions,
        now: Instant,
    ) {
        for (stream, drafters) in streams.values().zip(self.drafters.values_mut()) {
            // A stream that has rested has nothing new to tell.
            if stream.timing.rests > 0 {
                continue;
            }
            own.inspect(|own| drafters.add_own_drafts(stream, own));
            drafters.renew_jobs(stream, pass_left, conditions, &mut self.pool, now);
        }
    }
}

/// What peers do.
impl Peers {
    /// A peer has connected. It is not probed if its session has a record here, or if another anchor has sent it
    /// with a valid ticket. If it has any other ticket it may be following a stream, so its probe is put off for
    /// a moment in case that stream arrives. Returns the connection that its session had until now.
    pub(crate) fn join(
        &mut self,
        id: PeerId,
        credentials: Credentials,
        ready: Ready,
        ticket: Option<Ticket>,
        now: Instant,
    ) -> Option<PeerId> {
        let replaced = self.pool.connection_of(credentials).inspect(|&earlier| self.leave(earlier));
        let ready = if ready.is_valid() { ready } else { Ready::default() };
        let ticket = ticket.filter(|ticket| *ticket != Ticket::BLANK);
        if ticket.is_some() || !self.pool.resume(id, credentials, &ready) {
            self.join_afresh(id, credentials, ready, ticket, now);
        }
        self.prober.begin(&mut self.pool, now);
        replaced
    }

    fn join_afresh(
        &mut self,
        id: PeerId,
        credentials: Credentials,
        ready: Ready,
        ticket: Option<Ticket>,
        now: Instant,
    ) {
        let standing = ticket.as_ref().and_then(|ticket| self.balancer.redeem(ticket));
        let ticket = ticket.filter(|_| standing.is_none());
        let probe_from = ticket.map_or(now, |ticket| self.followers.peer_came(id, ticket, now));
        self.pool.join(id, Peer::new(credentials, ready, probe_from));
        if let Some(standing) = standing {
            standing.vouch_for(id, Privacy::Open, &mut self.pool);
        }
    }

    /// A peer says that its drafters have changed. It may add to them freely. If it takes anything
    /// back it is a newcomer again, so it cannot drop a drafter's bad record and keep its own good one.
    pub(crate) fn set_ready(&mut self, id: PeerId, ready: Ready, now: Instant) {
        let Some(peer) = self.pool.get(id).filter(|_| ready.is_valid()) else { return };
        if peer.takes_back(&ready) {
            self.prober.cancel(id).inspect(|&slot| self.pool.outbox.send(id, slot, Job::Stop));
            self.pool.start_afresh(id, now);
            self.drop_lost_jobs();
        }
        self.pool.name_drafters(id, ready, now);
    }

    pub(crate) fn leave(&mut self, id: PeerId) {
        self.drop_jobs_of(id);
        self.prober.cancel(id);
        self.pool.leave(id);
    }

    /// Takes in a draft, which is untrusted and has not been checked yet.
    pub(crate) fn hear(
        &mut self,
        streams: &Streams,
        id: PeerId,
        draft: &Draft,
        vocabulary_size: u32,
        now: Instant,
    ) {
        self.pool.pause.heard();
        let held = self.pool.get(id).into_iter().flat_map(Peer::streams);
        let Some(stream) = held.max_by_key(|it| self.drafters[it].has_job(draft.job)) else {
            return self.prober.hear(id, draft, &mut self.pool, now);
        };
        self.score_stream(stream);
        let drafters = self.drafters.get_mut(&stream).expect("a job ends with its stream");
        self.steps +=
            drafters.hear(&streams[&stream], (id, draft), vocabulary_size, &mut self.pool, now);
    }

    /// Fails the probes that have run out of time, and begins those for which there is room.
    pub(crate) fn run_probes(&mut self, shortest_pass: Duration, now: Instant) {
        self.prober.end_overdue(shortest_pass, &mut self.pool, now);
        self.prober.recheck(&mut self.pool, now);
        self.prober.begin(&mut self.pool, now);
    }

    pub(crate) fn note_that_messages_interrupt(&mut self) {
        self.pool.messages_interrupt = true;
    }

    pub(crate) fn poll_job(&mut self) -> Option<(PeerId, Slot, Job)> {
        self.pool.outbox.poll()
    }
}

/// Peers that go to other anchors, or come from them.
impl Peers {
    /// Gives the peers that have followed streams here their jobs back.
    pub(crate) fn reunite_followers(&mut self, streams: &Streams, now: Instant) {
        self.followers.reunite(streams, &mut self.drafters, &mut self.pool, now);
    }

    /// Tickets to `anchor` for those of a stream's proven drafters that do not have a recent one.
    pub(crate) fn refer(&mut self, stream: &Stream, anchor: AnchorId) -> Vec<(PeerId, Ticket)> {
        let drafters = self.drafters.get_mut(&stream.id).expect("every stream has drafters");
        referral::refer(stream, drafters, anchor, &self.pool)
    }

    /// Removes all the proven drafters of a stream, which are to follow it to `anchor`. One that also
    /// drafts for another stream stays.
    pub(crate) fn send_drafters(
        &mut self,
        stream: &Stream,
        anchor: AnchorId,
    ) -> Vec<(PeerId, Ticket)> {
        self.score_stream(stream.id);
        let drafters = self.drafters.get_mut(&stream.id).expect("every stream has drafters");
        drafters.jobs.iter_mut().for_each(|job| job.referred_to = None);
        let mut tickets = referral::refer(stream, drafters, anchor, &self.pool);
        tickets.retain(|&(peer, _)| self.pool.peer(peer).streams().all(|it| it == stream.id));
        for &(peer, _) in &tickets {
            drafters.remove(peer);
            self.pool.remove(peer);
        }
        tickets
    }

    /// Notes how long a pass of [`RANKING_STREAMS`](constants::assignment::RANKING_STREAMS) takes.
    pub(crate) fn rank_for(&mut self, small_batch: Duration) {
        self.pool.small_batch = small_batch.into();
    }

    pub(crate) fn set_ticket_key(&mut self, key: TicketKey) {
        self.balancer.set_ticket_key(key);
        self.pool.reading_limit.key = key;
    }

    pub(crate) fn supply(&self) -> PeerSupply {
        let PeerCounts { probing, quarantined, idle, drafting } = self.counts();
        PeerSupply {
            connected: (probing + quarantined + idle + drafting) as u32,
            drafting_power: balancing::drafting_power(&self.pool),
            clearance: if self.pool.index().trusted > 0 { Privacy::Trusted } else { Privacy::Open },
            ticket_key: self.balancer.ticket_key,
        }
    }

    /// Removes the good peers that another anchor should have, and returns their tickets.
    pub(crate) fn give_away(
        &mut self,
        own: AnchorId,
        shares: &[PeerShare],
    ) -> Vec<(PeerId, AnchorId, Ticket)> {
        let mut given = Vec::new();
        let power = balancing::drafting_power(&self.pool);
        let Some(mut gift) = self.balancer.next_gift(own, power, shares) else { return given };
        while let Some(id) = self.least_missed()
            && let Some(ticket) = gift.add(id, self.pool.peer(id))
        {
            self.drop_jobs_of(id);
            self.pool.remove(id);
            given.push((id, gift.to, ticket));
        }
        given
    }

    pub(crate) fn promising(&self) -> usize {
        self.pool.index().newcomers() + self.pool.index().in_reserve.len()
    }

    pub(crate) fn last_untried(&self) -> Option<PeerId> {
        self.pool.index().last_untried()
    }

    /// The good peer that this anchor would miss least: the best idle one, or else the latest to join
    /// the largest team.
    pub(crate) fn least_missed(&self) -> Option<PeerId> {
        let is_good = |&id: &PeerId| balancing::power_to_give(self.pool.peer(id)).is_some();
        let idle = self.pool.index().best_idle(Privacy::Open).max().map(|(_, id)| id);
        idle.filter(is_good).or_else(|| {
            let teams = self.drafters.values().map(|it| it.jobs.iter().map(|job| job.author.peer));
            teams
                .map(|team| team.filter(is_good))
                .max_by_key(|team| team.clone().count())?
                .next_back()
        })
    }
}
