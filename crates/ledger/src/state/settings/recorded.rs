//! The cluster's record of what decides a reply, besides the request.
//!
//! The ledger only compares the settings' values, so a release can add a setting with no new ledger version.

use std::collections::{BTreeMap, BTreeSet};

use model::{Fingerprint, SettingValues};
use protocol::AnchorId;
use serde::{Deserialize, Serialize};

/// What two anchors must have in common, for either to finish the other's streams.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelRecord {
    /// See [`model::fingerprint`].
    pub fingerprint: Fingerprint,
    /// The settings with which the model was loaded, such as its context. They change only with the model.
    pub settings: SettingValues,
}

/// The [`model::RequestSettings`], each of which changes once every anchor prefers the same new value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AgreedSettings {
    in_force: SettingValues,
    preferred: BTreeMap<AnchorId, SettingValues>,
}

impl AgreedSettings {
    pub(crate) fn in_force(&self) -> &SettingValues {
        &self.in_force
    }

    /// Whether [`Self::prefer`] would change nothing that matters.
    pub(crate) fn has_heard(
        &self,
        anchor: AnchorId,
        values: &SettingValues,
        members: impl Iterator<Item = AnchorId>,
    ) -> bool {
        self.preferred.get(&anchor) == Some(values)
            && (self.in_force == *values || self.in_force == self.agreed(&members.collect()))
    }

    /// Notes what `anchor` prefers. It need not be one of the `members` yet.
    pub(in crate::state) fn prefer(
        &mut self,
        anchor: AnchorId,
        values: SettingValues,
        members: impl Iterator<Item = AnchorId>,
    ) {
        let anchors = BTreeSet::from_iter(members.chain([anchor]));
        self.preferred.retain(|id, _| anchors.contains(id));
        self.preferred.insert(anchor, values);
        self.in_force = self.agreed(&anchors);
    }

    /// The settings in force, with every change that all the `anchors` prefer.
    fn agreed(&self, anchors: &BTreeSet<AnchorId>) -> SettingValues {
        let all: Option<Vec<_>> = anchors.iter().map(|id| self.preferred.get(id)).collect();
        let Some([first, others @ ..]) = all.as_deref() else { return self.in_force.clone() };
        let entry = |name: &String| {
            let is_agreed = others.iter().all(|other| other.get(name) == first.get(name));
            let source = if is_agreed { first } else { &self.in_force };
            Some((name.clone(), source.get(name)?.clone()))
        };
        first.keys().chain(self.in_force.keys()).filter_map(entry).collect()
    }
}
