//! The peers that draft for one stream, and the trees that they draft.

mod scoring;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use protocol::drafting::{Branch, Draft, Slot};
use protocol::{Epoch, JobId, JoinTokenId, StreamId};

use self::scoring::Unscored;
use super::constants::jobs::{BESIDE_A_HOLDING_TEAM, PREFILL_MARGIN, SLOW_PREFILL_MARGIN};
use super::draft_tree::{DraftTree, Node, Sender, StepCounts};
use super::id::{Author, PeerId};
use super::job::{DraftJob, HeldDraft, Prefill};
use super::pool::Pool;
use super::prefixes::Prefixes;
use super::team;
use super::yields::{self, Conditions, Yield};
use crate::own_drafts::OwnDrafts;
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};
use crate::window::Window;

/// Each peer either drafts a tree of its own, or is a member of the stream's one [team](team).
pub(crate) struct Drafters {
    stream: StreamId,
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
    /// The join tokens whose peers have been shown its text.
    read_by: BTreeSet<JoinTokenId>,
    unscored: Option<Unscored>,
    /// When the stream's last two scored passes ended, the earlier first.
    pass_ends: [Option<Instant>; 2],
    /// When the running pass should end, if the team's members are to hold their steps for the next.
    holds_until: Option<Instant>,
}

/// What a peer must prefill before it can draft for this stream.
pub(super) struct Context {
    pub(super) author: Author,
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

    /// What is left of the worth of the anchor's own drafts. A team that holds its steps rests while those
    /// are made, and is then further behind the text.
    pub(crate) fn share_beyond_team(&self) -> f32 {
        if self.holds_until.is_some() && self.has_team() { BESIDE_A_HOLDING_TEAM } else { 1.0 }
    }

    /// Whether the peers that are ready would yield more as a team than the best of them would alone.
    fn is_better_as_team(&self) -> bool {
        let ready = || self.jobs.iter().filter(|job| job.is_ready()).map(|job| job.worth);
        let mut members: Vec<Yield> = ready().filter(|it| it.team > 0.0).collect();
        members.sort_by(|a, b| b.team.total_cmp(&a.team));
        let alone = ready().map(|it| it.alone).fold(0.0, f32::max);
        members.len() > 1 && yields::of_team(members.into_iter()) > alone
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
            stream: stream.id,
            jobs: Vec::new(),
            team: DraftTree::default(),
            prefixes,
            open_to_trials,
            was_forced: false,
            readers_left,
            read_by: BTreeSet::new(),
            unscored: None,
            pass_ends: [None; 2],
            holds_until: None,
        }
    }

    /// Whether the operator's limit on readers lets this peer read the stream. A peer that is
    /// already reading it always may.
    pub(super) fn may_show(&self, peer: PeerId) -> bool {
        !self.is_closed() || self.jobs.iter().any(|job| job.author.peer == peer)
    }

    /// Whether the stream has reached the operator's limit on readers, so that a peer which it
    /// loses cannot be replaced.
    pub(super) fn is_closed(&self) -> bool {
        self.readers_left == Some(0)
    }

    /// How much of the text one of a peer's slots would have to prefill, with no window.
    pub(super) fn unread_by(
        &self,
        stream: &Stream,
        peer: PeerId,
        slot: Slot,
        pool: &Pool,
    ) -> usize {
        let (holder, cached) = &pool.peer(peer).cached;
        stream.text.len() - if *holder == slot { cached.shared_with(&self.prefixes) } else { 0 }
    }

    /// What a job would start from, if it began now.
    pub(super) fn context(&self, stream: &Stream, author: Author, pool: &Pool) -> Context {
        let Author { peer, slot, window } = author;
        let (length, unread) = (stream.text.len(), self.unread_by(stream, peer, slot, pool));
        Context {
            author,
            window_start: window.0.map_or(0, |tokens| length.saturating_sub(tokens as usize)),
            reuse: if window == Window::WHOLE { length - unread } else { 0 },
            unread: window.tokens(unread),
        }
    }

    pub(super) fn begin_job(
        &mut self,
        stream: &Stream,
        context: Context,
        pool: &mut Pool,
        now: Instant,
    ) {
        let Context { author, window_start, reuse, unread } = context;
        let Author { peer: id, slot, .. } = author;
        if !pool.peer(id).drafts_for(stream.id) {
            self.readers_left = self.readers_left.map(|left| left.saturating_sub(1));
        }
        if self.read_by.insert(pool.peer(id).credentials.join_token) {
            pool.join_token(id).chats_read += 1;
        }
        let others = self.jobs.iter_mut().filter(|job| job.author.peer == id);
        others.filter_map(|job| job.prefill.as_mut()).for_each(|prefill| prefill.share(now));
        let job_id = pool.begin_job(id, slot, stream.id, *stream.privacy.verified());
        let peer = pool.peer(id);
        let prefill = Prefill {
            began: now,
            spared: stream.text.len() - unread,
            expected: peer.latency(slot, unread),
            taken: Duration::ZERO,
            margin: if peer.models.has_quicker(slot.drafter) {
                SLOW_PREFILL_MARGIN
            } else {
                PREFILL_MARGIN
            },
            compiles: stream.request.processors.grammar.is_some(),
            is_shared: peer.job_beside(slot).is_some(),
        };
        let mut job = DraftJob::new(author, job_id, window_start, peer.model(slot).speed, prefill);
        pool.outbox.send(id, slot, job.start(&stream.text, &stream.request, reuse));
        self.jobs.push(job);
    }

    /// Ends a job without blaming its peer, whose draft tokens in the team's tree are kept.
    pub(super) fn end_job(&mut self, stream: &Stream, index: usize, pool: &mut Pool) {
        let DraftJob { author, prefill, .. } = self.jobs.remove(index);
        if let Some(prefill) = prefill {
            prefill.cut_short(pool.peer_mut(author.peer).end_prefill(author.slot));
        }
        let holds_all = author.window == Window::WHOLE && prefill.is_none();
        let cached = holds_all.then(|| Prefixes::of(&stream.text, stream.cache_scope));
        pool.end_job(author.peer, author.slot, cached.unwrap_or_default());
    }

    /// Drops the jobs of a peer that has left the pool.
    pub(super) fn remove(&mut self, peer: PeerId) {
        self.jobs.retain(|job| job.author.peer != peer);
    }

    /// Drops the jobs and the draft tokens of a peer that has lost its reputation.
    pub(super) fn disown(&mut self, peer: PeerId) {
        if self.jobs.iter().any(|job| job.author.peer == peer) {
            self.remove(peer);
            self.team.forget(peer);
        }
    }

    pub(super) fn has_job(&self, id: JobId) -> bool {
        self.jobs.iter().any(|job| job.id == id)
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
        let is_holding = self.is_holding();
        let Self { jobs, team, .. } = self;
        let Some(job) = jobs.iter_mut().find(|job| job.author.peer == peer && job.id == draft.job)
        else {
            return StepCounts { unwanted: draft.steps.len() as u64, ..StepCounts::default() };
        };
        let (author, choices, allowance) = (job.author, job.choices(), &mut job.allowance);
        let reputation = &pool.peer(peer).model(author.slot).reputation;
        let sender = Sender { author, reputation, allowance, choices, vocabulary_size, now };
        let counts = job.own.as_mut().unwrap_or(team).merge(&stream.text, draft, sender);
        job.has_lost_steps = counts.merged == 0
            && job.own.as_ref().is_some_and(|own| own.lacks_a_path_of(&stream.text, draft));
        if counts.merged + counts.late == 0 {
            return counts;
        }
        if let Some(prefill) = job.prefill {
            prefill.time(stream.text.len(), pool.peer_mut(peer).end_prefill(author.slot), now);
        }
        let was_ready = job.is_ready();
        job.heard();
        // Give a team new orders as soon as its tree grows, unless it has work for the whole pass.
        if !was_ready || (job.own.is_none() && !is_holding) {
            let mut changed = if was_ready { Vec::new() } else { self.regroup() };
            let leaves = self.steer(&mut changed, now);
            if self.is_holding() && !is_holding {
                changed.extend((0..leaves.len()).filter(|&index| leaves[index].is_some()));
            }
            changed.sort_unstable();
            changed.dedup();
            self.send_orders(stream, changed, &leaves, None, pool, now);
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
        self.holds_until = pool.messages_interrupt.then(|| now + pass_left);
        let leaves = self.steer(&mut Vec::new(), now);
        self.send_orders(
            stream,
            0..leaves.len(),
            &leaves,
            Some((pass_left, conditions)),
            pool,
            now,
        );
    }

    /// Whether the team's members hold their steps. They never hold the root's, which all of them wait for.
    fn is_holding(&self) -> bool {
        self.holds_until.is_some() && self.team.is_extended(NodeId::ROOT)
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
        let as_team = self.is_better_as_team();
        let mut joined = Vec::new();
        for (index, job) in self.jobs.iter_mut().enumerate() {
            if !as_team || !is_fit(job) {
                job.own.get_or_insert_default();
            } else if let Some(own) = job.own.take() {
                if !self.team.is_extended(NodeId::ROOT) && own.is_extended(NodeId::ROOT) {
                    self.team = own;
                }
                // A leaf that it held as an earlier member would be overdue. It would then leave the team
                // at once and lose its tree, while its peer, which had heard nothing, went on growing it.
                self.team.release_leaves(job.author);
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

    /// Sends orders to the jobs at `indexes`. `pass` is what is left of a pass that has just begun, if one has.
    fn send_orders(
        &mut self,
        stream: &Stream,
        indexes: impl IntoIterator<Item = usize>,
        leaves: &[Option<NodeId>],
        pass: Option<(Duration, Conditions)>,
        pool: &mut Pool,
        now: Instant,
    ) {
        let (pass_left, conditions) = pass.unzip();
        let hold_for = self.holds_until.filter(|_| self.is_holding()).map(|end| end - now);
        // Members that send each step at once are moved to new leaves as those appear.
        let mut hands = hold_for.map(|_| team::deal(&self.jobs, &self.team, leaves));
        for index in indexes {
            let job = &mut self.jobs[index];
            let Author { peer, slot, .. } = job.author;
            // A peer sends its whole tree again after a change of shape.
            if std::mem::take(&mut job.has_lost_steps) {
                let rest = DraftJob::orders_in_team(None, Duration::ZERO);
                pool.outbox.send(peer, slot, job.renew(&stream.text, rest, Vec::new()));
            }
            let has_reported =
                std::mem::replace(&mut job.held_draft, HeldDraft::None) == HeldDraft::Heard;
            let orders = if job.own.is_some() {
                job.orders_alone(pass_left, conditions.unwrap_or_default())
            } else {
                let hold = hold_for.map_or(Duration::ZERO, |time| job.hold(time));
                // A member that still owes a step for its leaf is given no more time for it.
                if leaves[index].is_some() && !hold.is_zero() {
                    job.held_draft = HeldDraft::Awaited;
                }
                let is_new =
                    |leaf: &NodeId| self.team.tree()[*leaf].holder == Some((job.author, now));
                if let Some(leaf) = leaves[index].filter(|leaf| has_reported || is_new(leaf)) {
                    self.team.set_holder(leaf, Some((job.author, now + hold)));
                }
                DraftJob::orders_in_team(leaves[index].map(|it| self.team.tree().path(it)), hold)
            };
            let hand = hands.as_mut().map(|hands| std::mem::take(&mut hands[index]));
            let branches: Vec<Branch> = hand.unwrap_or_default();
            pool.outbox.send(peer, slot, job.renew(&stream.text, orders, branches));
        }
    }
}

#[cfg(test)]
mod tests;
