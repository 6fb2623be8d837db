//! The models that an anchor runs, and what it learns from them before it serves.

use std::time::Duration;

use ledger::ModelRecord;
use model::{BatchDraftModel, Clock, Fingerprint, Model, SettingValues, Unservable};
use speculation::ProbeText;
use tokio::sync::mpsc;

/// An anchor's models, ready to serve.
///
/// Making these can take many seconds. It is done before the anchor starts, so that the ledger gives
/// no stream to an anchor that cannot run it yet.
pub struct Models {
    /// The model that decides every token.
    pub(crate) target: Box<dyn Model>,
    /// The draft model that the anchor runs itself, and any that replace it later.
    pub(crate) draft_models: mpsc::Receiver<Box<dyn BatchDraftModel>>,
    /// See [`model::model_id`].
    pub(crate) id: Fingerprint,
    /// The target's fingerprint and settings. Anchors serve together only if these are equal.
    pub(crate) record: ModelRecord,
    pub(crate) probe_text: ProbeText,
    /// The tokens and the time of each pass that was run to calibrate the scheduler.
    pub(crate) timed_passes: Vec<(usize, Duration)>,
}

impl Models {
    /// Fails if `target` cannot run the short chats that [`new`](Self::new) needs.
    pub fn check(target: &dyn Model) -> Result<(), Unservable> {
        model::check_fixed_chats(target)?;
        ProbeText::request(target).map(drop)
    }

    /// Runs `target` to compute its id, its fingerprint and the text on which new peers are probed. `seed`
    /// fixes the probes.
    pub fn new(mut target: Box<dyn Model>, seed: u64) -> Self {
        let id = model::model_id(&mut *target);
        let settings = [("context-tokens".into(), target.context_tokens().to_string())].into();
        let record = ModelRecord { fingerprint: model::fingerprint(&mut *target), settings };
        let probe_text = ProbeText::new(&mut *target, seed);
        let (_, draft_models) = mpsc::channel(1);
        Self { target, draft_models, id, record, probe_text, timed_passes: Vec::new() }
    }

    /// Adds to the record the settings, other than its context, with which the target was loaded.
    pub fn loaded_with(mut self, settings: SettingValues) -> Self {
        self.record.settings.extend(settings);
        self
    }

    /// The id of the target model, and the fingerprint of its vocabulary.
    pub fn fingerprints(&self) -> (Fingerprint, Fingerprint) {
        (self.id, self.target.tokenizer().fingerprint())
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

    /// Has the anchor draft for itself. Each model that is sent replaces the one before, between two
    /// passes. It must have the target's vocabulary.
    pub fn draft_model_sender(&mut self) -> mpsc::Sender<Box<dyn BatchDraftModel>> {
        let (sender, receiver) = mpsc::channel(1);
        self.draft_models = receiver;
        sender
    }
}
