//! Drafts for a model that takes only chains, and takes them best when all are equally long. The
//! only choice is then how deep to go.

use std::iter;
use std::time::Duration;

use model::{DraftNode, Token};

use super::cost::PassCost;
use super::layout::{Budget, Layout, THRIFT};
use super::shapes::Shapes;
use super::{Plan, TokenCounts, cover};
use crate::stream::Stream;
use crate::tree::NodeId;

const MAX_DEPTH: usize = 15;
/// A pass may go this far beyond the last guess, to reach a shape that is cheaper.
const MAX_PADDING: usize = 2;
/// Even chains must promise this many times the rate of a plain pass. Real timings are noisy, and the
/// best of several shapes that all break even is merely the luckiest.
const HURDLE: f64 = 1.1;
/// About as often as a draft model can be hoped to be right.
const GOOD_AGREEMENT: f64 = 0.85;

#[derive(Debug, Default)]
pub(super) struct EvenChains {
    shapes: Shapes,
}

impl EvenChains {
    /// For a pass in which each of `streams` has `depth` guesses.
    fn seconds(&self, cost: &PassCost, streams: usize, depth: usize, context: usize) -> f64 {
        self.shapes.ratio(streams, depth) * cost.seconds(streams * (1 + depth), context)
    }
}

impl Layout for EvenChains {
    /// Gives all streams the depth at which the pass's expected value per second is highest.
    fn add_drafts(&self, plan: &mut Plan, streams: &[&Stream], budget: &Budget) {
        let context = plan.context_tokens();
        let seconds = |depth| self.seconds(budget.cost, streams.len(), depth, context);
        let limit = seconds(0) + budget.seconds;
        let cover = cover::seconds(streams, seconds(0));
        let is_covered = |depth| (streams.len() * depth) as f64 * budget.token_seconds <= cover;
        let chains = Chains::of(streams);
        let mut value = f64::from(budget.weights.iter().sum::<f32>());
        let (mut best_depth, mut best_rate) = (0, HURDLE * value / seconds(0));
        for (depth, gain) in (1..).zip(chains.gains(&budget.weights)) {
            value += THRIFT * gain;
            if seconds(depth) <= limit && is_covered(depth) && value / seconds(depth) > best_rate {
                (best_depth, best_rate) = (depth, value / seconds(depth));
            }
        }
        chains.add_to(plan, best_depth);
    }

    fn apportion(&mut self, tally: &TokenCounts, elapsed: Duration, cost: &PassCost) -> (f64, f64) {
        let TokenCounts { decode: streams, context, .. } = *tally;
        let Some(token_seconds) = cost.token_seconds().filter(|_| streams > 0) else {
            return (cost.seconds(streams, context), 0.0);
        };
        let depth = tally.drafts().div_ceil(streams);
        if tally.prompt == 0 {
            let line = cost.seconds(streams + tally.drafts(), context).max(1e-6);
            self.shapes.observe(streams, depth, elapsed.as_secs_f64() / line);
        }
        let plain = self.seconds(cost, streams, 0, context);
        // The limits must hold when the estimates are wrong, so drafts pay what the clock says.
        let unexplained = elapsed.as_secs_f64() - plain - tally.prompt as f64 * token_seconds;
        (plain, if depth == 0 { 0.0 } else { unexplained.max(0.0) })
    }

    fn is_punctual(&self) -> bool {
        false
    }

    fn is_saturated(&self, running: &mut dyn Iterator<Item = &Stream>, cost: &PassCost) -> bool {
        let running: Vec<_> = running.collect();
        let helped = running.iter().filter(|stream| !stream.crew.is_empty()).count();
        let context = running.iter().map(|stream| stream.cached).sum();
        let rate = |depth: usize| {
            let gain: f64 = (1..=depth).map(|level| GOOD_AGREEMENT.powi(level as i32)).sum();
            let tokens = running.len() as f64 + THRIFT * gain * helped as f64;
            tokens / self.seconds(cost, running.len(), depth, context)
        };
        (1..8).all(|depth| rate(depth) < HURDLE * rate(0))
    }
}

/// The likeliest chain of each stream in a pass.
struct Chains {
    /// Each guess, and the chance that it and all before it are right.
    chains: Vec<Vec<(Token, f32)>>,
    deepest: usize,
}

impl Chains {
    fn of(streams: &[&Stream]) -> Self {
        let room =
            streams.iter().map(|stream| stream.room_for_drafts()).fold(MAX_DEPTH, usize::min);
        let chains: Vec<Vec<_>> = streams.iter().map(|it| chain(it).take(room).collect()).collect();
        let longest = chains.iter().map(Vec::len).max().unwrap_or(0);
        Self { deepest: if longest == 0 { 0 } else { room.min(longest + MAX_PADDING) }, chains }
    }

    /// The tokens that each further level is expected to add, each counted at its stream's weight.
    fn gains(&self, weights: &[f32]) -> impl Iterator<Item = f64> {
        (0..self.deepest).map(move |level| {
            let streams = self.chains.iter().zip(weights);
            streams
                .filter_map(|(chain, weight)| Some(f64::from(chain.get(level)?.1 * weight)))
                .sum()
        })
    }

    /// Gives every segment `depth` branches. A short chain is padded, since a wasted token costs less
    /// than an uneven pass.
    fn add_to(self, plan: &mut Plan, depth: usize) {
        for (segment, chain) in plan.batch.iter_mut().zip(self.chains) {
            let tokens = chain.into_iter().map(|(token, _)| token).chain(iter::repeat(Token(0)));
            let link =
                |(index, token): (usize, _)| DraftNode { token, parent: index.checked_sub(1) };
            segment.drafts = tokens.take(depth).enumerate().map(link).collect();
        }
    }
}

fn chain(stream: &Stream) -> impl Iterator<Item = (Token, f32)> {
    let tree = stream.drafts.tree();
    let (mut node, mut chance) = (NodeId::ROOT, 1.0);
    iter::from_fn(move || {
        let children = tree.children(node);
        let (child, token) =
            children.max_by(|a, b| tree[a.0].chance.total_cmp(&tree[b.0].chance))?;
        (node, chance) = (child, chance * tree[child].chance);
        Some((token, chance))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dear_drafts_cannot_hide_behind_a_prompt() {
        let mut cost = PassCost::default();
        (1..50).for_each(|tokens| cost.observe(tokens, 0, 0.03 + 0.01 * tokens as f64));
        let tally =
            TokenCounts { prompt: 20, decode: 1, draft_rejected: 3, ..TokenCounts::default() };
        let elapsed = Duration::from_millis(40 + 200 + 300);
        let (_, spent) = EvenChains::default().apportion(&tally, elapsed, &cost);
        assert!((spent - 0.3).abs() < 0.01, "{spent} s");
    }
}
