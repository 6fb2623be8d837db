//! The peers that draft for one stream, and the trees that they draft.

use std::time::{Duration, Instant};

use model::Token;
use protocol::Epoch;
use protocol::drafting::Draft;

use super::draft_tree::{Author, DraftTree, Node, Outcome, StepCounts};
use super::id::PeerId;
use super::job::{DraftJob, Prefill};
use super::pool::Pool;
use super::prefixes::Prefixes;
use super::team;
use super::yields::{self, Conditions};
use crate::own_drafts::OwnDrafts;
use crate::reputation::Failure;
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};
use crate::window::Window;

/// Each peer either drafts a tree of its own, or is a member of the stream's one [team](team).
pub(crate) struct Drafters {
    pub(super) jobs: Vec<DraftJob>,
    team: DraftTree,
    /// Digests of the text that the stream arrived with, for finding peers that hold some of it.
    pub(super) prefixes: Prefixes,
    /// Whether peers that are on trial may be given this stream.
    pub(super) open_to_trials: bool,
    /// Its grammar forced some tokens of the last pass.
    was_forced: bool,
    /// How many more peers may be shown its text, if the operator has set a limit.
    readers_left: Option<u16>,
    unscored: Option<Unscored>,
}

/// The tokens of the latest pass, while the drafters have not been scored against them and the roots
/// of the trees have not been moved past them. The next plan needs neither, so both are put off until
/// the model is running again, unless a draft for this stream comes first.
struct Unscored {
    tokens: Vec<Token>,
    /// Which of the tokens a grammar forced. Empty if there is no grammar.
    were_forced: Vec<bool>,
    verified_at: Instant,
    /// The next pass has been planned since.
    is_planned: bool,
}

/// What a peer must prefill before it can draft for this stream.
pub(super) struct Context {
    pub(super) window: Window,
    /// Where in the text the window begins.
    pub(super) window_start: usize,
    /// How many tokens of its KV cache it may use again.
    pub(super) reuse: usize,
    /// How many tokens that leaves it to prefill.
    pub(super) unread: usize,
}

/// What the scheduler needs to know.
impl Drafters {
    fn trees(&self) -> impl Iterator<Item = &DraftTree> {
        self.jobs.iter().filter_map(|job| job.own.as_ref()).chain([&self.team])
    }

    /// The tree that is expected to give the most tokens, and its node for the end of the text. A pass
    /// takes draft tokens from that one only. `None` if no tree has any.
    pub(crate) fn best_tree(&self) -> Option<(&Tree<Node>, NodeId)> {
        let verified = self.unscored.as_ref().map_or(&[][..], |unscored| &unscored.tokens);
        let drafted = self.trees().filter_map(|drafts| {
            let end = drafts.tree().find(verified).filter(|&end| drafts.is_extended(end))?;
            Some((drafts.tree(), end))
        });
        let promise = |&(tree, end): &(&Tree<Node>, NodeId)| -> f32 {
            tree.products(end, |node| node.chance).iter().sum()
        };
        drafted.max_by(|a, b| promise(a).total_cmp(&promise(b)))
    }

    /// The time until the first of its proven peers can draft, if it has any.
    pub(crate) fn ready_in(&self, now: Instant) -> Option<Seconds> {
        let useful = self.jobs.iter().filter(|job| job.worth.best() > 0.0);
        useful.map(|job| job.ready_in(now)).reduce(Seconds::min)
    }

    /// A pass is being planned. Draft tokens that arrive from now on are too late for it.
    pub(super) fn mark_planned(&mut self) {
        if let Some(unscored) = &mut self.unscored {
            unscored.is_planned = true;
            return;
        }
        let own = self.jobs.iter_mut().filter_map(|job| job.own.as_mut());
        own.chain([&mut self.team]).for_each(DraftTree::mark_planned);
    }
}

/// Beginning and ending jobs.
impl Drafters {
    pub(super) fn new(stream: &Stream, open_to_trials: bool, max_readers: Option<u16>) -> Self {
        // If the stream has moved here, an earlier owner may have used up the limit on readers. So
        // only the peers that follow it here may read it.
        let readers_left =
            max_readers.map(|most| if stream.epoch == Epoch::default() { most } else { 0 });
        let prefixes = Prefixes::of(&stream.text[..stream.text.len() - 1], stream.cache_scope);
        Self {
            jobs: Vec::new(),
            team: DraftTree::default(),
            prefixes,
            open_to_trials,
            was_forced: false,
            readers_left,
            unscored: None,
        }
    }

    /// Whether the operator's limit on readers lets this peer read the stream. A peer that is
    /// already reading it always may.
    pub(super) fn may_show(&self, peer: PeerId) -> bool {
        !self.is_closed() || self.jobs.iter().any(|job| job.peer == peer)
    }

    /// Whether the stream has reached the operator's limit on readers, so that a peer which it
    /// loses cannot be replaced.
    pub(super) fn is_closed(&self) -> bool {
        self.readers_left == Some(0)
    }

    /// How much of the text a peer would have to prefill, with no window.
    pub(super) fn unread_by(&self, stream: &Stream, peer: PeerId, pool: &Pool) -> usize {
        stream.text.len() - pool.peer(peer).cached.shared_with(&self.prefixes)
    }

    /// What a peer would start from, if it were given this window now.
    pub(super) fn context(
        &self,
        stream: &Stream,
        peer: PeerId,
        window: Window,
        pool: &Pool,
    ) -> Context {
        let (length, unread) = (stream.text.len(), self.unread_by(stream, peer, pool));
        Context {
            window,
            window_start: window.0.map_or(0, |tokens| length.saturating_sub(tokens as usize)),
            reuse: if window == Window::WHOLE { length - unread } else { 0 },
            unread: window.tokens(unread),
        }
    }

    pub(super) fn begin_job(
        &mut self,
        stream: &Stream,
        id: PeerId,
        context: Context,
        pool: &mut Pool,
        now: Instant,
    ) {
        let Context { window, window_start, reuse, unread } = context;
        if pool.peer(id).stream() != Some(stream.id) {
            self.readers_left = self.readers_left.map(|left| left.saturating_sub(1));
        }
        let job_id = pool.begin_job(id, stream.id, stream.privacy);
        let peer = pool.peer_mut(id);
        (peer.window, peer.cached) = (window, Prefixes::default());
        let (spared, expected) = (stream.text.len() - unread, peer.speed.latency(unread));
        let compiles = stream.request.processors.grammar.is_some();
        let prefill = Prefill { began: now, spared, expected, compiles };
        let mut job = DraftJob::new(id, job_id, (window, window_start), peer.speed, prefill);
        pool.outbox.send(id, job.start(&stream.text, &stream.request, reuse));
        self.jobs.push(job);
    }

    /// Ends a job without blaming its peer, whose draft tokens in the team's tree are kept.
    pub(super) fn end_job(&mut self, stream: &Stream, index: usize, pool: &mut Pool) {
        let job = self.jobs.remove(index);
        let holds_all = job.window == Window::WHOLE && job.prefill.is_none();
        let cached = holds_all.then(|| Prefixes::of(&stream.text, stream.cache_scope));
        pool.end_job(job.peer, cached.unwrap_or_default());
    }

    /// Drops the job of a peer that has left the pool.
    pub(super) fn remove(&mut self, peer: PeerId) {
        self.jobs.retain(|job| job.peer != peer);
    }
}

/// Taking drafts in, and sending orders out.
impl Drafters {
    /// Takes in a draft, which is untrusted and has not been checked yet.
    pub(super) fn hear(
        &mut self,
        stream: &Stream,
        (peer, draft): (PeerId, &Draft),
        vocabulary_size: u32,
        pool: &mut Pool,
        now: Instant,
    ) -> StepCounts {
        let Self { jobs, team, .. } = self;
        let Some(job) = jobs.iter_mut().find(|job| job.peer == peer && job.id == draft.job) else {
            return StepCounts { unwanted: draft.steps.len() as u64, ..StepCounts::default() };
        };
        let reputation = &pool.peer(peer).reputation;
        let allowance = &mut job.allowance;
        let author = Author { peer, reputation, allowance, vocabulary_size, now };
        let counts = job.own.as_mut().unwrap_or(team).merge(&stream.text, draft, author);
        if counts.merged + counts.late == 0 {
            return counts;
        }
        if let Some(Prefill { began, spared, compiles: false, .. }) = job.prefill {
            let tokens = stream.text.len() - spared;
            let time = Seconds::from((now - began).saturating_sub(job.speed.latency(0)));
            // A prefill that is shorter than any window says too little about the peer's speed.
            if tokens >= Window::NARROWEST.tokens(usize::MAX) {
                let speed = &mut pool.peer_mut(peer).speed;
                speed.prefill = (speed.prefill + time / tokens as f32) / 2.0;
            }
        }
        let was_ready = job.is_ready();
        job.heard();
        // Give a team new orders as soon as its tree grows, without waiting for the next pass.
        if !was_ready || job.own.is_none() {
            let mut changed = if was_ready { Vec::new() } else { self.regroup() };
            let leaves = self.steer(&mut changed, now);
            changed.sort_unstable();
            changed.dedup();
            for index in changed {
                self.send_orders(stream, index, leaves[index], None, Conditions::default(), pool);
            }
        }
        counts
    }

    /// Tells each drafter what the last pass verified, and what to draft for the next.
    pub(super) fn renew_jobs(
        &mut self,
        stream: &Stream,
        pass_left: Duration,
        conditions: Conditions,
        pool: &mut Pool,
        now: Instant,
    ) {
        self.regroup();
        for (index, leaf) in self.steer(&mut Vec::new(), now).into_iter().enumerate() {
            self.send_orders(stream, index, leaf, Some(pass_left), conditions, pool);
        }
    }

    /// Lets a team go on from where the anchor's own drafts end, instead of drafting the same tokens.
    pub(super) fn add_own_drafts(&mut self, stream: &Stream, own: &OwnDrafts) {
        if self.has_team() {
            own.steps(stream).for_each(|(path, choices)| self.team.add_own_step(path, choices));
        }
    }

    fn has_team(&self) -> bool {
        self.jobs.iter().any(|job| job.own.is_none())
    }

    /// Forms or dissolves the team, and returns the jobs that joined it.
    fn regroup(&mut self) -> Vec<usize> {
        let is_fit = |job: &DraftJob| job.is_ready() && job.worth.team > 0.0;
        let fit = || self.jobs.iter().filter(|job| is_fit(job));
        let mut members: Vec<f32> = fit().map(|job| job.worth.team).collect();
        members.sort_by(|a, b| b.total_cmp(a));
        let alone = self.jobs.iter().filter(|job| job.is_ready()).map(|job| job.worth.alone);
        let as_team =
            members.len() > 1 && yields::of_team(members.into_iter()) > alone.fold(0.0, f32::max);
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

    /// Assigns the team's members to leaves. Returns each job's leaf, and adds the jobs that need
    /// new orders to `changed`.
    fn steer(&mut self, changed: &mut Vec<usize>, now: Instant) -> Vec<Option<NodeId>> {
        let Self { jobs, team, .. } = self;
        let mut leaves = team::leaves(jobs, team);
        changed.extend(team::drop_stalled(jobs, team, &mut leaves, now));
        changed.extend(team::steer(jobs, team, &mut leaves, now));
        leaves
    }

    fn send_orders(
        &mut self,
        stream: &Stream,
        index: usize,
        leaf: Option<NodeId>,
        pass_left: Option<Duration>,
        conditions: Conditions,
        pool: &mut Pool,
    ) {
        let job = &mut self.jobs[index];
        let orders = match job.own {
            Some(_) => job.orders_alone(pass_left, conditions),
            None => DraftJob::orders_in_team(leaf.map(|leaf| self.team.tree().path(leaf))),
        };
        pool.outbox.send(job.peer, job.renew(&stream.text, orders));
    }
}

/// Judging the drafters by the tokens that a pass has verified.
impl Drafters {
    /// Notes that a pass has added `tokens` to the stream. The last pass's must have been scored.
    pub(super) fn verified(&mut self, stream: &Stream, tokens: &[Token], now: Instant) {
        let (tokens, were_forced) = (tokens.to_vec(), stream.sampler.take_were_forced());
        self.unscored = Some(Unscored { tokens, were_forced, verified_at: now, is_planned: false });
    }

    /// Scores every drafter against the latest pass's tokens, unless that has been done, and quarantines
    /// any that has failed. Call it before changing the jobs or the trees.
    pub(super) fn score(&mut self, conditions: Conditions, pool: &mut Pool) {
        let Some(Unscored { ref tokens, were_forced, verified_at: now, is_planned }) =
            self.unscored.take()
        else {
            return;
        };
        // Forced tokens advance a text further than any peer could have drafted, so peers are not
        // judged on the passes that follow them. Otherwise a caller could ruin their reputations
        // with a schema.
        let was_forced = std::mem::replace(&mut self.was_forced, were_forced.contains(&true));
        let sole_drafter = self.sole_drafter().filter(|_| !was_forced && !self.was_forced);
        let accepted = &tokens[..tokens.len() - 1];
        let drafted = self.trees().find(|tree| tree.was_planned(accepted));
        let authors = drafted.into_iter().flat_map(|tree| tree.authors(accepted));
        authors.for_each(|peer| pool.count_accepted(peer));
        let Self { jobs, team, .. } = self;
        score_tree(team, tokens, &were_forced, conditions, pool);
        jobs.retain_mut(|job| {
            let score = |own| score_tree(own, tokens, &were_forced, conditions, pool);
            let delivered = job.own.as_mut().map_or(0, score);
            job.has_delivered |= delivered > 0;
            let peer = pool.peer_mut(job.peer);
            // Do not judge a peer by its first pass, which was planned before it had drafted
            // anything.
            if sole_drafter == Some(job.peer) && job.passes > 0 {
                let predicted = peer.ability(job.window).alone(conditions);
                peer.reputation.deliver(delivered, delivered < tokens.len(), predicted);
            }
            job.count_pass(conditions, now);
            // A doubted peer is about to be replaced, before the evidence against it is conclusive. If it
            // has given this stream nothing, it must not be free to do the same to the next.
            let is_withholding = sole_drafter == Some(job.peer)
                && job.passes > 1
                && !job.has_delivered
                && peer.reputation.soundness() < 0.5;
            let is_silent = is_withholding || job.lateness(conditions) >= 1.0;
            let failure = peer.reputation.failure().or(is_silent.then_some(Failure::Unresponsive));
            let Some(failure) = failure else { return true };
            team.forget(job.peer);
            pool.quarantine(job.peer, failure, now);
            false
        });
        if is_planned {
            self.mark_planned();
        }
    }

    /// The peer that the stream depends on, unless it has a team. Only this peer is judged by how many
    /// tokens it delivers. The others must keep up with a text that grows faster than they can
    /// draft, so even an honest one may deliver few.
    fn sole_drafter(&self) -> Option<PeerId> {
        let ready = self.jobs.iter().filter(|job| job.is_ready() && !self.has_team());
        ready.max_by(|a, b| a.worth.alone.total_cmp(&b.worth.alone)).map(|job| job.peer)
    }
}

/// Scores a tree's authors, and moves its root past `tokens`. Returns how many of those tokens the
/// tree held in time for the pass. Tokens that a grammar forces are not scored, since anyone could
/// draft them.
fn score_tree(
    tree: &mut DraftTree,
    tokens: &[Token],
    were_forced: &[bool],
    conditions: Conditions,
    pool: &mut Pool,
) -> usize {
    let mut delivered = 0;
    tree.reveal(tokens, |peer, outcome| {
        if let Outcome::Token { depth, right, in_time, .. } = outcome {
            if were_forced.get(depth) == Some(&true) {
                return;
            }
            delivered += usize::from(right && in_time);
        }
        pool.score(peer, outcome, conditions);
    });
    delivered
}

#[cfg(test)]
mod tests;
