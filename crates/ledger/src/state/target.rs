//! Which target model the cluster serves, and the change to another.
//!
//! A change has two steps. First the operator's order stops new streams being admitted. Once no
//! stream is running, the leader completes the change, which ends every anchor's session. An anchor
//! then joins again only with the new model, so no stream is ever run by two different models.

use std::time::Duration;

use model::Fingerprint;
use protocol::maintenance::ModelChange;
use serde::{Deserialize, Serialize};

use super::State;
use crate::decision::Expired;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Target {
    /// `None` in a cluster whose model cannot be [changed](crate::Settings::changeable_model).
    pub model: Option<Fingerprint>,
    /// A change that has been ordered and is not complete.
    pub change: Option<ModelChange>,
}

impl Target {
    /// Records an order to change the model. Returns whether the cluster serves `change.to`, or is
    /// now changing to it.
    pub(super) fn order(&mut self, change: ModelChange) -> bool {
        if self.model == Some(change.from) && change.to != change.from {
            self.change.get_or_insert(change);
        }
        self.change.map(|it| it.to).or(self.model) == Some(change.to)
    }
}

impl State {
    /// Completes the change. `None` if that change has not been ordered, or a stream still needs
    /// the old model.
    pub(super) fn complete_change(&mut self, to: Fingerprint) -> Option<()> {
        let is_idle = self.running.is_empty() && self.pending.is_empty();
        let change = self.target.change.take_if(|change| change.to == to && is_idle)?;
        self.target.model = Some(to);
        for anchor in Vec::from_iter(self.anchors.members().map(|member| member.id)) {
            self.end_session(anchor);
        }
        if !change.same_vocabulary {
            self.expire_streams(Expired::WrittenBy(Duration::MAX));
        }
        Some(())
    }
}
