//! The files of the ledger that a replica held before the one that it is copying.
//!
//! The replica that it copies from may die, so the old files are only renamed, and stay until the new
//! ledger has committed. A start that finds the copy unfinished deletes it, and takes the old files back.
//!
//! An empty file marks the time in which the files with the usual names are the new ledger's. So a crash
//! at any step leaves one whole set of files.

use std::io;

use super::disk::Disk;
use super::{log_file, snapshot_file};

const MARK: &str = "former";
const PREFIX: &str = "former-";

pub(super) fn exists(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == MARK))
}

/// The log and the snapshots that are in use.
pub(super) fn present_files(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let is_log = |name: &str| [log_file::NAME, log_file::NEXT_NAME].contains(&name);
    let mut names = disk.list()?;
    names.retain(|name| is_log(name) || name.starts_with(snapshot_file::PREFIX));
    Ok(names)
}

/// Sets these files aside, in place of any that were before.
pub(super) fn set_aside(disk: &dyn Disk, names: &[String]) -> io::Result<()> {
    delete(disk)?;
    names.iter().try_for_each(|name| disk.rename(name, &format!("{PREFIX}{name}")))?;
    disk.open(MARK).map(drop)
}

/// Gives the new ledger a file that has been set aside, and that neither ledger will change.
pub(super) fn share(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.link(&format!("{PREFIX}{name}"), name)
}

/// Deletes the new ledger's files, if it has any, and undoes [`set_aside`].
pub(super) fn take_back(disk: &dyn Disk) -> io::Result<()> {
    if exists(disk)? {
        tracing::warn!("taking back the ledger that was set aside, since no other has replaced it");
        present_files(disk)?.iter().try_for_each(|name| disk.remove(name))?;
        disk.remove(MARK)?;
    }
    let restore = |name: &String| name.strip_prefix(PREFIX).map(|own| disk.rename(name, own));
    disk.list()?.iter().filter_map(restore).collect()
}

pub(super) fn delete(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?;
    let files = names.iter().filter(|name| name.starts_with(PREFIX));
    files.chain(names.iter().find(|name| *name == MARK)).try_for_each(|name| disk.remove(name))
}
