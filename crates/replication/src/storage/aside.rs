//! A log that has been set aside, with its snapshot.
//!
//! A replica whose snapshot lies beyond a recovery's fork must copy the ledger from the start. Its
//! old files hold all that came before the fork too, and the anchor that it copies from may die.
//! So they are only renamed, and are deleted once the new log has passed the fork. If it has not
//! by the next start, they are taken back.
//!
//! The log's rename decides each step. A crash may leave the snapshot behind, and [`settle`] then
//! moves it.

use std::io;

use super::disk::Disk;
use super::{log_file, snapshot_file};

const PREFIX: &str = "aside-";
const LOG: &str = "aside-log";

pub(super) fn exists(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == LOG))
}

/// Sets the log aside, in place of any that was before. The next start finds no log.
pub(super) fn put(disk: &dyn Disk) -> io::Result<()> {
    delete(disk)?;
    disk.rename(log_file::NAME, LOG)
}

/// Puts the log that was set aside in place of the present one.
pub(super) fn take_back(disk: &dyn Disk) -> io::Result<()> {
    disk.rename(LOG, log_file::NAME)?;
    settle(disk)
}

/// Moves snapshots after their log, if that has just been set aside or taken back.
pub(super) fn settle(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?;
    let [has_log, has_aside] = [log_file::NAME, LOG].map(|log| names.iter().any(|it| it == log));
    for name in &names {
        match name.strip_prefix(PREFIX) {
            Some(own) if !has_aside && own.starts_with(snapshot_file::PREFIX) => {
                disk.rename(name, own)?
            }
            None if has_aside && !has_log && name.starts_with(snapshot_file::PREFIX) => {
                disk.rename(name, &format!("{PREFIX}{name}"))?
            }
            _ => {}
        }
    }
    Ok(())
}

/// Deletes the log last, so that [`settle`] never takes its snapshot for one that is coming back.
pub(super) fn delete(disk: &dyn Disk) -> io::Result<()> {
    let snapshots = format!("{PREFIX}{}", snapshot_file::PREFIX);
    for name in disk.list()?.iter().filter(|name| name.starts_with(&snapshots)) {
        disk.remove(name)?;
    }
    if exists(disk)? { disk.remove(LOG) } else { Ok(()) }
}
