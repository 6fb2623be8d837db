//! What a replica keeps: a snapshot, and the log of the entries that follow it.
//!
//! The log's file names the snapshot that it follows, so the rename of one file moves the disk from
//! one consistent state to the next. Every snapshot starts a fresh log file, and the old files are
//! deleted: that way erased data does not linger in a database's free pages.

mod descriptors;
pub(crate) mod disk;
pub(crate) mod dropped;
mod former;
mod incoming;
pub(crate) mod inheritance;
#[cfg(feature = "simulation")]
pub(crate) mod inspect_simulated;
mod log;
mod log_file;
#[cfg(feature = "simulation")]
pub(crate) mod memory_disk;
pub(crate) mod pledges;
pub(crate) mod quarantine;
pub(crate) mod removed;
mod secure;
mod snapshot_file;
mod snapshots;
mod unread;

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use self::disk::{Disk, on_disk};
pub(crate) use self::incoming::Incoming;
use self::inheritance::OldFormats;
pub(crate) use self::log::Log;
pub(crate) use self::log::writer::Writer;
pub(crate) use self::log_file::FORMAT;
use self::log_file::{Contents, Header, LogFile};
pub(crate) use self::snapshots::Snapshots;
use self::snapshots::remove_all_but;
use self::unread::Unread;
use crate::Error;
use crate::machine::Digest;
use crate::raft::SnapshotMeta;

pub(crate) struct StoredSnapshot {
    pub(crate) meta: SnapshotMeta,
    pub(crate) data: Bytes,
    pub(crate) digest: Digest,
}

/// A disk's state when a replica starts.
pub(crate) struct Recovered {
    pub(crate) log: Log,
    pub(crate) writer: Writer,
    pub(crate) snapshots: Snapshots,
    pub(crate) data: Option<StoredSnapshot>,
}

/// Reads a disk. A corrupt one is put in quarantine, unless the replica `is_lone` and so has no one
/// to catch up from.
pub(crate) async fn recover(
    disk: Arc<dyn Disk>,
    old_formats: Option<Arc<dyn OldFormats>>,
    is_lone: bool,
) -> Result<Recovered, Error> {
    let (file, contents, data, inherited) = on_disk(&disk, move |disk| {
        if removed::is_marked(disk)? {
            removed::finish(disk)?;
            return Err(Error::Removed);
        }
        take_back_if_unfinished(disk)?;
        incoming::remove_all(disk)?;
        if let Some(inheritance) = old_formats.map_or(Ok(None), |it| it.read(disk))? {
            let (header, inherited) = inheritance.into_parts()?;
            let (contents, data) =
                (Contents { header, ..Contents::default() }, inherited.state.clone());
            return Ok((LogFile::in_memory()?, contents, Some(data), Some(inherited)));
        }
        let (mut file, mut contents, data) = read_or_empty(disk, is_lone)?;
        dropped::put_back(disk, &mut file, &mut contents)?;
        Ok::<_, Error>((file, contents, data.map(Bytes::from), None))
    })
    .await?;
    let data = contents.header.snapshot.clone().zip(data);
    let data = data.map(|(it, data)| StoredSnapshot { meta: it.meta, data, digest: it.digest });
    let (log, writer) = Writer::open(contents, file, disk.clone(), inherited);
    let snapshots = Snapshots::new(disk, log.clone());
    Ok(Recovered { log, writer, snapshots, data })
}

fn read_or_empty(disk: &dyn Disk, is_lone: bool) -> Result<Found, Error> {
    match read(disk) {
        // The last run may have stopped before it repeated its last commit.
        Ok(Some(found)) => return Ok(found.0.repeat_commit().map(|()| found)?),
        Ok(None) => {}
        Err(Unread::Corrupt(reason)) if is_lone => return Err(Error::Corrupt(reason)),
        Err(Unread::Corrupt(reason)) => {
            tracing::warn!(reason, "the disk is corrupt; copying the ledger from the others");
            quarantine::put(disk)?;
        }
        Err(Unread::Failed(error)) => return Err(error),
    }
    Ok(start_afresh(disk, quarantine::exists(disk)?)?)
}

/// Whether a lone replica would begin a new ledger on this disk. No replica may be using the disk.
pub fn has_no_ledger(disk: &dyn Disk) -> Result<bool, Error> {
    take_back_if_unfinished(disk)?;
    match open_log(disk) {
        Ok(None) => Ok(!removed::is_marked(disk)?),
        Ok(Some((_, Contents { header, .. }))) => {
            Ok(header.ancestry.is_none() && header.lead.is_none())
        }
        Err(Unread::Corrupt(_)) => Ok(false),
        Err(Unread::Failed(error)) => Err(error),
    }
}

/// The version of the machine in a disk's log, if that can be read. Nothing is written to the disk.
pub(crate) fn peek_at_version(disk: &dyn Disk) -> io::Result<Option<u32>> {
    if !disk.list()?.iter().any(|name| name == log_file::NAME) {
        return Ok(None);
    }
    Ok(LogFile::peek(disk, log_file::NAME)?.and_then(|contents| contents.version()))
}

type Found = (LogFile, Contents, Option<Vec<u8>>);

/// Takes back the files that were set aside, unless the log that was to replace them is whole. A
/// replica does this as it starts, so only someone who reads its disk before then need do so.
pub fn take_back_if_unfinished(disk: &dyn Disk) -> Result<(), Error> {
    if former::exists(disk)? {
        match read(disk) {
            Ok(Some((_, log, _))) if log.is_whole() => return Ok(()),
            Ok(_) => {}
            Err(Unread::Corrupt(_)) => quarantine::put(disk)?,
            Err(Unread::Failed(error)) => return Err(error),
        }
    }
    Ok(former::take_back(disk)?)
}

/// `None` if the disk has never had a log.
fn open_log(disk: &dyn Disk) -> Result<Option<(LogFile, Contents)>, Unread> {
    let names = disk.list()?;
    if names.iter().any(|name| name == log_file::NAME) {
        return LogFile::open(disk).map(Some);
    }
    if names.iter().any(|name| name.starts_with(snapshot_file::PREFIX)) {
        return Err(Unread::Corrupt(format!("it has a snapshot, but no {}", log_file::NAME)));
    }
    Ok(None)
}

fn read(disk: &dyn Disk) -> Result<Option<Found>, Unread> {
    let Some((file, contents)) = open_log(disk)? else { return Ok(None) };
    let names = disk.list()?;
    let snapshot = contents.header.snapshot.as_ref();
    // Opening a missing file would create it.
    if let Some(name) = snapshot.map(|it| it.name()).filter(|name| !names.contains(name)) {
        return Err(Unread::Corrupt(format!("{name} is missing")));
    }
    let data = snapshot.map(|snapshot| snapshot.read(disk)).transpose()?;
    remove_all_but(snapshot, disk)?;
    Ok(Some((file, contents, data)))
}

/// A disk that `was_used` has been emptied by no operator, so any removal of its anchor still holds.
fn start_afresh(disk: &dyn Disk, was_used: bool) -> io::Result<Found> {
    remove_all_but(None, disk)?;
    let mut file = LogFile::create(disk)?;
    let header = Header { joining_since: was_used.then_some(0), ..Header::default() };
    file.commit(disk, &header.clone().into())?;
    Ok((file, Contents { header, ..Contents::default() }, None))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use prometheus_client::metrics::histogram::Histogram;
    use protocol::AnchorId;
    use tokio::task::JoinHandle;
    use tokio::time::{advance, sleep};

    use super::*;
    use crate::MemoryDisk;
    use crate::machine::Salvage;
    use crate::raft::{Ballot, LogId};

    const NOTHING: Salvage = Salvage { keeps: |_| false, repeats: |_| false };

    /// Starts a writer, and returns when it is one second into a commit in which each use of the
    /// disk takes `delay`.
    async fn in_mid_write(delay: Duration) -> JoinHandle<Error> {
        let disk = MemoryDisk::new();
        let Recovered { log, writer, .. } =
            recover(Arc::new(disk.clone()), None, false).await.unwrap();
        disk.set_delay(delay);
        let writing = tokio::spawn(writer.run(false, NOTHING, Histogram::new([1.0])));
        log.set_caught_up();
        sleep(Duration::from_secs(1)).await;
        writing
    }

    #[tokio::test(start_paused = true)]
    async fn a_leaders_snapshot_that_has_gone_bad_on_its_way_does_not_replace_the_log() {
        for (received, is_stored) in [(b"sound", true), (b"round", false)] {
            let Recovered { writer, snapshots, .. } =
                recover(Arc::new(MemoryDisk::new()), None, false).await.unwrap();
            tokio::spawn(writer.run(false, NOTHING, Histogram::new([1.0])));
            let last_log_id = Some(LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, 7));
            let meta = SnapshotMeta { last_log_id, ..SnapshotMeta::default() };
            let digest = blake3::hash(b"sound").into();
            let stored = snapshots.store(meta.clone(), digest, |it| it.write_all(received)).await;
            assert_eq!((stored.is_ok(), snapshots.covers(&meta)), (is_stored, is_stored));
        }
    }

    async fn start(disk: &MemoryDisk) -> Recovered {
        recover(Arc::new(disk.clone()), None, false).await.unwrap()
    }

    /// A disk with a log and a snapshot, of which `name` has just been copied into place.
    async fn with_a_copy_of(name: &str, has_failed_a_sync: bool) -> MemoryDisk {
        let disk = MemoryDisk::new();
        let Recovered { writer, snapshots, .. } = start(&disk).await;
        tokio::spawn(writer.run(false, NOTHING, Histogram::new([1.0])));
        let last_log_id = Some(LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, 7));
        let meta = SnapshotMeta { last_log_id, ..SnapshotMeta::default() };
        let digest = blake3::hash(b"state").into();
        snapshots.store(meta, digest, |sink| sink.write_all(b"state")).await.unwrap();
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

    #[tokio::test(start_paused = true)]
    async fn a_lone_replica_that_has_lost_one_of_its_files_stops_and_keeps_the_other() {
        for (lost, kept) in [("log", "snapshot-8"), ("snapshot-8", "log")] {
            let disk = with_a_copy_of(lost, false).await;
            disk.remove(lost).unwrap();
            let started = recover(Arc::new(disk.clone()), None, true).await;
            assert!(matches!(started, Err(Error::Corrupt(reason)) if reason.contains(lost)));
            assert_eq!(disk.list().unwrap(), [kept]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_has_lost_its_log_keeps_its_snapshot_until_it_has_caught_up() {
        let disk = with_a_copy_of("log", false).await;
        disk.remove("log").unwrap();
        assert!(recover(Arc::new(disk.clone()), None, false).await.unwrap().data.is_none());
        assert!(disk.list().unwrap().contains(&"damaged-1-snapshot-8".to_owned()));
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

    #[tokio::test(start_paused = true)]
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
