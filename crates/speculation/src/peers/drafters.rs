//! The peers that draft for one stream, and the trees that they draft.

use std::time::{Duration, Instant};

use model::Token;
use protocol::drafting::Draft;

use super::job::{DraftJob, Prefill};
use super::referral::Referral;
use super::reputation::Failure;
use super::yields::{self, Window};
use super::{Conditions, PeerId, Pool, Prefixes, team};
use crate::draft_tree::{Author, DraftTree, Outcome, StepCounts};
use crate::stream::Stream;
use crate::tree::NodeId;

/// A team forms when it promises this many times what the best of its members would yield alone,
/// and lasts while it promises as much.
pub(super) const TEAM_PREMIUM: f32 = 1.1;
/// A shorter prefill than this says little about a peer's speed.
const TIMED_PREFILL_TOKENS: usize = 64;

#[derive(Default)]
pub(crate) struct Drafters {
    pub(super) jobs: Vec<DraftJob>,
    team: DraftTree,
    /// Newcomers may be tried on it.
    pub(crate) open_to_trials: bool,
}

impl Drafters {
    fn trees(&self) -> impl Iterator<Item = &DraftTree> {
        self.jobs.iter().filter_map(|job| job.own.as_ref()).chain([&self.team])
    }

    /// The tree that promises the most tokens, which is the one that a pass draws on.
    pub(crate) fn best_tree(&self) -> &DraftTree {
        let drafted = self.trees().filter(|tree| tree.is_extended(NodeId::ROOT));
        let promise = |tree: &DraftTree| tree.chances().iter().sum::<f32>();
        drafted.max_by(|a, b| promise(a).total_cmp(&promise(b))).unwrap_or(&self.team)
    }

    pub(crate) fn mark_planned(&mut self) {
        let own = self.jobs.iter_mut().filter_map(|job| job.own.as_mut());
        own.chain([&mut self.team]).for_each(DraftTree::mark_planned);
    }

    /// Some peer is expected to draft for it, now or soon.
    pub(crate) fn has_prospects(&self) -> bool {
        self.jobs.iter().any(|job| job.worth.best() > 0.0)
    }

    fn has_team(&self) -> bool {
        self.jobs.iter().any(|job| job.own.is_none())
    }

    /// The job that the stream depends on, unless it has a team. Any other has to keep up with a text
    /// that it does not set the pace of, so what it delivers is no measure of it.
    fn leader(&self) -> Option<PeerId> {
        let ready = self.jobs.iter().filter(|job| job.is_ready() && !self.has_team());
        ready.max_by(|a, b| a.worth.alone.total_cmp(&b.worth.alone)).map(|job| job.peer)
    }

    /// Forms or dissolves the team, and returns the jobs that joined it.
    fn regroup(&mut self) -> Vec<usize> {
        let is_fit = |job: &DraftJob| job.is_ready() && job.worth.team > 0.0;
        let fit = || self.jobs.iter().filter(|job| is_fit(job));
        let mut members: Vec<f32> = fit().map(|job| job.worth.team).collect();
        members.sort_by(|a, b| b.total_cmp(a));
        let alone = self.jobs.iter().filter(|job| job.is_ready()).map(|job| job.worth.alone);
        let premium = if self.has_team() { 1.0 } else { TEAM_PREMIUM };
        let as_team = members.len() > 1
            && yields::of_team(members.into_iter()) > premium * alone.fold(0.0, f32::max);
        let mut joined = Vec::new();
        for (index, job) in self.jobs.iter_mut().enumerate() {
            if !as_team || !is_fit(job) {
                job.own.get_or_insert_default();
            } else if let Some(own) = job.own.take() {
                if !self.team.is_extended(NodeId::ROOT) && own.is_extended(NodeId::ROOT) {
                    self.team = own;
                }
                joined.push(index);
            }
        }
        joined
    }
}

/// A stream's dealings with its drafters.
impl Stream {
    /// How much of the text a peer would have to prefill, with no window.
    pub(super) fn unread_by(&self, peer: PeerId, pool: &Pool) -> usize {
        self.text.len() - pool.peer(peer).cached.shared_with(&self.prefixes)
    }

    pub(super) fn begin_job(&mut self, id: PeerId, window: Window, pool: &mut Pool, now: Instant) {
        let (length, unread) = (self.text.len(), self.unread_by(id, pool));
        let window_start = window.0.map_or(0, |tokens| length.saturating_sub(tokens as usize));
        let reuse = if window == Window::WHOLE { length - unread } else { 0 };
        self.start(id, (window, window_start), (reuse, window.tokens(unread)), pool, now);
    }

    /// Goes on with a job that began at another anchor. The peer holds all the text that it knew.
    pub(super) fn resume_job(&mut self, id: PeerId, job: &Referral, pool: &mut Pool, now: Instant) {
        let unread = self.slack.tokens();
        self.start(id, (job.window, job.window_start), (self.text.len(), unread), pool, now);
    }

    /// The peer may `reuse` so much of its KV cache, which leaves it `tokens` to prefill.
    fn start(
        &mut self,
        id: PeerId,
        window: (Window, usize),
        (reuse, tokens): (usize, usize),
        pool: &mut Pool,
        now: Instant,
    ) {
        let job_id = pool.begin_job(id, self.id, self.privacy);
        let peer = pool.peer_mut(id);
        (peer.window, peer.cached) = (window.0, Prefixes::default());
        let (spared, expected) = (self.text.len() - tokens, peer.speed.latency(tokens));
        let prefill = Prefill { began: now, spared, expected };
        let mut job = DraftJob::new(id, job_id, window, peer.speed, prefill);
        pool.outbox.push_back((id, job.start(&self.text, &self.request, reuse)));
        self.drafters.jobs.push(job);
    }

    /// Ends a job with no blame. The peer's draft tokens in the team's tree are as good as they were.
    pub(super) fn end_job(&mut self, index: usize, pool: &mut Pool) {
        let job = self.drafters.jobs.remove(index);
        let holds_all = job.window == Window::WHOLE && job.prefill.is_none();
        let cached = holds_all.then(|| Prefixes::of(&self.text, self.cache_scope));
        pool.end_job(job.peer, cached.unwrap_or_default());
    }

    pub(crate) fn end_jobs(&mut self, pool: &mut Pool) {
        (0..self.drafters.jobs.len()).rev().for_each(|index| self.end_job(index, pool));
    }

    pub(crate) fn drafter_left(&mut self, peer: PeerId) {
        self.drafters.jobs.retain(|job| job.peer != peer);
    }

    /// Takes in a draft, which may hold anything at all.
    pub(crate) fn hear(
        &mut self,
        (peer, draft): (PeerId, &Draft),
        vocabulary_size: u32,
        pool: &mut Pool,
        now: Instant,
    ) -> StepCounts {
        let Drafters { jobs, team, .. } = &mut self.drafters;
        let Some(job) = jobs.iter_mut().find(|job| job.peer == peer && job.id == draft.job) else {
            return StepCounts { unwanted: draft.steps.len() as u64, ..StepCounts::default() };
        };
        let reputation = &pool.peer(peer).reputation;
        let allowance = &mut job.allowance;
        let author = Author { peer, reputation, allowance, vocabulary_size, now };
        let counts = job.own.as_mut().unwrap_or(team).merge(&self.text, draft, author);
        if counts.merged + counts.late == 0 {
            return counts;
        }
        if let Some(Prefill { began, spared, .. }) = job.prefill {
            let tokens = self.text.len() - spared;
            let seconds = (now - began).saturating_sub(job.speed.latency(0)).as_secs_f32();
            if tokens >= TIMED_PREFILL_TOKENS {
                let speed = &mut pool.peer_mut(peer).speed;
                speed.prefill = (speed.prefill + seconds / tokens as f32) / 2.0;
            }
        }
        let was_ready = job.is_ready();
        job.heard();
        // A team is steered as its tree grows, and not only from pass to pass.
        if !was_ready || job.own.is_none() {
            let mut changed = if was_ready { Vec::new() } else { self.drafters.regroup() };
            let leaves = self.steer(&mut changed, now);
            changed.sort_unstable();
            changed.dedup();
            for index in changed {
                self.send_orders(index, leaves[index], None, Conditions::default(), pool);
            }
        }
        counts
    }

    /// Returns each job's leaf, and notes the jobs that need new orders.
    fn steer(&mut self, changed: &mut Vec<usize>, now: Instant) -> Vec<Option<NodeId>> {
        let Drafters { jobs, team, .. } = &mut self.drafters;
        let mut leaves = team::leaves(jobs, team);
        changed.extend(team::drop_stalled(jobs, team, &mut leaves, now));
        changed.extend(team::steer(jobs, team, &mut leaves, now));
        leaves
    }

    /// Tells each drafter what the last pass verified, and what to draft for the next.
    pub(crate) fn renew_jobs(
        &mut self,
        pass_left: Option<Duration>,
        conditions: Conditions,
        pool: &mut Pool,
        now: Instant,
    ) {
        self.drafters.regroup();
        for (index, leaf) in self.steer(&mut Vec::new(), now).into_iter().enumerate() {
            self.send_orders(index, leaf, pass_left, conditions, pool);
        }
    }

    fn send_orders(
        &mut self,
        index: usize,
        leaf: Option<NodeId>,
        pass_left: Option<Duration>,
        conditions: Conditions,
        pool: &mut Pool,
    ) {
        let Drafters { jobs, team, .. } = &mut self.drafters;
        let job = &mut jobs[index];
        let orders = match job.own {
            Some(_) => job.orders_alone(pass_left, conditions),
            None => DraftJob::orders_in_team(leaf.map(|leaf| team.tree().path(leaf))),
        };
        pool.outbox.push_back((job.peer, job.renew(&self.text, orders)));
    }

    /// Scores the drafters against the newest tokens, and quarantines any that has failed.
    pub(crate) fn score_drafters(
        &mut self,
        tokens: &[Token],
        conditions: Conditions,
        pool: &mut Pool,
        now: Instant,
    ) {
        let leader = self.drafters.leader();
        let accepted = &tokens[..tokens.len() - 1];
        let drafted = self.drafters.trees().find(|tree| tree.was_planned(accepted));
        let authors = drafted.into_iter().flat_map(|tree| tree.authors(accepted));
        authors.for_each(|peer| pool.count_accepted(peer));
        let Drafters { jobs, team, .. } = &mut self.drafters;
        // Anyone can draft a forced token, so it says nothing of a peer.
        let were_forced = self.sampler.take_were_forced();
        let is_free = |outcome| matches!(outcome, Outcome::Token { depth, .. } if were_forced.get(depth) == Some(&true));
        team.reveal(tokens, |peer, outcome| {
            if !is_free(outcome) {
                pool.score(peer, outcome, conditions);
            }
        });
        jobs.retain_mut(|job| {
            let mut delivered = 0;
            if let Some(own) = &mut job.own {
                own.reveal(tokens, |peer, outcome| {
                    if is_free(outcome) {
                        return;
                    }
                    let counts =
                        matches!(outcome, Outcome::Token { right: true, in_time: true, .. });
                    delivered += usize::from(counts);
                    pool.score(peer, outcome, conditions);
                });
            }
            let peer = pool.peer_mut(job.peer);
            // In its first pass it can only have anticipated that pass.
            if leader == Some(job.peer) && job.passes > 0 {
                let predicted = peer.ability(job.window).alone(conditions);
                peer.reputation.deliver(delivered, delivered < tokens.len(), predicted);
            }
            job.count_pass(conditions, now);
            let is_silent = job.lateness(conditions) >= 1.0;
            let failure = peer.reputation.failure().or(is_silent.then_some(Failure::Unresponsive));
            let Some(failure) = failure else { return true };
            team.forget(job.peer);
            pool.quarantine(job.peer, failure, now);
            false
        });
    }
}
