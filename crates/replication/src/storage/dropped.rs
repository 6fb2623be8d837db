//! Entries that release 0.2 logged, and that a leader has replaced before they were known to be committed.
//!
//! That release recorded only one commit in 256. So a log whose last entries the leader lacks may have stored them
//! just before a power cut, or may be the only copy of commits which the voters have lost to a rollback. Nothing on
//! any disk tells which. The replica must rejoin by itself in the first case, so it does, but it first writes the
//! entries to a file that only an operator deletes. No erasure reaches that file, so every command that could hold a
//! chat's text is left out of it.
//!
//! An operator who wants them back copies that file into the voters' images, whose logs it continues.

use std::io;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::log_file::{Changes, Contents, LogFile, Tail};
use crate::Error;
use crate::ancestry::Ancestry;
use crate::machine::Salvage;
use crate::raft::{Ballot, Entry, LogId};

const PREFIX: &str = "dropped-";
/// A file has this name until it is whole.
const UNFINISHED: &str = "dropped.next";

#[derive(Serialize, Deserialize)]
pub(crate) struct Dropped {
    pub(super) ancestry: Option<Ancestry>,
    /// The entry that they followed.
    pub(super) after: Option<LogId>,
    pub(super) entries: Vec<Entry>,
}

impl Dropped {
    /// Returns once the file is durable. It is named after its digest, so a repeat after a crash adds no other.
    /// Commands that are not worth salvaging become blank entries, and there is no file if all do.
    pub(crate) fn write(mut self, disk: &dyn Disk, salvage: Salvage) -> io::Result<()> {
        let mut has_command = false;
        for entry in &mut self.entries {
            match &entry.payload {
                EntryPayload::Normal(command) if salvage(&command.bytes) => has_command = true,
                EntryPayload::Normal(_) => entry.payload = EntryPayload::Blank,
                _ => {}
            }
        }
        if !has_command {
            return Ok(());
        }
        let bytes = protocol::encode(&self);
        let (file, name) = (disk.open(UNFINISHED)?, name_for(&bytes));
        file.set_len(bytes.len() as u64)?;
        file.write(0, &bytes)?;
        file.sync_data()?;
        disk.rename(UNFINISHED, &name)?;
        warn_of(&name);
        Ok(())
    }

    /// `None` if the file is damaged.
    fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Self>> {
        let file = disk.open(name)?;
        let mut bytes = vec![0; file.len()? as usize];
        file.read(0, &mut bytes)?;
        Ok(protocol::decode(&bytes).ok().filter(|_| name == name_for(&bytes)))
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

fn name_for(bytes: &[u8]) -> String {
    format!("{PREFIX}{}", &blake3::hash(bytes).to_hex()[..16])
}

fn warn_of(name: &str) {
    tracing::warn!(
        "the file {name} in the data folder has writes from release 0.2 that the other anchors \
         may lack; delete it unless they were restored from images (see docs/upgrading.md)"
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
            entries = Dropped::read(disk, name)?.ok_or_else(damaged)?.continuation_of(log);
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
