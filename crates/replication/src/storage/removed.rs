//! The disk of a replica that has been removed from its cluster.
//!
//! No erasure or expiry would ever reach that disk again, so all its text is deleted. An empty file takes its
//! place, since a replica on an empty disk could be taken for a new one. That file is made first, so a start that
//! finds it also finishes an erasure which a crash has interrupted.
//!
//! The others may have been rolled back in a way that nothing shows. So the log's revocations, erasures and settings
//! are always left in a [file](super::dropped) of their own, with no attempt to prove that the others have them.

use std::io;

use super::disk::Disk;
use super::dropped::Dropped;
use super::{former, incoming, quarantine};
use crate::machine::Salvage;
use crate::raft::Entry;

const MARK: &str = "removed";

pub(super) fn is_marked(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == MARK))
}

/// `entries` are those of the log, unless that is empty. A newcomer that was refused before it stored anything keeps
/// its disk, on which it can try another id.
pub(crate) fn erase(
    disk: &dyn Disk,
    entries: Option<Vec<Entry>>,
    salvage: Salvage,
) -> io::Result<()> {
    if entries.is_none() && !former::exists(disk)? && !quarantine::exists(disk)? {
        return incoming::remove_all(disk);
    }
    for entries in quarantine::readable_logs(disk)?.into_iter().chain(entries) {
        Dropped::of(entries).write(disk, salvage)?;
    }
    disk.open(MARK)?;
    finish(disk)
}

pub(super) fn finish(disk: &dyn Disk) -> io::Result<()> {
    former::delete(disk)?;
    former::present_files(disk)?.iter().try_for_each(|name| disk.remove(name))?;
    quarantine::delete(disk)?;
    incoming::remove_all(disk)
}
