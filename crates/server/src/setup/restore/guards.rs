//! How a restore makes sure that every ledger is lost, apart from one that it has begun itself.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use link::{Identity, Links, Tcp};
use protocol::Address;
use secrets::{Folder, Role, hosts_in, is_later, write_public};
use serde::{Deserialize, Serialize};
use toml::Table;

use crate::maintenance::Session;
use crate::setup::backup_file::Backup;
use crate::setup::installation::{Installation, LINK_PORT, UNFINISHED_RESTORE};
use crate::setup::old_cluster;

/// What a restore that was interrupted tells the next one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Unfinished {
    /// A digest of the backup and the flags, once the secrets are in place. Any ledger on this server is
    /// then that restore's own.
    pub name: Option<String>,
    /// Where the lost cluster's members were. The secrets folder no longer says.
    pub members: BTreeSet<Address>,
}

impl Unfinished {
    pub(super) fn read(here: &Installation) -> Self {
        serde_json::from_slice(&fs::read(here.file(UNFINISHED_RESTORE)).unwrap_or_default())
            .unwrap_or_default()
    }

    pub(super) fn write(&self, here: &Installation) -> Result<()> {
        Ok(write_public(&here.file(UNFINISHED_RESTORE), &serde_json::to_string(self)?)?)
    }
}

fn data_folder(here: &Installation, settings: &Table) -> PathBuf {
    let named = settings.get("anchor").and_then(|anchor| anchor.get("data")?.as_str());
    named.map_or(here.data(), |path| here.path(path))
}

/// Any file counts as a ledger, unless an interrupted restore has started the anchor that made it.
pub(super) fn holds_ledger(here: &Installation, settings: &Table) -> Result<bool> {
    let data = data_folder(here, settings);
    match Unfinished::read(here).name {
        Some(_) => old_cluster::holds_ledger(&data, &here.secrets_path()),
        None => old_cluster::may_hold_ledger(&data),
    }
}

pub(super) fn check_no_ledger(here: &Installation, settings: &Table) -> Result<()> {
    ensure!(
        !holds_ledger(here, settings)?,
        "{} may hold a ledger that is newer than the backup, so nothing was changed. If the cluster \
         does not serve, `draftmesh anchors recover` resumes it from that ledger. To restore all the \
         same, stop the services and move that folder away",
        data_folder(here, settings).display()
    );
    Ok(())
}

/// The certificates that a surviving anchor is the likelier to accept.
pub(super) fn latest_identity(backup: &Backup, folder: &Folder) -> Result<Identity> {
    let mut identity = backup.identity()?;
    if folder.exists() {
        ensure!(
            identity.has_authority(&folder.authority()?),
            "the secrets folder is another cluster's, so nothing was changed; move it away first"
        );
        if is_later(folder.generation()?, backup.generation()?) {
            identity = folder.identity(Role::Anchor)?;
        }
    }
    Ok(identity)
}

/// Does [`old_cluster::check_is_lost`] for the members that the backup lists, and `more`.
pub(super) async fn check_cluster_is_lost(
    backup: &Backup,
    identity: &Identity,
    more: &BTreeSet<Address>,
) -> Result<bool> {
    let (links, oldest_valid) =
        (&Links::new(Arc::new(Tcp), identity.clone()), identity.oldest_valid());
    let members =
        backup.anchors.iter().chain(&backup.rest_of_service).chain(more).cloned().collect();
    let has_answer = old_cluster::check_is_lost(links, &members).await?;
    // The names that patrons use may lead to servers that joined later, or to a load balancer. A server that left
    // long ago may have been put to another use. So only a ledger counts against either.
    let hosts = hosts_in(&backup.certificates.gateway).into_iter().filter(|it| it != "localhost");
    let mut former = backup.former_members.clone();
    former.extend(hosts.map(|host| format!("{host}:{LINK_PORT}")));
    let former = Vec::from_iter(former.difference(&members).cloned());
    let former = Session::open_some(links, &former).await;
    former.iter().try_for_each(|it| old_cluster::check_has_no_ledger(&it.address, &it.found))?;
    old_cluster::check_met_no_revocation(identity, oldest_valid)?;
    Ok(has_answer || !former.is_empty())
}
