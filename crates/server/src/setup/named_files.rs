//! The files in `/etc/draftmesh` that the settings name, such as a certificate or a chat template. The
//! services do not start without them, so they go wherever the settings go.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Result, anyhow};
use secrets::{write_private, write_public};
use serde::{Deserialize, Serialize};
use toml::Table;

use super::installation::{self, CONFIG, Installation};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedFile {
    pub text: String,
    /// Whether every user could read it.
    pub is_public: bool,
}

impl SavedFile {
    /// `None` if there is no file at `path`.
    pub(super) fn read(path: &Path) -> Result<Option<Self>> {
        if !path.is_file() {
            return Ok(None);
        }
        let text = text_file::read(path).map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => {
                anyhow!("cannot read {}; run this as root", path.display())
            }
            _ => anyhow!("cannot read {}: {error}", path.display()),
        })?;
        Ok(Some(Self { text, is_public: path.metadata()?.permissions().mode() & 0o004 != 0 }))
    }
}

/// Whether `settings` give either service the file of this `name`.
pub(super) fn is_named(settings: &Table, name: &str) -> bool {
    installation::paths_for_services(settings).into_iter().any(|path| name_of(path) == Some(name))
}

/// The name of the file at `path`, if that is directly in [`CONFIG`].
fn name_of(path: &str) -> Option<&str> {
    let path = Path::new(path);
    path.file_name().filter(|_| path.parent() == Some(CONFIG.as_ref()))?.to_str()
}

/// The files that `settings` name, as they are in `folder`, which is this server's [`CONFIG`].
pub(super) fn read(folder: &Path, settings: &Table) -> Result<BTreeMap<String, SavedFile>> {
    let mut files = BTreeMap::new();
    for path in installation::paths_for_services(settings) {
        match name_of(path) {
            Some(name) => {
                files.extend(SavedFile::read(&folder.join(name))?.map(|it| (name.into(), it)))
            }
            None if Path::new(path).is_file() => {
                eprintln!("Warning: {path} is not copied, since it is not directly in {CONFIG}.");
            }
            None => {}
        }
    }
    Ok(files)
}

/// Writes each of `files` that is missing, and lets the services read those that `settings` name.
pub(super) fn write_missing<'a>(
    here: &Installation,
    files: impl IntoIterator<Item = (&'a String, &'a SavedFile)>,
    settings: &Table,
) -> Result<()> {
    for (name, file) in files {
        if !here.file(name).exists() {
            let write = if file.is_public { write_public } else { write_private };
            write(&here.file(name), &file.text)?;
        }
        if !file.is_public && is_named(settings, name) {
            here.share_with_services(name)?;
        }
    }
    Ok(())
}

/// Names each of `files` of which this server has another version, which it will keep. They are `whose`.
pub(super) fn report_differences(
    here: &Installation,
    files: &BTreeMap<String, SavedFile>,
    whose: &str,
) {
    for (name, file) in files {
        if text_file::read(here.file(name)).is_ok_and(|own| own.lines().ne(file.text.lines())) {
            println!("This server keeps its own {CONFIG}/{name}, which differs from {whose}.");
        }
    }
}
