//! A real draft model, as a simulated peer imitates it.

use std::sync::Arc;
use std::time::Duration;

use cost::Curve;
use serde::{Deserialize, Serialize};
use speculation::StepWork;
use stand_in::Recording;

/// What a real draft model chose, and how long it took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedDrafter {
    /// The model's name.
    pub name: String,
    /// Its choices.
    pub recording: Arc<Recording>,
    /// The times of its passes on a peer.
    pub passes: Curve,
}

impl RecordedDrafter {
    /// How long `work` keeps its peer busy. A real model reads new tokens and extends leaves in one pass.
    pub(super) fn price(&self, work: StepWork) -> Duration {
        self.passes.pass(work.extended, 0, work.prefilled)
    }
}
