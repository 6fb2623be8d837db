//! Gives an anchor, and the commands that read its secrets folder, what an earlier release has left.

mod revocations;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anchor::Settings;
use anyhow::{Context, Result};
use model::{Fingerprint, Model};
use replication::Disk;
use secrets::{Export, Folder};
use tokio::time::sleep;
use upgrade::{KEY_FILES, LoadedModel};

pub(crate) use self::revocations::OldKeys;

const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Has the anchor start from the ledger that an earlier release left on `disk`, if there is one.
pub(crate) fn inherit(
    disk: &dyn Disk,
    model: &mut dyn Model,
    same_as: Option<Fingerprint>,
    settings: &mut Settings,
) -> Result<()> {
    replication::take_back_if_unfinished(disk).map_err(anchor::Error::Ledger)?;
    let (name, cancel_replies_of) =
        (settings.model_name.clone(), settings.ledger.cancel_replies_of);
    settings.ledger.old_formats =
        upgrade::read_data(disk, LoadedModel { model, name, cancel_replies_of, same_as })?;
    if settings.ledger.old_formats.is_some() {
        tracing::info!("--data holds an earlier release's ledger, which will be upgraded");
    }
    Ok(())
}

/// The keys that an earlier release left in the secrets folder at `path`, unless a ledger has them by now.
pub(crate) fn old_keys(path: &Path) -> Result<Option<Export>> {
    let [own, gateways] = KEY_FILES;
    if !path.join(own).exists() || follows_a_ledger(path) {
        return Ok(None);
    }
    let gateways = fs::read_to_string(path.join(gateways)).unwrap_or_default();
    let keys = upgrade::read_keys(&Folder::at(path).read_own(own)?, &gateways);
    keys.map(Some).with_context(|| format!("{} is damaged", path.join(own).display()))
}

/// Deletes those files once they are needed no more.
pub(crate) async fn remove_old_keys(path: PathBuf) {
    while path.join(KEY_FILES[0]).exists() && !follows_a_ledger(&path) {
        sleep(CHECK_EVERY).await;
    }
    KEY_FILES.iter().for_each(|name| drop(fs::remove_file(path.join(name))));
}

/// An anchor copies a ledger's keys to its folder only after that ledger has imported the old ones.
fn follows_a_ledger(path: &Path) -> bool {
    Folder::at(path).export().is_ok_and(|export| export.ledger.is_some())
}
