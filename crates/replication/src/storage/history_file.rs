//! What a disk keeps of the history, so that it outlasts a restart.
//!
//! The log holds the commands since the stored snapshot. If two replicas have agreed on a state since
//! then, the history can begin at that snapshot, and an empty file named `agreed-*` says so. Until
//! they have, a file named `history-*` holds the last agreed state and the commands that lead from it
//! to the snapshot. Both are named after their snapshot, and say nothing of any other.
//!
//! The second file holds text that may have been erased, so it is deleted in time even if nothing is
//! agreed. A disk that lacks both files has lost nothing but its history.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use super::disk::{Disk, on_disk, remove_if_present};
use super::snapshot_file::{SnapshotFile, write_synced};
use crate::history::{Derivation, Recalled};
use crate::{Error, lock};

const AGREED: &str = "agreed-";
const HISTORY: &str = "history-";
const NEXT: &str = "history-next";

/// How long a history's file may stay after its first state was reached, in intervals of compaction.
/// All that it holds and the live state does not was erased after that.
const LIFETIME: f64 = 1.5;
/// How long it may stay after a restart, when its age is not known. The log may stay as long.
const LIFETIME_AFTER_RESTART: f64 = 0.4;
/// What a history's file leaves free. The log grows meanwhile, and a write that fails stops the replica.
const KEPT_FREE_BYTES: u64 = 256 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The stored snapshot, while its disk records no agreement since. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct HistoryFiles(Arc<Mutex<Option<Unagreed>>>);

pub(super) struct Unagreed {
    snapshot: SnapshotFile,
    /// The name of its history's file, if it has one.
    file: Option<String>,
    /// When that history's first state was reached. `None` if that was before this run.
    reached: Option<Instant>,
}

impl HistoryFiles {
    pub(super) fn set(&self, unagreed: Unagreed) {
        *lock(&self.0) = Some(unagreed);
    }

    /// Records each agreement that covers the stored snapshot, and deletes a history's file when it is
    /// no longer needed or has become too old. `agreed` gives the index of the last agreed state.
    pub(crate) async fn tend(
        &self,
        disk: &Arc<dyn Disk>,
        compact_every: Duration,
        agreed: impl Fn() -> Option<u64>,
    ) -> Result<Infallible, Error> {
        let started = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            // This is read first, so that it never speaks for a snapshot which a leader's has replaced.
            let agreed = agreed();
            let is_due = |reached: Option<Instant>| match reached {
                Some(reached) => is_too_old(reached, compact_every),
                None => started.elapsed() >= compact_every.mul_f64(LIFETIME_AFTER_RESTART),
            };
            let (mark, file) = {
                let mut unagreed = lock(&self.0);
                match unagreed.take_if(|it| agreed >= it.snapshot.meta.last_log_id.index()) {
                    Some(it) => (Some(name(AGREED, &it.snapshot)), it.file),
                    None => {
                        let due = unagreed.as_mut().filter(|it| is_due(it.reached));
                        (None, due.and_then(|it| it.file.take()))
                    }
                }
            };
            if let Some(mark) = mark {
                on_disk(disk, move |disk| drop(disk.open(&mark))).await;
            }
            if let Some(file) = file {
                on_disk(disk, move |disk| remove_if_present(disk, &file)).await?;
            }
        }
    }
}

/// Whether a history whose first state was `reached` then may no longer be on a disk.
pub(crate) fn is_too_old(reached: Instant, compact_every: Duration) -> bool {
    reached.elapsed() >= compact_every.mul_f64(LIFETIME)
}

/// Keeps the history that leads to a snapshot, before the snapshot replaces the log. A disk that has no
/// room for it must still be compacted, so a failure loses only the history.
pub(super) fn write(
    disk: &dyn Disk,
    snapshot: SnapshotFile,
    history: Option<Derivation>,
) -> Unagreed {
    let end = snapshot.meta.last_log_id.index();
    if history.as_ref().is_some_and(|it| Some(it.start.index) >= end) {
        disk.open(&name(AGREED, &snapshot)).ok();
        return Unagreed { snapshot, file: None, reached: None };
    }
    let reached = history.as_ref().and_then(|it| it.start.reached);
    let written = history.filter(Derivation::are_commands_intact).map(|history| {
        let room = disk.free_bytes()?.saturating_sub(KEPT_FREE_BYTES);
        let (_, digest) =
            write_synced(disk, NEXT, Box::new(move |sink| history.write(sink)), room)?;
        let file = file_name(&snapshot, digest.into());
        disk.rename(NEXT, &file).map(|()| file)
    });
    let file = written.transpose().unwrap_or_else(|error| {
        tracing::warn!(%error, "the ledger's history could not be stored");
        disk.remove(NEXT).ok();
        None
    });
    Unagreed { snapshot, file, reached }
}

/// What the last run has left of the history that leads to `snapshot`.
pub(super) fn read(
    disk: &dyn Disk,
    snapshot: SnapshotFile,
) -> io::Result<(Unagreed, Option<Recalled>)> {
    let names = disk.list()?;
    let file = names.iter().find(|it| it.starts_with(&name(HISTORY, &snapshot))).cloned();
    let recalled = if names.contains(&name(AGREED, &snapshot)) {
        Some(Recalled::Snapshot(snapshot.digest))
    } else {
        let bytes = file.as_ref().and_then(|file| read_whole(disk, file).ok());
        let intact = bytes.filter(|bytes| Some(file_name(&snapshot, blake3::hash(bytes))) == file);
        intact.and_then(Derivation::read).map(Recalled::Earlier)
    };
    Ok((Unagreed { snapshot, file, reached: None }, recalled))
}

fn read_whole(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.len()? as usize];
    file.read(0, &mut bytes)?;
    Ok(bytes.into())
}

/// Whether this is one of these files, and belongs to another snapshot than the one that is `kept`.
pub(super) fn is_stale(file: &str, kept: Option<&SnapshotFile>) -> bool {
    let is_kept = |prefix| kept.is_some_and(|kept| file.starts_with(&name(prefix, kept)));
    [AGREED, HISTORY].into_iter().any(|prefix| file.starts_with(prefix) && !is_kept(prefix))
}

/// Two branches can have snapshots at the same index, so the name has the snapshot's digest too.
fn name(prefix: &str, snapshot: &SnapshotFile) -> String {
    let digest = blake3::Hash::from(snapshot.digest).to_hex();
    format!("{prefix}{}-{}", snapshot.meta.last_log_id.next_index(), &digest[..16])
}

fn file_name(snapshot: &SnapshotFile, contents: blake3::Hash) -> String {
    format!("{}-{}", name(HISTORY, snapshot), &contents.to_hex()[..16])
}
