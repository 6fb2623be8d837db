//! Which target model the cluster serves, and which change of it has been ordered.

use std::collections::BTreeSet;

use model::Fingerprint;
use protocol::AnchorId;
use protocol::maintenance::ModelChange;
use protocol::serving::Refusal;
use protocol::versioned::Since;
use serde::{Deserialize, Serialize};

use super::recorded::{AgreedSettings, ModelRecord};
use crate::StreamRequest;
use crate::command::LoadedModel;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Target {
    /// The [id](model::model_id) with which the first anchor joined, or `None` until one has.
    pub model: Option<Fingerprint>,
    /// The draft model that was ordered with it, for an anchor that has yet to make that change.
    pub draft: Option<[u8; 32]>,
    /// The model before the latest change, until most anchors have joined with the new one.
    pub previous: Option<Fingerprint>,
    /// The vocabulary of the model with which an anchor last joined.
    pub vocabulary: Option<Fingerprint>,
    /// The names under which anchors have joined with the model. There are several only if its file
    /// has been renamed.
    pub names: BTreeSet<String>,
    /// The anchors that have been seen to have the model.
    pub holders: BTreeSet<AnchorId>,
    /// A change that has been ordered and is not complete.
    pub change: Option<ModelChange>,
    /// The leader has found that the anchors cannot restart for that change, because one is away.
    pub is_postponed: bool,
    /// What the model's id stands for, once an anchor that has the model has said so.
    pub record: Since<22, Option<ModelRecord>>,
    /// These outlast a change of model.
    pub request_settings: Since<22, AgreedSettings>,
}

impl Target {
    /// The vocabulary in which new replies are written. A ledger with no real anchors names it by zeros.
    pub(crate) fn served_vocabulary(&self) -> Fingerprint {
        self.vocabulary.unwrap_or(Fingerprint([0; 16]))
    }

    /// The model that the cluster is changing to, or else the one that it serves.
    pub(crate) fn intended(&self) -> Option<Fingerprint> {
        self.change.map(|change| change.to).or(self.model)
    }

    /// Whether the cluster serves both models that `order` names, or is changing to them.
    pub(crate) fn follows(&self, order: ModelChange) -> bool {
        let draft = self.change.map_or(self.draft, |change| change.draft);
        self.intended() == Some(order.to) && (order.draft.is_none() || order.draft == draft)
    }

    /// Whether the cluster serves `model`, and can no longer go back to the one before.
    pub(crate) fn has_settled_on(&self, model: Fingerprint) -> bool {
        self.model == Some(model) && self.previous.is_none()
    }

    /// Refuses a request for a new stream unless it was tokenized for the cluster's model, and names
    /// that model. `served` is the name to suggest instead.
    pub(crate) fn check(&self, request: &StreamRequest, served: &str) -> Result<(), Refusal> {
        if request.model != self.model {
            return Err(Refusal::Unavailable);
        }
        match &request.model_name {
            Some(name) if !self.names.contains(name) => {
                Err(Refusal::UnknownModel { served: served.into() })
            }
            _ => Ok(()),
        }
    }

    pub(in crate::state) fn switch_to(&mut self, model: Fingerprint) {
        let Self { model: previous, vocabulary, .. } = *self;
        let draft = self.change.filter(|change| change.to == model).and_then(|it| it.draft);
        let request_settings = std::mem::take(&mut self.request_settings);
        let model = Some(model);
        *self = Self { model, draft, previous, vocabulary, request_settings, ..Self::default() };
    }

    /// Whether the cluster serves the model with this `id`, and has yet to record what that stands for.
    pub(crate) fn lacks_record_of(&self, id: Fingerprint) -> bool {
        self.model == Some(id) && self.record.is_none()
    }

    pub(in crate::state) fn record_model(&mut self, id: Fingerprint, record: ModelRecord) {
        if self.lacks_record_of(id) {
            *self.record = Some(record);
        }
    }

    /// Notes that `anchor` has the cluster's model. Once most of the `members` do, the latest change is
    /// final, and any return to the model before it is called off.
    pub(in crate::state) fn add_holder(
        &mut self,
        anchor: AnchorId,
        loaded: &LoadedModel,
        members: impl Iterator<Item = AnchorId>,
    ) {
        self.holders.insert(anchor);
        let others = members.filter(|member| !self.holders.contains(member)).count();
        if !loaded.is_changeable || self.holders.len() > others {
            let previous = self.previous.take();
            self.change.take_if(|back| Some(back.to) == previous);
        }
        self.vocabulary = Some(loaded.vocabulary);
        self.names.insert(loaded.name.clone());
    }
}
