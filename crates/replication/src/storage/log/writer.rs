//! The one task that writes the log's changes from memory to its file, by group commit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Log, Memory, Unwritten};
use crate::machine::Salvage;
use crate::raft::Ballot;
use crate::storage::disk::{Disk, on_disk};
use crate::storage::dropped::Dropped;
use crate::storage::inheritance::Inherited;
use crate::storage::log_file::{Changes, Contents, LogFile, Tail};
use crate::uptime::within_uptime;
use crate::{Error, lock};

/// A commit that takes longer than this counts as a failed disk. Otherwise memory would fill with
/// entries that have not been written.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Writer {
    log: Log,
    file: LogFile,
    disk: Arc<dyn Disk>,
    durable_ballot: watch::Sender<Option<Ballot>>,
}

impl Writer {
    /// The log that `file` holds, and its writer.
    pub(in crate::storage) fn open(
        contents: Contents,
        file: LogFile,
        disk: Arc<dyn Disk>,
        inherited: Option<Inherited>,
    ) -> (Log, Self) {
        let (log, durable_ballot) = Log::new(contents, inherited);
        (log.clone(), Self { log, file, disk, durable_ballot })
    }

    /// Writes until the disk fails. A disk that `is_trusted` must never lose a commit unnoticed, so
    /// each is repeated.
    pub(crate) async fn run(
        mut self,
        is_trusted: bool,
        salvage: Salvage,
        commit_seconds: Histogram,
    ) -> Error {
        loop {
            self.log.0.changed.notified().await;
            let commit = self.commit(is_trusted, salvage, &commit_seconds);
            match within_uptime(COMMIT_TIMEOUT.as_secs(), commit).await {
                Some(Ok(writer)) => self = writer,
                Some(Err(error)) => return error.into(),
                None => return Error::Disk(format!("a write took over {COMMIT_TIMEOUT:?}")),
            }
        }
    }

    async fn commit(
        self,
        is_repeated: bool,
        salvage: Salvage,
        commit_seconds: &Histogram,
    ) -> io::Result<Self> {
        let Self { log, mut file, disk, durable_ballot } = self;
        let (unwritten, changes) = take_changes(&mut lock(&log.0.memory));
        let old =
            unwritten.fresh.map(|(fresh, moved)| (std::mem::replace(&mut file, fresh), moved));
        let ballot = changes.header.as_ref().map(|header| header.ballot);
        if let Some(repeats) = Dropped::of(unwritten.unapplied).with_only(salvage.repeats) {
            on_disk(&disk, move |disk| repeats.write_to_repeat(disk)).await?;
            log.0.saved_repeats.notify_one();
        }
        if changes.header.is_some() || changes.tail.is_some() {
            let (started, dropped) = (Instant::now(), unwritten.dropped);
            file = on_disk(&disk, move |disk| {
                dropped.into_iter().try_for_each(|dropped| dropped.write(disk, salvage))?;
                file.commit(disk, &changes)?;
                if is_repeated {
                    file.repeat_commit()?;
                }
                io::Result::Ok(file)
            })
            .await?;
            lock(&log.0.memory).write_time = started.elapsed();
            commit_seconds.observe(started.elapsed().as_secs_f64());
        }
        if let Some(ballot) = ballot {
            durable_ballot.send_replace(ballot);
        }
        if let Some(flushed) = unwritten.flushed {
            flushed.io_completed(Ok(()));
        }
        unwritten.waiting.into_iter().for_each(|waiting| _ = waiting.send(()));
        if let Some((old, moved)) = old {
            _ = moved.send(old);
        }
        Ok(Self { log, file, disk, durable_ballot })
    }
}

impl Log {
    /// How long the latest write to the disk took.
    pub(crate) fn write_time(&self) -> Duration {
        lock(&self.0.memory).write_time
    }
}

fn take_changes(memory: &mut Memory) -> (Unwritten, Changes) {
    let unwritten = std::mem::take(&mut memory.unwritten);
    let header = unwritten.header.then(|| {
        memory.commits.add_to(&mut memory.header.extensions);
        memory.header.clone()
    });
    let tail = unwritten.entries_from.map(|from| {
        let from = from.max(memory.header.snapshot_end().next_index());
        Tail { from, entries: memory.between(from, u64::MAX).cloned().collect() }
    });
    (unwritten, Changes { header, tail, progress: memory.commits.progress() })
}
