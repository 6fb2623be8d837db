//! An anchor that drafts for itself: what an operator would choose instead of a mesh, or beside it.
//!
//! Its draft tokens are never late and never lies, but the target model must wait while they are made.
//! It grows each segment's tree from its leaves, a level at a time. So it drafts a whole tree for a
//! stream that no peer is ready for, and goes on from where a peer's tree ends.

use std::collections::BTreeMap;
use std::time::Duration;

use cost::{Cost, Pacing};
use model::{DraftModel, DraftNode, Model, Sampler, Token};

use crate::kv_cache::{CacheWork, TableId};
use crate::verify::{PassOutput, PassPlan};

/// What a pass of the draft model costs, as a share of the same pass of the target.
const SHARE_OF_COST: f32 = 0.15;
/// How often a first choice that has yet to be made is expected to be right, and any choice.
const AGREEMENT: f32 = 0.8;
const COVERAGE: f32 = 0.97;
/// A new stream waits out about a pass and a half for its first token. The benchmark lets drafts add
/// 75 ms to that wait, so they may add this much to a pass.
const MAX_ADDED_MS: f32 = 30.0;

/// A draft model beside the target, with a cache for each of the target's block tables.
pub struct SelfDrafter {
    cost: Cost,
    pacing: Pacing,
    models: BTreeMap<TableId, (Box<dyn DraftModel>, Sampler)>,
    /// Milliseconds of a pass, and of its drafting, for each token that it gives the average stream.
    token_ms: f32,
}

/// A place where a segment's tree could grow.
struct Leaf {
    segment: usize,
    path: Vec<Token>,
    node: Option<usize>,
    chance: f32,
}

impl SelfDrafter {
    /// For a target that is charged `cost`.
    pub fn new(cost: Cost, pacing: Pacing) -> Self {
        Self { cost, pacing, models: BTreeMap::new(), token_ms: cost.pass_ms as f32 }
    }

    /// Frees the draft model's caches for the streams that have left.
    pub fn release(&mut self, work: &CacheWork) {
        work.ended.iter().for_each(|table| _ = self.models.remove(table));
    }

    /// Adds draft tokens for as long as they pay, takes as long as the draft model's passes cost,
    /// and returns that time.
    pub fn draft(&mut self, plan: &mut PassPlan, target: &dyn Model) -> Duration {
        let began = self.pacing.now();
        self.release(&plan.cache_work);
        for (segment, part) in plan.batch.iter().zip(&plan.parts) {
            let (model, _) = self
                .models
                .entry(part.table)
                .or_insert_with(|| (target.draft_model(), part.sampler.fork()));
            if !part.prefix.is_empty() {
                model.prefill(0, &part.prefix);
            }
            model.prefill(segment.cached, &segment.tokens);
        }
        let sampling = || (0..plan.batch.len()).filter(|&segment| plan.batch[segment].samples);
        let streams = sampling().count();
        let weight: f32 = sampling().map(|segment| plan.parts[segment].weight).sum();
        let mut leaves: Vec<Leaf> = sampling().flat_map(|segment| leaves(plan, segment)).collect();
        // The weighted tokens that one millisecond must earn, and that one draft token must.
        let rate = weight / self.token_ms.max(f32::EPSILON);
        let bar = rate * self.cost.token_ms as f32;

        // The draft model's first pass takes all that the target's will, prompts and peers' drafts too.
        let mut price = self.cost.pass(plan.tokens(), plan.context_tokens());
        let prefill: usize = plan.batch.iter().map(|segment| segment.tokens.len() - 1).sum();
        let prefill_ms = prefill as f32 * self.cost.token_ms as f32;
        let undrafted = self.cost.pass(plan.tokens(), plan.context_tokens());
        loop {
            leaves = leaves.iter().flat_map(|leaf| self.extend(leaf, plan, bar)).collect();
            let gain = |leaf: &Leaf| {
                let value = leaf.chance * plan.parts[leaf.segment].weight;
                (AGREEMENT * value - bar).max(COVERAGE * value - 3.0 * bar)
            };
            leaves.retain(|leaf| gain(leaf) > SHARE_OF_COST * bar);
            let segments = leaves.chunk_by(|a, b| a.segment == b.segment);
            let context = segments.map(|leaves| plan.batch[leaves[0].segment].cached).sum();
            let next_pass = self.cost.pass(leaves.len(), context);
            let pays = leaves.iter().map(gain).sum::<f32>() > rate * SHARE_OF_COST * ms(next_pass);
            let verifying = self.cost.pass(plan.tokens() + leaves.len(), plan.context_tokens());
            let added = SHARE_OF_COST * ms(price + next_pass) + ms(verifying - undrafted);
            if !pays || added - SHARE_OF_COST * prefill_ms > MAX_ADDED_MS {
                break;
            }
            price += next_pass;
        }

        if streams > 0 {
            let drafted: f32 = plan.parts.iter().flat_map(|part| &part.chances).sum();
            let pass = ms(self.cost.pass(plan.tokens() - prefill, plan.context_tokens()));
            let drafting = SHARE_OF_COST * (ms(price) - prefill_ms);
            let token_ms = (pass + drafting) / (1.0 + drafted / streams as f32);
            self.token_ms += 0.05 * (token_ms - self.token_ms);
        }
        self.pacing.wait_until(began + price.mul_f32(SHARE_OF_COST));
        plan.own_drafts = self.pacing.now() - began;
        plan.own_drafts
    }

    /// Drafts at a leaf, and returns the choices that were worth adding to the pass.
    fn extend(&mut self, leaf: &Leaf, plan: &mut PassPlan, bar: f32) -> Vec<Leaf> {
        let part = &plan.parts[leaf.segment];
        if leaf.path.len() >= part.room {
            return Vec::new();
        }
        let (model, sampler) =
            self.models.get_mut(&part.table).expect("every segment was prefilled");
        let choices = model.draft(std::slice::from_ref(&leaf.path), sampler).swap_remove(0);
        let least = bar / part.weight;
        let chances = choices.iter().map(|choice| (choice.token, leaf.chance * choice.confidence));
        let children = chances.filter(|&(_, chance)| chance > least).map(|(token, chance)| {
            let node = plan.add_draft(leaf.segment, DraftNode { token, parent: leaf.node }, chance);
            let path = [leaf.path.as_slice(), &[token]].concat();
            Leaf { segment: leaf.segment, path, node: Some(node), chance }
        });
        children.collect()
    }

    /// Brings the draft model's caches up to the target's.
    pub fn follow(&mut self, output: &PassOutput) {
        let segments = output.plan.batch.iter().zip(&output.plan.parts);
        for ((segment, part), tokens) in segments.zip(&output.tokens) {
            if let (Some((model, sampler)), Some((_, accepted))) =
                (self.models.get_mut(&part.table), tokens.split_last())
            {
                model.prefill(segment.cached + segment.tokens.len(), accepted);
                sampler.extend(tokens);
            }
        }
    }
}

/// The draft tokens of a segment that nothing follows, or its root if it has none.
fn leaves(plan: &PassPlan, segment: usize) -> Vec<Leaf> {
    let (drafts, chances) = (&plan.batch[segment].drafts, &plan.parts[segment].chances);
    let nodes = [None].into_iter().chain((0..drafts.len()).map(Some));
    let leaves =
        nodes.filter(|&node| drafts.iter().all(|draft| draft.parent != node)).map(|node| {
            let ancestors = std::iter::successors(node, |&node| drafts[node].parent);
            let mut path: Vec<Token> = ancestors.map(|node| drafts[node].token).collect();
            path.reverse();
            Leaf { segment, path, node, chance: node.map_or(1.0, |node| chances[node]) }
        });
    leaves.collect()
}

fn ms(duration: Duration) -> f32 {
    1e3 * duration.as_secs_f32()
}
