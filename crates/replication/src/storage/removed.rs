//! The disk of a replica that has been removed from its cluster.
//!
//! No erasure or expiry would ever reach that disk again, so all its text is deleted. An empty file takes its
//! place, since a replica on an empty disk could be taken for a new one. That file is made first, so a start that
//! finds it also finishes an erasure which a crash has interrupted.

use std::io;

use super::disk::Disk;
use super::{former, incoming};

const MARK: &str = "removed";

pub(super) fn is_marked(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == MARK))
}

/// A newcomer that was refused before it stored anything keeps its disk, on which it can try another id.
pub(crate) fn erase(disk: &dyn Disk, has_entries: bool) -> io::Result<()> {
    if has_entries || former::exists(disk)? {
        disk.open(MARK)?;
        former::delete(disk)?;
        former::present_files(disk)?.iter().try_for_each(|name| disk.remove(name))?;
    }
    incoming::remove_all(disk)
}
