//! `draftmesh backup`: saves what cannot be made again if every server is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use protocol::Address;
use secrets::remote::{read_embedding_models, read_model_settings, with_other_members};
use secrets::{Folder, SavedUsage};

use super::backup_file::{Backup, Certificates};
use super::histories::Histories;
use super::installation::{JOIN_TOKEN, LINK_PORT, OPERATOR_KEY, SETTINGS, own_name};
use super::named_files::{self, SavedFile};
use super::{earlier_backup, environment, restrictions, saved_usage};
use crate::doctor::is_doctors_key;
use crate::maintenance::links;
use crate::secrets::keys::Keys;
use crate::service;

/// The flags of `draftmesh backup`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The file to write, or - for standard output. Whoever can read it can pose as a server
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The --listen address of any anchor [default: those that --secrets lists]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// The secrets folder, as an anchor has it
    #[arg(long, default_value = "secrets", value_name = "DIR")]
    secrets: PathBuf,
}

/// Prints nothing but the backup on standard output.
pub(crate) async fn run(Flags { file, anchors: given, secrets }: Flags) -> Result<()> {
    let folder = Folder::at(&secrets);
    let certificates = certificates(&folder).context("cannot use --secrets")?;
    let is_piped = file == Path::new("-");
    let keys = Keys::at(&secrets, given.clone())?;
    let ((export, doubt), (totals, terminals, failures), peer_access) = tokio::try_join!(
        keys.latest(),
        saved_usage::read(&secrets, &given),
        restrictions::in_force(&secrets, &given),
    )?;
    if let Some(reason) = &doubt {
        eprintln!(
            "Warning: saving this server's copy of the keys and certificates, which may be old: {reason:#}"
        );
    }
    for reason in failures {
        eprintln!(
            "Warning: the backup may lack some of the daily totals and terminals: {reason:#}"
        );
    }
    let (anchors, layout) =
        (folder.anchors(), service::layout(&secrets).await?.unwrap_or_default());
    let listed = Vec::from_iter(layout.parts().flat_map(|(_, addresses)| addresses).cloned());
    let links = links(&secrets)?;
    // In a service the directory has the record that counts, and the last answer for a name is kept.
    let keepers = [&given[..], &anchors, &layout.directory_nodes].concat();
    // A directory has no model, so a backup on one of its machines takes that of a default cell.
    let defaults = layout.cells.values().filter(|cell| cell.is_default);
    let with_models = Vec::from_iter(defaults.flat_map(|cell| cell.description.anchors.clone()));
    let (own, with_models) =
        ([&given[..], &anchors].concat(), [&keepers[..], &with_models].concat());
    let clusters = Vec::from_iter(layout.parts().map(|(_, members)| members).chain([&own[..]]));
    let (everyone, embedding_models, model_settings, histories) = tokio::join!(
        with_other_members(&links, &listed),
        read_embedding_models(&links, &keepers),
        read_model_settings(&links, &with_models),
        Histories::read(&links, &clusters),
    );
    if model_settings.is_none() {
        eprintln!(
            "Warning: no anchor has said how the model is loaded, so a restore may need --weights-format."
        );
    }
    let files = files_beside(&secrets)?;
    let mut backup = Backup {
        made_at_s: jiff::Timestamp::now().as_second(),
        is_current: doubt.is_none(),
        export,
        peer_access,
        daily_totals: SavedUsage(totals),
        terminals,
        embedding_models,
        model_settings,
        has_old_model_settings: false,
        histories,
        server: fingerprint(&folder, &files),
        rest_of_service: everyone.into_iter().filter(|it| !anchors.contains(it)).collect(),
        anchors,
        former_members: BTreeSet::new(),
        certificates,
        authority_key: SavedFile::read(&folder.authority_path())?.map(|file| file.text),
        files,
    };
    backup.check().context("the backup could not be restored, so it was not written")?;
    if is_piped {
        io::stdout().write_all(backup.encode().as_bytes())?;
    } else {
        let advice = || format!("{} was not replaced, so choose another name", file.display());
        if let Some(earlier) = earlier_in(&file).with_context(advice)? {
            backup = earlier_backup::succeed(&earlier, backup).with_context(advice)?;
        }
        backup.save(&file).with_context(|| format!("cannot write {}", file.display()))?;
    }
    let keys = &backup.export.keys;
    let in_force = keys.in_force().len();
    let revoked = keys.iter().filter(|it| !it.is_in_force() && !is_doctors_key(&it.name)).count();
    eprintln!(
        "Saved the certificates, the settings, the daily totals, and the keys and tokens: {in_force} \
         in force and {revoked} revoked.\nKeep the backup off the servers, and as secret as they are. It has \
         no models."
    );
    if backup.authority_key.is_some() {
        eprintln!("It also holds the authority's key, which is still on this server.");
    }
    Ok(())
}

/// That of the server whose settings are among `files`, as its folder has pinned it.
fn fingerprint(folder: &Folder, files: &BTreeMap<String, SavedFile>) -> Option<String> {
    let name = own_name(&files.get(SETTINGS)?.text.parse().ok()?)?;
    Some(folder.pins().ok()?.servers.get(&format!("{name}:{LINK_PORT}"))?.to_string())
}

fn certificates(folder: &Folder) -> Result<Certificates> {
    let mut files = BTreeMap::from_iter(folder.files()?);
    let mut take = |name| files.remove(name).with_context(|| format!("it has no {name}"));
    let (authority, anchor) = (take("authority.pem")?, take("anchor.pem")?);
    Ok(Certificates { authority, anchor, gateway: take("gateway.pem")? })
}

/// The backup that `file` holds, if any. A mistyped name must not destroy another kind of file.
fn earlier_in(file: &Path) -> Result<Option<Backup>> {
    let is_empty = |it: fs::Metadata| it.is_file() && it.len() == 0;
    if file.symlink_metadata().is_err() || file.metadata().is_ok_and(is_empty) {
        return Ok(None);
    }
    ensure!(file.is_file(), "it is not a file");
    Backup::load(file).map(Some)
}

/// The files that `init` or `join` wrote beside the `secrets` folder, and those there that the settings
/// name. There are none on a server that was set up by hand.
fn files_beside(secrets: &Path) -> Result<BTreeMap<String, SavedFile>> {
    let folder = secrets.join("..");
    let Some(settings) = SavedFile::read(&folder.join(SETTINGS))? else {
        return Ok(BTreeMap::new());
    };
    let settings = settings.text.parse().with_context(|| format!("cannot use {SETTINGS}"))?;
    let mut files = named_files::read(&folder, &settings)?;
    for name in [SETTINGS, environment::FILE, OPERATOR_KEY, JOIN_TOKEN] {
        files.extend(SavedFile::read(&folder.join(name))?.map(|file| (name.to_owned(), file)));
    }
    Ok(files)
}
