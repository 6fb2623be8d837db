//! The true continuation of a job's text, as a peer that runs the anchor's own model knows it.

use std::sync::Arc;

use model::{DraftModel, Token};
use protocol::drafting::{Draft, MAX_DEPTH};
use stand_in::{StandInDraft, Weights};

use super::view::{JobView, chain};

/// Computes the true tokens. That is charged no time, since an attacker may have any hardware.
pub(super) struct Foresight {
    model: StandInDraft,
    /// The job's text and all that has been drafted beyond it.
    known: Vec<Token>,
    /// Which of the peer's jobs that is.
    job: usize,
}

impl Foresight {
    pub(super) fn new(weights: &Arc<Weights>) -> Self {
        Self { model: StandInDraft::new(weights.clone(), 1.0), known: Vec::new(), job: 0 }
    }

    /// The true tokens, up to `depth` beyond the text, that have not been drafted yet.
    pub(super) fn draft(&mut self, view: &JobView, depth: usize) -> Option<Draft> {
        let (text, (_, steps), sampling) = (&view.text, view.orders.as_ref()?, view.sampling?);
        if std::mem::replace(&mut self.job, view.jobs_taken) != view.jobs_taken {
            self.known.clear();
        }
        if !self.known.starts_with(text) {
            let shared = self.known.iter().zip(text).take_while(|(old, new)| old == new).count();
            self.model.prefill(shared, &text[shared..]);
            self.known.clone_from(text);
        }
        let drafted = self.known.len() - text.len();
        for _ in drafted..depth.min(drafted + steps).min(MAX_DEPTH) {
            let token = self.model.draft(&[Vec::new()], &mut sampling.into())[0][0].token;
            self.model.prefill(self.known.len(), &[token]);
            self.known.push(token);
        }
        let steps = chain(&self.known[text.len()..], 1.0).split_off(drafted);
        (!steps.is_empty()).then(|| view.draft(steps))
    }
}
