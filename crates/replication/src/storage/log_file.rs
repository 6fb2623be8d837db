//! The log on disk: a redb database of a header and the entries that follow the snapshot.

use std::io;
use std::time::Duration;

use openraft::LogIdOptionExt;
use protocol::cluster::LedgerId;
use protocol::{Address, decode, encode};
use redb::backends::InMemoryBackend;
use redb::{
    BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition,
    TableError,
};
use serde::{Deserialize, Serialize};

use super::disk::{Disk, copy};
use super::secure::secure;
use super::snapshot_file::SnapshotFile;
use super::unread::Unread;
use crate::Error;
use crate::ancestry::Ancestry;
use crate::commits::Progress;
use crate::extensions::Extensions;
use crate::raft::{Ballot, Entry, LogId};

pub(super) const NAME: &str = "log";
pub(super) const NEXT_NAME: &str = "log.next";

/// Raised whenever the meaning of any byte on the disk changes. A machine has its own version.
pub(crate) const FORMAT: u32 = 10;
/// The size of redb's cache. It can be small, since only the end of the log is ever written, and
/// the whole log is in memory already.
const CACHE_BYTES: usize = 4 << 20;

const HEADER: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("header");
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// Release 0.2 neither writes nor reads this table.
const PROGRESS: TableDefinition<(), &[u8]> = TableDefinition::new("progress");

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Header {
    /// The ledger that the replica follows.
    pub(super) ancestry: Option<Ancestry>,
    /// Where a ledger was found that is ahead of this log. It is kept until the log has caught up.
    pub(super) lead: Option<Address>,
    /// The ledger that an operator has told the replica to copy. It is kept for as long.
    pub(super) chosen: Option<LedgerId>,
    /// The generations that the replica gave up on such an order.
    pub(super) given_up: Vec<u64>,
    /// The log has reached a floor since it was last empty, and has lost nothing since.
    pub(super) caught_up: bool,
    /// The log has lost entries with its disk, and has not reached a floor since.
    pub(super) is_cut_back: bool,
    /// The index of the membership that was in force when this disk, still empty, first took part.
    pub(super) joining_since: Option<u64>,
    pub(super) ballot: Option<Ballot>,
    pub(super) snapshot: Option<SnapshotFile>,
    /// An entry that is known to have been committed, which may be well before the last that was.
    pub(super) committed: Option<LogId>,
    /// The checkpoint at which a voter contradicted this replica, until one as late is confirmed.
    pub(super) disputed_at: Option<u64>,
    /// How long the latest runs have served while they waited for their first compaction.
    pub(super) compaction_awaited_for: Duration,
    pub(super) extensions: Extensions,
}

impl Header {
    pub(super) fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id)
    }
}

#[derive(Default)]
pub(super) struct Contents {
    pub(super) header: Header,
    pub(super) entries: Vec<Entry>,
    pub(super) progress: Option<Progress>,
}

impl Contents {
    pub(super) fn last(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.log_id).or(self.header.snapshot_end())
    }

    /// Whether the log has all that its ledger was founded with.
    pub(super) fn is_whole(&self) -> bool {
        self.header.ancestry.as_ref().is_some_and(|ancestry| self.last() >= Some(ancestry.start))
    }
}

/// Entries that replace all those from some index on.
pub(super) struct Tail {
    pub(super) from: u64,
    pub(super) entries: Vec<Entry>,
}

/// What one transaction writes.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) header: Option<Header>,
    pub(super) tail: Option<Tail>,
    pub(super) progress: Option<Progress>,
}

impl From<Header> for Changes {
    fn from(header: Header) -> Self {
        Self { header: Some(header), ..Self::default() }
    }
}

pub(super) struct LogFile {
    database: Database,
    named: bool,
}

impl LogFile {
    /// An empty file, which takes the place of the log at its first commit.
    pub(super) fn create(disk: &dyn Disk) -> io::Result<Self> {
        let database = database(disk.open(NEXT_NAME)?).map_err(io::Error::other)?;
        Ok(Self { database, named: false })
    }

    /// A stand-in for the file of a replica that must not write to its disk yet.
    pub(super) fn in_memory() -> io::Result<Self> {
        let database = database(Box::new(InMemoryBackend::new())).map_err(io::Error::other)?;
        Ok(Self { database, named: true })
    }

    pub(super) fn open(disk: &dyn Disk) -> Result<(Self, Contents), Unread> {
        secure(disk, NAME)?;
        let file = Self { database: database(disk.open(NAME)?)?, named: true };
        let contents = file.read()?;
        Ok((file, contents))
    }

    /// Reads a copy in memory, since redb writes to any file that it opens. `None` if it is unreadable.
    pub(super) fn peek(disk: &dyn Disk, name: &str) -> io::Result<Option<Contents>> {
        let in_memory = InMemoryBackend::new();
        copy(&*disk.open(name)?, &in_memory)?;
        let file = database(Box::new(in_memory)).map(|database| Self { database, named: true });
        Ok(file.ok().and_then(|file| file.read().ok()))
    }

    fn read(&self) -> Result<Contents, Unread> {
        let corrupt = |reason: &str| Unread::Corrupt(reason.to_owned());
        let transaction = self.database.begin_read()?;
        let stored = transaction.open_table(HEADER)?.get_owned(())?.ok_or(corrupt("no header"))?;
        let header: Header = match stored.value() {
            (FORMAT, header) => decode(header).map_err(|_| corrupt("a bad header"))?,
            (found, _) => {
                return Err(Unread::Failed(Error::OtherFormat { found, expected: FORMAT }));
            }
        };
        let mut entries = Vec::new();
        let indices = header.snapshot_end().next_index()..;
        for (index, stored) in indices.zip(transaction.open_table(ENTRIES)?.iter()?) {
            let entry = decode::<Entry>(stored?.1.value()).ok();
            let entry = entry.filter(|entry| entry.log_id.index == index);
            entries.push(entry.ok_or_else(|| corrupt("a bad entry"))?);
        }
        let progress = match transaction.open_table(PROGRESS) {
            Err(TableError::TableDoesNotExist(_)) => None,
            table => table?.get_owned(())?.and_then(|stored| decode(stored.value()).ok()?),
        };
        Ok(Contents { header, entries, progress })
    }

    /// Writes the header and the new entries in one transaction.
    pub(super) fn commit(&mut self, disk: &dyn Disk, changes: &Changes) -> io::Result<()> {
        self.write(changes).map_err(io::Error::other)?;
        if !self.named {
            disk.rename(NEXT_NAME, NAME)?;
            self.named = true;
        }
        Ok(())
    }

    /// Commits again, with no change. redb takes damage to its newest commit for a write that was
    /// cut short, and silently opens the commit before. After this, that one holds the same.
    pub(super) fn repeat_commit(&self) -> io::Result<()> {
        self.write(&Changes::default()).map_err(io::Error::other)
    }

    fn write(&self, Changes { header, tail, progress }: &Changes) -> Result<(), redb::Error> {
        let transaction = self.database.begin_write()?;
        if let Some(header) = header {
            transaction.open_table(HEADER)?.insert((), (FORMAT, &encode(header)[..]))?;
        }
        if header.is_some() || progress.is_some() {
            transaction.open_table(PROGRESS)?.insert((), &encode(progress)[..])?;
        }
        let mut entries = transaction.open_table(ENTRIES)?;
        if let Some(tail) = tail {
            entries.retain_in(tail.from.., |_, _| false)?;
            for entry in &tail.entries {
                entries.insert(entry.log_id.index, &encode(entry)[..])?;
            }
        }
        drop(entries);
        Ok(transaction.commit()?)
    }
}

/// Opens the database, after checking every page's checksum. redb does not check by default, and
/// may panic on a corrupt page.
fn database(file: Box<dyn StorageBackend>) -> Result<Database, redb::DatabaseError> {
    Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(Boxed(file))
}

macro_rules! unread_from {
    ($($error:ty),*) => {$(
        impl From<$error> for Unread {
            fn from(error: $error) -> Self {
                match error.into() {
                    redb::Error::Io(error) => error.into(),
                    other => Self::Corrupt(other.to_string()),
                }
            }
        }
    )*};
}

unread_from!(redb::DatabaseError, redb::StorageError, redb::TableError, redb::TransactionError);

/// redb takes a backend by value, and a [`Disk`] gives one in a box.
#[derive(Debug)]
struct Boxed(Box<dyn StorageBackend>);

impl StorageBackend for Boxed {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.write(offset, data)
    }
}
