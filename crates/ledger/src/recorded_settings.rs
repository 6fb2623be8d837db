//! An anchor's part in recording its model and its settings, and in following that record.
//!
//! A ledger knows its model by an [id](model::model_id), which also covers how some prompts are made.
//! From version 22, the first anchor with that id records the model's fingerprint and settings beside it.
//! After that the record decides who may join, and the id is only a name.

use std::sync::Arc;

use model::{Fingerprint, SettingValues};
use replication::Unavailable;

use crate::Settings;
use crate::command::Command;
use crate::local::{Local, Replica};
use crate::state::Target;

const FIRST_VERSION: u32 = 22;

impl Local {
    /// The id under which this anchor's model is known to the ledger that has this `target`.
    pub(crate) fn model_id(&self, target: &Target) -> Fingerprint {
        let is_recorded = target.record.is_some() && *target.record == self.model_record;
        target.model.filter(|_| is_recorded).unwrap_or(self.model.fingerprint)
    }

    /// Whether replies have summaries. A gateway of release 0.3 cannot show one, and the settings in force are
    /// that release's, which is an empty record, until no anchor has such a gateway.
    pub(crate) fn has_summaries(&self) -> bool {
        !self.state().settings().target().request_settings.in_force().is_empty()
    }

    /// Whether this anchor's model has the id of the cluster's, and yet is not what the record describes.
    pub(crate) fn contradicts(&self, target: &Target) -> bool {
        let records = target.record.as_ref().zip(self.model_record.as_ref());
        target.model == Some(self.model.fingerprint) && records.is_some_and(|(its, own)| its != own)
    }
}

/// Tells the ledger whatever it has yet to hear of this anchor's model and settings.
pub(crate) async fn record(
    settings: &Settings,
    local: &Local,
    replica: &Replica,
) -> Result<(), Unavailable> {
    for command in news(settings, local) {
        replica.propose(command).await?;
    }
    Ok(())
}

fn news(settings: &Settings, local: &Local) -> Vec<Command> {
    let state = local.state();
    if state.version() < FIRST_VERSION {
        return Vec::new();
    }
    let (target, id) = (state.settings().target(), local.model.fingerprint);
    let record = local.model_record.as_ref().filter(|_| target.lacks_record_of(id));
    let members = state.anchors().members().map(|member| member.id);
    // A gateway of release 0.3 sends too little of a chat for later prompts, and all gateways must give one text.
    let has_earlier_gateway = Arc::strong_count(&local.earlier_gateways) > 1;
    let none = SettingValues::new();
    let preferred = if has_earlier_gateway { &none } else { &settings.preferred_settings };
    let is_heard = target.request_settings.has_heard(local.anchor, preferred, members);
    let preference = (!is_heard).then(|| Command::PreferSettings(local.anchor, preferred.clone()));
    record.map(|it| Command::RecordModel(id, it.clone())).into_iter().chain(preference).collect()
}
