//! Copies of logs whose commands were given up for another branch's.
//!
//! A replica cannot always know that no client was told of such commands: its clock may mislead it,
//! or it may have served from an old image. So it first copies its log and its snapshot, under names
//! that begin with `given-up-`, and an operator can put them back.
//!
//! A copy holds text that the ledger erases, so it stays only for a time. Its age is counted in the
//! name of an empty file, which neither a restart nor a wrong clock can turn back.

use std::io;
use std::time::Duration;

use super::disk::Disk;
use super::log_file::{self, Contents, LogFile};
use crate::raft::LogId;

const MAX_COPIES: usize = 3;
const PREFIX: &str = "given-up-";
const AGE: &str = "age-of-";

/// One copy, or what a crash has left of one.
struct GivenUp {
    /// What the names of its files begin with.
    prefix: String,
    age: Duration,
}

impl GivenUp {
    /// The youngest come first.
    fn all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let parse = |name: &String| {
            let (prefix, millis) = name.strip_prefix(AGE)?.rsplit_once('-')?;
            let age = Duration::from_millis(millis.parse().ok()?);
            Some(Self { prefix: format!("{prefix}-"), age })
        };
        let mut all = Vec::from_iter(disk.list()?.iter().filter_map(parse));
        all.sort_by_key(|copy| copy.age);
        Ok(all)
    }

    fn age_file(&self) -> String {
        format!("{AGE}{}{}", self.prefix, self.age.as_millis())
    }

    /// The log is named last, so a copy that has one is whole.
    fn is_whole(&self, disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.contains(&format!("{}{}", self.prefix, log_file::NAME)))
    }

    /// Deletes the log first, so that a part never looks whole, and the age last, so that no
    /// part is forgotten.
    fn delete(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut names = disk.list()?;
        names.retain(|name| name.starts_with(&self.prefix));
        names.sort();
        names.iter().chain([&self.age_file()]).try_for_each(|name| disk.remove(name))
    }

    fn write(&self, disk: &dyn Disk, contents: Contents) -> io::Result<()> {
        let name = |own: &str| format!("{}{own}", self.prefix);
        disk.open(&self.age_file())?;
        if let Some(snapshot) = &contents.header.snapshot {
            snapshot.copy_to(disk, &name(&snapshot.name()))?;
        }
        LogFile::write_whole(disk, &name(log_file::NEXT_NAME), contents)?;
        disk.rename(&name(log_file::NEXT_NAME), &name(log_file::NAME))
    }
}

/// Makes a durable copy of the log that ends with `last`, unless there is one.
pub(super) fn keep(disk: &dyn Disk, contents: Contents, last: LogId) -> io::Result<()> {
    let prefix = format!("{PREFIX}{}-{}-", last.leader_id.term, last.index);
    let (same, others): (Vec<_>, _) =
        GivenUp::all(disk)?.into_iter().partition(|it| it.prefix == prefix);
    for earlier in same {
        if earlier.is_whole(disk)? {
            return Ok(());
        }
        earlier.delete(disk)?;
    }
    others.iter().skip(MAX_COPIES - 1).try_for_each(|oldest| oldest.delete(disk))?;
    let copy = GivenUp { prefix, age: Duration::ZERO };
    // A part of a copy would keep a full disk full.
    copy.write(disk, contents).inspect_err(|_| _ = copy.delete(disk))
}

/// Starts to count the age of each copy that has none, as when an operator has brought it back from
/// another folder.
fn adopt(disk: &dyn Disk) -> io::Result<()> {
    let known = GivenUp::all(disk)?;
    for name in disk.list()? {
        let prefix = name.strip_suffix(log_file::NAME).filter(|it| it.starts_with(PREFIX));
        let is_new =
            |prefix: &&str| prefix.ends_with('-') && known.iter().all(|it| it.prefix != *prefix);
        if let Some(prefix) = prefix.filter(is_new) {
            disk.open(&GivenUp { prefix: prefix.into(), age: Duration::ZERO }.age_file())?;
        }
    }
    Ok(())
}

/// Makes each copy older by `time`, and deletes those that are then older than `limit`. Returns what
/// the names of the others' files begin with.
pub(crate) fn age_by(disk: &dyn Disk, time: Duration, limit: Duration) -> io::Result<Vec<String>> {
    adopt(disk)?;
    let mut kept = Vec::new();
    for copy in GivenUp::all(disk)? {
        let older = GivenUp { prefix: copy.prefix.clone(), age: copy.age + time };
        if older.age > limit || !copy.is_whole(disk)? {
            copy.delete(disk)?;
        } else {
            disk.rename(&copy.age_file(), &older.age_file())?;
            kept.push(older.prefix);
        }
    }
    Ok(kept)
}
