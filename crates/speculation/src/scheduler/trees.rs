//! Drafts for a model that takes any tree, and charges the same for each token of it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

use model::DraftNode;

use super::cost::PassCost;
use super::layout::{Budget, Layout, THRIFT};
use super::{Plan, TokenCounts};
use crate::stream::Stream;
use crate::tree::NodeId;

#[derive(Debug)]
pub(super) struct Trees;

impl Layout for Trees {
    /// Admits guesses, best first, while each raises the pass's expected value per second.
    fn add_drafts(&self, plan: &mut Plan, streams: &[&Stream], budget: &Budget) {
        let token_seconds = budget.token_seconds;
        let mut seconds = budget.cost.seconds(plan.tokens(), plan.context_tokens());
        let limit = seconds + budget.seconds;
        let mut value = 0.0;
        let mut candidates = BinaryHeap::new();
        for (segment, (stream, &weight)) in streams.iter().zip(&budget.weights).enumerate() {
            value += f64::from(weight);
            candidates.extend(offspring(stream, segment, weight, None));
        }
        while let Some(best) = candidates.pop() {
            let pays = THRIFT * f64::from(best.value()) / token_seconds > value / seconds;
            if !pays || seconds + token_seconds > limit {
                break;
            }
            seconds += token_seconds;
            value += f64::from(best.value());
            let drafts = &mut plan.batch[best.segment].drafts;
            let after = Some((&best, drafts.len()));
            candidates.extend(offspring(streams[best.segment], best.segment, best.weight, after));
            drafts.push(best.branch);
        }
    }

    fn apportion(&mut self, tally: &TokenCounts, _: Duration, cost: &PassCost) -> (f64, f64) {
        let spent = tally.drafts() as f64 * cost.token_seconds().unwrap_or(0.0);
        (cost.seconds(tally.decode, tally.context), spent)
    }

    fn is_punctual(&self) -> bool {
        true
    }

    /// One sure guess pays in any batch, since it needs no others beside it.
    fn is_saturated(&self, _: &mut dyn Iterator<Item = &Stream>, _: &PassCost) -> bool {
        false
    }
}

/// A guess whose parent is in the pass.
struct Candidate {
    /// The chance that it and all its ancestors are right: the tokens that it is expected to add.
    chance: f32,
    /// What a token is worth to its stream.
    weight: f32,
    segment: usize,
    node: NodeId,
    depth: usize,
    branch: DraftNode,
}

/// The guesses that follow the trunk, or that follow an admitted candidate at its index.
fn offspring(
    stream: &Stream,
    segment: usize,
    weight: f32,
    after: Option<(&Candidate, usize)>,
) -> impl Iterator<Item = Candidate> {
    let tree = stream.drafts.tree();
    let (node, chance, depth) =
        after.map_or((NodeId::ROOT, 1.0, 1), |(it, _)| (it.node, it.chance, it.depth + 1));
    let parent = after.map(|(_, index)| index);
    tree.children(node).filter(move |_| depth <= stream.room_for_drafts()).map(
        move |(node, token)| {
            let branch = DraftNode { token, parent };
            Candidate { chance: chance * tree[node].chance, weight, segment, node, depth, branch }
        },
    )
}

impl Candidate {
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
