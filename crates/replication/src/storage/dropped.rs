//! Entries that leave a disk although they may be the only copy of commits which the voters have lost to a rollback.
//!
//! Their commands are first written to a file. No erasure reaches such a file, so every command that could hold a
//! chat's text is left out of it. There are two kinds:
//!
//! - A `repeat-*` file has revocations and erasures, which its replica [proposes again](crate::repeats).
//! - A `dropped-*` file has settings too, and only an operator deletes it. A removed replica leaves one. So does a log
//!   of release 0.2 whose last entries a leader replaces, since that release recorded only one commit in 256. An
//!   operator who wants those back copies the file into the voters' images, whose logs it continues.

use std::io;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::log_file::{Changes, Contents, LogFile, Tail};
use crate::Error;
use crate::ancestry::Ancestry;
use crate::machine::Salvage;
use crate::raft::{Ballot, Command, Entry, LogId};

const PREFIX: &str = "dropped-";
const REPEAT_PREFIX: &str = "repeat-";
/// A file has this name until it is whole.
const UNFINISHED: &str = "dropped.next";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Dropped {
    pub(super) ancestry: Option<Ancestry>,
    /// The entry that they followed.
    pub(super) after: Option<LogId>,
    pub(super) entries: Vec<Entry>,
}

impl Dropped {
    pub(super) fn of(entries: Vec<Entry>) -> Self {
        Self { entries, ..Self::default() }
    }

    /// Returns once the `dropped-*` file is durable. Commands that are not worth salvaging become blank entries, and
    /// there is no file if all do.
    pub(crate) fn write(self, disk: &dyn Disk, salvage: Salvage) -> io::Result<()> {
        self.with_only(salvage.keeps)
            .map_or(Ok(()), |it| it.write_as(PREFIX, disk).map(|name| warn_of(&name)))
    }

    /// The same for a `repeat-*` file, which has all the commands.
    pub(super) fn write_to_repeat(self, disk: &dyn Disk) -> io::Result<()> {
        self.write_as(REPEAT_PREFIX, disk).map(drop)
    }

    /// Makes blank the commands that are not `wanted`. `None` if none is left.
    pub(super) fn with_only(mut self, wanted: fn(&[u8]) -> bool) -> Option<Self> {
        for entry in &mut self.entries {
            if matches!(&entry.payload, EntryPayload::Normal(command) if !wanted(&command.bytes)) {
                entry.payload = EntryPayload::Blank;
            }
        }
        let has_command = commands(&self.entries).next().is_some();
        has_command.then_some(self)
    }

    /// The file is named after its digest, so a repeat after a crash adds no other.
    fn write_as(&self, prefix: &str, disk: &dyn Disk) -> io::Result<String> {
        let bytes = protocol::encode(self);
        let (file, name) = (disk.open(UNFINISHED)?, name_for(prefix, &bytes));
        file.set_len(bytes.len() as u64)?;
        file.write(0, &bytes)?;
        file.sync_data()?;
        disk.rename(UNFINISHED, &name).map(|()| name)
    }

    /// `None` if the file is damaged.
    fn read(disk: &dyn Disk, prefix: &str, name: &str) -> io::Result<Option<Self>> {
        let file = disk.open(name)?;
        let mut bytes = vec![0; file.len()? as usize];
        file.read(0, &mut bytes)?;
        Ok(protocol::decode(&bytes).ok().filter(|_| name == name_for(prefix, &bytes)))
    }

    /// Those of the entries that follow the end of `log`. There are none if it went on in another way.
    ///
    /// Another voter's log may have the original of an entry that is blank here, so the two must not share an id.
    /// These get a later term, which is higher the more originals the log has, so that the fullest log is elected.
    fn continuation_of(mut self, log: &Contents) -> Vec<Entry> {
        let ledger = |ancestry: &Option<Ancestry>| ancestry.as_ref().map(|it| it.id);
        let ids = self.entries.iter().map(|entry| Some(entry.log_id));
        let start = [self.after].into_iter().chain(ids).position(|id| id == log.last());
        let start = start.filter(|_| ledger(&self.ancestry) == ledger(&log.header.ancestry));
        let Some((start, end)) = start.zip(self.entries.last().map(|it| it.log_id)) else {
            return Vec::new();
        };
        let ballot = Ballot { term: end.leader_id.term + 1 + start as u64, ..end.leader_id };
        let mut rest = self.entries.split_off(start);
        rest.iter_mut().for_each(|entry| entry.log_id.leader_id = ballot);
        rest
    }
}

/// Each comes with its index.
pub(crate) fn commands(entries: &[Entry]) -> impl Iterator<Item = (&Command, u64)> {
    entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(command) => Some((command, entry.log_id.index)),
        _ => None,
    })
}

/// The name and the entries of each `repeat-*` file. One that is damaged has none.
pub(crate) fn to_repeat(disk: &dyn Disk) -> io::Result<Vec<(String, Vec<Entry>)>> {
    let names = disk.list()?.into_iter().filter(|name| name.starts_with(REPEAT_PREFIX));
    let read = |name: String| {
        let found = Dropped::read(disk, REPEAT_PREFIX, &name)?;
        found.is_none().then(|| tracing::warn!("{name} in the data folder is damaged"));
        Ok((name, found.unwrap_or_default().entries))
    };
    names.map(read).collect()
}

fn name_for(prefix: &str, bytes: &[u8]) -> String {
    format!("{prefix}{}", &blake3::hash(bytes).to_hex()[..16])
}

fn warn_of(name: &str) {
    tracing::warn!(
        "the file {name} in the data folder has revocations, erasures and settings that the other \
         anchors may lack, and no chat's text; delete it unless they were restored from images (see \
         docs/anchors.md)"
    );
}

/// Appends the entries in such files to a log that they continue, if it is still as release 0.2 left it.
pub(super) fn put_back(
    disk: &dyn Disk,
    file: &mut LogFile,
    log: &mut Contents,
) -> Result<(), Error> {
    for name in disk.list()?.iter().filter(|name| name.starts_with(PREFIX)) {
        let mut entries = Vec::new();
        if log.recorded_commits().is_none() && log.is_whole() {
            let damaged = || Error::Disk(format!("{name} is damaged or renamed; copy it again"));
            entries = Dropped::read(disk, PREFIX, name)?.ok_or_else(damaged)?.continuation_of(log);
        }
        let Some(from) = entries.first().map(|first| first.log_id.index) else {
            warn_of(name);
            continue;
        };
        tracing::info!("appending {} entries from {name} to the log", entries.len());
        log.entries.extend(entries.iter().cloned());
        // No log may have an entry from a later ballot than its own.
        log.header.ballot = log.header.ballot.max(log.last().map(|last| last.leader_id));
        let tail = Some(Tail { from, entries });
        file.commit(disk, &Changes { tail, ..log.header.clone().into() })?;
    }
    Ok(())
}
