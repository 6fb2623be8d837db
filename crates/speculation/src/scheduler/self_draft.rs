//! An anchor that drafts for itself: what an operator would choose instead of a mesh.
//!
//! Its guesses are never late and never lies, but the model must wait while they are made.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{Cost, DraftModel, DraftNode, DraftToken, Model, Segment, Token};

use super::{Part, PassOutput, Plan};
use crate::kv_cache::{CacheWork, TableId};

/// What a pass of the draft model costs, as a share of the same pass of the target.
const SHARE_OF_COST: f64 = 0.15;
/// How often a guess that has yet to be made is expected to be right.
const AGREEMENT: f64 = 0.8;
const MAX_DEPTH: usize = 12;

/// A draft model beside the target, with a cache for each of the target's block tables.
pub struct SelfDrafter {
    cost: Cost,
    drafters: BTreeMap<TableId, Box<dyn DraftModel>>,
    /// Tokens a millisecond, as the last plan expected. Time spent on a guess must beat this.
    rate: f64,
}

/// The end of one segment's chain of first choices.
struct Tip {
    segment: usize,
    path: Vec<Token>,
    branch: Option<usize>,
    chance: f64,
}

impl SelfDrafter {
    /// For a target that is charged `cost`.
    pub fn new(cost: Cost) -> Self {
        Self { cost, drafters: BTreeMap::new(), rate: 0.0 }
    }

    /// Frees the draft model's caches for the streams that have left.
    pub fn release(&mut self, work: &CacheWork) {
        work.ended.iter().for_each(|table| _ = self.drafters.remove(table));
    }

    /// Adds guesses to the streams that no peer has drafted for, as deep as they pay, and returns
    /// what the draft model's passes cost.
    pub fn draft(&mut self, plan: &mut Plan, model: &dyn Model) -> Duration {
        self.release(&plan.cache_work);
        for (segment, part) in plan.batch.iter().zip(&plan.parts) {
            let drafter = self.drafters.entry(part.table).or_insert_with(|| model.draft_model());
            if !part.prefix.is_empty() {
                drafter.prefill(0, &part.prefix);
            }
            drafter.prefill(segment.cached, &segment.tokens);
        }
        let decoders = plan.batch.iter().filter(|segment| segment.samples).count();
        let context = plan.context_tokens();
        let bare =
            plan.batch.iter().enumerate().filter(|(_, it)| it.samples && it.drafts.is_empty());
        let mut tips: Vec<Tip> = bare
            .map(|(segment, _)| Tip { segment, path: Vec::new(), branch: None, chance: 1.0 })
            .collect();

        // The draft model's first pass reads every trunk, prompts included.
        let mut price =
            self.cost.pass(plan.batch.iter().map(|segment| segment.tokens.len()).sum(), context);
        let mut drafting = self.cost.pass(decoders, context);
        let mut expected = decoders as f64;
        for _ in 0..MAX_DEPTH {
            tips.retain_mut(|tip| {
                let (segment, part) = (&mut plan.batch[tip.segment], &plan.parts[tip.segment]);
                tip.path.len() < part.room && self.extend(tip, segment, part, &mut expected)
            });
            let next_pass = self
                .cost
                .pass(tips.len(), tips.iter().map(|tip| plan.batch[tip.segment].cached).sum());
            let gain: f64 = tips
                .iter()
                .map(|tip| tip.chance * AGREEMENT - self.rate * self.cost.token_ms)
                .sum();
            if gain <= self.rate * SHARE_OF_COST * milliseconds(next_pass) {
                break;
            }
            (price, drafting) = (price + next_pass, drafting + next_pass);
        }
        let guesses: usize = plan.batch.iter().map(|segment| segment.drafts.len()).sum();
        let target = milliseconds(self.cost.pass(decoders + guesses, context));
        self.rate += 0.2
            * (expected / (target + SHARE_OF_COST * milliseconds(drafting)).max(1e-3) - self.rate);
        price.mul_f64(SHARE_OF_COST)
    }

    /// Guesses once at the tip, and says whether the chain is worth taking further.
    fn extend(
        &mut self,
        tip: &mut Tip,
        segment: &mut Segment,
        part: &Part,
        expected: &mut f64,
    ) -> bool {
        let drafter = self.drafters.get_mut(&part.table).expect("every segment was prefilled");
        let guesses = drafter.draft(std::slice::from_ref(&tip.path), &part.sampling).swap_remove(0);
        let (parent, above, first) = (tip.branch, tip.chance, segment.drafts.len());
        let bar = self.rate * self.cost.token_ms;
        let chance = |guess: &DraftToken| above * f64::from(guess.confidence);
        for guess in guesses.iter().take_while(|guess| chance(guess) > bar) {
            segment.drafts.push(DraftNode { token: guess.token, parent });
            *expected += chance(guess);
        }
        if segment.drafts.len() == first {
            return false;
        }
        tip.path.push(guesses[0].token);
        (tip.branch, tip.chance) = (Some(first), chance(&guesses[0]));
        tip.chance * AGREEMENT > bar + self.rate * SHARE_OF_COST * self.cost.token_ms
    }

    /// Brings the draft model's caches up to the target's.
    pub fn follow(&mut self, output: &PassOutput) {
        let segments = output.plan.batch.iter().zip(&output.plan.parts);
        for ((segment, part), tokens) in segments.zip(&output.tokens) {
            if let (Some(drafter), Some((_, accepted))) =
                (self.drafters.get_mut(&part.table), tokens.split_last())
            {
                drafter.prefill(segment.cached + segment.tokens.len(), accepted);
            }
        }
    }
}

fn milliseconds(duration: Duration) -> f64 {
    1e3 * duration.as_secs_f64()
}
