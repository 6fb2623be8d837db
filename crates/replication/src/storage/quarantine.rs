//! The files of a disk that is corrupt, or whose state differs from the other replicas'.
//!
//! The replica goes on as if it had lost its disk. But the others may fail before it has caught up,
//! and these files may then hold the only copy of some commits. So they are only renamed, for an
//! operator to salvage, and are deleted once the replica serves beside another voter again, or their
//! text is due to leave the disk, or the replica is removed.

use std::io;

use super::disk::Disk;
use super::log_file::{self, LogFile};
use super::snapshot_file;
use crate::raft::Entry;

const PREFIX: &str = "damaged-";

fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
}

pub(crate) fn exists(disk: &dyn Disk) -> io::Result<bool> {
    Ok(!names(disk)?.is_empty())
}

/// The entries of each log in quarantine that can still be read.
pub(super) fn readable_logs(disk: &dyn Disk) -> io::Result<Vec<Vec<Entry>>> {
    let logs = names(disk)?.into_iter().filter(|name| name.ends_with(log_file::NAME));
    Ok(logs.filter_map(|name| Some(LogFile::peek(disk, &name).ok()??.entries)).collect())
}

/// Renames the log last. After a crash it is then found to be corrupt, and this is done again.
pub(crate) fn put(disk: &dyn Disk) -> io::Result<()> {
    let mut files = disk.list()?;
    let is_free = |prefix: &String| !files.iter().any(|name| name.starts_with(prefix));
    let prefix = (1..).map(|number| format!("{PREFIX}{number}-")).find(is_free);
    let prefix = prefix.expect("a disk has fewer files than there are numbers");
    files.retain(|name| name.starts_with(snapshot_file::PREFIX) || name == log_file::NAME);
    files.sort_by_key(|name| name == log_file::NAME);
    files.iter().try_for_each(|name| disk.rename(name, &format!("{prefix}{name}")))
}

/// Puts a whole log in quarantine. It has all that earlier ones there had, so it replaces them.
pub(crate) fn replace(disk: &dyn Disk) -> io::Result<()> {
    delete(disk)?;
    put(disk)
}

pub(crate) fn delete(disk: &dyn Disk) -> io::Result<()> {
    names(disk)?.iter().try_for_each(|name| disk.remove(name))
}
