//! The models that an anchor runs, and what it learns from them before it serves.

use std::time::Duration;

use model::{Clock, Fingerprint, Model};
use speculation::{ProbeText, SelfDrafter};

/// An anchor's models, ready to serve.
///
/// Making these can take many seconds. It is done before the anchor starts, so that the ledger gives
/// no stream to an anchor that cannot run it yet.
pub struct Models {
    /// The model that decides every token.
    pub(crate) target: Box<dyn Model>,
    pub(crate) own: Option<SelfDrafter>,
    /// Anchors serve together only if theirs are equal.
    pub(crate) fingerprint: Fingerprint,
    pub(crate) probe_text: ProbeText,
    /// The tokens and the time of each pass that was run to calibrate the scheduler.
    pub(crate) timed_passes: Vec<(usize, Duration)>,
}

impl Models {
    /// Runs `target` to compute its fingerprint, and the text on which new peers are probed. `seed`
    /// fixes the probes.
    pub fn new(mut target: Box<dyn Model>, seed: u64) -> Self {
        let fingerprint = model::fingerprint(&mut *target);
        let probe_text = ProbeText::new(&mut *target, seed);
        Self { target, own: None, fingerprint, probe_text, timed_passes: Vec::new() }
    }

    /// Times some passes, so that the scheduler starts with an estimate of their cost. Without
    /// this it learns the cost from the first passes that it serves.
    pub fn calibrated(mut self) -> Self {
        Self { timed_passes: model::time_passes(&mut *self.target, &Clock::Real), ..self }
    }

    /// Serves through a wrapper around the target. The wrapper must not change any logit.
    pub fn wrapped<M: Model + 'static>(self, wrap: impl FnOnce(Box<dyn Model>) -> M) -> Self {
        Self { target: Box::new(wrap(self.target)), ..self }
    }

    /// Gives the anchor a drafter of its own, or none.
    pub fn drafting_with(self, own: Option<SelfDrafter>) -> Self {
        Self { own, ..self }
    }
}
