//! Which draft tokens a pass verifies: best first, while each raises the pass's weighted tokens a
//! second. Prefill is left out of that rate, since the streams' weights have already paid for it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use model::{DraftNode, Token};

use super::cost::{CostModel, PassShape};
use super::doubt::UsualDoubt;
use super::offers::Offer;
use super::slack::Limits;
use crate::constants::passes::DOUBTED_WORTH;
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::tree::{NodeId, Tree};
use crate::verify::PassPlan;

/// A stream in the next pass, with the draft tokens that it could have.
pub(super) struct Entrant<'a> {
    pub(super) stream: &'a Stream,
    pub(super) offers: Tree<Offer>,
    /// What one more token is worth to it.
    pub(super) weight: f32,
}

/// What one pass may spend on drafts, and at what prices.
pub(super) struct DraftBudget<'a> {
    pub(super) cost: &'a CostModel,
    /// The pass with no drafts.
    pub(super) shape: PassShape,
    /// The weights of all the streams that a longer pass delays.
    pub(super) weight: f32,
    /// What the anchor's draft model has already taken for this pass.
    pub(super) spent: Seconds,
    /// The prefill that one accepted token brings sooner.
    pub(super) prefill_a_token: Seconds,
    pub(super) limits: Limits,
}

/// The draft tokens that have been chosen for a pass.
pub(super) struct Purchase {
    /// Parents come before their children.
    tokens: Vec<Candidate>,
    /// The weighted tokens that the pass is expected to yield.
    pub(super) value: f32,
    /// Its length without prefill.
    time: Seconds,
    /// What is left of the limits.
    pub(super) left: Limits,
}

impl DraftBudget<'_> {
    /// Chooses among the offers, and marks those that would pay but are beyond a limit.
    pub(super) fn spend(&self, entrants: &mut [Entrant]) -> Purchase {
        let Self { cost, shape, .. } = *self;
        let plain = PassShape { tokens: shape.tokens - shape.prefill, prefill: 0, ..shape };
        let time = cost.time(plain) + self.spent;
        let mut purchase =
            Purchase { tokens: Vec::new(), value: self.weight, time, left: self.limits };
        let doubt = UsualDoubt::of(entrants.iter().map(|entrant| &entrant.offers));
        // Most offers are too unlikely to pay at any price, and need no place in the queue.
        let least_value = cost.cheapest_further_token(shape.tokens).0 * purchase.rate();
        let mut candidates = BinaryHeap::with_capacity(2 * entrants.len());
        for (index, entrant) in entrants.iter().enumerate() {
            candidates.extend(Candidate::root(index).children(entrant, None, doubt, least_value));
        }
        let mut counts = vec![0; entrants.len()];
        while let Some(best) = candidates.pop() {
            let price = self.price_after(&purchase);
            if best.value <= price.0 * purchase.rate() {
                break;
            }
            let entrant = &mut entrants[best.entrant];
            let price = price + cost.attention(*entrant.stream.cached);
            if best.value <= price.0 * purchase.rate() {
                continue;
            }
            let offer = &mut entrant.offers[best.node];
            if !purchase.pay(
                price,
                cost.at_risk(1, price),
                self.prefill_a_token * best.chance,
                offer.is_own,
            ) {
                offer.is_barred = true;
                continue;
            }
            purchase.value += best.chance * entrant.weight;
            purchase.tokens.push(best);
            candidates.extend(best.children(
                entrant,
                Some(counts[best.entrant]),
                doubt,
                least_value,
            ));
            counts[best.entrant] += 1;
        }
        purchase
    }

    /// What it takes to verify one more token than those of `purchase`.
    pub(super) fn price_after(&self, purchase: &Purchase) -> Seconds {
        self.cost.further_token(self.shape.tokens + purchase.tokens.len())
    }
}

impl Purchase {
    /// The weighted tokens that the pass yields in a second.
    pub(super) fn rate(&self) -> f32 {
        self.value / self.time.nonzero().0
    }

    /// Pays for a token that takes `verifying`, puts some time `at_risk` and brings `prefill`, if the limits allow that.
    fn pay(
        &mut self,
        verifying: Seconds,
        at_risk: Seconds,
        prefill: Seconds,
        is_own: bool,
    ) -> bool {
        let left = &mut self.left;
        let peers_may =
            verifying <= left.verifying_peers && verifying + prefill <= left.peers_in_all;
        if at_risk > left.verifying || !(is_own || peers_may) {
            return false;
        }
        self.time += verifying;
        left.verifying -= at_risk;
        if !is_own {
            left.verifying_peers -= verifying;
            left.peers_in_all -= verifying + prefill;
        }
        true
    }

    /// Adds the tokens to a plan that has one segment for each of `entrants`.
    pub(super) fn add_to(self, plan: &mut PassPlan, entrants: &[Entrant]) {
        for Candidate { entrant, node, draft, .. } in self.tokens {
            let Offer { peer, is_own, .. } = entrants[entrant].offers[node];
            plan.add_draft(entrant, draft, peer, is_own);
        }
    }
}

/// A draft token whose parent is in the pass.
#[derive(Clone, Copy)]
struct Candidate {
    /// The chance that it and all its ancestors are right: the tokens that it is expected to add.
    chance: f32,
    /// What verifying it is worth, in weighted tokens.
    value: f32,
    entrant: usize,
    node: NodeId,
    depth: usize,
    draft: DraftNode,
}

impl Candidate {
    fn root(entrant: usize) -> Self {
        let draft = DraftNode { token: Token(0), parent: None };
        Self { chance: 1.0, value: 0.0, entrant, node: NodeId::ROOT, depth: 0, draft }
    }

    /// What may follow it, once it is in the pass at index `parent`, and could be worth `least_value`.
    fn children(
        self,
        entrant: &Entrant,
        parent: Option<usize>,
        doubt: UsualDoubt,
        least_value: f32,
    ) -> impl Iterator<Item = Self> {
        let (tree, weight) = (&entrant.offers, entrant.weight);
        let has_room = self.depth < entrant.stream.room_for_drafts();
        let could_pay = move |&(node, _): &(NodeId, Token)| {
            has_room && self.chance * tree[node].chance * weight * DOUBTED_WORTH >= least_value
        };
        tree.children(self.node).filter(could_pay).map(move |(node, token)| {
            let chance = self.chance * tree[node].chance;
            let (value, draft) = (
                chance * weight * doubt.worth_of_verifying(tree, node),
                DraftNode { token, parent },
            );
            Self { chance, value, node, depth: self.depth + 1, draft, ..self }
        })
    }
}

impl Ord for Candidate {
    fn cmp(&self, other: &Self) -> Ordering {
        self.value.total_cmp(&other.value)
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
