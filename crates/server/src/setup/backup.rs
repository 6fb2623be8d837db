//! `draftmesh backup`: saves what cannot be made again if every server is lost.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use protocol::Address;
use protocol::usage::{Sheet, latest_copies};
use secrets::{Export, Folder, SavedUsage};

use super::backup_file::{Backup, Certificates, SavedFile};
use super::installation::{self, CONFIG, JOIN_TOKEN, OPERATOR_KEY, SETTINGS};
use super::{environment, saved_usage};
use crate::secrets::keys::Keys;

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
pub(crate) async fn run(Flags { file, anchors, secrets }: Flags) -> Result<()> {
    let folder = Folder::at(&secrets);
    let certificates = certificates(&folder).context("cannot use --secrets")?;
    let is_piped = file == Path::new("-");
    let keys = Keys::at(&secrets, anchors.clone())?;
    let ((export, doubt), (totals, failures)) =
        tokio::try_join!(keys.latest(), saved_usage::read(&secrets, &anchors))?;
    let earlier_totals =
        if is_piped { Vec::new() } else { check_replaceable(&file, &folder, &export)? };
    if let Some(reason) = &doubt {
        eprintln!("Warning: saving this server's copy of the keys, which may be old: {reason:#}");
    }
    for reason in failures {
        eprintln!("Warning: the backup may lack some of the daily totals: {reason:#}");
    }
    let (anchors, layout) = (folder.anchors(), folder.layout().unwrap_or_default());
    let everyone = layout.parts().flat_map(|(_, addresses)| addresses);
    let backup = Backup {
        made_at_s: jiff::Timestamp::now().as_second(),
        is_current: doubt.is_none(),
        export,
        daily_totals: SavedUsage(latest_copies(totals.into_iter().chain(earlier_totals))),
        rest_of_service: everyone.filter(|it| !anchors.contains(it)).cloned().collect(),
        anchors,
        certificates,
        authority_key: read(&folder.authority_path())?.map(|file| file.text),
        files: files_beside(&secrets)?,
    };
    backup.check().context("the backup could not be restored, so it was not written")?;
    if is_piped {
        io::stdout().write_all(backup.encode().as_bytes())?;
    } else {
        backup.save(&file).with_context(|| format!("cannot write {}", file.display()))?;
    }
    let (all, in_force) = (backup.export.keys.iter().count(), backup.export.keys.in_force().len());
    eprintln!(
        "Saved the certificates, the settings, the daily totals, and the keys and tokens: {in_force} \
         in force and {} revoked.\nKeep the backup off the servers, and as secret as they are. It has \
         no models.",
        all - in_force
    );
    if backup.authority_key.is_some() {
        eprintln!("It also holds the authority's key, which is still on this server.");
    }
    Ok(())
}

fn certificates(folder: &Folder) -> Result<Certificates> {
    let mut files = BTreeMap::from_iter(folder.files()?);
    let mut take = |name| files.remove(name).with_context(|| format!("it has no {name}"));
    let (authority, anchor) = (take("authority.pem")?, take("anchor.pem")?);
    Ok(Certificates { authority, anchor, gateway: take("gateway.pem")? })
}

/// A mistyped name must not destroy another file. Nor may a server that was set up anew, or restored from
/// an old image, destroy the only backup of what it has lost.
///
/// Returns the daily totals in the file. The new backup keeps those, since their cell may be down or lost.
fn check_replaceable(file: &Path, folder: &Folder, export: &Export) -> Result<Vec<Sheet>> {
    let is_empty = |it: fs::Metadata| it.is_file() && it.len() == 0;
    if file.symlink_metadata().is_err() || file.metadata().is_ok_and(is_empty) {
        return Ok(Vec::new());
    }
    let advice = format!("{} was not replaced, so choose another name", file.display());
    ensure!(file.is_file(), "{advice}: it is not a file");
    let earlier = Backup::load(file).context(advice.clone())?;
    let is_ours = earlier.identity()?.has_authority(&folder.authority()?);
    ensure!(is_ours, "{advice}: it is a backup of another cluster");
    ensure!(
        export.covers(&earlier.export),
        "{advice}: it has keys, revocations or page settings that this server lacks. If the server was \
         restored from an old copy, look in `draftmesh secrets list` for revoked keys that work again"
    );
    ensure!(
        earlier.authority_key.is_none() || folder.authority_path().exists(),
        "{advice}: it has the authority's key, which this server lacks"
    );
    Ok(earlier.daily_totals.0)
}

/// The files that `init` or `join` wrote beside the `secrets` folder, and those there that the settings
/// name. There are none on a server that was set up by hand.
fn files_beside(secrets: &Path) -> Result<BTreeMap<String, SavedFile>> {
    let (beside, mut files) = (|name: &str| secrets.join("..").join(name), BTreeMap::new());
    let Some(settings) = read(&beside(SETTINGS))? else { return Ok(files) };
    let settings = settings.text.parse().with_context(|| format!("cannot use {SETTINGS}"))?;
    let mut names = vec![SETTINGS, environment::FILE, OPERATOR_KEY, JOIN_TOKEN];
    for path in installation::paths_for_services(&settings) {
        match path.strip_prefix(CONFIG).and_then(|rest| rest.strip_prefix('/')) {
            Some(name) if !name.contains('/') => names.push(name),
            _ if Path::new(path).is_file() => {
                eprintln!("Warning: {path} is not saved, since it is not directly in {CONFIG}.");
            }
            _ => {}
        }
    }
    for name in names {
        files.extend(read(&beside(name))?.map(|file| (name.to_owned(), file)));
    }
    Ok(files)
}

/// `None` if there is no file at `path`.
fn read(path: &Path) -> Result<Option<SavedFile>> {
    if !path.is_file() {
        return Ok(None);
    }
    let text = fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}; run this as root", path.display()))?;
    Ok(Some(SavedFile { text, is_public: path.metadata()?.permissions().mode() & 0o004 != 0 }))
}
