//! `draftmesh restore`: founds a cluster from a backup, in place of one that is lost.
//!
//! It keeps whatever the machines' surviving secrets folders know, and the revocations that running gateways
//! report. It never touches a ledger, so it can be interrupted and run again.

mod guards;
mod kept_keys;
mod kept_page;
mod only_usage;
mod recorded_model;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use link::{Links, Tcp};
use protocol::usage::{Day, latest_copies};
use secrets::remote::{Reading, close_folders, pool_access_choices, read_gateways};
use secrets::{Export, Folder, Grants, Restored, SavedUsage, is_later, write_private};
use tokio::time::{Instant, sleep};
use toml::Table;

use self::guards::{
    Unfinished, check_cluster_is_lost, check_no_ledger, holds_ledger, latest_identity,
};
use self::kept_keys::KeptKeys;
use self::kept_page::KeptPage;
use super::backup_file::{Backup, Certificates};
use super::first_server::FirstServer;
use super::installation::{
    self, CONFIG, Installation, LINK_PORT, OPERATOR_KEY, SETTINGS, UNFINISHED_RESTORE, addresses,
};
use super::restrictions::Restrictions;
use super::waiting::{self, await_anchor};
use super::{earlier_backup, environment, named_files, old_cluster};
use crate::maintenance::{LONGEST_SILENCE, Session};
use crate::secrets::keys::{self, describe, patiently};

/// The flags of `draftmesh restore`.
#[derive(clap::Args)]
#[command(mut_arg("servers", |it| it.required(false).required_unless_present("secrets")))]
#[command(mut_arg("model", |it| it.required_unless_present("secrets")))]
pub(crate) struct Restore {
    /// What `draftmesh backup` wrote
    #[arg(value_name = "FILE")]
    file: PathBuf,
    #[command(flatten)]
    keys: KeptKeys,
    /// Which chat page to keep, if a surviving secrets folder has one that has parted from the backup's
    /// [default: it asks]
    #[arg(long, value_enum, value_name = "WHOSE")]
    page: Option<KeptPage>,
    // A cluster can then be restored although its template is lost. It is off because replies would change, and
    // hidden because the refusal names it. There is no gain to measure.
    /// Use the model's own chat template, although the lost cluster had another
    #[arg(long, hide = true)]
    without_chat_template: bool,
    // A script can then restore. It is off because a person should first read the backup's age and its keys.
    // There is no gain to measure. See journal/backups.md.
    /// Do not ask for confirmation. A script also needs --keep or --revoke
    #[arg(long)]
    yes: bool,
    /// Only make this secrets folder, for a cluster that is set up by hand
    #[arg(long, value_name = "DIR")]
    #[arg(conflicts_with_all = ["servers", "no_standby", "model", "stand_in", "draft_model"])]
    secrets: Option<PathBuf>,
    // It brings back the totals of a cell that was lost. It is off because a restore is usually of a whole
    // cluster. There is no gain to measure. See journal/usage-totals.md.
    /// Only add the backup's daily totals to the running service that uses --secrets. None counts twice
    #[arg(long, requires = "secrets", conflicts_with_all = ["keep", "revoke"])]
    only_usage: bool,
    /// With --only-usage, let the backup's totals for these days replace earlier versions in the service
    #[arg(long, requires = "only_usage", value_delimiter = ',', value_name = "YYYY-MM-DD,..")]
    #[arg(value_parser = only_usage::parse_day)]
    replace_day: Vec<Day>,
    #[command(flatten)]
    cluster: FirstServer,
}

pub(crate) async fn restore(mut flags: Restore) -> Result<()> {
    let backup = Backup::load(&flags.file);
    let backup = backup.with_context(|| format!("cannot restore {}", flags.file.display()))?;
    if flags.cluster.weights_format.is_none() {
        let format = recorded_model::weights_format(&backup, flags.cluster.model.as_deref())?;
        flags.cluster.weights_format = Some(format);
    }
    flags.cluster.resolve_models()?;
    match &flags.secrets {
        Some(path) if flags.only_usage => {
            only_usage::restore(&backup, path, &flags.replace_day).await
        }
        Some(path) => flags.restore_folder(&backup, path).await,
        None => flags.restore_cluster(&backup).await,
    }
}

impl Restore {
    async fn restore_folder(&self, backup: &Backup, path: &Path) -> Result<()> {
        let folder = keys::open(path)?;
        ensure!(
            !folder.exists() || !folder.is_founded()?,
            "a cluster has used {}, so nothing was changed; name a new folder",
            path.display()
        );
        let (identity, members) =
            (latest_identity(backup, &folder)?, old_cluster::members_in(&folder));
        // This machine has no settings, so it may have the address of any member.
        let own = old_cluster::listen_addresses(backup.anchors.iter().chain(&members));
        let check = async || check_cluster_is_lost(backup, &identity, &members).await;
        let mut reported =
            old_cluster::ask_and_listen(&identity, &own, LONGEST_SILENCE, check).await?;
        // Where an anchor with an empty disk is running, the gateways have called that instead.
        let anchors = Vec::from_iter(backup.anchors.iter().chain(&members).cloned());
        let links = Links::new(Arc::new(Tcp), identity);
        reported.merge(Vec::from(read_gateways(&links, &anchors).await));
        self.write_secrets(backup, &folder, self.agree(backup, &folder, reported)?)?;
        println!(
            "Give every node a copy of {}, start them with new --data folders, and run `draftmesh \
             anchors found`.",
            path.display()
        );
        Ok(())
    }

    async fn restore_cluster(&self, backup: &Backup) -> Result<()> {
        let (cluster, here) = (&self.cluster, &self.cluster.inviting.installation);
        cluster.check()?;
        let settings = self.settings(backup)?;
        let machines = addresses(&cluster.machines(), LINK_PORT);
        let is_repeat = Unfinished::read(here).name == Some(self.name(backup))
            && here.secrets().anchors().iter().all(|anchor| machines.contains(anchor));
        let (links, agreed) = if is_repeat && holds_ledger(here, &settings)? {
            println!("Going on with the restore that was interrupted.");
            let links = waiting::links(&here.secrets())?;
            if Session::open(&links, &machines[0]).await.is_err() {
                here.start()?;
            }
            await_anchor(&links, &machines[0], |found| found.serving).await?;
            (links, None)
        } else {
            let listed = self.set_up(backup, &settings, is_repeat).await?;
            cluster.start(&settings).await?;
            let links = waiting::links(&here.secrets())?;
            let agreed = self.add_other_folders(&links, backup, listed).await?;
            (links, Some(agreed))
        };
        let id = cluster.found(&links).await?;
        let restored = self.check_outcome(&links, backup, agreed).await?;
        let announce = || {
            fs::remove_file(here.file(UNFINISHED_RESTORE))?;
            println!("{}", self.afterword(backup, &restored));
            Ok(())
        };
        cluster.finish(&links, id, announce).await
    }

    fn settings(&self, backup: &Backup) -> Result<Table> {
        let (cluster, here) = (&self.cluster, &self.cluster.inviting.installation);
        let mut settings =
            installation::inherited_settings(&saved_settings(backup, here)?, &cluster.servers);
        if let Some((model, anchor)) = cluster.model.as_ref().zip(settings["anchor"].as_table_mut())
        {
            recorded_model::apply_context(backup, model, anchor)?;
            match self.without_chat_template {
                true => _ = anchor.remove("chat-template"),
                false => recorded_model::apply_template(backup, here, anchor)?,
            }
        }
        Ok(settings)
    }

    /// Two runs have the same name only if they would make the same cluster.
    fn name(&self, backup: &Backup) -> String {
        let FirstServer { servers, model, draft_model, share_model, .. } = &self.cluster;
        let machines =
            Vec::from_iter(self.cluster.machines().into_iter().map(|it| (it.name, it.site)));
        let models = format!("{model:?} {draft_model:?} {share_model:?}");
        let keys = [&self.keys.keep, &self.keys.revoke].map(BTreeSet::from_iter);
        let flags = (keys, machines, servers.len(), models);
        blake3::hash(&protocol::encode(&(backup, flags))).to_string()
    }

    /// Writes all but the settings, if the cluster is lost and the operator agrees. Returns what was listed.
    async fn set_up(&self, backup: &Backup, settings: &Table, is_repeat: bool) -> Result<Restored> {
        let (cluster, here) = (&self.cluster, &self.cluster.inviting.installation);
        let (folder, mut unfinished) = (keys::open(&here.secrets_path())?, Unfinished::read(here));
        // Once a restore has put its secrets in place, the folder and the settings list only its own machines.
        let is_in_place =
            unfinished.name.is_some() && folder.export().is_ok_and(|it| it.ledger.is_none());
        if !is_in_place {
            unfinished.members.extend(old_cluster::members_in(&folder));
            unfinished
                .members
                .extend(installation::anchors_in(&here.read_settings().unwrap_or_default()));
        }
        let mut members = unfinished.members.clone();
        members.extend(addresses(&cluster.machines(), LINK_PORT));
        let identity = latest_identity(backup, &folder)?;
        let check = async || {
            check_no_ledger(here, settings)?;
            check_cluster_is_lost(backup, &identity, &members).await
        };
        let own =
            old_cluster::listen_address(&cluster.servers[0].name, cluster.inviting.listen.ip());
        // A pilot founds its cluster as it starts, so only now can it hear the gateways.
        let time = if cluster.no_standby { LONGEST_SILENCE } else { old_cluster::CALLING_TIME };
        let reported = old_cluster::ask_and_listen(&identity, &[own].into(), time, &check).await?;
        named_files::report_differences(here, &backup.files, "the backup's");
        let agreed = self.agree(backup, &folder, reported)?;
        cluster.prepare()?;
        // The question and the copying of the models may have taken minutes.
        check().await?;
        // A pilot's anchor may be starting from the folder as the earlier run left it.
        if !(is_repeat && is_in_place) {
            unfinished.name.take_if(|_| !is_in_place);
            unfinished.write(here)?;
            self.write_secrets(backup, &folder, agreed.clone())?;
        } else {
            folder.set_for_founding(agreed.clone())?;
        }
        // The settings come later, since they may start the services.
        named_files::write_missing(
            here,
            backup.files.iter().filter(|it| it.0 != SETTINGS),
            settings,
        )?;
        Unfinished { name: Some(self.name(backup)), ..unfinished }.write(here)?;
        Ok(agreed)
    }

    fn write_secrets(&self, backup: &Backup, folder: &Folder, agreed: Restored) -> Result<()> {
        let Certificates { authority, anchor, gateway } = &backup.certificates;
        folder.restore(authority, anchor, gateway, agreed)?;
        let mut choice = folder.saved_access()?.choice.and(backup.peer_access);
        choice.weights.take_if(|_| self.cluster.share_model.is_some());
        folder.set_founding_access(choice)?;
        let totals = folder
            .restored_usage()
            .unwrap_or_default()
            .into_iter()
            .chain(backup.daily_totals.0.clone());
        folder.set_restored_usage(SavedUsage(latest_copies(totals)))?;
        folder.set_restored_terminals(&backup.terminals.sightings())?;
        folder.set_restored_embedding_models(&backup.embedding_models)?;
        match &backup.authority_key {
            Some(key) if !folder.authority_path().exists() => {
                Ok(write_private(&folder.authority_path(), key)?)
            }
            _ => Ok(()),
        }
    }

    /// Says what would be restored, and returns that once the operator has agreed. `reported` are the gateways'
    /// revocations.
    fn agree(&self, backup: &Backup, folder: &Folder, mut reported: Grants) -> Result<Restored> {
        let (mut export, mut surviving) = (backup.export.clone(), Export::default());
        println!("{}", describe_age(backup, Timestamp::now()));
        if folder.exists() {
            surviving = folder.surviving_export()?;
            let (own, saved) = (folder.generation()?, backup.generation()?);
            let has_later_page =
                surviving.page.follows(&export.page) && !export.page.follows(&surviving.page);
            if !export.keys.covers_all(&surviving.keys) || has_later_page || is_later(own, saved) {
                println!("This server's secrets folder has later changes, which will be kept.");
            }
            if is_later(saved, own) {
                println!(
                    "The backup has later certificates than this server, and will replace those."
                );
            }
            export.keys.absorb(&surviving.keys);
            reported.merge(Vec::from(folder.gateway_keys().carried));
        }
        add_reported(&mut export, reported);
        self.keys.check_names(&export.keys)?;
        let own_page = (surviving.page.clone(), "this server");
        let page = kept_page::settle(export.page, own_page, self.page, self.yes)?;
        export.page = kept_page::in_new_era(page, surviving.page.revision);
        let mut agreed = Restored::new(export, surviving.page);
        agreed.answer(|keys| self.keys.settle(keys, self.yes)).map(|()| agreed)
    }

    /// Gathers in this server's folder all that has survived in the other machines', a witness's included.
    /// If that changes the keys that were `agreed`, the operator is asked again. Returns what will be imported.
    async fn add_other_folders(
        &self,
        links: &Links,
        backup: &Backup,
        mut agreed: Restored,
    ) -> Result<Restored> {
        let machines = addresses(&self.cluster.machines(), LINK_PORT);
        if machines.len() == 1 {
            return Ok(agreed);
        }
        for machine in &machines {
            old_cluster::check_has_no_ledger(
                machine,
                &await_anchor(links, machine, |_| true).await?,
            )?;
        }
        let closing = async || {
            pool_access_choices(links, &machines).await?;
            Ok(close_folders(links, &machines).await?)
        };
        let folders = patiently(Instant::now() + LONGEST_SILENCE, closing).await;
        let folders = folders.context("cannot read a secrets folder; run this again")?;
        let listed = agreed.export.keys.in_force();
        // Revisions are compared as the lost cluster gave them.
        let own = self.cluster.inviting.installation.secrets();
        let own_page = own.surviving_export()?.page;
        let known = [own_page.clone(), backup.export.page.clone()];
        let page = known.into_iter().filter(|it| it.has_settings_of(&agreed.export.page));
        let mut page = page.max_by_key(|it| it.revision).unwrap_or_default();
        let latest = folders.iter().map(|it| it.page.revision).max().unwrap_or_default();
        let mut compared = vec![own_page];
        for (number, (folder, machine)) in folders.into_iter().zip(&machines).enumerate() {
            agreed.export.keys.absorb(&folder.keys);
            if number > 0 && !compared.contains(&folder.page) {
                compared.push(folder.page.clone());
                page = kept_page::settle(page, (folder.page, machine), self.page, self.yes)?;
            }
        }
        agreed.export.page = kept_page::in_new_era(page, latest);
        agreed.answer(|keys| self.keys.revoke_named(keys));
        // Before the question, so that another run can be given --revoke for a key that has just turned up.
        own.set_for_founding(agreed.clone())?;
        // A gateway may know only the address of the machine that has started last.
        println!("Listening for gateways that know of later revocations.");
        sleep(LONGEST_SILENCE).await;
        add_reported(&mut agreed.export, read_gateways(links, &machines).await);
        if agreed.export.keys.in_force() != listed {
            println!("Another machine has later changes, so this replaces the list above.");
            let settled = agreed.answer(|keys| self.keys.settle(keys, self.yes));
            settled.context("no cluster was founded")?;
        }
        // After the question, since a gateway faces the public, and only an operator may act on its word.
        own.set_for_founding(agreed.clone())?;
        Ok(agreed)
    }

    /// Returns the new cluster's export. An anchor that an earlier run started, and that was not restarted, may
    /// have founded another cluster than this run has `agreed` on.
    async fn check_outcome(
        &self,
        links: &Links,
        backup: &Backup,
        agreed: Option<Restored>,
    ) -> Result<Export> {
        let anchors = addresses(&self.cluster.servers, LINK_PORT);
        let members = Session::find_serving(links, &anchors).await?.anchors;
        let reading = async || Ok(Reading::of_first(links, &anchors, None).await?);
        let reading = patiently(Instant::now() + LONGEST_SILENCE, reading).await;
        let found = reading.context("cannot read the new cluster's keys; run this again")?.export;
        let mut least = backup.export.keys.clone();
        self.keys.revoke_named(&mut least);
        let is_agreed = |Restored { export, .. }| {
            found.keys.covers_all(&export.keys)
                && export.keys.in_force().iter().all(|it| !found.keys.covers(&it.revoked()))
                && found.page.has_settings_of(&export.page)
        };
        ensure!(
            found.keys.covers_all(&least)
                && agreed.is_none_or(is_agreed)
                && anchors.iter().all(|it| members.values().any(|member| member == it)),
            "the cluster that serves is that of an earlier restore, with other servers or keys. Stop the \
             services, move the data folder away, and run this again"
        );
        Ok(found)
    }

    fn afterword(&self, backup: &Backup, restored: &Export) -> String {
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
        let own_key = text_file::read(self.cluster.inviting.installation.file(OPERATOR_KEY));
        if own_key.is_ok_and(|key| restored.keys.find(key.trim()).is_none()) {
            lines.push(format!(
                "The key in {CONFIG}/{OPERATOR_KEY} is revoked. Copy that file from a server on which \
                 it survived, or make a key with `draftmesh secrets add`."
            ));
        }
        if backup.authority_key.is_some() {
            lines.push(format!("Move {CONFIG}/secrets.authority-key off the servers."));
        }
        lines.join("\n")
    }
}

/// Revokes the keys that gateways have `reported` as revoked, and names those that would have worked.
fn add_reported(export: &mut Export, reported: Grants) {
    for grant in export.keys.in_force().iter().filter(|it| reported.covers(&it.revoked())) {
        println!("A gateway has seen this revoked since, so it stays revoked: {}", describe(grant));
    }
    export.keys.merge(Vec::from(reported));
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

/// The settings that this server still has, with any restriction that the backup adds, or else the backup's.
fn saved_settings(backup: &Backup, here: &Installation) -> Result<Table> {
    let advice = "this is a backup of a cluster that was set up by hand, so it has no settings; \
        restore it with --secrets DIR";
    let mut settings = match here.has_settings() {
        true => here.read_settings()?,
        false => backup.files.get(SETTINGS).context(advice)?.text.parse()?,
    };
    let environment = match here.file(environment::FILE).exists() {
        true => environment::read(here)?,
        false => backup.text_of(environment::FILE).into(),
    };
    earlier_backup::restrictions(backup)?.impose(&mut settings, &environment, "the backup")?;
    // The new ledger takes this from the secrets folder too, so no variable can override it.
    let in_force = here.secrets().saved_access()?.choice.and(backup.peer_access);
    Restrictions::from(in_force).impose(&mut settings, "", "the lost cluster")?;
    Ok(settings)
}
