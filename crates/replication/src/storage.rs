//! What a replica keeps: a snapshot, and the log of the entries that follow it.
//!
//! The log's file names the snapshot that it follows, so the rename of one file moves the disk from
//! one consistent state to the next. Every snapshot starts a fresh log file, and the old files are
//! deleted: that way erased data does not linger in a database's free pages.

pub(crate) mod disk;
mod former;
pub(crate) mod history_file;
pub(crate) mod inheritance;
#[cfg(feature = "simulation")]
pub(crate) mod inspect_simulated;
mod log;
mod log_file;
#[cfg(feature = "simulation")]
pub(crate) mod memory_disk;
pub(crate) mod pledges;
mod replay;
mod snapshot_file;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use tokio::time::timeout;

use self::disk::{Disk, on_disk, remove_if_present};
use self::history_file::HistoryFiles;
use self::inheritance::{Inherited, OldFormats};
pub(crate) use self::log::{Log, Writer};
use self::log_file::{Contents, Header, LogFile};
use self::replay::Replay;
pub(crate) use self::replay::{Baseline, Check};
use self::snapshot_file::SnapshotFile;
use crate::Error;
use crate::history::{Derivation, Recalled};
use crate::machine::{Encoder, digest_of};
use crate::raft::SnapshotMeta;
use crate::rpc::messages::Digest;

/// An empty file that stands in for a log which this replica has deleted, until it makes a new one.
/// Without it, the disk would look like one that an operator has emptied.
const DISCARDED: &str = "discarded";

/// How long a check waits for a snapshot that is being stored, since the disk may hang. Two replays at
/// once take more memory.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a file could not be read.
#[derive(Debug)]
enum Unread {
    /// Its bytes are not the ones that were written.
    Corrupt(String),
    Failed(Error),
}

impl From<io::Error> for Unread {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
        match error.kind() {
            InvalidData | InvalidInput | UnexpectedEof => Self::Corrupt(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}

pub(crate) struct StoredSnapshot {
    pub(crate) meta: SnapshotMeta,
    pub(crate) data: Bytes,
    pub(crate) history: Option<Recalled>,
}

/// A disk's state when a replica starts.
pub(crate) struct Recovered {
    pub(crate) log: Log,
    pub(crate) writer: Writer,
    pub(crate) snapshots: Snapshots,
    pub(crate) data: Option<StoredSnapshot>,
}

/// Reads a disk. A corrupt one is emptied, since the other replicas have all that it held.
pub(crate) async fn recover(
    disk: Arc<dyn Disk>,
    old_formats: Option<Arc<dyn OldFormats>>,
) -> Result<Recovered, Error> {
    let ((file, contents, data), kept, inherited) = on_disk(&disk, move |disk| {
        take_back_if_unfinished(disk)?;
        if let Some(inheritance) = old_formats.map_or(Ok(None), |it| it.read(disk))? {
            let (header, inherited) = inheritance.into_parts()?;
            let contents = Contents { header, entries: Vec::new() };
            return Ok(((LogFile::in_memory()?, contents, None), None, Some(inherited)));
        }
        let found = read_or_empty(disk)?;
        let kept = found.1.header.snapshot.clone().map(|it| history_file::read(disk, it));
        Ok::<_, Error>((found, kept.transpose()?, None::<Inherited>))
    })
    .await?;
    let data = data.map(Bytes::from).or(inherited.as_ref().map(|it| it.state.clone()));
    let history_files = HistoryFiles::default();
    let history = kept.and_then(|(unagreed, recalled)| {
        history_files.set(unagreed);
        recalled
    });
    let meta = contents.header.snapshot.as_ref().map(|snapshot| snapshot.meta.clone());
    let data = meta.zip(data).map(|(meta, data)| StoredSnapshot { meta, data, history });
    let (log, writer) = Log::new(contents, file, disk.clone(), inherited);
    let (turn, baseline) = Default::default();
    let snapshots = Snapshots { disk, log: log.clone(), turn, baseline, history_files };
    Ok(Recovered { log, writer, snapshots, data })
}

fn read_or_empty(disk: &dyn Disk) -> Result<Found, Error> {
    match read(disk) {
        // The last run may have stopped before it repeated its last commit.
        Ok(Some(found)) => Ok(found.0.repeat_commit().map(|()| found)?),
        Ok(None) => Ok(start_afresh(disk, was_discarded(disk)?)?),
        Err(Unread::Corrupt(reason)) => {
            tracing::warn!(reason, "the disk is corrupt; emptying it");
            Ok(start_afresh(disk, true)?)
        }
        Err(Unread::Failed(error)) => Err(error),
    }
}

/// Gives up the log. The next start finds none, and deletes its snapshot.
pub(crate) async fn discard(disk: &Arc<dyn Disk>) -> io::Result<()> {
    on_disk(disk, delete_logs).await
}

fn delete_logs(disk: &dyn Disk) -> io::Result<()> {
    // The mark is of use only after a removal, so a disk that is too full for it is still emptied.
    disk.open(DISCARDED).ok();
    disk.remove(log_file::NAME)
}

fn was_discarded(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == DISCARDED))
}

/// Whether a lone replica would begin a new ledger on this disk. No replica may be using the disk.
pub fn has_no_ledger(disk: &dyn Disk) -> Result<bool, Error> {
    take_back_if_unfinished(disk)?;
    if !disk.list()?.iter().any(|name| name == log_file::NAME) {
        return Ok(true);
    }
    match LogFile::open(disk) {
        Ok((_, Contents { header, .. })) => Ok(header.ancestry.is_none() && header.lead.is_none()),
        Err(Unread::Corrupt(_)) => Ok(true),
        Err(Unread::Failed(error)) => Err(error),
    }
}

type Found = (LogFile, Contents, Option<Vec<u8>>);

/// Takes back the files that were set aside, unless the log that was to replace them is whole.
fn take_back_if_unfinished(disk: &dyn Disk) -> Result<(), Error> {
    if former::exists(disk)? {
        match read(disk) {
            Ok(Some((_, log, _))) if log.is_whole() => return Ok(()),
            Ok(_) | Err(Unread::Corrupt(_)) => {}
            Err(Unread::Failed(error)) => return Err(error),
        }
    }
    Ok(former::take_back(disk)?)
}

fn read(disk: &dyn Disk) -> Result<Option<Found>, Unread> {
    if !disk.list()?.iter().any(|name| name == log_file::NAME) {
        return Ok(None);
    }
    let (file, contents) = LogFile::open(disk)?;
    let snapshot = contents.header.snapshot.as_ref();
    let data = snapshot.map(|snapshot| snapshot.read_and_secure(disk)).transpose()?;
    remove_all_but(snapshot, disk)?;
    Ok(Some((file, contents, data)))
}

/// A disk that `was_used` has been emptied by no operator, so any removal of its anchor still holds.
fn start_afresh(disk: &dyn Disk, was_used: bool) -> io::Result<Found> {
    remove_all_but(None, disk)?;
    let mut file = LogFile::create(disk)?;
    let header = Header { joining_since: was_used.then_some(0), ..Header::default() };
    file.commit(disk, Some(&header), None)?;
    if was_discarded(disk)? {
        disk.remove(DISCARDED)?;
    }
    Ok((file, Contents { header, entries: Vec::new() }, None))
}

/// Deletes this crate's files except the log, its snapshot and that snapshot's history. Files that an
/// operator has put in the folder are left alone.
fn remove_all_but(snapshot: Option<&SnapshotFile>, disk: &dyn Disk) -> io::Result<()> {
    let kept = snapshot.map(SnapshotFile::name);
    for name in disk.list()? {
        let ours = name == log_file::NEXT_NAME || name.starts_with(snapshot_file::PREFIX);
        if ours && Some(&name) != kept.as_ref() {
            disk.remove(&name)?;
        } else if history_file::is_stale(&name, snapshot) {
            remove_if_present(disk, &name)?;
        }
    }
    Ok(())
}

/// Whose state a snapshot was taken of.
pub(crate) enum Source {
    /// This replica's, which is checked by a replay before it replaces the log. The history that
    /// leads to it is stored too.
    Own(Check, Option<Derivation>),
    /// A leader's, which had this digest when it was encoded.
    Leader(Digest),
    /// One that this replica has computed from a leader's history, and which had this digest then.
    Derived(Digest),
}

/// What speaks for a state being sound.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// A replay gave the same state.
    Replayed,
    /// No replay was possible, or it began at a state for which none was.
    Unchecked,
    /// It is a copy of a leader's.
    Copied,
    /// This replica has computed it from a state on which two others agreed.
    Derived,
}

/// The machine's state between two commands, and what is needed to check it.
pub(crate) struct Taken {
    pub(crate) meta: SnapshotMeta,
    pub(crate) data: Encoder,
    pub(crate) check: Check,
    /// The history that leads to it, if that may be stored.
    pub(crate) history: Option<Derivation>,
}

/// Stores snapshots, one at a time, while the log goes on being written.
#[derive(Clone)]
pub(crate) struct Snapshots {
    disk: Arc<dyn Disk>,
    log: Log,
    turn: Arc<Mutex<()>>,
    pub(crate) baseline: Baseline,
    pub(crate) history_files: HistoryFiles,
}

impl Snapshots {
    /// Whether the disk has this snapshot or a later one.
    pub(crate) fn covers(&self, meta: &SnapshotMeta) -> bool {
        meta.last_log_id <= self.log.snapshot_end()
    }

    /// Fails if the state that `take` gives is not the one that the disk leads to. The disk is not
    /// used, and may hang, as long as the [`Baseline`] is sound.
    pub(crate) async fn check(&self, take: impl FnOnce() -> Taken) -> Result<Provenance, Error> {
        let _turn = timeout(TURN_TIMEOUT, self.turn.lock()).await;
        let Taken { meta, data, check, .. } = take();
        // A snapshot that has yet to be stored may be older than this state, and needs the baseline too.
        let baseline = self.baseline.copy(&*check.twin);
        let Some(replay) = Replay::new(&self.log, &baseline, &meta, check) else {
            return Ok(Provenance::Unchecked);
        };
        let (disk, io_mode) = (self.disk.clone(), self.disk.io_mode().without_delay());
        let was_unchecked = self.log.is_unchecked();
        let found = io_mode.run(move || replay.check(&*disk, digest_of(data)?)).await?;
        Ok(if was_unchecked { Provenance::Unchecked } else { found })
    }

    /// Returns once the snapshot is durable, and nothing older is left on the disk but its history.
    pub(crate) async fn store(
        &self,
        meta: SnapshotMeta,
        data: Encoder,
        source: Source,
    ) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        if self.covers(&meta) {
            return Ok(());
        }
        let (replay, sent, history) = match source {
            Source::Own(check, history) => {
                (Replay::new(&self.log, &self.baseline, &meta, check), None, history)
            }
            Source::Leader(digest) => (None, Some((digest, Provenance::Copied)), None),
            Source::Derived(digest) => (None, Some((digest, Provenance::Derived)), None),
        };
        let index = meta.last_log_id.map_or(0, |last| last.index);
        let (snapshot, provenance, fresh, unagreed) = on_disk(&self.disk, move |disk| {
            let snapshot = SnapshotFile::write(disk, meta, data)?;
            let found = match (replay, sent) {
                (Some(replay), _) => replay.check(disk, snapshot.digest)?,
                (None, None) => Provenance::Unchecked,
                (None, Some((digest, provenance))) if digest == snapshot.digest => provenance,
                (None, Some(_)) => return Err(Error::Damaged { index }),
            };
            let fresh = LogFile::create(disk)?;
            let unagreed = history_file::write(disk, snapshot.clone(), history);
            Ok::<_, Error>((snapshot, found, fresh, unagreed))
        })
        .await?;
        let old = self.log.move_to(fresh, snapshot.clone(), provenance).await?;
        self.history_files.set(unagreed);
        // Freeing a large file's blocks is slow, so it is done here and not by the log's writer.
        on_disk(&self.disk, move |disk| {
            drop(old);
            Ok(remove_all_but(Some(&snapshot), disk)?)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::histogram::Histogram;
    use protocol::AnchorId;
    use tokio::task::JoinHandle;
    use tokio::time::{advance, sleep};

    use super::*;
    use crate::MemoryDisk;
    use crate::raft::{Ballot, LogId};

    /// Starts a writer, and returns when it is one second into a commit in which each use of the
    /// disk takes `delay`.
    async fn in_mid_write(delay: Duration) -> JoinHandle<Error> {
        let disk = MemoryDisk::new();
        let Recovered { log, writer, .. } = recover(Arc::new(disk.clone()), None).await.unwrap();
        disk.set_delay(delay);
        let writing = tokio::spawn(writer.run(false, Histogram::new([1.0])));
        log.set_caught_up();
        sleep(Duration::from_secs(1)).await;
        writing
    }

    #[tokio::test(start_paused = true)]
    async fn a_leaders_snapshot_that_has_gone_bad_on_its_way_does_not_replace_the_log() {
        for (received, is_stored) in [(b"sound", true), (b"round", false)] {
            let Recovered { writer, snapshots, .. } =
                recover(Arc::new(MemoryDisk::new()), None).await.unwrap();
            tokio::spawn(writer.run(false, Histogram::new([1.0])));
            let last_log_id = Some(LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, 7));
            let meta = SnapshotMeta { last_log_id, ..SnapshotMeta::default() };
            let source = Source::Leader(blake3::hash(b"sound").into());
            let data: Encoder = Box::new(|sink| sink.write_all(received));
            let stored = snapshots.store(meta.clone(), data, source).await;
            assert_eq!((stored.is_ok(), snapshots.covers(&meta)), (is_stored, is_stored));
        }
    }

    async fn start(disk: &MemoryDisk) -> Recovered {
        recover(Arc::new(disk.clone()), None).await.unwrap()
    }

    /// A disk with a log and a snapshot, of which `name` has just been copied into place.
    async fn with_a_copy_of(name: &str, has_failed_a_sync: bool) -> MemoryDisk {
        let disk = MemoryDisk::new();
        let Recovered { writer, snapshots, .. } = start(&disk).await;
        tokio::spawn(writer.run(false, Histogram::new([1.0])));
        let last_log_id = Some(LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, 7));
        let meta = SnapshotMeta { last_log_id, ..SnapshotMeta::default() };
        let source = Source::Leader(blake3::hash(b"state").into());
        snapshots.store(meta, Box::new(|sink| sink.write_all(b"state")), source).await.unwrap();
        disk.lose_power();

        let original = disk.open(name).unwrap();
        let mut bytes = vec![0; original.len().unwrap() as usize];
        original.read(0, &mut bytes).unwrap();
        disk.remove(name).unwrap();
        let copy = disk.open(name).unwrap();
        copy.write(0, &bytes).unwrap();
        if has_failed_a_sync {
            disk.fail_next_sync();
            copy.sync_data().unwrap_err();
        }
        disk
    }

    async fn assert_outlasts_a_power_cut_after_the_start(disk: MemoryDisk) {
        let _running = start(&disk).await;
        disk.lose_power();
        assert!(start(&disk).await.data.is_some(), "the disk was emptied");
    }

    /// Bugs 554 and 576.
    #[tokio::test(start_paused = true)]
    async fn a_snapshot_that_was_copied_into_place_outlasts_a_power_cut_after_the_start() {
        for has_failed_a_sync in [false, true] {
            let disk = with_a_copy_of("snapshot-8", has_failed_a_sync).await;
            assert_outlasts_a_power_cut_after_the_start(disk).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn so_does_a_log_that_was_copied_into_place() {
        assert_outlasts_a_power_cut_after_the_start(with_a_copy_of("log", false).await).await;
    }

    /// Bug 590.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the disk was emptied")]
    async fn a_log_that_was_copied_into_place_is_kept_although_its_first_sync_failed() {
        assert_outlasts_a_power_cut_after_the_start(with_a_copy_of("log", true).await).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_hangs_is_a_failure_of_the_disk() {
        let writing = in_mid_write(Duration::from_secs(3600)).await;
        sleep(Duration::from_secs(70)).await;
        assert!(writing.is_finished());
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_is_not_blamed_for_time_in_which_the_process_was_stopped() {
        let writing = in_mid_write(Duration::from_secs(75)).await;
        advance(Duration::from_secs(70)).await;
        sleep(Duration::from_secs(100)).await;
        assert!(!writing.is_finished());
    }
}
