//! An anchor's part in recording its model and its settings, and in following that record.
//!
//! A ledger knows its model by an [id](model::model_id), which also covers how some prompts are made.
//! From version 22, the first anchor with that id records the model's fingerprint and settings beside it.
//! After that the record decides who may join, and the id is only a name.

use model::{Fingerprint, PromptVersion, RequestSettings};
use replication::Unavailable;

use crate::Settings;
use crate::command::Command;
use crate::local::{Local, Replica};
use crate::state::Target;

impl Local {
    /// The id under which this anchor's model is known to the ledger that has this `target`.
    pub(crate) fn model_id(&self, target: &Target) -> Fingerprint {
        let is_recorded = target.record.is_some() && *target.record == self.model_record;
        target.model.filter(|_| is_recorded).unwrap_or(self.model.fingerprint)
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
    if state.version() < crate::OLDEST_SERVED_VERSION {
        return Vec::new();
    }
    let (target, id) = (state.settings().target(), local.model.fingerprint);
    let record = local.model_record.as_ref().filter(|_| target.lacks_record_of(id));
    let members = state.anchors().members().map(|member| member.id);
    // New prompts wait for the ledger's version, which waits for every server and gateway, and never goes back.
    let last_release = RequestSettings { prompt_version: PromptVersion::V2, ..Default::default() };
    let is_upgraded = state.version() == crate::VERSION;
    let preferred = if is_upgraded { &settings.preferred_settings } else { &last_release.values() };
    let is_heard = target.request_settings.has_heard(local.anchor, preferred, members);
    let preference = (!is_heard).then(|| Command::PreferSettings(local.anchor, preferred.clone()));
    record.map(|it| Command::RecordModel(id, it.clone())).into_iter().chain(preference).collect()
}
