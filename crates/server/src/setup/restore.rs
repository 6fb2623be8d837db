//! `draftmesh restore`: founds a cluster from a backup, in place of one that is lost.
//!
//! It writes only files that are missing, keeps whatever a surviving secrets folder knows, and never
//! touches a ledger. So it can be interrupted and run again.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use link::{Links, Tcp};
use protocol::keys::KeyAction;
use secrets::{Export, Folder, write_private, write_public};
use toml::Table;

use super::backup_file::{Backup, Certificates};
use super::first_server::FirstServer;
use super::installation::{self, CONFIG, Installation, LINK_PORT, SETTINGS, addresses};
use super::saved_usage;
use crate::confirmation::confirm;
use crate::maintenance::Session;
use crate::secrets::keys::{self, describe};

/// From when the secrets are in place until the cluster serves, this file names the restore. It shows
/// a repeat that the ledger on this server is its own.
const UNFINISHED: &str = "unfinished-restore";

/// The flags of `draftmesh restore`.
#[derive(clap::Args)]
#[command(mut_arg("servers", |it| it.required(false).required_unless_present("secrets")))]
#[command(mut_arg("model", |it| it.required_unless_present("secrets")))]
pub(crate) struct Restore {
    /// What `draftmesh backup` wrote
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// Revoke this key or token before it can be used. Repeat this for each that was revoked after the
    /// backup was made
    #[arg(long, value_name = "NAME")]
    revoke: Vec<String>,
    // A script can then restore. It is off because a backup can bring back keys that have been revoked
    // since, so a person should first read their names. Turn it on where that has been done. There is no
    // gain to measure. See journal/backups.md.
    /// Do not ask
    #[arg(long)]
    yes: bool,
    /// Only make this secrets folder, for a cluster that is set up by hand
    #[arg(long, value_name = "DIR")]
    #[arg(conflicts_with_all = ["servers", "no_standby", "model", "stand_in", "draft_model"])]
    secrets: Option<PathBuf>,
    // It brings back the totals of a cell that was lost. It is off because a restore is usually of a whole
    // cluster. There is no gain to measure. See journal/usage-totals.md.
    /// Only add the backup's daily totals to the running service that uses --secrets. None counts twice
    #[arg(long, requires = "secrets", conflicts_with = "revoke")]
    only_usage: bool,
    #[command(flatten)]
    cluster: FirstServer,
}

pub(crate) async fn restore(mut flags: Restore) -> Result<()> {
    flags.cluster.resolve_models()?;
    let backup = Backup::load(&flags.file);
    let backup = backup.with_context(|| format!("cannot restore {}", flags.file.display()))?;
    match &flags.secrets {
        Some(path) if flags.only_usage => restore_usage(&backup, path).await,
        Some(path) => flags.restore_folder(&backup, path).await,
        None => flags.restore_cluster(&backup).await,
    }
}

async fn restore_usage(backup: &Backup, secrets: &Path) -> Result<()> {
    let authority = Folder::at(secrets).authority().context("cannot use --secrets")?;
    let is_ours = backup.identity()?.has_authority(&authority);
    ensure!(is_ours, "it is a backup of another service, so nothing was changed");
    let adding = saved_usage::add(secrets, &backup.daily_totals.0);
    adding
        .await
        .context("the totals were not all added; run this again when the cluster serves")?;
    println!("The service has all the backup's daily totals.");
    Ok(())
}

impl Restore {
    async fn restore_folder(&self, backup: &Backup, path: &Path) -> Result<()> {
        let folder = keys::open(path)?;
        ensure!(
            !folder.exists() || !folder.is_founded()?,
            "a cluster has used {}, so nothing was changed; name a new folder",
            path.display()
        );
        let export = self.agree(backup, &folder).await?;
        write_secrets(backup, &folder, export)?;
        println!(
            "Give every node a copy of {}, start them with new --data folders, and run `draftmesh \
             anchors found`.",
            path.display()
        );
        Ok(())
    }

    async fn restore_cluster(&self, backup: &Backup) -> Result<()> {
        let (cluster, here) = (&self.cluster, &self.cluster.inviting.installation);
        let folder = keys::open(&here.secrets_path())?;
        let settings =
            installation::inherited_settings(&saved_settings(backup, here)?, &cluster.servers);
        let name = blake3::hash(&protocol::encode(&(backup, &self.revoke))).to_string();
        let announce = || {
            fs::remove_file(here.file(UNFINISHED))?;
            println!("{}", self.afterword(backup, &settings));
            Ok(())
        };
        cluster.check()?;
        if fs::read_to_string(here.file(UNFINISHED)).is_ok_and(|it| it == name) {
            println!("Going on with the restore that was interrupted.");
            if !cluster.no_standby && folder.cluster()?.is_some() {
                return announce();
            }
            cluster.prepare()?;
        } else {
            check_no_ledger(here, &settings)?;
            let export = self.agree(backup, &folder).await?;
            cluster.prepare()?;
            write_secrets(backup, &folder, export)?;
            write_files(backup, here, &settings)?;
            write_public(&here.file(UNFINISHED), &name)?;
        }
        cluster.found(&settings, announce).await
    }

    /// Says what would be restored, and returns that once the operator has agreed.
    async fn agree(&self, backup: &Backup, folder: &Folder) -> Result<Export> {
        check_cluster_is_lost(backup).await?;
        let mut export = backup.export.clone();
        println!("{}", describe_age(backup, Timestamp::now()));
        if folder.exists() {
            ensure!(
                backup.identity()?.has_authority(&folder.authority()?),
                "the secrets folder is another cluster's, so nothing was changed; move it away first"
            );
            let surviving = folder.export_with_all_revocations()?;
            if !export.covers(&surviving) {
                println!("This server's secrets folder has later changes, which will be kept.");
            }
            export = Export::combine([export, surviving]);
        }
        for name in &self.revoke {
            let is_known = export.keys.iter().any(|grant| grant.name == *name);
            ensure!(is_known, "--revoke: no key or token is named {name:?}; nothing was changed");
            // This fails only if it has been revoked already.
            export.keys.apply(&KeyAction::Revoke(name.clone())).ok();
        }
        println!(
            "\nThese will work, even if they have been revoked since. --revoke NAME prevents that."
        );
        export.keys.in_force().iter().for_each(|grant| println!("  {}", describe(grant)));
        println!("Any that were added since will not. No chat or stored response comes back.\n");
        confirm("restore", self.yes).map(|()| export)
    }

    fn afterword(&self, backup: &Backup, settings: &Table) -> String {
        let mut lines = vec![
            "\nThe cluster is serving, with the restored keys and chat page.".to_owned(),
            "Run `draftmesh doctor`, and then make a new backup.".into(),
        ];
        let servers = &self.cluster.servers;
        if addresses(servers, LINK_PORT).iter().any(|it| !backup.anchors.contains(it)) {
            lines.push(format!(
                "The lost cluster's anchors were at {}. Terminals and applications need one of the \
                 names that they know to lead here. For browsers to accept a new name, run `draftmesh \
                 secrets rotate {CONFIG}/secrets --host NAME`.",
                backup.anchors.join(", ")
            ));
        }
        let needed = Vec::from_iter(files_for_services(backup, settings).map(String::as_str));
        if servers.len() > 1 && !needed.is_empty() {
            lines.push(format!("Copy {} to {CONFIG} on the other servers.", needed.join(", ")));
        }
        if backup.authority_key.is_some() {
            lines.push(format!("Move {CONFIG}/secrets.authority-key off the servers."));
        }
        lines.join("\n")
    }
}

fn describe_age(backup: &Backup, now: Timestamp) -> String {
    let made_at = Timestamp::from_second(backup.made_at_s).unwrap_or_default();
    let age = match u64::try_from(now.as_second() - made_at.as_second()).map(|it| it / 60) {
        Ok(0) => "less than a minute ago".into(),
        Ok(minutes) => {
            format!("{} ago", humantime::format_duration(Duration::from_secs(minutes * 60)))
        }
        Err(_) => "which by this machine's clock is in the future".into(),
    };
    let doubt = " The cluster was not serving then, so its keys may be older still.";
    format!(
        "This backup was made at {made_at}, {age}.{}",
        if backup.is_current { "" } else { doubt }
    )
}

/// The settings that this server still has, or else those in the backup.
fn saved_settings(backup: &Backup, here: &Installation) -> Result<Table> {
    if here.has_settings() {
        return here.read_settings();
    }
    let advice = "this is a backup of a cluster that was set up by hand, so it has no settings, not \
        even the privacy level; restore it with --secrets DIR";
    Ok(backup.files.get(SETTINGS).context(advice)?.text.parse()?)
}

fn check_no_ledger(here: &Installation, settings: &Table) -> Result<()> {
    let named = settings.get("anchor").and_then(|anchor| anchor.get("data")?.as_str());
    let data = named.map_or(here.data(), |path| here.path(path));
    ensure!(
        !installation::may_hold_ledger(&data)?,
        "{} may hold a ledger that is newer than the backup, so nothing was changed. If the cluster \
         does not serve, `draftmesh anchors recover` resumes it from that ledger. To restore all the \
         same, stop the services and move that folder away",
        data.display()
    );
    Ok(())
}

/// A restore beside a server that still has the ledger would make two clusters with the same keys.
async fn check_cluster_is_lost(backup: &Backup) -> Result<()> {
    let links = Links::new(Arc::new(Tcp), backup.identity()?);
    let (own, others) = tokio::join!(
        Session::open_some(&links, &backup.anchors),
        Session::open_some(&links, &backup.rest_of_service)
    );
    for Session { address, found, .. } in own {
        ensure!(
            found.anchors.is_empty(),
            "the anchor at {address} still has the ledger, so nothing was changed. On that server, \
             run `draftmesh anchors recover` if it does not serve, and `draftmesh invite` for this one"
        );
    }
    for Session { address, found, .. } in others {
        ensure!(
            found.anchors.is_empty(),
            "{address} still has the service's keys and settings, so nothing was changed. Run `draftmesh \
             cells invite` there to replace a cell, or `draftmesh cells init` to replace the directory"
        );
    }
    Ok(())
}

/// A folder that has survived keeps its certificates, which may be later ones.
fn write_secrets(backup: &Backup, folder: &Folder, export: Export) -> Result<()> {
    let Certificates { authority, anchor, gateway } = &backup.certificates;
    folder.restore(authority, anchor, gateway, export)?;
    folder.set_restored_usage(backup.daily_totals.clone())?;
    match &backup.authority_key {
        Some(key) if !folder.authority_path().exists() => {
            Ok(write_private(&folder.authority_path(), key)?)
        }
        _ => Ok(()),
    }
}

/// Writes each file that is missing. The settings come later, since they may start the services.
fn write_files(backup: &Backup, here: &Installation, settings: &Table) -> Result<()> {
    for (name, file) in backup.files.iter().filter(|(name, _)| *name != SETTINGS) {
        if !here.file(name).exists() {
            let write = if file.is_public { write_public } else { write_private };
            write(&here.file(name), &file.text)?;
        }
    }
    let mut private =
        files_for_services(backup, settings).filter(|it| !backup.files[*it].is_public);
    private.try_for_each(|name| here.share_with_services(name))
}

/// The names of the backup's files that the anchor or the gateway reads.
fn files_for_services<'a>(
    backup: &'a Backup,
    settings: &'a Table,
) -> impl Iterator<Item = &'a String> {
    let paths = installation::paths_for_services(settings);
    backup.files.keys().filter(move |name| paths.contains(&&*format!("{CONFIG}/{name}")))
}
