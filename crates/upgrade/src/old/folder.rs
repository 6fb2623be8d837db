//! An old data folder: a log in a redb database, and the snapshot that the log follows.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use redb::backends::InMemoryBackend;
use redb::{Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::state::State;
use super::{AnchorId, Skip, decode, format5, format9};

const LOG: &str = "log";
/// Format 9 set its log and its snapshot aside under this prefix while it copied another's.
const ASIDE: &str = "aside-";
/// What the names of format 9's files of past commands begin with. They only helped others to catch up.
const HISTORY: [&str; 2] = ["history-", "agreed-"];
/// What the names of an old ledger's other files begin with, apart from the log.
const PREFIXES: [&str; 6] = ["log.next", "snapshot-", ASIDE, "given-up-", "age-of-", "discarded"];

const HEADER: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("header");
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const NEWEST_OLD_FORMAT: u32 = 9;

/// Why an old folder cannot be read.
pub(crate) enum Unread {
    Format(u32),
    /// A build between two releases wrote it, with this version of the ledger's commands.
    Version(u32),
    Damaged(String),
    Failed(io::Error),
}

/// The names of a folder's files, and a way to read one whole.
pub(crate) struct Folder<'a> {
    pub(crate) names: &'a [String],
    pub(crate) read: &'a dyn Fn(&str) -> io::Result<Vec<u8>>,
}

/// All that an old folder holds.
pub(crate) struct Ledger {
    pub(crate) cluster: u64,
    /// Logs of one cluster with the same generation are of one history, which Raft orders.
    pub(crate) generation: u64,
    pub(crate) term: u64,
    /// The log holds every entry that its replica has acknowledged.
    pub(crate) is_whole: bool,
    pub(crate) last: EntryId,
    pub(crate) members_entry: EntryId,
    pub(crate) members: Membership<Member>,
    /// The state after the last entry, whether or not that was known to be committed.
    pub(crate) state: State,
}

/// What [`read`] found.
pub(crate) enum Found {
    /// There is no log, or one that is too damaged to show its format.
    NothingOld,
    /// The old program ran here, and never had a ledger.
    EmptyLog,
    Ledger(Box<Ledger>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct EntryId {
    pub(crate) term: u64,
    pub(crate) leader: AnchorId,
    pub(crate) index: u64,
}

#[derive(Deserialize)]
pub(crate) struct Membership<M> {
    /// There are two sets while the voters change.
    pub(crate) voters: Vec<BTreeSet<AnchorId>>,
    pub(crate) members: BTreeMap<AnchorId, M>,
}

#[derive(Deserialize)]
pub(crate) struct Member {
    pub(crate) address: String,
    pub(crate) founder: bool,
    pub(crate) consulted: bool,
    pub(crate) ever_consulted: bool,
    pub(crate) leaving: bool,
    pub(crate) removals: BTreeMap<AnchorId, u64>,
}

#[derive(Deserialize)]
struct MemberOfFormat5 {
    address: String,
    founder: bool,
    consulted: bool,
    leaving: bool,
}

#[derive(Deserialize)]
enum Payload<C, M> {
    Blank,
    Command(C),
    Membership(Membership<M>),
}

#[derive(Deserialize)]
struct SnapshotFile<M> {
    last: Option<EntryId>,
    members_entry: Option<EntryId>,
    members: Membership<M>,
    _id: Skip<String>,
    length: u64,
    digest: [u8; 32],
}

/// The fields that follow these in the file do not matter here.
#[derive(Deserialize)]
struct Header {
    lineage: Option<Lineage>,
    _clocks_and_lead: Skip<(Duration, BTreeMap<AnchorId, Duration>, Option<String>)>,
    caught_up: bool,
    is_cut_back: bool,
    _joining_since: Skip<Option<u64>>,
    ballot: Option<(u64, AnchorId)>,
    snapshot: Option<SnapshotFile<Member>>,
}

#[derive(Deserialize)]
struct Lineage {
    cluster: u64,
    /// The number and the random id of the run in which the first anchor was last alone.
    origin: (u64, u64),
    _used_in: Skip<Vec<(u64, u64)>>,
    /// Every forced recovery, oldest first.
    forks: Vec<Fork>,
    /// How many of them are known to have committed an entry.
    completed: usize,
    version: u32,
}

#[derive(Deserialize)]
struct Fork {
    generation: u64,
    kept: EntryId,
    _order: Skip<(Duration, bool)>,
}

#[derive(Deserialize)]
struct HeaderOfFormat5 {
    lineage: Option<LineageOfFormat5>,
    caught_up: bool,
    ballot: Option<(u64, AnchorId)>,
    snapshot: Option<SnapshotFile<MemberOfFormat5>>,
}

#[derive(Deserialize)]
struct LineageOfFormat5 {
    cluster: u64,
    generation: u64,
    _fork: Skip<Option<(u64, u64, EntryId)>>,
    version: u32,
}

/// The tables of a log's file, undecoded.
struct LogFile {
    format: u32,
    header: Vec<u8>,
    entries: Vec<Vec<u8>>,
}

/// Whether a file of this name belongs to an old ledger, if the folder holds one.
pub(crate) fn is_old_file(name: &str) -> bool {
    name == LOG || is_history(name) || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

pub(crate) fn is_history(name: &str) -> bool {
    HISTORY.iter().any(|prefix| name.starts_with(prefix))
}

/// Reads and replays whatever old ledger a folder holds.
pub(crate) fn read(folder: &Folder<'_>) -> Result<Found, Unread> {
    let open = |name: &str| {
        folder.names.iter().any(|it| it == name).then(|| LogFile::read((folder.read)(name)?))
    };
    let own = match open(LOG) {
        // It may be of the present format, and a replica keeps any damaged or unreadable log until it has another.
        Some(Err(Unread::Damaged(_) | Unread::Failed(_))) => return Ok(Found::NothingOld),
        log => log.transpose()?,
    };
    let aside = open(&format!("{ASIDE}{LOG}"));
    let has_files = own.is_some();
    let found = own.map(|log| log.replay(folder)).transpose()?.flatten();
    let found = match (found, aside) {
        (None | Some((_, false)), Some(aside)) => aside?.replay(folder)?,
        (found, _) => found,
    };
    Ok(match found {
        Some((ledger, _)) => Found::Ledger(Box::new(ledger)),
        None if has_files => Found::EmptyLog,
        None => Found::NothingOld,
    })
}

impl LogFile {
    /// redb writes to any file that it opens, and repairs one that a crash has left. So it is given a copy.
    fn read(bytes: Vec<u8>) -> Result<Self, Unread> {
        let read = || -> Result<_, redb::Error> {
            let copy = InMemoryBackend::new();
            copy.set_len(bytes.len() as u64)?;
            copy.write(0, &bytes)?;
            let mut builder = Database::builder();
            builder.set_cache_size(0).set_check_integrity_on_open(true);
            let database = builder.create_with_backend(copy)?;
            let transaction = database.begin_read()?;
            let Some(header) = transaction.open_table(HEADER)?.get_owned(())? else {
                return Ok(None);
            };
            let ((format, header), mut entries) = (header.value(), Vec::new());
            if format <= NEWEST_OLD_FORMAT {
                for entry in transaction.open_table(ENTRIES)?.iter()? {
                    entries.push(entry?.1.value().to_vec());
                }
            }
            Ok(Some(Self { format, header: header.to_vec(), entries }))
        };
        read().map_err(|error| damaged(&error.to_string()))?.ok_or_else(|| damaged("no header"))
    }

    /// The ledger, unless the log is empty, and whether the log has passed every recovery that it follows.
    fn replay(self, folder: &Folder<'_>) -> Result<Option<(Ledger, bool)>, Unread> {
        match self.format {
            5 => Ok(self.replay_format_5(folder)?.map(|ledger| (ledger, true))),
            9 => self.replay_format_9(folder),
            other => Err(Unread::Format(other)),
        }
    }

    fn replay_format_5(self, folder: &Folder<'_>) -> Result<Option<Ledger>, Unread> {
        let header: HeaderOfFormat5 =
            decode(&self.header).ok_or_else(|| damaged("a bad header"))?;
        let Some(lineage) = header.lineage else { return Ok(None) };
        if lineage.version != format5::LEDGER_VERSION {
            return Err(Unread::Version(lineage.version));
        }
        let mut replay = Replay::new::<format5::Snapshot, _>(header.snapshot, folder)?;
        replay.state.is_format_5 = true;
        replay.apply::<Vec<u8>, MemberOfFormat5>(&self.entries, None, |state, command| {
            decode(&command).map(|command| state.apply_format_5(command))
        })?;
        Ok(replay.finish(lineage.cluster, lineage.generation, header.ballot, header.caught_up))
    }

    fn replay_format_9(self, folder: &Folder<'_>) -> Result<Option<(Ledger, bool)>, Unread> {
        let header: Header =
            postcard::from_bytes(&self.header).map_err(|_| damaged("a bad header"))?;
        let Some(lineage) = header.lineage else { return Ok(None) };
        if lineage.version != format9::LEDGER_VERSION {
            return Err(Unread::Version(lineage.version));
        }
        // A recovery that has not committed counts for no more than the log that it kept.
        let (completed, pending) =
            lineage.forks.split_at(lineage.completed.min(lineage.forks.len()));
        let mut replay = Replay::new::<State, _>(header.snapshot, folder)?;
        let until = pending.first().map(|fork| fork.kept);
        replay.apply::<(Vec<u8>, [u8; 8]), Member>(
            &self.entries,
            until,
            |state, (command, sum)| {
                let command =
                    decode(&command).filter(|_| blake3::hash(&command).as_bytes()[..8] == sum);
                command.map(|command| state.apply_format_9(command))
            },
        )?;
        let has_passed_forks =
            lineage.forks.last().is_none_or(|fork| Some(fork.kept) < replay.newest);
        let generation = completed.last().map_or(0, |fork| fork.generation);
        let is_whole = header.caught_up && !header.is_cut_back;
        let Some(mut ledger) = replay.finish(lineage.cluster, generation, header.ballot, is_whole)
        else {
            return Ok(None);
        };
        // A pilot may be an old copy of one that has grown since. Its log is then a history of its own.
        if ledger.members.members.values().filter(|member| member.ever_consulted).count() < 2 {
            ledger.generation ^= lineage.origin.1;
        }
        Ok(Some((ledger, has_passed_forks)))
    }
}

/// A state, and how far along the log it has come.
#[derive(Default)]
struct Replay {
    state: State,
    last: Option<EntryId>,
    /// The log's last entry, even if the replay stops before it.
    newest: Option<EntryId>,
    members: Option<(EntryId, Membership<Member>)>,
}

impl Replay {
    fn new<S: DeserializeOwned + Into<State>, M: Into<Member>>(
        snapshot: Option<SnapshotFile<M>>,
        folder: &Folder<'_>,
    ) -> Result<Self, Unread> {
        let Some(file) = snapshot else { return Ok(Self::default()) };
        let name = format!("snapshot-{}", next_index(file.last));
        let mut state = None;
        // A crash may have parted a log that was set aside from its snapshot, so either name will do.
        for name in folder.names.iter().filter(|it| it.strip_prefix(ASIDE).unwrap_or(it) == name) {
            let mut bytes = (folder.read)(name)?;
            bytes.truncate(file.length as usize);
            if blake3::hash(&bytes) == file.digest {
                state = decode::<S>(&bytes);
            }
        }
        Ok(Self {
            state: state.ok_or_else(|| damaged(&format!("{name} is missing or altered")))?.into(),
            last: file.last,
            newest: file.last,
            members: file.members_entry.map(|entry| (entry, file.members.convert())),
        })
    }

    /// Applies the entries, or those up to `until`. `apply` returns `None` for a malformed command.
    fn apply<C: DeserializeOwned, M: DeserializeOwned + Into<Member>>(
        &mut self,
        entries: &[Vec<u8>],
        until: Option<EntryId>,
        apply: impl Fn(&mut State, C) -> Option<()>,
    ) -> Result<(), Unread> {
        for (index, entry) in (next_index(self.last)..).zip(entries) {
            let bad = || damaged(&format!("entry {index} of the log is malformed"));
            let entry = decode::<(EntryId, Payload<C, M>)>(entry).filter(|it| it.0.index == index);
            let (id, payload) = entry.ok_or_else(bad)?;
            self.newest = Some(id);
            match payload {
                _ if until.is_some_and(|until| id > until) => continue,
                Payload::Blank => {}
                Payload::Command(command) => apply(&mut self.state, command).ok_or_else(bad)?,
                Payload::Membership(members) => self.members = Some((id, members.convert())),
            }
            self.last = Some(id);
        }
        Ok(())
    }

    fn finish(
        self,
        cluster: u64,
        generation: u64,
        ballot: Option<(u64, AnchorId)>,
        is_whole: bool,
    ) -> Option<Ledger> {
        let (last, (members_entry, members), state) = (self.last?, self.members?, self.state);
        let term = ballot.map_or(last.term, |(term, _)| term);
        Some(Ledger { cluster, generation, term, is_whole, last, members_entry, members, state })
    }
}

impl<M: Into<Member>> Membership<M> {
    fn convert(self) -> Membership<Member> {
        let members = self.members.into_iter().map(|(id, member)| (id, member.into()));
        Membership { voters: self.voters, members: members.collect() }
    }
}

impl From<MemberOfFormat5> for Member {
    fn from(MemberOfFormat5 { address, founder, consulted, leaving }: MemberOfFormat5) -> Self {
        let (ever_consulted, removals) = (consulted, BTreeMap::new());
        Self { address, founder, consulted, ever_consulted, leaving, removals }
    }
}

impl From<io::Error> for Unread {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

fn next_index(last: Option<EntryId>) -> u64 {
    last.map_or(0, |entry| entry.index + 1)
}

fn damaged(reason: &str) -> Unread {
    Unread::Damaged(reason.to_owned())
}
