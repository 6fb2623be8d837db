//! The wrapper that charges an anchor's own draft model for its passes.

use std::time::Instant;

use model::{BatchDraftModel, DraftSegment, DraftToken, DraftWork, Sampler, SequenceId};

use crate::charged::Pacing;
use crate::curve::Curve;
use crate::profile::Cost;

/// A draft model whose passes take at least a fixed share of what a [`Cost`] says of the target's. It
/// pays for every token that it runs, its own prefill included, and for the context of those texts.
pub struct ChargedDraft {
    model: Box<dyn BatchDraftModel>,
    cost: Cost,
    curve: Option<Curve>,
    passes: u64,
    pacing: Pacing,
    /// When the last pass will have been paid for.
    paid_at: Option<Instant>,
}

impl ChargedDraft {
    /// What the benchmark charges for a pass of the draft model, as a share of the same pass of the target.
    pub const SHARE_OF_COST: f64 = 0.15;

    /// Wraps the draft model that runs beside a target which is charged `cost`.
    pub fn new(model: Box<dyn BatchDraftModel>, cost: Cost, pacing: Pacing) -> Self {
        Self { model, cost, curve: None, passes: 0, pacing, paid_at: None }
    }

    /// Prices its passes by a real model's measured times, if those are given, instead of by the
    /// cost profile.
    pub fn following(self, curve: Option<Curve>) -> Self {
        Self { curve, ..self }
    }
}

impl BatchDraftModel for ChargedDraft {
    fn forward(&mut self, batch: &[DraftSegment]) -> DraftWork {
        let began = self.paid_at.unwrap_or_else(|| self.pacing.now());
        let work = self.model.forward(batch);
        self.passes += 1;
        let price = match &self.curve {
            Some(curve) => {
                let tokens = curve.pass(work.paths, 0, work.tokens.saturating_sub(work.paths));
                curve.imitate(self.passes, tokens, work.context)
            }
            None => self.cost.pass(work.tokens, work.context).mul_f64(Self::SHARE_OF_COST),
        };
        self.paid_at = Some(began + price);
        work
    }

    fn candidates(&mut self, segment: usize, sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        self.model.candidates(segment, sampler)
    }

    fn synchronize(&mut self) {
        self.model.synchronize();
        if let Some(due) = self.paid_at.take() {
            self.pacing.wait_until(due);
        }
    }

    fn free(&mut self, sequence: SequenceId) {
        self.model.free(sequence);
    }
}
