//! A peer's side of a job: which position in the tree to draft next, and when to send what it has.

use std::ops::Range;
use std::time::{Duration, Instant};

use model::{DraftModel, DraftToken, Sampler, Sampling, Token, Vocabulary};
use protocol::drafting::{
    Draft, Job, MAX_DEPTH, MAX_STEPS, Orders, Processing, Shape, Step, WINDOW_HEAD,
};
use protocol::{JobId, Position};

use crate::tree::{NodeId, Tree};

/// A long text is prefilled in chunks, so that a peer soon notices that its job has changed.
const PREFILL_CHUNK: usize = 32;
/// The most leaves that one step extends.
const WIDTH: usize = 4;
/// A step also extends any leaf whose value is at least this share of the best leaf's. Each further
/// leaf costs only about half a step, and most of them would be extended before the next pass
/// anyway.
const COMPANION_SHARE: f32 = 0.35;
/// A leaf's value is multiplied by this for each level of depth, since there will be time to extend
/// a deep leaf later.
const DEPTH_DISCOUNT: f32 = 0.85;
/// A peer that drafts alone ignores any choice or leaf that is less likely than this, since it has
/// no time for them.
const NEGLIGIBLE: f32 = 0.02;
/// A member of a team ignores any choice that is less likely than this. It is lower than for a lone
/// peer, because other members may have time for unlikely branches.
const NEGLIGIBLE_TO_A_TEAM: f32 = 0.004;
const MAX_NODES: usize = 1024;
/// The longest that a draft is held back, whatever the orders say.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

/// What one step asked of the draft model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepWork {
    /// Tokens from the anchor that it had not seen before.
    pub prefilled: usize,
    /// Leaves at which it drafted.
    pub extended: usize,
}

/// A peer's drafting logic, with no I/O: it takes in job messages, runs the draft model, and gives
/// out drafts.
pub struct Drafter {
    model: Box<dyn DraftModel>,
    /// The job's text. It is kept after the job ends, since a chat's next turn begins with the same
    /// text.
    text: Vec<Token>,
    /// The part of it that the job's window leaves out.
    gap: Range<usize>,
    /// How much of the text the draft model has been given.
    given: usize,
    /// How much of the text the draft model has computed, either by prefill or earlier as its own
    /// draft tokens.
    known: usize,
    task: Option<Task>,
}

struct Task {
    id: JobId,
    /// A copy of the anchor's sampler, which has been given the text so far.
    sampler: Sampler,
    window: usize,
    orders: Orders,
    due: Instant,
    tree: Tree<Place>,
    /// Steps that the draft model is still busy with.
    running: Vec<Step>,
    unreported: Vec<Step>,
}

#[derive(Default)]
struct Place {
    confidence: f32,
    first_choice: bool,
    /// The grammar allows nothing else here.
    forced: bool,
    /// The draft model has already computed this token.
    known: bool,
    extended: bool,
}

impl Drafter {
    /// A peer with no job.
    pub fn new(model: Box<dyn DraftModel>) -> Self {
        Self { model, text: Vec::new(), gap: 0..0, given: 0, known: 0, task: None }
    }

    /// Takes in what the anchor said. A message that makes no sense ends the job.
    pub fn handle(&mut self, job: Job, now: Instant) {
        self.task = match (job, self.task.take()) {
            (Job::Start { id, sampling, text, reuse, window, orders, processing }, _)
                if !text.is_empty() =>
            {
                let start =
                    window.map_or(0, |window| text.len().saturating_sub(window.max(1) as usize));
                let gap = if start > WINDOW_HEAD { WINDOW_HEAD..start } else { 0..0 };
                let reuse = if gap == self.gap { reuse as usize } else { 0 };
                let shared = self.text.iter().zip(&text).take_while(|(old, new)| old == new);
                self.given = self.given.min(shared.take(reuse).count());
                (self.known, self.gap) = (self.given, gap);
                self.text = text;
                let (tree, running, unreported) = Default::default();
                let window = self.text.len() - self.gap.end;
                let sampler = sampler(sampling, processing, self.model.vocabulary(), &self.text);
                Some(Task { id, sampler, window, orders, due: now, tree, running, unreported })
            }
            (Job::Renew { version, tokens, orders }, Some(mut task))
                if version.index() == self.text.len() + tokens.len() =>
            {
                self.advance(&mut task, &tokens);
                // The peer has joined or left a team, so the anchor has begun a new tree for it.
                // Start this one afresh too.
                if orders.shape != task.orders.shape {
                    task.tree.nodes().for_each(|node| task.tree[node].extended = false);
                    task.unreported.clear();
                }
                Some(Task { orders, ..task })
            }
            _ => None,
        };
        if let Some(task) = &mut self.task {
            task.due = now + task.orders.due_in.min(LONGEST_HOLD);
        }
    }

    /// Ends the job, and drops the text from here and from the draft model.
    pub fn forget(&mut self) {
        self.model.prefill(0, &[]);
        (self.text, self.gap, self.given, self.known, self.task) = Default::default();
    }

    fn advance(&mut self, task: &mut Task, tokens: &[Token]) {
        if self.known == self.text.len() {
            let nodes = tokens.iter().scan(NodeId::ROOT, |node, &token| {
                *node = task.tree.child(*node, token)?;
                Some(*node)
            });
            self.known += nodes.take_while(|&node| task.tree[node].known).count();
        }
        self.text.extend(tokens);
        task.sampler.extend(tokens);
        task.tree.advance(tokens);
        for steps in [&mut task.running, &mut task.unreported] {
            steps.retain(|step| step.path.starts_with(tokens));
            steps.iter_mut().for_each(|step| drop(step.path.drain(..tokens.len())));
        }
    }

    /// Runs the draft model once, or returns `None` if there is nothing to do until the next message.
    pub fn begin_step(&mut self) -> Option<StepWork> {
        let task = self.task.as_mut()?;
        if self.given < self.gap.end {
            self.model.prefill(0, &self.text[..self.gap.start]);
            self.model.skip(&self.text[self.gap.clone()], task.window);
            (self.given, self.known) = (self.gap.end, self.gap.end);
            return Some(StepWork { prefilled: self.gap.start, extended: 0 });
        }
        // The text's last token is the tree's root, so it is computed in a drafting step and not in
        // prefill.
        let unread = (self.text.len() - 1).saturating_sub(self.known);
        let mut read = unread.min(PREFILL_CHUNK);
        self.known += read;
        let leaves =
            if unread > PREFILL_CHUNK { Vec::new() } else { task.choose_unforced_leaves() };
        if !leaves.is_empty() {
            read += task.learn_paths(&leaves, self.known == self.text.len());
            self.known = self.text.len();
        }
        // Call the model even with nothing to add, since it may hold the tail of a longer text that
        // must be cut off.
        if self.given < self.known || !leaves.is_empty() {
            self.model.prefill(self.given - self.gap.len(), &self.text[self.given..self.known]);
            self.given = self.known;
        }
        if leaves.is_empty() {
            return (read > 0).then_some(StepWork { prefilled: read, extended: 0 });
        }
        let paths: Vec<_> = leaves.iter().map(|&leaf| task.tree.path(leaf)).collect();
        let choices = self.model.draft(&paths, &mut task.sampler);
        let steps = paths.into_iter().zip(choices).map(|(path, choices)| Step { path, choices });
        task.running = steps.collect();
        task.orders.steps -= leaves.len() as u16;
        Some(StepWork { prefilled: read, extended: leaves.len() })
    }

    /// Ends the step that [`Self::begin_step`] began, which makes its draft tokens available to
    /// send.
    pub fn end_step(&mut self) {
        let Some(task) = &mut self.task else { return };
        let floor = match task.orders.shape {
            Shape::Chain => NEGLIGIBLE_TO_A_TEAM,
            Shape::Tree => NEGLIGIBLE,
        };
        for mut step in std::mem::take(&mut task.running) {
            let Some(leaf) = task.tree.find(&step.path) else { continue };
            let unlikely = step.choices.iter().skip(1).position(|choice| choice.confidence < floor);
            step.choices.truncate(unlikely.map_or(usize::MAX, |others| others + 1));
            for (rank, choice) in step.choices.iter().enumerate() {
                let child = task.tree.grow(leaf, choice.token);
                task.tree[child].confidence = choice.confidence;
                task.tree[child].first_choice = rank == 0;
            }
            task.unreported.push(step);
        }
    }

    /// When the steps that are being held are to be sent.
    pub fn due(&self) -> Option<Instant> {
        let task = self.task.as_ref()?;
        (!task.unreported.is_empty()).then_some(task.due)
    }

    /// A draft to send now, if there is one.
    pub fn poll_draft(&mut self, now: Instant) -> Option<Draft> {
        let task = self.task.as_mut()?;
        if now < task.due || task.unreported.is_empty() {
            return None;
        }
        if !task.orders.interval.is_zero() {
            task.due = now + task.orders.interval.min(LONGEST_HOLD);
        }
        let steps = task.unreported.drain(..task.unreported.len().min(MAX_STEPS)).collect();
        Some(Draft { job: task.id, version: Position::after(&self.text), steps })
    }
}

/// The anchor's sampler, as it stands after `text`.
fn sampler(
    sampling: Sampling,
    processing: Option<Box<Processing>>,
    vocabulary: &dyn Vocabulary,
    text: &[Token],
) -> Sampler {
    let Some(processing) = processing else { return sampling.into() };
    let (prompt, reply) = text.split_at(text.len().min(processing.prompt_tokens as usize));
    let sampler = Sampler::new(sampling, &processing.processors, vocabulary, prompt, reply);
    sampler.grammar().inspect(|grammar| grammar.make_optional());
    sampler
}

impl Task {
    /// Chooses the leaves to extend. Tokens that the grammar forces are added first, since they
    /// need no step of the draft model.
    fn choose_unforced_leaves(&mut self) -> Vec<NodeId> {
        loop {
            let leaves = self.choose_leaves();
            let Some(grammar) = self.sampler.grammar() else { return leaves };
            grammar.prefetch(leaves.iter().map(|&leaf| self.tree.path(leaf)));
            if !leaves.iter().any(|&leaf| self.grow_forced(leaf)) {
                return leaves;
            }
        }
    }

    /// Adds the tokens that the grammar forces after this leaf. Returns whether there were any.
    fn grow_forced(&mut self, mut leaf: NodeId) -> bool {
        let mut path = self.tree.path(leaf);
        let mut forced = self.sampler.forced(&path);
        forced.truncate(usize::from(self.orders.steps).min(MAX_DEPTH + 1 - path.len()));
        self.orders.steps -= forced.len() as u16;
        for &token in &forced {
            self.tree[leaf].extended = true;
            leaf = self.tree.grow(leaf, token);
            (self.tree[leaf].confidence, self.tree[leaf].first_choice) = (1.0, true);
            self.tree[leaf].forced = true;
            let choices = vec![DraftToken { token, confidence: 1.0 }];
            self.unreported.push(Step { path: path.clone(), choices });
            path.push(token);
        }
        !forced.is_empty()
    }

    /// The leaves whose extension is worth the most for the time that it takes.
    fn choose_leaves(&mut self) -> Vec<NodeId> {
        let Orders { branch, shape, steps, .. } = &self.orders;
        if *steps == 0 || branch.len() > MAX_DEPTH || self.tree.len() > MAX_NODES {
            return Vec::new();
        }
        let top = branch.iter().fold(NodeId::ROOT, |node, &token| self.tree.grow(node, token));
        let worth = self.tree.products(top, |place| match shape {
            Shape::Chain => f32::from(place.first_choice),
            Shape::Tree if place.forced => 1.0,
            Shape::Tree => place.confidence * DEPTH_DISCOUNT,
        });
        let worth = |node: &NodeId| worth[node.index()];
        let open = |node: &NodeId| !self.tree[*node].extended && worth(node) >= NEGLIGIBLE;
        let mut leaves: Vec<NodeId> = self.tree.nodes().filter(open).collect();
        leaves.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
        leaves.truncate(WIDTH.min(usize::from(*steps)));
        leaves.retain(|&leaf| self.tree.path(leaf).len() <= MAX_DEPTH);
        let best = leaves.first().map_or(0.0, worth);
        leaves.retain(|leaf| worth(leaf) >= COMPANION_SHARE * best);
        leaves
    }

    /// Marks `leaves` as extended. Returns how many tokens on their paths the model must compute
    /// first.
    fn learn_paths(&mut self, leaves: &[NodeId], root_is_known: bool) -> usize {
        self.tree[NodeId::ROOT].known = root_is_known;
        let mut read = 0;
        for &leaf in leaves {
            self.tree[leaf].extended = true;
            self.tree[leaf].known = true;
            let mut node = leaf;
            while let Some((parent, _)) = self.tree.edge(node) {
                read += usize::from(!std::mem::replace(&mut self.tree[parent].known, true));
                node = parent;
            }
        }
        read
    }
}
