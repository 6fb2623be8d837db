//! Which draft tokens a pass verifies: best first, while each raises the pass's weighted tokens a
//! second. Prefill is left out of that rate, since it costs a reply the same however fast it goes.

use std::cmp::Ordering;
use std::collections::{BTreeSet, BinaryHeap};

use model::{DraftNode, Token};
use protocol::StreamId;

use super::cost::{CostModel, PassShape};
use super::offers::Offer;
use super::waste_cap::ByOrigin;
use crate::seconds::Seconds;
use crate::tree::{NodeId, Tree};
use crate::verify::PassPlan;

/// What one pass may spend on drafts, and at what prices.
pub(super) struct DraftBudget<'a> {
    pub(super) cost: &'a CostModel,
    /// The weights of all the streams that a longer pass delays.
    pub(super) weight: f32,
    /// What the anchor's draft model has already taken for this pass.
    pub(super) spent: Seconds,
    /// The most that all drafts together may add.
    pub(super) limit: Seconds,
    /// What the waste caps allow for each kind of draft.
    pub(super) allowances: ByOrigin<Seconds>,
    /// What peers' drafts may add for some streams, although the limit or the allowance is spent.
    pub(super) catch_up: CatchUp,
}

/// The streams that are low on slack, and the most that peers' drafts may add to a pass for their sake.
#[derive(Default)]
pub(super) struct CatchUp {
    pub(super) streams: BTreeSet<StreamId>,
    pub(super) allowance: Seconds,
}

/// A pass as it grows.
struct Purchase<'a> {
    cost: &'a CostModel,
    tokens: usize,
    /// The weighted tokens that it is expected to yield.
    value: f32,
    /// Its length without prefill, and what that was before any draft token was added.
    time: Seconds,
    undrafted: Seconds,
}

impl Purchase<'_> {
    /// What the next draft token costs.
    fn price(&self) -> Seconds {
        self.cost.further_token(self.tokens)
    }

    /// Whether the drafts, with one more token, would add no more than `limit`.
    fn fits(&self, limit: Seconds) -> bool {
        self.time + self.price() <= self.undrafted + limit
    }

    /// Adds a draft token that is worth `value`, if it pays.
    fn buy(&mut self, value: f32) -> bool {
        let price = self.price();
        let pays = self.time * value > price * self.value;
        if pays {
            self.tokens += 1;
            self.value += value;
            self.time += price;
        }
        pays
    }
}

impl<'a> DraftBudget<'a> {
    fn begin(&self, plan: &PassPlan) -> Purchase<'a> {
        let shape = PassShape::of(plan);
        let plain = PassShape { tokens: shape.tokens - shape.prefill, prefill: 0, ..shape };
        let time = self.cost.time(plain) + self.spent;
        Purchase {
            cost: self.cost,
            tokens: shape.tokens,
            value: self.weight,
            time,
            undrafted: time,
        }
    }

    /// The plan has one segment for each of `trees`.
    pub(super) fn spend(&self, plan: &mut PassPlan, trees: &[Tree<Offer>]) {
        let mut purchase = self.begin(plan);
        let mut candidates = BinaryHeap::new();
        for (segment, tree) in trees.iter().enumerate().filter(|&(at, _)| plan.batch[at].samples) {
            let part = &plan.parts[segment];
            candidates
                .extend(Candidate::root(segment, part.weight).children(tree, None, part.room));
        }
        let (mut allowances, mut to_catch_up) = (self.allowances, self.catch_up.allowance);
        while let Some(best) = candidates.pop() {
            let tree = &trees[best.segment];
            let Offer { source, is_own, .. } = tree[best.node];
            let (price, allowance) = (purchase.price(), allowances.of(is_own));
            let is_allowed = price <= *allowance && purchase.fits(self.limit);
            let catches_up = !is_own
                && price <= to_catch_up
                && purchase.fits(self.limit.max(self.catch_up.allowance))
                && self.catch_up.streams.contains(&plan.parts[best.segment].stream);
            if !is_allowed && !catches_up {
                continue;
            } else if !purchase.buy(best.value()) {
                break;
            }
            *allowance = *allowance - price;
            if !is_own {
                to_catch_up = to_catch_up - price;
            }
            let source = source.expect("only the root has none");
            let index = plan.add_draft(best.segment, best.draft, source, is_own);
            let room = plan.parts[best.segment].room;
            candidates.extend(best.children(tree, Some(index), room));
        }
    }
}

/// A draft token whose parent is in the pass.
#[derive(Clone, Copy)]
struct Candidate {
    /// The chance that it and all its ancestors are right: the tokens that it is expected to add.
    chance: f32,
    weight: f32,
    segment: usize,
    node: NodeId,
    depth: usize,
    draft: DraftNode,
}

impl Candidate {
    fn root(segment: usize, weight: f32) -> Self {
        let draft = DraftNode { token: Token(0), parent: None };
        Self { chance: 1.0, weight, segment, node: NodeId::ROOT, depth: 0, draft }
    }

    /// What may follow it, once it is in the pass at index `parent`.
    fn children(
        self,
        tree: &Tree<Offer>,
        parent: Option<usize>,
        room: usize,
    ) -> impl Iterator<Item = Self> {
        let is_allowed = move |&(node, _): &(NodeId, Token)| {
            self.depth < room && tree[node].is_verifiable_at(self.depth + 1)
        };
        tree.children(self.node).filter(is_allowed).map(move |(node, token)| Self {
            chance: self.chance * tree[node].chance,
            node,
            depth: self.depth + 1,
            draft: DraftNode { token, parent },
            ..self
        })
    }

    fn value(&self) -> f32 {
        self.chance * self.weight
    }
}

impl Ord for Candidate {
    fn cmp(&self, other: &Self) -> Ordering {
        self.value().total_cmp(&other.value())
    }
}

impl PartialOrd for Candidate {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Candidate {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Candidate {}

#[cfg(test)]
mod tests;
