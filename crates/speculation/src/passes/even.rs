//! Drafts for a model that takes only chains, and takes them best when all are equally long.
//!
//! The only choice is then how deep to go. Such a model's cost is no straight line either: its
//! kernels may do four tokens sooner than three. So each shape of pass is timed for itself.

use std::collections::BTreeMap;
use std::iter;

use model::{Branch, Token};

use super::Plan;
use crate::stream::Stream;
use crate::tree::NodeId;

const MAX_DEPTH: usize = 15;
/// A pass may go this far beyond the last guess, to reach a shape that is cheaper.
const MAX_PADDING: usize = 2;
/// How far one pass moves what is believed of its shape.
const LEARNING_RATE: f64 = 0.15;
/// A shape that has not been used for this many passes is tried afresh, in case it was unlucky.
const MEMORY_PASSES: u64 = 500;

/// How much dearer than the straight line each shape of pass has proved.
///
/// A shape with guesses is remembered as a multiple of the plain one. Otherwise, when the machine
/// slows down, every shape that has not been timed since would look like a bargain.
#[derive(Debug, Default)]
pub(super) struct Shapes {
    timings: BTreeMap<(usize, usize), Timing>,
    passes: u64,
}

#[derive(Debug)]
struct Timing {
    ratio: f64,
    samples: u32,
    last_pass: u64,
}

impl Shapes {
    /// For a pass in which each of `streams` has `depth` guesses.
    pub(super) fn ratio(&self, streams: usize, depth: usize) -> f64 {
        let own = self.timings.get(&shape(streams, depth)).map_or(1.0, |timing| timing.ratio);
        own * self.base(streams, depth)
    }

    /// What a shape's timing is a multiple of.
    fn base(&self, streams: usize, depth: usize) -> f64 {
        if depth == 0 { 1.0 } else { self.ratio(streams, 0) }
    }

    pub(super) fn observe(&mut self, streams: usize, depth: usize, ratio: f64) {
        let ratio = ratio / self.base(streams, depth);
        self.passes += 1;
        self.timings.retain(|_, timing| timing.last_pass + MEMORY_PASSES > self.passes);
        let untimed = Timing { ratio: 1.0, samples: 1, last_pass: 0 };
        let timing = self.timings.entry(shape(streams, depth)).or_insert(untimed);
        timing.samples = timing.samples.saturating_add(1);
        timing.last_pass = self.passes;
        // A pass during which the process was stopped says little about its shape.
        let ratio = ratio.min(1.5 * timing.ratio);
        timing.ratio += LEARNING_RATE.max(1.0 / f64::from(timing.samples)) * (ratio - timing.ratio);
    }
}

/// Large batches whose sizes agree in their three leading bits count as one.
fn shape(streams: usize, depth: usize) -> (usize, usize) {
    let ignored_bits = streams.max(1).ilog2().saturating_sub(2);
    (streams >> ignored_bits << ignored_bits, depth)
}

/// The likeliest chain of each stream in a pass.
pub(super) struct Chains {
    /// Each guess, and the chance that it and all before it are right.
    chains: Vec<Vec<(Token, f32)>>,
    deepest: usize,
}

impl Chains {
    pub(super) fn of(streams: &[&Stream]) -> Self {
        let room =
            streams.iter().map(|stream| stream.room_for_drafts()).fold(MAX_DEPTH, usize::min);
        let chains: Vec<Vec<_>> = streams.iter().map(|it| chain(it).take(room).collect()).collect();
        let longest = chains.iter().map(Vec::len).max().unwrap_or(0);
        Self { deepest: if longest == 0 { 0 } else { room.min(longest + MAX_PADDING) }, chains }
    }

    /// The tokens that each further level is expected to add, each counted at its stream's weight.
    pub(super) fn gains(&self, weights: &[f32]) -> impl Iterator<Item = f64> {
        (0..self.deepest).map(move |level| {
            let streams = self.chains.iter().zip(weights);
            streams
                .filter_map(|(chain, weight)| Some(f64::from(chain.get(level)?.1 * weight)))
                .sum()
        })
    }

    /// Gives every segment `depth` branches. A short chain is padded, since a wasted token costs less
    /// than an uneven pass.
    pub(super) fn add_to(self, plan: &mut Plan, depth: usize) {
        for (segment, chain) in plan.batch.iter_mut().zip(self.chains) {
            let tokens = chain.into_iter().map(|(token, _)| token).chain(iter::repeat(Token(0)));
            let link = |(index, token): (usize, _)| Branch { token, parent: index.checked_sub(1) };
            segment.branches = tokens.take(depth).enumerate().map(link).collect();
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
