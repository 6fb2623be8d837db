//! One job's tree, as its peer grows it: which leaves to extend next, and which steps to send.

use std::time::{Duration, Instant};

use model::{DraftToken, Sampler, Token};
use protocol::drafting::{
    Branch, Breadth, Draft, MAX_BRANCHES, MAX_CHOICES, MAX_DEPTH, MAX_STEPS, Orders, Shape, Step,
    USUAL_CHOICES,
};
use protocol::{JobId, Position};

use super::leaf_cost::LeafCost;
use crate::reputation::{Calibration, Claim};
use crate::tree::{NodeId, Tree};

/// The most leaves of one job that a step extends.
const WIDTH: usize = 4;
/// The same for a member of a team, which may have many branches that are about as likely.
const WIDTH_IN_TEAM: usize = 8;
/// A leaf's value is multiplied by this for each level of depth, since there will be time to extend
/// a deep leaf later.
const DEPTH_DISCOUNT: f32 = 0.95;
/// A peer ignores any choice or leaf that is less likely than this. The likeliest leaves come first, so the
/// unlikely ones take only spare time. After a token that no leaf foresaw, a stream has a pass with no draft.
const NEGLIGIBLE: f32 = 0.004;
/// Each message interrupts a CPU anchor's pass. So once a peer has sent the draft that it was told to
/// hold, it sends another only for a step that the next pass may well verify: one that is no deeper, and
/// no less likely, than these.
const URGENT_DEPTH: usize = 7;
const URGENT_CHANCE: f32 = 0.1;
const MAX_NODES: usize = 1024;
/// The longest that a draft is held back, whatever the orders say.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

pub(super) struct Task {
    id: JobId,
    /// A copy of the anchor's sampler, which has been given the text so far.
    pub(super) sampler: Sampler,
    pub(super) has_window: bool,
    orders: Orders,
    /// Where it is to draft. A peer that drafts alone has one branch, with an empty path.
    branches: Vec<Branch>,
    /// The most choices that the anchor takes in a step.
    choices: usize,
    /// It has made a step since its orders came.
    has_stepped: bool,
    due: Instant,
    /// The unreported steps can wait for the next orders.
    can_wait: bool,
    tree: Tree<Place>,
    /// Steps that the draft model is still busy with.
    running: Vec<Step>,
    unreported: Vec<Step>,
}

#[derive(Default)]
struct Place {
    /// What the draft model said of this token, if the model chose it.
    claim: Option<Claim>,
    /// The chance that it is right if its parent is.
    chance: f32,
    first_choice: bool,
    /// The grammar allows nothing else here.
    forced: bool,
    /// The draft model has already computed this token.
    known: bool,
    extended: bool,
}

/// A place at which nothing has been drafted yet, and what drafting there is worth.
pub(super) struct Leaf {
    node: NodeId,
    pub(super) value: f32,
}

/// The branches that an anchor has `listed`, or else the one in its orders, as far as they make sense.
fn branches(orders: &Orders, mut listed: Vec<Branch>) -> Vec<Branch> {
    if listed.is_empty() {
        listed.push(Branch { path: orders.branch.clone(), chance: 1.0 });
    }
    listed.truncate(MAX_BRANCHES);
    listed.retain(|it| it.path.len() <= MAX_DEPTH && it.chance > 0.0 && it.chance <= 1.0);
    listed
}

/// Hearing from the anchor, and answering.
impl Task {
    pub(super) fn new(
        id: JobId,
        sampler: Sampler,
        has_window: bool,
        orders: Orders,
        now: Instant,
    ) -> Self {
        let (has_stepped, can_wait, tree, running, unreported) = Default::default();
        let due = now + orders.due_in.min(LONGEST_HOLD);
        Self {
            id,
            sampler,
            has_window,
            branches: branches(&orders, Vec::new()),
            choices: USUAL_CHOICES,
            orders,
            has_stepped,
            due,
            can_wait,
            tree,
            running,
            unreported,
        }
    }

    /// How many of these tokens, which follow the text, the draft model has already computed.
    pub(super) fn computed(&self, tokens: &[Token]) -> usize {
        let nodes = tokens.iter().scan(NodeId::ROOT, |node, &token| {
            *node = self.tree.child(*node, token)?;
            Some(*node)
        });
        nodes.take_while(|&node| self.tree[node].known).count()
    }

    /// The text has grown by `tokens`, which show what the draft model's confidence was worth.
    pub(super) fn renew(
        &mut self,
        tokens: &[Token],
        orders: Orders,
        breadth: Breadth,
        calibration: &mut Calibration,
        now: Instant,
    ) {
        // If a pass has ended while steps were being held for it, the anchor is overestimating its
        // passes. Holding the next steps too could keep this peer silent for ever. The anchor itself shortens
        // the deadline of a member that is late.
        let has_missed_pass =
            !tokens.is_empty() && self.due().is_some() && self.orders.interval.is_zero();
        tokens.iter().try_fold(NodeId::ROOT, |place, &truth| {
            for (node, token) in self.tree.children(place) {
                self.tree[node].claim.inspect(|&claim| calibration.score(claim, token == truth));
            }
            self.tree.child(place, truth)
        });
        self.sampler.extend(tokens);
        self.tree.advance(tokens);
        for steps in [&mut self.running, &mut self.unreported] {
            steps.retain(|step| step.path.starts_with(tokens));
            steps.iter_mut().for_each(|step| drop(step.path.drain(..tokens.len())));
        }
        // The peer has joined or left a team, so the anchor has begun a new tree for it. Start this
        // one afresh too.
        if orders.shape != self.orders.shape {
            self.tree.nodes().for_each(|node| self.tree[node].extended = false);
            self.unreported.clear();
        }
        self.branches = branches(&orders, breadth.branches);
        self.choices = usize::from(breadth.choices).clamp(USUAL_CHOICES, MAX_CHOICES);
        (self.orders, self.has_stepped, self.can_wait) = (orders, false, false);
        let holds = self.has_deadline() || !has_missed_pass;
        self.due = if holds { now + self.orders.due_in.min(LONGEST_HOLD) } else { now };
    }

    /// A member of a team that holds its steps gets other branches with the next pass. So it sends one
    /// draft, and begins no step that would end after that is due and keep those branches waiting.
    pub(super) fn has_deadline(&self) -> bool {
        self.orders.shape == Shape::Chain && !self.orders.due_in.is_zero()
    }

    /// The most leaves that a step which began now could extend.
    pub(super) fn leaves_in_time(&self, cost: &LeafCost, now: Instant) -> usize {
        if self.has_deadline() { cost.leaves_within(self.due - now) } else { usize::MAX }
    }

    /// Has the held steps sent at once, if there is no time for another.
    pub(super) fn stop_if_out_of_time(&mut self, cost: &LeafCost, now: Instant) {
        if self.has_stepped && self.leaves_in_time(cost, now) == 0 {
            (self.due, self.can_wait) = (self.due.min(now), false);
        }
    }

    pub(super) fn has_stepped(&self) -> bool {
        self.has_stepped
    }

    /// When the steps that are being held are to be sent.
    pub(super) fn due(&self) -> Option<Instant> {
        (!self.unreported.is_empty() && !self.can_wait).then_some(self.due)
    }

    pub(super) fn poll_draft(&mut self, version: Position, now: Instant) -> Option<Draft> {
        self.due().filter(|&due| due <= now)?;
        if !self.orders.interval.is_zero() {
            self.due = now + self.orders.interval.min(LONGEST_HOLD);
        }
        let steps = self.unreported.drain(..self.unreported.len().min(MAX_STEPS)).collect();
        self.can_wait = !self.orders.due_in.is_zero();
        Some(Draft { job: self.id, version, steps })
    }
}

/// Growing the tree.
impl Task {
    /// The best leaves, best first. Tokens that the grammar forces are added first, since they need
    /// no step of the draft model.
    pub(super) fn unforced_leaves(&mut self) -> Vec<Leaf> {
        loop {
            let leaves = self.best_leaves();
            let Some(grammar) = self.sampler.grammar() else { return leaves };
            grammar.prefetch(leaves.iter().map(|leaf| self.tree.path(leaf.node)).collect());
            if !leaves.iter().any(|leaf| self.grow_forced(leaf.node)) {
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
            (self.tree[leaf].chance, self.tree[leaf].first_choice) = (1.0, true);
            self.tree[leaf].forced = true;
            let choices = vec![DraftToken { token, confidence: 1.0 }];
            self.unreported.push(Step { path: path.clone(), choices });
            path.push(token);
        }
        !forced.is_empty()
    }

    fn best_leaves(&mut self) -> Vec<Leaf> {
        if self.orders.steps == 0 || self.tree.len() > MAX_NODES {
            return Vec::new();
        }
        let values = self.values();
        let Orders { shape, steps, .. } = &self.orders;
        let is_allowed = |it: &Leaf| it.value > 0.0 && self.tree.depth(it.node) <= MAX_DEPTH;
        let open = self.tree.nodes().filter(|&node| !self.tree[node].extended);
        let open = open.map(|node| Leaf { node, value: values[node.index()] });
        let mut leaves: Vec<Leaf> = open.clone().filter(|it| it.value >= NEGLIGIBLE).collect();
        leaves.retain(is_allowed);
        // A peer that is far ahead must still answer its orders, or the anchor would give up on it.
        if leaves.is_empty() && *shape == Shape::Tree && !self.has_stepped {
            leaves.extend(open.filter(is_allowed).max_by(|a, b| a.value.total_cmp(&b.value)));
        }
        leaves.sort_by(|a, b| b.value.total_cmp(&a.value));
        let width = if *shape == Shape::Tree { WIDTH } else { WIDTH_IN_TEAM };
        leaves.truncate(width.min(usize::from(*steps)));
        leaves
    }

    /// What drafting at each node is worth, if its likeliest branch is worth 1.
    fn values(&mut self) -> Vec<f32> {
        let likeliest = self.branches.iter().map(|it| it.chance).fold(0.0, f32::max);
        let tops = Vec::from_iter(self.branches.iter().map(|Branch { path, chance }| {
            let top = path.iter().fold(NodeId::ROOT, |node, &token| self.tree.grow(node, token));
            (top, chance / likeliest)
        }));
        // A member of a team leaves later choices to the others, unless they would hear of them too late.
        let is_chain = self.orders.shape == Shape::Chain && !self.has_deadline();
        self.tree.products_from(&tops, |place| match is_chain {
            true => f32::from(place.first_choice),
            false if place.forced => 1.0,
            false => place.chance * DEPTH_DISCOUNT,
        })
    }

    /// Marks `leaves` as extended. Returns their paths, and how many tokens on those the model must
    /// compute first.
    pub(super) fn take_leaves(
        &mut self,
        leaves: &[Leaf],
        root_is_known: bool,
    ) -> (Vec<Vec<Token>>, usize) {
        self.tree[NodeId::ROOT].known = root_is_known;
        self.orders.steps -= leaves.len() as u16;
        let mut unknown = 0;
        for &Leaf { mut node, .. } in leaves {
            (self.tree[node].extended, self.tree[node].known) = (true, true);
            while let Some((parent, _)) = self.tree.edge(node) {
                unknown += usize::from(!std::mem::replace(&mut self.tree[parent].known, true));
                node = parent;
            }
        }
        (leaves.iter().map(|leaf| self.tree.path(leaf.node)).collect(), unknown)
    }

    /// Holds what the draft model chose after each path, until the step's time is up.
    pub(super) fn begin_step(&mut self, paths: Vec<Vec<Token>>, choices: Vec<Vec<DraftToken>>) {
        let steps = paths.into_iter().zip(choices).map(|(path, choices)| Step { path, choices });
        (self.running, self.has_stepped) = (steps.collect(), true);
    }

    pub(super) fn end_step(&mut self, calibration: &Calibration) {
        for mut step in std::mem::take(&mut self.running) {
            let Some(leaf) = self.tree.find(&step.path) else { continue };
            step.choices.truncate(self.choices);
            let unlikely =
                step.choices.iter().skip(1).position(|choice| choice.confidence < NEGLIGIBLE);
            step.choices.truncate(unlikely.map_or(usize::MAX, |others| others + 1));
            let mut unclaimed = 1.0_f32;
            for (rank, choice) in step.choices.iter().enumerate() {
                let claim = Claim::new(rank, choice.confidence).with_window(self.has_window);
                let chance = calibration.chance(claim).min(unclaimed);
                unclaimed -= chance;
                let child = self.tree.grow(leaf, choice.token);
                let place = &mut self.tree[child];
                (place.claim, place.chance, place.first_choice) = (Some(claim), chance, rank == 0);
            }
            let chance = || self.tree.products(NodeId::ROOT, |place| place.chance)[leaf.index()];
            self.can_wait =
                self.can_wait && (step.path.len() > URGENT_DEPTH || chance() < URGENT_CHANCE);
            self.unreported.push(step);
        }
    }
}
